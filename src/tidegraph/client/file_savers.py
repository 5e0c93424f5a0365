"""Keep the functions that save lazy arrays from destroying a file before its successor exists.

Each of them empties its file, and only then builds a graph. So while a client is open they are
wrapped, and run under one of the protections of ``writes.skeletons``. The graph is right
without this. It is the previous file, and what a failure leaves behind, that depend on it.
"""

import asyncio
import contextlib
import inspect
import os
import sys
import time
import types
import uuid
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from functools import partial
from typing import Any, Final, NamedTuple

import dask.config
from dask.base import is_dask_collection
from fsspec.core import url_to_fs
from fsspec.utils import stringify_path

from tidegraph.client import retrying
from tidegraph.client.connection import Connection
from tidegraph.client.holding import holding, is_scheduler
from tidegraph.client.overwriting import Remote
from tidegraph.errors import GraphError
from tidegraph.graph.probing import class_names
from tidegraph.integrations import errands
from tidegraph.integrations.fsspec import cache_downloads, listings, storage_errors
from tidegraph.integrations.writers import appends, file_targets, own_writes, reads, sources
from tidegraph.integrations.writers.remote import caches
from tidegraph.integrations.writers.zarr import (
    icechunk_files,
    older_zarr,
    unfilled,
    zarr_appends,
    zarr_identity,
    zarr_layouts,
    zarr_sessions,
    zarr_shards,
)
from tidegraph.library_hooks import Hook, Hooks
from tidegraph.values import authors, foreign
from tidegraph.writes import (
    abandoned,
    addresses,
    claims,
    durability,
    interrupts,
    locks,
    sidecars,
    skeletons,
    staging,
)

_TABULAR: Final = ("csv", "table", "fwf", "json", "parquet", "orc", "hdf")
_SELECTIONS: Final = ("basic", "orthogonal", "mask", "coordinate", "block")
_CALLERS_DEPTH: Final = 3  # from a hook, past its wrapper and the function that was diverted
_GDAL_TRUE: Final = ("true", "yes", "on", "1")


class _ZarrSave(NamedTuple):
    top: str  # the address of the store that xarray is saving to
    has_summary: bool  # the call's turn covers the consolidated metadata
    prelude: claims.Claims | None  # that turn, if it need last only until the graph has its own


_NO_SAVE: Final = _ZarrSave("", True, None)

_protected: Final = ContextVar("protected", default=False)  # one saver may call another
_saving_zarr: Final = ContextVar("saving_zarr", default=_NO_SAVE)
# The targets to which the running saver has left something for a graph to store.
_awaited: Final = ContextVar[list[Any] | None]("awaited", default=None)


def protect_files(wanted: bool) -> None:
    for hooks in _hooks, errands.hooks, listings.hooks, storage_errors.client_hooks:
        hooks.activate(wanted)
    foreign.by_name.update(sources.REDUCERS | caches.REDUCERS)
    if wanted:
        sources.note_open()
        icechunk_files.install()
        cache_downloads.install()


@interrupts.contextmanager
def _protecting(
    named: Any,
    *,
    lazy: bool,
    compute: bool,
    mode: str = "w",
    beside: Callable[[], list[str]] = list,
    is_held: bool = False,
) -> Iterator[Any]:
    """Gives what to save to, instead of ``named``. ``is_held`` if the caller has a turn at it."""
    path = None if _protected.get() else file_targets.local_path(named)
    if path is None:
        yield named
        return
    wanted = [] if is_held else [path]
    with holding(wanted * lazy, wanted, for_graph=lazy and compute):
        skeletons.await_writers(path)
        other = abandoned.settle(path, replacing=mode == "w")
        if other is not None and lazy and not compute:
            raise PermissionError(f"{path} is the skeleton of another process's lazy save")
        if lazy:
            with _keeping_previous(named, path, compute, mode, beside) as place:
                yield place
        else:
            yield named
        if compute or not lazy:
            skeletons.note_saved(path, appended=mode != "w")


