"""Real workloads beside Dask distributed, with memory and traffic measured from outside both."""

import itertools
import os
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

import click
import psutil

from benchmarks.support import options
from benchmarks.support.engines import Engine, best, failure, require_finished
from benchmarks.support.footprint import footprints
from benchmarks.support.processes import Child, ChildError, Sampler, process_tree
from benchmarks.support.report import Row, benchmark, figure
from benchmarks.support.trials import require_right, warm_up

if TYPE_CHECKING:
    from benchmarks.workloads.climate import Workload

_GB = 1e9
_SMALL_CHUNK = 10_000_000


@dataclass(frozen=True)
class _Counters:
    """Of this process and all that it has started."""

    pids: list[int]
    written: int
    loopback: int

    @classmethod
    def read(cls) -> "_Counters":
        written = {}
        for process in process_tree(os.getpid()):
            with suppress(psutil.Error):
                written[process.pid] = process.io_counters().write_bytes
        sent = psutil.net_io_counters(pernic=True)["lo"].bytes_sent
        return cls(list(written), sum(written.values()), sent)


def _run(engine: Engine, workload: "Workload", warm: "Workload", output: Path) -> Iterator[Row]:
    with engine.start() as get:
        warm_up(get, engine.workers)
        warm.compute()
        with Sampler(footprints, 0.1, os.getpid()) as memory:
            yield {}
            before, start = _Counters.read(), time.perf_counter()
            answer = workload.compute()
            seconds, after = time.perf_counter() - start, _Counters.read()
            peak = max(memory.stop())
    yield {}
    require_right(workload.is_right(answer))
    kept = sum(path.stat().st_size for path in output.rglob("*") if path.is_file())
    yield {
        "seconds": seconds,
        "peak GB": peak / _GB,
        "moved GB": (after.loopback - before.loopback) / _GB,
        "spilled GB": max(0, after.written - before.written - kept) / _GB,
        "processes lost": len(set(before.pids) - set(after.pids)),
    }


def _contest(
    name: str, total: int, chunk: int, engines: list[Engine], timeout: float, seed: int
) -> Iterator[tuple[Engine, Row]]:
    """Run one workload on each engine, in a new process with a new cluster."""
    from benchmarks.workloads.climate import WORKLOADS, Weather

    with tempfile.TemporaryDirectory(prefix="bench-") as scratch:
        real, small = Path(scratch, "real"), Path(scratch, "warm")
        workload = WORKLOADS[name](Weather(seed, total, chunk), real)
        warm = WORKLOADS[name](Weather(seed + 1, 8000 * 8 * engines[0].workers, 8000), small)
        for engine in engines:
            os.sync()  # or the last run's dirty pages are written during this one
            try:
                with Child(_run, engine, workload, warm, real / "output") as child:
                    for _ in ("started", "computed"):
                        child.receive(timeout)
                    measured = child.receive()
            except (TimeoutError, ChildError) as error:
                columns = ("peak GB", "moved GB", "spilled GB", "processes lost")
                measured = {"seconds": failure(error), **dict.fromkeys(columns, "-")}
            for folder in (real, small):
                shutil.rmtree(folder / "output", ignore_errors=True)
            case = {"workload": name, "GB": total / _GB, "chunk MB": chunk / 1e6}
            yield engine, {**case, "engine": engine.name, **measured}


def _finished(row: Row) -> bool:
    return isinstance(row["seconds"], float)


def _verdicts(case: str, chunk: int, rows: dict[Engine, Row]) -> Iterator[Row]:
    """Each way of running Tidegraph, against the Dask variant that was fastest."""
    seconds = {engine: row["seconds"] for engine, row in rows.items() if _finished(row)}
    fastest = best(seconds, "dask")
    rival = next((rows[e] for e in seconds if e.family == "dask" and seconds[e] == fastest), None)
    for engine in seconds:
        if engine.family == "tidegraph" and rival:
            ours, what = rows[engine], f"{case}, {engine.name} against {rival['engine']}"
            target = 3 if chunk < _SMALL_CHUNK else 1.2
            yield figure(f"{what}: speed", rival["seconds"] / ours["seconds"], ">=", target)
            yield figure(f"{what}: peak memory", ours["peak GB"] / rival["peak GB"], "<=", 1)


_memory_option = options.one("--memory", options.size, "1500MB", "Memory limit for each slot.")
_WORKLOADS = ("climatology", "rechunk", "join")


@benchmark
@options.engines("tidegraph,tidegraph+network,dask,dask+no-p2p")
@options.many("--workloads", click.Choice(_WORKLOADS), ",".join(_WORKLOADS), "What to run.")
@options.many("--chunks", options.size, "1MB,100MB", "Sizes of chunk or partition.")
@options.one("--total", options.size, "4GB", "Input to the climatology and the join.")
@options.one("--overflow", float, "3", "Input to the rechunk, over the cluster's memory.")
@_memory_option
@options.workers(4)
@options.repeats(1)
@options.timeout()
@options.seed
def data(
    engines: list[str],
    workloads: list[str],
    chunks: list[int],
    total: int,
    overflow: float,
    memory: int,
    workers: int,
    repeats: int,
    timeout: float,
    seed: int,
) -> Iterator[Row]:
    """A climatology from Zarr to Zarr, a rechunk larger than memory, and a skewed join."""
    contenders = [Engine(name, workers, memory) for name in engines]
    verdicts: list[Row] = []
    unfinished = []
    for name, chunk, salt in itertools.product(workloads, chunks, range(seed, seed + repeats)):
        size = int(overflow * workers * memory) if name == "rechunk" else total
        rows = {}
        for engine, row in _contest(name, size, chunk, contenders, timeout, salt):
            rows[engine] = row
            yield row
        verdicts += _verdicts(f"{name}, {chunk / 1e6:g} MB", chunk, rows)
        unfinished += [engine for engine, row in rows.items() if not _finished(row)]
    yield from verdicts
    require_finished(unfinished)


@benchmark
@options.engines("tidegraph,tidegraph+network,dask")
@options.one("--chunk", options.size, "10MB", "Size of a chunk.")
@options.one("--total", options.size, "4GB", "The smaller input.")
@_memory_option
@options.workers(8)
@options.timeout()
@options.seed
def streaming(
    engines: list[str], chunk: int, total: int, memory: int, workers: int, timeout: float, seed: int
) -> Iterator[Row]:
    """Peak memory of a reduction, as its input grows tenfold."""
    contenders = [Engine(name, workers, memory) for name in engines]
    peaks: dict[Engine, list[float]] = {engine: [] for engine in contenders}
    for size in (total, 10 * total):
        for engine, row in _contest("reduction", size, chunk, contenders, timeout, seed):
            peaks[engine] += [row["peak GB"]] if _finished(row) else []
            yield row
    for engine, pair in peaks.items():
        if len(pair) == 2:
            # "Flat" is read as within a quarter: the graph itself grows with the input.
            yield figure(f"{engine.name}: growth of peak memory", pair[1] / pair[0], "<=", 1.25)
    require_finished([engine for engine, pair in peaks.items() if len(pair) < 2])
