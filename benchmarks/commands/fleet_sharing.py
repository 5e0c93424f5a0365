"""The same data as one user's job and as many users' jobs, on a cluster of many machines."""

# mypy: allow-untyped-calls

import itertools
import math
import statistics
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np
import psutil

from benchmarks.support import options
from benchmarks.support.census import census
from benchmarks.support.clusters import add_user
from benchmarks.support.fleets import census_port, dask_options, fleet_command, join, recording
from benchmarks.support.monitor import monitor
from benchmarks.support.processes import SPAWN, Child
from benchmarks.support.report import Row, table
from benchmarks.support.trials import deadline, require_right
from benchmarks.workloads.sharing import JOBS, Shape, shares
from tidegraph import Client, LocalCluster

_DOUBLE = 8
_TINY_MAP = (2, 4)


class _Order(NamedTuple):
    workload: str
    chunks: int
    shape: Shape
    steps: int


def _connect(engine: str, where: str, tls: str | None) -> Any:
    if engine == "tidegraph":
        return Client(where, progress=False)
    import distributed

    from benchmarks.support.dask_cluster import security

    return distributed.Client(where, timeout=120, security=security(tls))


def _user(engine: str, where: str, tls: str | None, orders: Any, start: Any) -> Iterator[Any]:
    """For each order, yield when ready, and then when it was submitted and rightly answered."""
    for (workload, chunks, shape, steps), seed in iter(orders.get, None):
        job = JOBS[workload]
        collection = job.build(chunks, shape, steps, seed)
        expected = job.expected(chunks, shape, steps, seed)
        with _connect(engine, where, tls) as client:
            yield None
            start.wait()
            pending = (client.submit if engine == "tidegraph" else client.compute)(collection)
            submitted, answer, answered = time.time(), pending.result(), time.time()
        require_right(np.allclose(answer, expected, rtol=job.tolerance, atol=0))
        yield submitted, answered


class _Crowd:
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

    def prepare(self, whole: _Order, users: int) -> None:
        self._start.clear()
        self._active = self._users[:users]
        for orders, chunks in zip(self._orders, shares(whole.chunks, users), strict=False):
            orders.put((whole._replace(chunks=chunks), next(self._seeds)))
        for user in self._active:
            user.receive()

    def run(self, row: Row) -> None:
        row["began"] = began = time.time()
        self._start.set()
        moments = [[round(at - began, 2) for at in user.receive()] for user in self._active]
        submitted, waits = zip(*moments, strict=True)
        row |= {"seconds": max(waits), "ended": began + max(waits), "analyses": moments}
        row |= {"median_wait": statistics.median(waits), "last_submitted": max(submitted)}


@contextmanager
def _loopback(row: Row) -> Iterator[None]:
    """Stands in for the census on one machine."""
    before = psutil.net_io_counters(pernic=True)["lo"].bytes_sent
    yield
    row["sent_bytes"] = psutil.net_io_counters(pernic=True)["lo"].bytes_sent - before


def verdicts(rows: list[Row]) -> Iterator[Row]:
    """The median run of many users over that of one, beside the gates."""
    for workload, chunk in dict.fromkeys((row["workload"], row["chunk"]) for row in rows):
        runs = [row for row in rows if (row["workload"], row["chunk"]) == (workload, chunk)]
        for column, unit, name, factor, margin in (
            ("moved_bytes", 1e9, "GB moved", 1.25, 0.05 * runs[0]["bytes"] / 1e9),
            ("seconds", 1, "seconds", 1.2, 2),
        ):
            one = [row[column] / unit for row in runs if row["clients"] == 1]
            many = [row[column] / unit for row in runs if row["clients"] > 1]
            base, shared = statistics.median(one), statistics.median(many)
            met = shared <= max(factor * base, base + margin)
            yield (
                {"workload": workload, "chunk MB": chunk / 1e6, "what": name}
                | {"one user": one, "many users": many, "ratio": shared / base}
                | {"gate": f"{factor}x, or {margin:.2g} more"}
                | {"verdict": "met" if met else "MISSED"}
            )


@fleet_command
@options.many("--workloads", click.Choice(JOBS), ",".join(JOBS), "What to run.")
@options.one("--users", click.IntRange(2), "60", "Each has a process and credentials.")
@options.one("--total", options.size, "40GB", "Size of all the users' data together.")
@options.many("--chunks", options.size, "32MB,4MB", "Sizes of chunk, rounded up to whole maps.")
@options.one("--rows", int, "360", "Of a map, which has twice as many columns.")
@options.repeats(3)
@census_port
@dask_options
def fleet_sharing(
    record: Path,
    notes: tuple[str, ...],
    workers: int,
    cluster_file: str | None,
    timeout: float,
    seed: int,
    workloads: list[str],
    users: int,
    total: int,
    chunks: list[int],
    rows: int,
    repeats: int,
    port: int | None,
    dask: str | None,
    tls: str | None,
) -> None:
    """Each job as one user's, and then divided as 1/rank among many. Each run appends a line.

    Without a cluster it starts one here. Time runs from a common signal, with collections built.
    All are equally warm: the workers have rehearsed on tiny maps, and every client is new to them.
    """
    shape, one_map, runs = (rows, 2 * rows), 2 * rows**2 * _DOUBLE, []
    with ExitStack() as stack:
        if not (where := dask or cluster_file):
            where = str(stack.enter_context(LocalCluster(workers, share_memory=False)).cluster_file)
        known: Row = {"engine": "tidegraph", "workers": workers}
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        with deadline(timeout):
            stack.enter_context(join(where, dask, tls, workers, known))
            files = [dask or add_user(where, folder, f"analyst-{n}") for n in range(users)]
            crowd = _Crowd(stack, known["engine"], files, tls, seed)
            for workload, clients in itertools.product(workloads, (users, 1)):
                crowd.prepare(_Order(workload, 8 * max(workers, users), _TINY_MAP, 2), clients)
                crowd.run({})
        traffic = partial(census, port) if port else _loopback
        for _, name, size, clients in itertools.product(
            range(repeats), workloads, chunks, (1, users)
        ):
            steps = math.ceil(size / one_map)
            whole = _Order(name, round(total / steps / one_map), shape, steps)
            case = {"workload": name, "clients": clients, "chunk": steps * one_map}
            case["bytes"] = whole.chunks * steps * one_map
            with recording(record, notes, **known, **case) as row:
                with ExitStack() as watching, deadline(timeout):
                    crowd.prepare(whole, clients)
                    watching.enter_context(traffic(row))
                    if not dask:
                        watching.enter_context(monitor(where, row))
                    crowd.run(row)
                row["moved_bytes"] = row["sent_bytes"] - clients * one_map
            runs.append(row)
    click.echo(table(list(verdicts(runs))))
