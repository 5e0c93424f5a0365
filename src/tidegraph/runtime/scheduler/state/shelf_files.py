"""A shelf: one file with a finished detached job's results. Everything here can block.

An index of the values' assignments and sizes comes first. The values follow end to end, cut into
blocks that each begin with a checksum, so that any part can be checked as it is read. The checksums
depend on the index and on each block's place. So another job's file, or another order, fails them.
They need the scheduler's key, since a client unpickles these values, and storage is shared.
"""

import contextlib
import errno
import hmac
import itertools
import math
import os
import secrets
import struct
import threading
from collections.abc import Sequence
from pathlib import Path
from typing import Final

import msgspec

from tidegraph.protocol.wire import MISSING, PIECE_BYTES
from tidegraph.runtime.scheduler.state.folder import sync_path

_HEAD: Final = struct.Struct("<Q32s")  # the index's length and checksum
_SUM: Final = struct.Struct("<32s")
_BLOCK: Final = 256 << 10
_SYNC_BYTES: Final = 32 << 20  # so that no one sync is long, or holds up the state's
_SPARE_BYTES: Final = 1 << 30  # left free for the state, or a quarter of a smaller disk
_SMALL_BYTES: Final = 1 << 20
_LEAST_SPARE_BYTES: Final = 64 << 20  # which is all that small results leave


class Damaged(OSError):
    """Proof of damage, as opposed to a disk that does not answer just now."""


class _Index(msgspec.Struct, array_like=True):
    origin: int
    graph: int
    assignments: bytes
    sizes: bytes


class Writer:
    def __init__(
        self, path: Path, key: bytes, origin: int, graph: int, names: bytes, sizes: bytes
    ) -> None:
        self._key, self._index = key, _Index(origin, graph, names, sizes)
        self._path, self._draft = path, path.with_name(f"{path.name}.{secrets.token_hex(4)}.part")
        self._blocks = 0
        self._lock = threading.Lock()  # it may be closed while a write that was given up goes on
        self._pending = bytearray()
        self._file, self._is_closed = -1, False
        self._head = self._seed = b""

    def open(self) -> None:
        """Apart from making it, so that whoever gives up waiting has something to close."""
        index = msgspec.msgpack.encode(self._index)
        check, self._seed = _sign(self._key, index)
        self._head = _HEAD.pack(len(index), check) + index
        with self._lock:
            if not self._is_closed:
                self._file = os.open(self._draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)

    def add(self, data: bytes) -> None:
        with self._lock:
            self._pending += data
            while len(self._pending) >= _BLOCK:
                self._write_block()

    def finish(self) -> None:
        finish_all([self])

    def flush(self) -> None:
        with self._lock:
            self._write_block()

    def sync(self) -> None:
        with self._lock:
            os.fsync(self._file)

    def publish(self) -> Path:
        """Gives the folder, which has yet to be synced."""
        with self._lock:
            self._draft.rename(self._path)
        return self._path.parent

    def close(self) -> None:
        with self._lock:
            file, self._file, self._is_closed = self._file, -1, True
            with contextlib.suppress(OSError):
                os.close(file)
            with contextlib.suppress(OSError):
                self._draft.unlink()

    def _write_block(self) -> None:
        block = self._pending[:_BLOCK]
        del self._pending[:_BLOCK]
        data = memoryview(self._head + _checksum(block, self._seed, self._blocks) + block)
        self._head, self._blocks = b"", self._blocks + 1
        while data:
            data = data[os.write(self._file, data) :]
        if not self._blocks % (_SYNC_BYTES // _BLOCK):
            os.fsync(self._file)


def finish_all(writers: Sequence[Writer]) -> None:
    """Each stage is done for all before the next, so that they share the file system's commits."""
    for writer in writers:
        writer.flush()
    for writer in writers:
        writer.sync()
    for folder in {writer.publish() for writer in writers}:
        sync_path(folder)


def check_room(folder: Path, size: int) -> float:
    """Gives how much more would fit."""
    disk = os.statvfs(folder)
    wanted = _SPARE_BYTES if size > _SMALL_BYTES else _LEAST_SPARE_BYTES
    spare = min(wanted, disk.f_blocks * disk.f_frsize // 4)
    more = disk.f_bavail * disk.f_frsize - size - spare if disk.f_blocks else math.inf
    if more < 0:
        raise OSError(errno.ENOSPC, f"no room for {size:,} bytes, with {spare:,} to spare")
    return more


def _checksum(block: bytes | bytearray, seed: bytes, number: int) -> bytes:
    return hmac.digest(seed + b"%d" % number, block, "sha256")


def _sign(key: bytes, index: bytes) -> tuple[bytes, bytes]:
    """The index's checksum, and the secret behind its blocks'."""
    seed = hmac.digest(key, index, "sha256")
    return _checksum(b"", seed, -1), seed


class Reader:
    """It keeps the index, but no descriptor."""

    def __init__(self, path: Path, keys: Sequence[bytes], origin: int, graph: int) -> None:
        self.path = path
        length, check = _HEAD.unpack(self._read(0, _HEAD.size))
        encoded = self._read(_HEAD.size, length)
        self._seed = dict(_sign(key, encoded) for key in keys).get(check, b"")
        if not self._seed:
            raise Damaged(f"the index of {path} is damaged")
        index = msgspec.msgpack.decode(encoded, type=_Index)
        if (index.origin, index.graph) != (origin, graph):
            raise Damaged(f"{path} is another job's")
        sizes = memoryview(index.sizes).cast("q")
        spans = zip(itertools.accumulate(sizes, initial=0), sizes, strict=False)
        self._spans = dict(zip(memoryview(index.assignments).cast("q"), spans, strict=True))
        self._start, self._total = _HEAD.size + length, sum(sizes)

    def check(self) -> bytes:
        """Read all of it. Gives something that is equal only for copies of one shelf."""
        for number in range(-(-self._total // _BLOCK)):
            self._block(number)
        return self._seed

    def piece(self, values: Sequence[int], offset: int) -> tuple[list[int], bytes]:
        """The contents of a ``RelayPiece``."""
        sizes: list[int] = []
        data, number, block = bytearray(), -1, b""
        for value in values:
            start, size = self._spans.get(value, (0, MISSING))
            sizes.append(size)
            at, end, offset = start + offset, start + size, 0
            while at < end and len(data) < PIECE_BYTES:
                if at // _BLOCK != number:
                    block = self._block(number := at // _BLOCK)
                part = block[at % _BLOCK :][: min(end - at, PIECE_BYTES - len(data))]
                data += part
                at += len(part)
            if len(data) >= PIECE_BYTES:
                break
        return sizes, bytes(data)

    def _block(self, number: int) -> bytes:
        size = min(_BLOCK, self._total - number * _BLOCK)
        data = self._read(self._start + number * (_SUM.size + _BLOCK), _SUM.size + size)
        if _checksum(block := data[_SUM.size :], self._seed, number) != data[: _SUM.size]:
            raise Damaged(f"{self.path} fails its checksum")
        return block

    def _read(self, start: int, size: int) -> bytes:
        with self.path.open("rb") as file:
            if start + size > file.seek(0, os.SEEK_END):
                raise Damaged(f"{self.path} is cut short")
            file.seek(start)
            return file.read(size)
