"""Rechunk an array in one pass.

Along each axis, the new chunks that begin in the same old chunk form a *span*. One span from each
axis makes an exchange, so a rechunk within years, or within levels, has one for each, and they
finish independently. An old chunk that straddles two spans is cut once for each. Many small
exchanges are ``pools`` instead.

A piece is its elements in C order and nothing else, since both ends know its shape. If a block is
not the plain array that its collection promised, its pieces are pickles, told by their size.
"""

# mypy: allow-untyped-calls

import functools
import math
import operator
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate, groupby, pairwise, product
from typing import Any, Final, NamedTuple

import numpy as np
from dask._task_spec import Task, TaskRef
from dask.array.chunk import getitem
from dask.array.core import Array, concatenate_shaped
from dask.base import tokenize
from dask.highlevelgraph import HighLevelGraph
from numpy.typing import NDArray

from tidegraph.graph.exchange.pieces import Gathered, Pieces
from tidegraph.graph.rewrites import buffers
from tidegraph.graph.rewrites.layer import Exchanges, Layer, add_exchange, is_many_to_many
from tidegraph.graph.rewrites.views import Chunks, View, find_views
from tidegraph.values.arrays import is_plain
from tidegraph.values.codec import decode

_LARGEST_POOL: Final = 64 << 20  # bytes, all of which a worker fetches to help with its merges
_FEWEST_POOLS: Final = 16


@dataclass(frozen=True)
class Cuts:
    """How one chunk divides along one axis, among the last chunks of a span or all of them."""

    runs: tuple[tuple[int, int], ...]  # a size, and how many pieces in a row have it
    start: int = 0  # where the first piece begins in the chunk
    chunks: int = 0  # for an old chunk: how many new ones its span has

    def sizes(self) -> buffers.Offsets:
        return np.repeat(*np.array(self.runs, np.int64).T)


class Span(NamedTuple):
    old: list[tuple[int, Cuts]]  # each with its number along the axis
    new: list[tuple[int, Cuts]]


def is_worthwhile(old: Chunks, new: Chunks) -> bool:
    """Whether this rechunk can be an exchange, and is far enough from aligned to gain by it."""
    if not old or not all(size > 0 for sizes in (*old, *new) for size in sizes):  # nor unknown
        return False
    pieces = splits = 1
    for before, after in zip(old, new, strict=True):
        first, last = _overlaps(before, after)
        pieces *= int((last - first + 1).sum())
        ends = np.append(first[1:] != first[:-1], True)  # the new chunks that end spans
        splits *= int((last - first + 1)[ends].sum())
    return is_many_to_many(pieces, splits, math.prod(map(len, new)))


def rechunk(array: Any, steps: Sequence[Chunks], dasks_step: Callable[..., Any]) -> Any:
    """To the last of Dask's steps. It has the name that those would give, since xarray shows it."""
    name, chunks = array.name, steps[-1]
    for step in steps:
        name = f"rechunk-merge-{tokenize(name, step)}"
    token = tokenize(array.name, name)  # another array may reach that name by fewer steps
    pieces = sum(_count_pieces(*pair) for pair in pairwise([array.chunks, *steps]))
    shell = array.name, array.chunks, array.dtype, array._meta
    layer = Exchanges(pieces, functools.partial(_dasks_own, dasks_step, shell, steps))
    axes = list(map(_spans, array.chunks, chunks))
    pooled = _is_local(axes, chunks, array.dtype)
    for number, spans in enumerate(product(*axes)):
        inputs = _blocks(array.name, [span.old for span in spans], array.dtype)
        merges = _blocks(name, [span.new for span in spans], len(steps) > 1, array.dtype)
        outputs = ((key, part, arguments) for part, (key, arguments) in enumerate(merges))
        add_exchange(layer, "rechunk", token, number, cut, inputs, join, outputs, pooled=pooled)
    for index, view in find_views([array.chunks, *steps]):
        key = name, *index
        if view.source is None:
            layer[key] = Task(key, _join_as_view, view, *layer[key].args)
        else:
            layer[key] = Task(
                key, operator.getitem, TaskRef((array.name, *view.source)), view.region
            )
    graph = HighLevelGraph.from_collections(name, layer, dependencies=[array])
    return Array(graph, name, chunks, meta=array)


def _is_local(axes: list[list[Span]], chunks: Chunks, dtype: np.dtype[Any]) -> bool:
    """Whether the exchanges are many, and each no larger than an ordinary chunk."""
    size = dtype.itemsize
    for spans, sizes in zip(axes, chunks, strict=True):
        size *= max(sum(sizes[j] for j, _ in span.new) for span in spans)
    return (
        math.prod(map(len, axes)) >= _FEWEST_POOLS and size <= _LARGEST_POOL and not dtype.hasobject
    )


def _count_pieces(old: Chunks, new: Chunks) -> int:
    return math.prod(int((last - first + 1).sum()) for first, last in map(_overlaps, old, new))


def _dasks_own(step: Callable[..., Any], shell: tuple[Any, ...], steps: Sequence[Chunks]) -> Layer:
    source = Array({}, *shell)
    return dict(functools.reduce(step, steps, source).dask)


def _blocks(
    name: str, axes: list[list[tuple[int, Cuts]]], *arguments: Any
) -> Iterator[tuple[tuple[Any, ...], tuple[Any, ...]]]:
    for block in product(*axes):
        index, cuts = zip(*block, strict=True)
        yield (name, *index), (*arguments, *cuts)


def _overlaps(old: Sequence[int], new: Sequence[int]) -> tuple[buffers.Offsets, buffers.Offsets]:
    """The first and the last old chunk that each new one needs."""
    ends, bounds = np.cumsum(old), buffers.bounds_of(new)
    return ends.searchsorted(bounds[:-1], "right"), ends.searchsorted(bounds[1:], "left")


