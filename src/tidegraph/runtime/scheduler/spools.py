"""What the scheduler keeps of a graph without looking inside: recipes, blobs and uploads.

Each goes in a spool, which is a buffer while it is small and a nameless file from then on, so a
killed scheduler leaves nothing behind. The indexes are arrays: 8 bytes a task, and no objects.
Trouble with the disk raises ``OSError``, and a sender's nonsense ``ProtocolError``.
"""

import os
import queue
import tempfile
import threading
import weakref
from array import array
from bisect import bisect_left
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Final

import msgspec
import numpy as np

from tidegraph.net.failures import ProtocolError
from tidegraph.protocol.wire import (
    ITEM_BYTES,
    MISSING,
    PIECE_BYTES,
    BlobPiece,
    PullBlob,
    RecipeChunk,
    Recipes,
    Uploaded,
)

MEMORY_BYTES: Final = 256 << 10
_READ_WORTH = 4096  # copying this many unwanted bytes costs about as much as another read
_LONGEST_SPAN = 4 << 20
_LARGEST_BLOB = 1 << 40

_encode = msgspec.msgpack.Encoder().encode


class Disk:
    """Makes nameless files. A thread closes them, as freeing a large one's pages takes long."""

    def __init__(self, folder: Path | None) -> None:
        if folder is not None:
            folder.mkdir(parents=True, exist_ok=True)
        self._folder = folder
        self._finished: queue.SimpleQueue[int | None] = queue.SimpleQueue()
        threading.Thread(target=self._close_files, name="spool-closer", daemon=True).start()

    def file_for(self, owner: object) -> int:
        """A descriptor that stays open for as long as ``owner`` is referred to."""
        with tempfile.TemporaryFile(prefix="tidegraph-spool-", dir=self._folder) as file:
            descriptor = os.dup(file.fileno())
        weakref.finalize(owner, self._finished.put, descriptor)
        return descriptor

    def close(self) -> None:
        self._finished.put(None)

    def _close_files(self) -> None:
        while (descriptor := self._finished.get()) is not None:
            os.close(descriptor)


class Spool:
    def __init__(self, disk: Disk) -> None:
        self.size = 0
        self._disk = disk
        self._memory = bytearray()
        self._file: int | None = None

    def reserve(self, size: int) -> int:
        """Make room at the end, and return where it starts."""
        start = self.size
        if self._file is None:
            if start + size <= MEMORY_BYTES:
                self._memory += bytes(size)
            else:
                file = self._disk.file_for(self)
                _write_fully(file, 0, self._memory)
                self._file, self._memory = file, bytearray()
        self.size += size
        return start

    def write(self, start: int, data: bytes) -> None:
        if self._file is None:
            self._memory[start : start + len(data)] = data
        else:
            _write_fully(self._file, start, data)

    def append(self, data: bytes) -> None:
        start = self.reserve(len(data))
        try:
            self.write(start, data)
        except OSError:
            self.size = start
            raise

    def read(self, start: int, end: int) -> bytes:
        if self._file is None:
            return bytes(self._memory[start:end])
        data = os.pread(self._file, end - start, start)
        if len(data) != end - start:
            raise OSError("a spool is shorter than what was written to it")
        return data


def _write_fully(file: int, start: int, data: bytes | bytearray) -> None:
    view, done = memoryview(data), 0
    while done < len(view):
        done += os.pwrite(file, view[done:], start + done)


