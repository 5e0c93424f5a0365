"""Keep what Dask would lose before any scheduler saw the graph.

Dask drops annotations when it optimises, and dataframes record none. So there ``at_most_once`` is
turned into a marked function, which goes wherever its task does. ``mark_hooks`` says where.
"""

# mypy: allow-untyped-calls

import inspect
import operator
from collections.abc import Mapping
from typing import Any, Final

from dask._task_spec import Task, convert_legacy_task
from dask.base import get_annotations, is_dask_collection
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer

from tidegraph.graph import once
from tidegraph.graph.dask.calls import name_of
from tidegraph.graph.dask.persisted import CHOSEN_KEYS, FutureKey
from tidegraph.graph.recipes.frozen import same
from tidegraph.graph.recipes.library_hooks import Hooks
from tidegraph.values.codec import ATOMS


def keep_marks(wanted: bool) -> None:
    _hooks.activate(wanted)


def _with_marks_in_tasks(item: Any, met: dict[int, Any]) -> Any:
    """The item itself, unless it has annotated collections. ``met`` has the answers, by id."""
    if (kind := type(item)) in ATOMS:
        return item
    if id(item) not in met:
        met[id(item)] = item  # for a cycle to end at
        if kind is list or kind is tuple or kind is dict:
            parts = list(item.values() if kind is dict else item)
            new = [_with_marks_in_tasks(part, met) for part in parts]
            if any(map(operator.is_not, new, parts)):
                met[id(item)] = kind(zip(item, new, strict=True) if kind is dict else new)
        else:
            met[id(item)] = _marked_collection(item)
    return met[id(item)]


def _marked_collection(item: Any) -> Any:
    if not is_dask_collection(item) or type(item).__module__.startswith("dask.dataframe"):
        return item
    graph = item.__dask_graph__()
    layers = dict(getattr(graph, "layers", {}))
    marked = [name for name, x in layers.items() if (x.annotations or {}).get("at_most_once")]
    if not marked:
        return item
    keys, mark = graph.get_all_external_keys(), once.at_most_once(same)
    for name in marked:
        annotations, tasks = layers[name].annotations, dict(layers[name])
        says = annotations["at_most_once"]
        for key in filter(says, list(tasks)) if callable(says) else list(tasks):
            if isinstance(task := convert_legacy_task(key, tasks[key], keys), Task):
                tasks[key] = _marked_task(key, task, mark)
        layers[name] = MaterializedLayer(tasks, annotations)
    rebuild, arguments = item.__dask_postpersist__()
    return rebuild(HighLevelGraph(layers, graph.dependencies), *arguments)


def _marked_task(key: Any, task: Any, mark: Any) -> Any:
    """Its own call stays in sight, but a bag's optimiser would drop a nested one that lists."""
    if task.func is list or name_of(task.func) == ("dask.bag.core", "reify"):
        return Task(key, once.at_most_once(task.func), *task.args)
    return Task(key, mark, task)


def optimizing(original: Any, /, *arguments: Any, **keywords: Any) -> Any:
    arguments, keywords = _with_marks_in_tasks((arguments, keywords), {})
    return original(*arguments, **keywords)


def applying(original: Any, /, *arguments: Any, **keywords: Any) -> Any:
    if not get_annotations().get("at_most_once"):
        return optimizing(original, *arguments, **keywords)
    given = list(arguments)
    for place, name in enumerate(inspect.signature(original).parameters):
        if name not in _CALLED:  # the rest are the function's own, and must reach it as they are
            continue
        if place < len(given):
            given[place] = _marked(given[place])
        elif name in keywords:
            keywords[name] = _marked(keywords[name])
    return optimizing(original, *given, **keywords)


def _marked(item: Any) -> Any:
    is_function = callable(item) and not (isinstance(item, Mapping) or is_dask_collection(item))
    return once.at_most_once(item) if is_function and not once.is_marked(item) else item


def _delayed_leaf(original: Any, leaf: Any, item: Any, key: Any, *rest: Any, **named: Any) -> None:
    """Dask would make one of ``delayed(future)`` and a task with the future's name."""
    if isinstance(key, FutureKey) and key in CHOSEN_KEYS:
        key = f"future-{key}-{id(key):x}"
    original(leaf, item, key, *rest, **named)


_CALLED: Final = ("func", "function", "arg", "chunk", "aggregate", "combine")
_hooks: Final = Hooks({"dask.delayed": {"DelayedLeaf.__init__": _delayed_leaf}})
