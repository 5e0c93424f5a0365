"""Name lazy work on persisted data after that data, where Dask names it after the data's recipe."""

# mypy: allow-untyped-calls

from collections import defaultdict
from typing import Any

from dask._task_spec import convert_legacy_graph
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer
from dask.tokenize import tokenize

from tidegraph.integrations.dask.persisted import Persisted, PersistedKey, referent


def after_its_data(value: Delayed) -> Delayed:
    """Tasks that two values shared are still shared, so no write is done twice."""
    graph: Any = value.__dask_graph__()
    (top,) = value.__dask_layers__()
    if not isinstance(graph, HighLevelGraph):
        graph = HighLevelGraph.from_collections(top, graph)
    tasks = dict(graph)
    nodes = convert_legacy_graph(tasks)
    names = {key: _marked(key, data) for key, data in _data_behind(nodes).items()}
    if value.key not in names:
        return value
    for key, name in names.items():
        if not isinstance(tasks[key], Persisted):
            tasks[key] = nodes[key].substitute(names, key=name)
    layers, titles = {}, {}
    for title, layer in graph.layers.items():
        changed = {str(names[key]) for key in layer if key in names}
        titles[title] = _marked(title, changed) if changed else title
        own = {names.get(key, key): tasks[key] for key in layer}
        layers[titles[title]] = MaterializedLayer(own, layer.annotations) if changed else layer
    needs = {titles[x]: {titles[y] for y in ys} for x, ys in graph.dependencies.items()}
    length = getattr(value, "_length", None)
    return Delayed(names[value.key], HighLevelGraph(layers, needs), length, titles[top])


def _data_behind(nodes: dict[Any, Any]) -> dict[Any, set[str]]:
    """The persisted graphs that each task reads, at any remove, if there are any."""
    readers, found = defaultdict[Any, list[Any]](list), defaultdict[Any, set[str]](set)
    pending = []
    for key, node in nodes.items():
        for source in (referent(node), *node.dependencies):
            if isinstance(source, PersistedKey):
                pending.append((key, str(source.graph)))
        for source in node.dependencies:
            readers[source].append(key)
    while pending:
        key, data = pending.pop()
        if data not in found[key]:
            found[key].add(data)
            pending += ((reader, data) for reader in readers[key])
    return found


def _marked(key: Any, marks: set[str]) -> Any:
    if isinstance(key, tuple) and key:
        return _marked(key[0], marks), *key[1:]
    return f"{key}-{tokenize(sorted(marks))}"
