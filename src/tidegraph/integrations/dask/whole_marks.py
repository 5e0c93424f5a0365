"""Keep Dask from making a copy of an ``at_most_once`` step for each of its readers.

Collections that are optimised apart, as by a save with ``compute=False``, each fuse the step into
their own tasks, rename it, or have it load only their columns. One that keeps its key is one task
for all. ``shared_marks`` joins such copies as can still be recognised afterwards.
"""

from typing import Any, Final

from tidegraph.graph import once
from tidegraph.integrations.dask.lazy_partitions import draw_out
from tidegraph.integrations.dask.task_spec import Alias
from tidegraph.library_hooks import Hooks


def _marked(by_key: dict[Any, Any]) -> list[Any]:
    keys = list(by_key)
    return [keys[index] for index in once.find_marked(list(by_key.values()))]


def _fuse_layers(original: Any, graph: Any, keys: Any = ()) -> Any:
    if not once.in_use():
        return original(graph, keys)
    calls = {name: (x.task, x.indices) for name, x in graph.layers.items() if hasattr(x, "io_deps")}
    return original(graph, [*keys, *_marked(calls)])


def _fuse_roots(original: Any, graph: Any, keys: Any) -> Any:
    roots = [graph.layers[name] for name, needs in graph.dependencies.items() if not needs]
    return graph if once.is_in(roots) else original(graph, keys)


def _fuse_chains(original: Any, dsk: Any, keys: Any) -> Any:
    if not once.in_use():
        return original(dsk, keys)
    from tidegraph.integrations.dask.shared_marks import keeps_keys  # which imports more of Dask

    marked = {key for key in _marked(dsk) if not keeps_keys(dsk[key])}.difference(keys)
    draw_out(dsk := dict(dsk), marked)
    return original(dsk, [*keys, *marked])


def _rename(original: Any, step: Any) -> Any:
    """It gives each task beside a copy under a new key, for ``delayed`` to use."""
    graph = original(step)
    for key in _marked(graph) if once.in_use() else ():
        if (copy := step._modify_keys(key)) in graph:
            graph[copy] = Alias(copy, key)
    return graph


def _project(original: Any, step: Any, *args: Any) -> Any:
    is_marked = type(step).__name__ == "FromMapProjectable" and once.is_in(step.func)
    return None if is_marked else original(step, *args)


hooks: Final = Hooks(
    {
        "dask.blockwise": {"optimize_blockwise": _fuse_layers, "fuse_roots": _fuse_roots},
        "dask._expr": {f"ProhibitReuse.{x}": _rename for x in ("__dask_graph__", "_layer")},
        "dask._task_spec": {"fuse_linear_task_spec": _fuse_chains},
        "dask.dataframe.dask_expr.io.io": {"BlockwiseIO._simplify_up": _project},
    }
)
