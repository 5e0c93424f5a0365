"""What the event log costs: a step, and the stall for a snapshot of a large core.

Run as ``python -m benchmarks.parts.eventlog_costs [GIGABYTES]``.
"""

import array
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from tidegraph.eventlog import LoggedCore, LogSettings, snapshots
from tidegraph.protocol.control import Assign, Finished
from tidegraph.protocol.names import graph_id
from tidegraph.protocol.scheduler_io import FromWorker, SchedulerSettings, ToWorker

COLUMN_BYTES = 8 << 20  # about one column of a graph of two million tasks


class IdleCore:
    """Gives a fixed answer, so that only the log's own work is timed."""

    def __init__(self, answer: list[ToWorker]) -> None:
        self.answer = answer

    def step(self, now: float, stimuli: list[FromWorker]) -> list[ToWorker]:
        return self.answer


def micros(call: Callable[[], object], count: int) -> float:
    runs = []
    for _ in range(5):
        start = time.perf_counter()
        for _ in range(count):
            call()
        runs.append((time.perf_counter() - start) / count * 1e6)
    return statistics.median(runs)


def time_steps(folder: Path, tasks: int) -> None:
    graph, ids = graph_id(1, 1), list(range(1_000_000, 1_000_000 + tasks))
    prints = [(1 << 63) + task for task in ids]
    stimuli = [FromWorker(1, [Finished(graph, ids, ids, [1000] * tasks, prints, [50] * tasks)])]
    inputs = ids * 3
    assign = Assign(graph, 1, ids, [0] * tasks, [3] * tasks, inputs, [1] * len(inputs), inputs)
    core = IdleCore([ToWorker(1, [assign])])
    count = 40_000 // tasks
    logged = LoggedCore(lambda _: core, SchedulerSettings(), tasks, LogSettings(folder))
    cost = micros(lambda: logged.step(1.0, stimuli), count)
    assert logged.path is not None
    size = sum(path.stat().st_size for path in logged.path.iterdir()) / (5 * count * tasks)
    logged.close()
    print(f"{tasks:5} tasks a step: {cost:6.2f} us a step, and {size:.0f} B a task")


def time_snapshot(folder: Path, kind: str, gigabytes: float) -> None:
    count = int(gigabytes * 2**30 / COLUMN_BYTES)
    if kind == "numpy":
        core = [np.ones(COLUMN_BYTES // 4, np.int32) for _ in range(count)]
    else:
        core = [array.array("i", [1]) * (COLUMN_BYTES // 4) for _ in range(count)]
    path = folder / "snapshot"
    stalls = []
    for _ in range(3):
        path.unlink(missing_ok=True)
        start = time.perf_counter()
        pid = snapshots.start(core, path)
        stalls.append(time.perf_counter() - start)
        touch = time.perf_counter()
        for index in range(0, len(core[0]), 1024):
            core[0][index] = 2
        touch = time.perf_counter() - touch
        snapshots.wait(pid)
        total = time.perf_counter() - start
    print(
        f"{gigabytes} GB of {kind}: stalls {'/'.join(f'{s * 1e3:.0f}' for s in stalls)} ms, "
        f"done in {total:.1f} s; first write to each page of a column {touch * 1e3:.1f} ms"
    )


def main() -> None:
    gigabytes = float(sys.argv[1]) if len(sys.argv) > 1 else 1.0
    with tempfile.TemporaryDirectory() as name:
        for tasks in (1, 16, 256):
            time_steps(Path(name), tasks)
        for kind in ("array", "numpy"):
            time_snapshot(Path(name), kind, gigabytes)


if __name__ == "__main__":
    main()
