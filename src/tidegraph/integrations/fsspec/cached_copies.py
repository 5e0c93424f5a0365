"""Drop a copy in one of fsspec's caches of whole files once another process has written its file.

A serial run writes through the cache that it reads. Here every process reports such writes to the
scheduler. It tells the client, and an executor asks before it uses a cache after others' tasks.

A copy goes only as it is looked up, and so is fetched again at once. An eviction counts as a write.
A cache of blocks would read zeros if its copy went, so a new temporary one stands in for it.

A file may also change behind the caches, where a serial run would go on reading its one copy. So
each fetch is reported too, and raises if another process was given other contents. And a task reads
a copy in a named folder only if it is known to be current (``cache_versions``), or the client has
that very folder, so that a serial run would read it too.
"""

import asyncio
import contextlib
import hashlib
import os
import sys
import threading
import time
import weakref
from collections.abc import Callable
from contextvars import ContextVar
from pathlib import Path
from typing import Any, Final

from xxhash import xxh3_64, xxh3_64_intdigest

from tidegraph.errors import GraphError
from tidegraph.filesystem import anchors
from tidegraph.integrations.fsspec import cache_versions
from tidegraph.integrations.fsspec.cache_versions import Copy
from tidegraph.library_hooks import Hooks
from tidegraph.protocol.wire import CacheWrites
from tidegraph.protocol.write_log import WriteLog

_MODULE: Final = "fsspec.implementations.cached"
_MOST_KNOWN: Final = 200_000
_MOST_STAND_INS: Final = 64
_EVICTED: Final = ".tidegraph-evicted"  # a suffix, for a mark beside a named block cache's copy
_NOTHING: Final = 0, 0.0

exchange: Callable[[CacheWrites], CacheWrites] | None = None
"""Asks the scheduler, while an executor is running tasks."""

client = ""
"""Whose tasks this process runs, if it is an executor or was forked by one."""

is_behind = False
"""Tasks may have run elsewhere since this executor last asked."""

own: Final = WriteLog()  # what this process has written, other than in a task

_count = 0  # of the scheduler's log
_era = 0  # grows when this process may have missed some writes
_news = 0  # how many writes it has heard of
_written: Final[dict[int, tuple[int, float]]] = {}  # by name: which of those, and when
_checked: Final[dict[tuple[str, int], tuple[int, int]]] = {}  # by folder and name: era and news
_own_writes: Final[dict[int, float]] = {}  # by name
_first: Final[dict[int, tuple[float, int]]] = {}  # the first fetch of each, as far as we have heard
_compared: Final[dict[str, tuple[int, str]]] = {}  # by copy that was its file's: news and stamp
_stand_ins: Final[dict[tuple[Any, ...], Any]] = {}  # by folder, news and source
_writing: Final = weakref.WeakValueDictionary[str, Any]()  # files being written, by their copies
_asking = threading.RLock()
_changing = threading.RLock()  # never held while waiting
_opening: Final = ContextVar("opening", default=0)  # the id of a cache
_asking_fsspec: Final = ContextVar("asking_fsspec", default=False)


def install() -> None:
    _hooks.activate(True)


def own_since(count: int) -> CacheWrites:
    with _changing:
        return own.since(count)


def hear(writes: CacheWrites, *, trusting: bool) -> None:
    """Unless ``trusting``, a gap in the news makes every temporary copy count as old."""
    global _era, _news
    with _changing:
        if len(_compared) > _MOST_KNOWN:
            _compared.clear()
        _first.update(writes.fetched)
        if writes.written:
            own.forget_fetches()  # a later client would be told of those, but not of these writes
        if not (writes.is_whole or trusting):
            _era += 1
            _checked.clear()
        for name, when in writes.written.items():
            _news += 1
            _written[name] = _news, when


def _ask(written: dict[int, float], fetches: dict[int, tuple[float, int]] | None = None) -> bool:
    """False if the scheduler had no room for these fetches."""
    global _count, is_behind
    with _asking:
        while (ask := exchange) is not None and (written or fetches or is_behind):
            answer = ask(CacheWrites(written, _count, fetched=fetches or {}))
            hear(answer, trusting=not _count)
            _count, is_behind = answer.count, answer.has_more
            if fetches and not answer.fetched:
                return False
            written, fetches = {}, {}
    return True


def _name(file_system: Any, path: str) -> int:
    return xxh3_64_intdigest(file_system._strip_protocol(path).encode(errors="replace"))


def _name_of_all(cache: Any) -> int:
    """Stands for every file in this cache, and in its likes in other processes."""
    storage = cache.storage_options.get("cache_storage", "TMP")
    return xxh3_64_intdigest(ascii((type(cache).__name__, storage, cache.target_protocol)).encode())


