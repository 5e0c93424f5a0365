"""Reorder an array along one axis: ``shuffle``, ``take``, and so xarray's sorts and groupbys.

There is one exchange for each chunk of the other axes. A piece is its dtype's name and then its
rows, with the axis first. Anything but a plain array has an empty name, and then a pickle.
"""

# mypy: allow-untyped-calls

import math
from collections.abc import Callable
from dataclasses import dataclass
from itertools import chain, pairwise, product
from typing import Any, Final

import dask.config
import numpy as np
from dask._task_spec import Task, TaskRef
from dask.array.chunk import getitem
from dask.array.dispatch import concatenate_lookup, take_lookup

from tidegraph.graph.exchange.pieces import Gathered, Pieces
from tidegraph.graph.rewrites import buffers
from tidegraph.graph.rewrites.buffers import Offsets
from tidegraph.graph.rewrites.layer import Exchanges, Layer, add_exchange, is_many_to_many
from tidegraph.graph.rewrites.views import Chunks
from tidegraph.values.arrays import is_plain
from tidegraph.values.codec import decode

_NAME: Final = 24  # bytes, which hold any ``dtype.str``
_MOST_REPEATS: Final = 2


@dataclass(frozen=True, eq=False)
class Selection:
    """The rows that one old chunk gives, output by output."""

    rows: Offsets
    parts: Offsets
    counts: Offsets


@dataclass(frozen=True, eq=False)
class Arrangement:
    """Where each row of one new chunk is, among those that arrive."""

    order: Offsets


def reorder(
    dasks: Callable[..., Any],
    chunks: Chunks,
    indexer: list[list[int]],
    axis: int,
    source: str,
    name: str,
    token: str,
) -> tuple[Chunks, Layer] | None:
    """The new chunks and their tasks, or None where Dask's own tasks are better."""
    index = np.array(list(chain.from_iterable(indexer)))
    known = all(size > 0 for sizes in chunks for size in sizes)
    if not (known and all(indexer) and index.dtype.kind == "i" and index.ndim == 1):
        return None
    old = buffers.bounds_of(chunks[axis])
    if index.min() < 0 or index.max() >= old[-1]:
        return None
    sizes = _new_sizes(list(map(len, indexer)), chunks[axis])
    senders = old.searchsorted(index, "right") - 1
    receivers = np.repeat(np.arange(len(sizes)), sizes)
    used, given = np.unique(senders, return_counts=True)
    pieces = len(np.unique(senders * len(sizes) + receivers))
    # Spreading monthly means over all the days would have a few splits hold the whole result.
    if given.max() > _MOST_REPEATS * max(chunks[axis]):
        return None
    if pieces == len(sizes) or not is_many_to_many(pieces, len(used), len(sizes)):
        return None

    by_sender = np.split(senders.argsort(kind="stable"), np.cumsum(given)[:-1])
    selections = [
        (sender, Selection(index[at] - old[sender], *np.unique(receivers[at], return_counts=True)))
        for sender, at in zip(used.tolist(), by_sender, strict=True)
    ]
    arrangements = [
        Arrangement(rows.argsort(kind="stable").argsort())
        for rows in np.split(senders, np.cumsum(sizes)[:-1])
    ]
    # Dask leaves a chunk that has one source as numpy's indexing lays it out, which a sum can show.
    starts = buffers.bounds_of(sizes)[:-1]
    is_lone = np.minimum.reduceat(senders, starts) == np.maximum.reduceat(senders, starts)
    lone = [
        (part, int(senders[at]), index[at : at + sizes[part]] - old[senders[at]])
        for part, at in zip(np.flatnonzero(is_lone).tolist(), starts[is_lone], strict=True)
    ]
    others = chunks[:axis] + chunks[axis + 1 :]
    ends = np.cumsum(list(map(len, indexer)))

    def dasks_own() -> Any:
        groups = [group.tolist() for group in np.split(index, ends[:-1])]
        return dasks(chunks, groups, axis, source, name, token)[1]

    layer = Exchanges(pieces * math.prod(map(len, others)), dasks_own)
    for number, block in enumerate(product(*map(enumerate, others))):
        at, shape = [place for place, _ in block], tuple(size for _, size in block)
        inputs = (
            ((source, *at[:axis], sender, *at[axis:]), (selection, axis, shape))
            for sender, selection in selections
        )
        outputs = (
            ((name, *at[:axis], part, *at[axis:]), part, (arrangement, axis, shape))
            for part, arrangement in enumerate(arrangements)
        )
        add_exchange(layer, "shuffle", token, number, cut, inputs, join, outputs)
        for part, sender, rows in lone:
            key = name, *at[:axis], part, *at[axis:]
            origin = TaskRef((source, *at[:axis], sender, *at[axis:]))
            layer[key] = Task(key, getitem, origin, (*(slice(None),) * axis, rows))
    return (*chunks[:axis], tuple(sizes), *chunks[axis + 1 :]), layer


