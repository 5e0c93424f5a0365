"""Real analyses on each engine, against the time that their arithmetic alone would take."""

import itertools
import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from queue import SimpleQueue

import click
import psutil

from benchmarks.support import options
from benchmarks.support.engines import Engine, failure, require_finished
from benchmarks.support.gates import contests, family, finished, verdicts
from benchmarks.support.phases import timed_compute
from benchmarks.support.processes import Child, ChildError
from benchmarks.support.references import FULL_SIZE, Case, prepare, stored
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.trials import warm_up
from benchmarks.workloads.analyses import ANALYSES, eddy_fluxes
from benchmarks.workloads.exchanges import EXCHANGES
from benchmarks.workloads.inputs import Inputs
from tidegraph import Client

_WORKLOADS = ANALYSES | EXCHANGES
_GB = 1e9
_MEASURED = ("building", "compiling", "first task", "executing", "seconds", "floor", "over floor")
_COLUMNS = (*_MEASURED, "client GB", "peak GB", "moved GB")


def _loopback_bytes() -> int:
    return psutil.net_io_counters(pernic=True)["lo"].bytes_sent


def _run(engine: Engine, case: Case, repeats: int, cores: list[int]) -> Iterator[Row]:
    for thread in psutil.Process().threads():
        os.sched_setaffinity(thread.id, cores)
    with engine.start() as get:
        warm_up(get, engine.workers)
        case.warm_up(engine.workers, one_process=engine.family == "threads")
        client = getattr(get, "__self__", None)
        cluster = client.cluster if isinstance(client, Client) else None
        yield {}
        for reader in range(repeats):  # each has its own keys, so that no engine can reuse a result
            again = replace(case, inputs=replace(case.inputs, reader=reader))
            sent = _loopback_bytes()
            answer, row = timed_compute(again, cluster and cluster.cluster_file, local=True)
            row["moved GB"] = (_loopback_bytes() - sent) / _GB
            case.check(answer)
            yield row


def _trial(case: Case, engine: Engine, timeout: float, repeats: int, cores: list[int]) -> list[Row]:
    """Run one case on one engine, in a new process with a new cluster, until a run fails."""
    reference, rows = case.reference(), []
    try:
        with Child(_run, engine, case, repeats, cores) as child:
            child.receive(timeout)
            for _ in range(repeats):
                row = child.receive(timeout) | {"floor": reference.work / engine.workers}
                rows.append(row | {"over floor": row["seconds"] / row["floor"]})
    except (TimeoutError, ChildError) as error:
        rows.append({"seconds": failure(error)})
    which = {
        "workload": case.name,
        "chunk MB": float(f"{case.inputs.chunk_bytes / 1e6:.2g}"),
        "tasks": reference.tasks,
        "engine": engine.name,
    }
    return [which | {column: row.get(column, "-") for column in _COLUMNS} for row in rows]


def _trials(
    cases: list[Case], engines: list[Engine], timeout: float, repeats: int = 1, at_once: int = 1
) -> Iterator[Row]:
    """Every case on every engine. Those that run at once have equal shares of the cores."""
    cores = sorted(os.sched_getaffinity(0))
    if not (each := len(cores) // at_once):
        raise click.ClickException(f"there are only {len(cores)} cores")
    shares: SimpleQueue[list[int]] = SimpleQueue()
    for start in range(0, each * at_once, each):
        shares.put(cores[start : start + each])

    def trial(pair: tuple[Case, Engine]) -> list[Row]:
        share = shares.get()
        try:
            return _trial(*pair, timeout, repeats, share)
        finally:
            shares.put(share)

    with ThreadPoolExecutor(at_once) as pool:
        for rows in pool.map(trial, itertools.product(cases, engines)):
            yield from rows


def _require_finished(rows: list[Row], engines: list[Engine]) -> None:
    failed = {row["engine"] for row in rows if row not in finished(rows)}
    require_finished([engine for engine in engines if engine.name in failed])


@benchmark
@options.engines("tidegraph,tidegraph+network,dask,threads,frisky")
@options.many("--workloads", click.Choice(list(_WORKLOADS)), ",".join(ANALYSES), "What to run.")
@options.chunks
@options.scale
@options.one("--memory", options.size, "3GB", "Memory limit for each slot.")
@options.workers()
@options.repeats(1)
@options.one("--at-once", int, "1", "Clusters that run side by side, each on cores of its own.")
@options.timeout()
@options.refresh
def arrays(
    engines: list[str],
    workloads: list[str],
    chunks: list[int],
    scale: float,
    memory: int,
    workers: int,
    repeats: int,
    at_once: int,
    timeout: float,
    refresh: bool,
) -> Iterator[Row]:
    """Twelve analyses of compressed data, with where the time went."""
    contenders = [Engine(name, workers, memory) for name in engines]
    records = [stored(Inputs.sized(scale * FULL_SIZE, chunk)) for chunk in chunks]
    cases = [Case(_WORKLOADS[name], inputs) for inputs in records for name in workloads]
    prepare(cases, refresh)
    rows = []
    for row in _trials(cases, contenders, timeout, repeats, at_once):
        rows.append(row)
        yield row
    for engine in contenders:
        if engine.family == "tidegraph":
            yield from verdicts(engine.name, contests(rows))
    _require_finished(rows, contenders)


@benchmark
@options.engines("tidegraph")
@options.one("--scale", float, "1", "1 is 34,500 hourly maps, which make 2 million tasks.")
@options.workers()
@options.timeout(1800)
@options.refresh
def large_graph(
    engines: list[str], scale: float, workers: int, timeout: float, refresh: bool
) -> Iterator[Row]:
    """One xarray graph of 2 million tiny tasks: the wait for the first, and the client's memory."""
    contenders = [Engine(name, workers) for name in engines]
    case = Case(eddy_fluxes, Inputs(32, round(34_500 * scale), chunk_steps=1, interval="h"))
    prepare([case], refresh)
    rows = []
    for row in _trials([case], contenders, timeout):
        rows.append(row)
        yield row
    for row in finished(rows):
        if family(row) == "tidegraph":
            name = row["engine"]
            yield figure(f"{name}: seconds to the first task", row["first task"], "<=", 20)
            yield figure(f"{name}: to the answer, over the floor", row["over floor"], "<=", 4)
            yield figure(f"{name}: client's GB beyond the collection", row["client GB"], "<=", 1)
    _require_finished(rows, contenders)
