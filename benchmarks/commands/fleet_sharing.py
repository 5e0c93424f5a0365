"""The same data as one user's job and as many users' jobs, on a cluster of many machines."""

# mypy: allow-untyped-calls

import itertools
import math
import statistics
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import click

from benchmarks.support import options
from benchmarks.support.census import census
from benchmarks.support.clusters import add_user
from benchmarks.support.crowd import DOUBLE, Crowd, Order, loopback
from benchmarks.support.fleets import census_port, dask_options, fleet_command, join, recording
from benchmarks.support.monitor import monitor
from benchmarks.support.report import Row, table
from benchmarks.support.trials import deadline
from benchmarks.workloads.sharing import JOBS
from tidegraph import LocalCluster

_COMPARED = ["reduction", "overlap", "anomaly"]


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
@options.many("--workloads", click.Choice(JOBS), ",".join(_COMPARED), "What to run.")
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
    shape, one_map, runs = (rows, 2 * rows), 2 * rows**2 * DOUBLE, []
    with ExitStack() as stack:
        if not (where := dask or cluster_file):
            where = str(stack.enter_context(LocalCluster(workers, share_memory=False)).cluster_file)
        known: Row = {"engine": "tidegraph", "workers": workers}
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        with deadline(timeout):
            stack.enter_context(join(where, dask, tls, workers, known))
            files = [dask or add_user(where, folder, f"analyst-{n}") for n in range(users)]
            crowd = Crowd(stack, known["engine"], files, tls, seed)
            crowd.rehearse(workloads, workers)
        traffic = partial(census, port) if port else loopback
        for _, name, size, clients in itertools.product(
            range(repeats), workloads, chunks, (1, users)
        ):
            steps = math.ceil(size / one_map)
            whole = Order(name, round(total / steps / one_map), shape, steps)
            case = {"workload": name, "clients": clients, "chunk": steps * one_map}
            case["bytes"] = whole.total_bytes
            with recording(record, notes, **known, **case) as row:
                with ExitStack() as watching, deadline(timeout):
                    crowd.prepare(whole.divided(clients))
                    watching.enter_context(traffic(row))
                    if not dask:
                        watching.enter_context(monitor(where, row))
                    crowd.run(row)
                row["moved_bytes"] = row["sent_bytes"] - clients * one_map
            runs.append(row)
    click.echo(table(list(verdicts(runs))))
