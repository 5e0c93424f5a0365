"""What Dask hands a scheduler, as a mapping with its annotations. Plain dicts need no Dask."""

from collections.abc import Hashable, Mapping
from typing import Any, Final, NamedTuple

from tidegraph.errors import GraphError
from tidegraph.graph.answer import flatten_keys
from tidegraph.graph.scan import reads

Annotations = Mapping[str, Mapping[Hashable, Any]]

_HONOURED: Final = frozenset({"retries", "at_most_once"})


class Source(NamedTuple):
    graph: Mapping[Any, Any]
    annotations: Annotations
    is_expression: bool


def materialize(dsk: Any, keys: Any) -> Source:
    if type(dsk) is dict:
        return Source(dsk, {}, False)
    is_expression = not isinstance(dsk, Mapping)
    if is_expression and not hasattr(dsk, "__dask_graph__"):
        raise GraphError(f"expected a mapping or a Dask expression, not {type(dsk).__name__}")

    from dask.utils import ensure_dict

    graph = dsk
    if is_expression:
        graph = _keeping_annotations(dsk, keys) or dsk.__dask_graph__()
    return Source(ensure_dict(graph), _annotations(graph), is_expression)


def _honoured(layer: Any) -> frozenset[str]:
    return _HONOURED.intersection(layer.annotations or ())


def _keeping_annotations(expression: Any, keys: Any) -> Any:
    """An annotated expression's layers, fused only in the way that preserves annotations."""
    from dask._expr import HLGExpr, _ExprSequence, _HLGExprSequence
    from dask.blockwise import optimize_blockwise
    from dask.highlevelgraph import HighLevelGraph

    is_sequence = isinstance(expression, _HLGExprSequence | _ExprSequence)
    parts = expression.operands if is_sequence else [expression]
    if not all(isinstance(part, HLGExpr) for part in parts):
        return None
    if not any(_honoured(layer) for part in parts for layer in _layers(part)):
        return None
    merged = HighLevelGraph.merge(*[part.hlg for part in parts])
    return optimize_blockwise(merged, keys=flatten_keys(keys))  # type: ignore[no-untyped-call]


def _layers(part: Any) -> Any:
    """Without building a finalizer's task, which costs time for every chunk."""
    graph = part.operand("dsk")
    return graph.layers.values() if hasattr(graph, "layers") else _layers(graph)


def _annotations(graph: Any) -> Annotations:
    found: dict[str, dict[Hashable, Any]] = {}
    for layer in getattr(graph, "layers", {}).values():
        for name in _honoured(layer):
            value = layer.annotations[name]
            values = found.setdefault(name, {})
            values.update({key: value(key) if callable(value) else value for key in layer})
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
