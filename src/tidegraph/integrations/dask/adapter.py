"""What Dask hands a scheduler, as a mapping with its annotations. Plain dicts need no Dask."""

import contextlib
import sys
from collections.abc import Hashable, Iterable, Iterator, Mapping
from contextvars import ContextVar
from types import MethodType
from typing import Any, Final, NamedTuple

from tidegraph.errors import GraphError
from tidegraph.graph.answer import flatten_keys
from tidegraph.integrations.dask.fusion import Fusion
from tidegraph.integrations.dask.scan import reads
from tidegraph.protocol.resources import checked_resources

Annotations = Mapping[str, Mapping[Hashable, Any]]

HONOURED: Final = frozenset(
    {"retries", "at_most_once", "timeout", "resources", "cores", "priority"}
)
_JOINS: Final = ("finalize-hlgfinalizecompute-", "finalize-compositefinalizecompute-")
_by_task: Final = ContextVar("by_task", default=HONOURED)
reads_annotations: Final = ContextVar("reads_annotations", default=False)
"""Whoever is taking tasks from layers takes their annotations too: see ``travelling_marks``."""


class Source(NamedTuple):
    graph: Mapping[Any, Any]
    annotations: Annotations
    is_expression: bool
    fusion: Fusion = Fusion()
    is_dataframe: bool = False
    ignored: frozenset[str] = frozenset()  # annotations that were given, but have no effect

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

    def marking_once(self, keys: Iterable[Hashable]) -> "Source":
        """With these tasks, too, to be run at most once."""
        if not (added := dict.fromkeys(keys, True)):
            return self
        marks = {**self.annotations.get("at_most_once", {}), **added}
        return self._replace(annotations={**self.annotations, "at_most_once": marks})


def materialize(dsk: Any, keys: Any) -> Source:
    """As in Dask distributed, annotations now in force apply to tasks without their own."""
    source = _with_recorded_annotations(dsk, keys)
    in_force = sys.modules["dask.base"].get_annotations() if "dask.base" in sys.modules else None
    if not in_force:
        return source
    found: dict[str, dict[Hashable, Any]] = {}
    annotate(found, in_force, source.graph)
    for name, values in source.annotations.items():
        found.setdefault(name, {}).update(values)
    return source._replace(annotations=found, ignored=source.ignored | (set(in_force) - HONOURED))


def _with_recorded_annotations(dsk: Any, keys: Any) -> Source:
    if type(dsk) is dict:
        return Source(dsk, {}, False)
    is_expression = not isinstance(dsk, Mapping)
    if is_expression and not hasattr(dsk, "__dask_graph__"):
        raise GraphError(f"expected a mapping or a Dask expression, not {type(dsk).__name__}")

    from dask.utils import ensure_dict

    if not is_expression:
        with reading_annotations():
            return Source(ensure_dict(dsk), _annotations([dsk]), False, ignored=_ignored([dsk]))
    parts = layered_parts(dsk)
    if parts is None:
        graph, delayed = ensure_dict(dsk.__dask_graph__()), _delayed_within(dsk)
        ignored = _ignored(item.dask for item in delayed)
        return Source(graph, _delayed_annotations(delayed), True, Fusion(), True, ignored)
    layered = list(map(layered_graph, parts))
    if any(of_single_tasks(x.annotations) for part in layered for x in part.layers.values()):
        from tidegraph.integrations.dask.lazy_partitions import draw_out
        from tidegraph.integrations.dask.slices import merge_slices

        with reading_annotations():
            kept = _keeping_annotations(parts, keys)
            graph, annotations = ensure_dict(kept, copy=True), _annotations([kept])
            merge_slices(graph, annotations, dsk)
            of_bags = getattr(sys.modules.get("dask.bag.core"), "optimize", object)
            bags = (x.hlg for x in parts if x.low_level_optimizer is of_bags)
            for name in kept.layers.keys() & {name for bag in bags for name in bag.layers}:
                draw_out(graph, kept.layers[name])
    else:
        kept = dsk.__dask_graph__()
        graph, annotations = ensure_dict(kept), _annotations([kept])
    return Source(graph, annotations, True, Fusion(layered), ignored=_ignored(layered))


def _ignored(graphs: Iterable[Any]) -> frozenset[str]:
    layers = (layer for graph in graphs for layer in getattr(graph, "layers", {}).values())
    return frozenset(name for layer in layers for name in layer.annotations or ()) - HONOURED


def of_single_tasks(annotations: Iterable[str] | None) -> frozenset[str]:
    return _by_task.get().intersection(annotations or ())


@contextlib.contextmanager
def common_need(dsk: Any) -> Iterator[dict[str, float]]:
    """The resources that every task asks for alike. They are then no reason to keep any apart."""
    asked, need = [(x.get("resources"), x.get("cores")) for x in _annotations_given(dsk)], {}
    with contextlib.suppress(ValueError):  # a function of the key, or an error for a task to have
        if asked and asked[0][0] and all(each == (asked[0][0], None) for each in asked):
            need = checked_resources(asked[0][0])
    token = _by_task.set(HONOURED - {"resources"} if need else HONOURED)
    try:
        yield need
    finally:
        _by_task.reset(token)


