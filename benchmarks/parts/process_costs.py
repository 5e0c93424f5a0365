"""Which process pays for an empty task? Processor time a task, for each kind of process.

python -m benchmarks.parts.process_costs SHAPE TASKS GRAPHS [WORKERS]

It also says how long the scheduler waited for each graph's upload to begin.
"""

import gc
import statistics
import sys
import tempfile
from collections import Counter
from pathlib import Path

import psutil

from benchmarks.support.clusters import warm_cluster
from benchmarks.support.trials import timed_get
from benchmarks.workloads.graphs import SHAPES, Graph
from tidegraph.eventlog.reader import Log, find_logs
from tidegraph.eventlog.replay import Replay
from tidegraph.protocol.jobs import Submit
from tidegraph.protocol.scheduler_io import FromClient, RecipesSpooled


def _seconds(process: psutil.Process) -> float:
    """The processor time of all its threads. This counter, unlike psutil's, is in nanoseconds."""
    threads = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9


def _spent(kinds: dict[psutil.Process, str]) -> Counter[str]:
    spent: Counter[str] = Counter()
    for process, kind in kinds.items():
        spent[kind] += _seconds(process)
    return spent


def _run(shape: str, tasks: int, graphs: int, workers: int, logs: Path) -> None:
    with warm_cluster(workers, log_dir=logs) as (cluster, client):
        kinds = {psutil.Process(): "client", psutil.Process(cluster.scheduler_pid): "scheduler"}
        for worker in map(psutil.Process, cluster.worker_pids):
            kinds[worker] = "workers"
            kinds.update(dict.fromkeys(worker.children(recursive=True), "executors"))
        rows = []
        for seed in range(graphs):
            graph = SHAPES[shape](Graph(seed), tasks)
            expected = graph.serial_answer()
            gc.collect()
            before = _spent(kinds)
            row = {"wall": timed_get(client.get, graph, expected), **(_spent(kinds) - before)}
            rows.append({name: 1e6 * spent / len(graph.tasks) for name, spent in row.items()})
    for name in rows[0]:
        print(f"{name}: {statistics.median(row.get(name, 0) for row in rows):.2f} µs a task")


def _upload_waits(log: Log) -> list[float]:
    """For each graph, the seconds from its ``Submit`` until its first recipes came."""
    waits, submitted = [], {}
    for step, _, _ in Replay(log):
        for stimulus in step.stimuli:
            if isinstance(stimulus, FromClient) and isinstance(stimulus.messages[0], Submit):
                submitted[stimulus.messages[0].graph] = step.now
            elif isinstance(stimulus, RecipesSpooled) and stimulus.graph in submitted:
                waits.append(step.now - submitted.pop(stimulus.graph))
    return waits[1:]  # the first is the warm-up


def main(shape: str, tasks: int, graphs: int, workers: int = 16) -> None:
    with tempfile.TemporaryDirectory() as folder:
        _run(shape, tasks, graphs, workers, Path(folder))
        (log,) = [log for log in find_logs(Path(folder)) if "scheduler" in log.path.name]
        print("ms until the first recipes:", *sorted(round(1000 * x) for x in _upload_waits(log)))


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:]))
