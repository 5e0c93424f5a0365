"""Two processes that run the same programs: one serially, and one as a client of a cluster.

The first never opens a client, so it has none of the defaults, patches or cached plans of the
second. Two serial runs agree only if they hash strings alike (Dask orders some sums by a set of
names) and BLAS has as many threads, so in both processes those are set as they are in executors.
"""

import contextlib
import multiprocessing
import os
import re
from collections.abc import Callable, Iterator
from unittest import mock

from tests.fuzz import paths
from tests.fuzz.observing import first_difference
from tests.fuzz.running import Outcome, run, run_serially

_STUCK_SECONDS = 120
_GENERATOR_REFUSED = re.compile(r"cannot pickle 'generator'|the generator \S+ has been started")
# Numba's threads, one for each core, would spin for minutes on a busy machine.
_THREADS = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMBA_NUM_THREADS")
_AS_EXECUTORS = {"PYTHONHASHSEED": "0"} | dict.fromkeys(_THREADS, "1")


@contextlib.contextmanager
def both_ways(path: str) -> Iterator[Callable[[str], tuple[Outcome, Outcome]]]:
    """Gives a function from a program to its serial outcome, and its outcome on this path."""
    spawn = multiprocessing.get_context("spawn")
    with mock.patch.dict(os.environ, _AS_EXECUTORS):
        serial, client = spawn.Pool(1), spawn.Pool(1)

    def outcomes(source: str) -> tuple[Outcome, Outcome]:
        runs = serial.apply_async(run_serially, [source]), client.apply_async(run, [source])
        return runs[0].get(_STUCK_SECONDS), runs[1].get(_STUCK_SECONDS)

    with serial, client:
        serial.apply_async(run, ["result = 0"])  # its imports overlap the cluster's start
        client.apply(paths.enter, [path])
        try:
            yield outcomes
        finally:
            client.apply_async(paths.leave).wait(30)


def disagreement(expected: Outcome, actual: Outcome) -> str | None:
    if expected.is_muddled and actual.errors:  # otherwise, it must be the unmuddled answer
        return None
    if not (actual.errors or expected.errors):
        return first_difference(expected.value, actual.value)
    if actual.errors and _is_allowed(actual.errors[0], expected):
        return None
    return f"{expected.errors or 'no error'} serially, but {actual.errors or 'none'}"


def _is_allowed(error: tuple[str, str], expected: Outcome) -> bool:
    kind, message = error
    if _GENERATOR_REFUSED.search(message):  # the one kind of value that may be refused
        return True
    if kind == "GraphError":  # Dask built a graph with a key missing, and we word it otherwise
        return any(serial.startswith("Missing dependency") for _, serial in expected.errors)
    return _gist(error) in map(_gist, expected.errors)


def _gist(error: tuple[str, str]) -> tuple[str, str]:
    """Numba lays out the rest of its message differently from one process to another."""
    kind, message = error
    return kind, message.partition("\n")[0] if kind == "TypingError" else message
