"""Cut a dataframe into the pieces of a shuffle, and join such pieces.

A piece begins with four numbers: its rows, its depth (see ``_depths``), its frame's layout, and the
length of its schema, which comes next. The schema is left out if it is the one that the collection
promised. Then come the block that each column is in, and the sections of the index and of each
column (see ``columns``). A frame that has no such form is pickled instead.
"""

# mypy: allow-untyped-calls

import operator
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import groupby
from typing import Any, Final, NamedTuple

import numpy as np
import pandas as pd
from dask.dataframe.dispatch import concat

from tidegraph.graph.exchange.pieces import Gathered, Pieces
from tidegraph.graph.rewrites import buffers, columns
from tidegraph.graph.rewrites.buffers import Bytes, Offsets
from tidegraph.graph.rewrites.stages import Stages
from tidegraph.values import arrow_tokens, hot_keys, scratch
from tidegraph.values.codec import decode

TARGETS: Final = "_partitions"  # the column in which Dask has put each row's output

_HEADER: Final = 16
_PICKLED: Final = -1  # in place of a schema's length
_BY_COLUMNS, _BY_ROWS, _ONE_ROW = range(3)  # layouts
_HOT_ROWS, _HOT_FACTOR = 10_000, 3  # of one split for one output, and as a multiple of its share
_SAMPLE_ROWS: Final = 200


@dataclass(frozen=True, eq=False)
class Plan:
    partitions: int
    wanted: Offsets  # ascending
    schema: bytes
    keeps_index: bool
    numbered_together: int  # otherwise it counts from 0 through the pieces of this many inputs
    imitated: Stages | None = None  # if this one exchange stands for them all
    digit: tuple[int, int] | None = None  # if it is one stage: a modulus, and the digit's unit
    keys: tuple[Any, ...] = ()  # the columns whose hash chooses a row's output, if any do


class _Joined(NamedTuple):
    """Some consecutive pieces."""

    sender: int  # of the first
    depth: int  # the greatest
    frame: Any


def has_arrow_numbers(frame: Any) -> bool:
    return any(map(columns.is_arrow_number, frame.dtypes))


def must_keep_tokens(frame: Any) -> bool:
    """Then its pieces must be slices of what Dask's would be: see ``arrow_tokens``."""
    is_asked = arrow_tokens.are_kept.get()
    return is_asked and any(map(columns.is_arrow, [*frame.dtypes, frame.index.dtype]))


def schema_of(frame: Any, keeps_index: bool, is_final: bool = True) -> bytes:
    labels, dtypes = frame.columns, list(map(columns.describe, frame.dtypes))
    if type(labels) is pd.Index:
        labels = labels.tolist(), columns.describe(labels.dtype), labels.name
    index = (columns.describe(frame.index.dtype), frame.index.name) if keeps_index else None
    return buffers.pickled((labels, index, dtypes, _constant(frame, is_final)))


def _constant(frame: Any, is_final: bool) -> int | None:
    """The place of the targets, if a piece has only one, as it does on its way to its output."""
    place = frame.columns.get_loc(TARGETS)
    return place if is_final and type(place) is int else None


def cut(frame: Any, plan: Plan, is_first: bool) -> Pieces:
    """The first input has a piece for every output, so that an empty one has its columns."""
    if plan.imitated and has_arrow_numbers(frame):
        raise TypeError("a partition to shuffle has a pyarrow dtype, which its `meta` must declare")
    targets = frame[TARGETS].to_numpy()
    if plan.digit:
        targets = targets.astype(np.int64) % plan.digit[0] // plan.digit[1] % plan.partitions
    elif len(targets) and not 0 <= targets.min() <= targets.max() < plan.partitions:
        raise ValueError(f"a shuffle's {TARGETS!r} must be the numbers of its outputs")
    targets = targets.astype(np.min_scalar_type(plan.partitions))  # which numpy sorts by radix
    sizes = np.bincount(targets, minlength=plan.partitions)
    depths = _depths(sizes, plan)
    is_sent = (depths > 0) | is_first
    parts = plan.wanted[is_sent]
    if not len(parts):
        return buffers.from_blobs(parts, [])
    fields = np.broadcast_arrays(sizes[parts], depths[is_sent], _layout(frame), _PICKLED)
    headers = np.stack(fields, 1).astype(np.int32)
    order = targets.argsort(kind="stable")
    if plan.keys and sizes.max() >= max(_HOT_ROWS, _HOT_FACTOR * len(frame) / plan.partitions):
        _report_hot_key(frame, plan.keys, order[sizes[: sizes.argmax()].sum() :][: sizes.max()])
    sections = _sections(frame, order, sizes, parts, plan)
    if sections is None:
        blobs = _pickles(frame.take(order), parts, buffers.bounds_of(sizes), plan)
        return buffers.from_blobs(parts, list(map(operator.add, map(bytes, headers), blobs)))
    schema = schema_of(frame, plan.keeps_index, plan.digit is None)
    schema = b"" if schema == plan.schema else schema
    headers[:, 3] = len(schema)
    heads = buffers.as_bytes(headers), np.full(len(parts), _HEADER)
    schemas = np.frombuffer(schema * len(parts), np.uint8), np.full(len(parts), len(schema))
    return buffers.interleave(parts, [heads, schemas, *sections])


