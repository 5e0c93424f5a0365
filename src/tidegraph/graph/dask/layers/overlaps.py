"""The tasks of an overlap, worked out once for each axis and not again for every chunk.

Dask has a task for each face, edge and corner of a chunk: 26 in three dimensions. Here whoever
needs an edge or a corner cuts it from a face, or an edge, that is thin enough to fetch whole.
"""

# mypy: allow-untyped-calls

import functools
import operator
from itertools import product
from typing import Any, Final, NamedTuple

from dask._task_spec import Task, TaskRef
from dask.array.core import concatenate_shaped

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


def overlap_tasks(layer: Any) -> dict[Any, Any]:
    """They give the chunks of an ``ArrayOverlapLayer``."""
    source, cut, joined = layer.name, f"getitem-{layer.token}", f"overlap-{layer.token}"
    depths = [layer.axes.get(axis, 0) for axis in range(len(layer.chunks))]
    depths = [tuple(map(int, x if isinstance(x, tuple) else (x, x))) for x in depths]
    sized = list(zip(layer.chunks, depths, strict=True))
    axes = [_parts(len(sizes), *depth) for sizes, depth in sized]
    shares = tuple(float(max(depth) / max(1, *sizes)) for sizes, depth in sized)
    has_corners = len(shares) - shares.count(0) > 1
    margins: dict[Any, Any] = {}
    joins: dict[Any, Any] = {}
    for centre, around in zip(product(*map(range, map(len, axes))), product(*axes), strict=True):
        keys = []
        for steps, margin, region, _ in _plan(around, shares):
            if not margin:
                keys.append((source, *centre))
                continue
            keys.append(key := (cut, *map(operator.add, centre, steps), margin))
            if key not in margins:
                margins[key] = Task(key, operator.getitem, TaskRef((source, *key[1:-1])), region)
        if has_corners:
            joins[joined, *centre] = join, keys, around, shares
        else:
            joins[joined, *centre] = concatenate_shaped, keys, tuple(map(len, around))
    return {**margins, **joins}


def join(margins: list[Any], around: _Around, shares: tuple[float, ...]) -> Any:
    pairs = zip(margins, _plan(around, shares), strict=True)
    pieces = [margin[piece.trim] if piece.trim else margin for margin, piece in pairs]
    return concatenate_shaped(pieces, tuple(map(len, around)))


def _parts(chunks: int, before: int, after: int) -> list[_Parts]:
    """What each chunk along one axis is made of."""
    tail, head = ((-1, (-before, None)),) * bool(before), ((1, (0, after)),) * bool(after)
    return [(*tail * (at > 0), (0, _WHOLE), *head * (at < chunks - 1)) for at in range(chunks)]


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
