"""Fuse the chains that Dask leaves in a dataframe's graph, so that a partition is copied less.

Dask fuses the chains of arrays and bags, but for dataframes only the steps that work partition by
partition. Around a shuffle, that leaves whole partitions to be stored for a single reader. A fused
task is retried from its own inputs, and a failure is traced to the step that raised.

A join absorbs its part of both shuffles. Otherwise the side that was ready first would be put
together, and held, for as long as the other took.
"""

from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np
from dask._task_spec import Task, convert_legacy_task

from tidegraph.graph.rewrites.layer import Barrier
from tidegraph.integrations.dask.scan import Scan


def fuse_chains(
    graph: Mapping[Any, Any], scan: Scan, roots: list[int]
) -> dict[Hashable, dict[Hashable, Any]]:
    """Replacements for the tasks that end chains. What they absorb is then culled."""
    edges = scan.edges
    sole = edges.fan_out() == 1
    sole[roots] = False
    readers = edges.readers()
    candidates = sole[edges.inputs] & (edges.counts[readers] == 1)
    tasks: dict[int, Any] = {}

    def task(node: int) -> Any:
        if node not in tasks:
            key = scan.keys[node]
            tasks[node] = convert_legacy_task(key, graph.get(key), graph)
        return tasks[node]

    def barrier_behind(node: int) -> int | None:
        """Along a chain. The last step's second input is its index, if that has gone apart."""
        while sole[node] and 0 < len(inputs := edges.of(node)) <= 2:
            if gates := [x for x in inputs if type(task(x)) is Barrier]:
                return int(gates[0]) if len(gates) == 1 else None
            if len(inputs) == 2:
                break
            node = inputs[0]
        return None

    def is_join(reader: int) -> bool:
        """Two parts of one barrier would stop that from being an exchange."""
        left, right = map(barrier_behind, edges.of(reader))
        return left is not None and right is not None and left != right

    sides = sole[edges.inputs] & (edges.counts[readers] == 2) & (edges.counts[edges.inputs] <= 2)
    candidates[sides] = list(map(is_join, readers[sides].tolist()))
    absorbs: dict[int, list[int]] = {}
    for source, reader in np.stack((edges.inputs, readers), 1)[candidates].tolist():
        first, second = task(source), task(reader)
        if (
            _is_call(first, scan.keys[source])
            and _is_call(second, scan.keys[reader])
            and first.key in second.dependencies  # and not through an alias
            and reader not in scan.repeats  # nor both ways, which would keep the original
        ):
            absorbs.setdefault(reader, []).append(source)

    replacements = {}
    for last in absorbs.keys() - {source for sources in absorbs.values() for source in sources}:
        chain = [last]
        for node in chain:  # which grows
            chain += absorbs.get(node, [])
        key = scan.keys[last]
        replacements[key] = {key: Task.fuse(*map(task, reversed(chain)), key=key)}
    return replacements


def _is_call(task: Any, key: Hashable) -> bool:
    return type(task) is Task and key is not None and task.key == key
