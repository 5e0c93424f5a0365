"""Which old chunks of a rechunk go to which new ones, an axis at a time.

Along each axis, the new chunks that begin in the same old chunk form a *span*. One span from each
axis makes an exchange, so a rechunk within years, or within levels, has one for each, and they
finish independently. An old chunk that straddles two spans is cut once for each.

Every group of merges reads every split. So where old chunks are many and their pieces tiny,
neighbours along one axis are *joined*, and cut as if they were one chunk.
"""

import functools
import math
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate, groupby
from typing import Final, NamedTuple

import dask.config
import numpy as np
from dask.utils import parse_bytes

from tidegraph.graph.rewrites.buffers import Offsets, bounds_of
from tidegraph.graph.rewrites.views import Chunks

_AMPLE_PIECE: Final = 32 << 10  # bytes; a longer read is no cheaper for each byte
_JOINED_BYTES: Final = 32 << 20
_MOST_JOINED: Final = 32
_FEWEST_SPLITS: Final = 2048  # that joining leaves: two each for a thousand slots


@dataclass(frozen=True)
class Cuts:
    """How one chunk divides along one axis, among the last chunks of a span or all of them."""

    runs: tuple[tuple[int, int], ...]  # a size, and how many pieces in a row have it
    start: int = 0  # where the first piece begins in the chunk
    chunks: int = 0  # for an old chunk: how many new ones its span has

    @property
    def length(self) -> int:
        return sum(size * count for size, count in self.runs)

    def sizes(self) -> Offsets:
        return np.repeat(*np.array(self.runs, np.int64).T)


@dataclass(frozen=True, kw_only=True)
class Joined(Cuts):
    """Each piece is of several old chunks, which all go to one new chunk along this axis."""

    singles: Cuts  # as they would be otherwise
    each: int  # how many of those make a piece, except the last

    def members(self) -> list[Cuts]:
        """Of the old chunks that make one split."""
        sizes = enumerate(self.singles.sizes().tolist())
        return [Cuts(((size, 1),), 0 if n else self.singles.start, 1) for n, size in sizes]


class Span(NamedTuple):
    old: list[tuple[int, Cuts]]  # each with its number along the axis, or its first member's
    new: list[tuple[int, Cuts]]


def overlaps(old: Sequence[int], new: Sequence[int]) -> tuple[Offsets, Offsets]:
    """The first and the last old chunk that each new one needs."""
    ends, bounds = np.cumsum(old), bounds_of(new)
    return ends.searchsorted(bounds[:-1], "right"), ends.searchsorted(bounds[1:], "left")


def count_pieces(old: Chunks, new: Chunks) -> int:
    return math.prod(int((last - first + 1).sum()) for first, last in map(overlaps, old, new))


def find_spans(old: Sequence[int], new: Sequence[int]) -> list[Span]:
    firsts, lasts = (found.tolist() for found in overlaps(old, new))
    old_at, new_at = [0, *accumulate(old)], [0, *accumulate(new)]
    shared = functools.cache(Cuts)  # equal ones are then sent to the workers once

    def overlap(i: int, j: int) -> int:
        return min(old_at[i + 1], new_at[j + 1]) - max(old_at[i], new_at[j])

    spans = []
    for first, members in groupby(range(len(new)), firsts.__getitem__):
        news = list(members)
        span = Span([], [])
        for i in range(first, lasts[news[-1]] + 1):
            readers = news if i == first else news[-1:]
            runs = _runs([overlap(i, j) for j in readers])
            span.old.append((i, shared(runs, max(0, new_at[news[0]] - old_at[i]), len(news))))
        for j in news:
            span.new.append((j, shared(_runs([overlap(i, j) for i in range(first, lasts[j] + 1)]))))
        spans.append(span)
    return spans


def with_neighbours_joined(
    axes: list[list[Span]], old: Chunks, new: Chunks, itemsize: int
) -> list[list[Span]]:
    """Along the axis that saves most splits. Of equals the last, whose chunks are made in a row."""
    chunk, total = (max(1, itemsize * math.prod(map(of, old))) for of in (max, sum))
    wanted = math.ceil(_AMPLE_PIECE * count_pieces(old, new) / total)
    spared = math.prod(map(count_splits, axes)) // _FEWEST_SPLITS
    room = min(_JOINED_BYTES, parse_bytes(dask.config.get("array.chunk-size")))
    if (each := min(wanted, spared, room // chunk, _MOST_JOINED)) < 2:
        return axes
    options = [_joined(spans, each) for spans in axes]
    gains = [round(count_splits(a) / count_splits(b)) for a, b in zip(axes, options, strict=True)]
    gain, along = max((gain, along) for along, gain in enumerate(gains))
    return [*axes[:along], options[along], *axes[along + 1 :]] if gain > 1 else axes


def count_splits(spans: list[Span]) -> int:
    return sum(len(span.old) for span in spans)


def _joined(spans: list[Span], each: int) -> list[Span]:
    shared = functools.cache(Joined)

    def joined(span: Span) -> Span:
        ((number, singles),) = span.new
        splits: list[tuple[int, Cuts]] = []
        for at in range(0, len(span.old), each):
            (first, cuts), *_ = members = span.old[at : at + each]
            own = Cuts(_runs([member.length for _, member in members]), cuts.start)
            splits.append((first, shared(((own.length, 1),), 0, 1, singles=own, each=len(members))))
        runs = _runs([cuts.length for _, cuts in splits])
        return Span(splits, [(number, shared(runs, singles=singles, each=each))])

    return [joined(span) if len(span.old) > len(span.new) == 1 else span for span in spans]


def _runs(sizes: list[int]) -> tuple[tuple[int, int], ...]:
    return tuple((int(size), len(list(run))) for size, run in groupby(sizes))
