"""One run's write of one file on remote storage, which has no rename to be fenced.

S3, GCS and Azure have ``conditions`` instead, and some file systems a rename of their own
(``renames``). Elsewhere nothing stops a request that is under way: see ``core.doubts``.
"""

import asyncio
import functools
import io
import mmap
import os
import shutil
import tempfile
from typing import IO, Any, Final

from fsspec.asyn import sync

from tidegraph.filesystem.fencing import await_lease, current, is_late
from tidegraph.graph.probing import class_names
from tidegraph.integrations.writers.remote import caches
from tidegraph.integrations.writers.remote.conditions import RemoteObject, Sender
from tidegraph.integrations.writers.remote.s3_objects import S3Object
from tidegraph.integrations.writers.remote.versioned_objects import AzureObject, GcsObject
from tidegraph.protocol.turns import Risk
from tidegraph.writes import fences, renames

_IN_MEMORY: Final = 64 << 20
_BLOCK: Final = 1 << 20


def objects_on(file_system: Any) -> type[RemoteObject] | None:
    """If it has conditions."""
    names = class_names(file_system)
    if "GCSFileSystem" in names and GcsObject.is_possible(file_system):
        return GcsObject
    if "AzureBlobFileSystem" in names:
        return AzureObject
    return S3Object if "S3FileSystem" in names else None


def risk_on(file_system: Any) -> Risk:
    """Of a request that writes a new file, or a Zarr chunk."""
    can_rename = renames.can_rename(getattr(file_system, "sync_fs", file_system))
    return Risk.AVOIDABLE if objects_on(file_system) or can_rename else Risk.CERTAIN


def running() -> Sender:
    return Sender(current().caution, lambda _: await_lease())


class _Buffer(tempfile.SpooledTemporaryFile[bytes]):
    def close(self) -> None:
        """The writer closes it, before it has been read."""

    def __exit__(self, *_: object) -> None:
        pass

    def __del__(self) -> None:
        super().close()


class Upload:
    """Fill ``file`` and ``commit``, or ``prepare`` to write in another way; then ``close``."""

    def __init__(self, file_system: Any, path: str) -> None:
        self._file_system, self._path = file_system, path
        self.file: IO[bytes] = _Buffer(_IN_MEMORY)

    def prepare(self) -> None:
        """An append asks whether the file exists, and must not be answered from a cache."""
        if is_late():
            raise fences.refusal(self._path)
        self._file_system.invalidate_cache()
        caches.drop(self._file_system, self._path)
        await_lease()

    def commit(self) -> None:
        self.file.seek(0)
        if is_late() and self._is_stored():
            return
        self.prepare()
        if kind := objects_on(own := self._file_system):
            self._send_object(kind(own, self._path))
            return
        # A file that exists is written in place, to keep its permissions.
        if renames.can_rename(own) and renames.change(own, self._path, self.file, replaces=False):
            return
        running().check_plain()
        self.file.seek(0)
        with own.open(self._path, "wb") as remote:
            shutil.copyfileobj(self.file, remote, _BLOCK)
            await_lease()  # it is the closing that makes the file

    def close(self) -> None:
        self._file_system.invalidate_cache()

    def _send_object(self, target: RemoteObject) -> None:
        size = self.file.seek(0, os.SEEK_END)
        self.file.seek(0)
        data = mmap.mmap(self.file.fileno(), 0) if size > _IN_MEMORY else self.file.read()
        sync(self._file_system.loop, target.change, data, running())

    def _is_stored(self) -> bool:
        self._file_system.invalidate_cache()
        caches.drop(self._file_system, self._path)
        if not self._file_system.exists(self._path):
            return False
        with self._file_system.open(self._path, "rb") as remote:
            while data := self.file.read(_BLOCK):
                if remote.read(len(data)) != data:
                    return False
            return not remote.read(1)


async def change_key(store: Any, key: str, value: Any, sender: Sender) -> bool:
    """Write to a Zarr store, or with no value delete. After False, a plain request may follow."""
    file_system: Any = getattr(store, "fs", None)
    if risk_on(file_system) is Risk.AVOIDABLE:
        path, data = f"{store.path.rstrip('/')}/{key}", None if value is None else value.to_bytes()
        if kind := objects_on(file_system):
            await kind(file_system, path).change(data, sender)
            return True
        file = None if data is None else io.BytesIO(data)
        check = functools.partial(sender.check, Risk.AVOIDABLE)
        if await asyncio.to_thread(renames.change, file_system.sync_fs, path, file, check):
            return True
    sender.check_plain()
    return False
