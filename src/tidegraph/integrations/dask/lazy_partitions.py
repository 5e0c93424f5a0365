"""Let a bag's partition that is a generator travel, in a graph that Dask has not fused."""

from collections.abc import Hashable, Iterable, Iterator
from typing import Any

from dask._task_spec import Task

from tidegraph.integrations.dask.calls import name_of


def draw_out(graph: dict[Any, Any], keys: Iterable[Hashable]) -> None:
    """In place, for those of these tasks that ``map_partitions`` may have made."""
    for key in keys:
        if type(task := graph.get(key)) is Task and type(key) is tuple:
            is_listed = name_of(task.func)[0].startswith(("dask.", "tidegraph."))
            if task.has_subgraph() or not is_listed:
                graph[key] = Task(key, _drawn_out, task)


def _drawn_out(partition: Any) -> Any:
    """Its reader may count on an iterator, and a list's can be pickled."""
    return iter(list(partition)) if isinstance(partition, Iterator) else partition
