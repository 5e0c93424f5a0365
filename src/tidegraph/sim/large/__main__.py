"""Run named scenarios, each in a process of its own, and print a line for each."""

import argparse
import gc
import sys
import traceback
from dataclasses import fields, replace
from multiprocessing import Pool

from tidegraph.sim.large import SCENARIOS, Report, Scenario, simulate


def _run(named: tuple[str, Scenario]) -> tuple[str, Report | str]:
    gc.disable()  # or a collection of every worker's objects would be timed as a scheduler's step
    try:
        return named[0], simulate(named[1])
    except Exception:
        return named[0], traceback.format_exc()


def main() -> int:
    parser = argparse.ArgumentParser("python -m tidegraph.sim.large", description=__doc__)
    parser.add_argument("names", nargs="+", choices=[*SCENARIOS, "all"])
    parser.add_argument("--jobs", type=int, default=4, help="scenarios to run at once")
    parser.add_argument("--counters", action="store_true", help="print the scheduler's counters")
    parser.add_argument("--scale", type=float, default=1.0, help="multiply workers and tasks")
    kinds = {f.name: type(f.default) for f in fields(Scenario) if type(f.default) is not tuple}
    for name, kind in kinds.items():
        parser.add_argument("--" + name.replace("_", "-"), type=kind)
    options = parser.parse_args()
    changes = {name: value for name in kinds if (value := getattr(options, name)) is not None}

    chosen = []
    for name in SCENARIOS if "all" in options.names else options.names:
        full = SCENARIOS[name]
        workers = max(2, round(full.workers * options.scale))
        scaled = replace(full, workers=workers, tasks=full.tasks * workers // full.workers)
        chosen.append((name, replace(scaled, **changes)))
    failed = False
    with Pool(min(options.jobs, len(chosen)), maxtasksperchild=1) as pool:
        for name, report in pool.imap_unordered(_run, chosen):
            print(f"{name}: {report}", flush=True)
            failed |= isinstance(report, str) or report.outcome != "ok"
            if options.counters and isinstance(report, Report):
                print("   ", dict(sorted(report.counters.items())), flush=True)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
