"""Lay a graph's tasks out in a space in which neighbours share data.

A task's *level* is its longest path from a root. Tasks are numbered depth first, so those of one
level lie in order from one side of the graph to the other, and a task's *place* is how far along
its level it is. Then a column of a stencil, or a branch of a tree, has about the same place at
every level. The scheduler gives each worker a stretch of places.

The plan is only advice: a bad one costs transfers.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.edges import Edges, Indexes, as_array
from tidegraph.protocol.names import PLACES

_GOLDEN: Final = 0.6180339887
_LEVEL_COST: Final = 200  # a pass of numpy over one level takes as long as a loop over this many
_FEWEST_TASKS: Final = 16


class Plan(NamedTuple):
    places: NDArray[np.uint16]  # empty if the graph is too small to need any
    width: int  # of the level that the median task is in
    peak: int  # the most values that a serial run holds for later readers


def make_plan(edges: Edges) -> Plan:
    count = len(edges)
    if count < _FEWEST_TASKS:
        return Plan(np.empty(0, "<u2"), 0, 0)
    levels = levels_of(edges)
    widths = np.bincount(levels)
    order = levels.argsort(kind="stable")
    ranks = np.empty(count)
    ranks[order] = np.arange(count) - (widths.cumsum() - widths).repeat(widths)
    # Shifting each level by part of a task gives a worker 4.4 columns, rather than 4 or 5.
    ranks += (np.arange(len(widths)) * _GOLDEN % 1)[levels]
    places = (ranks * (PLACES / widths)[levels]).astype("<u2")
    by_width = np.sort(widths)
    return Plan(places, int(by_width[by_width.cumsum().searchsorted(count / 2)]), peak_of(edges))


def levels_of(edges: Edges) -> Indexes:
    """Peel the graph a level at a time, unless it proves too narrow for that to pay."""
    count = len(edges)
    if count < 10 * _LEVEL_COST:
        return _levels_by_loop(edges)
    readers = edges.reversed()
    missing = edges.counts.astype(np.int32)
    levels = np.zeros(count, np.int16)  # which numpy sorts by radix
    peeled = (missing == 0).nonzero()[0]
    for level in range(1, min(count // _LEVEL_COST, 1 << 15)):
        woken = readers.of_each(peeled).inputs
        np.subtract.at(missing, woken, np.int32(1))
        peeled = woken[missing[woken] == 0]
        if not len(peeled):
            return levels
        # A task is listed once for each of its inputs in the last level. Keep one of them.
        missing[peeled] = marks = -1 - np.arange(len(peeled), dtype=np.int32)
        peeled = peeled[missing[peeled] == marks]
        levels[peeled] = level
    return _levels_by_loop(edges)


def _levels_by_loop(edges: Edges) -> Indexes:
    levels = [0] * len(edges)
    for reader, source in zip(as_array(edges.readers()), as_array(edges.inputs), strict=True):
        if levels[source] >= levels[reader]:
            levels[reader] = levels[source] + 1
    return np.array(levels)


def peak_of(edges: Edges) -> int:
    last_reader = np.arange(len(edges))
    last_reader[edges.inputs] = edges.readers()  # of equal indexes, the last one stays
    return int((1 - np.bincount(last_reader, minlength=len(edges))).cumsum().max())
