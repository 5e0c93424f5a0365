"""Give numbagg's reduction by groups a tile of cells as one series, with labels for each cell.

Its kernel is otherwise called for each cell of a map, steps across the whole chunk, and may
allocate memory each time. Every group still meets the same kernel, and its values in their order.
"""

import math
import re
import sys
from typing import Any, Final

from tidegraph.library_hooks import Hooks

_LEAST_CELLS: Final = 4096
_TILE_VALUES: Final = 64 << 10
_FEWEST_CELLS: Final = 16  # in a tile
_SHORT_SERIES: Final = 48  # a longer one that lies together is as quick by itself
_BY_VALUES_ALONE: Final = re.compile(  # and not by their places, as ``argmax`` is
    r"group_nan(sum|count|mean|max|min|prod|sum_of_squares|var|std|first|last|any|all)"
)


def _reduce(original: Any, reduction: Any, *arguments: Any, **named: Any) -> Any:
    from tidegraph.integrations.in_executor.tiles import tiling  # which imports numpy

    try:
        with tiling.raising():
            return _in_tiles(original, reduction, *arguments, **named)
    except Exception:
        pass  # outside the handler, or the task's own error would be chained to ours
    return original(reduction, *arguments, **named)


def _in_tiles(
    original: Any,
    reduction: Any,
    values: Any,
    labels: Any,
    *,
    axis: int,
    num_labels: int,
    **rest: Any,
) -> Any:
    import numpy as np

    from tidegraph.integrations.in_executor.tiles.tiling import is_usual, require

    require(
        _BY_VALUES_ALONE.fullmatch(reduction.__name__) and is_usual(values) and is_usual(labels)
    )
    require(not sys.modules["numbagg.decorators"]._FASTMATH and labels.dtype == np.int64)
    require(axis in (-1, values.ndim - 1) and labels.shape == values.shape[-1:])
    cells, width = math.prod(values.shape[:-1]), _TILE_VALUES // len(labels)
    require(cells >= _LEAST_CELLS and width >= _FEWEST_CELLS and labels.max() < num_labels)
    series = values.reshape(cells, len(labels), copy=False)
    order: Any = "F" if series.strides[0] < series.strides[1] else "C"
    require(order == "F" or len(labels) <= _SHORT_SERIES)
    whole = None
    for start in range(0, cells, width):
        tile = series[start : start + width]
        if not start or len(tile) < width:
            own = labels + num_labels * np.arange(len(tile))[:, None]
            own = np.where(labels < 0, -1, own).ravel(order)
        size = num_labels * len(tile)
        part = original(reduction, tile.ravel(order), own, num_labels=size, **rest)
        if whole is None:
            whole = np.empty((*values.shape[:-1], num_labels), part.dtype)
        whole.reshape(-1)[start * num_labels :][:size] = part
    return whole


hooks: Final = Hooks({"numbagg.decorators": {"groupndreduce.__call__": _reduce}}, everywhere=False)
