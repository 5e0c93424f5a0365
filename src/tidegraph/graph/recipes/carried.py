"""Give a persisted collection its chunks when it is pickled inside a function or an argument.

Dask does not look there, so the chunks are no inputs of the task, and its own ``compute`` could not
reach them. Their owner gives copies instead, or else why it cannot. That is raised only by a task
that computes one, since a shape or a coordinate can be read without them.
"""

import sys
from collections.abc import Callable, Hashable, Mapping
from types import MethodType
from typing import Any, Final, NoReturn

from tidegraph.errors import GraphError, TidegraphError

Copier = Callable[[Any, tuple[tuple[int, int], ...]], Any]
"""Is given an owner, and graphs with tasks. What it gives is unpickled as their values."""

_HOLDERS: Final = frozenset({"MaterializedLayer", "Delayed", "FromGraph"})  # of persist's handles


def is_finalizer(obj: object) -> bool:
    """xarray's are methods, so they bring their lazy objects, whose chunks they get as inputs."""
    names = "_dask_postcompute", "_dask_finalize"
    return type(obj) is MethodType and getattr(obj, "__name__", "") in names


def reduce(holder: Any, copier: Copier = lambda owner, tasks: owner.values_of(tasks)) -> Any:
    """``NotImplemented`` unless it holds persisted chunks."""
    if (kind := type(holder)).__name__ not in _HOLDERS or not kind.__module__.startswith("dask."):
        return NotImplemented
    if (persisted := sys.modules.get("tidegraph.integrations.dask.persisted")) is None:
        return NotImplemented
    if kind.__name__ == "FromGraph":
        graph = holder.operand("layer")
    else:
        graph = holder._dask if kind.__name__ == "Delayed" else holder.mapping
    handles: dict[object, dict[Hashable, tuple[int, int]]] = {}  # by owner
    for key, task in graph.items() if type(graph) is dict else ():
        if isinstance(task, persisted.Persisted) and task.key.owner is not None:
            handles.setdefault(task.key.owner, {})[key] = task.key.graph, task.key.task
    if not handles:
        return NotImplemented
    rest = {key: task for key, task in graph.items() if not any(key in x for x in handles.values())}
    parts = []
    for owner, tasks in handles.items():
        try:
            values = copier(owner, tuple(tasks.values()))
        except TidegraphError as error:
            values = f"this task cannot compute a persisted collection that it was given: {error}"
        parts.append((list(tasks), values))
    filled = _Filled(rest, parts)
    if kind.__name__ == "FromGraph":
        make, arguments = holder.__reduce__()
        names = sys.modules.get("tidegraph.integrations.dask.frames.serial_names")
        if names and not any(isinstance(values, str) for _, values in parts):
            arguments = names.as_carried(holder, arguments)
        return make, tuple(filled if x is graph else x for x in arguments)
    if kind.__name__ == "Delayed":
        return kind, (holder._key, filled, holder._length, holder._layer)
    return _layer, (kind, filled, holder.annotations, holder.collection_annotations)


class _Filled:
    def __init__(self, *arguments: Any) -> None:
        self._arguments = arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return _fill, self._arguments


def _fill(rest: Mapping[Any, Any], parts: list[tuple[list[Any], Any]]) -> dict[Any, Any]:
    from dask._task_spec import DataNode, Task

    graph = dict(rest)
    for keys, values in parts:
        if isinstance(values, str):
            graph |= {key: Task(key, _refuse, values) for key in keys}
        else:
            graph |= {key: DataNode(key, x) for key, x in zip(keys, values, strict=True)}
    return graph


def _layer(kind: Any, graph: dict[Any, Any], annotations: Any, of_collection: Any) -> Any:
    layer = kind(graph, collection_annotations=of_collection)
    layer.annotations = annotations
    return layer


def _refuse(reason: str) -> NoReturn:
    raise GraphError(reason)
