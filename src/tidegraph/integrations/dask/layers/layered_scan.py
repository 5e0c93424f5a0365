"""A scan in which the edges of blockwise layers come from arithmetic."""

import itertools
from collections.abc import Hashable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.edges import Edges, Indexes
from tidegraph.graph.probing import peek
from tidegraph.integrations.dask.blocks import Block
from tidegraph.integrations.dask.key_table import objects
from tidegraph.integrations.dask.layers.column import Column
from tidegraph.integrations.dask.layers.grid import Grid, varies
from tidegraph.integrations.dask.layers.nodes import LayeredDict, LayeredGraph, LayeredIndex
from tidegraph.integrations.dask.layers.tables import Table
from tidegraph.integrations.dask.scan import Scan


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
        for grid, first in zip(graph.grids, graph.firsts, strict=False):
            kind = np.full(
                len(grid), self._kind(peek(grid.template, "func", None), grid.cells.name)
            )
            if isinstance(grid, Table):
                edges = self._edges_of(grid, first)
                kind[edges.counts == 0] = 0
            else:
                edges = Edges(np.arange(len(grid) + 1) * len(grid.reads), self._inputs_of(grid))
            inputs.append(edges.inputs)
            counts.append(edges.counts)
            kinds.append(kind)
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

    def _edges_of(self, table: Table, first: int) -> Edges:
        nodes = np.concatenate([self._array(each.name, each.shape) for each in table.sources])
        edges = Edges(table.edges.bounds, nodes[table.edges.inputs])
        if (edges.inputs < 0).any():
            raise Irregular(table.cells.name)
        if table.is_alias is None or not len(aliases := table.is_alias.nonzero()[0]):
            return edges
        self._alias_columns.append((first + aliases, edges.inputs[aliases]))
        return edges.keeping(~table.is_alias)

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
            if isinstance(grid, Table):
                kept[start:end] = True
            else:
                kept[start:end] = np.tile([not self.is_inlined(r) for r in grid.reads], len(grid))
        return kept
