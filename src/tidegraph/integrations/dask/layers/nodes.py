"""Number the nodes of a graph that has grids.

First come the *listed* tasks, which Dask has already made, then each grid's cells, and last any
keys that are outside the graph. Here a table counts as a grid.
"""

from collections.abc import Hashable, Iterator, Mapping
from itertools import accumulate, count
from typing import Any, Final

import numpy as np

from tidegraph.graph.edges import Indexes, alike
from tidegraph.integrations.dask.key_table import KeyTable, Objects
from tidegraph.integrations.dask.layers.grid import Grid
from tidegraph.integrations.dask.layers.tables import Table

_WHOLE: Final = frozenset({int, np.int64})


class LayeredGraph(Mapping[Any, Any]):
    """The same mapping as Dask would have made, before its culling and low-level fusion."""

    def __init__(self, listed: dict[Any, Any], grids: list[Grid | Table]) -> None:
        self.listed = listed
        self.grids = grids
        self.firsts = list(accumulate(map(len, grids), initial=len(listed)))  # and then the end
        self.numbers = {grid.cells.name: number for number, grid in enumerate(grids)}

    def __len__(self) -> int:
        return self.firsts[-1]

    def __iter__(self) -> Iterator[Any]:
        yield from self.listed
        for grid in self.grids:
            yield from grid.cells

    def __contains__(self, key: object) -> bool:
        return key in self.listed or self.grid_node(key) is not None

    def __getitem__(self, key: Any) -> Any:
        if (node := self.grid_node(key)) is None:
            return self.listed[key]
        number = self.numbers[key[0]]
        return self.grids[number][node - self.firsts[number]]

    def grid_node(self, key: Any) -> int | None:
        if not isinstance(key, tuple) or not key or (number := self.numbers.get(key[0])) is None:
            return None
        cell = self.grids[number].cells.cell_of(key)
        return None if cell is None else self.firsts[number] + cell


class LayeredDict(dict[Hashable, Any]):
    """For looking up many keys one at a time. It takes in a grid's when it is asked for one."""

    get = dict.__getitem__  # type: ignore[assignment]

    def __init__(self, graph: LayeredGraph) -> None:
        super().__init__(zip(graph.listed, count()))
        self._graph = graph

    def __missing__(self, key: Any) -> int | None:
        graph = self._graph
        if (node := graph.grid_node(key)) is not None:
            number = graph.numbers[key[0]]
            self.update(zip(graph.grids[number].cells, count(graph.firsts[number])))
        return node


class LayeredIndex(KeyTable):
    """Looks up the listed keys, and works out the others."""

    def __init__(self, keys: list[Any], graph: LayeredGraph) -> None:
        super().__init__(keys)
        self._graph = graph

    def get(self, key: Hashable) -> int | None:
        node = self._graph.grid_node(key)
        return super().get(key) if node is None else node

    def find(self, keys: Objects) -> Indexes:
        found = super().find(keys) if self._graph.listed else np.full(len(keys), -1)
        if len(missed := (found < 0).nonzero()[0]):
            nodes = self._find_in_one_grid(keys[missed].tolist())
            found[missed] = self._find_in_grids(keys[missed]) if nodes is None else nodes
        return found

    def _find_in_grids(self, keys: Objects) -> Indexes:
        found = np.empty(len(keys), np.int64)
        for own in alike(np.arange(len(keys)), _names(keys.tolist())):
            if (nodes := self._find_in_one_grid(sought := keys[own].tolist())) is None:
                singly = map(self._graph.grid_node, sought)
                nodes = np.array([-1 if node is None else node for node in singly])
            found[own] = nodes
        return found

    def _find_in_one_grid(self, keys: list[Any]) -> Indexes | None:
        """Their nodes, if the keys are all plainly one grid's."""
        graph = self._graph
        if graph.grid_node(first := keys[0]) is None or len(first) < 2:
            return None
        if set(map(type, keys)) != {tuple} or set(map(len, keys)) != {len(first)}:
            return None
        names, *index = zip(*keys, strict=True)
        if set(names) != {first[0]} or any(set(map(type, axis)) - _WHOLE for axis in index):
            return None
        number = graph.numbers[first[0]]
        try:
            cells = np.ravel_multi_index(np.array(index), graph.grids[number].cells.shape)
        except (TypeError, ValueError):  # a coordinate is out of range
            return None
        return np.asarray(graph.firsts[number] + cells)


def _names(keys: list[Any]) -> Indexes:
    """The same number for the keys of one array."""
    return np.array([hash(key[0]) if type(key) is tuple and key else 0 for key in keys])
