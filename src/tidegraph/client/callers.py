"""Finish the call that a job's error cut short, or say that nobody can.

The error has ended every function between the client and whoever caught it. A retry stands for
them all, so each must be one whose remaining work is known and done here, or have none left.
"""

import inspect
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any, Final

from tidegraph.client import call_sites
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
    *("tidegraph.client.writing", "tidegraph.integrations.in_client.partition_ends"),
    *("tidegraph.writes.interrupts", "tidegraph.library_hooks"),
    *(
        "tidegraph.integrations.safeguards.checks",
        "tidegraph.integrations.writers.zarr.zarr_shards",
        "concurrent.futures.thread",
        "concurrent.futures._base",
    ),
}
_SHELLS: Final = ("IPython", "ipykernel", "code", "_pyrepl")


def rest_of_call(method: FrameType, error: BaseException, *, writes: bool) -> Callable[[Any], Any]:
    """What it gives is applied to the value of the client's own ``method``."""
    callers = _callers(method, error)
    ended = [frame for frame in list(callers)[:-1] if _module(frame) not in _CARRIERS]
    frames = list(filter(_is_librarys, ended))
    if _are_direct(callers, method) and all(
        frame in frames or call_sites.only_returns(frame, callers[frame]) for frame in ended
    ):
        if not frames:
            return lambda value: value
        if _is_load(frames, method):
            return lambda value: _shaped(frames, frames[0].f_locals["repack"](value))
        if writes and _is_write(frames):
            return lambda _: None
    step = ended[-1].f_code.co_qualname if ended else method.f_code.co_name
    raise CannotRetry(
        f"the job that failed was only one step of {step} or what called it, which cannot be "
        "resumed. Make that call again. To keep its finished work, persist its input first"
    )


def _callers(method: FrameType, error: BaseException) -> dict[FrameType, int]:
    """From the method out to the catcher, or to the cell that a shell ran, with their places.

    Unlike the stack, the traceback follows an error from one thread to another.
    """
    passed, entry = [], error.__traceback__
    while entry is not None and entry.tb_frame is not method:
        passed.append(entry)
        entry = entry.tb_next
    if entry is None:
        raise CannotRetry("the error has lost its traceback, which tells what call it ended")
    callers: dict[FrameType, int] = {}
    catcher = _module(passed[0].tb_frame if passed else method).partition(".")[0]
    is_shown = catcher in _SHELLS or error is getattr(sys, "last_value", None)
    for entry in reversed(passed):
        callers.setdefault(frame := entry.tb_frame, entry.tb_lasti)
        is_top = _module(frame) == "__main__" and not frame.f_code.co_flags & inspect.CO_OPTIMIZED
        if is_shown and is_top:
            break
    return callers


def _are_direct(callers: dict[FrameType, int], method: FrameType) -> bool:
    called = {method.f_code.co_name}
    for frame, place in callers.items():
        is_known = _module(frame) in _CARRIERS or _is_librarys(frame)
        if not (is_known or call_sites.is_direct(frame, place, called)):
            return False
        called.add(frame.f_code.co_name)
    return True


def _module(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__"))


def _is_librarys(frame: FrameType) -> bool:
    """A decorator's frame is judged as anybody's is."""
    is_known = _module(frame).startswith(("dask.", "xarray."))
    return is_known and frame.f_code.co_name not in ("wrapper", "inner")


def _is_load(frames: list[FrameType], method: FrameType) -> bool:
    names = [frame.f_code.co_name for frame in frames]
    asked = "get" if names[0] == "compute" else names[0]
    return {*names} <= _LOADERS and names[-1] != "__array__" and method.f_code.co_name == asked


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
