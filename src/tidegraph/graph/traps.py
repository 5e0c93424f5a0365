"""Refuse graphs that Dask built for one process, and that would go silently wrong on many.

Every task is searched for a few of Dask's own functions, and those that call one are then read
closely. Libraries are recognised by name, so that none has to be imported.
"""

import functools
from collections.abc import Callable, Hashable, Iterator
from itertools import chain
from operator import attrgetter
from typing import Any, Final, NamedTuple

import numpy as np

from tidegraph.errors import GraphError
from tidegraph.graph.edges import Indexes
from tidegraph.graph.scan import Scan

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
    "writes to one netCDF, HDF5 or zip file, which several processes would corrupt. Use to_zarr() "
    "with a folder, or call compute() first and write the result from here"
)
LOCKED: Final = (
    "writes under a lock that excludes only threads of one process. If its chunks can safely be "
    "written at the same time from different machines, pass lock=False; otherwise use to_zarr()"
)
_STORE: Final = "store"
_BLOCK: Final = 2048  # tasks that may be cleared at once

_SUSPECTS: Final = {
    ("dask.bag.core", "partition"): _DISK_SHUFFLE,
    ("dask.bag.core", "collect"): _DISK_SHUFFLE,
    ("dask.dataframe.shuffle", "collect"): _DISK_SHUFFLE,
    ("dask.dataframe.shuffle", "maybe_buffered_partd"): _DISK_SHUFFLE,
    ("dask.array.core", "load_store_chunk"): _STORE,
}
_STORE_PARAMETERS: Final = ("x", "out", "index", "region", "lock", "return_stored", "load_stored")
_LOCAL_LOCKS: Final = frozenset({"SerializableLock", "CombinedLock", "lock", "RLock"})
_SINGLE_FILE_PACKAGES: Final = frozenset({"h5py", "h5netcdf", "netCDF4"})
_SINGLE_FILE_CLASSES: Final = frozenset(
    {"NetCDF4ArrayWrapper", "H5NetCDFArrayWrapper", "ScipyArrayWrapper", "ZipStore", "DBMStore"}
)
_MEMORY_PACKAGES: Final = frozenset({"numpy", "pandas", "scipy", "sparse"})
_MEMORY_CLASSES: Final = frozenset(
    {"dict", "list", "DataArray", "Variable", "MemoryStore", "KVStore", "MemoryFileSystem"}
)

UNKNOWN: Final = object()
"""Stands for an argument that only running the graph would reveal."""

Lookup = Callable[[Hashable], Any]


class ZarrWrite(NamedTuple):
    """A call of ``dask.array.store``'s function on a Zarr array that every worker can reach."""

    key: Hashable
    task: Any  # None if it holds other stores too
    arguments: dict[str, Any]  # by parameter
    locked: bool


def refuse_traps(scan: Scan, nodes: Indexes) -> list[ZarrWrite]:
    """Raise ``GraphError``, or return the writes whose safety depends on each other."""
    writes = []
    advice_by_target: dict[int, str | None] = {}

    def stated(key: Hashable) -> Any:
        node = scan.position(key)
        return scan.tasks[node] if node in scan.literals else UNKNOWN

    for key, task in _suspect_tasks(scan, nodes):
        calls = _suspect_calls(task, stated)
        for suspicion, arguments in calls:
            if suspicion is not _STORE:
                raise GraphError(f"task {key!r} {suspicion}", key)
            target = arguments.get("out")
            if id(target) not in advice_by_target:
                advice_by_target[id(target)] = _bad_target(target)
            advice = advice_by_target[id(target)]
            locked = not _LOCAL_LOCKS.isdisjoint(_class_names(arguments.get("lock")))
            if advice is None and _is_zarr(target):
                writes.append(ZarrWrite(key, task if len(calls) == 1 else None, arguments, locked))
            elif advice is not None or locked:
                raise GraphError(f"task {key!r} {advice or LOCKED}", key)
    return writes


def is_store(function: Any) -> bool:
    return _suspicion(function) is _STORE


def _suspicion(function: Any) -> str | None:
    while isinstance(function, functools.partial):
        function = function.func
    if not isinstance(getattr(function, "__qualname__", None), str):
        function = type(function)
    module = str(getattr(function, "__module__", ""))
    if module.startswith("distributed.shuffle"):
        return _P2P
    if module.startswith("partd."):
        return _DISK_SHUFFLE
    return _SUSPECTS.get((module, function.__qualname__))


