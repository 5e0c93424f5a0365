"""Write the recipes of a graph that was read a layer at a time.

All the cells of a grid have the same recipe, apart from any entries of its tables.
"""

import marshal
import os
import zlib
from bisect import bisect_right
from collections.abc import Callable, Hashable, Iterable
from itertools import pairwise, repeat
from typing import Any, Final

import numpy as np

from tidegraph.client.compile.recipe_writer import (
    FEWEST_ALIKE,
    MARSHAL,
    MAX_BLOB_BYTES,
    MAX_RECIPE,
    RecipeWriter,
)
from tidegraph.graph.edges import Edges, Indexes, alike, taken
from tidegraph.graph.order.streaming import Mask
from tidegraph.graph.recipes import instructions as op
from tidegraph.graph.recipes.blobs import encode_names
from tidegraph.integrations.dask.columns import indexes
from tidegraph.integrations.dask.key_table import Objects, objects
from tidegraph.integrations.dask.layers.chains import Chains
from tidegraph.integrations.dask.layers.grid import Grid
from tidegraph.integrations.dask.layers.layered_scan import LayeredScan
from tidegraph.integrations.dask.layers.tables import Form, Table
from tidegraph.integrations.dask.translate import Translator

_HOLE: Final = os.urandom(16)  # in a template, with an entry's number in the two bytes after it
_MARSHALLED_HOLE: Final = marshal.dumps(_HOLE + bytes(2), MARSHAL)[:-2]


def whole_rows(
    write: Callable[[Indexes], list[bytes]], nodes: Indexes, bounds: Indexes
) -> tuple[list[bytes], int]:
    """The recipes in the first few of these rows of nodes, and how many rows that is."""
    texts = write(nodes)
    count = int(bounds.searchsorted(len(texts)))
    while len(texts) < bounds[count]:  # large literals ended it within a row
        texts += write(nodes[len(texts) : bounds[count]])
    return texts, count


