"""Run a marked step once, though Dask has fused a copy of it into each of its readers.

It does that when collections were optimised apart, as by a frame's ``to_bag`` or ``values``.
A fused task keeps its steps' keys, and by Dask's own rule one key is one task.
"""

# mypy: allow-untyped-calls

from collections import Counter
from collections.abc import Hashable
from typing import Any

from dask._task_spec import Alias, GraphNode, Task, TaskRef, _execute_subgraph

from tidegraph.graph import once
from tidegraph.integrations.dask.adapter import Source
from tidegraph.integrations.dask.editing import fused
from tidegraph.integrations.dask.lazy_partitions import draw_out
from tidegraph.integrations.dask.unfusing import inputs_first

_Steps = dict[Hashable, Any]


def with_marked_steps_shared(source: Source) -> Source:
    graph = source.graph
    keys = [key for key, task in graph.items() if keeps_keys(task)]
    holders = [keys[index] for index in once.find_marked([graph[key] for key in keys])]
    steps = {key: _steps_of(key, graph[key]) for key in holders}
    marked = {key: _marked_among(own) for key, own in steps.items()}
    copies = Counter(name for names in marked.values() for name in names)
    copies.update(name for name in list(copies) if name not in steps and _is_task(graph, name))
    replacements = {}
    for key, own in steps.items():
        if shared := [name for name in marked[key] if copies[name] > 1]:
            tasks = _cut(key, own, shared).items()
            replacements[key] = {k: x for k, x in tasks if k == key or not _is_task(graph, k)}
    return source.replacing(replacements) if replacements else source


def _is_task(graph: Any, key: Hashable) -> bool:
    """An alias may lead to the very task in which that step is fused."""
    return key in graph and type(graph[key]) is not Alias


def keeps_keys(task: Any) -> bool:
    """The steps of a blockwise layer's task have only their layers' names."""
    if type(task) is not Task or task.func is not _execute_subgraph:
        return False
    steps, _, _, *given = task.args
    are_nodes = all(type(key) is tuple and isinstance(x, GraphNode) for key, x in steps.items())
    return are_nodes and all(type(x) is TaskRef for x in given)


def _steps_of(key: Any, task: Any) -> _Steps:
    """With those of the fused tasks within it, and in terms of the graph's own keys."""
    if not keeps_keys(task):
        return {key: task}
    inner, result, names, *given = task.args
    renames = {name: x.key for name, x in zip(names, given, strict=True) if name != x.key}
    steps: _Steps = {key: Alias(key, result)}
    for name, step in inner.items():
        steps |= _steps_of(name, step.substitute(renames) if renames else step)
    return steps


def _marked_among(steps: _Steps) -> list[Hashable]:
    names = list(steps)
    return [names[index] for index in once.find_marked(list(steps.values()))]


def _cut(key: Hashable, steps: _Steps, shared: list[Hashable]) -> _Steps:
    """Into tasks that end at those steps, and at any before them that two others read."""
    readers = Counter(name for step in steps.values() for name in step.dependencies)
    ends = {key, *shared, *(name for name in inputs_first(steps, shared) if readers[name] > 1)}
    inner = {name: step for name, step in steps.items() if name not in ends}
    scope = {name: TaskRef(name) for name in readers if name not in inner}
    tasks = {}
    for end in ends:
        given = {name: x for name, x in scope.items() if name != end}
        tasks[end] = fused(end, inner | {end: steps[end]}, end, given)
    draw_out(tasks, ends - {key})
    return tasks
