"""The tasks of an overlap, worked out once for each axis and not again for every chunk.

Dask has a task for each face, edge and corner of a chunk: 26 in three dimensions. Here whoever
needs an edge or a corner cuts it from a face, or an edge, that is thin enough to fetch whole.
"""

# mypy: allow-untyped-calls

import functools
import math
import operator
from itertools import product
from typing import Any, Final, NamedTuple

import numpy as np
from dask._task_spec import Task, TaskRef
from dask.array.core import concatenate_shaped

from tidegraph.graph.edges import Edges
from tidegraph.integrations.dask.layers.grid import Cells
from tidegraph.integrations.dask.layers.tables import Table, Tables, crossed

_Ends = tuple[int | None, int | None]  # of a slice, which cannot be hashed
_Parts = tuple[tuple[int, _Ends], ...]  # along one axis: the step to a chunk, and a part of that
_Around = tuple[_Parts, ...]

_WHOLE: Final[_Ends] = None, None
_SPARE: Final = 0.25  # the most that a block may fetch and not use, in chunks


class _Piece(NamedTuple):
    steps: tuple[int, ...]  # to its chunk
    margin: int  # the number of the part of that chunk which is fetched, or 0 for all of it
    region: tuple[slice, ...]  # of the margin, in its chunk
    trim: tuple[slice, ...] | None  # of the piece, in the margin


def overlap_tasks(layer: Any) -> Tables:
    """They give the chunks of an ``ArrayOverlapLayer``."""
    source = Cells(layer.name, shape := tuple(map(len, layer.chunks)))
    depths = [layer.axes.get(axis, 0) for axis in range(len(shape))]
    depths = [tuple(map(int, x if isinstance(x, tuple) else (x, x))) for x in depths]
    sized = list(zip(layer.chunks, depths, strict=True))
    shares = tuple(float(max(depth) / max(1, *sizes)) for sizes, depth in sized)
    variants, parts = zip(*(_parts(len(sizes), *depth) for sizes, depth in sized), strict=True)
    forms, arounds = crossed(variants, list(map(len, parts))), list(product(*parts))
    plans = [_plan(around, shares) for around in arounds]
    pieces = [piece for plan in plans for piece in plan]
    regions = {piece.margin: piece.region for piece in pieces if piece.margin}

    # Every chunk has a cell for each kind of margin, whether or not a neighbour reads it.
    numbers, cells = {margin: at for at, margin in enumerate(regions)}, np.arange(len(source))
    strides = [math.prod(shape[axis + 1 :]) for axis in range(len(shape))]
    edges = Edges.from_counts(np.array(list(map(len, plans))), np.arange(len(pieces)))
    edges = edges.of_each(forms)
    chunks = edges.readers() + (np.array([piece.steps for piece in pieces]) @ strides)[edges.inputs]
    kinds = np.array([numbers.get(piece.margin, -1) for piece in pieces])[edges.inputs]
    cut = chunks * len(regions) + kinds
    margins = Table(
        Cells(f"getitem-{layer.token}", (*shape, len(regions))),
        [source],
        Edges(np.arange(len(source) * len(regions) + 1), cells.repeat(len(regions))),
        np.tile(np.arange(len(regions)), len(source)),
        list(regions.values()),
        _cut,
        listing=np.bincount(cut[kinds >= 0]).nonzero()[0],
    )
    reads = Edges(edges.bounds, np.where(kinds < 0, chunks, len(source) + cut))
    sources = [source, margins.cells] if regions else [source]
    make = functools.partial(_joining, shares)
    joins = Table(Cells(f"overlap-{layer.token}", shape), sources, reads, forms, arounds, make)
    return Tables(margins, joins) if regions else Tables(joins)


def _cut(key: Any, reads: list[Any], region: Any) -> Any:
    return Task(key, operator.getitem, TaskRef(reads[0]), region)


def _joining(shares: tuple[float, ...], _: Any, reads: list[Any], around: _Around) -> Any:
    if len(shares) - shares.count(0) > 1:  # there are corners
        return join, reads, around, shares
    return concatenate_shaped, reads, tuple(map(len, around))


def join(margins: list[Any], around: _Around, shares: tuple[float, ...]) -> Any:
    pairs = zip(margins, _plan(around, shares), strict=True)
    pieces = [margin[piece.trim] if piece.trim else margin for margin, piece in pairs]
    return concatenate_shaped(pieces, tuple(map(len, around)))


def _parts(chunks: int, before: int, after: int) -> tuple[list[int], list[_Parts]]:
    """Along one axis: which way each chunk is made, of a first's, a middle one's and a last's."""
    tail, head = ((-1, (-before, None)),) * bool(before), ((1, (0, after)),) * bool(after)
    ways: dict[_Parts, int] = {}
    few = range(min(chunks, 3))
    made = [(*tail * (at > 0), (0, _WHOLE), *head * (at < few[-1])) for at in few]
    variants = [ways.setdefault(way, len(ways)) for way in made]
    variants[1:2] *= max(1, chunks - 2)
    return variants, list(ways)


@functools.lru_cache(1024)
def _plan(around: _Around, shares: tuple[float, ...]) -> list[_Piece]:
    """``shares`` has the part of a chunk that a face is, for each axis."""
    thinnest = sorted(filter(shares.__getitem__, range(len(shares))), key=shares.__getitem__)
    pieces = []
    for parts in product(*around):
        steps, ends = zip(*parts, strict=True)
        region, trim = [slice(None)] * len(ends), [slice(*own) for own in ends]
        margin, share = 0, 1.0
        for axis in filter(steps.__getitem__, thinnest):
            if not margin or share > _SPARE / 3 ** len(thinnest):
                region[axis], trim[axis] = trim[axis], region[axis]
                margin += steps[axis] % 3 * 3**axis
                share *= shares[axis]
        is_exact = trim == [slice(None)] * len(ends)
        pieces.append(_Piece(steps, margin, tuple(region), None if is_exact else tuple(trim)))
    return pieces
