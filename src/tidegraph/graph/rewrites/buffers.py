"""Lay pieces end to end, with no Python call for each of very many tiny ones."""

from collections.abc import Iterator, Sequence
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.exchange.pieces import Gathered, Pieces
from tidegraph.values import scratch
from tidegraph.values.codec import encode

Bytes = NDArray[np.uint8]
Offsets = NDArray[np.int64]

_TINY: Final = 64  # bytes; below this, an index for every byte costs less than a slice for a range


def bounds_of(sizes: Any) -> Offsets:
    """Where each of these sizes begins, and where the last ends."""
    bounds = np.zeros(len(sizes) + 1, np.int64)
    np.cumsum(sizes, out=bounds[1:])
    return bounds


def as_bytes(array: NDArray[Any]) -> Bytes:
    return np.ascontiguousarray(array).reshape(-1).view(np.uint8)


def require_fit(fits: object) -> None:
    """A piece is read exactly to its end, so that a misreading is an error and never a number."""
    if not fits:
        raise ValueError("a piece of an exchange is not as long as its description says")


def pickled(value: object) -> bytes:
    """The same bytes each time, as the engine's other values are."""
    return bytes(encode(value))


def concatenate_ranges(data: Bytes, starts: Offsets, sizes: Offsets) -> Bytes:
    """A new, aligned array of each range in turn."""
    bounds = bounds_of(sizes)
    if bounds[-1] <= _TINY * len(sizes):
        return data[_spread(starts, sizes, bounds)]
    ranges = zip(starts.tolist(), (starts + sizes).tolist(), strict=True)
    return scratch.concatenate([data[start:end] for start, end in ranges])


def interleave(parts: Offsets, sections: Sequence[tuple[Bytes, Offsets]]) -> Pieces:
    """Pieces that each have their share of every section. A section is bytes, and the shares."""
    bounds = bounds_of(sum(sizes for _, sizes in sections))
    data, starts = np.empty(bounds[-1], np.uint8), bounds[:-1]
    for section, sizes in sections:
        edges = bounds_of(sizes)
        if len(section) <= _TINY * len(sizes):
            data[_spread(starts, sizes, edges)] = section
        else:
            at = edges.tolist()
            for start, begin, end in zip(starts.tolist(), at, at[1:], strict=False):
                data[start : start + end - begin] = section[begin:end]
        starts = starts + sizes
    return Pieces(parts, bounds, data)


def _spread(starts: Offsets, sizes: Offsets, bounds: Offsets) -> Offsets:
    """The place of every byte in these ranges."""
    return np.repeat(starts - bounds[:-1], sizes) + np.arange(bounds[-1])


def from_blobs(parts: Any, blobs: Sequence[bytes]) -> Pieces:
    data = np.frombuffer(b"".join(blobs), np.uint8)
    return Pieces(np.array(parts, np.int64), bounds_of(list(map(len, blobs))), data)


def blobs_of(gathered: Gathered) -> Iterator[bytes]:
    for start, end in zip(gathered.starts.tolist(), gathered.ends.tolist(), strict=True):
        yield gathered.data[start:end].tobytes()


def blobs_in(pieces: Pieces) -> Iterator[bytes]:
    return blobs_of(Gathered(pieces.parts, pieces.bounds[:-1], pieces.bounds[1:], pieces.data))
