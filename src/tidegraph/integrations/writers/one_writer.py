"""Give one writer to each target that cannot have several: a file, a handle, an array in memory.

For a file that can be opened by its path, the stores are replaced by these tasks::

    stage     one for each chunk, in parallel: saves it as a piece in the staging folder
    assemble  copies the skeleton to a name of its own, and writes the pieces in, and checks them
    commit    renames that onto the file, at most once, on the scheduler's grant
    tidy      discards the staging folder

All but the commit can be repeated, and none waits in a slot. Any other target is written by the
client (``client_side``), from pieces if the workers can reach its disk.
"""

import contextlib
import functools
import os
import tempfile
from collections import defaultdict
from collections.abc import Callable, Hashable
from typing import Any, NamedTuple

from tidegraph.graph.probing import class_names
from tidegraph.integrations.dask.adapter import Source
from tidegraph.integrations.dask.calls import Call, Computed, name_of
from tidegraph.integrations.dask.editing import after, renamed
from tidegraph.integrations.dask.scan import Scan
from tidegraph.integrations.dask.task_spec import DataNode, GraphNode, List, Task, TaskRef
from tidegraph.integrations.dask.unfusing import Unfuser
from tidegraph.integrations.writers import assembling, file_targets, zarr_arrays
from tidegraph.integrations.writers.client_side import ClientTasks
from tidegraph.integrations.writers.file_calls import CLOSE, PARAMETERS, Selector, uses_target
from tidegraph.integrations.writers.file_targets import is_in_memory
from tidegraph.integrations.writers.file_writes import FileWrites
from tidegraph.writes import fences, locks, pieces, sidecars, skeletons, staging


class _Use(NamedTuple):
    """A call that is now a whole task."""

    origin: Hashable  # the task that it was part of
    task: Any
    arguments: dict[str, Any]  # as the task holds them
    known: dict[str, Any]  # their values, or ``Computed``


def plan(
    source: Source, scan: Scan, calls: list[Call], wanted: list[Hashable]
) -> tuple[Source, list[Hashable], FileWrites]:
    """The graph for the cluster, what to ask of it, and the client's part."""
    planner = _Planner(scan, calls)
    source = source.replacing(planner.replacements).marking_once(planner.commits)
    if planner.for_client:
        writes = planner.writes
        tasks = ClientTasks(
            source.graph, planner.for_client, wanted, writes.stopping, writes.conclude
        )
        planner.writes.client_tasks = tasks
        source = source._replace(graph={**source.graph, **tasks.inputs})
        wanted = list(tasks.inputs)
    return source, wanted, planner.writes


