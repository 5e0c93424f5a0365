"""What the scheduler keeps of a graph without looking inside: recipes, blobs and uploads.

Each is an index over a ``Spool``. The indexes are arrays: 8 bytes a task, and no objects.
A failed read raises ``OSError``, and a sender's nonsense ``ProtocolError``.
"""

import mmap
from array import array
from bisect import bisect_left, bisect_right
from dataclasses import dataclass, field
from itertools import pairwise

import msgspec
import numpy as np
import numpy.typing as npt

from tidegraph.core.scheduler.model import columns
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
from tidegraph.runtime.scheduler.storage.disk import Spool

_READ_WORTH = 4096  # copying this many unwanted bytes costs about as much as another read
_SEEK_WORTH = 1 << 20  # likewise, when they must come from the disk
_MAP_BYTES = 64 << 10
_MANY_TASKS = 32  # enough to be worth a dozen calls of numpy

_Offsets = npt.NDArray[np.int64]

_encode = msgspec.msgpack.Encoder().encode
_NO_BOUNDS = memoryview(bytes(8)).cast("q")


def _zeros(count: int) -> memoryview:
    """An array that grew would be copied again and again. A mapping costs nothing until used."""
    size = 8 * count
    try:
        memory = bytearray(size) if size < _MAP_BYTES else mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    except (OSError, OverflowError):
        raise ProtocolError("recipes came for a graph too large to be admitted") from None
    return memoryview(memory).cast("q")


def _clusters(starts: _Offsets, ends: _Offsets, gap: int) -> tuple[_Offsets, _Offsets]:
    """Join the spans that are no more than ``gap`` apart, and put them in order."""
    starts, ends = np.sort(starts), np.sort(ends)
    apart = (starts[1:] - ends[:-1] > gap).nonzero()[0]
    lefts = np.concatenate((starts[:1], starts.take(apart + 1)))
    return lefts, np.concatenate((ends.take(apart), ends[-1:]))


class RecipeSpool:
    def __init__(self, spool: Spool, tasks: int) -> None:
        self.spool = spool
        self._tasks = tasks
        self._count = 0
        self._bounds = _NO_BOUNDS  # task i's recipe is between entries i and i + 1

    def __len__(self) -> int:
        return self._count

    def add(self, chunk: RecipeChunk) -> None:
        if len(chunk.lengths) != 4 * chunk.count or len(self) + chunk.count > self._tasks:
            raise ProtocolError("the number of recipes is wrong")
        lengths = np.frombuffer(chunk.lengths, "<u4")
        ends = lengths.cumsum(dtype=np.int64)
        if len(chunk.data) != (ends[-1] if chunk.count else 0):
            raise ProtocolError("the lengths of recipes do not add up")
        if len(chunk.data) > ITEM_BYTES and lengths.max() > ITEM_BYTES:
            raise ProtocolError("a recipe is too large")
        if self._bounds is _NO_BOUNDS:
            self._bounds = _zeros(self._tasks + 1)
        ends += self.spool.size
        self.spool.append(chunk.data)
        first = self._count + 1
        self._count += chunk.count
        self._bounds[first : self._count + 1] = memoryview(ends.tobytes()).cast("q")

    def chunk(self, graph: int, first: int, count: int) -> RecipeChunk:
        bounds = self._bounds[first : first + count + 1]
        lengths = np.diff(bounds).astype("<u4").tobytes()
        return RecipeChunk(graph, count, lengths, self.spool.read(bounds[0], bounds[-1]))

    def messages(self, first: int, tasks: list[int], wait: bool = False) -> list[Recipes]:
        """The recipes of ``tasks``, for assignments ``first`` onwards, in pieces of modest size.

        Unless it may ``wait`` for the disk, it raises ``BlockingIOError`` instead.
        """
        read = self._gather if len(tasks) >= _MANY_TASKS else self._read_few
        recipes = read(tasks, wait)
        if sum(map(len, recipes)) <= PIECE_BYTES:
            return [Recipes(first, recipes)]
        pieces, size = [Recipes(first, [])], 0
        for assignment, recipe in enumerate(recipes, first):
            if size >= PIECE_BYTES:
                pieces.append(Recipes(assignment, []))
                size = 0
            pieces[-1].recipes.append(recipe)
            size += len(recipe)
        return pieces

    async def warm(self, tasks: list[int]) -> None:
        """Bring these recipes back into the page cache, and their neighbours too."""
        lefts, rights = _clusters(*self._spans(tasks), _SEEK_WORTH)
        await self.spool.warm(lefts.tolist(), rights.tolist())

    def _read_few(self, tasks: list[int], wait: bool) -> list[bytes]:
        """Tasks mostly come in ascending runs, so each read looks a little ahead."""
        bounds, spool = self._bounds, self.spool
        recipes: list[bytes] = []
        span, left, right = b"", 0, 0
        for task in tasks:
            start, end = bounds[task], bounds[task + 1]
            if start < left or end > right:
                ahead = bounds[min(task + len(tasks) - len(recipes), self._count)]
                left, right = start, max(end, min(ahead, start + _READ_WORTH))
                span = spool.read(left, right, wait)
            recipes.append(span[start - left : end - left])
        return recipes

    def _spans(self, tasks: list[int]) -> tuple[_Offsets, _Offsets]:
        bounds, index = np.frombuffer(self._bounds, "q"), columns.ints(tasks)
        return bounds.take(index), bounds.take(index + 1)

    def _gather(self, tasks: list[int], wait: bool) -> list[bytes]:
        """Even scattered tasks mostly lie in clusters, and each cluster takes one read."""
        starts, ends = self._spans(tasks)
        lefts, rights = _clusters(starts, ends, _READ_WORTH)
        data = self.spool.read_each(lefts.tolist(), rights.tolist(), wait)
        # How far each cluster has moved, now that they are end to end.
        shifts = (rights - (rights - lefts).cumsum()).take(rights.searchsorted(ends))
        spans = zip((starts - shifts).tolist(), (ends - shifts).tolist(), strict=True)
        return [data[start:end] for start, end in spans]


