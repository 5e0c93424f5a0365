"""Bound the memory that partitions take in a serial run, by which ``repartition`` may cut them.

A copy takes slightly other memory than its original. Arrow's bitmap of nulls comes and goes with
a column's history, categories build a table when they are first searched, and objects keep caches.
"""

# mypy: allow-untyped-calls

import sys
from typing import Any, Final

import numpy as np
import pandas as pd
from dask._collections import new_collection
from dask.dataframe.dask_expr._expr import Fused
from dask.dataframe.dask_expr._reductions import TotalMemoryUsageFrame
from dask.dataframe.dask_expr._repartition import RepartitionSize
from dask.dataframe.dask_expr.io.io import BlockwiseIO, FromPandas, FromPandasDivisions

from tidegraph.integrations.dask.bag_ends import cut_by

_BOUNDS: Final = "tidegraph bounds"  # in ``attrs``, so that Dask remembers them with the sizes
_TABLE_BYTES: Final = 48  # the most for a category: 16 for each slot, of which 38% are used
_LEAST_TABLE_BYTES: Final = 256
_FIXED: Final = int, float, bool, bytes, type(None)


def measured_part(frame: Any) -> Any:
    """Dask leaves out steps that it takes to change no size, such as a shuffle."""
    return TotalMemoryUsageFrame(frame, deep=True).simplify().frame


def are_exact(frame: Any) -> bool:
    """Whether each partition is made and measured by one task, so that none of it travels."""
    step = frame.optimize()
    steps = step.exprs if isinstance(step, Fused) else [step]
    sources = [x for x in steps if not x.dependencies()]
    return not step.dependencies() and all(
        isinstance(x, BlockwiseIO) and not isinstance(x, FromPandas | FromPandasDivisions)
        for x in sources
    )


def measure(frame: Any) -> pd.Series:
    """Each partition's size as Dask gives it, with its bounds."""
    chunks = max(step.npartitions for step in frame.walk())
    meta = pd.DataFrame({"own": [0], "least": [0], "most": [0]})
    found = new_collection(frame).map_partitions(_sizes, chunks, meta=meta).compute()
    sizes = pd.Series(found.own.to_numpy())
    sizes.attrs[_BOUNDS] = tuple(found.least.tolist()), tuple(found.most.tolist())
    return sizes


def possible_cuts(optimized: Any) -> dict[tuple[Any, ...], int]:
    """With how many partitions each gives. Any sizes between two that agree give the same cut."""
    repartition = next(optimized.find_operations(RepartitionSize))
    bounds = repartition._mem_usage.attrs.get(_BOUNDS, ())
    return {cut: len(cut[1]) for cut in (cut_by(sizes, repartition._size) for sizes in bounds)}


def _sizes(partition: Any, chunks: int) -> pd.DataFrame:
    """``chunks`` is how many pieces a column can have been joined from."""
    own = int(np.sum(partition.memory_usage(deep=True)))
    columns = [x for _, x in partition.items()] if partition.ndim == 2 else [partition]
    index = partition.index
    levels = index.levels if isinstance(index, pd.MultiIndex) else [index]
    less, more = np.sum([_leeway(x, chunks) for x in (*columns, *levels)], axis=0)
    tables = sum(map(_table_bytes, levels)) if isinstance(index, pd.MultiIndex) else 0
    least, most = max(own - less - tables, 0), own + more + tables
    return pd.DataFrame({"own": [own], "least": [least], "most": [most]})


def _leeway(column: Any, chunks: int) -> tuple[int, int]:
    """How much less the original may take, and how much more."""
    if isinstance(column.dtype, pd.CategoricalDtype):
        less, more = _leeway(categories := column.dtype.categories, 1)
        own = categories._engine.sizeof(deep=True)
        return less + own, more + _table_bytes(categories) - own
    if (whole := getattr(column.array, "_pa_array", None)) is not None:
        own = sum(len(chunk) // 8 for chunk in whole.chunks if chunk.buffers()[0] is not None)
        most = len(whole) // 8 + 2 * min(len(whole), chunks + whole.num_chunks)
        if whole.type.num_fields:  # whose children have bitmaps too, for a bit in each value
            return whole.nbytes // 2 + most, whole.nbytes + most
        return own + 2 * whole.num_chunks, most - own
    if column.dtype == object:
        is_fixed = [type(x) in _FIXED or (type(x) is str and x.isascii()) for x in column]
        loose = sum(map(sys.getsizeof, column[np.logical_not(is_fixed)]))
        return loose, 4 * loose
    return 0, 0


def _table_bytes(labels: Any) -> int:
    return _LEAST_TABLE_BYTES + _TABLE_BYTES * len(labels)
