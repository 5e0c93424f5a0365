"""Keep the functions that save lazy arrays from destroying a file before its successor exists.

Each of them empties its file, and only then builds a graph. So while a client is open they are
wrapped, and run under one of the protections of ``graph.writes.skeletons``. The graph is right
without this. It is the previous file, and what a failure leaves behind, that depend on it.
"""

import contextlib
import inspect
import os
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, Final

import dask.config
from dask.base import is_dask_collection
from fsspec.utils import stringify_path

from tidegraph.client.holding import holding
from tidegraph.graph.recipes.library_hooks import Hooks
from tidegraph.graph.writes import (
    addresses,
    appends,
    durability,
    file_targets,
    skeletons,
    staging,
    zarr_identity,
)

_RASTER_SIDECARS: Final = (".aux.xml", ".ovr", ".msk")

_protected: Final = ContextVar("protected", default=False)  # one saver may call another


def protect_files(wanted: bool) -> None:
    _hooks.activate(wanted)


@contextlib.contextmanager
def _protecting(named: Any, *, lazy: bool, compute: bool, mode: str = "w") -> Iterator[Any]:
    """Gives what to save to, instead of ``named``."""
    path = None if _protected.get() else file_targets.local_path(named)
    if path is not None:
        skeletons.await_writers(path)
    if path is None or not lazy:
        yield named
        return
    with skeletons.flushing(path):
        file_targets.close_handles(path)
    if not skeletons.can_swap(path) or (not compute and staging.has_other_names(path)):
        yield named
    elif compute:
        with skeletons.draft(os.fsdecode(named), appending=mode != "w") as drafted:
            yield drafted
    else:
        with skeletons.displacing(path, appending=mode != "w"):
            try:
                yield named
            finally:
                file_targets.close_handles(path)


