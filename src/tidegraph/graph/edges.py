"""A graph's edges as two arrays, and the whole-graph operations on them."""

from array import array
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

Indexes = NDArray[np.signedinteger[Any]]


def as_array(column: Indexes) -> "array[int]":
    """For a loop. It is far kinder to the cache than a list of integers, which are scattered."""
    return array("i", column.astype(np.intc).tobytes())


def taken(items: Any, nodes: Indexes) -> list[Any]:
    """These of a scan's keys or tasks, which are a list or else have a ``take`` of their own."""
    found = map(items.__getitem__, nodes.tolist()) if type(items) is list else items.take(nodes)
    return list(found)


def alike(nodes: Indexes, kinds: Indexes) -> list[Indexes]:
    """The nodes of each of these kinds, in order."""
    order = kinds.argsort(kind="stable")
    return np.split(nodes[order], np.diff(kinds[order]).nonzero()[0] + 1) if len(nodes) else []


class Edges:
    """Node ``i`` reads ``inputs[bounds[i]:bounds[i + 1]]``."""

    __slots__ = ("_readers", "bounds", "counts", "inputs")

    def __init__(self, bounds: Indexes, inputs: Indexes) -> None:
        self.bounds = bounds
        self.inputs = inputs
        self.counts: Indexes = bounds[1:] - bounds[:-1]
        self._readers: Indexes | None = None

    @classmethod
    def from_counts(cls, counts: Indexes, inputs: Indexes) -> Self:
        bounds = np.zeros(len(counts) + 1, np.int64)
        counts.cumsum(out=bounds[1:])
        return cls(bounds, inputs)

    def __len__(self) -> int:
        return len(self.counts)

    def of(self, node: int) -> list[int]:
        inputs: list[int] = self.inputs[self.bounds[node] : self.bounds[node + 1]].tolist()
        return inputs

    def readers(self) -> Indexes:
        """The reading node of each edge."""
        if self._readers is None:
            self._readers = np.arange(len(self)).repeat(self.counts)
        return self._readers

    def forget_readers(self) -> None:
        """Free the memory that ``readers`` keeps."""
        self._readers = None

    def fan_out(self) -> Indexes:
        """How many readers each node has."""
        return np.bincount(self.inputs, minlength=len(self))

    def places(self) -> Indexes:
        """Each edge's place among its reader's inputs."""
        return np.arange(len(self.inputs)) - self.bounds[self.readers()]

    def reversed(self) -> "Edges":
        """Row ``i`` is the readers of node ``i``, in order."""
        pairs = np.sort(self.inputs.astype(np.int64) << 32 | self.readers())
        return Edges.from_counts(self.fan_out(), pairs & 0xFFFFFFFF)

    def leave(self, groups: Indexes) -> NDArray[np.bool_]:
        """Whether each node's value leaves its group: it has a reader in another, or none."""
        leaves: NDArray[np.bool_] = self.fan_out() == 0
        leaves[self.inputs[groups[self.readers()] != groups[self.inputs]]] = True
        return leaves

    def contracted(self, groups: Indexes, count: int) -> "Edges":
        """Among these groups of nodes. Each group's inputs are distinct, and keep their order."""
        readers, inputs = groups[self.readers()], groups[self.inputs]
        outer = (readers != inputs).nonzero()[0]
        outer = outer[np.unique(readers[outer] << 32 | inputs[outer], return_index=True)[1]]
        outer = np.sort(readers[outer] << 32 | outer) & 0xFFFFFFFF
        return Edges.from_counts(np.bincount(readers[outer], minlength=count), inputs[outer])

    def keeping(self, kept: NDArray[np.bool_]) -> "Edges":
        """Only the edges where ``kept`` is true."""
        before = np.concatenate(([0], kept.cumsum()))
        return Edges(before[self.bounds], self.inputs[kept])

    def sorted_by(self, ranks: Indexes) -> "Edges":
        """With each node's inputs in order of their edges' ranks. Gives ``self`` if they were."""
        falls = ranks[1:] < ranks[:-1]
        firsts = self.bounds[1:-1]
        falls[firsts[(firsts > 0) & (firsts < len(ranks))] - 1] = False
        if not falls.any():
            return self
        order = ((self.readers() << 32) + ranks).argsort(kind="stable")
        return Edges(self.bounds, self.inputs[order])

    def of_each(self, nodes: Indexes) -> "Edges":
        """Row ``i`` is the inputs of ``nodes[i]``."""
        result = Edges.from_counts(self.counts[nodes], self.inputs)
        places = (self.bounds[nodes] - result.bounds[:-1]).repeat(result.counts)
        places += np.arange(len(places))
        result.inputs = self.inputs[places]
        return result

    def renumbered(self, nodes: Indexes) -> tuple["Edges", Indexes]:
        """The subgraph whose node ``i`` is ``nodes[i]``, and each old node's new number, or -1."""
        number = np.full(len(self), -1)
        number[nodes] = np.arange(len(nodes))
        result = self.of_each(nodes)
        result.inputs = number[result.inputs]
        return result, number


def reachable(edges: Edges, roots: list[int], most: float = np.inf) -> NDArray[np.bool_]:
    """These nodes and their ancestors. The search may stop once it has found more than ``most``."""
    reached = np.zeros(len(edges), bool)
    places = np.empty(len(edges), np.int64)
    fresh: Indexes = np.array(roots, np.int64)
    while len(fresh) and most >= 0:
        places[fresh] = numbers = np.arange(len(fresh))
        fresh = fresh[places[fresh] == numbers]  # once each
        reached[fresh] = True
        most -= len(fresh)
        fresh = edges.of_each(fresh).inputs
        fresh = fresh[~reached[fresh]]
    return reached
