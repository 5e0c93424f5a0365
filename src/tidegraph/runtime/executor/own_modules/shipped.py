"""Where an executor keeps the modules that a client has shipped.

They are unpacked, so that a package finds the files beside it. That needs a folder which shows
other users' tasks nothing that they could not reach anyway. Otherwise the archive stays in memory.
What a task wrote in either would be lost, so it is refused, and a module gets the script's
``__file__`` wherever a worker can see that.
"""

import contextlib
import io
import linecache
import os
import pathlib
import shutil
import stat
import sys
import tempfile
import weakref
import zipfile
from collections.abc import Callable, Iterable
from types import ModuleType
from typing import Any, Final

from tidegraph import kernel
from tidegraph.library_hooks import Hooks
from tidegraph.runtime.executor.files import recording
from tidegraph.runtime.executor.files.file_watch import thread, unwatched
from tidegraph.usercode.environment import AND_MORE
from tidegraph.values.segments import write_at

DEPTH: Final = "/_" * 8  # so that a path which climbs from ``__file__`` stays within
IN_MEMORY: Final = "/memfd:tidegraph-modules (deleted)"  # the real path of such an archive
_AND_MORE: Final = os.fsdecode(AND_MORE)
_DATE: Final = 10**9  # of what is watched, which any change replaces

folder = ""
"""``Policy.private``, or else as in ``Start``."""

at_home: Final = weakref.WeakSet[ModuleType]()
"""Modules whose ``__file__`` is not where their code came from."""

unguarded: Final[dict[str, list[str]]] = {}
"""Of each archive, the folders and files of data that a task could write after all."""


def store(
    archive: bytes | bytearray | memoryview, others: Iterable[bytes] = ()
) -> tuple[str, Callable[[], None]]:
    """Gives an entry for the search path, and a way to remove it. ``others`` lie beside it."""
    with unwatched():
        if folder:
            os.makedirs(folder, 0o700, exist_ok=True)
            _unpack(archive, top := tempfile.mkdtemp(dir=folder), others)
            return top + DEPTH, lambda: remove(top)
    write_at(fd := kernel.memfd_create("tidegraph-modules"), _deepened(archive), 0)

    def close() -> None:
        linecache.clearcache()  # the next archive may get the same descriptor
        os.close(fd)

    return f"/proc/{os.getpid()}/fd/{fd}{DEPTH}", close


def _deepened(archive: bytes | bytearray | memoryview) -> memoryview:
    with zipfile.ZipFile(io.BytesIO(archive)) as old, zipfile.ZipFile(io.BytesIO(), "w") as new:
        file: Any = new.fp
        for entry in old.infolist():
            data, entry.filename = old.read(entry), f"{DEPTH[1:]}/{entry.filename}"
            new.writestr(entry, data, zipfile.ZIP_STORED)
    return memoryview(file.getvalue())


def _unpack(archive: bytes | bytearray | memoryview, top: str, others: Iterable[bytes]) -> None:
    """Read-only but for caches. Where that binds nobody, as for root, changes are looked for."""
    with zipfile.ZipFile(io.BytesIO(archive)) as opened:
        opened.extractall(top + DEPTH)
    for name in map(os.fsdecode, others):  # so that C code finds them, and fails to read them
        if name != _AND_MORE and not name.endswith((".py", ".pyc", ".so", "__pycache__")):
            with contextlib.suppress(OSError):  # it was shipped
                os.mknod(f"{top}{DEPTH}/{name}", stat.S_IFSOCK)
    watched = []
    for place, _, files in list(os.walk(top)):
        if any(name.endswith(".py") for name in files):
            os.mkdir(f"{place}/__pycache__")
        for path in (*(f"{place}/{name}" for name in files), place):
            os.chmod(path, 0o500)
            watched += [path] * (not path.endswith(".py"))
    if os.access(top, os.W_OK, effective_ids=True):
        _HOOKS.activate(True)
        for path in watched:
            os.utime(path, (_DATE, _DATE))
        unguarded[top] = watched


def take_changes() -> list[str]:
    """After a run. What it added is set aside, or a later one might skip it as done.

    These looks must not wake the recorder, or the next run would need them again.
    """
    changed: list[str] = []
    if not unguarded:
        return changed
    with unwatched(), recording.unrecorded():
        for paths in list(unguarded.values()):
            for path in paths:
                with contextlib.suppress(OSError):  # it has gone, which its folder has shown
                    if os.lstat(path).st_mtime != _DATE:
                        changed.append(path)
                        _set_aside(path, paths)
                        os.utime(path, (_DATE, _DATE))
    return changed


def _set_aside(path: str, unpacked: list[str]) -> None:
    for name in os.listdir(path) if os.path.isdir(path) else ():
        if f"{path}/{name}" not in unpacked and not name.endswith((".py", "__pycache__")):
            os.rename(f"{path}/{name}", f"{tempfile.mkdtemp(dir=folder)}/{name}")


def refuse_write(path: str) -> None:
    if holds(path) and "/__pycache__/" not in path and not thread.is_ours:
        raise PermissionError(f"{path} is among shipped modules, where nothing would be kept")


def _move(original: Any, src: Any, dst: Any, **named: Any) -> Any:
    refuse_write(os.path.normpath(os.fsdecode(dst)))
    return original(src, dst, **named)


_HOOKS: Final = Hooks({"os": {"rename": _move, "replace": _move}})


def remove(path: str) -> None:
    unguarded.pop(path, None)
    with recording.unrecorded():
        for place, _, _ in os.walk(path):
            with contextlib.suppress(OSError):
                os.chmod(place, 0o700)
        shutil.rmtree(path, ignore_errors=True)


def root_on_path() -> str:
    """Of the running graph's archive, which may be in memory."""
    return next((x for x in sys.path if holds(x) or x.startswith(f"/proc/{os.getpid()}/fd/")), "")


def can_read(path: Any) -> bool:
    """A folder, or a file with its folder. Confinement does not hide that they exist."""
    with unwatched(), contextlib.suppress(OSError, ValueError):
        if not os.path.isdir(path):
            open(path, "rb").close()
            path = os.path.dirname(path)
        os.listdir(path)
        return True
    return False


def archive_of(path: str) -> str:
    """The zip file that it is in, if any."""
    with unwatched():
        above = (str(x) for x in pathlib.Path(path).absolute().parents)
        return next(filter(os.path.isfile, above), "")


def has(root: str, name: str) -> bool:
    """Whether the archive at ``root`` has this file or folder."""
    with unwatched():
        if holds(root):
            return os.path.isfile(f"{root}/{name}") or os.path.isdir(f"{root}/{name}")
        with zipfile.ZipFile(root.removesuffix(DEPTH)) as archive:
            name = f"{DEPTH[1:]}/{name}"
            return not {name, f"{name}/"}.isdisjoint(archive.namelist())


def holds(path: Any) -> bool:
    is_path = issubclass(type(path), str | pathlib.PurePath)
    return bool(folder and is_path and str(path).startswith(f"{folder}/"))
