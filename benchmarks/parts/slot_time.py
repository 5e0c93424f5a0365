"""Where slots' time went between two Unix times, from the workers' event logs.

Run as ``python -m benchmarks.parts.slot_time LOG_DIR START STOP``.
"""

import sys
from collections import Counter
from pathlib import Path

from tidegraph.core.worker import WorkerCore
from tidegraph.eventlog.reader import find_logs
from tidegraph.eventlog.replay import Replay
from tidegraph.protocol.worker_io import Executed


def slots_by_state(worker: WorkerCore) -> dict[str, int]:
    free = sum(slot.free for slot in worker.slots)
    queued = len(worker.runs) - sum(len(slot.batch) for slot in worker.slots)
    waiting = min(free, max(queued, 0))
    return {
        "in a batch": len(worker.slots) - free,
        "waiting for inputs": waiting,
        "with nothing assigned": free - waiting,
    }


def main(folder: Path, start: float, stop: float) -> None:
    seconds, in_tasks = Counter(), 0.0
    for log in (log for log in find_logs(folder) if log.worker):
        states, since = {}, start
        for step, wall, _ in (replay := Replay(log)):
            if wall > stop:
                break
            if wall > start:
                seconds.update({state: n * (wall - since) for state, n in states.items()})
                in_tasks += sum(sum(x.micros) for x in step.stimuli if isinstance(x, Executed))
                since = wall
            states = slots_by_state(replay.core)
    for state, spent in [*seconds.items(), ("in tasks", in_tasks / 1e6)]:
        print(f"{spent / seconds.total():4.0%} {state}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), float(sys.argv[2]), float(sys.argv[3]))
