"""Explore named models, each in a process of its own, and print a row for each."""

import argparse
import sys
from multiprocessing import Pool

from tidegraph.sim.explore import GROUPS, MODELS, Result, explore

_HEADINGS = "model", "states", "transitions", "longest run", "answered", "failed", "seconds"
_ROW = "{:<26}" + "{:>13}" * (len(_HEADINGS) - 1)


def _explore(name: str) -> tuple[str, Result]:
    return name, explore(MODELS[name])


def main() -> int:
    parser = argparse.ArgumentParser("python -m tidegraph.sim.explore", description=__doc__)
    parser.add_argument("names", nargs="+", choices=[*GROUPS, *MODELS])
    parser.add_argument("--jobs", type=int, default=2, help="models to explore at once")
    options = parser.parse_args()
    names = [name for chosen in options.names for name in GROUPS.get(chosen, [chosen])]
    print(_ROW.format(*_HEADINGS), flush=True)
    failed = False
    with Pool(min(options.jobs, len(names)), maxtasksperchild=1) as pool:
        for name, r in pool.imap_unordered(_explore, names):
            counts = r.states, r.transitions, r.longest, r.answered, r.failed, round(r.seconds)
            print(_ROW.format(name, *(f"{count:,}" for count in counts)), flush=True)
            if r.complaint:
                failed = True
                print(*r.trace, r.complaint, sep="\n", flush=True)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
