"""Merge slices into their loads just where Dask does, in a graph that its optimiser has not made.

That optimiser loses annotations, but its work shows in the answer: a load that is merged with a
slice reads only what is kept, and gives other strides, and so other last bits to a sum.
"""

import sys
from collections.abc import Hashable, Iterator, Mapping
from typing import Any

from dask._task_spec import Alias, Task, _execute_subgraph

from tidegraph.graph.probing import peek


def merge_slices(
    graph: dict[Any, Any], annotations: dict[str, dict[Hashable, Any]], expression: Any
) -> None:
    """In place. A merged load takes the slice's key, since another collection may need it whole."""
    if "dask.array" not in sys.modules:
        return
    from dask.array.optimization import GETTERS

    def is_getter(key: Hashable) -> bool:
        task = graph.get(key)
        function = task[0] if type(task) is tuple and task else peek(task, "func", None)
        return any(function is getter for getter in GETTERS)

    if not any(map(is_getter, graph)):
        return
    for steps in _fused_steps(expression.__dask_graph__()):
        inner = {
            step.target for step in steps.values() if type(step) is Alias and is_getter(step.key)
        }
        for key in steps.keys() - inner:
            run, step = [key], steps[key]
            while type(step) is Alias and is_getter(run[-1]) and step.target in steps:
                run.append(step.target)
                step = steps[step.target]
            if len(run) > 1 and type(step) is Task and is_getter(run[-1]):
                graph[key] = Task(key, step.func, *step.args, **step.kwargs)
                _inherit(annotations, run)


def _fused_steps(optimized: Mapping[Any, Any]) -> Iterator[dict[Any, Any]]:
    for task in optimized.values():
        if type(task) is Task and task.func is _execute_subgraph:
            yield task.args[0]


def _inherit(annotations: dict[str, dict[Hashable, Any]], run: list[Hashable]) -> None:
    """The load, which is last, does the work. So its annotations prevail, and any mark does."""
    for name, values in annotations.items():
        if given := [values[key] for key in run if key in values]:
            values[run[0]] = any(given) if name == "at_most_once" else given[-1]
