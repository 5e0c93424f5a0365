"""A list whose items are mostly made only when they are asked for."""

from bisect import bisect_right
from collections.abc import Iterable, Sequence
from itertools import accumulate
from typing import Any, Self

import numpy as np

from tidegraph.graph.edges import Indexes, alike, taken
from tidegraph.integrations.dask.key_table import objects


class Column:
    """Acts as a list with an item for each node, but makes those of grids only when asked."""

    def __init__(self, listed: list[Any], grids: Sequence[Any]) -> None:
        self._listed = listed
        self._grids = grids
        self._outside: list[Any] = []
        self._firsts = list(accumulate(map(len, grids), initial=len(listed)))

    def __len__(self) -> int:
        return self._firsts[-1] + len(self._outside)

    def __getitem__(self, node: int) -> Any:
        if node < self._firsts[0]:
            return self._listed[node]
        if node >= self._firsts[-1]:
            return self._outside[node - self._firsts[-1]]
        grid = bisect_right(self._firsts, node) - 1
        return self._grids[grid][int(node) - self._firsts[grid]]

    def take(self, nodes: Indexes) -> Iterable[Any]:
        parts, firsts = [self._listed, *self._grids, self._outside], [0, *self._firsts]
        numbers, items = np.searchsorted(self._firsts, nodes, "right"), np.empty(len(nodes), object)
        if not numbers.any():
            return taken(self._listed, nodes)
        for places in alike(np.arange(len(nodes)), numbers):
            part = numbers.item(places[0])
            items[places] = objects(taken(parts[part], nodes[places] - firsts[part]), len(places))
        return iter(items.tolist())

    def __setitem__(self, node: int, item: Any) -> None:
        """Only for a key that is outside the graph."""
        assert node >= self._firsts[-1]
        self._outside[node - self._firsts[-1]] = item

    def __iadd__(self, outside: Iterable[Any]) -> Self:
        self._outside += outside
        return self