@dataclass(slots=True)
class _Blob:
    size: int
    starts: list[int] = field(default_factory=list)  # of each piece, in the spool
    offsets: list[int] = field(default_factory=lambda: [0])  # of each piece and the end, in itself

    @property
    def complete(self) -> bool:
        return self.offsets[-1] == self.size


class BlobSpool:
    def __init__(self, spool: Spool) -> None:
        self.spool = spool
        self._blobs: dict[int, _Blob] = {}

    def add(self, piece: BlobPiece) -> bool:
        """Store a piece, and say whether it completes its blob."""
        blob = self._blobs.get(piece.blob)
        if blob is None:
            blob = self._blobs[piece.blob] = _Blob(piece.size)
        elif blob.complete:
            raise ProtocolError("a blob was sent twice")
        end = piece.offset + len(piece.data)
        if (piece.offset, piece.size) != (blob.offsets[-1], blob.size) or end > blob.size:
            raise ProtocolError("the pieces of a blob do not fit together")
        blob.starts.append(self.spool.size)
        blob.offsets.append(end)
        self.spool.append(piece.data)
        return blob.complete

    def piece(self, pull: PullBlob) -> BlobPiece:
        blob = self._blobs.get(pull.blob)
        if blob is None or not blob.complete or pull.offset < 0:
            return missing_piece(pull)
        parts, offset, end = [], pull.offset, min(pull.offset + PIECE_BYTES, blob.size)
        while offset < end:
            index = bisect_right(blob.offsets, offset) - 1
            shift, stop = blob.starts[index] - blob.offsets[index], blob.offsets[index + 1]
            parts.append(self.spool.read(offset + shift, min(stop, end) + shift))
            offset = stop
        return BlobPiece(pull.graph, pull.blob, pull.offset, blob.size, b"".join(parts))


READ_TRIES, READ_PAUSE = 20, 0.25  # in all, well within a lease, since pings may wait behind them


def missing_piece(pull: PullBlob) -> BlobPiece:
    return BlobPiece(pull.graph, pull.blob, pull.offset, MISSING, b"")


class UploadSpool:
    """``Uploaded`` messages, encoded, in order of arrival. A client reads them all, in order."""

    def __init__(self, spool: Spool) -> None:
        self.spool = spool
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