def is_named(cache: Any) -> bool:
    return bool(cache.storage_options.get("cache_storage", "TMP") != "TMP")


def _report(name: int, folder: str, when: float) -> None:
    """The cache in this folder is right about it."""
    if exchange is not None:
        _ask({name: when})
    with _changing:
        _own_writes[name] = when
        if exchange is None:
            own.add(CacheWrites({name: when}))
        if _news or _era:
            _checked[folder, name] = _era, _news


def _latest(cache: Any, name: int) -> tuple[int, float]:
    """The news that bears on this copy."""
    if is_behind and exchange is not None:
        _ask({})
    if not _written:
        return _NOTHING
    one, other = _written.get(name, _NOTHING), _written.get(_name_of_all(cache), _NOTHING)
    return max(one[0], other[0]), max(one[1], other[1])


def copy_of(cache: Any, path: str) -> str:
    return os.path.join(cache.storage[-1], str(cache._mapper(cache._strip_protocol(path))))


def _is_unsent(cache: Any, copy: str) -> bool:
    """A write is made to the copy, which is all there is of it until its commit."""
    waiting = list(getattr(cache._transaction, "files", ()))
    is_open = (own := _writing.get(copy)) is not None and (own.autocommit or not own.closed)
    return is_open or any(getattr(file, "fn", None) == copy for file in waiting)


def _drop_if_old(cache: Any, path: str) -> None:
    """A folder with a name may be shared with the writer, or with one who has fetched it since."""
    if _opening.get() == id(cache) or not hasattr(type(cache), "commit_many"):
        return
    news, when = _latest(cache, name := _name(cache, path))
    with _changing, contextlib.suppress(OSError):
        if _checked.get((folder := cache.storage[-1], name), (0, 0)) < (_era, news):
            if _is_unsent(cache, copy := copy_of(cache, path)):
                return
            _checked[folder, name] = _era, news
            if not is_named(cache) or os.stat(copy).st_mtime < when:
                os.unlink(copy)


def infos_of(cache: Any, paths: list[str]) -> list[dict[str, Any]]:
    """Of the files themselves, for ``cache_versions``. One that cannot be had is empty."""
    if not client or not is_named(cache) or _is_in_loop():
        return [{} for _ in paths]
    if cache.fs.async_impl and not cache.fs.asynchronous:
        return list(sys.modules["fsspec.asyn"].sync(cache.fs.loop, infos_later, cache, paths))
    infos: list[dict[str, Any]] = [{} for _ in paths]
    for path, info in zip(paths, infos, strict=True):
        with contextlib.suppress(Exception):
            info.update(cache.fs.info(path))
    return infos


async def infos_later(cache: Any, paths: list[str]) -> list[dict[str, Any]]:
    if not client or not is_named(cache):
        return [{} for _ in paths]
    found = await asyncio.gather(*map(cache.fs._info, paths), return_exceptions=True)
    return [info if isinstance(info, dict) else {} for info in found]


def _is_in_loop() -> bool:
    return asyncio._get_running_loop() is not None


def fetched(cache: Any, paths: list[str], copies: list[str], infos: list[dict[str, Any]]) -> None:
    """Raises ``GraphError``, and removes the copy, if another process has another."""
    fetches, places, of_all = {}, {}, _name_of_all(cache)
    is_renewed = cache.check_files or cache.storage_options.get("expiry_time")
    for path, copy, info in zip(paths, copies, infos, strict=True):
        _vouch(cache, path, Copy(copy, {}), info)
        if os.path.isfile(copy) and not is_renewed:
            with open(copy, "rb") as file:
                digest = int(hashlib.file_digest(file, xxh3_64).hexdigest(), 16)
            name, when = _name(cache, path), _last_write(cache, path)
            fetches[name ^ of_all], places[name ^ of_all] = (when, digest), (path, copy)
    if not _ask({}, fetches):
        for _, copy in places.values():
            Path(copy).unlink(missing_ok=True)
        raise GraphError("this client has put too many files in fsspec's caches: open a new one")
    with _changing:
        firsts = {key: _first.get(key, fetch) for key, fetch in fetches.items()}
        changed = [places[k] for k, x in fetches.items() if x != firsts[k] and x[0] == firsts[k][0]]
        if exchange is None and not changed:
            own.add(CacheWrites({}, fetched=fetches))
    for _, copy in changed:
        Path(copy).unlink(missing_ok=True)
    if changed:
        raise _has_changed(changed[0][0], "another process of this client")


def _has_changed(path: str, who: str) -> GraphError:
    """No ``OSError``, which a reader of chunks may take for one that is absent."""
    return GraphError(
        f"{path} has changed since {who} copied it into its fsspec cache, so tasks could read both "
        "versions. Call the cache's pop_from_cache or clear_cache in your script, and run it again"
    )