class ChainWriter(RecipeWriter):
    _scan: LayeredScan

    def __init__(self, chains: Chains, protected: set[int], private: Mask) -> None:
        super().__init__(chains.scan, protected, private)
        self._chains = chains
        self._is_wrapped = np.zeros(len(private), bool)
        self._is_wrapped[list(self._unusual)] = True
        self._runs: dict[int, list[int]] = {}  # of slices in this batch, by their last steps
        self._met: set[int] = set()  # grids, by number
        self._templates: dict[int, list[bytes]] = {}  # their recipes, split at their entries
        self._forms: dict[int, Objects] = {}  # a table's recipe for each form, or b"" once met

    def write(self, nodes: Indexes) -> list[bytes]:
        branches = self._chains.branches(nodes)
        if not len(branches.inputs):
            return self._write_chains(nodes)
        # Each task's branches, and then its own chain.
        ends = np.insert(branches.inputs, branches.bounds[1:], nodes)
        bounds = branches.bounds + np.arange(len(branches.bounds))
        texts, count = whole_rows(self._write_chains, ends, bounds)
        keys, recipes = taken(self._scan.keys, branches.inputs[: len(texts)]), list[bytes]()
        for task, (start, end) in enumerate(pairwise(bounds[: count + 1].tolist())):
            recipe = texts[start]
            if end - start > 1:
                body = encode_names(keys[start - task : end - task - 1]), texts[start:end]
                packed = zlib.compress(marshal.dumps(body, MARSHAL), 1)  # they are nearly alike
                recipe = self.fitted(marshal.dumps((op.BRANCHES, packed), MARSHAL))
            recipes.append(recipe)
        return recipes

    def _write_chains(self, nodes: Indexes) -> list[bytes]:
        steps = self._with_slices_merged(self._chains.steps(nodes))
        sides, places = self._chains.sides(nodes)
        # Each task's sides, and then its steps.
        owners = np.concatenate((sides.readers(), steps.readers()))
        parts = np.concatenate((sides.inputs, steps.inputs))[owners.argsort(kind="stable")]
        bounds = sides.bounds + steps.bounds
        written, count = self._write_parts(parts, bounds)
        recipes: list[bytes] = written[bounds[1 : count + 1] - 1].tolist()

        several = (np.diff(bounds[: count + 1]) > 1).nonzero()[0]
        own = Edges(bounds, np.arange(len(parts))).of_each(several)
        keys, texts = taken(self._scan.keys, parts[own.inputs]), written[own.inputs].tolist()
        side_places, dumps = iter(places.tolist()), marshal.dumps
        rows = several, own.bounds[:-1], own.bounds[:-1] + sides.counts[several], own.bounds[1:] - 1
        for task, start, first, last in zip(*(row.tolist() for row in rows), strict=True):
            recipe = texts[last]
            if first < last:
                chain = encode_names(keys[first:last]), texts[first : last + 1]
                recipe = dumps((op.CHAIN, chain), MARSHAL)
            if start < first:
                made = [(next(side_places), text) for text in texts[start:first]]
                recipe = dumps((op.SIDES, (encode_names(keys[start:first]), made, recipe)), MARSHAL)
            recipes[task] = recipe if len(recipe) <= MAX_RECIPE else self.fitted(recipe)
        for task in self._chains.is_gated[nodes[:count]].nonzero()[0].tolist():
            used = list(range(self._scan.edges.counts[self._chains.heads[nodes[task]]]))
            recipes[task] = self.fitted(dumps((op.REPEATING, (used, recipes[task])), MARSHAL))
        return recipes

    def _write_parts(self, parts: Indexes, bounds: Indexes) -> tuple[Objects, int]:
        """Their recipes, and how many tasks have all of theirs: large literals end it early."""
        scan, written = self._scan, np.full(len(parts), None)
        numbers = scan.grid_numbers(parts)
        is_cell = (numbers >= 0) & (numbers < len(scan.graph.grids))
        if self._runs:
            is_cell &= ~np.isin(parts, list(self._runs))
        for places in alike(is_cell.nonzero()[0], numbers[is_cell]):
            if (found := self._write_cells(numbers.item(places[0]), parts[places])) is not None:
                written[places] = found
        for at in (self._is_wrapped[parts] & written.astype(bool)).nonzero()[0].tolist():
            written[at] = self.wrapped(parts.item(at), written[at])
        rest, done, count = (~written.astype(bool)).nonzero()[0], 0, len(bounds) - 1
        while done < len(rest):
            more = super().write(parts[rest[done:]])
            written[rest[done : done + len(more)]] = objects(more, len(more))
            done += len(more)
            if self.pool.pending_bytes > MAX_BLOB_BYTES:
                count = int(bounds.searchsorted(rest[done - 1], "right"))
                rest = rest[: rest.searchsorted(bounds[count])]
        return written, count

    def _write_together(self, nodes: Indexes) -> dict[int, bytes]:
        """Not cells, whose edges follow their templates, and not the keys in their tasks."""
        return super()._write_together(nodes[nodes < self._scan.graph.firsts[0]])

    def _write_cells(self, number: int, nodes: Indexes) -> Objects | None:
        """Fill in the grid's template, unless its entries are more than indexes."""
        scan, grid = self._scan, self._scan.graph.grids[number]
        if isinstance(grid, Table):
            return self._write_table(grid, number, nodes)
        if number not in self._met:  # an object is shared from its second use on
            return None
        if grid.entries and len(nodes) < FEWEST_ALIKE:
            return None
        entries = []
        for values in grid.entry_columns(nodes - scan.graph.firsts[number]):
            if (expressions := indexes(values)) is None:
                return None
            entries.append(list(map(marshal.dumps, expressions, repeat(MARSHAL))))
        start, *pieces = self._template(grid, number, nodes.item(0))
        columns: list[Iterable[bytes]] = [repeat(start, len(nodes))]
        for piece in pieces:
            columns += entries[int.from_bytes(piece[:2])], repeat(piece[2:], len(nodes))
        filled = map(self.fitted, map(b"".join, zip(*columns, strict=True)))
        return objects(filled if pieces else columns[0], len(nodes))

    def _write_table(self, table: Table, number: int, nodes: Indexes) -> Objects:
        """The second recipe of each form serves for the rest."""
        if number not in self._forms:
            self._forms[number] = np.full(len(table.parts), None)
        known, cells = self._forms[number], nodes - self._scan.graph.firsts[number]
        written = known[forms := table.forms[cells]]
        new = (~written.astype(bool)).nonzero()[0]
        for at, form in zip(new.tolist(), forms[new].tolist(), strict=True):
            if not (recipe := known[form]):
                self.begin(node := nodes.item(at))
                try:
                    made = table.form_of(cells.item(at))
                    self.pool.share(made.template.func)
                    recipe = self.fitted(self._translated(made, []))
                except Exception as error:
                    raise self.unpicklable(node, error) from error
                known[form] = b"" if known[form] is None else recipe
            written[at] = recipe
        return written

    def _template(self, grid: Grid, number: int, node: int) -> list[bytes]:
        if number not in self._templates:
            holes = [_HOLE + entry.to_bytes(2) for entry in range(len(grid.entries))]
            self.begin(node)
            try:
                pieces = self._translated(grid, holes).split(_MARSHALLED_HOLE)
            except Exception as error:
                raise self.unpicklable(node, error) from error
            self._templates[number] = pieces if pieces[1:] else [self.fitted(pieces[0])]
        return self._templates[number]

    def _write_slowly(self, node: int, call: list[Any]) -> bytes:
        scan = self._scan
        if node in self._runs:
            return self._write_run(self._runs[node])
        if not 0 <= (number := bisect_right(scan.graph.firsts, node) - 1) < len(scan.graph.grids):
            return super()._write_slowly(node, call)
        grid = scan.graph.grids[number]
        assert isinstance(grid, Grid)
        if number in self._met and not grid.entries:
            return self.wrapped(node, self._template(grid, number, node)[0])
        self._met.add(number)
        self.begin(node)
        entries = [self._translator.expression(x, {}) for x in grid.entries_of(scan.keys[node])]
        return self.wrapped(node, self.fitted(self._translated(grid, entries)))

    def _translated(self, grid: Grid | Form, entries: list[Any]) -> bytes:
        """The grid's recipe, given the expressions of its entries."""
        scan = self._scan
        scope: dict[Hashable, Any] = dict(zip(grid.entries, entries, strict=True))
        count = 0
        for read in grid.reads:
            if scan.is_inlined(read):
                scope[read] = self.pool.literal(scan.inlined[read])
            else:
                scope[read] = [op.VARIABLE, count]
                count += 1
        return marshal.dumps((op.EXPRESSION, self._translator.task(grid.template, scope)), MARSHAL)

    def _with_slices_merged(self, steps: Edges) -> Edges:
        """Leave only the last of each run of slices, which then stands for them all."""
        runs = self._runs = {}
        kept = np.ones(len(steps.inputs), bool)
        for at in self._chains.reslices[steps.inputs].nonzero()[0].tolist():
            earlier, step = steps.inputs[at - 1 : at + 1].tolist()
            if self._chains.follows(earlier, step):
                runs[step] = [*runs.pop(earlier, [earlier]), step]
                kept[at - 1] = False
        self._unusual.update(runs)
        return steps.keeping(kept)

    def _write_run(self, run: list[int]) -> bytes:
        scan, task = self._scan, self._chains.slices_merged(run)
        self.begin(run[0])
        places = {scan.keys[source]: at for at, source in enumerate(scan.edges.of(run[0]))}
        scope: dict[Hashable, Any] = {}
        for key in task.dependencies:
            source = scan.position(key)  # which sees through aliases
            if (place := places.get(key if source is None else scan.keys[source])) is None:
                scope[key] = self.pool.literal(scan.inlined[key])
            else:
                scope[key] = [op.VARIABLE, place]
        # A translator remembers subgraphs by id, and this one is about to be freed.
        expression = Translator(self.pool, {}).expression(task, scope)
        return self.fitted(marshal.dumps((op.EXPRESSION, expression), MARSHAL))
