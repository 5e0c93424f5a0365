"""The values of an exchange, in forms that a worker can slice without unpickling anything.

A split's value is ``Pieces``. Its blob is a header, an index, and the data. The index is of *runs*:
consecutive parts whose pieces are equally long. So a regular rechunk has a few rows, however many
parts it has.

A *bundle* is some consecutive parts of several splits. It is also a header, runs and data, but each
of its runs says which split it is from.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from tidegraph.values import scratch
from tidegraph.values.headers import BUNDLE_HEADER, NOT_PIECES, PIECES, PIECES_HEADER, refusal

Ints = NDArray[np.int64]
Bytes = NDArray[np.uint8]

_PART_BITS: Final = 32
_RUN_BYTES: Final = 24
_TINY_PIECE: Final = 64  # bytes; below this, an index for each byte is quicker than a slice
_SMALL_PIECE: Final = 2048  # below this, copying a piece twice is quicker than a slice
_MANY_PIECES: Final = 32


@dataclass(frozen=True)
class Pieces:
    """What one input sends to each output. Piece k is ``data[bounds[k]:bounds[k + 1]]``."""

    parts: Ints  # the outputs that it has a piece for, ascending
    bounds: Ints
    data: Bytes


@dataclass(frozen=True)
class Gathered:
    """What one output receives. Piece k is ``data[starts[k]:ends[k]]``, laid end to end."""

    splits: Ints  # the places of their senders among the barrier's inputs, ascending
    starts: Ints
    ends: Ints
    data: Bytes  # a new array, which the merge may keep


def flatten(pieces: Pieces) -> list[bytes | memoryview]:
    """The blob, in parts. Raises ``ValueError`` if the pieces are not as their class describes."""
    parts, bounds = np.asarray(pieces.parts, np.int64), np.asarray(pieces.bounds, np.int64)
    data = np.ascontiguousarray(pieces.data)
    if not len(parts):
        return [PIECES_HEADER.pack(PIECES, 0)]
    sizes, steps = np.diff(bounds), np.diff(parts)
    if data.dtype != np.uint8 or data.ndim != 1 or sizes.shape != parts.shape:
        raise ValueError("pieces need a flat array of bytes, and one more bound than parts")
    if parts[0] < 0 or parts[-1] >= 1 << (_PART_BITS - 1) or (steps <= 0).any():
        raise ValueError("the parts of pieces must ascend, from 0 at least")
    if bounds[0] < 0 or bounds[-1] > len(data) or (sizes < 0).any():
        raise ValueError("the bounds of pieces must ascend, within their data")
    starts = np.append(0, ((steps != 1) | (sizes[1:] != sizes[:-1])).nonzero()[0] + 1)
    runs = np.stack((parts[starts], np.diff(starts, append=len(parts)), sizes[starts]), 1)
    head = PIECES_HEADER.pack(PIECES, len(runs)) + runs.astype("<i8").tobytes()
    return [head, data[bounds[0] : bounds[-1]].data]


def rebuild(blob: memoryview) -> Pieces:
    _, count = PIECES_HEADER.unpack_from(blob)
    runs = np.frombuffer(blob, "<i8", 3 * count, PIECES_HEADER.size).reshape(-1, 3)
    first, counts, sizes = runs.T
    data = np.frombuffer(blob, np.uint8, offset=PIECES_HEADER.size + runs.nbytes)
    bounds = np.append(0, sizes.repeat(counts).cumsum())
    return Pieces(_ranges(first, counts), bounds, data.copy() if blob.readonly else data)


def _ranges(starts: Ints, counts: Ints) -> Ints:
    """``range(start, start + count)`` for each, end to end."""
    numbers: Ints = (starts - counts.cumsum() + counts).repeat(counts)
    numbers += np.arange(len(numbers))
    return numbers


def index_size(header: memoryview, size: int) -> int:
    """How much of a blob ``read_index`` needs, given its first bytes and its size."""
    if len(header) < PIECES_HEADER.size or header[0] != PIECES:
        return 0
    needed = PIECES_HEADER.size + _RUN_BYTES * int(PIECES_HEADER.unpack(header)[1])
    return needed if needed <= size else 0


def read_index(head: memoryview, size: int) -> Ints | None:
    """A blob's runs, or None if it is not a split's value. A task could have written anything."""
    if not head:
        return None
    runs, rest = np.frombuffer(head[PIECES_HEADER.size :], "<i8").reshape(-1, 3), size - len(head)
    if not len(runs):
        return runs
    first, counts, sizes = runs.T
    in_range = runs.min() >= 0 and runs[:, :2].max() < 1 << (_PART_BITS - 1) and counts.all()
    ascending = ((first + counts)[:-1] <= first[1:]).all()
    return runs if in_range and ascending and counts.astype(float) @ sizes == rest else None


@dataclass(frozen=True)
class Layout:
    """A bundle is ``head``, and then a range of bytes from each of some splits' blobs."""

    head: bytes
    splits: Ints  # by assignment
    starts: Ints  # within each blob
    bounds: Ints  # within the bundle; one more than there are ranges

    @classmethod
    def of_head(cls, head: bytes) -> "Layout":
        nothing = np.empty(0, np.int64)
        return cls(head, nothing, nothing, np.array([len(head)]))

    @property
    def size(self) -> int:
        return int(self.bounds[-1])

    def begin(self, start: int, room: memoryview) -> list[tuple[int, int, int, int]]:
        """Write the head's share of a stretch of the bundle, and give its ``ranges``."""
        head = self.head[start : start + len(room)]
        room[: len(head)] = head
        return self.ranges(start, start + len(room))

    def ranges(self, start: int, stop: int) -> list[tuple[int, int, int, int]]:
        """For a stretch of the bundle: a split, where to read it, and the range of the stretch."""
        bounds = self.bounds.clip(start, stop)
        some = (bounds[1:] > bounds[:-1]).nonzero()[0]
        starts = self.starts[some] + bounds[some] - self.bounds[some]
        rows = self.splits[some], starts, bounds[some] - start, bounds[some + 1] - start
        return list(zip(*(row.tolist() for row in rows), strict=True))


