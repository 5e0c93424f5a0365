"""What it costs that an executor serves only one client."""

import os
import random
import time
from collections.abc import Iterator
from contextlib import ExitStack

from benchmarks.support import options
from benchmarks.support.footprint import footprints
from benchmarks.support.report import Row, benchmark, figure, percentile
from benchmarks.support.trials import deadline, require_right
from tidegraph import Client, LocalCluster

_TASKS = 16
_SETTLE_SECONDS = 4


def _small_graph_ms(client: Client, seed: int) -> float:
    def total(start: int) -> int:
        import dask.array  # noqa: F401 (as any task of a real xarray graph would)
        import xarray as xr

        time.sleep(0.005)  # so that the graph is spread over the workers
        return int(xr.DataArray([start, 1]).sum())

    tasks = {("total", i): (total, seed + i) for i in range(_TASKS)}
    began = time.perf_counter()
    answer = client.get(tasks, list(tasks))
    seconds = time.perf_counter() - began
    require_right(list(answer) == [seed + i + 1 for i in range(_TASKS)])
    return 1000 * seconds


@benchmark
@options.one("--clients", int, "60", "Clients that stay connected.")
@options.one("--graphs", int, "200", "Small graphs timed after each client's first.")
@options.one("--memory", options.size, "4GB", "Memory limit for each worker.")
@options.workers(4)
@options.timeout()
@options.seed
def switching(
    clients: int, graphs: int, memory: int, workers: int, timeout: float, seed: int
) -> Iterator[Row]:
    """Clients take random turns to run a small graph of xarray tasks on the same few slots."""
    draw = random.Random(seed)
    with ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(workers, memory_limit=memory))
        stack.enter_context(deadline(timeout))
        for _ in range(2):  # the cluster has been used before
            with Client(cluster) as earlier:
                _small_graph_ms(earlier, seed)
        time.sleep(_SETTLE_SECONDS)
        everyone = [stack.enter_context(Client(cluster)) for _ in range(clients)]
        first = [_small_graph_ms(client, seed) for client in everyone]
        later = [_small_graph_ms(draw.choice(everyone), seed + i) for i in range(graphs)]
        used = next(footprints(os.getpid()))
    for name, samples in (("a client's first graph", first), ("later graphs", later)):
        yield figure(f"{name}: median ms", percentile(samples, 50))
        yield figure(f"{name}: p99 ms", percentile(samples, 99), "<=", 250)
    yield figure("cluster's memory, GB", used / 1e9)