def _report_hot_key(frame: Any, keys: tuple[Any, ...], rows: Offsets) -> None:
    """The commonest in a sample of these rows, for the error if their merge runs out of memory."""
    sample = frame[list(keys)].take(rows[:: len(rows) // _SAMPLE_ROWS + 1])
    shares = sample.astype(object).map(str).value_counts(normalize=True, dropna=False)
    key = ", ".join(f"{name}={x:.50}" for name, x in zip(keys, shares.index[0], strict=True))
    if shares.iloc[0] > 1 / _HOT_FACTOR:
        hot_keys.report(key, int(shares.iloc[0] * len(rows)))


def _depths(sizes: Offsets, plan: Plan) -> Offsets:
    """For how many of Dask's stages some row of this input would keep to each output's route.

    That long, it has a say in the output's dtypes: it may turn integers into floats, or add its
    categories. So it sends a piece, even if that has no rows.
    """
    if plan.imitated is None:
        return (sizes[plan.wanted] > 0).astype(np.int64)
    ours, theirs = (x % plan.imitated.inputs for x in (np.flatnonzero(sizes), plan.wanted))
    depths: Offsets = np.sum([np.isin(theirs % n, ours % n) for n in plan.imitated.reaches], 0)
    return depths


def _sections(
    frame: Any, order: Offsets, sizes: Offsets, parts: Offsets, plan: Plan
) -> list[columns.Section] | None:
    if type(frame) is not pd.DataFrame or frame.attrs or not frame.flags.allows_duplicate_labels:
        return None
    if _layout(frame) != _BY_COLUMNS or must_keep_tokens(frame):
        return None
    sent = [column for _, column in frame.items()]
    if plan.keeps_index:
        if _would_be_lost(frame.index, order):
            return None
        sent.insert(0, frame.index)
    # Pandas leaves rows that are in order as they are, and a section would join their chunks.
    if any(map(columns.has_chunks, sent)) and (order[1:] > order[:-1]).all():
        return None
    counts = sizes[parts]
    if counts.sum() < len(order):
        order = order[np.isin(np.arange(len(sizes)), parts).repeat(sizes)]
    blocks = frame._mgr.blknos.astype(np.min_scalar_type(frame.shape[1]))
    found = [(buffers.as_bytes(np.tile(blocks, len(parts))), np.full(len(parts), blocks.nbytes))]
    constant = _constant(frame, plan.digit is None)
    for place, column in enumerate(sent, -plan.keeps_index):
        if place == constant:
            found += columns.constant_sections(parts.astype(column.dtype))
        elif more := columns.sections(column, order, counts):
            found += more
        else:
            return None
    return found


def _layout(frame: Any) -> int:
    """Dask keeps a block that is laid out row by row so, and its sums then have other last bits."""
    blocks = [block.values for block in frame._mgr.blocks]
    wide = [np.abs(b.strides) for b in blocks if type(b) is np.ndarray and len(b) > 1]
    if wide and len(frame) == 1:
        return _ONE_ROW
    return _BY_ROWS if any(across < down for across, down in wide) else _BY_COLUMNS


def _would_be_lost(index: Any, order: Offsets) -> bool:
    """Whether an index has levels, or is regular in this order. Then pieces are usually few."""
    if isinstance(index, pd.RangeIndex | pd.DatetimeIndex | pd.TimedeltaIndex):
        taken = index.take(order)
        return type(taken) is pd.RangeIndex or getattr(taken, "freq", None) is not None
    return isinstance(index, pd.MultiIndex) or getattr(index, "freq", None) is not None


def _pickles(frame: Any, parts: Offsets, bounds: Offsets, plan: Plan) -> list[bytes]:
    edges = zip(bounds[parts].tolist(), bounds[parts + 1].tolist(), strict=True)
    if plan.keeps_index:  # even an empty range shows where it was
        return [buffers.pickled(frame.iloc[begin:end]) for begin, end in edges]
    frame = frame.reset_index(drop=True)
    empty = buffers.pickled(frame.iloc[:0])
    stages = plan.imitated if _layout(frame) != _BY_COLUMNS else None

    def piece(part: int, begin: int, end: int) -> bytes:
        if stages and end - begin < 2:
            return buffers.pickled(frame.take(_nearest_rows(part, bounds, stages)))
        return buffers.pickled(frame.iloc[begin:end]) if begin < end else empty

    return [piece(part, *ends) for part, ends in zip(parts.tolist(), edges, strict=True)]


def _nearest_rows(part: int, bounds: Offsets, stages: Stages) -> Offsets:
    """It takes two rows to show a layout. These stay longest on the route, and then are dropped."""
    present = np.flatnonzero(np.diff(bounds))
    nearest = present[np.argsort(-stages.together(present, part) - (present == part))[:2]]
    return np.concatenate([np.arange(*bounds[target : target + 2])[:2] for target in nearest])[:2]


def join(gathered: Gathered, plan: Plan, part: int) -> Any:
    headers = gathered.data[gathered.starts[:, None] + np.arange(_HEADER)].view(np.int32)
    headers = headers.astype(np.int64)
    counts = headers[:, 0]
    _require_known_layout(*headers.T[:3])
    reaches = plan.imitated.reaches if plan.imitated else [int(gathered.splits[-1]) + 1]
    found = list(_read(gathered, headers, plan.schema, reaches[0]))
    for depth, reach in enumerate(reaches, 1):
        if plan.imitated and sum(len(joined.frame) for joined in found) > counts.sum():
            found = [_still_together(joined, plan.imitated, part, depth) for joined in found]
        found = list(_concatenate(found, depth, reach))
    frame, has_rows = found[0].frame, counts > 0
    if len(frame) > counts.sum():
        frame = frame.take(np.flatnonzero(frame[TARGETS] == part))
    if not plan.keeps_index:
        groups_of_rows = gathered.splits[has_rows] // plan.numbered_together
        frame.index = _numbering(groups_of_rows, counts[has_rows])
    return frame


def _require_known_layout(counts: Offsets, depths: Offsets, layouts: Offsets) -> None:
    """Where layouts meet, numpy chooses columns, but only if two rows of a piece show it that."""
    by_rows, by_columns = ((layouts == kind) & (depths > 0) for kind in (_BY_ROWS, _BY_COLUMNS))
    if by_rows.any() and by_columns.any() and counts[by_columns].max() < 2 <= counts.sum():
        raise ValueError(
            "some partitions to shuffle are laid out in memory by rows and some by columns, so "
            "sums might differ from a serial run's. First lay them all out by columns, with "
            "`map_partitions(lambda part: pd.DataFrame(dict(part)))`"
        )


def _read(gathered: Gathered, headers: Offsets, usual: bytes, reach: int) -> Iterator[_Joined]:
    """Neighbours with one schema become one frame, if Dask would not join them to others first."""
    data, starts = gathered.data, gathered.starts + _HEADER
    counts, depths, _, lengths = headers.T
    schemas: list[bytes | None] = [usual] * len(starts)
    for k in np.flatnonzero(lengths).tolist():
        schemas[k] = None if lengths[k] == _PICKLED else data[starts[k] :][: lengths[k]].tobytes()
    # With one schema throughout, it makes no difference which are joined first.
    groups = gathered.splits // reach * (len(set(schemas)) > 1)
    begin = 0
    for (schema, _), alike in groupby(zip(schemas, groups.tolist(), strict=True)):
        run = np.arange(begin, begin := begin + len(list(alike)))
        if schema is None:
            for k in run.tolist():
                frame = decode(data[starts[k] : gathered.ends[k]].tobytes())
                yield _Joined(gathered.splits[k], depths[k], frame)
        else:
            sender, depth = gathered.splits[run[0]], depths[run].max()
            run = run[counts[run] > 0] if counts[run].any() else run[:1]
            bounds = starts[run] + lengths[run], gathered.ends[run]
            frame = _assemble(decode(schema), data, *bounds, counts[run])
            yield _Joined(sender, depth, frame)


def _still_together(joined: _Joined, stages: Stages, part: int, depth: int) -> _Joined:
    """Without those of ``_nearest_rows`` that have left the route by this stage."""
    stays = stages.together(joined.frame[TARGETS], part) >= depth
    return joined._replace(frame=joined.frame.take(np.flatnonzero(stays)))


def _concatenate(found: list[_Joined], depth: int, reach: int) -> Iterator[_Joined]:
    """One of Dask's stages. It leaves out empty pieces, and keeps the first if all are empty."""
    for _, neighbours in groupby(found, lambda joined: joined.sender // reach):
        group = list(neighbours)
        frames = [joined.frame for joined in group if joined.depth >= depth] or [group[0].frame]
        greatest = max(joined.depth for joined in group)
        yield _Joined(group[0].sender, greatest, concat(frames, uniform=True))


def _assemble(schema: Any, data: Bytes, starts: Offsets, ends: Offsets, counts: Offsets) -> Any:
    """One frame from pieces of one schema, whose sections lie from ``starts`` to ``ends``."""

    def read(sizes: Offsets) -> Bytes:
        nonlocal starts
        starts = starts + sizes
        buffers.require_fit((starts <= ends).all())
        return buffers.concatenate_ranges(data, starts - sizes, sizes)

    labels, described, dtypes, constant = schema
    number = np.min_scalar_type(len(dtypes))
    blocks = read(np.full(len(counts), number.itemsize * len(dtypes))).view(number)
    if described is None:
        index = pd.RangeIndex(counts.sum())
    else:
        values = columns.assemble(described[0], counts, read)
        index = pd.Index(values, values.dtype, name=described[1], copy=False)
    arrays = {
        place: (columns.assemble_constant if place == constant else columns.assemble)(
            dtype, counts, read
        )
        for place, dtype in enumerate(dtypes)
    }
    buffers.require_fit((starts == ends).all())
    frame = _in_blocks(pd.DataFrame(arrays, index, copy=False), blocks.reshape(len(counts), -1))
    if type(labels) is tuple:
        labels = pd.Index(labels[0], labels[1], name=labels[2], tupleize_cols=False)
    frame.columns = labels
    return frame


def _in_blocks(frame: Any, numbers: Any) -> Any:
    """With the blocks that pandas would make of pieces with these, on which its token depends.

    One piece keeps its own. Of several, only neighbouring columns stay together.
    """
    if len(numbers) == 1:
        groups = [np.flatnonzero(numbers[0] == number) for number in np.unique(numbers[0])]
    else:
        edges = np.flatnonzero((numbers[:, 1:] != numbers[:, :-1]).any(0)) + 1
        groups = np.split(np.arange(numbers.shape[1]), edges)
    singles = {int(block.mgr_locs.as_array[0]): block for block in frame._mgr.blocks}
    blocks = []
    for places in groups:
        members = [singles[place] for place in places.tolist()]
        block, parts = members[0], [member.values for member in members]
        if len(members) > 1:
            join = getattr(block.values, "_concat_same_type", scratch.concatenate)
            block = block.make_block(join(parts), type(block.mgr_locs)(places))
        blocks.append(block)
    manager = type(frame._mgr)(tuple(blocks), frame._mgr.axes, verify_integrity=False)
    return frame._constructor_from_mgr(manager, manager.axes)


def _numbering(groups: Offsets, counts: Offsets) -> Any:
    """An index that counts from 0 through the pieces of each group."""
    edges = buffers.bounds_of(counts)
    if not len(groups) or groups[0] == groups[-1]:
        return pd.RangeIndex(edges[-1])
    numbers = np.arange(edges[-1])
    numbers -= np.repeat(edges[groups.searchsorted(groups)], counts)
    return pd.Index(numbers, copy=False)
