"""The same checked graphs on Tidegraph, Dask distributed and Ray."""

# mypy: allow-untyped-calls

import gc
import itertools
import statistics
import time
from collections.abc import Iterator
from dataclasses import dataclass

import click

from benchmarks.support import options
from benchmarks.support.engines import Engine, best, failure, require_finished
from benchmarks.support.processes import Child, ChildError
from benchmarks.support.report import Row, benchmark, figure, percentile
from benchmarks.support.trials import Get, require_right, timed_get, warm_up
from benchmarks.workloads.graphs import SHAPES, Graph, tree

CASES = [*SHAPES, "heavy", "xarray"]
_HEAVY_SECONDS = 0.002
_WARM_UP_TASKS = 2000
_XARRAY_TASKS_PER_CHUNK = 4


@dataclass(frozen=True)
class Case:
    shape: str
    tasks: int
    size: int

    def run(self, get: Get, seed: int) -> tuple[int, float]:
        """Build a new graph, and return its number of tasks and the seconds it took."""
        if self.shape == "xarray":
            return self._run_xarray(seed)
        if self.shape == "heavy":
            graph = SHAPES["random"](Graph(seed, self.size, _HEAVY_SECONDS), self.tasks)
        else:
            graph = SHAPES[self.shape](Graph(seed, self.size), self.tasks)
        gc.collect()
        return len(graph.tasks), timed_get(get, graph)

    def _run_xarray(self, seed: int) -> tuple[int, float]:
        from dask.base import optimize

        from benchmarks.workloads.climate import AnomalyVariance, Weather

        total = self.size * self.tasks // _XARRAY_TASKS_PER_CHUNK
        workload = AnomalyVariance(Weather(seed, total, self.size))
        collection = workload.collection()
        gc.collect()
        start = time.perf_counter()
        answer = collection.compute()
        seconds = time.perf_counter() - start
        require_right(workload.is_right(answer))
        return len(optimize(collection.data)[0].__dask_graph__()), seconds

    def targets(self) -> dict[str, float]:
        """How many times faster than each peer Tidegraph is meant to be."""
        if self.shape in ("tree", "stencil", "shuffle") and self.size == 8:
            return {"dask": 25, "ray": 8}
        return {"dask": 15} if (self.shape, self.size) == ("random", 1000) else {}


def _runs(engine: Engine, case: Case, seeds: range) -> Iterator[tuple[int, float]]:
    with engine.start() as get:
        warm_up(get, engine.workers)
        yield Case(case.shape, min(case.tasks, _WARM_UP_TASKS), case.size).run(get, seeds.stop)
        for seed in seeds:
            yield case.run(get, seed)


@benchmark
@options.engines("tidegraph,dask,dask+lean,ray")
@options.many("--shapes", click.Choice(CASES), ",".join(CASES), "heavy is random with sleeps.")
@options.many("--tasks", options.count, "100k", "Tasks in a graph, roughly.")
@options.many("--sizes", options.size, "8B,1kB,1MB", "Bytes in each value.")
@options.one("--max-bytes", options.size, "5GB", "Use fewer tasks if their values exceed this.")
@options.workers()
@options.repeats(3)
@options.timeout()
@options.seed
@options.cluster_file
def compare(
    engines: list[str],
    shapes: list[str],
    tasks: list[int],
    sizes: list[int],
    max_bytes: int,
    workers: int,
    repeats: int,
    timeout: float,
    seed: int,
    cluster_file: str | None,
) -> Iterator[Row]:
    """Throughput of each engine on the same graphs, with each peer's best variant compared."""
    contenders = [Engine(name, workers, cluster_file=cluster_file) for name in engines]
    cases = dict.fromkeys(
        Case(shape, min(n, max_bytes // size), size)
        for n, size, shape in itertools.product(tasks, sizes, shapes)
    )
    summary, unfinished = [], []
    for case in cases:
        medians: dict[Engine, float] = {}
        rates: Row = {}
        for engine in contenders:
            runs: list[tuple[int, float]] = []
            try:
                with Child(_runs, engine, case, range(seed, seed + repeats)) as child:
                    child.receive(timeout)
                    runs.extend(child.receive(timeout) for _ in range(repeats))
            except (TimeoutError, ChildError) as error:
                rates[engine.name] = failure(error)
                unfinished.append(engine)
            else:
                medians[engine] = statistics.median(seconds for _, seconds in runs)
                rates[engine.name] = statistics.median(n / seconds for n, seconds in runs)
            yield {
                "shape": case.shape,
                "tasks": runs[0][0] if runs else case.tasks,
                "bytes": case.size,
                "engine": engine.name,
                "tasks/s": rates[engine.name],
                "seconds": [seconds for _, seconds in runs],
            }
        summary.append(_summarise(case, rates, medians, contenders))
    yield from summary
    require_finished(unfinished)


def _summarise(case: Case, rates: Row, medians: dict[Engine, float], engines: list[Engine]) -> Row:
    row: Row = {"median tasks/s": case.shape, "tasks": case.tasks, "bytes": case.size, **rates}
    families = {engine.family for engine in engines}
    ours = best(medians, "tidegraph")
    for peer in sorted(families - {"tidegraph"}) if "tidegraph" in families else ():
        theirs, target = best(medians, peer), case.targets().get(peer)
        row[f"x {peer}"] = theirs / ours if ours and theirs else "-"
        row[f"{peer} target"] = target or ""
    return row


def _round_trips(engine: Engine, seeds: range) -> Iterator[list[float]]:
    with engine.start() as get:
        warm_up(get, engine.workers)
        for _ in range(2):  # the first pass is a warm-up too
            seconds = [timed_get(get, tree(Graph(seed), 1)) for seed in seeds]
            seeds = range(seeds.stop, seeds.stop + len(seeds))
        yield seconds


@benchmark
@options.engines("tidegraph,dask,dask+lean,ray")
@options.workers()
@options.repeats(1000)
@options.timeout()
@options.seed
@options.cluster_file
def round_trip(
    engines: list[str],
    workers: int,
    repeats: int,
    timeout: float,
    seed: int,
    cluster_file: str | None,
) -> Iterator[Row]:
    """One task at a time, from the call to its result."""
    medians: dict[Engine, float] = {}
    for engine in [Engine(name, workers, cluster_file=cluster_file) for name in engines]:
        with Child(_round_trips, engine, range(seed, seed + repeats)) as child:
            seconds = child.receive(timeout)
        medians[engine] = statistics.median(seconds)
        yield figure(f"{engine.name}: median ms", 1000 * medians[engine])
        yield figure(f"{engine.name}: p99 ms", 1000 * percentile(seconds, 99))
    ours, theirs = best(medians, "tidegraph"), best(medians, "ray")
    if ours and theirs:
        yield figure("median over Ray's", ours / theirs, "<=", 1)
