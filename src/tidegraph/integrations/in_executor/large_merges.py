"""Have pandas merge an oversized partition in pieces, with the result that it gives for the whole.

Only two of its steps take much memory: matching the rows, and taking the columns. Those are done
here a piece at a time, into ``scratch`` arrays. The names, dtypes and blocks stay pandas' own work.
"""

import contextlib
from collections.abc import Iterator
from typing import Any, Final

import numpy as np

from tidegraph.library_hooks import Hooks
from tidegraph.values import scratch

PIECE_ROWS = 1 << 18


@contextlib.contextmanager
def in_pieces() -> Iterator[None]:
    _hooks.activate(True)
    try:
        yield
    finally:
        _hooks.active = False


def _match(original: Any, left: Any, right: Any, sort: bool = False, how: str = "inner") -> Any:
    """Pairs of rows are in the order of the left and then the right, unless ``how`` is "right"."""
    sizes = len(left[0]), len(right[0])
    large, first = int(sizes[1] > sizes[0]), int(how == "right")
    if sort or how not in ("inner", ("left", "right")[large]) or sizes[large] <= PIECE_ROWS:
        return original(left, right, sort=sort, how=how)
    step = max(PIECE_ROWS, sizes[1 - large])

    def pieces() -> Iterator[list[Any]]:
        for start in range(0, sizes[large], step):
            keys = [left, right]
            keys[large] = [x[start : start + step] for x in keys[large]]
            found = zip(original(*keys, sort=False, how=how), keys, strict=True)
            rows = [np.arange(len(each[0])) if x is None else x for x, each in found]
            order = np.lexsort((rows[1 - first], rows[first]))
            rows[large] = rows[large] + start
            yield [x[order] for x in rows]

    # Where each row of the first side begins in the result, if the pieces do not come in order.
    counts, total, is_one_to_one = np.zeros(sizes[first] * (first != large), np.intp), 0, True
    for rows in pieces():
        total += len(rows[0])
        is_one_to_one &= bool(np.diff(rows[first]).all())
        if first != large:
            counts += np.bincount(rows[first], minlength=len(counts))
    if how == "inner" and total == sizes[0] and not (is_one_to_one and first == large):
        return original(left, right, sort=sort, how=how)  # which may then have another order
    result, done = [scratch.empty(total, np.intp) for _ in sizes], 0
    starts = np.cumsum(counts) - counts
    for rows in pieces():
        places = np.arange(len(leading := rows[first]))
        if first == large:
            places, done = places + done, done + len(places)
        else:
            places += starts[leading] - leading.searchsorted(leading)
            starts += np.bincount(leading, minlength=len(starts))
        result[0][places], result[1][places] = rows
    return tuple(result)


def _take(original: Any, array: Any, rows: Any, axis: int, *filling: Any, **named: Any) -> Any:
    is_by_columns = array.flags.c_contiguous and axis == array.ndim - 1
    if rows is None or len(rows) <= PIECE_ROWS or not is_by_columns:
        return original(array, rows, axis, *filling, **named)
    # A missing row, which is -1, may widen the dtype. So each piece is given the least one too.
    least = rows.min(keepdims=True)
    first = original(array, least.repeat(2), axis, *filling, **named)
    if first.dtype.hasobject or not first.flags.c_contiguous:
        return original(array, rows, axis, *filling, **named)
    result = scratch.empty((*array.shape[:-1], len(rows)), first.dtype)
    for start in range(0, len(rows), PIECE_ROWS):
        piece = np.append(least, rows[start : start + PIECE_ROWS])
        taken = original(array, piece, axis, *filling, **named)
        result[..., start : start + PIECE_ROWS] = taken[..., 1:]
    return result


_hooks: Final = Hooks(
    {
        "pandas.core.reshape.merge": {"get_join_indexers": _match},
        "pandas.core.array_algos.take": {"_take_nd_ndarray": _take},
    },
    everywhere=False,
)
