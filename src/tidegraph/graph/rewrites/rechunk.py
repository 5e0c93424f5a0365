"""Rechunk an array in one pass.

It has an exchange for each box of ``spans``. Many small exchanges are ``pools`` instead.

A piece is its elements in C order and nothing else, since both ends know its shape. If a block is
not the plain array that its collection promised, its pieces are pickles, told by their size.
"""

# mypy: allow-untyped-calls

import functools
import math
import operator
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import accumulate, pairwise, product
from typing import Any, Final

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
from tidegraph.graph.rewrites.spans import (
    Cuts,
    Joined,
    Span,
    count_pieces,
    count_splits,
    find_spans,
    overlaps,
    with_neighbours_joined,
)
from tidegraph.graph.rewrites.views import Chunks, View, find_views
from tidegraph.values.arrays import is_plain
from tidegraph.values.codec import decode

_LARGEST_POOL: Final = 64 << 20  # bytes, all of which a worker fetches to help with its merges
_FEWEST_POOLS: Final = 16
_LONG_ROW: Final = 128  # elements


def is_worthwhile(old: Chunks, new: Chunks) -> bool:
    """Whether this rechunk can be an exchange, and is far enough from aligned to gain by it."""
    if not old or not all(size > 0 for sizes in (*old, *new) for size in sizes):  # nor unknown
        return False
    pieces = splits = 1
    for before, after in zip(old, new, strict=True):
        first, last = overlaps(before, after)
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
    pieces = sum(count_pieces(*pair) for pair in pairwise([array.chunks, *steps]))
    shell = array.name, array.chunks, array.dtype, array._meta
    layer = Exchanges(pieces, functools.partial(_dasks_own, dasks_step, shell, steps))
    axes = list(map(find_spans, array.chunks, chunks))
    pooled, unjoined = _is_local(axes, chunks, array.dtype), math.prod(map(count_splits, axes))
    if not (pooled or array.dtype.hasobject):
        axes = with_neighbours_joined(axes, array.chunks, chunks, array.dtype.itemsize)
    if (splits := math.prod(map(count_splits, axes))) != unjoined:
        token = tokenize(token, splits)  # a stored graph may have the same rechunk, not joined
    for number, spans in enumerate(product(*axes)):
        inputs: Iterable[Any] = _blocks(array.name, [span.old for span in spans], array.dtype)
        split: Callable[..., Pieces] = cut
        if (along := _joined_axis([span.new[0][1] for span in spans])) is not None:
            split, inputs = cut_joined, _with_neighbours(inputs, along)
        merges = _blocks(name, [span.new for span in spans], len(steps) > 1, array.dtype)
        outputs = ((key, part, arguments) for part, (key, arguments) in enumerate(merges))
        add_exchange(layer, "rechunk", token, number, split, inputs, join, outputs, pooled=pooled)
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


def _dasks_own(step: Callable[..., Any], shell: tuple[Any, ...], steps: Sequence[Chunks]) -> Layer:
    source = Array({}, *shell)
    return dict(functools.reduce(step, steps, source).dask)


def _blocks(
    name: str, axes: list[list[tuple[int, Cuts]]], *arguments: Any
) -> Iterator[tuple[tuple[Any, ...], tuple[Any, ...]]]:
    for block in product(*axes):
        index, cuts = zip(*block, strict=True)
        yield (name, *index), (*arguments, *cuts)


def _joined_axis(axes: Sequence[Cuts]) -> int | None:
    return next((along for along, axis in enumerate(axes) if type(axis) is Joined), None)


def _with_neighbours(inputs: Iterable[Any], along: int) -> Iterator[tuple[list[Any], Any]]:
    for (name, *index), (dtype, *axes) in inputs:
        before, first, after = index[:along], index[along], index[along + 1 :]
        numbers = range(first, first + axes[along].each)
        yield [(name, *before, number, *after) for number in numbers], (dtype, *axes)


def cut(block: Any, dtype: np.dtype[Any], *axes: Cuts) -> Pieces:
    sizes = [axis.sizes() for axis in axes]
    parts, lengths = _parts(axes, sizes), _lengths(sizes, dtype)
    if (region := _plain_region(block, dtype, axes)) is not None:
        data = np.empty(region.nbytes, np.uint8)
        for where, stored in _boxes(data, dtype, axes):
            _copy(region[where].reshape(stored.shape), stored)
        return Pieces(parts, buffers.bounds_of(lengths), data)
    edges = [(a.start + buffers.bounds_of(s)).tolist() for a, s in zip(axes, sizes, strict=True)]
    blobs = []
    for ranges, length in zip(product(*map(pairwise, edges)), lengths, strict=True):
        blob = buffers.pickled(getitem(block, tuple(slice(*ends) for ends in ranges)))
        blobs.append(_padded(blob, length))
    return buffers.from_blobs(parts, blobs)


def cut_joined(blocks: list[Any], dtype: np.dtype[Any], *axes: Cuts) -> Pieces:
    """As if they were one block. Unless all are plain, a piece is a list of each one's pieces."""
    ((along, joined),) = [(n, axis) for n, axis in enumerate(axes) if isinstance(axis, Joined)]
    sizes = [axis.sizes() for axis in axes]
    parts, lengths = _parts(axes, sizes), _lengths(sizes, dtype)
    singles = [(*axes[:along], own, *axes[along + 1 :]) for own in joined.members()]
    regions = [_plain_region(x, dtype, own) for x, own in zip(blocks, singles, strict=True)]
    if any(region is None for region in regions):
        splits = [cut(x, dtype, *own) for x, own in zip(blocks, singles, strict=True)]
        lists = map(list, zip(*map(buffers.blobs_in, splits), strict=True))
        return buffers.from_blobs(parts, list(map(_padded, map(buffers.pickled, lists), lengths)))
    data, ends = np.empty(lengths.sum(), np.uint8), joined.singles.sizes().cumsum()[:-1]
    for where, stored in _boxes(data, dtype, axes):
        for region, share in zip(regions, np.split(stored, ends, 2 * along + 1), strict=True):
            _copy(region[where].reshape(share.shape), share)
    return Pieces(parts, buffers.bounds_of(lengths), data)