def _suspect_tasks(scan: Scan, nodes: Indexes) -> Iterator[tuple[Hashable, Any]]:
    kinds = scan.kinds[nodes]
    is_flat = scan.slot_bounds[nodes + 1] > scan.slot_bounds[nodes]
    # Flat calls of one kind have one function, and nothing nested.
    examples = np.full(scan.kind_count, -1)
    examples[kinds[is_flat]] = nodes[is_flat]
    suspect = [node >= 0 and bool(_suspicion(scan.tasks[node][0])) for node in examples.tolist()]
    flat = nodes[is_flat & np.array(suspect)[kinds]].tolist() if any(suspect) else []
    others = nodes[~is_flat & (kinds > 0)].tolist()
    if not flat and not others:
        return
    from dask._task_spec import Task, _execute_subgraph, convert_legacy_task

    verdicts: dict[int, bool] = {}  # by the id of a function or a fused subgraph

    def calls_a_suspect(task: Any) -> bool:
        function, arguments = task.func, task.args
        subject = arguments[0] if function is _execute_subgraph else function
        verdict = verdicts.get(id(subject))
        if verdict is None:
            if type(subject) is dict:
                verdict = any(calls_a_suspect(n) for n in subject.values() if isinstance(n, Task))
            else:
                verdict = bool(_suspicion(function))
            verdicts[id(subject)] = verdict
        if verdict:
            return True
        for part in (*arguments, *task.kwargs.values()) if task.kwargs else arguments:
            if isinstance(part, Task) and calls_a_suspect(part):
                return True
        return False

    def innocent(block: list[int]) -> bool:
        """Of tasks with nothing nested, for which one of each kind is enough."""
        _, firsts = np.unique(scan.kinds[block], return_index=True)
        return not any(calls_a_suspect(scan.tasks[block[at]]) for at in firsts.tolist())

    all_keys = set(scan.keys) if flat else set()
    for node in flat:
        yield scan.keys[node], convert_legacy_task(scan.keys[node], scan.tasks[node], all_keys)
    for first in range(0, len(others), _BLOCK):
        block = others[first : first + _BLOCK]
        tasks = list(map(scan.tasks.__getitem__, block))
        if len(block) < _BLOCK or _are_intricate(tasks) or not innocent(block):
            for node, task in zip(block, tasks, strict=True):
                if isinstance(task, Task) and calls_a_suspect(task):
                    yield scan.keys[node], task


def _are_intricate(tasks: list[Any]) -> bool:
    """Whether any is not a plain ``Task``, or has one or a fused subgraph as an argument."""
    from dask._task_spec import Task

    if set(map(type, tasks)) != {Task}:
        return True
    named = map(dict.values, filter(None, map(attrgetter("kwargs"), tasks)))
    arguments = chain.from_iterable(chain(map(attrgetter("args"), tasks), named))
    return any(issubclass(form, Task) or form is dict for form in set(map(type, arguments)))


def _suspect_calls(task: Any, lookup: Lookup) -> list[tuple[str, dict[str, Any]]]:
    """Each suspicion about one of Dask's tasks, however nested or fused, with the arguments."""
    from dask._task_spec import Alias, DataNode, Task, TaskRef, Tuple, _execute_subgraph

    found = []

    def value_of(item: Any, lookup: Lookup) -> Any:
        if isinstance(item, DataNode):
            return item.value
        if isinstance(item, TaskRef | Alias):
            return lookup(item.key if isinstance(item, TaskRef) else item.target)
        if not isinstance(item, Task):
            return item
        values = [value_of(part, lookup) for part in item.args]
        if item.func is _execute_subgraph:
            subgraph, result, parameters, *given = values
            known = dict(zip(parameters, given, strict=False))

            def inner(key: Hashable) -> Any:
                if key not in known:
                    known[key] = UNKNOWN  # in case it is on a cycle
                    known[key] = value_of(subgraph.get(key, UNKNOWN), inner)
                return known[key]

            for key in subgraph:
                inner(key)
            return inner(result)
        named = {name: value_of(part, lookup) for name, part in item.kwargs.items()}
        function = item.func
        if suspicion := _suspicion(function):
            while isinstance(function, functools.partial):
                values, named = [*function.args, *values], {**function.keywords, **named}
                function = function.func
            found.append((suspicion, dict(zip(_STORE_PARAMETERS, values, strict=False)) | named))
        return tuple(values) if isinstance(item, Tuple) else UNKNOWN

    value_of(task, lookup)
    return found


def _class_names(*things: Any) -> set[str]:
    return {kind.__name__ for thing in things for kind in type(thing).__mro__}


def _is_zarr(target: Any) -> bool:
    return type(target).__module__.startswith("zarr.")


def _bad_target(target: Any) -> str | None:
    packages = {kind.__module__.partition(".")[0] for kind in type(target).__mro__}
    names = _class_names(target)
    if _is_zarr(target):
        store = target.store
        while hasattr(store, "_store"):  # a wrapper, for logging or caching
            store = store._store
        file_system = getattr(store, "fs", None)
        names = _class_names(store, getattr(file_system, "sync_fs", file_system))
    if packages & _SINGLE_FILE_PACKAGES or names & _SINGLE_FILE_CLASSES:
        return _ONE_FILE
    return _IN_MEMORY if packages & _MEMORY_PACKAGES or names & _MEMORY_CLASSES else None
