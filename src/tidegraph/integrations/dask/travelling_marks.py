"""Make an ``at_most_once`` annotation travel with its tasks.

An annotation belongs to a layer, and Dask drops it whenever it builds a graph from that layer's
tasks. So a task is given a marked function as it leaves its layer, whoever takes it.
"""

# mypy: allow-untyped-calls

import functools
from collections.abc import Hashable
from typing import Any

from dask._task_spec import Task

from tidegraph.graph import once
from tidegraph.graph.recipes.frozen import same
from tidegraph.integrations.dask import adapter
from tidegraph.integrations.dask.calls import name_of


def leaving(says: Any, key: Hashable, task: Any) -> Any:
    """``says`` is the layer's annotation."""
    return (
        _marked(task)
        if not adapter.reads_annotations.get() and adapter.said(says, [key]).get(key)
        else task
    )


def _marked(task: Any) -> Any:
    """Its own call stays in sight, but a bag's optimiser would drop a nested one that lists."""
    if isinstance(task, Task):
        function, arguments = task.func, task.args
        make: Any = functools.partial(Task, task.key, _data_producer=task.data_producer)
    elif type(task) is tuple and task and callable(task[0]):
        function, arguments, make = task[0], task[1:], lambda *parts: parts
    else:
        return list(map(_marked, task)) if type(task) is list else task
    if once.is_marked(function):
        return task
    if function is list or name_of(function) == ("dask.bag.core", "reify"):
        return make(once.at_most_once(function), *arguments)
    return make(once.at_most_once(same), task)
