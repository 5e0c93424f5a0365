"""Command-line options that several benchmarks share."""

from collections.abc import Callable
from typing import Any, TypeVar

import click

from benchmarks.workloads.graphs import SHAPES

F = TypeVar("F", bound=Callable[..., Any])


def size(text: str) -> int:
    from dask.utils import parse_bytes

    return parse_bytes(text)


def count(text: str | int) -> int:
    """A number such as 500, 100k or 2M."""
    return size(str(text))


def one(name: str, parse: Callable[[str], object], default: str, about: str) -> Callable[[F], F]:
    return click.option(name, type=parse, default=default, help=about)


def many(name: str, parse: Callable[[str], object], default: str, about: str) -> Callable[[F], F]:
    """An option that takes a comma-separated list."""

    def items(text: str) -> list[object]:
        return [parse(item) for item in text.split(",")]

    return one(name, items, default, about)


def workers(default: int = 16) -> Callable[[F], F]:
    about = "Workers of one slot each; with --cluster-file, how many slots that cluster has."
    return one("--workers", int, str(default), about)


def tasks(default: str) -> Callable[[F], F]:
    return one("--tasks", count, default, "Tasks in a graph, roughly.")


def task_ms(default: int) -> Callable[[F], F]:
    return one("--task-ms", float, str(default), "How long a task sleeps, on average.")


def timeout(default: int = 600) -> Callable[[F], F]:
    return one("--timeout", float, str(default), "Seconds allowed for each run.")


def engines(default: str) -> Callable[[F], F]:
    return many("--engines", str, default, "Engines, each with any +flags (see engines.py).")


def repeats(default: int) -> Callable[[F], F]:
    return one("--repeats", int, str(default), "Timed runs of each.")


seed = one("--seed", int, "0", "Salts every graph and draws every fault.")
cluster_file = click.option(
    "--cluster-file", metavar="FILE", help="Use this Tidegraph cluster instead of starting one."
)
shape = one("--shape", click.Choice(SHAPES), "stencil", "The graph's shape.")
chunks = many("--chunks", size, "1MB,50MB", "Sizes of chunk.")
scale = one("--scale", float, "1", "Multiplies the size of the data; 1 is 3.2 GB uncompressed.")
refresh = click.option("--refresh", is_flag=True, help="Retake the serial answers and the floors.")
