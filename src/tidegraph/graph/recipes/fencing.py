"""What a writer needs to know of the executor that it runs in. See ``graph.writes.fences``."""

import os
from bisect import bisect_right
from collections.abc import Callable
from typing import Final, NamedTuple

from tidegraph.errors import TargetInDoubt
from tidegraph.graph.recipes import permits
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
    lifts_early: bool = False  # a follower does not wait until it starts a program
    # The folders that have ``permits``. One with the text of a claim stays once it has been made.
    concealed: dict[str, str] = {}
    appends: bool = False  # to Zarr arrays, which are none of its sources


_fences: Fences | None = None  # the running graph's
_await_lease: Callable[[], None] | None = None
_is_late = False
_running_task: Callable[[], int] = int
_require_current: Callable[[], object] = bool
_signature: Callable[[], str] = str
_left: Final[dict[int, int]] = {}  # by task, in this batch: the writes that it has yet to make


def switch(
    fences: Fences | None,
    await_lease: Callable[[], None],
    is_late: bool,
    running_task: Callable[[], int],
    require_current: Callable[[], object],
    signature: Callable[[], str],
) -> None:
    """An executor is about to run tasks of the graph with these fences."""
    global _fences, _await_lease, _is_late, _running_task, _require_current, _signature
    _left.clear()
    _require_current, _signature = require_current, signature
    _fences, _await_lease, _is_late, _running_task = fences, await_lease, is_late, running_task


def current() -> Fences:
    return _fences or Fences({}, has_zarr=False)


def running_task() -> int:
    return _running_task()


def signature() -> str:
    """An ending for the names of this run's drafts, so that they can be removed if it is lost."""
    return _signature() if current().concealed else ""


def is_late() -> bool:
    """Whether the scheduler assigned this run after its graph had finished."""
    return _is_late


def await_lease() -> None:
    """Never returns if this worker has been given up for dead."""
    if _await_lease is not None:
        _await_lease()


def is_permitted(folder: str) -> bool:
    """Whether this folder may be made. Where its permit cannot be read, the scheduler says."""
    if permits.read(folder, permits.PERMIT) is not None:
        return True
    if _is_late or folder not in current().concealed or not permits.are_unreadable(folder):
        return False
    if current().lifts_early and folder in served():
        return False
    _require_current()
    return True


def stands(fence: str) -> bool:
    return permits.stands(fence) or is_permitted(fence)


def note_written(writes: int) -> None:
    """The running task, which has more to do, has made one of this many."""
    _left[running_task()] = _left.get(running_task(), writes) - 1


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


def fence_over(path: str) -> str | None:
    """The nearest fence above this absolute path, unless it has gone for having served."""
    while _fences and (parent := os.path.dirname(path)) != path:
        if (path := parent) in _fences.by_folder:
            fence = _fences.by_folder[path]
            is_absent = _fences.following and not os.path.isdir(fence)
            return None if is_absent and fence in served() and not stands(fence) else fence
    return None
