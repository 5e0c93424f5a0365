"""Drop a copy in one of fsspec's caches of whole files once another process has written its file.

A serial run writes through the cache that it reads. Here every process reports such writes to the
scheduler. It tells the client, and an executor asks before it uses a cache after others' tasks.

A copy goes only as it is looked up, and so is fetched again at once. A cache of blocks is left
alone: a serial run's writes go past it too.
"""

import contextlib
import os
import threading
import time
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, Final

from xxhash import xxh3_64_intdigest

from tidegraph.graph.recipes.library_hooks import Hooks
from tidegraph.protocol.wire import CacheWrites
from tidegraph.protocol.write_log import WriteLog

_MOST_KNOWN: Final = 200_000

exchange: Callable[[CacheWrites], CacheWrites] | None = None
"""Asks the scheduler, while an executor is running tasks."""

is_behind = False
"""Tasks may have run elsewhere since this executor last asked."""

own: Final = WriteLog()  # what this process has written, other than in a task

_count = 0  # of the scheduler's log
_era = 0  # grows when this process may have missed some writes
_news = 0  # how many writes it has heard of
_written: Final[dict[int, tuple[int, float]]] = {}  # by name: which of those, and when
_checked: Final[dict[tuple[str, int], tuple[int, int]]] = {}  # by folder and name: era and news
_asking = threading.RLock()
_changing = threading.RLock()  # never held while waiting
_opening: Final = ContextVar("opening", default=0)  # the id of a cache


def install() -> None:
    """For good, since a cache is often read after its client has closed."""
    _hooks.activate(True)


def own_since(count: int) -> CacheWrites:
    with _changing:
        return own.since(count)


def hear(writes: CacheWrites, *, trusting: bool) -> None:
    """Unless ``trusting``, a gap in the news makes every temporary copy count as old."""
    global _era, _news
    with _changing:
        if is_full := len(_written) > _MOST_KNOWN:
            _written.clear()
        if is_full or not (writes.is_whole or trusting):
            _era += 1
            _checked.clear()
        for name, when in writes.written.items():
            _news += 1
            _written[name] = _news, when


def _ask(written: dict[int, float]) -> None:
    global _count, is_behind
    with _asking:
        if (ask := exchange) is not None and (written or is_behind):
            answer = ask(CacheWrites(written, _count))
            hear(answer, trusting=not _count)
            _count, is_behind = answer.count, False


def _name(file_system: Any, path: str) -> int:
    return xxh3_64_intdigest(file_system._strip_protocol(path).encode(errors="replace"))


def _report(name: int, folder: str, when: float) -> None:
    """The cache in this folder is right about it."""
    if exchange is not None:
        _ask({name: when})
    else:
        with _changing:
            own.add(CacheWrites({name: when}))
    _is_news(folder, name)


def _is_news(folder: str, name: int) -> bool:
    """Only the first time."""
    with _changing:
        now = _era, _written.get(name, (0, 0.0))[0]
        if is_news := _checked.get((folder, name), (0, 0)) != now:
            _checked[folder, name] = now
        return is_news


def _drop_if_old(cache: Any, path: str) -> None:
    """A folder with a name may be shared with the writer, or with one who has fetched it since."""
    if _opening.get() == id(cache) or not hasattr(type(cache), "commit_many"):
        return
    if is_behind and exchange is not None:
        _ask({})
    if not (_written or _era):
        return
    folder, name = cache.storage[-1], _name(cache, path)
    with _changing, contextlib.suppress(OSError):
        if _is_news(folder, name):
            copy = os.path.join(folder, cache._mapper(cache._strip_protocol(path)))
            is_temporary = cache.storage_options.get("cache_storage", "TMP") == "TMP"
            if is_temporary or os.stat(copy).st_mtime < _written.get(name, (0, 0.0))[1]:
                os.unlink(copy)


def _look_up(original: Any, cache: Any, path: str) -> Any:
    _drop_if_old(cache, path)
    return original(cache, path)


def _open(original: Any, cache: Any, path: str, *args: Any, **named: Any) -> Any:
    """It looks twice, and counts on finding the copy the second time."""
    _drop_if_old(cache, path)
    token = _opening.set(id(cache))
    try:
        return original(cache, path, *args, **named)
    finally:
        _opening.reset(token)


def _sent(file: Any) -> None:
    when = time.time()
    with contextlib.suppress(OSError):  # so that this copy does not pass for older than the write
        os.utime(file.fn)
        when = os.stat(file.fn).st_mtime
    _report(_name(file.fs, file.path), os.path.dirname(file.fn), when)


def _commit(original: Any, file: Any) -> Any:
    result = original(file)
    _sent(file)
    return result


def _complete(original: Any, transaction: Any, commit: bool = True) -> Any:
    files = list(transaction.files) if commit else []
    result = original(transaction, commit)
    for file in files:
        _sent(file)
    return result


def _evict(original: Any, cache: Any, path: str) -> Any:
    result = original(cache, path)
    _report(_name(cache, path), cache.storage[-1], time.time())
    return result


def _after_fork() -> None:
    global _asking, _changing, exchange
    _asking, _changing, exchange = threading.RLock(), threading.RLock(), None


os.register_at_fork(after_in_child=_after_fork)

_hooks: Final = Hooks(
    {
        "fsspec.implementations.cached": {
            "CachingFileSystem._check_file": _look_up,
            "CachingFileSystem.pop_from_cache": _evict,
            "WholeFileCacheFileSystem._open": _open,
            "SimpleCacheFileSystem._check_file": _look_up,
            "SimpleCacheFileSystem._open": _open,
            "LocalTempFile.commit": _commit,
            "WriteCachedTransaction.complete": _complete,
        }
    },
    everywhere=False,
)