def _parts(axes: Sequence[Cuts], sizes: list[buffers.Offsets]) -> buffers.Offsets:
    parts = np.zeros(1, np.int64)
    for axis, along in zip(axes, sizes, strict=True):
        parts = np.add.outer(parts * axis.chunks, np.arange(axis.chunks - len(along), axis.chunks))
    return parts.reshape(-1)


def _plain_region(block: Any, dtype: np.dtype[Any], axes: Sequence[Cuts]) -> Any:
    """The part of a block that is to be cut, or None if the block is not as it was promised."""
    if not (is_plain(block) and block.dtype == dtype):
        return None
    region = block[tuple(slice(axis.start, axis.start + axis.length) for axis in axes)]
    return region if region.shape == tuple(axis.length for axis in axes) else None


def join(gathered: Gathered, has_steps: bool, dtype: np.dtype[Any], *axes: Cuts) -> Any:
    sizes = [axis.sizes() for axis in axes]
    lengths = _lengths(sizes, dtype)
    if not np.array_equal(gathered.ends - gathered.starts, lengths):
        blobs: Iterable[bytes] = buffers.blobs_of(gathered)
        for along, axis in enumerate(axes):
            if isinstance(axis, Joined):
                blobs = _taken_apart(blobs, dtype, sizes, along, axis)
                sizes[along] = axis.singles.sizes()
        pieces = _pieces(blobs, dtype, sizes)
        if has_steps:
            _require_lossless(pieces)
        return pieces[0] if len(pieces) == 1 else concatenate_shaped(pieces, list(map(len, sizes)))
    shape = [axis.length for axis in axes]
    data = gathered.data
    if len(sizes[0]) == len(lengths):  # divided along the first axis alone
        return data.view(dtype).reshape(shape)
    block = np.empty(shape, dtype)
    for where, stored in _boxes(data, dtype, axes):
        _copy(stored, block[where].reshape(stored.shape))
    return block


def _taken_apart(
    blobs: Iterable[bytes],
    dtype: np.dtype[Any],
    sizes: list[buffers.Offsets],
    along: int,
    joined: Joined,
) -> list[bytes]:
    """The pieces that the old chunks would have sent singly, in their order."""
    singles, found = joined.singles.sizes(), {}
    for blob, box in zip(blobs, product(*map(enumerate, sizes)), strict=True):
        index, shape = zip(*box, strict=True)
        first = index[along] * joined.each
        if len(blob) == math.prod(shape) * dtype.itemsize:
            whole = np.frombuffer(blob, np.uint8).reshape(*shape, -1)
            ends = singles[first : first + joined.each].cumsum()[:-1]
            members = [member.tobytes() for member in np.split(whole, ends, along)]
        else:
            members = _unpadded(blob)
        for number, member in enumerate(members, first):
            found[*index[:along], number, *index[along + 1 :]] = member
    return [found[index] for index in sorted(found)]


def _join_as_view(view: View, *arguments: Any) -> Any:
    block = join(*arguments)
    if not isinstance(block, np.ndarray):
        return block
    region = np.zeros_like(block, shape=view.shape)[view.region]
    region[...] = block
    return region


def _pieces(
    blobs: Iterable[bytes], dtype: np.dtype[Any], sizes: list[buffers.Offsets]
) -> list[Any]:
    return [
        np.frombuffer(bytearray(blob), dtype).reshape(shape)
        if len(blob) == math.prod(shape) * dtype.itemsize
        else _unpadded(blob)
        for blob, shape in zip(blobs, product(*sizes), strict=True)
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


def _unpadded(blob: bytes) -> Any:
    return decode(blob[: -1 - blob[-1]])


def _lengths(sizes: list[buffers.Offsets], dtype: np.dtype[Any]) -> buffers.Offsets:
    """The bytes in each plain piece."""
    lengths: buffers.Offsets = functools.reduce(np.multiply.outer, sizes).reshape(-1)
    return lengths * dtype.itemsize


def _boxes(
    data: buffers.Bytes, dtype: np.dtype[Any], axes: Sequence[Cuts]
) -> Iterator[tuple[tuple[slice, ...], NDArray[Any]]]:
    """For each box of equal pieces: where it is in the block, and a view of it laid end to end.

    Each axis becomes two, for the piece and for the place in it, so that one assignment copies
    the whole box. Splitting a block's axes so never copies it. A regular grid has at most three
    boxes along an axis.
    """
    boxes, whole = [], [axis.length for axis in axes]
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
            slab = math.prod(sizes[:n]) * math.prod(whole[n + 1 :]) * dtype.itemsize
            offset += start * slab
            where.append(slice(start, start + size * count))
            shape += count, size
            strides += size * slab, math.prod(sizes[n + 1 :]) * dtype.itemsize
        yield tuple(where), np.ndarray(shape, dtype, data, offset, strides)


def _copy(source: NDArray[Any], target: NDArray[Any]) -> None:
    """NumPy's inner loop would be one short row of a piece, so each row becomes one element."""
    size = source.itemsize
    if source.strides[-1] == target.strides[-1] == size > 0 and not source.dtype.names:
        row = f"V{size * source.shape[-1]}" if source.shape[-1] < _LONG_ROW else source.dtype
        source, target = source.view(row), target.view(row)
    target[...] = source
