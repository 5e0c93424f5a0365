"""Plan the writers that make a file of each partition: CSV, JSON, text, Avro, ORC, Parquet, NumPy.

A write that makes a new file is repeatable: it builds the file out of sight and renames it.
Others are not. Two writes of one file would share a draft. An append would add its rows again. A
file that is overwritten may also be the graph's input. And with ``partition_on``, a second run of
random data might not replace all the first one's files. Such writes are split into these tasks,
and only the last runs at most once::

    stage     one for each write, in parallel: writes to a staging folder
    assemble  one for each folder of targets: joins the pieces of each single file
    commit    renames or appends them

Where that cannot be done, as on remote storage, the write itself runs at most once.
"""

import contextlib
import copy
import functools
import os
import posixpath
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable
from typing import Any, Final, NamedTuple

from tidegraph.errors import GraphError
from tidegraph.graph.probing import class_names
from tidegraph.integrations.dask.calls import Call, Computed
from tidegraph.integrations.dask.editing import Edits, after, renamed, with_last_call, wrapped
from tidegraph.integrations.dask.task_spec import Task
from tidegraph.integrations.writers import appends, diverting, writers
from tidegraph.integrations.writers.file_writes import FileWrites
from tidegraph.integrations.writers.remote import uploads
from tidegraph.protocol.turns import Risk
from tidegraph.writes import addresses, staging

# Two streams of these kinds, end to end, are what appending gives.
_JOINABLE: Final = (None, "gzip", "bz2", "xz", "lzma")
_SUMMARIES: Final = ("_metadata", "_common_metadata")
_IN_MEMORY: Final = (
    "writes to a file system in memory, but a worker would fill only its own copy. Write to shared "
    "storage, or call compute() first and write the result from here"
)
_IN_TRANSACTION: Final = (
    "writes to a file system that is in a transaction, which a worker cannot join. Write outside "
    "it, or call compute() first and write the result from here"
)


class _Write(NamedTuple):
    call: Call
    file_system: Any  # None for this machine's
    path: str
    mode: str = "w"
    result: Any = None  # what the call returns
    is_scattered: bool = False  # it writes files of this name in folders chosen by the data
    is_joinable: bool = True
    named: str = ""  # the path as the task has it, where ``path`` is the real one


def plan_files(calls: list[Call], edits: Edits, duties: FileWrites) -> None:
    names = _ParquetNames(calls, edits, duties)
    by_file: dict[Hashable, list[_Write]] = defaultdict(list)
    by_task: dict[Hashable, list[_Write]] = defaultdict(list)
    for call in calls:
        for write in _read(call, names.settle):
            by_task[call.key].append(write)
            _claim(write, duties)
            if call.name != writers.PARQUET_SUMMARY:  # made from the graph's values, so the same
                by_file[write.path].append(write)
    listings = _Listings()
    repeated = []
    staged = []
    in_turn = []
    for writes in by_file.values():
        if len(writes) == 1 and _is_repeatable(writes[0], listings):
            repeated += writes
        elif all(map(_can_stage, writes)):
            staged += writes
        else:
            in_turn += writes
    listings.close()
    duties.premises.append(functools.partial(_are_still_repeatable, repeated))

    replaced = {write.call.key for write in staged}
    once = {write.call.key for write in in_turn}
    held = staging.held_open({write.path for write in (*staged, *in_turn) if write.named})
    for write in repeated:
        _expose(write, held, duties, runs_once=False)
    for write in in_turn:
        _expose(write, held, duties, runs_once=True)
    for write in {write.path: write for write in sorted(staged, key=lambda x: x.mode)}.values():
        _expose(write, held, duties, runs_once=True)  # appends are joined to any first piece
    for call in {call.key: call for call in calls if call.key not in replaced}.values():
        _write_now(call, by_task[call.key], call.key in once, held, edits)
    for write in in_turn:
        edits.run_once(write.call, write.path)
    for number, group in enumerate(_groups(staged, edits)):
        folder = os.path.join(os.path.dirname(group[0].path), f"{duties.claims.name}-{number}")
        duties.folders.append(folder)
        _stage(group, folder, held, edits)


def of_new_files(calls: list[Call]) -> list[Call]:
    """Those that each make a local file by themselves."""
    found = [write for call in calls for write in _read(call, lambda own: str(hash(own.key)))]
    counts = Counter(write.path for write in found)
    alone = [write for write in found if write.named and counts[write.path] == 1]
    return [write.call for write in alone if write.mode == "w" and not os.path.exists(write.path)]


