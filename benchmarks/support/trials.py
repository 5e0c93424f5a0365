"""One timed computation, and the check of its answer."""

import signal
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from benchmarks.workloads.graphs import Graph, tree
from benchmarks.workloads.tasks import count_runs

Get = Callable[..., Any]  # Dask's scheduler contract: get(graph, keys)


class WrongAnswerError(Exception):
    """An engine's answer differs from the serial one."""


def require_right(right: bool) -> None:
    if not right:
        raise WrongAnswerError("the answer differs from a serial run's")


@contextmanager
def deadline(seconds: float) -> Iterator[None]:
    """Raise ``TimeoutError`` in the main thread if the block takes longer than ``seconds``."""

    def expire(*_: object) -> None:
        raise TimeoutError(f"unfinished after {seconds:g} s")

    previous = signal.signal(signal.SIGALRM, expire)
    signal.setitimer(signal.ITIMER_REAL, seconds)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous)


def timed_get(get: Get, graph: Graph, expected: list[bytes] | None = None) -> float:
    """Seconds from the ``get`` call to its result, which must be the serial answer."""
    expected = graph.serial_answer() if expected is None else expected
    start = time.perf_counter()
    answer = get(graph.tasks, graph.outputs)
    seconds = time.perf_counter() - start
    require_right(list(answer) == expected)
    return seconds


def warm_up(get: Get, workers: int) -> None:
    """Keep every slot busy for a moment, so that each has started and made its imports."""
    timed_get(get, tree(Graph(seed=time.time_ns(), seconds=0.05), 8 * workers))


@contextmanager
def trace_file() -> Iterator[Path]:
    """Somewhere for tasks on this machine to record their runs."""
    with tempfile.TemporaryDirectory(prefix="bench-") as folder:
        yield Path(folder, "runs")


def wait_for_runs(trace: Path, runs: float, over: threading.Event) -> None:
    while count_runs(trace) < runs and not over.wait(0.005):
        pass