class RecipeSpool:
    def __init__(self, disk: Disk, tasks: int) -> None:
        self.spool = Spool(disk)
        self._tasks = tasks
        self._bounds = array("q", [0])  # task i's recipe is between entries i and i + 1

    def __len__(self) -> int:
        return len(self._bounds) - 1

    def add(self, chunk: RecipeChunk) -> None:
        if len(chunk.lengths) != 4 * chunk.count or len(self) + chunk.count > self._tasks:
            raise ProtocolError("the number of recipes is wrong")
        lengths = np.frombuffer(chunk.lengths, "<u4")
        ends = lengths.cumsum(dtype=np.int64)
        if len(chunk.data) != (ends[-1] if chunk.count else 0):
            raise ProtocolError("the lengths of recipes do not add up")
        if len(chunk.data) > ITEM_BYTES and lengths.max() > ITEM_BYTES:
            raise ProtocolError("a recipe is too large")
        ends += self.spool.size
        self.spool.append(chunk.data)
        self._bounds.frombytes(ends.tobytes())

    def messages(self, first: int, tasks: list[int]) -> list[Recipes]:
        """The recipes of ``tasks``, for assignments ``first`` onwards, in pieces of modest size."""
        bounds, read = self._bounds, self.spool.read
        if len(tasks) == 1:
            return [Recipes(first, [read(bounds[tasks[0]], bounds[tasks[0] + 1])])]
        start, end = bounds[min(tasks)], bounds[max(tasks) + 1]
        if end - start <= min(_READ_WORTH * len(tasks), _LONGEST_SPAN):
            span = read(start, end)
            return [
                Recipes(first, [span[bounds[t] - start : bounds[t + 1] - start] for t in tasks])
            ]
        pieces, size = [Recipes(first, [])], 0
        for assignment, task in enumerate(tasks, first):
            if size >= PIECE_BYTES:
                pieces.append(Recipes(assignment, []))
                size = 0
            recipe = read(bounds[task], bounds[task + 1])
            pieces[-1].recipes.append(recipe)
            size += len(recipe)
        return pieces


@dataclass(slots=True)
class _Blob:
    start: int
    size: int
    filled: int = 0


class BlobSpool:
    def __init__(self, disk: Disk) -> None:
        self.spool = Spool(disk)
        self._blobs: dict[int, _Blob] = {}

    def add(self, piece: BlobPiece) -> bool:
        """Store a piece, and say whether it completes its blob."""
        blob = self._blobs.get(piece.blob)
        if blob is None:
            if not 0 <= piece.size <= _LARGEST_BLOB:
                raise ProtocolError("a blob's size is impossible")
            blob = self._blobs[piece.blob] = _Blob(self.spool.reserve(piece.size), piece.size)
        elif blob.filled == blob.size:
            raise ProtocolError("a blob was sent twice")
        end = piece.offset + len(piece.data)
        if (piece.offset, piece.size) != (blob.filled, blob.size) or end > blob.size:
            raise ProtocolError("the pieces of a blob do not fit together")
        self.spool.write(blob.start + piece.offset, piece.data)
        blob.filled = end
        return end == blob.size

    def piece(self, pull: PullBlob) -> BlobPiece:
        blob = self._blobs.get(pull.blob)
        if blob is None or blob.filled < blob.size or pull.offset < 0:
            return missing_piece(pull)
        start = blob.start + min(pull.offset, blob.size)
        data = self.spool.read(start, min(start + PIECE_BYTES, blob.start + blob.size))
        return BlobPiece(pull.graph, pull.blob, pull.offset, blob.size, data)


def missing_piece(pull: PullBlob) -> BlobPiece:
    return BlobPiece(pull.graph, pull.blob, pull.offset, MISSING, b"")


class UploadSpool:
    """``Uploaded`` messages, encoded, in order of arrival. A client reads them all, in order."""

    def __init__(self, disk: Disk) -> None:
        self.spool = Spool(disk)
        self._bounds = array("q", [0])

    def __len__(self) -> int:
        return len(self._bounds) - 1

    def add(self, upload: Uploaded) -> None:
        self.spool.append(_encode(upload))
        self._bounds.append(self.spool.size)

    def bytes_from(self, index: int) -> int:
        return self._bounds[-1] - self._bounds[index]

    def read(self, index: int, most: int) -> list[msgspec.Raw]:
        """Messages from ``index`` on: at least one, and no more than reach ``most`` bytes."""
        start = self._bounds[index]
        stop = min(bisect_left(self._bounds, start + most), len(self))
        span = memoryview(self.spool.read(start, self._bounds[stop]))
        return [
            msgspec.Raw(span[left - start : right - start])
            for left, right in pairwise(self._bounds[index : stop + 1])
        ]
