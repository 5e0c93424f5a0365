"""Send a lazy array's open file as the file that is open, whatever has its name by now.

xarray and rioxarray pickle a file as its path. A serial run goes on reading through its handle. So
one that has been moved is sent by its new name, and one that has none is copied to where it was.
A file that a task has opened is held open here too, as it would be serially. What is sent says
which file it means: see ``replaced_files``.
"""

import contextlib
import io
import os
import re
import sys
import tempfile
import threading
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import Any, Final

from tidegraph import kernel
from tidegraph.filesystem import access
from tidegraph.integrations import replaced_files
from tidegraph.values import process_ids
from tidegraph.writes import claims, skeletons, staging

_Inode = tuple[int, int]

_MOST_HELD: Final = 128  # as xarray keeps open
_MOST_NOTED: Final = 10_000
_BLOCK: Final = 1 << 20
_PART: Final = re.compile(
    r'(?i)(?:netcdf|hdf5|gpkg):"?([^":]+)"?:.+'
)  # of a file, as GDAL names it
_SIGNS: Final = ("size", "ino", "mtime", "ETag", "etag", "Last-Modified")  # of a change
_GONE: Final = " (deleted)"
_TARGET: Final = ("target_protocol", "target_options")
_ARCHIVES: Final = {"ZipFileSystem": "zip", "TarFileSystem": "tar"}  # with their protocols
_LAYERS: Final = _ARCHIVES | {
    "CachingFileSystem": "blockcache",
    "WholeFileCacheFileSystem": "filecache",
    "SimpleCacheFileSystem": "simplecache",
    "DirFileSystem": "dir",
}

_opened: Final[dict[tuple[int, str], _Inode]] = {}  # by the id of a handle, and its name
_copies: Final[dict[tuple[int, ...], str]] = {}
_compared: Final[dict[tuple[Any, ...], bool]] = {}  # by the states of two files
_copying: Final = threading.Lock()


class _Held:
    """A file that a task has opened. It is closed with the last manager that refers to it."""

    def __init__(self, name: str) -> None:
        self.descriptor = os.open(name, os.O_RDONLY)
        self.close = weakref.finalize(self, os.close, self.descriptor)


_held: Final = weakref.WeakValueDictionary[str, _Held]()  # by the id of its managers


def arrive(original: Any, manager: Any, state: Any) -> None:
    """One from a task has its file's version for its id."""
    original(manager, state)
    own, name = manager._manager_id, _name(manager._args)
    if not (held := _held.get(own)) and name and manager._mode == "r" and len(_held) < _MOST_HELD:
        with contextlib.suppress(OSError):
            if process_ids.with_version(manager, (own,), name) == (own,):
                held = _held[own] = _Held(name)
    manager._tidegraph_held = held


def close(original: Any, manager: Any, *args: Any, **named: Any) -> Any:
    if held := _held.pop(manager._manager_id, None):
        held.close()
    return original(manager, *args, **named)


def _held_place(manager: Any, name: str) -> str | None:
    """Where the file is that a task opened by this name, unless it has been closed."""
    if not (held := getattr(manager, "_tidegraph_held", None)) or not held.close.alive:
        return None
    return name if _inode(name) == _inode(held.descriptor) else _place_of(held.descriptor, name)


def _moved_to(place: str, arguments: tuple[Any, ...]) -> tuple[Any, ...]:
    named = os.fsdecode(arguments[0])
    start, end = part.span(1) if (part := _PART.fullmatch(named)) else (0, len(named))
    return named[:start] + place + named[end:], *arguments[1:]


def acquire(original: Any, manager: Any, *args: Any, **named: Any) -> Any:
    if manager._mode == "r" and _open_file(manager) is None and (name := _name(manager._args)):
        if place := _held_place(manager, name):
            manager._args = _moved_to(place, manager._args)
        elif claims.under_way():
            claims.await_file(os.path.realpath(name))
    file, was_open = found = original(manager, *args, **named)
    if not was_open:
        _note(file, manager._args)
    return found


def acquire_unlocked(original: Any, manager: Any, *args: Any, **named: Any) -> Any:
    was_open = manager._local.thread_manager is not None
    file = original(manager, *args, **named)
    if not was_open:
        _note(file, manager._args)
    return file


def note_open() -> None:
    """For the files that were opened before there was a client."""
    cache = getattr(sys.modules.get("xarray.backends.file_manager"), "FILE_CACHE", {})
    held = _descriptors() if cache else {}
    for key in list(cache):
        with contextlib.suppress(Exception):
            file, name = cache[key], _name(key[1])
            if name and (id(file), name) not in _opened and _inode(name) in held:
                _note(file, key[1])