class Catalog:
    """The indexes of one worker's splits as one table, so that all are searched at once."""

    def __init__(self, splits: bytes, places: bytes, indexes: Sequence[Ints | None]) -> None:
        self._splits = np.frombuffer(splits, "<i8")
        self._places = np.frombuffer(places, "<i4").astype(np.int64)
        sound = [index for index in indexes if index is not None]
        self._latest: tuple[int, int, Layout] | None = None
        self._spoilt = len(sound) < len(indexes)
        if self._spoilt:
            return
        rows = np.array([len(index) for index in sound])
        first, counts, self._sizes = np.concatenate(sound).T.copy()
        owners = np.arange(len(rows)).repeat(rows)
        self._firsts = owners << _PART_BITS | first
        self._stops = self._firsts + counts
        before = np.append(0, (counts * self._sizes).cumsum())
        heads = PIECES_HEADER.size + _RUN_BYTES * rows - before[rows.cumsum() - rows]
        self._offsets = before[:-1] + heads[owners]

    def layout(self, first: int, stop: int) -> Layout:
        if self._latest is None or self._latest[:2] != (first, stop):
            self._latest = first, stop, self._lay_out(first, stop)
        return self._latest[2]

    def _lay_out(self, first: int, stop: int) -> Layout:
        if self._spoilt:
            return Layout.of_head(refusal(NOT_PIECES))
        bases = np.arange(len(self._places)) << _PART_BITS
        low = self._stops.searchsorted(bases + first, "right")
        taken = self._firsts.searchsorted(bases + stop) - low
        rows, base = _ranges(low, taken), bases.repeat(taken)
        begins, sizes = np.maximum(self._firsts[rows], base + first), self._sizes[rows]
        counts = np.minimum(self._stops[rows], base + stop) - begins
        runs = np.stack((self._places.repeat(taken), begins - base, counts, sizes))
        # A split's runs lie one after another, so it is read once.
        splits = taken.nonzero()[0]
        leading = (taken.cumsum() - taken)[splits]
        starts = (self._offsets[rows] + (begins - self._firsts[rows]) * sizes)[leading]
        bounds = np.append(0, (counts * sizes).cumsum()) + BUNDLE_HEADER.size + runs.nbytes
        head = BUNDLE_HEADER.pack(len(rows), int(bounds[-1]), first, stop)
        head += runs.astype("<i8").tobytes()
        return Layout(head, self._splits[splits], starts, bounds[np.append(leading, len(rows))])


class Bundles:
    """What a merge is given in place of its barrier's value."""

    def __init__(self, blobs: Sequence[bytes | bytearray | memoryview]) -> None:
        self._blobs, self.size = blobs, sum(map(len, blobs))
        self.spent = False  # their last part has been taken

    def take(self, part: int) -> Gathered:
        found = [_find(blob, part) for blob in self._blobs]
        self.spent = part + 1 == BUNDLE_HEADER.unpack_from(self._blobs[0])[3]
        places, starts, sizes = np.concatenate(found, 1)
        counts = [columns.shape[1] for columns in found]
        order = places.argsort()
        lengths = sizes[order]
        ends = lengths.cumsum()
        data = scratch.empty(lengths.sum(), np.uint8)
        targets = np.empty_like(ends)
        targets[order] = ends - lengths
        for blob, stop, count in zip(self._blobs, np.cumsum(counts).tolist(), counts, strict=True):
            own = slice(stop - count, stop)
            _copy(blob, starts[own], data, targets[own], sizes[own])
        return Gathered(places[order], ends - lengths, ends, data)


def _find(blob: bytes | bytearray | memoryview, part: int) -> Ints:
    """The place, start and size of each of a bundle's pieces of one part, as three rows."""
    count, size, start, stop = BUNDLE_HEADER.unpack_from(blob)
    if count == NOT_PIECES:
        raise TypeError("every input of an exchange's barrier must be Pieces")
    if size != len(blob) or not start <= part < stop:
        raise LookupError(f"part {part} of an exchange was not fetched for this task")
    runs = np.frombuffer(blob, "<i8", 4 * count, BUNDLE_HEADER.size).reshape(4, -1)
    places, first, counts, sizes = runs
    lengths = counts * sizes
    starts = lengths.cumsum() - lengths + (part - first) * sizes + BUNDLE_HEADER.size + runs.nbytes
    return np.array((places, starts, sizes)).compress((first <= part) & (part < first + counts), 1)


def _copy(
    blob: bytes | bytearray | memoryview, starts: Ints, data: Bytes, targets: Ints, sizes: Ints
) -> None:
    if sizes.sum() < _TINY_PIECE * len(sizes):
        positions = _ranges(starts, sizes)
        data[positions + (targets - starts).repeat(sizes)] = np.frombuffer(blob, "u1")[positions]
        return
    if len(sizes) > _MANY_PIECES and sizes.min() == (size := int(sizes.max())) < _SMALL_PIECE:
        _windows(data, size)[targets] = _windows(blob, size)[starts]
        return
    source, room = memoryview(blob), data.data
    for start, target, size in zip(starts.tolist(), targets.tolist(), sizes.tolist(), strict=True):
        room[target : target + size] = source[start : start + size]


def _windows(buffer: Any, size: int) -> NDArray[np.void]:
    """Item k is the ``size`` bytes that begin at k."""
    return np.ndarray(len(buffer) - size + 1, f"V{size}", buffer, strides=(1,))
