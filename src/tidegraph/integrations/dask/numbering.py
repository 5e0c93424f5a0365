"""Choose the tasks' numbers, which are also their priorities.

The base is a depth-first post-order from the outputs, deeper branches first. That culls, finds
cycles, starts the critical path early and streams a single reduction. It is poor wherever a
value has several readers, since it leaves all but one of them for later; ``streaming`` mends that.
Deep grids are the exception: see ``sweeping``.
"""

from collections.abc import Iterator
from typing import Final

import numpy as np

from tidegraph.errors import GraphError
from tidegraph.graph.edges import Edges, Indexes, as_array
from tidegraph.graph.order import streaming, sweeping, unfolding
from tidegraph.integrations.dask.scan import Scan

_UNSEEN, _ENTERED = 0, -1
_TOO_SMALL_TO_MATTER: Final = 8  # tasks
_WORTH_UNFOLDING: Final = 4096  # nodes


def order_tasks(
    scan: Scan, roots: list[int], sizes: Indexes | None = None
) -> tuple[Indexes, Edges, Indexes]:
    """Each task's node, the edges between tasks, and each node's task (-1 if it was culled).

    ``sizes`` has the bytes in each node's value, or 0 where that is not known.
    """
    nodes = None
    if len(scan.edges) > _WORTH_UNFOLDING and roots:
        nodes = unfolding.post_order(scan.edges, roots)
    if nodes is None:
        nodes = _search(scan, roots)
    edges, number = scan.edges.renumbered(nodes)
    scan.require_futures(number >= 0)
    for node in scan.missing:
        if number[node] >= 0:
            raise _dangling(scan, node, nodes)
    if len(nodes) > _TOO_SMALL_TO_MATTER:
        better = sweeping.reorder(edges)
        if better is None:
            weights = None if sizes is None else sizes[nodes]
            better = streaming.reorder(edges, weights, thorough=scan.has_collections)
        if better is not None:
            nodes = nodes[better]
            edges, number = scan.edges.renumbered(nodes)
    return nodes, edges, number


def _search(scan: Scan, roots: list[int]) -> Indexes:
    """Once to learn the depths, and again if that did not happen to take the deeper first."""
    order, depths = _post_order(scan, scan.edges, roots)
    if len(order) > _TOO_SMALL_TO_MATTER:
        depth = np.fromiter(depths, np.int32, len(depths))
        ranks = -depth[scan.edges.inputs]
        if len(order) < len(depths):
            ranks *= (depth > 0).repeat(scan.edges.counts)
        edges = scan.edges.sorted_by(ranks)
        deep_roots = sorted(roots, key=depths.__getitem__, reverse=True)
        if edges is not scan.edges or deep_roots != roots:
            order, _ = _post_order(scan, edges, deep_roots)
    return np.fromiter(order, np.int64, len(order))


def _post_order(scan: Scan, edges: Edges, roots: list[int]) -> tuple[list[int], list[int]]:
    """The needed nodes, inputs first, and every node's depth (0 if it is not needed)."""
    bounds, inputs = as_array(edges.bounds), as_array(edges.inputs)
    depths = [_UNSEEN] * len(edges)
    order: list[int] = []
    path: list[tuple[int, Iterator[int], int]] = []
    node, unvisited, deepest = -1, iter(roots), 0
    while True:
        for source in unvisited:
            depth = depths[source]
            if depth > 0:
                if depth > deepest:
                    deepest = depth
                continue
            if depth:
                raise _cycle(scan, source, [step[0] for step in path] + [node])
            start = bounds[source]
            end = bounds[source + 1]
            # Finish a node at once if it has no inputs, or one that is already finished.
            if start == end or (end - start == 1 and (depth := depths[inputs[start]]) > 0):
                depths[source] = depth = depth + 1
                order.append(source)
                if depth > deepest:
                    deepest = depth
                continue
            depths[source] = _ENTERED
            path.append((node, unvisited, deepest))
            node, unvisited, deepest = source, iter(inputs[start:end]), 0
            break
        else:
            if not path:
                return order, depths
            depths[node] = depth = deepest + 1
            order.append(node)
            node, unvisited, deepest = path.pop()
            if depth > deepest:
                deepest = depth


def _cycle(scan: Scan, node: int, path: list[int]) -> GraphError:
    names = [repr(scan.keys[step]) for step in [*path[path.index(node) :], node]]
    if len(names) > 9:
        names[4:-4] = ["..."]
    return GraphError(f"the graph has a cycle: {' reads '.join(names)}", scan.keys[node])


def _dangling(scan: Scan, node: int, needed: Indexes) -> GraphError:
    key = scan.keys[node]
    readers = np.intersect1d(scan.edges.readers()[scan.edges.inputs == node], needed)
    reader = f"task {scan.keys[readers[0]]!r}" if len(readers) else "a requested alias"
    return GraphError(f"{reader} reads {key!r}, which is not in the graph", key)
