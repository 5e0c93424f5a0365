"""Write the recipes of a graph that was read a layer at a time.

All the cells of a grid have the same recipe, apart from any entries of its tables.
"""

import marshal
from bisect import bisect_right
from collections.abc import Hashable
from itertools import chain
from typing import Any, Final

import numpy as np

from tidegraph.graph.compile.recipe_writer import MARSHAL, MAX_BLOB_BYTES, RecipeWriter
from tidegraph.graph.dask.layers.chains import Chains
from tidegraph.graph.dask.layers.grid import Grid
from tidegraph.graph.dask.layers.layered_scan import LayeredScan
from tidegraph.graph.dask.translate import Translator
from tidegraph.graph.edges import Indexes
from tidegraph.graph.order.streaming import Mask
from tidegraph.graph.recipes import instructions as op
from tidegraph.graph.recipes.blobs import encode_names

_BATCH: Final = 128  # tasks whose literals are pickled before looking at how much that came to


class ChainWriter(RecipeWriter):
    _scan: LayeredScan

    def __init__(self, chains: Chains, private: Mask) -> None:
        super().__init__(chains.scan, set(), private)
        self._chains = chains
        self._translator: Translator = Translator(self.pool, chains.scan.literal_objects())
        self._met: set[int] = set()  # grids, by number
        self._recipes: dict[int, bytes] = {}  # of the grids that have only one

    def write(self, nodes: Indexes) -> list[bytes]:
        recipes: list[bytes] = []
        while len(recipes) < len(nodes) and self.pool.pending_bytes <= MAX_BLOB_BYTES:
            recipes += self._write_batch(nodes[len(recipes) : len(recipes) + _BATCH])
        return recipes

    def _write_batch(self, nodes: Indexes) -> list[bytes]:
        chains = self._chains.steps(nodes)
        steps = np.fromiter(chain.from_iterable(chains), np.int64)
        written = self._write_slices(chains) if self._chains.reslices[steps].any() else {}
        sides = self._chains.sides(nodes)
        for task, own in zip(chains, sides, strict=True):
            task[:0] = own.values()
        listed, end = self._scan.graph.firsts[0], self._scan.graph.firsts[-1]
        plain = [
            s for s in chain.from_iterable(chains) if not listed <= s < end and s not in written
        ]
        if plain:  # this may stop early, at a large literal
            written.update(zip(plain, super().write(np.array(plain)), strict=False))

        recipes: list[bytes] = []
        for task, own in zip(chains, sides, strict=True):
            parts = []
            for step in task:
                if step in written:
                    parts.append(written[step])
                elif listed <= step < end:
                    parts.append(self._write_cell(step))
                elif recipes:
                    return recipes
                else:
                    parts += super().write(np.array([step]))
            recipes.append(self._joined(task, parts, list(own)))
        return recipes

    def _joined(self, steps: list[int], parts: list[bytes], places: list[int]) -> bytes:
        """One recipe from those of a task's steps. The first are its sides, at these places."""
        if len(parts) == 1:
            return parts[0]
        keys, first, recipe = [self._scan.keys[step] for step in steps[:-1]], len(places), parts[-1]
        if keys[first:]:
            recipe = marshal.dumps((op.CHAIN, (encode_names(keys[first:]), parts[first:])), MARSHAL)
        if places:
            sides = list(zip(places, parts, strict=False))
            recipe = marshal.dumps((op.SIDES, (encode_names(keys[:first]), sides, recipe)), MARSHAL)
        return self.fitted(recipe)

    def _write_cell(self, node: int) -> bytes:
        scan = self._scan
        number = bisect_right(scan.graph.firsts, node) - 1
        if (recipe := self._recipes.get(number)) is None:
            grid = scan.graph.grids[number]
            self.begin(node)
            try:
                recipe = self._finished(self._translator.task(*self._bound(grid, node)))
            except Exception as error:
                raise self.unpicklable(node, error) from error
            # An object is shared from its second use on.
            if number in self._met and not grid.entries:
                self._recipes[number] = recipe
            self._met.add(number)
        if node in scan.repeats:
            recipe = self.fitted(
                marshal.dumps((op.REPEATING, (scan.repeats[node], recipe)), MARSHAL)
            )
        return recipe

    def _bound(self, grid: Grid, node: int) -> tuple[Any, dict[Hashable, Any]]:
        """The grid's template, and what each thing that it refers to is for this cell."""
        scan = self._scan
        scope: dict[Hashable, Any] = {}
        count = 0
        for read in grid.reads:
            if scan.is_inlined(read):
                scope[read] = self.pool.literal(scan.inlined[read])
            else:
                scope[read] = [op.VARIABLE, count]
                count += 1
        if grid.entries:
            for entry, value in zip(grid.entries, grid.entries_of(scan.keys[node]), strict=True):
                scope[entry] = self._translator.expression(value, {})
        return grid.template, scope

    def _write_slices(self, chains: list[list[int]]) -> dict[int, bytes]:
        """Make each run of slices one step, in place, and give the recipes of those steps."""
        written = {}
        for steps in chains:
            runs: list[list[int]] = []
            for step in steps:
                if self._chains.reslices[step] and self._chains.follows(runs[-1][-1], step):
                    runs[-1].append(step)
                else:
                    runs.append([step])
            for run in runs:
                if len(run) > 1:
                    try:
                        written[run[-1]] = self._write_run(run)
                    except Exception as error:
                        raise self.unpicklable(run[0], error) from error
            steps[:] = [run[-1] for run in runs]
        return written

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
        return self._finished(Translator(self.pool, {}).expression(task, scope))

    def _finished(self, expression: Any) -> bytes:
        return self.fitted(marshal.dumps((op.EXPRESSION, expression), MARSHAL))
