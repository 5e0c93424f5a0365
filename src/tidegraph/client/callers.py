"""Finish the call that a job's error cut short, or say that nobody can.

The error has ended every function between the client and whoever caught it. A retry stands for
them all, so each must be one whose remaining work is known and done here, or have none left.
"""

import dis
import inspect
import itertools
from collections.abc import Callable
from types import FrameType
from typing import Any, Final

from tidegraph.errors import CannotRetry

_TO_NUMPY: Final = {"values", "to_numpy"}
_LOADERS: Final = {  # of Dask and xarray, whose remaining work is ``_shaped``
    *("compute", "load", "persist", *_TO_NUMPY),
    *("__array__", "__len__", "_as_array_or_item", "_persist_inplace", "to_duck_array"),
}
_WRITERS: Final = {  # likewise, which write nothing after their graph
    *("store", "to_zarr", "_datatree_to_zarr", "to_npy_stack", "to_textfiles", "to_avro"),
    *("to_parquet", "to_csv", "to_json", "to_orc", "to_hdf", "to_sql"),
    *("to_netcdf", "_datatree_to_netcdf", "save_mfdataset", "to_hdf5"),
}
_IN_WRITERS: Final = {"compute", "persist", "compute_as_if_collection", "sync"}
_CARRIERS: Final = {  # modules that only hand on a value or an error
    *(f"tidegraph.client.{name}" for name in ("client", "current", "retrying", "file_savers")),
    *("tidegraph.graph.writes.interrupts", "tidegraph.graph.recipes.library_hooks"),
    *(
        "tidegraph.graph.writes.zarr_shards",
        "concurrent.futures.thread",
        "concurrent.futures._base",
    ),
}
_SUSPENDING: Final = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR


def rest_of_call(method: FrameType, error: BaseException, *, writes: bool) -> Callable[[Any], Any]:
    """What it gives is applied to the value of the client's own ``method``."""
    callers = _callers(method, error)
    ended = [frame for frame in list(callers)[:-1] if _module(frame) not in _CARRIERS]
    frames = list(filter(_is_librarys, ended))
    if all(frame in frames or _only_returns(frame, callers[frame]) for frame in ended):
        if not frames:
            return lambda value: value
        if _is_load(frames, method) and _is_called_for_itself(frames[-1], list(callers)):
            return lambda value: _shaped(frames, frames[0].f_locals["repack"](value))
        if writes and _is_write(frames):
            return lambda _: None
    raise CannotRetry(
        f"the job that failed was only one step of {ended[-1].f_code.co_qualname}, which cannot be "
        "resumed. Make that call again. To keep its finished work, persist its input first"
    )


def _callers(method: FrameType, error: BaseException) -> dict[FrameType, int]:
    """From the method out to the catcher, or to a script's or cell's top level, with their places.

    Unlike the stack, the traceback follows an error from one thread to another.
    """
    passed, entry = [], error.__traceback__
    while entry is not None and entry.tb_frame is not method:
        passed.append(entry)
        entry = entry.tb_next
    if entry is None:
        raise CannotRetry("the error has lost its traceback, which tells what call it ended")
    callers: dict[FrameType, int] = {}
    for entry in reversed(passed):
        callers.setdefault(frame := entry.tb_frame, entry.tb_lasti)
        if _module(frame) == "__main__" and not frame.f_code.co_flags & inspect.CO_OPTIMIZED:
            break
    return callers


def _module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def _is_librarys(frame: FrameType) -> bool:
    """A decorator's frame is judged as anybody's is."""
    is_known = _module(frame).startswith(("dask.", "xarray."))
    return is_known and frame.f_code.co_name not in ("wrapper", "inner")


def _only_returns(frame: FrameType, place: int) -> bool:
    """Whether the call at this place was the function's last act, and its value went on as it was.

    Generators and special methods return to compiled code, which has no frame to judge it by.
    """
    code = frame.f_code
    if code.co_flags & _SUSPENDING or (code.co_name.endswith("__") and code.co_name != "__call__"):
        return False
    later = (step for step in dis.get_instructions(code) if step.offset > place)
    match [(step.opname, step.argval) for step in itertools.islice(later, 3)]:
        case [("RETURN_VALUE", _), *_] | [("POP_TOP", _), ("RETURN_CONST", None), *_]:
            return True
        case [("POP_TOP", _), ("LOAD_CONST", None), ("RETURN_VALUE", _)]:
            return True
        case [("STORE_FAST", stored), ("LOAD_FAST", loaded), ("RETURN_VALUE", _)]:
            return bool(stored == loaded)
    return False


def _is_load(frames: list[FrameType], method: FrameType) -> bool:
    names = [frame.f_code.co_name for frame in frames]
    asked = "get" if names[0] == "compute" else names[0]
    return {*names} <= _LOADERS and method.f_code.co_name == asked


def _is_called_for_itself(outer: FrameType, callers: list[FrameType]) -> bool:
    """Compiled code asks for an array or a length, and goes on to convert or to write it."""
    if (name := outer.f_code.co_name) == "__len__":
        return "len" in callers[callers.index(outer) + 1].f_code.co_names
    return not name.startswith("_")


def _is_write(frames: list[FrameType]) -> bool:
    names = [frame.f_code.co_name for frame in frames]
    # Older trees are written a node at a time.
    is_part = {"DataTree.to_zarr", "Dataset.to_zarr"} <= {x.f_code.co_qualname for x in frames}
    return names[-1] in _WRITERS and {*names} <= _WRITERS | _IN_WRITERS and not is_part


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
