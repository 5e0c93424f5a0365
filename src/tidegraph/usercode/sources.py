"""Keep the analyst's modules as they were when a graph first imported them.

On loopback, tasks import files from the client's folders. The first executor to import one puts a
copy in an *edition*, a folder that the client names, and the others use that copy if the file has
been edited since. The client starts a new edition when it finds that one has, so that the edit
reaches its next graph.
"""

import contextlib
import os
import shutil
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from importlib.machinery import SourceFileLoader
from types import CodeType
from typing import Final

import msgspec
from xxhash import xxh3_128_hexdigest

Version = tuple[int, ...]
_Entry = tuple[bytes, Version, bytes]  # a file, its version and its contents

_PREFIX: Final = "tidegraph-sources-"
_KEPT_SECONDS: Final = 30 * 24 * 3600.0  # once nobody has added to them

unrecorded: Callable[[], AbstractContextManager[object]] = contextlib.nullcontext
"""An executor sets it, since these copies are no work of the task that is importing."""


def version_of(file: str) -> Version:
    """More than its time of writing, which a copy may keep. A zip's member has the zip's."""
    try:
        status = os.stat(file)
    except NotADirectoryError:
        return version_of(os.path.dirname(file))
    except OSError:
        return ()
    return status.st_ctime_ns, status.st_mtime_ns, status.st_size, status.st_ino


class Editions:
    """A client's. They are ``within`` its cluster's own folder, if that has one."""

    def __init__(self, within: str | None) -> None:
        self.outlives_client = False  # a detached job may need them
        self._within = within
        self._root = self._current = ""
        self._copied: dict[str, tuple[str, Version]] = {}  # in the current one, by entry
        self._lock = threading.Lock()

    def current(self) -> str:
        """One with no file that has been edited since. Nothing if there is nowhere to write."""
        with self._lock:
            try:
                if not self._is_up_to_date():
                    if not os.path.isdir(self._root):
                        self._root = self._new_root()
                    self._current, self._copied = tempfile.mkdtemp(dir=self._root), {}
            except OSError:
                return ""
            return self._current

    def close(self) -> None:
        if self._root and not self.outlives_client:
            shutil.rmtree(self._root, ignore_errors=True)

    def _is_up_to_date(self) -> bool:
        try:
            for entry in set(os.listdir(self._current)) - self._copied.keys():
                if entry.isalnum():
                    self._copied[entry] = _read(os.path.join(self._current, entry))[:2]
        except (OSError, msgspec.DecodeError):
            return False
        return all(version_of(file) == version for file, version in self._copied.values())

    def _new_root(self) -> str:
        """Those of killed clients and of detached jobs are removed when they are old."""
        long_ago = time.time() - _KEPT_SECONDS
        for entry in list(os.scandir(self._within or tempfile.gettempdir())):
            with contextlib.suppress(OSError):
                if entry.name.startswith(_PREFIX) and entry.stat().st_mtime < long_ago:
                    shutil.rmtree(entry.path)
        return tempfile.mkdtemp(prefix=_PREFIX, dir=self._within)


def earlier_source(edition: str, file: str) -> str | None:
    """This edition's copy of the file, if that has been edited since. Otherwise it is copied."""
    entry = os.path.join(edition, xxh3_128_hexdigest(os.fsencode(file)))
    with contextlib.suppress(OSError, msgspec.DecodeError), unrecorded():
        if not os.path.exists(entry):
            _copy(file, entry)
        _, version, source = _read(entry)
        if version != version_of(file):
            _write_once(f"{entry}.py", source)
            return f"{entry}.py"
    return None


def _copy(file: str, entry: str) -> None:
    version = version_of(file)
    with open(file, "rb") as original:
        data = msgspec.msgpack.encode((os.fsencode(file), version, original.read()))
    if _write_once(entry, data) and version_of(file) != version:  # the client may have looked
        os.unlink(entry)


def _write_once(path: str, data: bytes) -> bool:
    """Says whether this was the first."""
    with tempfile.NamedTemporaryFile(suffix=".new", dir=os.path.dirname(path)) as copy:
        copy.write(data)
        copy.flush()
        try:
            os.link(copy.name, path)
        except FileExistsError:
            return False
    return True


def _read(entry: str) -> tuple[str, Version, bytes]:
    with open(entry, "rb") as copy:
        file, version, source = msgspec.msgpack.decode(copy.read(), type=_Entry)
    return os.fsdecode(file), version, source


class EarlierSource(SourceFileLoader):
    """Its code names the copy as its file, or numba would cache it as that of the edited one."""

    def __init__(self, name: str, file: str, copy: str) -> None:
        super().__init__(name, file)
        self.copy = copy

    def get_code(self, fullname: str) -> CodeType:
        return self.source_to_code(self.get_data(self.copy), self.copy)
