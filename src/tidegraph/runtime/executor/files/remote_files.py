"""Look at a remote file or Zarr store that was left half written, as ``half_files`` does locally.

Only a task that meets it has the means: we borrow the file system with which it does.
"""

import contextlib
import datetime
import json
import math
import posixpath
import threading
from collections.abc import Iterator
from typing import Any, Final

from xxhash import xxh3_64_intdigest

from tidegraph.protocol.begun import BegunFile, Sight
from tidegraph.runtime.executor.files import file_watch
from tidegraph.runtime.executor.files.shards import Layout

_SLACK_SECONDS: Final = 120  # between the storage's clock and a worker's
_DATES: Final = "LastModified", "mtime", "last_modified"
_VERSIONS: Final = *_DATES, "ETag", "etag", "generation", "modify", "modificationTime", "size"
_METADATA: Final = ".z", "zarr.json"


class _Access(threading.local):
    given: tuple[Any, str] | None = None  # a file system, and the path in the task's words


_access: Final = _Access()


@contextlib.contextmanager
def using(file_system: Any, path: str) -> Iterator[None]:
    """Around the report of a use."""
    before = _access.given
    _access.given = before if file_system is None else (file_system, path)
    try:
        yield
    finally:
        _access.given = before


def can_look() -> bool:
    return _access.given is not None


def is_atomic() -> bool:
    """Whether a file that is being opened replaces the old one only as it is closed."""
    if _access.given is None:
        return False
    return not _names(_unwrapped(*_access.given)[0]).isdisjoint({"S3FileSystem", "GCSFileSystem"})


def settle(file: BegunFile, used: str) -> BegunFile | None:
    """Gives it as it remains, unless it has gone or been mended. That address is being used."""
    if _access.given is None:
        return file
    was_ours, file_watch.thread.is_ours = file_watch.thread.is_ours, True
    try:
        storage, path = _unwrapped(*_access.given)
        options = {"asynchronous": False, "use_listings_cache": False}
        storage = type(storage)(*storage.storage_args, **storage.storage_options | options)
        path = storage._strip_protocol(path).rstrip("/")
        address = file.path.decode()
        if not path.endswith(inner := used[len(address) :]):
            return file
        path = path.removesuffix(inner) + address[len(used) :]
        try:
            info = storage.info(path)
        except FileNotFoundError:
            return None
        parts = storage.find(path, detail=True) if info["type"] == "directory" else {path: info}
        folder, name = posixpath.split(path)
        with contextlib.suppress(OSError):  # its user's word, as the error asks for it
            if (
                0
                < max(map(_date, parts.values()))
                <= _date(storage.info(f"{folder}/.{name}.whole"))
            ):
                return None
        return _judge(file, storage, parts)
    except Exception:  # each storage has its own. What cannot be seen stays half written
        return file
    finally:
        file_watch.thread.is_ours = was_ours


def _judge(file: BegunFile, storage: Any, parts: dict[str, Any]) -> BegunFile | None:
    """Its sight has a digest for an inode, and the number of its parts for a size."""
    versions = sorted((name, [str(info.get(x)) for x in _VERSIONS]) for name, info in parts.items())
    dates = {name: _date(info) for name, info in parts.items()}
    oldest, newest = min(dates.values()), max(dates.values())
    sight = Sight(xxh3_64_intdigest(ascii(versions).encode()) >> 1, newest, len(parts), newest)
    then = file.left_as
    if file.may_grow or then is None:
        is_later = not file.may_grow and oldest > (file.time + _SLACK_SECONDS) * 1e9
        return None if is_later else file._replace(left_as=sight)
    if sight == then:
        return file
    chunks = [name for name in parts if not posixpath.basename(name).startswith(_METADATA)]
    if oldest > then.modified or len(chunks) == len(parts) == then.size == 1:
        return None
    has_grown = len(parts) > then.size
    is_refilled = chunks and (has_grown or min(dates[x] for x in chunks) > then.modified)
    return None if is_refilled and _is_full(storage, parts, len(chunks)) else file


def _is_full(storage: Any, parts: dict[str, Any], chunks: int) -> bool:
    due = 0
    for name in parts:
        is_node = posixpath.basename(name) in (".zarray", "zarr.json")
        if is_node and "shape" in (array := json.loads(storage.cat_file(name))):
            grid = array.get("chunk_grid")
            steps = grid["configuration"]["chunk_shape"] if grid else array["chunks"]
            due += math.prod(-(-n // step) for n, step in zip(array["shape"], steps, strict=True))
            if Layout.fits(array) and not _are_shards_full(storage, posixpath.dirname(name), array):
                return False
    return chunks == due


def _are_shards_full(storage: Any, folder: str, array: dict[str, Any]) -> bool:
    start, end = (layout := Layout(array)).index_range
    return all(
        due <= layout.held(storage.cat_file(f"{folder}/{name}", start=start, end=end))
        for name, due in layout.due()
    )


def _date(info: dict[str, Any]) -> int:
    date = next(filter(None, map(info.get, _DATES)), 0)
    seconds = date.timestamp() if isinstance(date, datetime.datetime) else date
    return int(seconds * 1e9) if isinstance(seconds, int | float) else 0


def _unwrapped(storage: Any, path: str) -> tuple[Any, str]:
    while True:
        if "AsyncFileSystemWrapper" in (names := _names(storage)):
            storage = storage.sync_fs
        elif "DirFileSystem" in names:
            storage, path = storage.fs, storage._join(path)
        elif "CachingFileSystem" in names:
            storage = storage.fs
        else:
            return storage, path


def _names(storage: Any) -> set[str]:
    return {kind.__name__ for kind in type(storage).__mro__}
