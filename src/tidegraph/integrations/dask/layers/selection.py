"""Decide whether a graph is read a layer at a time, and if so, fuse its layers as Dask would.

This stands in for ``dask.array.optimize``, so it is used only with releases of Dask whose
optimiser it has been compared with. Whatever it declines goes through that optimiser.
"""

import math
import sys
from collections.abc import Hashable
from itertools import islice
from operator import itemgetter
from typing import Any, Final

import dask
from dask.base import get_annotations
from dask.blockwise import Blockwise, fuse_roots, optimize_blockwise
from dask.core import flatten, keys_in_tasks
from dask.highlevelgraph import MaterializedLayer
from dask.layers import ArrayOverlapLayer

from tidegraph.integrations.dask import adapter, releases
from tidegraph.integrations.dask.fusion import Fusion
from tidegraph.integrations.dask.layers.grid import Grid, is_regular
from tidegraph.integrations.dask.layers.nodes import LayeredGraph
from tidegraph.integrations.dask.layers.overlaps import overlap_tasks
from tidegraph.integrations.dask.layers.sizes import chunk_bytes
from tidegraph.integrations.dask.layers.tables import Table, Tables

_FEWEST_TASKS: Final = 1000  # before layers are fused
_FEWEST_HEAVY: Final = 64
_FEWEST_BYTES: Final = 1 << 30
_SMALLEST_SHARE: Final = 1 / 64  # of a graph; if less is needed, it is quicker for Dask to cull it
_TASK_COST: Final = 8  # nodes that we read while a table's task is made, for Dask to cull
_INDEXES: Final = ("shuffle-taker-", "shuffle-sorter-")


def layered_source(expression: Any) -> adapter.Source | None:
    """A source whose graph is a ``LayeredGraph``, or ``None``."""
    if not releases.installed_is_known():
        return None
    if dask.config.get("optimization.fuse.active", None) is False:
        return None
    parts = adapter.layered_parts(expression)
    arrays = sys.modules.get("dask.array.optimization")
    if not parts or len(parts) > 1 or not arrays:
        return None
    if parts[0].low_level_optimizer is not arrays.optimize:
        return None
    given = adapter.layered_graph(parts[0])
    if not _is_large(given.layers.values()):
        return None
    annotated = set(get_annotations())
    annotated.update(name for layer in given.layers.values() for name in layer.annotations or ())
    if adapter.of_single_tasks(annotated) - {"retries", "timeout", "at_most_once"}:
        return None

    keys = list(flatten(parts[0].__dask_keys__()))  # type: ignore[no-untyped-call]
    fused = optimize_blockwise(parts[0].hlg, keys=keys)  # type: ignore[no-untyped-call]
    if not adapter.of_single_tasks(annotated):
        fused = fuse_roots(fused, keys=keys)
    owners: list[tuple[Any, Any]] = []  # each layer, with its keys
    listed: dict[Hashable, Any] = {}
    grids: list[Grid | Table] = []
    for layer in fused.layers.values():
        own: Any
        if is_regular(layer):
            grids.append(Grid(layer))
            own = grids[-1].cells
        elif isinstance(layer, Blockwise) and layer.output_blocks is None:
            return None  # it may be vast, and Dask would cull it before making its tasks
        else:
            if type(own := _tasks_of(layer)) is Tables:
                # An annotation speaks of Dask's own keys.
                is_annotated = adapter.HONOURED & {*get_annotations(), *(layer.annotations or ())}
                in_columns = own.are_repetitive and not is_annotated
                grids += own.tables * in_columns
                own = own.listed if in_columns else own.tasks
            if not _add_tasks(listed, own):
                return None
        owners.append((layer, own))
    graph = LayeredGraph(listed, grids)
    unmade = _TASK_COST * sum(len(grid) for grid in grids if type(grid) is Table)
    enough = (len(graph) - unmade) * _SMALLEST_SHARE
    if not _has_usual_keys(graph) or not _needs_at_least(graph, keys, enough):
        return None
    marks: dict[str, dict[Hashable, Any]] = {}
    for layer, own in owners:
        adapter.annotate(marks, get_annotations() | (layer.annotations or {}), own)
    ignored = frozenset(annotated) - adapter.HONOURED
    return adapter.Source(graph, marks, True, Fusion([given]), ignored=ignored)


def _tasks_of(layer: Any) -> Any:
    if _is_overlap(layer):
        return overlap_tasks(layer)
    return layer.mapping if type(layer) is MaterializedLayer else layer


def _is_overlap(layer: Any) -> bool:
    return type(layer) is ArrayOverlapLayer and bool(layer.chunks)


def _add_tasks(listed: dict[Hashable, Any], layer: Any) -> bool:
    """False if two tasks have one key, since which of them wins is up to Dask.

    But the variables of a dataset share the indexes of a ``take``, which are named by their values.
    """
    before = len(listed)
    listed.update(layer)
    if (added := len(listed) - before) == len(layer):
        return True
    repeated = set(layer).difference(islice(reversed(listed), added))
    return all(type(key) is str and key.startswith(_INDEXES) for key in repeated)


def _is_large(layers: Any) -> bool:
    """In tasks, or else in the bytes that cones could save it from storing."""
    tasks = sum(map(_rough_size, layers))
    return tasks >= _FEWEST_TASKS or (
        tasks >= _FEWEST_HEAVY and tasks * max(map(chunk_bytes, layers)) >= _FEWEST_BYTES
    )


def _rough_size(layer: Any) -> int:
    if isinstance(layer, Blockwise):  # whose own length takes a while to work out
        return max(map(math.prod, layer.numblocks.values()), default=1)
    if _is_overlap(layer):  # each chunk has two margins, an alias and a join, or more
        return 4 * math.prod(map(len, layer.chunks))
    return len(layer)


def _has_usual_keys(graph: LayeredGraph) -> bool:
    """Whether all are strings and tuples, and no grid shares its name with anything."""
    if len(graph.numbers) < len(graph.grids) or not {str, tuple} >= set(map(type, graph.listed)):
        return False
    return graph.numbers.keys().isdisjoint(map(itemgetter(0), filter(None, graph.listed)))


def _needs_at_least(graph: LayeredGraph, keys: list[Any], enough: float) -> bool:
    pending, seen = list(keys), set(keys)
    while pending and len(seen) < enough:
        key = pending.pop()
        if key in graph.listed:
            reads = keys_in_tasks(graph, [graph.listed[key]])
        elif key in graph:
            reads = set(graph.grids[graph.numbers[key[0]]].reads_of(key))
        else:
            continue
        pending += reads - seen
        seen |= reads
    return len(seen) >= enough
