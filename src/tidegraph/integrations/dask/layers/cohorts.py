"""flox's reduction by cohorts, along one axis, as a table for each level of all their trees.

flox's own loop still chooses each cohort's functions. What it would build from them is only noted,
and built if Dask asks. Its inner keys have a name for each cohort, and ours one for each level.
"""

import functools
import itertools
import math
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any

import dask.config
import numpy as np

from tidegraph.graph.edges import Edges
from tidegraph.integrations.dask.layers.grid import Cells
from tidegraph.integrations.dask.layers.tables import Tables
from tidegraph.integrations.dask.layers.tabulating import Along, combining, table_of, whole


class Cohorts:
    """Stands in for ``subset_to_blocks`` and ``_tree_reduce``, in one reduction."""

    def __init__(self) -> None:
        self._subsets: list[Any] = []  # the calls, as partials
        self._trees: list[Any] = []
        self._width = dask.config.get("split_every", 4)

    def subset(self, original: Callable[..., Any], *arguments: Any) -> Any:
        self._subsets.append(functools.partial(original, *arguments))
        return SimpleNamespace(layer={})

    def tree(self, original: Callable[..., Any], _: Any, **keywords: Any) -> None:
        self._trees.append(functools.partial(original, **keywords, split_every=self._width))

    def fill(self, graph: Any) -> None:
        """The layer that flox has left empty."""
        name = self._trees[0].keywords["name"]
        graph.layers[name].mapping = self._tables(name) or self._floxs_own()

    def _floxs_own(self) -> dict[Any, Any]:
        tasks: dict[Any, Any] = {}
        for subset, tree in zip(self._subsets, self._trees, strict=True):
            tasks |= (blocks := subset()).layer
            tree(blocks, out_dsk=tasks)
        return tasks

    def _tables(self, name: str) -> Tables | None:
        array, first, width = self._subsets[0].args[0], self._trees[0].keywords, self._width
        *shape, _ = array.numblocks
        if type(width) is not int or width < 2 or first["axis"] != (len(shape),):
            return None
        blocks = [sorted(set(subset.args[1])) for subset in self._subsets]
        counts, cohorts = np.array(list(map(len, blocks))), np.arange(len(blocks))
        depths = np.array([max(1, math.ceil(math.log(n, width))) for n in counts.tolist()])
        if (counts > width**depths).any():  # by a rounding error
            return None

        others = [whole(length, 1) for length in shape]
        reindexers = [subset.args[3] for subset in self._subsets]
        along = Along(list(itertools.chain(*blocks)), cohorts.repeat(counts), reindexers)
        cells = Cells(f"groupby-cohort-{name.rpartition('-')[2]}", (*shape, len(along.olds)))
        tables = [table_of(cells, Cells(array.name, array.numblocks), [*others, along], _reindex)]
        combine, lasts = functools.partial(first["combine"], axis=first["axis"]), {}
        for level in itertools.count():
            ends, is_last = counts.cumsum(), depths[cohorts] == level + 1
            starts = ends - counts
            for cohort, start, end in np.stack((cohorts, starts, ends), 1)[is_last].tolist():
                aggregate = self._trees[cohort].keywords["aggregate"]
                aggregate = functools.partial(aggregate, axis=first["axis"])
                for index in itertools.product(*map(range, shape)):
                    reads = [(cells.name, *index, at) for at in range(start, end)]
                    lasts[name, *index, cohort] = aggregate, reads
            if is_last.all():
                break
            cohorts, starts, ends = cohorts[~is_last], starts[~is_last], ends[~is_last]
            counts = -((starts - ends) // width)
            steps = Edges.from_counts(counts, cohorts)
            owners = steps.readers()
            olds = starts[owners] + width * (np.arange(len(owners)) - steps.bounds[owners])
            source, cells = cells, Cells(f"{name}-partial-{level}", (*shape, len(olds)))
            sizes, variants = np.unique((ends[owners] - olds).clip(max=width), return_inverse=True)
            along = Along(olds, variants, sizes.tolist())
            tables.append(combining(cells, source, [*others, along], combine, [len(shape)]))
        return Tables(*tables, listed=lasts, dasks_own=self._floxs_own)


def _reindex(_: Any, reads: list[Any], parts: Any) -> Any:
    return parts[-1], reads[0]
