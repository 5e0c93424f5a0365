"""Where an executor keeps the modules that a client has shipped.

They are unpacked, so that a package finds the files beside it. That needs a folder which shows
other users' tasks nothing that they could not reach anyway. Otherwise the archive stays in memory.
"""

import contextlib
import io
import linecache
import os
import pathlib
import shutil
import tempfile
import zipfile
from collections.abc import Callable
from typing import Any

from tidegraph.runtime.executor.file_watch import thread
from tidegraph.values.segments import write_at

folder = ""
"""``Policy.private``, or else as in ``Start``."""


def store(archive: bytes | bytearray | memoryview) -> tuple[str, Callable[[], None]]:
    """Gives an entry for the search path, and a way to remove it."""
    was_ours, thread.is_ours = thread.is_ours, True
    try:
        if folder:
            os.makedirs(folder, 0o700, exist_ok=True)
            _unpack(archive, path := tempfile.mkdtemp(dir=folder))
            return path, lambda: remove(path)
    finally:
        thread.is_ours = was_ours
    write_at(fd := os.memfd_create("tidegraph-modules"), archive, 0)

    def close() -> None:
        linecache.clearcache()  # the next archive may get the same descriptor
        os.close(fd)

    return f"/proc/{os.getpid()}/fd/{fd}", close


def _unpack(archive: bytes | bytearray | memoryview, path: str) -> None:
    """Read-only but for caches, since what a task wrote there would be lost."""
    with zipfile.ZipFile(io.BytesIO(archive)) as opened:
        opened.extractall(path)
    for place, _, files in list(os.walk(path)):
        if any(name.endswith(".py") for name in files):
            os.mkdir(f"{place}/__pycache__")
        for name in files + ["."] * os.path.ismount(folder):  # others must be easy to remove
            os.chmod(f"{place}/{name}", 0o500)


def remove(path: str) -> None:
    for place, _, _ in os.walk(path):
        with contextlib.suppress(OSError):
            os.chmod(place, 0o700)
    shutil.rmtree(path, ignore_errors=True)


def holds(path: Any) -> bool:
    is_path = issubclass(type(path), str | pathlib.PurePath)
    return bool(folder and is_path and str(path).startswith(f"{folder}/"))
