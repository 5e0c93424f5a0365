"""A scan in which the edges of blockwise layers come from arithmetic."""

import itertools
from collections.abc import Hashable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.dask.blocks import Block
from tidegraph.graph.dask.key_table import objects
from tidegraph.graph.dask.layers.grid import Grid, varies
from tidegraph.graph.dask.layers.nodes import Column, LayeredDict, LayeredGraph, LayeredIndex
from tidegraph.graph.dask.scan import Scan
from tidegraph.graph.edges import Indexes


class Irregular(Exception):
    """A blockwise layer reads something that is not there. Dask must decide what that means."""


class LayeredScan(Scan):
    """A cell's edges follow its grid's ``reads``, less any that ``is_inlined``."""

    def __init__(self, graph: LayeredGraph) -> None:
        self.graph = graph
        self._arrays: dict[tuple[str, tuple[int, ...]], Indexes] = {}
        super().__init__(graph.listed, graph)
        self._arrays.clear()

    def is_inlined(self, read: Hashable) -> bool:
        """A literal is inlined only if the whole layer reads it, so that one recipe serves."""
        return read in self.inlined

    def grid_numbers(self, nodes: Indexes) -> Indexes:
        """It is -1 for a listed node, and one past the last for a key outside the graph."""
        return np.searchsorted(self.graph.firsts, nodes, "right") - 1

    def _make_dict(self) -> dict[Hashable, int]:
        return LayeredDict(self.graph)

    def _read(self) -> Block:
        graph = self.graph
        self._table = LayeredIndex(self.keys, graph)
        listed = self._read_blocks(self._table)
        self.has_collections = True
        inputs, counts, kinds = [listed.inputs], [np.diff(listed.edge_bounds)], [listed.kinds]
        for grid in graph.grids:
            inputs.append(self._inputs_of(grid))
            counts.append(np.full(len(grid), len(grid.reads)))
            kinds.append(np.full(len(grid), self._kind(grid.template.func, grid.cells.name)))
        lazy: Any = (
            Column(self.keys, [g.cells for g in graph.grids]),
            Column(self.tasks, graph.grids),
        )
        self.keys, self.tasks = lazy
        cells = len(graph) - len(graph.listed)
        return Block(
            np.concatenate(inputs, dtype=np.int32),
            np.concatenate([[0], *counts]).cumsum(),
            listed.slots,
            np.pad(listed.slot_bounds.astype(np.int32), (0, cells), "edge"),
            np.concatenate(kinds, dtype=np.int32),
        )

    def _inputs_of(self, grid: Grid) -> Indexes:
        inputs = np.empty((len(grid), len(grid.reads)), np.int64)
        for column, read in enumerate(grid.reads):
            if varies(read):
                inputs[:, column] = self._array(read[0], grid.shapes[read[0]])[
                    grid.cells_read(read)
                ]
            else:
                node = self._table.get(read)
                inputs[:, column] = -1 if node is None else node
        if (inputs < 0).any():
            raise Irregular(grid.cells.name)
        return inputs.ravel()

    def _array(self, name: str, shape: tuple[int, ...]) -> Indexes:
        """The node of each of an array's cells, or -1."""
        if (name, shape) not in self._arrays:
            graph = self.graph
            number = graph.numbers.get(name)
            if number is not None and graph.grids[number].cells.shape == shape:
                nodes = np.arange(graph.firsts[number], graph.firsts[number + 1])
            else:
                keys = list(itertools.product([name], *map(range, shape)))
                nodes = self._table.find(objects(keys, len(keys)))
            self._arrays[name, shape] = nodes
        return self._arrays[name, shape]

    def _edges_to_keep(self) -> NDArray[np.bool_]:
        kept = super()._edges_to_keep()
        bounds = self.edges.bounds[self.graph.firsts].tolist()
        for grid, (start, end) in zip(self.graph.grids, itertools.pairwise(bounds), strict=True):
            kept[start:end] = np.tile([not self.is_inlined(r) for r in grid.reads], len(grid))
        return kept
