"""What a writer needs to know of the executor that it runs in. See ``graph.writes.fences``."""

import os
from collections.abc import Callable
from typing import NamedTuple


class Fences(NamedTuple):
    by_folder: dict[str, str]
    has_zarr: bool
    has_remote: bool = False
    has_unknown: bool = False  # a Zarr target that a task computes
    keeps_notes: bool = False  # since a store to Zarr gives a value that can be lost


_fences: Fences | None = None  # the running graph's
_await_lease: Callable[[], None] | None = None
_is_late = False
_running_task: Callable[[], int] = int


def switch(
    fences: Fences | None,
    await_lease: Callable[[], None],
    is_late: bool,
    running_task: Callable[[], int],
) -> None:
    """An executor is about to run tasks of the graph with these fences."""
    global _fences, _await_lease, _is_late, _running_task
    _fences, _await_lease, _is_late, _running_task = fences, await_lease, is_late, running_task


def current() -> Fences:
    return _fences or Fences({}, has_zarr=False)


def running_task() -> int:
    return _running_task()


def is_late() -> bool:
    """Whether the scheduler assigned this run after its graph had finished."""
    return _is_late


def await_lease() -> None:
    """Never returns if this worker has been given up for dead."""
    if _await_lease is not None:
        _await_lease()


def fence_over(path: str) -> str | None:
    """The nearest fence above this absolute path."""
    while _fences and (parent := os.path.dirname(path)) != path:
        if (path := parent) in _fences.by_folder:
            return _fences.by_folder[path]
    return None
