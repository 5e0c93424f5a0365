"""Futures beside Dask distributed's, through the calls that both have."""

import operator
import statistics
import time
from collections.abc import Callable, Iterator
from typing import Any

import click

from benchmarks.support import options
from benchmarks.support.engines import Engine, best
from benchmarks.support.processes import Child
from benchmarks.support.report import Row, benchmark, figure


def _map(client: Any, count: int) -> bool:
    futures = client.map(operator.neg, range(count), pure=False)
    return client.gather(futures) == [-i for i in range(count)]


def _two_maps(client: Any, count: int) -> bool:
    futures = client.map(abs, client.map(operator.neg, range(count), pure=False), pure=False)
    return client.gather(futures) == list(range(count))


def _loop(client: Any, count: int) -> bool:
    futures = [client.submit(operator.neg, i, pure=False) for i in range(count)]
    return client.gather(futures) == [-i for i in range(count)]


def _large_values(client: Any, count: int) -> bool:
    futures = client.map(len, client.map(bytes, [10_000] * count, pure=False), pure=False)
    return client.gather(futures) == [10_000] * count


def _chain(client: Any, count: int) -> bool:
    last = 0
    for _ in range(count):
        last = client.submit(operator.add, last, 1, pure=False)
    return client.gather(last) == count


def _one_by_one(client: Any, count: int) -> bool:
    return all(client.submit(operator.neg, i, pure=False).result() == -i for i in range(count))


# Each with how many times fewer items it has than ``--items``.
_CASES: dict[str, tuple[Callable[[Any, int], bool], int]] = {
    "map": (_map, 1),
    "a map of a map": (_two_maps, 10),
    "a map of a map of 10 kB values": (_large_values, 10),
    "a loop of submit": (_loop, 10),
    "a chain of submit": (_chain, 100),
    "submit and result": (_one_by_one, 100),
}


def _measure(engine: Engine, case: str, count: int, repeats: int) -> Iterator[list[float]]:
    run, seconds = _CASES[case][0], []
    with engine.start() as get:
        client = get.__self__
        run(client, min(count, 100))
        for _ in range(repeats):
            began = time.perf_counter()
            if not run(client, count):
                raise click.ClickException(f"{engine.name} gave a wrong answer")
            seconds.append(time.perf_counter() - began)
        yield seconds


@benchmark
@options.engines("tidegraph,dask,dask+lean")
@options.workers()
@options.repeats(3)
@options.timeout()
@click.option("--items", default=100_000, help="In the map. The other cases are smaller.")
def futures(
    engines: list[str], workers: int, repeats: int, timeout: float, items: int
) -> Iterator[Row]:
    """Calls that do nothing, from the first submission until every value is back."""
    figures = []
    for case, (_, fewer) in _CASES.items():
        medians: dict[Engine, float] = {}
        count = max(1, items // fewer)
        for engine in [Engine(name, workers) for name in engines]:
            with Child(_measure, engine, case, count, repeats) as child:
                seconds = child.receive(timeout * repeats)
            medians[engine] = statistics.median(seconds)
            yield {"case": case, "items": count, "engine": engine.name, "seconds": seconds}
        ours, theirs = best(medians, "tidegraph"), best(medians, "dask")
        if ours and theirs:
            target = (">=", 10) if case == "map" else ()
            figures.append(figure(f"{case}: speed over Dask's", theirs / ours, *target))
    yield from figures