@interrupts.contextmanager
def _keeping_previous(
    named: Any, path: str, compute: bool, mode: str, beside: Callable[[], list[str]]
) -> Iterator[Any]:
    with skeletons.flushing(path):
        file_targets.close_handles(path)
    locks.require_free(path)
    with _noting_stores() as targets:
        saving = skeletons.Saving(
            appending=mode != "w",
            sidecars=beside,
            close=partial(file_targets.close_handles, path, for_good=True),
            is_unfilled=lambda: not compute and path in map(file_targets.skeleton_path, targets),
            spoil=lambda: _spoil(targets, path),
            fence=own_writes.fence_of(path),
            into_fence=own_writes.into_fence,
        )
        in_place = not skeletons.can_swap(path) or (not compute and staging.has_other_names(path))
        if in_place and not _can_put_back(path, saving):
            yield named
        elif compute and not in_place:
            with skeletons.draft(os.fsdecode(named), saving) as drafted:
                yield drafted
        else:
            with skeletons.displacing(path, saving, in_place=in_place):
                try:
                    yield named
                finally:
                    file_targets.close_handles(path)


def _spoil(targets: list[Any], path: str) -> None:
    for target in targets:
        with contextlib.suppress(GraphError):  # it has been already
            if file_targets.skeleton_path(target) == path:
                file_targets.spoil(target, path)


def _can_put_back(path: str, saving: skeletons.Saving) -> bool:
    """Not behind a handle that the library may add through: that would go on from what it knew."""
    is_shared = saving.appending and staging.is_open_to_write(path)
    return os.path.isfile(path) and os.access(path, os.R_OK | os.W_OK) and not is_shared


@interrupts.contextmanager
def _noting_stores() -> Iterator[list[Any]]:
    targets = _awaited.get()  # one call may save several files
    token = _awaited.set(targets := [] if targets is None else targets)
    try:
        yield targets
    finally:
        _awaited.reset(token)


def _store(original: Any, sources: Any, targets: Any, *args: Any, **kwargs: Any) -> Any:
    if (save := _saving_zarr.get()).top and isinstance(targets, list):
        if save.prelude is not None:
            save.prelude.gives_way = True
        for target in targets:
            zarr_layouts.note_encoded(target)
    if (awaited := _awaited.get()) is not None:
        pairs = (
            [(sources, targets)]
            if is_dask_collection(sources)
            else zip(sources, targets, strict=False)
        )
        awaited += [target for source, target in pairs if source.size]
    return zarr_shards.store(original, _bind(original, sources, targets, *args, **kwargs))