def _reduce(manager: Any) -> Any:
    with contextlib.suppress(AttributeError):  # another library's class of the same name
        name, file = _name(manager._args), _open_file(manager)
        is_read = manager._mode == "r" or not isinstance(manager._mode, str)
        if not (name and is_read):
            return NotImplemented
        state, is_shared = manager.__getstate__(), getattr(manager, "_share", False)
        if place := _held_place(manager, name) if file is None else _elsewhere(file, name) or name:
            state = state[0], state[1] if place == name else _moved_to(place, state[1]), *state[2:]
        if is_shared:  # by its name, in newer releases. An executor may hold an earlier file's
            with contextlib.suppress(OSError):
                state = process_ids.with_version(manager, state, place or name)
        if place and hasattr(manager, "_manager_id"):
            with contextlib.suppress(OSError):
                state = replaced_files.naming(place, state)
        if place or is_shared:
            return _blank, (type(manager),), state
    return NotImplemented


def _reduce_opener(file: Any) -> Any:
    """One of fsspec's local files."""
    try:
        descriptor = file.f.fileno()
    except (AttributeError, OSError, ValueError):  # it is closed, or in an archive
        return NotImplemented
    if file.mode not in ("r", "rb") or _inode(file.path) == _inode(descriptor):
        return NotImplemented
    return _blank, (type(file),), file.__getstate__() | {"path": _place_of(descriptor, file.path)}


def _reduce_zip_store(store: Any) -> Any:
    try:
        descriptor = store._zf.fp.fileno()
    except (AttributeError, ValueError):  # it is not open
        return NotImplemented
    if store._zmode != "r" or _inode(store.path) == _inode(descriptor):
        return NotImplemented
    path = Path(_place_of(descriptor, str(store.path)))
    return _blank, (type(store),), store.__getstate__() | {"path": path}


def reduce_layers(file_system: Any) -> Any:
    """One of fsspec's archives, or a file system that is on top of one."""
    if (given := _given_anew(file_system)) is None:
        return NotImplemented
    make, (kind, *_) = file_system.__reduce__()
    return make, (kind, *given)


def _given_anew(own: Any) -> tuple[tuple[Any, ...], dict[str, Any]] | None:
    """Its arguments and options, if those that it was made with would now open another file."""
    from fsspec.utils import infer_compression

    if (kind := type(own).__name__) not in _LAYERS or not hasattr(own, "storage_options"):
        return None
    arguments, options = own.storage_args, own.storage_options
    if kind not in _ARCHIVES:
        below = _given_anew(own.fs) if options.get("target_protocol") else None
        return below and (arguments, options | {"target_options": below[1]})
    named = next(iter(arguments), options.get("fo"))
    opened: Any = getattr(own, "of", None)
    options = {name: x for name, x in options.items() if name not in _TARGET}
    if (source := _local_archive(opened, named)) is None:
        is_named = isinstance(named, str | os.PathLike) and hasattr(opened, "fs")
        if not is_named or (below := _given_anew(opened.fs)) is None:
            return None
        source, protocol = opened.path, _LAYERS[type(opened.fs).__name__]
        options |= {"target_protocol": protocol, "target_options": below[1]}
    is_inferred = kind == "TarFileSystem" and len(arguments) < 5 and not options.get("compression")
    # Newer releases of fsspec add the archive's own decompressor to these.
    if is_inferred and own.fo not in opened.fobjects[: 1 + bool(opened.compression)]:
        options["compression"] = infer_compression(opened.path)  # which its new name may not tell
    return ((source, *arguments[1:]), options) if arguments else ((), options | {"fo": source})


def _local_archive(opened: Any, named: Any) -> str | None:
    """Where it is, if it is on this machine's disks and its name may not lead to it."""
    try:
        file = opened.fobjects[0]
        is_own = type(file).__name__ == "LocalFileOpener"
        descriptor = (file.f if is_own else file).fileno()
        if not (is_own or (isinstance(file, io.BufferedReader) and _copies_privately(opened.fs))):
            return None
    except (AttributeError, IndexError, OSError, ValueError):
        return None
    if not is_own:  # a cache's copy, which workers do not see
        path = os.path.realpath(opened.path)
        return None if _has_same_bytes(descriptor, path) else _copy(descriptor, path)
    if _inode(file.path) != _inode(descriptor):
        return _place_of(descriptor, file.path)
    is_relative = isinstance(named, str | os.PathLike) and not os.path.isabs(named)
    return file.path if is_relative and _is_local(getattr(opened, "fs", None)) else None


def _copies_privately(cache: Any) -> bool:
    is_temporary = cache.storage_options.get("cache_storage", "TMP") == "TMP"
    return is_temporary and not cache.compression and _is_local(cache.fs)


def _is_local(file_system: Any) -> bool:
    return type(file_system).__name__ == "LocalFileSystem"


def _has_same_bytes(descriptor: int, path: str) -> bool:
    with contextlib.suppress(OSError), open(path, "rb") as file:
        both = os.fstat(descriptor), os.fstat(file.fileno())
        key = tuple((x.st_dev, x.st_ino, x.st_size, x.st_ctime_ns) for x in both)
        if key not in _compared:
            _compared[key] = both[0].st_size == both[1].st_size and all(
                os.pread(descriptor, _BLOCK, start) == file.read(_BLOCK)
                for start in range(0, both[0].st_size, _BLOCK)
            )
        return _compared[key]
    return False


