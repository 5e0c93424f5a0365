"""The tasks of an overlap, worked out once for each axis and not again for every chunk."""

import operator
from itertools import product
from typing import Any

from dask._task_spec import Task, TaskRef
from dask.array.core import concatenate_shaped

_Piece = tuple[float, int, slice]  # its coordinate in a key, its chunk, and its part of that


def overlap_tasks(layer: Any) -> dict[Any, Any]:
    """Those of an ``ArrayOverlapLayer``, except that a whole chunk is read without an alias."""
    source, cut, joined = layer.name, f"getitem-{layer.token}", f"overlap-{layer.token}"
    axes = [_pieces(len(sizes), layer.axes.get(axis, 0)) for axis, sizes in enumerate(layer.chunks)]
    margins, joins = {}, {}
    for centre, around in zip(product(*map(range, map(len, axes))), product(*axes), strict=True):
        keys = []
        for piece in product(*around):
            place, chunk, index = zip(*piece, strict=True)
            if place == centre:
                keys.append((source, *centre))
            else:
                keys.append(key := (cut, *place))
                margins[key] = Task(key, operator.getitem, TaskRef((source, *chunk)), index)
        joins[joined, *centre] = concatenate_shaped, keys, tuple(map(len, around))
    return {**margins, **joins}


def _pieces(chunks: int, depth: Any) -> list[list[_Piece]]:
    """What each chunk along one axis is made of."""
    before, after = depth if isinstance(depth, tuple) else (depth, depth)
    tail, whole, head = slice(-before, None), slice(None), slice(0, after)
    found: list[list[_Piece]] = [[(chunk, chunk, whole)] for chunk in range(chunks)]
    for chunk in range(1, chunks):
        if before:
            found[chunk].insert(0, (chunk - 0.9, chunk - 1, tail))
        if after:
            found[chunk - 1].append((chunk - 1 + 0.9, chunk, head))
    return found
