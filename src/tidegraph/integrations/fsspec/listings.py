"""fsspec remembers what it has seen of a remote folder, until its own process writes there."""

import contextlib
import operator
import sys
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from functools import partial
from typing import Any, Final

from tidegraph.library_hooks import Hooks

_PATIENCE: Final = 0.2  # seconds

_sent: Final = weakref.WeakValueDictionary[int, Any]()  # by id, since they may be equal
# What the running look has listed, by the id of the cache that would have had it.
_apart: Final = ContextVar[dict[int, dict[str, Any]] | None]("apart", default=None)


@contextlib.contextmanager
def apart() -> Iterator[None]:
    """For our own looks at storage: they use no earlier listing, and leave none behind."""
    token = _apart.set({})
    try:
        yield
    finally:
        _apart.reset(token)


def _use(action: Callable[..., Any], original: Any, cache: Any, *args: Any) -> Any:
    if (own := _apart.get()) is None:
        return original(cache, *args)
    return action(own.setdefault(id(cache), {}), *args)


def sending(original: Any, file_system: Any) -> Any:
    """A task may write through its copy, and fsspec does not keep a list of every original."""
    _sent[id(file_system)] = file_system
    return original(file_system)


def forget(others: Iterable[Any] = ()) -> None:
    """For every file system that fsspec shares here or that has been sent, and these others."""
    base = getattr(sys.modules.get("fsspec.spec"), "AbstractFileSystem", None)
    kinds, file_systems = [base] if base else [], list(others)
    file_systems += [own for held in _sent.valuerefs() if (own := held()) is not None]
    while kinds:
        kinds += (kind := kinds.pop()).__subclasses__()
        file_systems += list(kind._cache.values())
    for file_system in file_systems:
        with contextlib.suppress(Exception):  # anybody may have written one
            _forget(file_system)


def _forget(file_system: Any) -> None:
    """On its own event loop, whose code sees that a listing is there and then counts on it."""
    loop, is_done = getattr(file_system, "_loop", None), threading.Event()
    if loop is None and getattr(file_system, "asynchronous", False):  # most likely Zarr's
        loop = getattr(sys.modules.get("zarr.core.sync"), "loop", [None])[0]

    def clear() -> None:
        with contextlib.suppress(Exception):
            file_system.invalidate_cache()
        is_done.set()

    if loop is not None and loop.is_running() and len(file_system.dircache):
        loop.call_soon_threadsafe(clear)
        is_done.wait(_PATIENCE)
    if not is_done.is_set():
        clear()


_USES: Final = ("__getitem__", "__setitem__", "__delitem__", "__contains__")
hooks: Final = Hooks(
    {"fsspec.dircache": {f"DirCache.{x}": partial(_use, getattr(operator, x)) for x in _USES}},
    everywhere=False,
)
