"""Finish the call of Dask's or xarray's that a job's error cut short, or say that nobody can.

A retry gives what the client would have given the library, which had yet to shape that. Or the job
was only a first step, as when a writer needs divisions, and the write would be left out unnoticed.
"""

import itertools
from collections.abc import Callable
from types import FrameType
from typing import Any, Final

from tidegraph.errors import CannotRetry

_LOADERS: Final = {"compute", "load", "persist"}
_TO_NUMPY: Final = {"__array__", "values", "to_numpy"}
_BETWEEN: Final = {"__len__", "_as_array_or_item", "_persist_inplace", "to_duck_array"}


def rest_of_call(
    stack: list[FrameType], error: BaseException, *, writes: bool
) -> Callable[[Any], Any]:
    """``stack`` begins at the client's own method. What it gives is applied to that one's value."""
    catcher = error.__traceback__.tb_frame if error.__traceback__ else None
    left = itertools.takewhile(lambda frame: frame is not catcher, stack)
    frames = [frame for frame in left if _is_librarys(frame)]
    if not frames:
        return lambda value: value
    names, outer = [frame.f_code.co_name for frame in frames], frames[-1]
    asked = "get" if names[0] == "compute" else names[0]
    if {*names} <= _LOADERS | _TO_NUMPY | _BETWEEN and stack[0].f_code.co_name == asked:
        return lambda value: _shaped(frames, frames[0].f_locals["repack"](value))
    # Older trees are written a node at a time.
    is_part = {"DataTree.to_zarr", "Dataset.to_zarr"} <= {x.f_code.co_qualname for x in frames}
    if writes and names[-1].startswith(("to_", "store", "save_")) and not is_part:
        return lambda _: None
    raise CannotRetry(
        f"the job that failed was only one step of {outer.f_code.co_qualname}, which cannot be "
        "resumed. Make that call again. To keep its finished work, persist its input first"
    )


def _is_librarys(frame: FrameType) -> bool:
    """A decorator's own frame tells nothing."""
    module = str(frame.f_globals.get("__name__"))
    is_known = module.startswith(("dask.", "xarray.", "tidegraph.client.datasets"))
    return is_known and frame.f_code.co_name not in ("wrapper", "inner")


def _shaped(frames: list[FrameType], values: tuple[Any, ...]) -> Any:
    """The first frame is ``dask.compute`` or ``dask.persist``, which would give these."""
    outer, name = frames[-1], frames[-1].f_code.co_name
    if len(frames) == 1:
        return values
    if name in _TO_NUMPY:
        import numpy

        return numpy.asarray(values[0])
    if outer.f_globals["__name__"].startswith("dask."):
        return values[0]
    by_lazy = dict(zip(map(id, frames[0].f_locals["args"]), values, strict=True))
    data = outer.f_locals["self"]
    data = data if name == "load" else data.copy(deep=False)
    for variable in _variables(data):
        if variable.chunks is not None and id(variable.data) in by_lazy:
            variable.data = by_lazy[id(variable.data)]
    return data if name == "persist" else data.load()


def _variables(data: Any) -> list[Any]:
    if hasattr(type(data), "subtree"):
        return [variable for node in data.subtree for variable in node.variables.values()]
    if hasattr(type(data), "variable"):
        return [data.variable, *data.coords.variables.values()]
    return list(data.variables.values()) if hasattr(type(data), "variables") else [data]
