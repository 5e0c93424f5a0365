"""Lift certain calls out of nested and fused tasks, so that each is a task of its own.

What feeds such a call stays fused wherever it can, so the work on a chunk is still one task.
"""

import itertools
from collections import Counter
from collections.abc import Callable, Hashable, Iterable, Mapping
from typing import Any, Final

from dask._task_spec import Alias, DataNode, GraphNode, Task, TaskRef, _execute_subgraph

from tidegraph.integrations.dask.editing import fused
from tidegraph.integrations.dask.scan import reads

_Scope = dict[Hashable, Any] | None  # what a fused task's inner keys stand for in the graph
_COMPUTED: Final = (Task, TaskRef, Alias)


class Unfuser:
    def __init__(self, is_wanted: Callable[[Any], bool]) -> None:
        self._is_wanted = is_wanted
        self._key: tuple[Any, ...] = ()
        self._tasks: dict[Hashable, Any] = {}

    def split(self, key: Hashable, task: Any) -> dict[Hashable, Any]:
        """Tasks that do what this one did. ``key`` is among them, as an alias."""
        self._key = key if type(key) is tuple else (key,)
        self._tasks = tasks = {}
        tasks[key] = Alias(key, self._shared(self._lift(task, None)).key)  # type: ignore[arg-type]
        return tasks

    def split_after(self, key: Hashable, task: Any) -> dict[Hashable, Any]:
        """The same, but the work that only one wanted call needs is in that call's task."""
        tasks = self.split(key, task)
        ends = {k: x for k, x in tasks.items() if k == key or self._is_wanted(x.func)}
        steps = {k: x for k, x in tasks.items() if k not in ends}
        behind = {end: inputs_first(steps | {end: x}, [end]) for end, x in ends.items()}
        uses = Counter(itertools.chain(*behind.values()))
        for end in ends.keys() - {key}:
            tasks[end] = Task.fuse(*(tasks[k] for k in behind[end] if uses[k] == 1), key=end)  # type: ignore[arg-type]
        return tasks

    def keeps_order(self, item: Any) -> bool:
        """Whether no wanted call is nested beside other work, which it may be meant to follow."""
        if not self._holds_wanted(item):
            return True
        if item.func is _execute_subgraph:
            return all(map(self.keeps_order, (*item.args[0].values(), *item.args[3:])))
        parts = [x for x in (*item.args, *item.kwargs.values()) if isinstance(x, _COMPUTED)]
        if not any(map(self._holds_wanted, parts)):
            return True
        return len(parts) == 1 and self.keeps_order(parts[0])

    def _holds_wanted(self, item: Any) -> bool:
        if not isinstance(item, Task):
            return False
        parts: Iterable[Any] = (*item.args, *item.kwargs.values())
        if item.func is _execute_subgraph:
            parts = (*item.args[0].values(), *item.args[3:])
        return self._is_wanted(item.func) or any(map(self._holds_wanted, parts))

    def _lift(self, item: Any, scope: _Scope) -> Any:
        """The same argument, in terms of the graph's own keys."""
        if isinstance(item, TaskRef | Alias):
            key = item.key if isinstance(item, TaskRef) else item.target
            return TaskRef(key) if scope is None else scope[key]
        if not isinstance(item, Task):
            return item
        holds_wanted = self._holds_wanted(item)
        if not holds_wanted and (scope is None or not item.dependencies):
            return item
        arguments = [self._lift(part, scope) for part in item.args]
        if item.func is _execute_subgraph and holds_wanted:
            return self._open(*arguments)
        named = {name: self._lift(part, scope) for name, part in item.kwargs.items()}
        task = Task(item.key, item.func, *arguments, **named)
        return self._shared(task) if self._is_wanted(item.func) else task

    def _shared(self, item: Any) -> Any:
        """An argument that can be used twice without anything being computed twice."""
        if not isinstance(item, Task):
            return item
        name, *index = self._key
        key = (f"{name}-part{len(self._tasks)}", *index)
        self._tasks[key] = Task(key, item.func, *item.args, **item.kwargs)
        return TaskRef(key)

    def _open(self, steps: dict[Hashable, Any], result: Hashable, names: Any, *given: Any) -> Any:
        scope = dict(zip(names, map(self._shared, given), strict=True))
        steps = {
            k: step if isinstance(step, GraphNode) else DataNode(k, step)
            for k, step in steps.items()
        }
        order = list(inputs_first(steps, [result]))
        opened: set[Hashable] = set()
        for key in order:
            if self._holds_wanted(steps[key]) or not opened.isdisjoint(steps[key].dependencies):
                opened.add(key)
        feeding = {read for key in opened for read in steps[key].dependencies if read in steps}
        feeding = feeding - opened if opened else {result}
        # A literal must stay one, since planners look for the arrays that calls are given.
        if len(feeding) == 1 and any(isinstance(steps[k], Task) for k in set(order) - opened):
            (last,) = feeding
            scope[last] = self._shared(fused(last, steps, last, scope))
            order = [key for key in order if key in opened]
        for key in order:
            scope[key] = self._shared(self._lift(steps[key], scope))
        return scope[result]


def inputs_first(tasks: Mapping[Any, Any], results: list[Hashable]) -> dict[Hashable, None]:
    """The keys of the tasks behind some results, each after those it reads."""
    order: dict[Hashable, None] = {}
    pending = results[::-1]
    while pending:
        if pending[-1] in order or pending[-1] not in tasks:
            pending.pop()
        elif unseen := [k for k in reads(tasks[pending[-1]]) if k in tasks and k not in order]:
            pending += reversed(unseen)
        else:
            order[pending.pop()] = None
    return order
