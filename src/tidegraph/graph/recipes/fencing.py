"""What a writer needs to know of the executor that it runs in. See ``graph.writes.fences``."""

import os
from collections.abc import Callable
from typing import NamedTuple


class Fences(NamedTuple):
    by_folder: dict[str, str]
    has_zarr: bool
    has_remote: bool = False


_fences: Fences | None = None  # the running graph's
_await_lease: Callable[[], None] | None = None
_is_late = False


def switch(fences: Fences | None, await_lease: Callable[[], None], is_late: bool) -> None:
    """An executor is about to run tasks of the graph with these fences."""
    global _fences, _await_lease, _is_late
    _fences, _await_lease, _is_late = fences, await_lease, is_late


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