class _ParquetNames:
    """Dask would call ``name_function`` in every run, and it may give another name each time."""

    def __init__(self, calls: list[Call], edits: Edits, duties: FileWrites) -> None:
        self._edits, self._duties = edits, duties
        self._firsts: dict[appends.Names, int] = {}
        found = (call.function for call in calls if call.name == writers.PARQUET)
        each = {x.name_function: x for x in found if isinstance(x.name_function, appends.Names)}
        by_data_set = defaultdict[str, list[Any]](list)
        for own in each.values():
            by_data_set[addresses.of(own.path, own.fs)].append(own)
        for address, appenders in by_data_set.items():
            self._number(address, appenders)

    def settle(self, call: Call) -> str:
        own, block = call.function, call.arguments["block_index"][0]
        if own.name_function is None:
            return appends.usual_name(block + own.i_offset)
        name = str(own.name_function(block + self._first_number(own)))
        settled = copy.copy(own)
        settled.name_function = functools.partial(after, name)
        if unsure := appends.unsure_of(own, name):
            settled.unsure = unsure  # see ``diverting``

        def change(step: Any) -> Any:
            function = settled if step.func is own else step.func
            return Task(step.key, function, *step.args, **step.kwargs)

        self._edits.change_calls(call, writers.PARQUET.__eq__, change)
        return name

    def _number(self, address: str, appenders: list[Any]) -> None:
        duties, firsts = self._duties, appends.first_numbers(appenders)
        self._firsts |= firsts
        duties.claims.add_tree(address)
        duties.premises.append(lambda: appends.first_numbers(appenders) == firsts)
        for own in appenders:
            names = own.name_function
            _claim(_summary(None, own.fs, own.path, "_metadata"), duties)
            duties.on_launch.append(functools.partial(names.launch, firsts[names]))
            duties.on_end.append(functools.partial(appends.note_end, own))

    def _first_number(self, writer: Any) -> int:
        is_append = isinstance(names := writer.name_function, appends.Names)
        return self._firsts[names] if is_append else int(writer.i_offset)


def _read(call: Call, name_in_data_set: Callable[[Call], str]) -> list[_Write]:
    """Nothing for a call that is not from Dask's writers."""
    given = call.arguments
    if parameter := writers.OPEN_FILES.get(call.name):
        file = given[parameter]
        result = os.path.normpath(file.path) if call.name in (writers.CSV, writers.JSON) else None
        has_mark = "".encode(file.encoding or "utf-8") != b""  # of byte order, at the start
        is_joinable = file.compression in _JOINABLE and not has_mark
        mode = file.mode.strip("tb")
        write = _Write(call, file.fs, file.path, mode, result, is_joinable=is_joinable)
    elif call.name == writers.PARQUET:
        own, name = call.function, name_in_data_set(call)
        result = Computed() if own.write_metadata_file else []
        write = _Write(call, own.fs, f"{own.path}/{name}", "w", result, bool(own.partition_on))
    elif call.name == writers.ORC:
        write = _Write(call, given["fs"], f"{given['path']}/{given['filename']}")
    elif call.name == writers.NPY and isinstance(path := given.get("file"), str):
        return [_Write(call, None, os.path.realpath(path), named=path)] * path.endswith(".npy")
    elif call.name == writers.PARQUET_SUMMARY and isinstance(given.get("path"), str):
        return [_summary(call, given["fs"], given["path"], name) for name in _SUMMARIES]
    else:
        return []
    if objection := objection_to(write.file_system):
        raise GraphError(f"task {call.key!r} {objection}", call.key)
    return [_resolved(write)]


def objection_to(file_system: Any) -> str | None:
    layers = file_system, getattr(file_system, "fs", None)
    if "MemoryFileSystem" in class_names(*layers):
        return _IN_MEMORY
    return _IN_TRANSACTION if any(getattr(x, "_intrans", False) for x in layers) else None


def _summary(call: Any, file_system: Any, folder: str, name: str) -> _Write:
    return _resolved(_Write(call, file_system, f"{folder}/{name}"))


def _resolved(write: _Write) -> _Write:
    if not diverting.is_local(write.file_system):
        return write
    return write._replace(file_system=None, path=os.path.realpath(write.path), named=write.path)


def _claim(write: _Write, duties: FileWrites) -> None:
    if write.is_scattered:
        duties.claims.add_data_set(addresses.of(write.call.function.path, write.file_system))
    if write.file_system is None:
        duties.claims.add(*os.path.split(write.path))
        if write.call is not None:
            duties.writers[os.path.dirname(write.path)].append(write.call.key)
    else:
        duties.claims.add_unfenced(addresses.of(write.path, write.file_system))
        duties.remote.append((write.file_system, write.path))


def _expose(write: _Write, held: set[str], duties: FileWrites, *, runs_once: bool) -> None:
    path, own = write.path, write.file_system
    if own is not None:
        is_whole = write.mode == "w" and (bool(uploads.objects_on(own)) or not runs_once)
        risk = uploads.risk_on(own) if is_whole else Risk.CERTAIN
        duties.claims.expose(addresses.of(path, own), risk, runs_once=runs_once)
    elif runs_once and (write.mode == "a" or path in held or not diverting.can_rename_onto(path)):
        duties.claims.expose(path, Risk.AVOIDABLE, runs_once=True)  # see ``in_place``


