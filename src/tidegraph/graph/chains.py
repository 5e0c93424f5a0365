"""Fuse the chains that Dask leaves in a dataframe's graph, so that a partition is copied less.

Dask fuses the chains of arrays and bags, but for dataframes only the steps that work partition by
partition. Around a shuffle, that leaves whole partitions to be stored for a single reader. A fused
task is retried from its own inputs, and a failure is traced to the step that raised.
"""

from collections.abc import Hashable, Mapping
from typing import Any, Final

import numpy as np
from dask._task_spec import Task, convert_legacy_task

from tidegraph.graph.scan import Scan

_SIDES: Final = 2  # of a join


def fuse_chains(
    graph: Mapping[Any, Any], scan: Scan, roots: list[int]
) -> dict[Hashable, dict[Hashable, Any]]:
    """Replacements for the tasks that end chains. What they absorb is then culled."""
    edges = scan.edges
    sole = edges.fan_out() == 1
    sole[roots] = False
    readers = edges.readers()
    candidates = sole[edges.inputs] & (edges.counts[readers] <= _SIDES)
    tasks: dict[int, Any] = {}

    def task(node: int) -> Any:
        if node not in tasks:
            key = scan.keys[node]
            given: Any = graph.get(key)
            if _calls(given, "dask.dataframe.shuffle", "shuffle_group_2"):
                given = _without_empty_pieces, given
            tasks[node] = convert_legacy_task(key, given, graph)
        return tasks[node]

    absorbs: dict[int, list[int]] = {}
    for source, reader in np.stack((edges.inputs, readers), 1)[candidates].tolist():
        # A concatenation is as cheap as storing its result, so it need not run side by side.
        if edges.counts[reader] == 1 or _calls(
            scan.tasks[source], "dask.dataframe.core", "_concat"
        ):
            first, second = task(source), task(reader)
            if (
                _is_call(first, scan.keys[source])
                and _is_call(second, scan.keys[reader])
                and first.key in second.dependencies  # and not through an alias
            ):
                absorbs.setdefault(reader, []).append(source)

    replacements = {}
    absorbed = {source for sources in absorbs.values() for source in sources}
    for last in absorbs.keys() - absorbed:
        chain = [last]
        for node in chain:
            chain += absorbs.get(node, ())
        key = scan.keys[last]
        replacements[key] = {key: Task.fuse(*map(task, reversed(chain)), key=key)}
    return replacements


def _is_call(task: Any, key: Hashable) -> bool:
    return type(task) is Task and key is not None and task.key == key


def _calls(task: Any, module: str, name: str) -> bool:
    """Dask writes a shuffle's tasks as plain tuples."""
    function = task[0] if type(task) is tuple and task else None
    return (
        getattr(function, "__name__", None) == name
        and getattr(function, "__module__", None) == module
    )


def _without_empty_pieces(cut: tuple[dict[int, Any], Any]) -> tuple[dict[int, Any], Any]:
    """A shuffle that changes the number of partitions ends by cutting a piece for every output.

    Nearly all are empty, and a reader that finds its piece missing takes the spare empty frame.
    """
    pieces, empty = cut
    return {output: piece for output, piece in pieces.items() if len(piece)}, empty
