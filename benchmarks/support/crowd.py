"""Many users, each with a process and credentials, who submit their jobs at a common signal."""

# mypy: allow-untyped-calls

import itertools
import math
import operator
import statistics
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from multiprocessing.synchronize import Event
from typing import Any, NamedTuple

import numpy as np
import psutil

from benchmarks.support.processes import SPAWN, Child
from benchmarks.support.report import Row
from benchmarks.support.trials import require_right
from benchmarks.workloads.sharing import JOBS, Shape, shares
from tidegraph import Client, SchedulerUnavailable

DOUBLE = 8  # bytes
_TINY_MAP = (2, 4)
Waits = list[tuple[float, float | None]]  # when each began, and its seconds unless it was refused


class Order(NamedTuple):
    workload: str
    chunks: int
    shape: Shape
    steps: int

    @property
    def total_bytes(self) -> int:
        return self.chunks * self.steps * math.prod(self.shape) * DOUBLE

    def divided(self, users: int) -> "list[Order]":
        return [self._replace(chunks=chunks) for chunks in shares(self.chunks, users)]


def connect(engine: str, where: str, tls: str | None) -> Any:
    if engine == "tidegraph":
        return Client(where, progress=False)
    import distributed

    from benchmarks.support.dask_cluster import security

    return distributed.Client(where, timeout=120, security=security(tls))


def _user(engine: str, where: str, tls: str | None, orders: Any, start: Any) -> Iterator[Any]:
    """For each order, yield when ready, and then when it was submitted and rightly answered."""
    for (workload, chunks, shape, steps), seed in iter(orders.get, None):
        job = JOBS[workload]
        expected = job.expected(chunks, shape, steps, seed)
        with connect(engine, where, tls) as client:
            # Only now, or neither engine's own way of rechunking would be used.
            collection = job.build(chunks, shape, steps, seed)
            yield None
            start.wait()
            pending = (client.submit if engine == "tidegraph" else client.compute)(collection)
            submitted, answer, answered = time.time(), pending.result(), time.time()
        require_right(np.allclose(answer, expected, rtol=job.tolerance, atol=0))
        yield submitted, answered


class Crowd:
    """A process for each user, which connects anew for each run."""

    def __init__(
        self, stack: ExitStack, engine: str, files: list[str], tls: str | None, seed: int
    ) -> None:
        self._seeds = itertools.count(seed << 32)  # one a job, or Dask would share their work
        self._orders = [SPAWN.SimpleQueue() for _ in files]
        self._start = SPAWN.Event()
        self._users = [
            stack.enter_context(Child(_user, engine, file, tls, orders, self._start))
            for file, orders in zip(files, self._orders, strict=True)
        ]
        self._active = self._users
        for orders in self._orders:
            stack.callback(orders.put, None)

    def prepare(self, jobs: list[Order]) -> None:
        self._start.clear()
        self._active = self._users[: len(jobs)]
        for orders, job in zip(self._orders, jobs, strict=False):
            orders.put((job, next(self._seeds)))
        for user in self._active:
            user.receive()

    def rehearse(self, workloads: Iterable[str], workers: int) -> None:
        """Have the workers make their imports, on tiny maps."""
        users = len(self._users)
        for workload, clients in itertools.product(workloads, (users, 1)):
            self.prepare(Order(workload, 8 * max(workers, users), _TINY_MAP, 2).divided(clients))
            self.run({})

    def run(self, row: Row) -> None:
        row["began"] = began = time.time()
        self._start.set()
        moments = [[round(at - began, 2) for at in user.receive()] for user in self._active]
        submitted, waits = zip(*moments, strict=True)
        row |= {"seconds": max(waits), "ended": began + max(waits), "analyses": moments}
        row |= {"median_wait": statistics.median(waits), "last_submitted": max(submitted)}


def _by_hand(
    engine: str, where: str, tls: str | None, pause: float, start: Event, over: Event
) -> Iterator[Waits]:
    with connect(engine, where, tls) as client:

        def wait(number: int) -> tuple[float, float | None]:
            parts = [(f"part-{number}", i) for i in range(8)]
            graph = {part: (operator.mul, number, i) for i, part in enumerate(parts)}
            began, key = time.time(), f"total-{number}"
            with suppress(SchedulerUnavailable):
                require_right(client.get({**graph, key: (sum, parts)}, key) == 28 * number)
                return began, round(time.time() - began, 3)
            return began, None

        waits = map(wait, itertools.count(time.time_ns()))
        next(waits)
        yield []
        start.wait()
        seen = [next(waits)]
        while not over.wait(pause):
            seen.append(next(waits))
    yield seen


@contextmanager
def small_graphs(
    engine: str, where: str, tls: str | None, pause: float, start: Event, over: Event, waits: Waits
) -> Iterator[None]:
    """From ``start`` until ``over`` or the block's end, time one small graph after another."""
    with Child(_by_hand, engine, where, tls, pause, start, over) as analyst:
        analyst.receive()
        try:
            yield
        finally:
            start.set()
            over.set()
        waits += analyst.receive()


@contextmanager
def loopback(row: Row) -> Iterator[None]:
    """Stands in for the census on one machine."""
    before = psutil.net_io_counters(pernic=True)["lo"].bytes_sent
    yield
    row["sent_bytes"] = psutil.net_io_counters(pernic=True)["lo"].bytes_sent - before
