"""fsspec's caches keep copies of remote files, and each process has a cache of its own.

A serial run writes through the one that it reads. So a cache travels with a list of what this
process's graphs have written through any, and drops the copies that are older than that.
"""

import contextlib
import os
import time
from typing import Any, Final

from tidegraph.graph.probing import class_names
from tidegraph.integrations.writers import sources

_MOST_NAMED: Final = 10_000
_INDEX: Final = "cache"  # the file in which some kinds list their copies

_written: Final[dict[str, float]] = {}  # when, by path, oldest first
_heard: Final[dict[str, float]] = {}  # the latest of those times, by a cache's folder


def is_cached(file_system: Any) -> bool:
    return "CachingFileSystem" in class_names(_bare(file_system))


def note(file_system: Any, path: str) -> None:
    """It has been written, by any process."""
    if is_cached(file_system):
        _written.pop(path := _bare(file_system)._strip_protocol(path), None)
        _written[path] = time.time()
        if len(_written) > _MOST_NAMED:
            _written.pop(next(iter(_written)), None)


def drop(file_system: Any, path: str) -> None:
    """An append would add to the copy, and send all of that."""
    if is_cached(file_system) and not _has_blocks(_bare(file_system)):
        with contextlib.suppress(FileNotFoundError):
            os.unlink(_copy_of(_bare(file_system), path))


def commit(original: Any, file: Any) -> Any:
    """The client's own code has written through a cache."""
    result = original(file)
    if is_cached(file.fs):
        note(file.fs, file.path)
    return result


def evict(original: Any, cache: Any, path: str) -> Any:
    note(cache, path)
    return original(cache, path)


def _copy_of(cache: Any, path: str) -> str:
    return os.path.join(cache.storage[-1], str(cache._mapper(cache._strip_protocol(path))))


def _bare(file_system: Any) -> Any:
    is_wrapper = "AsyncFileSystemWrapper" in class_names(file_system)
    return file_system.sync_fs if is_wrapper else file_system


def _has_blocks(cache: Any) -> bool:
    """If its copy were removed, it would go on trusting its list of blocks, and read zeros."""
    return "WholeFileCacheFileSystem" not in class_names(cache)


def _is_temporary(cache: Any) -> bool:
    return bool(cache.storage_options.get("cache_storage", "TMP") == "TMP")


def _reduce(cache: Any) -> Any:
    reduced = sources.reduce_layers(cache)
    if not (_written and is_cached(cache)):
        return reduced
    made = cache.__reduce__() if reduced is NotImplemented else reduced
    written = {} if _is_temporary(cache) else dict(_written)
    return _rebuild, (*made, next(reversed(_written.values())), written)


def _rebuild(
    make: Any, arguments: tuple[Any, ...], latest: float, written: dict[str, float]
) -> Any:
    """A client's own cache is left alone, since its code may be using the copies."""
    cache = make(*arguments)
    if _written or (heard := _heard.get(folder := cache.storage[-1], 0.0)) >= latest:
        return cache
    _heard[folder] = latest
    if _has_blocks(cache):  # see ``cached_copies``
        return cache
    if _is_temporary(cache):
        with contextlib.suppress(OSError):  # this process's own, and may have an array's chunks
            for name in set(os.listdir(folder)) - {_INDEX}:
                os.unlink(os.path.join(folder, name))
    for path, when in written.items():
        with contextlib.suppress(OSError):
            if when > heard and os.stat(copy := _copy_of(cache, path)).st_mtime < when:
                os.unlink(copy)
    return cache


REDUCERS: Final = dict.fromkeys(
    ("CachingFileSystem", "WholeFileCacheFileSystem", "SimpleCacheFileSystem"), _reduce
)