class _Listings:
    """Of remote folders. They are fresh, and no file system remembers them afterwards."""

    def __init__(self) -> None:
        self._names: dict[tuple[int, str], set[str] | None] = {}
        self._used: dict[int, Any] = {}

    def may_have(self, file_system: Any, path: str) -> bool:
        folder, name = posixpath.split(path)
        if (place := (id(file_system), folder)) not in self._names:
            self._used[id(file_system)] = file_system
            file_system.invalidate_cache()
            try:
                paths = file_system.ls(folder, detail=False)
                self._names[place] = set(map(posixpath.basename, paths))
            except FileNotFoundError:
                self._names[place] = set()
            except (OSError, NotImplementedError):
                self._names[place] = None
        return (names := self._names[place]) is None or name in names

    def close(self) -> None:
        for file_system in self._used.values():
            file_system.invalidate_cache()


def _is_repeatable(write: _Write, listings: _Listings) -> bool:
    if write.mode != "w" or write.is_scattered or _is_redone(write):
        return False
    if write.file_system is None:
        return not os.path.exists(write.path)
    return not listings.may_have(write.file_system, write.path)


def _are_still_repeatable(writes: list[_Write]) -> bool:
    with contextlib.closing(_Listings()) as listings:
        return all(_is_repeatable(write, listings) for write in writes)


def _is_redone(write: _Write) -> bool:
    """Whether its task gives a value that can be lost after other tasks have used the file."""
    is_parquet = write.call.name in (writers.PARQUET, writers.PARQUET_SUMMARY)
    return not (write.call.is_last or is_parquet)


def _route(writes: list[_Write], held: set[str]) -> diverting.Route:
    real = {write.named: write.path for write in writes if write.named}
    for write in writes:
        if write.is_scattered and write.named:
            real[write.call.function.path] = os.path.realpath(write.call.function.path)
    return diverting.Route(os.getcwd(), real, held_open=frozenset(held.intersection(real.values())))


def _write_now(
    call: Call, writes: list[_Write], runs_once: bool, held: set[str], edits: Edits
) -> None:
    # A task that returns ``None`` is not redone for a death. So another one gives the file's name.
    is_split = call.is_last and not runs_once and any(isinstance(w.result, str) for w in writes)
    route = _route(writes, held)._replace(returns=not is_split, runs_once=runs_once)
    now = functools.partial(wrapped, functools.partial(diverting.write_now, route))
    if is_split:
        task = with_last_call(edits.task_of(call), renamed("write", call.key), now)
        edits.put(call.key, Task(call.key, after, writes[0].result, edits.put(call.key, task)))
    else:
        edits.change_calls(call, writers.FILES.__contains__, now)


def _can_stage(write: _Write) -> bool:
    return (
        write.file_system is None
        and write.call.is_last
        and (write.mode in ("w", "x") or (write.mode == "a" and write.is_joinable))
        and staging.is_replaceable(write.path)
    )


def _groups(writes: list[_Write], edits: Edits) -> list[list[_Write]]:
    """The writes that are committed together. Those to one file keep their order."""
    if not writes:
        return []
    depths = dict(edits.depths)
    for write in reversed(writes):  # a single file is a chain, of which users see only the end
        if isinstance(previous := write.call.arguments.get("depend_on"), Computed):
            depths[previous.key] = depths[write.call.key]
    groups = defaultdict(list)
    for write in writes:
        groups[os.path.dirname(write.path), depths[write.call.key]].append(write)
    return list(groups.values())


def _stage(writes: list[_Write], folder: str, held: set[str], edits: Edits) -> None:
    stages = []
    for number, write in enumerate(writes):
        call, route = write.call, _route([write], held)
        route = route._replace(returns=isinstance(write.result, Computed))
        options = route, os.path.join(folder, str(number))
        change = functools.partial(_unchained, functools.partial(diverting.stage, *options))
        task = with_last_call(edits.task_of(call), renamed("stage", call.key), change)
        stages.append(edits.put(call.key, task))

    last = max((write.call.key for write in writes), key=edits.depths.__getitem__)
    pieces = edits.put(last, Task(renamed("assemble", last), diverting.assemble, folder, *stages))
    commit = functools.partial(diverting.commit, folder, _route(writes, held).held_open)
    done = edits.put(last, Task(renamed("commit", last), commit, pieces))
    edits.mark_once(last, done.key, {write.path: None for write in writes})
    for write, stage in zip(writes, stages, strict=True):
        result = stage if isinstance(write.result, Computed) else write.result
        edits.put(write.call.key, Task(write.call.key, after, result, done))


def _unchained(stage: Any, call: Any) -> Any:
    named = {name: part for name, part in call.kwargs.items() if name != "depend_on"}
    return Task(call.key, stage, call.func, *call.args, **named)
