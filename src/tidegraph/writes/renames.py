"""Fence one run's change to a remote file, on a file system that can rename, such as SFTP.

As for a local target with no fence (``fences``), the file is made in a folder beside it, which any
later run's change to that file takes away. The lease is checked between the two steps.
"""

import contextlib
import posixpath
import shutil
import uuid
from collections.abc import Callable
from typing import IO, Any, Final

import xxhash
from fsspec import AbstractFileSystem

from tidegraph.filesystem.fencing import await_lease
from tidegraph.graph.probing import class_names

_BLOCK: Final = 1 << 20
_WITHOUT_RENAMES: Final = {"MemoryFileSystem", "CachingFileSystem", "ArrowFSWrapper"}


def can_rename(file_system: Any) -> bool:
    """fsspec's own ``mv`` copies, and a copy can be frozen half way like any write."""
    while "DirFileSystem" in class_names(file_system):
        file_system = file_system.fs
    is_own = getattr(type(file_system), "mv", AbstractFileSystem.mv) is not AbstractFileSystem.mv
    return is_own and not (file_system.async_impl or _WITHOUT_RENAMES & class_names(file_system))


def change(
    file_system: Any,
    path: str,
    data: IO[bytes] | None,
    check: Callable[[], None] = await_lease,
    *,
    replaces: bool = True,
) -> bool:
    """Write it, or with no data delete it. If this gives False, a plain request may follow."""
    parent, name = posixpath.split(path)
    folder = posixpath.join(parent, f".tidegraph-{xxhash.xxh3_128_hexdigest(name.encode())}")
    own = posixpath.join(folder, uuid.uuid4().hex)
    check()
    try:
        if file_system.exists(folder):
            file_system.rm(folder, recursive=True)
        if data is None and not file_system.isfile(path):
            return not file_system.exists(path)
        if not replaces and file_system.exists(path):
            return False
        file_system.makedirs(folder, exist_ok=True)
        if data is None:
            check()
            file_system.mv(path, own)
            return not file_system.exists(path)
        with file_system.open(own, "wb") as file:
            shutil.copyfileobj(data, file, _BLOCK)
        check()
        file_system.mv(own, path)
        return not file_system.exists(own)  # some decline to replace a file, and say nothing
    except Exception:  # each kind has its own
        return False
    finally:
        with contextlib.suppress(Exception):
            file_system.rm(own)
        with contextlib.suppress(Exception):
            file_system.rmdir(folder)
        check()