class _Planner:
    def __init__(self, scan: Scan, calls: list[Call]) -> None:
        self.writes = FileWrites()
        self.replacements: dict[Hashable, dict[Hashable, Any]] = {}
        self.commits: list[Hashable] = []
        self.for_client: list[Hashable] = []
        self._scan = scan
        self._folders: dict[str, str] = {}  # of pieces for the client, by their parent

        unfuser = Unfuser(lambda function: uses_target(name_of(function)))
        selector = Selector(calls)
        closes: list[_Use] = []
        by_target: dict[int, list[_Use]] = defaultdict(list)
        for origin, whole in {call.key: call.task for call in calls}.items():
            self.replacements[origin] = tasks = unfuser.split(origin, whole)
            for task in list(tasks.values()):
                if isinstance(task, Task) and (name := name_of(task.func)) in PARAMETERS:
                    use = self._read(origin, task, PARAMETERS[name])
                    if selector.is_selected(name, use.known):
                        (closes if name == CLOSE else by_target[id(use.known["out"])]).append(use)
        by_path: dict[str | None, list[list[_Use]]] = defaultdict(list)
        for uses in by_target.values():
            by_path[file_targets.skeleton_path(uses[0].known["out"])].append(uses)
        for uses in by_path.pop(None, []):
            file_targets.sync_when_closed(target := uses[0].known["out"])
            if (path := file_targets.open_path(target)) is not None:
                self.writes.handles.append((target, path))
            self._write_here(uses, path)
        for path, groups in by_path.items():
            self._write_file(str(path), groups)
        for use in closes:
            self._close_here(use)

    def _read(self, origin: Hashable, task: Any, parameters: tuple[str, ...]) -> _Use:
        arguments = dict(zip(parameters, task.args, strict=False)) | task.kwargs
        return _Use(origin, task, arguments, {k: self._value(v) for k, v in arguments.items()})

    def _value(self, item: Any) -> Any:
        if isinstance(item, DataNode):
            return item.value
        if isinstance(item, TaskRef):
            node = self._scan.position(item.key)
            return self._scan.tasks[node] if node in self._scan.literals else Computed(item.key)
        return Computed() if isinstance(item, GraphNode) else item

    def _add(self, use: _Use, key: Hashable, function: Any, /, *args: Any, **named: Any) -> TaskRef:
        self.replacements[use.origin][key] = Task(key, function, *args, **named)
        return TaskRef(key)  # type: ignore[arg-type]

    def _close_here(self, use: _Use) -> None:
        """xarray ends a delayed write by closing the file, which only the client has open."""
        path = file_targets.store_path(use.known["store"])
        in_place = any(claim.path == path for claim in self.writes.in_place)
        if path is not None and not in_place and _hand_over(path):
            self._add(use, use.task.key, after, None, use.arguments["writes"])
        else:
            self.for_client.append(use.task.key)

    def _write_file(self, path: str, groups: list[list[_Use]]) -> None:
        targets = [uses[0].known["out"] for uses in groups]
        self.writes.targets[path] = targets
        self.writes.claims.add(*os.path.split(path))
        claim = skeletons.Claim(path)
        read_back = any(use.known.get("return_stored", True) for uses in groups for use in uses)
        movable = _hand_over(path) and not read_back
        openers = [file_targets.opener(target, path) if movable else None for target in targets]
        if None in openers:
            self.writes.in_place.append(claim)
            for uses in groups:
                self._write_here(uses, path)
            return

        self.writes.withdrawn.append(claim)
        staged = [List(*[self._stage(use, claim.folder) for use in uses]) for uses in groups]
        first, label = groups[0][0], claim.folder[-16:]
        where = claim.folder, path
        made = self._add(first, f"assemble-{label}", _assemble, *where, openers, *staged)
        committed = self._add(first, f"commit-{label}", _commit, claim.folder, made, path)
        tidied = self._add(first, f"tidy-{label}", _tidy, claim.folder, committed)
        self.commits.append(committed.key)
        self.writes.writers[os.path.dirname(path)].append(tidied.key)
        for uses in groups:
            for use in uses:
                self._add(use, use.task.key, after, None, tidied)

    def _stage(self, use: _Use, folder: str) -> TaskRef:
        parts = map(use.arguments.get, ("x", "index", "region"))
        return self._add(use, renamed("stage", use.task.key), _stage, folder, *parts)

    def _write_here(self, uses: list[_Use], path: str | None) -> None:
        target = uses[0].known["out"]
        zarr_arrays.claim_cached(target, self.writes.claims)
        if path is not None:
            self.writes.own_folders.add(os.path.dirname(path))
            self.writes.claims.add(*os.path.split(path))
        folder = None
        if path is not None and os.access(os.path.dirname(path), os.W_OK):
            folder = self._folder_in(os.path.dirname(path))
        elif path is not None or not is_in_memory(target):
            folder = self._folder_in(tempfile.gettempdir())
        here = functools.partial(self.writes.claims.placed, folder or "")
        is_quiet = "RasterioWriter" in class_names(target) and path is not None
        for use in uses:
            arguments = dict(use.arguments)
            self.for_client.append(use.task.key)
            # Made on a worker, a target or a lock would reach the client as a copy.
            for part in map(use.known.get, ("out", "lock")):
                if isinstance(part, Computed):
                    self.for_client.append(self._maker_of(part.key))
            if "x" in arguments:
                sent = self._add(use, renamed("stage", use.task.key), _send, folder, arguments["x"])
                arguments["x"] = Task(None, _receive, here, sent)
                store = functools.partial(_with_room, here, use.task.func)
                self._add(use, use.task.key, store if is_quiet else use.task.func, **arguments)

    def _maker_of(self, key: Hashable) -> Hashable:
        node = self._scan.position(key)
        return key if node is None else self._scan.keys[node]

    def _folder_in(self, parent: str) -> str:
        if parent not in self._folders:
            self._folders[parent] = staging.folder_beside(os.path.join(parent, "chunks"))
            self.writes.folders.append(self._folders[parent])
        return self._folders[parent]


def _hand_over(path: str) -> bool:
    """Close the client's handles on a file, and tell whether a worker may then replace it."""
    skeletons.await_writers(path)
    with skeletons.flushing(path):
        file_targets.close_handles(path)
    in_use = staging.is_open_to_write(path) or staging.has_other_names(path)
    return os.path.exists(path) and staging.is_replaceable(path) and not in_use


def _stage(folder: str, chunk: Any, index: Any, region: Any) -> str:
    try:
        return pieces.save(fences.placed(folder), (chunk, index, region))
    except OSError:
        fences.mind_reach(folder)
        raise


def _send(folder: str | None, value: Any) -> tuple[str | None, Any]:
    return pieces.send(folder and fences.placed(folder), value)


def _receive(folder: Callable[[], str], sent: tuple[str | None, Any]) -> Any:
    return pieces.receive(folder(), sent)


def _with_room(folder: Callable[[], str], store: Any, /, **arguments: Any) -> Any:
    """GDAL only logs that it could not flush a block."""
    result = store(**arguments)
    staging.require_room(folder())
    return result


def _assemble(folder: str, path: str, openers: list[Any], *staged: list[str]) -> str:
    skeleton = os.path.join(folder := fences.placed(folder), skeletons.SKELETON)
    return assembling.assemble(folder, skeleton, path, openers, *staged)


def _commit(folder: str, finished: str, path: str) -> None:
    folder = fences.placed(folder)
    with contextlib.closing(fences.Replacement(path)) as replacement:
        if fences.has_ended(path):
            raise fences.refusal(path)
        os.rename(finished, replacement.file)
        locks.require_basis(folder, path)
        locks.require_free(path)
        replacement.commit()
    sidecars.commit(folder)


def _tidy(folder: str, _: None) -> None:
    staging.discard(fences.placed(folder))
