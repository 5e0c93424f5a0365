"""Find a depth-first post-order without a search, by working on whole layers of a graph.

Unfold the graph into a tree, by copying each shared value for every reader. A search finishes
nodes in the order in which the tree's post-order first meets them. A place in that order is a sum
of the sizes of subtrees, so the tree itself is never built.
"""

from typing import Final, NamedTuple

import numpy as np

from tidegraph.graph.edges import Edges, Indexes

_LAYER_COST: Final = 256  # nodes that a search gets through in the time of a layer's numpy calls
_MOST_LAYERS: Final = 256
_NEVER: Final = 1 << 62  # a place beyond any tree's end


class _Layer(NamedTuple):
    nodes: Indexes  # those that have inputs
    edges: Edges  # by place in ``nodes``


def post_order(edges: Edges, roots: list[int]) -> Indexes | None:
    """The needed nodes, deeper inputs first.

    Gives ``None`` for a graph that has a cycle, too many layers or too many paths to count.
    """
    layers = _peel(edges, min(_MOST_LAYERS, len(edges) // _LAYER_COST))
    if layers is None:
        return None
    top = len(edges)  # a node that reads the roots
    above = _Layer(np.array([top]), Edges(np.array([0, len(roots)]), np.array(roots, np.int64)))
    layers.insert(0, above)

    depths, sizes = np.ones(top + 1, np.int16), np.ones(top + 1, np.int64)
    offsets = []  # of each edge's subtree, within its reader's
    for nodes, reads in reversed(layers):
        firsts = reads.bounds[:-1]
        below = depths[reads.inputs]
        depths[nodes] = np.maximum.reduceat(below, firsts) + 1
        reads.inputs = reads.sorted_by(-below).inputs
        parts = sizes[reads.inputs]
        if int(parts.max()) * int(reads.counts.max()) >= _NEVER:
            return None
        sizes[nodes] = np.add.reduceat(parts, firsts) + 1
        before = parts.cumsum() - parts  # which may wrap around, but its differences are right
        offsets.append(before - before[firsts].repeat(reads.counts))

    starts = np.full(top + 1, _NEVER)
    starts[top] = 0
    for (nodes, reads), offset in zip(layers, reversed(offsets), strict=True):
        offset += starts[nodes].repeat(reads.counts)
        np.minimum.at(starts, reads.inputs, offset)
    needed = (starts[:top] < _NEVER).nonzero()[0]
    starts += sizes
    return needed[starts[needed].argsort()]


def _peel(edges: Edges, most: int) -> list[_Layer] | None:
    """Each layer is read only by earlier ones."""
    unpeeled_readers = edges.fan_out().astype(np.int32)
    nodes = (unpeeled_readers == 0).nonzero()[0]
    layers: list[_Layer] = []
    while len(nodes := nodes[edges.counts[nodes] > 0]):
        if len(layers) == most:
            return None
        layers.append(_Layer(nodes, reads := edges.of_each(nodes)))
        np.subtract.at(unpeeled_readers, reads.inputs, np.int32(1))
        freed = reads.inputs[unpeeled_readers[reads.inputs] == 0].astype(np.int32)
        freed.sort()
        nodes = freed[np.diff(freed, prepend=-1) > 0].astype(np.int64)
    return None if unpeeled_readers.any() else layers
