"""Plan the writers that make a file of each partition: CSV, JSON, text, Avro, ORC, Parquet, NumPy.

A write that makes a new file is repeatable: it builds the file out of sight and renames it. Others
are not. An append would add its rows again. A file that is overwritten may also be the graph's
input. And with ``partition_on``, a second run of random data might not replace all the first one's
files. Such writes are split into these tasks, and only the last runs at most once::

    stage     one for each write, in parallel: writes to a staging folder
    assemble  one for each folder of targets: joins the pieces of each single file
    commit    renames or appends them

Where that cannot be done, as on remote storage, the write itself runs at most once.
"""

import functools
import os
import posixpath
from collections import defaultdict
from collections.abc import Hashable
from typing import Any, Final, NamedTuple

from tidegraph.errors import GraphError
from tidegraph.graph.dask.calls import Call, Computed, class_names
from tidegraph.graph.dask.editing import Edits, after, renamed, with_last_call, wrapped
from tidegraph.graph.dask.task_spec import Task
from tidegraph.graph.writes import diverting, staging, writers
from tidegraph.graph.writes.file_writes import FileWrites

# Two streams of these kinds, end to end, are what appending gives.
_JOINABLE: Final = (None, "gzip", "bz2", "xz", "lzma")
_IN_MEMORY: Final = (
    "writes to a file system in memory, but a worker would fill only its own copy. Write to shared "
    "storage, or call compute() first and write the result from here"
)


class _Write(NamedTuple):
    call: Call
    file_system: Any  # None for this machine's
    path: str
    mode: str = "w"
    result: Any = None  # what the call returns
    is_scattered: bool = False  # it writes files of this name in folders chosen by the data
    is_joinable: bool = True


def plan_files(calls: list[Call], edits: Edits, duties: FileWrites) -> None:
    by_file: dict[Hashable, list[_Write]] = defaultdict(list)
    for call in calls:
        if (write := _read(call)) is not None:
            by_file[write.path].append(write)
            if write.file_system is None:
                duties.claims.add(*os.path.split(write.path))
            else:
                duties.claims.add_unfenced(write.file_system.unstrip_protocol(write.path))
    listings: dict[str, set[str]] = {}
    staged = []
    in_turn = []
    for writes in by_file.values():
        if all(_is_repeatable(write, listings) for write in writes):
            continue
        if all(map(_can_stage, writes)):
            staged += writes
        else:
            in_turn += writes

    def now(call: Any) -> Any:
        return wrapped(functools.partial(diverting.write_now, os.getcwd()), call)

    replaced = {write.call.key for write in staged}
    for call in {call.key: call for call in calls if call.key not in replaced}.values():
        edits.change_calls(call, writers.FILES.__contains__, now)
    for write in in_turn:
        edits.run_once(write.call, write.path)
    for number, group in enumerate(_groups(staged, edits)):
        folder = os.path.join(os.path.dirname(group[0].path), f"{duties.claims.name}-{number}")
        duties.folders.append(folder)
        _stage(group, folder, edits)


def _read(call: Call) -> _Write | None:
    """``None`` for a call that can always be repeated, or that is not from Dask's writers."""
    given = call.arguments
    if parameter := writers.OPEN_FILES.get(call.name):
        file = given[parameter]
        result = os.path.normpath(file.path) if call.name in (writers.CSV, writers.JSON) else None
        has_mark = "".encode(file.encoding or "utf-8") != b""  # of byte order, at the start
        is_joinable = file.compression in _JOINABLE and not has_mark
        mode = file.mode.strip("tb")
        write = _Write(call, file.fs, file.path, mode, result, is_joinable=is_joinable)
    elif call.name == writers.PARQUET:
        own = call.function
        number = given["block_index"][0] + own.i_offset
        name = own.name_function(number) if own.name_function else f"part.{number}.parquet"
        result = Computed() if own.write_metadata_file else []
        write = _Write(call, own.fs, f"{own.path}/{name}", "w", result, bool(own.partition_on))
    elif call.name == writers.ORC:
        write = _Write(call, given["fs"], f"{given['path']}/{given['filename']}")
    elif call.name == writers.NPY and isinstance(path := given.get("file"), str):
        return _Write(call, None, os.path.realpath(path)) if path.endswith(".npy") else None
    else:  # Parquet's summary is made from the graph's own values, so it comes out the same again
        return None
    if "MemoryFileSystem" in class_names(write.file_system, getattr(write.file_system, "fs", None)):
        raise GraphError(f"task {call.key!r} {_IN_MEMORY}", call.key)
    if diverting.is_local(write.file_system):
        return write._replace(file_system=None, path=os.path.realpath(write.path))
    return write


def _is_repeatable(write: _Write, listings: dict[str, set[str]]) -> bool:
    if write.mode != "w" or write.is_scattered:
        return False
    if write.file_system is None:
        return not os.path.exists(write.path)
    folder, name = posixpath.split(write.path)
    if (url := write.file_system.unstrip_protocol(folder)) not in listings:
        write.file_system.invalidate_cache(folder)
        try:
            listings[url] = set(map(posixpath.basename, write.file_system.ls(folder, detail=False)))
        except FileNotFoundError:
            listings[url] = set()
        except (OSError, NotImplementedError):  # it may be there, then
            return False
    return name not in listings[url]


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


def _stage(writes: list[_Write], folder: str, edits: Edits) -> None:
    stages = []
    for number, (call, _, _, _, result, *_) in enumerate(writes):
        options = os.getcwd(), os.path.join(folder, str(number)), isinstance(result, Computed)
        change = functools.partial(_unchained, functools.partial(diverting.stage, *options))
        task = with_last_call(call.task, renamed("stage", call.key), change)
        stages.append(edits.put(call.key, task))

    last = max((write.call.key for write in writes), key=edits.depths.__getitem__)
    pieces = edits.put(last, Task(renamed("assemble", last), diverting.assemble, folder, *stages))
    done = edits.put(last, Task(renamed("commit", last), diverting.commit, folder, pieces))
    edits.mark_once(last, done.key, {write.path: None for write in writes})
    for write, stage in zip(writes, stages, strict=True):
        result = stage if isinstance(write.result, Computed) else write.result
        edits.put(write.call.key, Task(write.call.key, after, result, done))


def _unchained(stage: Any, call: Any) -> Any:
    named = {name: part for name, part in call.kwargs.items() if name != "depend_on"}
    return Task(call.key, stage, call.func, *call.args, **named)