def _new_sizes(groups: list[int], old: tuple[int, ...]) -> list[int]:
    """Pack whole groups into chunks of about the old mean size, just where Dask would."""
    tolerance = dask.config.get("array.chunk-size-tolerance")
    limit = int(sum(old) / len(old) * tolerance)
    sizes = [0]
    for group in groups:
        if sizes[-1] and sizes[-1] + group > limit:
            sizes.append(group)
        else:
            sizes[-1] += group
            if sizes[-1] > limit / tolerance:
                sizes.append(0)
    return sizes if sizes[-1] else sizes[:-1]


def cut(block: Any, selection: Selection, axis: int, shape: tuple[int, ...]) -> Pieces:
    """``shape`` is that of a row: the block's, without the axis."""
    if is_plain(block) and block.shape[:axis] + block.shape[axis + 1 :] == shape:
        rows = np.moveaxis(block, axis, 0)[selection.rows]
        names = np.full(len(selection.parts), block.dtype.str, f"S{_NAME}")
        sections = [
            (buffers.as_bytes(names), np.full(len(names), _NAME)),
            (buffers.as_bytes(rows), selection.counts * math.prod(shape) * block.itemsize),
        ]
        return buffers.interleave(selection.parts, sections)
    before = (slice(None),) * axis
    blobs = [
        bytes(_NAME) + buffers.pickled(getitem(block, (*before, selection.rows[begin:end])))
        for begin, end in pairwise(buffers.bounds_of(selection.counts))
    ]
    return buffers.from_blobs(selection.parts, blobs)


def join(gathered: Gathered, arrangement: Arrangement, axis: int, shape: tuple[int, ...]) -> Any:
    starts = gathered.starts
    names = gathered.data[starts[:, None] + np.arange(_NAME)].view(f"S{_NAME}").reshape(-1)
    if names[0] and (names == names[0]).all():
        sizes = gathered.ends - starts - _NAME
        data = buffers.concatenate_ranges(gathered.data, starts + _NAME, sizes)
        rows = _rows(data, names[0], axis, shape)
        buffers.require_fit(rows.shape[axis] == len(arrangement.order))
        block = rows.take(arrangement.order, axis)
        return block.astype(block.dtype.newbyteorder("="), copy=False)  # as numpy concatenates
    pieces = [
        _rows(blob[_NAME:], name, axis, shape) if name else decode(blob[_NAME:])
        for name, blob in zip(names, buffers.blobs_of(gathered), strict=True)
    ]
    concatenate = concatenate_lookup.dispatch(type(pieces[0]))
    return take_lookup(concatenate(pieces, axis=axis), arrangement.order, axis=axis)


def _rows(data: Any, name: bytes, axis: int, shape: tuple[int, ...]) -> Any:
    return np.moveaxis(np.frombuffer(data, name.decode()).reshape(-1, *shape), 0, axis)
