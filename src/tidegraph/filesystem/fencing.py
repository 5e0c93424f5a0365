"""What a writer needs to know of the executor that it runs in. See ``writes.fences``."""

import contextlib
import os
import shutil
from bisect import bisect_right
from collections.abc import Callable
from typing import Any, Final, NamedTuple

from tidegraph.errors import TargetInDoubt
from tidegraph.filesystem import anchors
from tidegraph.protocol.turns import Caution

Span = tuple[int, int]  # its first number, and the one after its last


class Following(NamedTuple):
    """These tasks come after every write through these fences, which are in ``Fences.followed``."""

    tasks: Span
    fences: tuple[Span, ...]
    fused: tuple[Span, ...]  # those, and the ones whose last write is their own


class Fences(NamedTuple):
    by_folder: dict[str, str]
    has_zarr: bool
    has_remote: bool = False
    has_unknown: bool = False  # a Zarr target that a task computes
    followed: tuple[str, ...] = ()
    following: tuple[Following, ...] = ()  # ascending
    caution: Caution = Caution()
    lifts_early: bool = False  # some follower may change what was written
    unused: dict[str, str] = {}  # keeps the place of a field that stored graphs have
    appends: bool = False  # to Zarr arrays, which are none of its sources
    repeated: tuple[str, ...] = ()  # the Zarr arrays that it stores to, and is not seen to read


note_read: Callable[[int, int, str], None] = lambda *_: None  # noqa: E731
"""Set by an executor. Is given digests of a part of one of those and of its values, and a name."""

confirm_reads: Callable[[], None] = lambda: None  # noqa: E731
"""Likewise. Raises if an earlier run of the running task has read other values."""

_fences: Fences | None = None  # the running graph's
_await_lease: Callable[[], None] | None = None
_is_late = False
_running_task: Callable[[], int] = int
_left: Final[dict[int, int]] = {}  # by task, in this batch: the writes that it has yet to make


def switch(
    fences: Fences | None,
    await_lease: Callable[[], None],
    is_late: bool,
    running_task: Callable[[], int],
) -> None:
    """An executor is about to run tasks of the graph with these fences."""
    global _fences, _await_lease, _is_late, _running_task
    _left.clear()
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


def lifting(original: Any, *args: Any, **named: Any) -> Any:
    """Take away the fences that have served, so that no repeated write undoes this task's work."""
    for fence in served():
        with contextlib.suppress(OSError):  # another follower may be at it too
            os.rename(fence, f"{fence}-discarded")
        shutil.rmtree(f"{fence}-discarded", ignore_errors=True)
    return original(*args, **named)


def after_write(writes: int, result: Any) -> Any:
    """For a task that makes this many, and goes on to use their results."""
    _left[running_task()] = _left.get(running_task(), writes) - 1
    return lifting(lambda: result)


def served() -> list[str]:
    """The fences whose writes are all behind the running task."""
    task, fences = running_task(), current()
    place = bisect_right(fences.following, task, key=lambda x: x.tasks[0])
    if not place or task >= (own := fences.following[place - 1]).tasks[1]:
        return []
    spans = own.fused if _left.get(task) == 0 else own.fences
    return [fence for span in spans for fence in fences.followed[slice(*span)]]


def refuse_if_silent(caution: Caution) -> None:
    """For a write that can do nothing to stop an earlier writer's late request."""
    if caution.silent:
        some = ", ".join(f"{writer.name} on {writer.host}" for writer in caution.silent[:5])
        names = " ".join(writer.name for writer in caution.silent)
        raise TargetInDoubt(
            f"the target is locked: {some} fell silent while writing it, and could wake and finish "
            "over a newer write. Wait for it to return, or end it. If it is gone for good, run "
            f"`tidegraph release {names}`"
        )


def folder_over(path: str) -> str | None:
    """The nearest above this absolute path with a fence, unless that has served and gone."""
    while _fences and (parent := os.path.dirname(path)) != path:
        if fence := _fences.by_folder.get(path := parent):
            is_absent = _fences.following and not os.path.isdir(fence)
            return None if is_absent and fence in served() else path
    return None


def fence_over(path: str) -> str | None:
    return None if (folder := folder_over(path)) is None else current().by_folder[folder]


def stands(folder: str) -> bool:
    """Whether the running graph may still change this folder, which has a fence."""
    return anchors.holds(current().by_folder[folder], folder)


def placed(staging_folder: str, by_folder: dict[str, str]) -> str:
    """A graph names one as if it were beside its targets. It is beside their fence."""
    folder, name = os.path.split(staging_folder)
    return os.path.join(os.path.dirname(by_folder.get(folder, staging_folder)), name)