def _last_write(cache: Any, path: str) -> float:
    own_writes = (_own_writes.get(x, 0.0) for x in (_name(cache, path), _name_of_all(cache)))
    return max(_latest(cache, _name(cache, path))[1], *own_writes)


def _maker(cache: Any, path: str) -> str:
    """This client, as of its last write of that file. A serial run keeps a copy that it made."""
    return f"{client} {_last_write(cache, path)}"


def _vouch(cache: Any, path: str, copy: Copy, info: dict[str, Any]) -> None:
    """This process has just made it."""
    if client and is_named(cache):
        cache_versions.note(copy, info, _maker(cache, path))
        with contextlib.suppress(OSError):
            _compared[copy.path] = _latest(cache, _name(cache, path))[0], copy.stamp


def _listed(cache: Any, path: str) -> Copy | None:
    """The copy that fsspec would read, which need not be in the last of its folders."""
    token = _asking_fsspec.set(True)
    try:
        found = cache._check_file(path)
    finally:
        _asking_fsspec.reset(token)
    return Copy(*found[::-1]) if isinstance(found, tuple) else Copy(found, {}) if found else None


def _name_of_folder(folder: str) -> int:
    """The same on each machine that has it. A client that uses one reports this as written."""
    return xxh3_64_intdigest(f"folder {anchors.name_of(folder)}".encode())


def _unchecked(cache: Any, path: str) -> Copy | None:
    """One that a task must not read before it has been compared with its file."""
    with contextlib.suppress(FileNotFoundError):
        if client and is_named(cache) and (copy := _listed(cache, path)):
            news = _latest(cache, _name(cache, path))[0]
            if _compared.get(copy.path) != (news, copy.stamp) and not _is_unsent(cache, copy.path):
                is_clients = _name_of_folder(os.path.dirname(copy.path)) in _written
                return copy if news or not is_clients else None
    return None


def _compare(cache: Any, path: str, copy: Copy, ask: cache_versions.Ask) -> None:
    """After news of a write, a serial run would fetch it again. With none, there is no telling."""
    news, path = _latest(cache, _name(cache, path))[0], cache._strip_protocol(path)
    try:
        stamp = copy.stamp
        if cache_versions.is_current(copy, cache, path, ask, _maker(cache, path)):
            _compared[copy.path] = news, stamp
            return
        refusal = _has_changed(path, "an earlier task or program on this worker")
    except Exception as error:
        refusal = GraphError(
            f"{path} cannot be compared with its copy in {os.path.dirname(copy.path)}, which may "
            f"be old ({error!r}). If that folder is shared, first read any file through it in "
            "your script. Otherwise call the cache's pop_from_cache or clear_cache in your script"
        )
    if news and copy.blocks is None and os.path.dirname(copy.path) == cache.storage[-1]:
        Path(copy.path).unlink(missing_ok=True)
    elif os.path.exists(copy.path):
        raise refusal


def _check(cache: Any, path: str) -> None:
    if _asking_fsspec.get():
        return
    _drop_if_old(cache, path)
    if not client and is_named(cache):
        for name in set(map(_name_of_folder, filter(os.path.isdir, cache.storage))):
            if name not in _own_writes:
                _report(name, "", 0.0)
    elif _opening.get() != id(cache) and (copy := _unchecked(cache, path)):
        _compare(
            cache, path, copy, lambda name, *args, **named: getattr(cache.fs, name)(*args, **named)
        )


async def check_later(cache: Any, paths: list[str]) -> None:
    """From within the storage's event loop, it can be asked only by a coroutine."""
    loop = asyncio.get_running_loop()

    def ask(method: str, *args: Any, **named: Any) -> Any:
        call = getattr(cache.fs, f"_{method}")(*args, **named)
        return asyncio.run_coroutine_threadsafe(call, loop).result()

    for path in paths:
        _drop_if_old(cache, path)
        if copy := _unchecked(cache, path):
            await asyncio.to_thread(_compare, cache, path, copy, ask)


def _evicted_at(cache: Any, path: str) -> int:
    if is_named(cache):
        with contextlib.suppress(OSError):
            return os.stat(copy_of(cache, path) + _EVICTED).st_mtime_ns
    return 0


