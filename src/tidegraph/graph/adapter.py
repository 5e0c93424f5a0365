"""What Dask hands a scheduler, as a mapping with its annotations. Plain dicts need no Dask."""

from collections.abc import Hashable, Iterable, Mapping
from typing import Any, Final, NamedTuple

from tidegraph.errors import GraphError
from tidegraph.graph.answer import flatten_keys
from tidegraph.graph.fusion import Fusion
from tidegraph.graph.scan import reads

Annotations = Mapping[str, Mapping[Hashable, Any]]

_HONOURED: Final = frozenset({"retries", "at_most_once"})


class Source(NamedTuple):
    graph: Mapping[Any, Any]
    annotations: Annotations
    is_expression: bool
    fusion: Fusion = Fusion()
    is_dataframe: bool = False

    def replacing(self, replacements: Mapping[Hashable, Mapping[Hashable, Any]]) -> "Source":
        """With some tasks each replaced by several, which inherit its annotations."""
        graph = dict(self.graph)
        annotations = {name: dict(values) for name, values in self.annotations.items()}
        for key, tasks in replacements.items():
            graph.update(tasks.items())
            for values in annotations.values():
                if key in values:
                    values.update(dict.fromkeys(tasks, values[key]))
        return self._replace(graph=graph, annotations=annotations)


def materialize(dsk: Any, keys: Any) -> Source:
    if type(dsk) is dict:
        return Source(dsk, {}, False)
    is_expression = not isinstance(dsk, Mapping)
    if is_expression and not hasattr(dsk, "__dask_graph__"):
        raise GraphError(f"expected a mapping or a Dask expression, not {type(dsk).__name__}")

    from dask.utils import ensure_dict

    if not is_expression:
        return Source(ensure_dict(dsk), _annotations([dsk]), False)
    parts = _layered_parts(dsk)
    if parts is None:
        graph = dsk.__dask_graph__()
        return Source(ensure_dict(graph), _dataframe_annotations(dsk, graph), True, Fusion(), True)
    layered = list(map(_layered_graph, parts))
    if any(_honoured(layer.annotations) for part in layered for layer in part.layers.values()):
        graph = _keeping_annotations(parts, keys)
    else:
        graph = dsk.__dask_graph__()
    return Source(ensure_dict(graph), _annotations([graph]), True, Fusion(layered))


def _honoured(annotations: Mapping[str, Any] | None) -> frozenset[str]:
    return _HONOURED.intersection(annotations or ())


def _layered_parts(expression: Any) -> list[Any] | None:
    """The collections in an expression, if all are made of layers, as dataframes are not."""
    from dask._expr import HLGExpr, _ExprSequence, _HLGExprSequence

    is_sequence = isinstance(expression, _HLGExprSequence | _ExprSequence)
    parts = list(expression.operands) if is_sequence else [expression]
    return parts if all(isinstance(part, HLGExpr) for part in parts) else None


def _layered_graph(part: Any) -> Any:
    """Without building a finalizer's task, which costs time for every chunk."""
    graph = part.operand("dsk")
    return graph if hasattr(graph, "layers") else _layered_graph(graph)


def _keeping_annotations(parts: list[Any], keys: Any) -> Any:
    """The parts' layers, fused only in the way that preserves annotations."""
    from dask.blockwise import optimize_blockwise
    from dask.highlevelgraph import HighLevelGraph

    merged = HighLevelGraph.merge(*[part.hlg for part in parts])
    return optimize_blockwise(merged, keys=flatten_keys(keys))  # type: ignore[no-untyped-call]


def _annotations(graphs: Iterable[Any]) -> dict[str, dict[Hashable, Any]]:
    found: dict[str, dict[Hashable, Any]] = {}
    for graph in graphs:
        for layer in getattr(graph, "layers", {}).values():
            _annotate(found, layer.annotations, layer)
    return found


def _annotate(found: dict[str, dict[Hashable, Any]], annotations: Any, keys: Iterable[Any]) -> None:
    for name in _honoured(annotations):
        value = annotations[name]
        values = found.setdefault(name, {})
        values.update({key: value(key) if callable(value) else value for key in keys})


def _dataframe_annotations(expression: Any, graph: Mapping[Any, Any]) -> Annotations:
    """Dataframes record none. Take those now in force, and those of any Delayed within."""
    from dask.base import get_annotations
    from dask.delayed import Delayed

    found: dict[str, dict[Hashable, Any]] = {}
    _annotate(found, get_annotations(), graph)
    parts = expression.walk() if hasattr(expression, "walk") else ()
    delayed = [item for part in parts for item in part.operands if isinstance(item, Delayed)]
    for name, values in _annotations(item.dask for item in delayed).items():
        renamed = {(item.key, 0): values[item.key] for item in delayed if item.key in values}
        found.setdefault(name, {}).update(values | renamed)
    return found


def finalizers(source: Source, keys: Any) -> dict[Hashable, tuple[Any, list[Hashable]]]:
    """The requested tasks that only join a collection's chunks, and the keys that they read.

    On a worker, such a task would gather the whole result, copy it, and then send it again.
    """
    if not source.is_expression:
        return {}
    from dask._task_spec import Task, convert_legacy_task

    found = {}
    for key in flatten_keys(keys):
        name = key[0] if type(key) is tuple and key else key
        if isinstance(name, str) and name.startswith(("finalize-", "repartitiontofewer-")):
            task = convert_legacy_task(key, source.graph.get(key), source.graph)
            if type(task) is Task and _only_joins(name, task):
                found[key] = task, reads(task)
    return found


def _only_joins(name: str, task: Any) -> bool:
    if name.startswith(("finalize-hlgfinalizecompute-", "finalize-compositefinalizecompute-")):
        return not task.has_subgraph()
    function = task.func
    return getattr(function, "__name__", "") == "_concat" and function.__module__.startswith("dask")