def _reduce_references(own: Any) -> Any:
    """It read its JSON whole as it opened. That is sent only if the file now says otherwise."""
    with contextlib.suppress(AttributeError):  # another library's class of the same name
        named = next(iter(own.storage_args), own.storage_options.get("fo"))
        if not (isinstance(named, str) and type(own.references) is dict):
            return NotImplemented
        held = list(own.references), list(own.references.values())  # which may have been edited
        now = _version_of(named, own.storage_options), held
        if getattr(own, "_tidegraph_compared", [()])[0] != now:
            own._tidegraph_compared = now, _has_same_references(own)
        if not own._tidegraph_compared[1]:
            return _reopened(own, own.references)
    return NotImplemented


def _version_of(named: str, options: dict[str, Any]) -> list[Any] | None:
    from fsspec.core import url_to_fs

    given = options.get("ref_storage_args") or options.get("target_options") or {}
    with contextlib.suppress(Exception):  # it may have gone
        file_system, path = url_to_fs(named, **given, protocol=options.get("target_protocol"))
        file_system.invalidate_cache(path)
        return list(map(file_system.info(path).get, _SIGNS))
    return None


def _has_same_references(own: Any) -> bool:
    make, arguments = own.__reduce__()
    with contextlib.suppress(Exception):  # whatever is there now may be anything
        return bool(make(*arguments).references == own.references)
    return False


def _reopened(file_system: Any, source: Any) -> Any:
    make, (kind, arguments, options) = file_system.__reduce__()
    if arguments:
        return make, (kind, (source, *arguments[1:]), options)
    return make, (kind, (), options | {"fo": source})


def _blank(kind: Any) -> Any:
    return kind.__new__(kind)


def _open_file(manager: Any) -> Any:
    if hasattr(manager, "_local"):
        return getattr(manager._local.thread_manager, "_file_handle", None)
    return manager._cache.get(manager._key)


def _elsewhere(file: Any, name: str) -> str | None:
    inode, now = _opened.get((id(file), name)), _inode(name)
    if inode == now and now is not None:
        return None
    held = _descriptors()
    if inode is None and now not in held:
        gone = f"{os.path.realpath(name)}{_GONE}"
        former = [own for own, descriptor in held.items() if _path_of(descriptor) == gone]
        if len(former) > 1:
            raise OSError(f"{name} was replaced after it was opened: open it again")
        inode = next(iter(former), None)
    if inode is None or (descriptor := held.get(inode)) is None:
        return None
    return _place_of(descriptor, name)


def _place_of(descriptor: int, name: str) -> str:
    if _inode(path := _path_of(descriptor)) == _inode(descriptor):
        return path
    return _copy(descriptor, os.path.realpath(name))


def _copy(descriptor: int, path: str) -> str:
    """It lasts as long as this process, since a persisted graph may have to read it again."""
    status = os.fstat(descriptor)
    with _copying:
        key = status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns
        if key not in _copies or not os.path.exists(_copies[key]):
            name = os.path.basename(path)
            if not os.access(os.path.dirname(path), os.W_OK | os.X_OK):
                path = os.path.join(tempfile.gettempdir(), name)
            folder = skeletons.open_folder(staging.folder_beside(path))
            # No search for data must find it by its extension, but xarray knows gzip only by that.
            copy = staging.temporary(folder, ".gz" * name.endswith(".gz"))
            with open(copy, "wb") as writing:
                while data := os.pread(descriptor, _BLOCK, writing.tell()):
                    writing.write(data)
            access.copy(f"/dev/fd/{descriptor}", copy)
            _copies[key] = copy
        return _copies[key]


def _note(file: Any, arguments: tuple[Any, ...]) -> None:
    if (name := _name(arguments)) and (inode := _inode(name)):
        _opened[id(file), name] = inode
        if len(_opened) > _MOST_NOTED:
            _opened.pop(next(iter(_opened)), None)


def _name(arguments: tuple[Any, ...]) -> str | None:
    is_path = arguments and isinstance(arguments[0], str | os.PathLike)
    if not is_path:
        return None
    if part := _PART.fullmatch(name := os.fsdecode(arguments[0])):
        return part[1]
    return None if "://" in name else name


def _inode(path: str | Path | int) -> _Inode | None:
    try:
        status = os.stat(path)
    except (OSError, ValueError):
        return None
    return status.st_dev, status.st_ino


def _descriptors() -> dict[_Inode, int]:
    return {own: x for x in map(int, os.listdir("/dev/fd")) if (own := _inode(x))}


def _path_of(descriptor: int) -> str:
    try:
        return kernel.path_of(descriptor)
    except OSError:
        return ""


REDUCERS: Final[dict[str, Callable[[Any], Any]]] = {
    "CachingFileManager": _reduce,
    "URIManager": _reduce,
    "LocalFileOpener": _reduce_opener,
    "ZipStore": _reduce_zip_store,
    "ZipFileSystem": reduce_layers,
    "TarFileSystem": reduce_layers,
    "DirFileSystem": reduce_layers,
    "ReferenceFileSystem": _reduce_references,
}