def _call(function: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
    token = _protected.set(True)
    try:
        return function(*args, **kwargs)
    except RuntimeError as error:
        file_targets.forget_failed_closes(error)
        raise
    finally:
        _protected.reset(token)


def _bind(function: Any, *args: Any, **kwargs: Any) -> inspect.BoundArguments:
    bound = inspect.signature(function).bind(*args, **kwargs)
    bound.apply_defaults()
    return bound


def _expanded(path: Any) -> Any:
    return os.path.expanduser(path) if isinstance(path, str | os.PathLike) else path


def _as_text(path: Any) -> Any:
    """xarray and Iris cancel ``link/..`` as text, which the system does not."""
    return path if file_targets.local_path(path) is None else os.path.abspath(path)


@interrupts.guarded
def _to_netcdf(original: Any, *args: Any, **kwargs: Any) -> Any:
    bound = _bind(original, *args, **kwargs)
    given = bound.arguments
    data, place, *_ = given
    lazy = is_dask_collection(given[data]) or _has_lazy_nodes(given[data])
    compute = given["compute"] and not given.get("multifile")
    named = _as_text(_expanded(given[place]))
    with _protecting(named, lazy=lazy, compute=compute, mode=given["mode"]) as given[place]:
        return _call(original, *bound.args, **bound.kwargs)


def _has_lazy_nodes(tree: Any) -> bool:
    nodes = tree.subtree if hasattr(type(tree), "subtree") else ()
    return any(is_dask_collection(node.to_dataset()) for node in nodes)


@interrupts.guarded
def _save_mfdataset(original: Any, *args: Any, **kwargs: Any) -> Any:
    """xarray would fill the files one after another. Here they are one graph."""
    bound = _bind(original, *args, **kwargs)
    given = bound.arguments
    if not any(map(is_dask_collection, given["datasets"])):
        return original(*args, **kwargs)
    compute, given["compute"] = given["compute"], False
    with contextlib.ExitStack() as stack:
        places: dict[Any, Any] = {}  # several groups may go to one file
        names = map(_as_text, map(_expanded, given["paths"]))
        paths = [(file_targets.local_path(name) or name, name) for name in names]
        local = list(filter(None, (file_targets.local_path(named) for _, named in paths)))
        # All at once, or two calls might deadlock.
        stack.enter_context(holding(local, for_graph=compute))
        for path, named in paths:
            if path not in places:
                protection = _protecting(
                    named, lazy=True, compute=compute, mode=given["mode"], is_held=True
                )
                places[path] = stack.enter_context(protection)
        given["paths"] = [places[path] for path, _ in paths]
        writes = _call(original, *bound.args, **bound.kwargs)
        if not compute:
            return writes
        writes.compute()
        for place in filter(None, map(file_targets.local_path, places.values())):
            file_targets.close_handles(place)
    return None


@interrupts.guarded
def _to_hdf5(original: Any, filename: Any, *args: Any, **kwargs: Any) -> Any:
    with _protecting(filename, lazy=True, compute=True, mode="a") as place:
        return _call(original, place, *args, **kwargs)


@interrupts.guarded
def _to_raster(original: Any, array: Any, raster_path: Any, *args: Any, **kwargs: Any) -> Any:
    given = _bind(original, array, raster_path, *args, **kwargs).arguments
    lazy = is_dask_collection(array._obj)
    compute = given["compute"] or not given["lock"]  # without one, the client writes each window
    options = [name for name, value in kwargs.items() if str(value).lower() in _GDAL_TRUE]

    def beside() -> list[str]:
        return sidecars.of_raster(os.fsdecode(raster_path), options)

    mode = "a" if "append_subdataset" in map(str.lower, options) else "w"
    is_local = file_targets.local_path(raster_path) is not None
    if lazy and mode == "w" and is_local and sidecars.is_raster(raster_path):
        skeletons.part_from_links(os.fsdecode(raster_path))  # GDAL removes the name, not the file
    with _protecting(raster_path, lazy=lazy, compute=compute, mode=mode, beside=beside) as place:
        result = _call(original, array, place, *args, **kwargs)
        if place is not raster_path:
            sidecars.correct_path(place, os.fsdecode(raster_path))
        return result


@interrupts.guarded
def _to_parquet(original: Any, *args: Any, **kwargs: Any) -> Any:
    """Before there is a graph, it empties the folder or numbers its files after those there."""
    bound = _bind(original, *args, **kwargs)
    given = bound.arguments
    if not (given["append"] or given["overwrite"]):
        return original(*args, **kwargs)
    if given["append"] and callable(names := given["name_function"] or appends.usual_name):
        given["name_function"] = appends.Names(names, given["df"].npartitions)
    own = given.get("filesystem")
    path = stringify_path(given["path"])
    address = addresses.of(str(path), None if isinstance(own, str) else own)
    scheduler = (given["compute_kwargs"] or {}).get("scheduler") if given["compute"] else None
    is_refilled = given["overwrite"] and (scheduler is None or is_scheduler(scheduler))
    if given["overwrite"] and is_scheduler(scheduler):
        _refuse_before_emptying(path, own, given["storage_options"], given["compute"])
    is_foreseen = given["overwrite"] and not (given["name_function"] or given["partition_on"])
    count = given["df"].npartitions if is_foreseen and addresses.is_remote(address) else 0
    summaries = ("_metadata", "_common_metadata") if count and given["write_metadata_file"] else ()
    parts = [f"{address}/{name}" for name in (*map(appends.usual_name, range(count)), *summaries)]
    # Other clusters see a claim beside the folder, which lasts when that is removed.
    with holding(
        [address],
        [address],
        for_graph=given["compute"],
        writes=parts,
        empties=given["overwrite"],
        is_refilled=is_refilled,
        remote=Remote(path, given["storage_options"], own),
    ):
        return original(*bound.args, **bound.kwargs)


def _refuse_before_emptying(
    path: Any, own: Any, options: dict[str, Any] | None, compute: bool
) -> None:
    """A lazy write may yet be given to another scheduler, so it goes on if nothing is at stake."""
    from tidegraph.integrations.writers import files  # which imports more of Dask

    if own is None or (isinstance(own, str) and own == "fsspec"):
        with contextlib.suppress(Exception):  # Dask will say what is wrong with it
            own = url_to_fs(path, **options or {})[0]
    if (objection := files.objection_to(own)) and (compute or own.exists(path)):
        raise GraphError(f"to_parquet {objection}")


@interrupts.guarded
def _to_zarr(original: Any, *args: Any, **kwargs: Any) -> Any:
    """Before there is a graph, it may empty the store, and it writes whatever is in memory."""
    given = _bind(original, *args, **kwargs).arguments
    data, store = next(iter(given.values())), _expanded(given["store"])
    watching = zarr_appends.watching(
        partial(retrying.note_saver, partial(_same_call, original, args, kwargs))
    )
    if store is None or isinstance(store, dict):  # in memory, so it needs no turn
        with contextlib.nullcontext() if older_zarr.is_installed() else watching:
            return original(*args, **kwargs)
    is_lazy = is_dask_collection(data) or _has_lazy_nodes(data)
    scheduler = (given.get("chunkmanager_store_kwargs") or {}).get("scheduler")
    if is_lazy and is_scheduler(scheduler):
        older_zarr.require_fences()
    if older_zarr.is_installed():
        return original(*args, **kwargs)
    top = addresses.of(store if isinstance(store, str) else zarr_identity.store_address(store))
    root = "/".join([top, *filter(None, (given["group"] or "").split("/"))])
    is_tree = hasattr(type(data), "subtree")
    arrays = {
        f"{root}{node.path.rstrip('/') if is_tree else ''}/{name}": values
        for node in (data.subtree if is_tree else [data])
        for name, values in node.variables.items()
    }
    in_memory = [array for array in arrays if arrays[array].chunks is None]
    reads.await_writers_within(
        arrays[array]._data for array in in_memory
    )  # some are yet to be loaded
    # xarray computes a lazy variable of objects, and writes it from here.
    own = [x for x in arrays if arrays[x].chunks is None or arrays[x].dtype.kind in "OT"]
    has_region = given.get("region") is not None
    is_new = given["mode"] in ("w", "w-") or (given["mode"] is None and not has_region)
    is_whole = is_tree or is_new or given.get("append_dim") is not None
    trees, empties = [root], given["mode"] == "w"
    filled = arrays if empties and given["compute"] else in_memory
    writes = [*filled, *(f"{array}/zarr.json" for array in arrays)]
    if not is_whole:
        kept = set[str]()  # of these it only reads the metadata, or a coordinate's values
        if has_region:
            kept = {f"{root}/{name}" for name in data.xindexes}
            if is_scheduler(scheduler) or not given["compute"]:  # its graph claims the chunks
                kept.update(arrays.keys() - own)
        trees = _parts_to_claim(root, arrays, kept, may_add=given["mode"] not in (None, "r+"))
    for_graph, began = given["compute"] and is_lazy, time.time()
    own_writes.is_adding.set(not is_new or given.get("append_dim") is not None)
    is_refilled = empties and is_lazy and (scheduler is None or is_scheduler(scheduler))
    turn = holding(
        trees=trees,
        store=top,
        for_graph=for_graph,
        writes=writes,
        empties=empties,
        is_refilled=is_refilled,
        remote=Remote(store, kwargs.get("storage_options")),
    )
    with turn as held, watching:
        has_summary = not {top, f"{top}/zarr.json"}.isdisjoint(trees)
        _saving_zarr.set(_ZarrSave(top, has_summary, None if is_whole else held))
        result = original(*args, **kwargs)
        is_unfilled = not given["compute"] and any(x.chunks is not None for x in arrays.values())
        if is_unfilled and (record := zarr_appends.defer()) is not None:
            from tidegraph.integrations.dask import late_writes  # which imports dask.array

            result = late_writes.after(zarr_appends.finish, result, record)
    if is_lazy and addresses.is_local(root):
        durability.sync_trees(own, began)
        durability.sync_prepared([root, *own])
    return result


def _parts_to_claim(
    root: str, arrays: Iterable[str], kept: set[str], *, may_add: bool
) -> list[str]:
    """For a call that leaves the rest of a group as it is, and does not change the ``kept`` arrays.

    A name of its own within each of those keeps out whoever would, and no other region's writer.
    """
    name = "zarr.json" if may_add else f".{uuid.uuid4().hex}"
    return [f"{root}/{name}", *(f"{x}/{name}" if x in kept else x for x in arrays)]


def _same_call(original: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Callable[[], Any]:
    """``to_zarr``, with its data as it is now."""
    return partial(_to_zarr, original, args[0].copy(deep=True), *args[1:], **kwargs)


def _consolidate(original: Any, *args: Any, **kwargs: Any) -> Any:
    """Calls that add to one store at once each list all of it, and the last must have seen all."""
    save = _saving_zarr.get()
    trees = [] if save.has_summary else [f"{save.top}/zarr.json"]
    with holding(trees=trees, store=save.top, writes=trees):
        return original(*args, **kwargs)


@interrupts.guarded
def _array_to_zarr(original: Any, *args: Any, **kwargs: Any) -> Any:
    """Given a path or a store, it makes the array, or empties it."""
    given = _bind(original, *args, **kwargs).arguments
    if is_scheduler():
        older_zarr.require_fences()
    is_named = isinstance(url := given["url"], str | os.PathLike)
    if not (is_named or "Store" in class_names(url)) or given["region"] is not None:
        return original(*args, **kwargs)
    top = addresses.of(os.fsdecode(url) if is_named else zarr_identity.store_address(url))
    root = "/".join([top, *filter(None, (given["component"] or "").split("/"))])
    empties = bool(kwargs.get("overwrite") or given.get("overwrite") or kwargs.get("mode") == "w")
    writes = [f"{root}/zarr.json", *[root] * (empties and given["compute"])]
    with holding(
        trees=[root],
        store=top,
        for_graph=given["compute"],
        writes=writes,
        empties=empties,
        is_refilled=empties,
        remote=Remote(url, given["storage_options"]),
    ):
        return original(*args, **kwargs)


@interrupts.guarded
def _to_npy_stack(original: Any, dirname: Any, *args: Any, **kwargs: Any) -> Any:
    """It writes a description of the files first."""
    names = original.__globals__ | {"open": own_writes.open_new}
    fenced = types.FunctionType(
        original.__code__, names, None, original.__defaults__, original.__closure__
    )
    root = os.path.realpath(dirname)
    with holding(trees=[root], store=root, for_graph=True, is_refilled=True):
        return fenced(dirname, *args, **kwargs)


def _reading(original: Any, *args: Any, **kwargs: Any) -> Any:
    """It lists its files, or looks inside them, before there is a graph."""
    own = None if isinstance(own := kwargs.get("filesystem"), str) else own
    reads.await_writers_of(args[:1] or list(kwargs.values()), own)
    return original(*args, **kwargs)


def _reading_into(original: Any, own: Any, *args: Any, **kwargs: Any) -> Any:
    return _reading(partial(original, own), *args, **kwargs)


def _computing_here(
    original: Any, submit: Any, workers: Any, dsk: Any, *args: Any, **kwargs: Any
) -> Any:
    """A graph of one of Dask's local schedulers waits as one of the cluster's does."""
    reads.await_earlier_writers(dsk, None, opaque=(Connection,))
    return original(submit, workers, dsk, *args, **kwargs)


def _reading_table(original: Any, *args: Any, **kwargs: Any) -> Any:
    connection: Any = args[1] if len(args) > 1 else kwargs.get("con")
    if isinstance(connection, str) or hasattr(connection, "engine"):
        uri = connection if isinstance(connection, str) else str(connection.engine.url)
        reads.await_writers_of([addresses.of_database(uri)])
    return original(*args, **kwargs)


def _open_dataset(original: Any, *args: Any, **kwargs: Any) -> Any:
    """A Zarr store has its layout already, so only a graph that reads its chunks need wait."""
    if kwargs.get("chunks") is not None and kwargs.get("engine") != "zarr":
        reads.await_writers_of(args[:1] or [kwargs.get("filename_or_obj")])
    return _opening(original, *args, **kwargs)


def _writers_to_await(array: Any) -> list[claims.Claims]:
    """xarray looks at the store that it saves to."""
    return reads.writers_of_array(array, unless_in=_saving_zarr.get().top)


def _selecting(original: Any, array: Any, *args: Any, **kwargs: Any) -> Any:
    """Dask selects nothing to learn a type."""
    if not (earlier := _writers_to_await(array)):
        return original(array, *args, **kwargs)
    with contextlib.suppress(unfilled.UnfilledError):
        if getattr(selected := original(array, *args, **kwargs), "size", 1) == 0:
            return selected
    claims.await_end(earlier)
    return original(array, *args, **kwargs)


async def _selecting_later(original: Any, array: Any, *args: Any, **kwargs: Any) -> Any:
    if earlier := _writers_to_await(array):
        await asyncio.to_thread(claims.await_end, earlier)
    return await original(array, *args, **kwargs)


def _naming_netcdf(original: Any, name: Any) -> Any:
    """``netCDF4.Dataset`` is compiled, but passes its path here. Libraries may hold its lock."""
    if claims.under_way() and authors.are_analysts(sys._getframe(_CALLERS_DEPTH).f_globals):
        with contextlib.suppress(GraphError, ValueError):
            if path := file_targets.local_path(name):
                claims.await_file(path)
    return original(name)


def _opening_handle(original: Any, own: Any, *args: Any, **kwargs: Any) -> Any:
    is_read = (args[1] if args[1:] else kwargs.get("mode", "r")) == "r"
    if is_read and claims.under_way():
        with contextlib.suppress(GraphError, ValueError):
            if path := file_targets.local_path(next(iter((*args, *kwargs.values())), None)):
                claims.await_file(path)
    return original(own, *args, **kwargs)


def _reading_file(original: Any, *args: Any, **kwargs: Any) -> Any:
    return _reading(partial(_opening, original), *args, **kwargs)


def _opening(original: Any, *args: Any, **kwargs: Any) -> Any:
    named = next(iter(args), kwargs.get("filename_or_obj") or kwargs.get("filename"))
    with contextlib.suppress(GraphError, ValueError):
        if path := file_targets.local_path(_expanded(named)):
            claims.await_file(path)
            abandoned.settle(path, replacing=False)
    return original(*args, **kwargs)


def _delayed_close(original: Any, writes: Any, store: Any) -> Any:
    if type(store).__name__ != "ZarrStore":
        return original(writes, store)
    from tidegraph.integrations.dask import late_writes  # which imports dask.array

    close = original.__globals__["_finalize_store"]
    delayed = late_writes.after_arrays(close, writes, store)
    return original(writes, store) if delayed is None else delayed


def _store_dask(original: Any, *, targets: Any, **kwargs: Any) -> Any:
    """In a serial run, the targets' own sessions have the changes too."""
    merged = zarr_sessions.merging(original, targets=targets, **kwargs)
    for target in targets if isinstance(targets, list | tuple) else [targets]:
        target.store.session.merge(merged)
    return merged


@interrupts.guarded
def _iris_netcdf_save(original: Any, cube: Any, filename: Any, *args: Any, **kwargs: Any) -> Any:
    compute = _bind(original, cube, filename, *args, **kwargs).arguments["compute"]
    # Any coordinate may be lazy too, so every save is taken to be.
    with _protecting(_as_text(filename), lazy=True, compute=compute) as place:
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


_OF_DATASETS: Final[dict[str, Hook]] = {
    "to_netcdf": _to_netcdf,
    "save_mfdataset": _save_mfdataset,
    "to_zarr": _to_zarr,
}
_OF_TREES: Final[dict[str, Hook]] = {
    "_datatree_to_netcdf": _to_netcdf,
    "_datatree_to_zarr": _to_zarr,
}

_hooks: Final = Hooks(
    {
        **own_writes.HOOKS,
        **zarr_appends.HOOKS,
        **unfilled.HOOKS,
        "fsspec.spec": own_writes.HOOKS["fsspec.spec"]
        | {"AbstractFileSystem.__reduce__": listings.sending},
        "xarray.backends.file_manager": {
            "CachingFileManager._acquire_with_cache_info": sources.acquire,
            "CachingFileManager.__setstate__": sources.arrive,
            "CachingFileManager.close": sources.close,
        },
        "fsspec.implementations.cached": {
            "LocalTempFile.commit": caches.commit,
            "CachingFileSystem.pop_from_cache": caches.evict,
        },
        "xarray.backends.writers": _OF_DATASETS | _OF_TREES,
        "xarray.core.datatree_io": _OF_TREES,  # older releases have their savers in these two
        "xarray.backends.api": {
            **_OF_DATASETS,
            "delayed_close_after_writes": _delayed_close,
            "open_dataset": _open_dataset,
            "open_datatree": _open_dataset,
            "open_groups": _open_dataset,
            "open_mfdataset": _reading,
        },
        "dask.dataframe": {
            **{f"read_{kind}": _reading for kind in _TABULAR},
            "read_sql_table": _reading_table,
            "read_sql_query": _reading_table,
        },
        "pandas": {
            **{
                f"read_{kind}": _reading
                for kind in (*_TABULAR, "excel", "feather", "pickle", "xml")
            },
            **dict.fromkeys(("read_sql", "read_sql_table", "read_sql_query"), _reading_table),
        },
        "numpy": {
            **dict.fromkeys(("load", "loadtxt", "genfromtxt", "fromregex", "fromfile"), _reading),
            "memmap.__new__": _reading_into,
        },
        "pyarrow.parquet": {
            **dict.fromkeys(("read_table", "read_metadata", "read_schema"), _reading),
            "ParquetFile.__init__": _opening_handle,
            "ParquetDataset.__init__": _reading_into,
        },
        "dask.local": {"get_async": _computing_here},
        "pyarrow.dataset": {"dataset": _reading},
        "tables.file": {"open_file": _reading},
        "h5py": {"File.__init__": _opening_handle},
        "rasterio": {"open": _reading},
        "zarr.core.array": {
            **unfilled.HOOKS["zarr.core.array"],
            **{f"Array.get_{kind}_selection": _selecting for kind in _SELECTIONS},
            **{f"AsyncArray.get_{kind}_selection": _selecting_later for kind in _SELECTIONS},
            "AsyncArray.getitem": _selecting_later,
        },
        "netCDF4.utils": {"_tostr": _naming_netcdf},
        "dask.bag": {"read_text": _reading, "read_avro": _reading},
        "dask.dataframe.dask_expr.io.parquet": {"to_parquet": _to_parquet},
        "dask.array.core": {
            "store": _store,
            "to_hdf5": _to_hdf5,
            "to_zarr": _array_to_zarr,
            "to_npy_stack": _to_npy_stack,
            "from_npy_stack": _reading,
        },
        "rioxarray.raster_array": {"RasterArray.to_raster": _to_raster},
        "rioxarray._io": {
            "open_rasterio": _reading_file,
            "URIManager.acquire": sources.acquire_unlocked,
        },
        "iris.loading": {"_generate_cubes": _reading},
        "zarr.api.synchronous": {"consolidate_metadata": _consolidate},
        "icechunk.dask": {
            "store_dask": _store_dask,
            "session_merge_reduction": zarr_sessions.merging,
        },
        "iris.io": {"find_saver": _iris_find_saver},
        "iris.fileformats.netcdf.saver": {"save": _iris_netcdf_save},
        "iris.fileformats.netcdf._dask_locks": {
            "get_dask_array_scheduler_type": _iris_scheduler_type
        },
    },
    diverts=True,
)
