"""End a library's requests with the call that began them.

Zarr and fsspec give a call's work to another thread, as many coroutines. An error in one of those,
or Ctrl-C, ends the call and leaves the others to go on writing, over whatever is written next.
So each change belongs to the *errands* around it, which it knows by its context. An errand that
fails refuses the changes that have yet to begin, and waits for those that have.
"""

import asyncio
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar, copy_context
from typing import Any, Final

from tidegraph.errors import GraphLost
from tidegraph.library_hooks import Hook, Hooks

_POLL_SECONDS: Final = 0.01

_errands: Final = ContextVar[tuple["Errand", ...]]("errands", default=())  # outermost first


class Errand:
    """It has no lock, which Ctrl-C could leave held."""

    def __init__(self) -> None:
        self.has_failed = False
        self.is_hurried = False  # by Ctrl-C, while it waited for its changes
        self.changes: set[object] = set()  # under way

    def running(self) -> Iterator[None]:
        """For a context manager to yield from."""
        token = _errands.set((*_errands.get(), self))
        try:
            yield
        except BaseException:
            self.has_failed = True
            settle()
            raise
        finally:
            _errands.reset(token)

    def afterwards(self, step: Callable[[], object]) -> None:
        """At once, unless a second Ctrl-C has cut the wait short."""

        def follow() -> None:
            while self.changes:
                time.sleep(_POLL_SECONDS)
            step()

        if self.changes:
            threading.Thread(target=follow, name="tidegraph-errand", daemon=True).start()
        else:
            step()


def settle() -> bool:
    """Wait for the changes that the running call has under way, and say whether they have ended."""
    if not (errands := _errands.get()):
        return True
    try:
        while errands[-1].changes and not errands[-1].is_hurried:
            time.sleep(_POLL_SECONDS)
    except KeyboardInterrupt:
        for errand in errands:
            errand.is_hurried = True
        raise
    return not errands[-1].changes


def require_wanted() -> None:
    if any(errand.has_failed for errand in _errands.get()):
        raise GraphLost("the call that began this request has failed")


@contextmanager
def _under_way() -> Iterator[None]:
    """It is noted before the check, so an errand that fails either refuses it or sees it."""
    change, errands = object(), _errands.get()
    try:
        for errand in errands:
            errand.changes.add(change)
        require_wanted()
        yield
    finally:
        for errand in errands:
            errand.changes.discard(change)


def change(original: Any, /, *args: Any, **named: Any) -> Any:
    with _under_way():
        return original(*args, **named)


async def change_later(original: Any, /, *args: Any, **named: Any) -> Any:
    """It outlasts a cancellation, as the thread or the server that does its work would."""

    async def request() -> Any:
        with _under_way():
            return await original(*args, **named)

    if not _errands.get():
        return await original(*args, **named)
    task = asyncio.ensure_future(request())
    task.add_done_callback(lambda _: task.cancelled() or task.exception())  # or it is logged
    return await asyncio.shield(task)


def _sync(original: Any, *args: Any, **named: Any) -> Any:
    """In a copy of the context, so that Ctrl-C cannot leave a failed errand in the caller's."""

    def call() -> Any:
        with contextmanager(Errand().running)():
            return original(*args, **named)

    return copy_context().run(call)


_CHANGES: Final[dict[str, Hook]] = {
    **dict.fromkeys(("set", "delete", "delete_dir", "set_if_not_exists"), change_later),
    **dict.fromkeys(("set_sync", "delete_sync"), change),
}
hooks: Final = Hooks(
    {
        "zarr.core.sync": {"sync": _sync},
        "zarr.storage._common": {f"StorePath.{name}": hook for name, hook in _CHANGES.items()},
    },
    diverts=True,
)
