"""How long one large value takes to reach every worker."""

import math
import os
import time
from collections.abc import Iterator

import numpy as np
import psutil
from numpy.typing import NDArray

from benchmarks.support import options
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.trials import deadline, require_right, warm_up
from tidegraph import Client, LocalCluster

_READERS_PER_WORKER = 20
_READING_SECONDS = 0.25  # long enough that work is left for the last worker to get the value


def _make(size: int) -> NDArray[np.uint8]:
    return np.full(size, 7, np.uint8)


def _read(hot: NDArray[np.uint8]) -> tuple[int, float, int]:
    arrived = time.time()
    time.sleep(_READING_SECONDS)
    return os.getppid(), arrived, int(hot[-1])


def _written(cluster: LocalCluster) -> list[int]:
    """By each worker's own process, to sockets and files."""
    return [psutil.Process(pid).io_counters().write_chars for pid in cluster.worker_pids]


def _spread(workers: int, size: int, timeout: float) -> tuple[float, float]:
    """Seconds until the last worker has begun to read it, and the most copies that one sent."""
    readers = {("read", i): (_read, "hot") for i in range(_READERS_PER_WORKER * workers)}
    cluster = LocalCluster(workers, memory_limit=max(8 * size, 1 << 30), share_memory=False)
    with cluster, Client(cluster) as client, deadline(timeout):
        warm_up(client.get, workers)
        before = _written(cluster)
        reads = client.get({"hot": (_make, size), **readers}, list(readers))
        sent = max(now - then for now, then in zip(_written(cluster), before, strict=True))
    require_right(all(last == 7 for _, _, last in reads))
    first: dict[int, float] = {}
    for worker, arrived, _ in reads:
        first[worker] = min(arrived, first.get(worker, math.inf))
    seconds = max(first.values()) - min(first.values()) if len(first) == workers else math.inf
    return seconds, sent / size


@benchmark
@options.many("--workers", int, "2,4,16,32", "Sizes of cluster; the first is the yardstick.")
@options.one("--size", options.size, "200MB", "Size of the value.")
@options.timeout()
def spread(workers: list[int], size: int, timeout: float) -> Iterator[Row]:
    """Time for a value that every task reads to reach all workers, over the network path."""
    seconds, copies = {}, {}
    for count in workers:
        seconds[count], copies[count] = _spread(count, size, timeout)
        yield {"workers": count, "seconds": seconds[count], "most sent by one": copies[count]}
    few, many = workers[0], workers[-1]
    # "About logarithmic" is read as within twice what doubling the holders each round would take.
    bound = 2 * math.log2(many) / math.log2(few)
    what = f"{many} workers over {few} (one sender would take {(many - 1) / (few - 1):g})"
    yield figure(what, seconds[many] / seconds[few], "<=", bound)
    yield figure(f"{many} workers: most copies from one", copies[many], "<=", 2 * math.log2(many))
