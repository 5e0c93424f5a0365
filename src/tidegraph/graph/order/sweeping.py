"""Number a deep, closely coupled graph level by level.

Depth-first numbers cut a stencil along its diagonals. Each worker then digs into one edge of its
columns, while the neighbour at its other edge starves. A cluster holds a whole level of such a
graph anyway, so it loses nothing by finishing one level before the next.
"""

from typing import Final

import numpy as np

from tidegraph.graph.edges import Edges, Indexes
from tidegraph.graph.order import plan

_DEEP: Final = 32  # levels
_MOST_GROWTH: Final = 16  # of the values that a serial run would hold


def reorder(edges: Edges) -> Indexes | None:
    """The tasks in their new order, or None if the graph is not of that kind."""
    count = len(edges)
    if len(edges.inputs) < 2 * count or 2 * np.count_nonzero(edges.fan_out() > 1) < count:
        return None
    levels = plan.levels_of(edges)
    if levels.max() < _DEEP:
        return None
    order = levels.argsort(kind="stable")
    held = plan.peak_of(edges.renumbered(order)[0])
    return order if held <= _MOST_GROWTH * plan.peak_of(edges) else None
