"""Change the calls in Dask's tasks, fused or not, and make tasks run at most once and in turn."""

import contextlib
import functools
import itertools
import operator
import os
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from typing import Any

from dask._task_spec import Alias, Task, TaskRef, _execute_subgraph
from dask.utils import apply

from tidegraph.graph.edges import Indexes
from tidegraph.integrations.dask.adapter import Source
from tidegraph.integrations.dask.calls import Call, Wanted, name_of
from tidegraph.integrations.dask.scan import Scan

Change = Callable[[Any], Any]  # from a task that makes one call, to the task that replaces it


class Edits:
    """Changes to a graph. A new task inherits the annotations of its *origin*, an old one."""

    def __init__(self, calls: list[Call], scan: Scan, nodes: Indexes) -> None:
        self._calls, self._scan, self._nodes = calls, scan, nodes
        self._tasks: dict[Hashable, dict[Hashable, Any]] = defaultdict(dict)
        self._once: set[Hashable] = set()
        self._queues: dict[Hashable, dict[Hashable, Hashable]] = defaultdict(dict)  # to origins

    @functools.cached_property
    def depths(self) -> dict[Hashable, int]:
        """For each writing task, the most that lie on any one path to it, counting itself.

        Writes of one depth are independent, so making them wait for each other makes no cycle.
        """
        keys = {self._scan.position(call.key): call.key for call in self._calls}
        depths: dict[int, int] = {}
        for node in itertools.dropwhile(lambda node: node not in keys, self._nodes.tolist()):
            behind = [depths[source] for source in self._scan.edges.of(node) if source in depths]
            if behind or node in keys:
                depths[node] = max(behind, default=0) + (node in keys)
        return {key: depths[node] for node, key in keys.items() if node is not None}

    def put(self, origin: Hashable, task: Any) -> TaskRef:
        self._tasks[origin][task.key] = task
        return TaskRef(task.key)

    def change_calls(self, call: Call, wanted: Wanted, change: Change) -> None:
        """Change every wanted call that this call's task makes."""
        self.put(call.key, _with_key(_changed(self.task_of(call), wanted, change), call.key))

    def mark_once(self, origin: Hashable, key: Hashable, queues: Iterable[Hashable] = ()) -> None:
        """The task runs at most once, and never beside another that is in one of its queues."""
        self._once.add(key)
        for queue in queues:
            self._queues[queue][key] = origin

    def run_once(self, call: Call, *queues: Hashable) -> None:
        """The same, for the whole task that makes a call."""
        self.put(call.key, self.task_of(call))
        self.mark_once(call.key, call.key, queues)

    def runs_once(self, call: Call) -> bool:
        return call.key in self._once

    def split_off(self, call: Call) -> None:
        """Make a last call a task of its own, so that the work fused ahead of it can repeat."""
        task = self.task_of(call)
        if call.is_last and task.func is _execute_subgraph:
            change = functools.partial(wrapped, functools.partial)
            ready = self.put(call.key, with_last_call(task, renamed("prepare", call.key), change))
            self.put(call.key, Task(call.key, operator.call, ready))

    def is_empty(self) -> bool:
        return not self._tasks and not self._once

    def applied_to(self, source: Source) -> Source:
        if self.is_empty():
            return source
        places = {call.key: place for place, call in enumerate(self._calls)}
        waits: dict[tuple[Hashable, Any], dict[Any, None]] = defaultdict(dict)
        for queue in self._queues.values():
            turns = sorted(queue.items(), key=lambda turn: (self.depths[turn[1]], places[turn[1]]))
            for (earlier, _), (key, origin) in itertools.pairwise(turns):
                waits[origin, key][earlier] = None
        for (origin, key), others in waits.items():
            self.put(origin, Task(key, after, self._tasks[origin][key], *map(TaskRef, others)))
        return source.replacing(self._tasks).marking_once(self._once)

    def task_of(self, call: Call) -> Any:
        return self._tasks[call.key].get(call.key) or _with_key(call.task, call.key)


def after(value: Any, *_: Any) -> Any:
    """Gives ``value``, in a task that also waits for the other arguments."""
    return value


def renamed(role: str, key: Any) -> tuple[Any, ...]:
    name, *index = key if type(key) is tuple else (key,)
    return (f"{role}-{name}", *index)


def wrapped(wrapper: Any, call: Any) -> Any:
    """``f(...)`` as ``wrapper(f, ...)``."""
    return Task(call.key, wrapper, call.func, *call.args, **call.kwargs)


def followed_by(function: Any, call: Any) -> Any:
    return Task(call.key, function, call)


def from_here(call: Any) -> Any:
    """The call, with relative paths starting from the client's directory and not the worker's."""
    return wrapped(functools.partial(_from_folder, os.getcwd()), call)


def with_last_call(task: Any, key: Hashable, change: Change) -> Any:
    """The task under a new key, with its last call changed. What that leaves unread is dropped."""
    if task.func is not _execute_subgraph:
        return _with_key(change(task), key)
    steps, result, parameters, *given = task.args
    while isinstance(steps[result], Alias):
        result = steps[result].target
    steps = steps | {result: with_last_call(steps[result], result, change)}
    return fused(key, steps, result, dict(zip(parameters, given, strict=True)))


def fused(key: Hashable, steps: dict[Any, Any], result: Hashable, scope: dict[Any, Any]) -> Any:
    """One task of those steps, and those arguments in ``scope``, that lead to the result."""
    pending, needed = [result], {result}
    while pending:
        fresh = getattr(steps.get(pending.pop()), "dependencies", needed) - needed
        pending += fresh
        needed |= fresh
    kept = {name: step for name, step in steps.items() if name in needed}
    scope = {name: part for name, part in scope.items() if name in needed}
    return Task(key, _execute_subgraph, kept, result, tuple(scope), *scope.values())


def _changed(item: Any, wanted: Wanted, change: Change) -> Any:
    """Whatever holds no wanted call is left as the same object."""
    if not isinstance(item, Task):
        return item

    def all_changed(old: dict[Any, Any]) -> dict[Any, Any]:
        new = {name: _changed(part, wanted, change) for name, part in old.items()}
        return old if all(map(operator.is_, new.values(), old.values())) else new

    parts = [_changed(part, wanted, change) for part in item.args]
    if item.func is _execute_subgraph:
        parts[0] = all_changed(parts[0])
    named = all_changed(item.kwargs)
    if named is not item.kwargs or not all(map(operator.is_, parts, item.args)):
        item = Task(item.key, item.func, *parts, **named)
    function = parts[0] if item.func is apply and parts else item.func
    return change(item) if wanted(name_of(function)) else item


def _with_key(task: Any, key: Hashable) -> Any:
    if task.key == key:
        return task
    if type(task) is not Task:
        return Task(key, after, task)
    return Task(key, task.func, *task.args, **task.kwargs)


def _from_folder(folder: str, function: Any, /, *args: Any, **named: Any) -> Any:
    with contextlib.chdir(folder):
        return function(*args, **named)