def _open_blocks(
    original: Any, cache: Any, path: str, mode: str = "rb", *args: Any, **named: Any
) -> Any:
    if "r" in mode and any(
        news := (_latest(cache, _name(cache, path))[0], _evicted_at(cache, path))
    ):
        with _changing:
            key = cache.storage[-1], news, id(cache.fs), cache.compression
            if key not in _stand_ins:
                kept = {name: getattr(cache, name) for name in ("fs", "compression", "check_files")}
                kind = sys.modules[_MODULE].CachingFileSystem
                _stand_ins[key] = kind(**kept, expiry_time=cache.expiry, skip_instance_cache=True)
            path, cache = cache._strip_protocol(path), _stand_ins[key]
            if len(_stand_ins) > _MOST_STAND_INS:
                del _stand_ins[next(iter(_stand_ins))]
    elif "r" in mode and client and is_named(cache) and not _listed(cache, path):
        (info,) = infos_of(cache, [cache._strip_protocol(path)])
        file = original(cache, path, mode, *args, **named)
        if copy := _listed(cache, path):
            _vouch(cache, path, copy, info)
        return file
    return original(cache, path, mode, *args, **named)


def _look_up(original: Any, cache: Any, path: str) -> Any:
    _check(cache, path)
    return original(cache, path)


def _open(original: Any, cache: Any, path: str, *args: Any, **named: Any) -> Any:
    """It looks twice, and counts on finding the copy the second time."""
    _check(cache, path)
    token = _opening.set(id(cache))
    try:
        return original(cache, path, *args, **named)
    finally:
        _opening.reset(token)


def _begin(original: Any, file: Any, *args: Any, **named: Any) -> None:
    original(file, *args, **named)
    _writing[file.fn] = file


def _sent(file: Any) -> None:
    when = time.time()
    with contextlib.suppress(OSError):  # so that this copy does not pass for older than the write
        os.utime(file.fn)
        when = os.stat(file.fn).st_mtime
    is_cache = hasattr(type(file.fs), "commit_many")
    info = infos_of(file.fs, [file.path])[0] if is_cache else {}
    _report(_name(file.fs, file.path), os.path.dirname(file.fn), when)
    if is_cache:
        _vouch(file.fs, file.path, Copy(file.fn, {}), info)


def _commit(original: Any, file: Any) -> Any:
    try:
        result = original(file)
        _sent(file)
    finally:
        if _writing.get(copy := file.fn) is file:
            _writing.pop(copy, None)
    return result


def _complete(original: Any, transaction: Any, commit: bool = True) -> Any:
    files = list(transaction.files) if commit else []
    result = original(transaction, commit)
    for file in files:
        _sent(file)
    return result


def _emptied(cache: Any, name: int, when: float) -> None:
    _report(name, folder := cache.storage[-1], when)
    with _changing:
        for key in [key for key in _stand_ins if key[0] == folder]:
            del _stand_ins[key]


def _evict(original: Any, cache: Any, path: str) -> Any:
    """fsspec overlooks a copy that another process has made, and a named folder outlasts news."""
    copy = copy_of(cache, path)
    is_there = is_named(cache) and (os.path.exists(copy) or _evicted_at(cache, path))
    result = original(cache, path)
    with _changing, contextlib.suppress(OSError):
        if is_there and not hasattr(type(cache), "commit_many"):
            Path(copy + _EVICTED).touch()
        elif is_there and cache.protocol == "filecache" and not _is_unsent(cache, copy):
            os.unlink(copy)
    _emptied(cache, _name(cache, path), time.time())
    return result


def _clear(original: Any, cache: Any) -> Any:
    result = original(cache)
    _emptied(cache, _name_of_all(cache), time.time())
    return result


def _clear_expired(original: Any, cache: Any, expiry_time: float | None = None) -> Any:
    """Without an age, it removes only what each process would refuse to use anyway."""
    result = original(cache, expiry_time)
    if expiry_time is not None:
        _emptied(cache, _name_of_all(cache), time.time() - expiry_time)
    return result


def _after_fork() -> None:
    global _asking, _changing, exchange
    _asking, _changing, exchange = threading.RLock(), threading.RLock(), None


os.register_at_fork(after_in_child=_after_fork)

_hooks: Final = Hooks(
    {
        _MODULE: {
            "CachingFileSystem._open": _open_blocks,
            "CachingFileSystem.clear_cache": _clear,
            "CachingFileSystem.clear_expired_cache": _clear_expired,
            "SimpleCacheFileSystem.clear_expired_cache": _clear_expired,
            "CachingFileSystem._check_file": _look_up,
            "CachingFileSystem.pop_from_cache": _evict,
            "WholeFileCacheFileSystem._open": _open,
            "SimpleCacheFileSystem._check_file": _look_up,
            "SimpleCacheFileSystem._open": _open,
            "LocalTempFile.__init__": _begin,
            "LocalTempFile.commit": _commit,
            "WriteCachedTransaction.complete": _complete,
        }
    },
    everywhere=False,
)
