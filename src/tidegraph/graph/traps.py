"""Refuse graphs that Dask built for one process, and that would go silently wrong on many.

Libraries are recognised by name, so that none has to be imported.
"""

import functools
from collections.abc import Callable, Hashable, Iterator, Mapping
from typing import Any, Final

from tidegraph.errors import GraphError

_DISK_SHUFFLE: Final = (
    "shuffles through files on one machine, so rows would be lost on a cluster. Build the "
    "collection while the client is open, or pass shuffle_method='tasks' (shuffle='tasks' for bags)"
)
_P2P: Final = (
    "is part of a peer-to-peer shuffle, which only Dask distributed can run. Build the collection "
    "while the client is open, or pass shuffle_method='tasks' (method='tasks' to rechunk)"
)
_IN_MEMORY: Final = (
    "stores into an array in this process's memory, but a worker would fill only its own copy. "
    "Use compute() and assign the result, or store to Zarr on shared storage"
)
_ONE_FILE: Final = (
    "writes to one netCDF or HDF5 file, which several processes would corrupt. Use to_zarr(), "
    "or call compute() first and write the result from here"
)
_LOCKED: Final = (
    "writes under a lock that excludes only threads of one process. If every chunk goes to its "
    "own part of the target, as in a Zarr array with matching chunks, pass lock=False; otherwise "
    "use to_zarr(), which aligns the chunks"
)

_DISK_SHUFFLERS: Final = frozenset(
    {
        ("dask.bag.core", "partition"),
        ("dask.bag.core", "collect"),
        ("dask.dataframe.shuffle", "collect"),
        ("dask.dataframe.shuffle", "maybe_buffered_partd"),
    }
)
_STORES: Final = frozenset({("dask.array.core", "load_store_chunk")})
_LOCAL_LOCKS: Final = frozenset({"SerializableLock", "CombinedLock", "lock", "RLock"})
_SINGLE_FILE_PACKAGES: Final = frozenset({"h5py", "h5netcdf", "netCDF4"})
_SINGLE_FILE_TARGETS: Final = frozenset(
    {"NetCDF4ArrayWrapper", "H5NetCDFArrayWrapper", "ScipyArrayWrapper"}
)

Lookup = Callable[[Any], Any]  # the literal behind a key, or None


def refuse_flat_call(key: Hashable, task: tuple[Any, ...], lookup: Lookup) -> None:
    arguments = (lookup(part) if isinstance(part, str) else part for part in task[1:])
    _refuse_call(key, task[0], arguments, {})


def refuse_node(key: Hashable, node: Any, lookup: Lookup) -> None:
    """Check every call in one of Dask's tasks, however it is nested or fused."""
    from dask._task_spec import Alias, DataNode, Task, TaskRef, _execute_subgraph

    def check(item: Any, lookup: Lookup) -> Any:
        """Returns the item's value, if that is known before anything runs."""
        if isinstance(item, DataNode):
            return item.value
        if isinstance(item, TaskRef | Alias):
            return lookup(item.key if isinstance(item, TaskRef) else item.target)
        if not isinstance(item, Task):
            return item
        arguments = [check(part, lookup) for part in item.args]
        if item.func is _execute_subgraph:
            subgraph, _, parameters, *values = arguments
            known = {name: n.value for name, n in subgraph.items() if isinstance(n, DataNode)}
            known.update(zip(parameters, values, strict=False))
            for inner in subgraph.values():
                check(inner, known.get)
        else:
            named = {name: check(part, lookup) for name, part in item.kwargs.items()}
            _refuse_call(key, item.func, iter(arguments), named)
        return None

    check(node, lookup)


def _refuse_call(
    key: Hashable, function: Any, arguments: Iterator[Any], named: Mapping[str, Any]
) -> None:
    while isinstance(function, functools.partial):
        function, named = function.func, {**function.keywords, **named}
    if not hasattr(function, "__qualname__"):
        function = type(function)
    module = str(getattr(function, "__module__", ""))
    advice = None
    if module.startswith("distributed.shuffle"):
        advice = _P2P
    elif module.startswith("partd.") or (module, function.__qualname__) in _DISK_SHUFFLERS:
        advice = _DISK_SHUFFLE
    elif (module, function.__qualname__) in _STORES:
        _, target, _, _, lock, *_ = [*arguments, None, None, None, None, None]
        advice = _bad_store(target, named.get("lock", lock))
    if advice is not None:
        raise GraphError(f"task {key!r} {advice}", key)


def _bad_store(target: Any, lock: Any) -> str | None:
    kinds = type(target).__mro__
    packages = {kind.__module__.partition(".")[0] for kind in kinds}
    if "numpy" in packages or ("zarr" in packages and _is_in_memory(target.store)):
        return _IN_MEMORY
    if packages & _SINGLE_FILE_PACKAGES or any(k.__name__ in _SINGLE_FILE_TARGETS for k in kinds):
        return _ONE_FILE
    return _LOCKED if type(lock).__name__ in _LOCAL_LOCKS else None


def _is_in_memory(store: Any) -> bool:
    while hasattr(store, "_store"):  # a wrapper, for logging or caching
        store = store._store
    file_system = getattr(store, "fs", None)
    file_system = getattr(file_system, "sync_fs", file_system)
    names = {kind.__name__ for holder in (store, file_system) for kind in type(holder).__mro__}
    return bool(names & {"MemoryStore", "KVStore", "dict", "MemoryFileSystem"})