def _annotations_given(dsk: Any) -> list[dict[str, Any]]:
    """To each layer, and to the tasks that are in none."""
    if "dask.base" not in sys.modules:
        return []
    in_force = sys.modules["dask.base"].get_annotations()
    if hasattr(dsk, "layers"):
        graphs, asked = [dsk], []
    elif isinstance(dsk, Mapping):
        graphs, asked = [], [in_force]
    elif (parts := layered_parts(dsk)) is not None:
        graphs, asked = list(map(layered_graph, parts)), []
    else:
        graphs, asked = [item.dask for item in _delayed_within(dsk)] if in_force else [], [in_force]
    layers = (layer for graph in graphs for layer in getattr(graph, "layers", {}).values())
    return asked + [in_force | (layer.annotations or {}) for layer in layers]


def layered_parts(expression: Any) -> list[Any] | None:
    """The collections in an expression, if all are made of layers, as dataframes are not."""
    from dask._expr import HLGExpr, _ExprSequence, _HLGExprSequence

    is_sequence = isinstance(expression, _HLGExprSequence | _ExprSequence)
    parts = list(expression.operands) if is_sequence else [expression]
    return parts if all(isinstance(part, HLGExpr) for part in parts) else None


def layered_graph(part: Any) -> Any:
    """Without building a finalizer's task, which costs time for every chunk."""
    graph = part.operand("dsk")
    return graph if hasattr(graph, "layers") else layered_graph(graph)


def _keeping_annotations(parts: list[Any], keys: Any) -> Any:
    """The parts' layers, fused only in the way that preserves annotations."""
    from dask.blockwise import optimize_blockwise
    from dask.highlevelgraph import HighLevelGraph

    merged = HighLevelGraph.merge(*[part.hlg for part in parts])
    # Dask would fuse layers with different needs, into tasks that need all of it at once.
    needs = {name: (x.annotations or {}).get("resources") for name, x in merged.layers.items()}
    apart = [
        x for name, read in merged.dependencies.items() for x in read if needs.get(x) != needs[name]
    ]
    wanted = flatten_keys(keys)
    fused = optimize_blockwise(merged, keys=wanted + apart)  # type: ignore[no-untyped-call]
    # As Dask's optimiser of arrays would, before it makes the tasks of what may be vast layers.
    of_arrays = getattr(sys.modules.get("dask.array.optimization"), "optimize", object)
    has_arrays = any(part.low_level_optimizer is of_arrays for part in parts)
    return fused.cull(set(wanted)) if has_arrays else fused


def _annotations(graphs: Iterable[Any]) -> dict[str, dict[Hashable, Any]]:
    found: dict[str, dict[Hashable, Any]] = {}
    for graph in graphs:
        for layer in getattr(graph, "layers", {}).values():
            annotate(found, layer.annotations, layer)
    return found


def annotate(found: dict[str, dict[Hashable, Any]], annotations: Any, keys: Iterable[Any]) -> None:
    for name in of_single_tasks(annotations):
        found.setdefault(name, {}).update(said(annotations[name], keys))


def said(annotation: Any, keys: Iterable[Any]) -> dict[Hashable, Any]:
    """Its value for each key. Where Dask has merged layers, it has none for some."""
    if not callable(annotation):
        return dict.fromkeys(keys, annotation)
    values = ((key, annotation(key)) for key in keys)
    return {key: x for key, x in values if type(x).__name__ != "_AnnotationsTombstone"}


@contextlib.contextmanager
def reading_annotations() -> Iterator[None]:
    token = reads_annotations.set(True)
    try:
        yield
    finally:
        reads_annotations.reset(token)


def _delayed_within(expression: Any) -> list[Any]:
    """Dataframes record no annotations, but any ``Delayed`` that they are made from does."""
    from dask.delayed import Delayed

    parts = expression.walk() if hasattr(expression, "walk") else ()
    return [item for part in parts for item in part.operands if isinstance(item, Delayed)]


def _delayed_annotations(delayed: list[Any]) -> Annotations:
    found = {}
    for name, values in _annotations(item.dask for item in delayed).items():
        renamed = {(item.key, 0): values[item.key] for item in delayed if item.key in values}
        found[name] = values | renamed
    return found


def with_finalizers_apart(source: Source, keys: Any) -> Source:
    """Undo Dask's fusion of an xarray object's finalizer with the making of its only chunk.

    It is a method of that object, so its recipe would hold a pickle of the whole graph.
    """
    if not source.is_expression:
        return source
    from dask._task_spec import Alias, Task, _execute_subgraph

    replacements: dict[Hashable, dict[Hashable, Any]] = {}
    for key in flatten_keys(keys):
        if type(alias := source.graph.get(key)) is not Alias or not str(key).startswith(_JOINS):
            continue
        if type(fused := source.graph.get(alias.target)) is not Task or not fused.has_subgraph():
            continue
        steps = dict(fused.args[0])
        last = steps.pop(fused.args[1])
        if type(last) is Task and type(last.func) is MethodType and len(last.dependencies) == 1:
            (chunk,), name = last.dependencies, alias.target
            made = Task(name, _execute_subgraph, steps, chunk, *fused.args[2:])
            replacements[name] = {name: made, key: last.substitute({chunk: name}, key=key)}
    return source.replacing(replacements) if replacements else source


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
    if name.startswith(_JOINS):
        return not task.has_subgraph()
    function = task.func
    return getattr(function, "__name__", "") == "_concat" and function.__module__.startswith("dask")
