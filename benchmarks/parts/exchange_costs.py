"""What a bare exchange costs: equal pieces, and tasks that do next to nothing with them.

python -m benchmarks.parts.exchange_costs SPLITS MERGES PIECE_BYTES [MEMORY_LIMIT]
"""

import sys
import time

import numpy as np
import psutil

from tidegraph import Client, LocalCluster
from tidegraph.graph.exchange.pieces import Pieces, barrier, take

WORKERS = 4


def cut(split: int, merges: int, size: int) -> Pieces:
    parts = np.arange(merges)
    return Pieces(parts, np.arange(merges + 1) * size, (parts + split).astype("u1").repeat(size))


def is_right(got, part: int, splits: int) -> bool:
    wanted = (np.arange(splits) + part).astype("u1")
    return np.array_equal(got.data[got.starts], wanted) and np.array_equal(
        got.data[got.ends - 1], wanted
    )


def processor_seconds(processes) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def main(splits: int, merges: int, size: int, limit: str = "4GB") -> None:
    graph = {("split", i): (cut, i, merges, size) for i in range(splits)}
    graph["barrier"] = (barrier, list(graph))
    outputs = {("merge", j): (is_right, (take, "barrier", j), j, splits) for j in range(merges)}
    with LocalCluster(WORKERS, memory_limit=limit) as cluster, Client(cluster) as client:
        client.get({"warm": (cut, 0, 1, 1)}, "warm")
        scheduler = psutil.Process(cluster.scheduler_pid)
        workers = list(map(psutil.Process, cluster.worker_pids))
        before = peak = scheduler.memory_info().rss
        began, first = time.perf_counter(), 0.0
        job = client.submit(graph | outputs, list(outputs))
        while not job.done():
            if not first and job.progress().done:
                first = time.perf_counter() - began
            peak = max(peak, scheduler.memory_info().rss)
            time.sleep(0.05)
        assert all(job.result())
        seconds = time.perf_counter() - began
        time.sleep(2)  # for the workers' last counters
        counters, data = client.status().driver.worker_counters, splits * merges * size
        executors = [child for worker in workers for child in worker.children(recursive=True)]
        print(f"{seconds:.1f} s; first result seen after {first:.1f} s")
        print(f"scheduler: {(peak - before) / 1e6:.0f} MB more at its peak")
        print(f"sent {counters['bytes_sent'] / data:.2f} of the data's size")
        print(f"spilled {counters['bytes_spilled'] / data:.2f} of it")
        for name, own in (
            ("scheduler", [scheduler]),
            ("workers", workers),
            ("executors", executors),
        ):
            print(f"{name}: {processor_seconds(own):.1f} processor seconds")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:4]), *sys.argv[4:])