def _call(function: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
    token = _protected.set(True)
    try:
        return function(*args, **kwargs)
    finally:
        _protected.reset(token)


def _bind(function: Any, *args: Any, **kwargs: Any) -> inspect.BoundArguments:
    bound = inspect.signature(function).bind(*args, **kwargs)
    bound.apply_defaults()
    return bound


def _expanded(path: Any) -> Any:
    return os.path.expanduser(path) if isinstance(path, str | os.PathLike) else path


def _to_netcdf(original: Any, *args: Any, **kwargs: Any) -> Any:
    bound = _bind(original, *args, **kwargs)
    given = bound.arguments
    data, place, *_ = given
    lazy = is_dask_collection(given[data]) or _has_lazy_nodes(given[data])
    compute = given["compute"] and not given.get("multifile")
    named = _expanded(given[place])
    with _protecting(named, lazy=lazy, compute=compute, mode=given["mode"]) as given[place]:
        return _call(original, *bound.args, **bound.kwargs)


def _has_lazy_nodes(tree: Any) -> bool:
    nodes = tree.subtree if hasattr(type(tree), "subtree") else ()
    return any(is_dask_collection(node.to_dataset()) for node in nodes)


def _save_mfdataset(original: Any, *args: Any, **kwargs: Any) -> Any:
    """xarray would fill the files one after another. Here they are one graph."""
    bound = _bind(original, *args, **kwargs)
    given = bound.arguments
    if not any(map(is_dask_collection, given["datasets"])):
        return original(*args, **kwargs)
    compute, given["compute"] = given["compute"], False
    with contextlib.ExitStack() as stack:
        places: dict[Any, Any] = {}  # several groups may go to one file
        paths = [(file_targets.local_path(p) or p, p) for p in map(_expanded, given["paths"])]
        for path, named in paths:
            if path not in places:
                protection = _protecting(named, lazy=True, compute=compute, mode=given["mode"])
                places[path] = stack.enter_context(protection)
        given["paths"] = [places[path] for path, _ in paths]
        writes = _call(original, *bound.args, **bound.kwargs)
        if not compute:
            return writes
        writes.compute()
        for place in filter(None, map(file_targets.local_path, places.values())):
            file_targets.close_handles(place)
    return None


def _to_hdf5(original: Any, filename: Any, *args: Any, **kwargs: Any) -> Any:
    with _protecting(filename, lazy=True, compute=True, mode="a") as place:
        return _call(original, place, *args, **kwargs)


def _to_raster(original: Any, array: Any, raster_path: Any, *args: Any, **kwargs: Any) -> Any:
    given = _bind(original, array, raster_path, *args, **kwargs).arguments
    lazy = bool(given["lock"]) and is_dask_collection(array._obj)
    # GDAL deletes the old file's sidecars, but is not going to see the old file.
    sidecars = [f"{raster_path}{suffix}" for suffix in _RASTER_SIDECARS] if lazy else []
    stale = {name: os.stat(name) for name in sidecars if os.path.exists(name)}
    with _protecting(raster_path, lazy=lazy, compute=given["compute"]) as place:
        result = _call(original, array, place, *args, **kwargs)
    for name, status in stale.items():
        if os.path.exists(name) and os.stat(name).st_mtime_ns == status.st_mtime_ns:
            os.unlink(name)
    return result


def _to_parquet(original: Any, *args: Any, **kwargs: Any) -> Any:
    """Before there is a graph, it empties the folder or numbers its files after those there."""
    bound = _bind(original, *args, **kwargs)
    given = bound.arguments
    if not (given["append"] or given["overwrite"]):
        return original(*args, **kwargs)
    if given["append"] and callable(names := given["name_function"] or appends.usual_name):
        given["name_function"] = appends.Names(names)
    own = given.get("filesystem")
    path = stringify_path(given["path"])
    address = addresses.of(str(path), None if isinstance(own, str) else own)
    # Other clusters see a claim beside the folder, which lasts when that is removed.
    with holding([address], [address], for_graph=given["compute"]):
        return original(*bound.args, **bound.kwargs)


def _to_zarr(original: Any, *args: Any, **kwargs: Any) -> Any:
    """Before there is a graph, it may empty the store, and it writes whatever is in memory."""
    given = _bind(original, *args, **kwargs).arguments
    data, store = next(iter(given.values())), _expanded(given["store"])
    if store is None or isinstance(store, dict):  # in memory
        return original(*args, **kwargs)
    root = addresses.of(store if isinstance(store, str) else zarr_identity.store_address(store))
    root = "/".join([root, *filter(None, (given["group"] or "").split("/"))])
    is_tree = hasattr(type(data), "subtree")
    in_memory = [
        f"{root}{node.path.rstrip('/') if is_tree else ''}/{name}"
        for node in (data.subtree if is_tree else [data])
        for name, values in node.variables.items()
        if values.chunks is None
    ]
    is_whole = is_tree or given["mode"] == "w" or given.get("append_dim") is not None
    if not is_whole:  # so that regions can be written at once
        with holding(trees=in_memory):
            pass
    for_graph = given["compute"] and is_dask_collection(data)
    beside = [root] * (is_whole and for_graph and not given["group"])
    with holding(beside, [root] * is_whole, for_graph=for_graph):
        result = original(*args, **kwargs)
    if addresses.is_local(root):
        durability.sync_trees(in_memory)
        durability.sync_prepared([root])
    return result


def _delayed_close(original: Any, writes: Any, store: Any) -> Any:
    if type(store).__name__ == "ZarrStore":
        from tidegraph.graph.dask.late_writes import after_arrays  # which imports dask.array

        close = original.__globals__["_finalize_store"]
        if (delayed := after_arrays(close, writes, store)) is not None:
            return delayed
    return original(writes, store)


def _iris_netcdf_save(original: Any, cube: Any, filename: Any, *args: Any, **kwargs: Any) -> Any:
    compute = _bind(original, cube, filename, *args, **kwargs).arguments["compute"]
    # Any coordinate may be lazy too, so every save is taken to be.
    with _protecting(filename, lazy=True, compute=compute) as place:
        return _call(original, cube, place, *args, **kwargs)


def _iris_find_saver(original: Any, filespec: Any) -> Any:
    """Iris may have noted its netCDF saver before that was wrapped."""
    saver = original(filespec)
    module = inspect.getmodule(saver)
    is_netcdf = module is not None and module.__name__ == "iris.fileformats.netcdf.saver"
    return getattr(module, saver.__name__) if is_netcdf else saver


def _iris_scheduler_type(original: Any) -> Any:
    """Iris rejects schedulers that it does not know. The lock that it picks is never used."""
    owner = getattr(dask.config.get("scheduler", None), "__self__", None)
    is_ours = any(kind.__module__.startswith("tidegraph.") for kind in type(owner).__mro__)
    return "threads" if is_ours else original()


_hooks: Final = Hooks(
    {
        "xarray.backends.writers": {
            "to_netcdf": _to_netcdf,
            "_datatree_to_netcdf": _to_netcdf,
            "save_mfdataset": _save_mfdataset,
            "to_zarr": _to_zarr,
            "_datatree_to_zarr": _to_zarr,
        },
        "xarray.backends.api": {"delayed_close_after_writes": _delayed_close},
        "dask.dataframe.dask_expr.io.parquet": {"to_parquet": _to_parquet},
        "dask.array.core": {"to_hdf5": _to_hdf5},
        "rioxarray.raster_array": {"RasterArray.to_raster": _to_raster},
        "iris.io": {"find_saver": _iris_find_saver},
        "iris.fileformats.netcdf.saver": {"save": _iris_netcdf_save},
        "iris.fileformats.netcdf._dask_locks": {
            "get_dask_array_scheduler_type": _iris_scheduler_type
        },
    }
)