def _spans(old: Sequence[int], new: Sequence[int]) -> list[Span]:
    firsts, lasts = (found.tolist() for found in _overlaps(old, new))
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


def _runs(sizes: list[int]) -> tuple[tuple[int, int], ...]:
    return tuple((int(size), len(list(run))) for size, run in groupby(sizes))


def cut(block: Any, dtype: np.dtype[Any], *axes: Cuts) -> Pieces:
    sizes = [axis.sizes() for axis in axes]
    parts = np.zeros(1, np.int64)
    for axis, along in zip(axes, sizes, strict=True):
        parts = np.add.outer(parts * axis.chunks, np.arange(axis.chunks - len(along), axis.chunks))
    parts, lengths = parts.reshape(-1), _lengths(sizes, dtype)
    if is_plain(block) and block.dtype == dtype:
        shape = tuple(int(along.sum()) for along in sizes)
        region = block[tuple(slice(a.start, a.start + n) for a, n in zip(axes, shape, strict=True))]
        if region.shape == shape:
            data = np.empty(region.nbytes, np.uint8)
            for tiles, stored in _tilings(region, data, axes):
                stored[...] = tiles
            return Pieces(parts, buffers.bounds_of(lengths), data)
    edges = [(a.start + buffers.bounds_of(s)).tolist() for a, s in zip(axes, sizes, strict=True)]
    blobs = []
    for ranges, length in zip(product(*map(pairwise, edges)), lengths, strict=True):
        blob = buffers.pickled(getitem(block, tuple(slice(*ends) for ends in ranges)))
        blobs.append(_padded(blob, length))
    return buffers.from_blobs(parts, blobs)


def join(gathered: Gathered, has_steps: bool, dtype: np.dtype[Any], *axes: Cuts) -> Any:
    sizes = [axis.sizes() for axis in axes]
    lengths = _lengths(sizes, dtype)
    if not np.array_equal(gathered.ends - gathered.starts, lengths):
        pieces = _pieces(gathered, dtype, sizes)
        if has_steps:
            _require_lossless(pieces)
        return pieces[0] if len(pieces) == 1 else concatenate_shaped(pieces, list(map(len, sizes)))
    shape = [int(along.sum()) for along in sizes]
    data = gathered.data
    if len(sizes[0]) == len(lengths):  # divided along the first axis alone
        return data.view(dtype).reshape(shape)
    block = np.empty(shape, dtype)
    for tiles, stored in _tilings(block, data, axes):
        tiles[...] = stored
    return block


def _join_as_view(view: View, *arguments: Any) -> Any:
    block = join(*arguments)
    if not isinstance(block, np.ndarray):
        return block
    region = np.zeros_like(block, shape=view.shape)[view.region]
    region[...] = block
    return region


def _pieces(gathered: Gathered, dtype: np.dtype[Any], sizes: list[buffers.Offsets]) -> list[Any]:
    return [
        np.frombuffer(bytearray(blob), dtype).reshape(shape)
        if len(blob) == math.prod(shape) * dtype.itemsize
        else decode(blob[: -1 - blob[-1]])
        for blob, shape in zip(buffers.blobs_of(gathered), product(*sizes), strict=True)
    ]


def _require_lossless(pieces: list[Any]) -> None:
    """Each of Dask's steps casts plain pieces to the dtype of the first, and we have only one."""
    if any(type(piece) is not np.ndarray for piece in pieces):
        return
    earlier: set[np.dtype[Any]] = set()
    for dtype in (piece.dtype for piece in pieces):
        for other in earlier - {pieces[0].dtype}:
            if not np.can_cast(dtype, other):
                raise TypeError(
                    f"an array to rechunk has blocks of both {other} and {dtype}, so its values "
                    "would depend on Dask's plan. Give them one dtype first"
                )
        earlier.add(dtype)


def _padded(blob: bytes, plain_length: int) -> bytes:
    """A pickle that is not as long as the plain piece. Its last byte counts the other padding."""
    return blob + (b"\0\1" if len(blob) + 1 == plain_length else b"\0")


def _lengths(sizes: list[buffers.Offsets], dtype: np.dtype[Any]) -> buffers.Offsets:
    """The bytes in each plain piece."""
    lengths: buffers.Offsets = functools.reduce(np.multiply.outer, sizes).reshape(-1)
    return lengths * dtype.itemsize


def _tilings(
    block: NDArray[Any], data: buffers.Bytes, axes: Sequence[Cuts]
) -> Iterator[tuple[NDArray[Any], NDArray[Any]]]:
    """For each box of equal pieces, two views of one shape: in the block, and laid end to end.

    Each axis becomes two, for the piece and for the place in it, so that one assignment copies
    the whole box. A regular grid has at most three boxes along an axis.
    """
    boxes = []
    for axis in axes:
        starts = accumulate((size * count for size, count in axis.runs), initial=0)
        boxes.append([(at, *run) for at, run in zip(starts, axis.runs, strict=False)])
    for box in product(*boxes):
        shape: list[int] = []
        strides: list[int] = []
        where, offset = [], 0
        sizes = [size for _, size, _ in box]
        for n, (start, size, count) in enumerate(box):
            # What lies before a piece: a slab as thick as the piece on earlier axes, and whole on
            # later ones, for each step along this one.
            slab = math.prod(sizes[:n]) * math.prod(block.shape[n + 1 :]) * block.itemsize
            offset += start * slab
            where.append(slice(start, start + size * count))
            shape += count, size
            strides += size * slab, math.prod(sizes[n + 1 :]) * block.itemsize
        tiles = block[tuple(where)].reshape(shape)  # splitting an axis never copies
        yield tiles, np.ndarray(shape, block.dtype, data, offset, strides)
