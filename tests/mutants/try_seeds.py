"""Run seeds against one copy of the package, and print the first that fails, as JSON.

Usage: try_seeds.py FOLDER FIRST STOP [--no-audits] [--negative]
"""

import json
import signal
import sys

# A seeded bug can spin inside one step, where virtual time sees nothing. The timer's signal
# has no handler, so it ends the process and cannot pass for the simulator's own complaint.
CPU_SECONDS_PER_SEED = 120


def main(folder: str, first: str, stop: str, *options: str) -> None:
    sys.path.insert(0, folder)
    from tidegraph.sim import run
    from tidegraph.sim.cluster import scheduler, worker

    assert run.__file__.startswith(folder), "the installed package was imported instead"
    if "--no-audits" in options:
        scheduler.Scheduler.audit = worker.Worker.audit = lambda _: None
    for seed in range(int(first), int(stop)):
        signal.setitimer(signal.ITIMER_VIRTUAL, CPU_SECONDS_PER_SEED)
        for failure in run.run_seed(-seed if "--negative" in options else seed).failures:
            print(json.dumps([seed, failure.complaint]))
            return


if __name__ == "__main__":
    main(*sys.argv[1:])
