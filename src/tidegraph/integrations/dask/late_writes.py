"""What xarray's ``to_zarr(compute=False)`` returns, with its layers left as they are.

xarray would give its arrays to ``dask.delayed``, which makes and optimises every task on the spot.
"""

import uuid
from typing import Any

import dask.array as da
from dask.core import flatten
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph

from tidegraph.integrations.dask.task_spec import List, Task, TaskRef


class DelayedWrites(Delayed):
    """On any scheduler, its graph is optimised as an array's is."""

    __slots__ = ()
    __dask_optimize__ = staticmethod(da.optimize)


def after_arrays(function: Any, arrays: Any, argument: Any) -> Delayed | None:
    """``function(chunks, argument)``, or ``None`` unless it is given one Dask array or several."""
    arrays = list(arrays) if isinstance(arrays, tuple | list) else [arrays]
    if not arrays or not all(isinstance(array, da.Array) for array in arrays):
        return None
    name = f"{function.__name__}-{uuid.uuid4()}"
    keys = flatten([array.__dask_keys__() for array in arrays])  # type: ignore[no-untyped-call]
    task = Task(name, function, List(*map(TaskRef, keys)), argument)
    return DelayedWrites(name, HighLevelGraph.from_collections(name, {name: task}, arrays))  # type: ignore[no-untyped-call]


def after(function: Any, writes: Any, argument: Any) -> Any:
    """``function(result, argument)``."""
    name = f"{function.__name__}-{uuid.uuid4()}"
    task = Task(name, function, TaskRef(writes.key), argument)
    return type(writes)(name, HighLevelGraph.from_collections(name, {name: task}, [writes]))
