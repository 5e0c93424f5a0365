"""Read a large array graph a layer at a time, unless one of its tasks must be rewritten."""

import itertools
from collections.abc import Hashable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tidegraph.client.compile.exchanges import BARRIER, Parties, is_exchange, plain_merges
from tidegraph.client.compile.grid_stores import as_one_store, calls_of, is_constant
from tidegraph.errors import GraphError
from tidegraph.graph import once
from tidegraph.graph.answer import Answer, plan_answer
from tidegraph.graph.edges import Edges, Indexes, reachable, taken
from tidegraph.graph.order.delaying import delay
from tidegraph.integrations import writers
from tidegraph.integrations.dask import adapter
from tidegraph.integrations.dask.calls import Name, Wanted, find_calls
from tidegraph.integrations.dask.layers.chains import Chains
from tidegraph.integrations.dask.layers.grid import Grid
from tidegraph.integrations.dask.layers.layered_scan import Irregular, LayeredScan
from tidegraph.integrations.dask.layers.nodes import LayeredGraph
from tidegraph.integrations.dask.layers.selection import layered_source
from tidegraph.integrations.dask.layers.sizes import Arrays, describe_arrays, estimate_sizes
from tidegraph.integrations.dask.numbering import order_tasks
from tidegraph.integrations.dask.scan import Scan
from tidegraph.integrations.dask.shared_marks import keeps_keys
from tidegraph.integrations.dask.transposes import inline_transposes
from tidegraph.integrations.writers import followers, zarr_arrays
from tidegraph.integrations.writers.file_writes import FileWrites
from tidegraph.integrations.writers.zarr_reads import GETTERS


class Layered(NamedTuple):
    source: adapter.Source
    answer: Answer
    chains: Chains
    roots: list[int]
    sizes: Indexes
    files: FileWrites | None
    stores: Indexes
    exchanges: Parties
    apart: list[int]  # nodes whose tasks are annotated, or belong to exchanges
    arrays: Arrays


def order_layers(read: Layered) -> tuple[Indexes, Edges, Indexes]:
    """As ``order_tasks``. The order decides on further sides, on gates and on branches."""
    chains = read.chains
    ordered = order_tasks(chains.contracted(), read.roots, read.sizes)
    nodes, edges, number = chains.absorb_pieces(*ordered)
    if (delayed := delay(edges, read.sizes[nodes])) is not None:
        chains.is_gated[nodes[delayed.gated]] = True
        edges, number[nodes] = delayed.edges.renumbered(delayed.order)
        nodes = nodes[delayed.order]
    return chains.absorb_branches(nodes, edges, number)


def read_layers(dsk: Any, keys: Any, finalize_locally: bool, is_special: Wanted) -> Layered | None:
    """Of the calls that are special, only stores that are safe as they stand are accepted."""
    if (source := layered_source(dsk)) is None:
        return None
    graph = source.graph
    assert isinstance(graph, LayeredGraph)

    def is_wanted(name: Name) -> bool:
        return is_special(name) or is_exchange(name)

    # A grid's tasks all make the same calls, so most refusals can come before the costly part.
    samples = Scan({grid.cells[0]: grid[0] for grid in graph.grids if len(grid)})
    sampled = np.arange(len(samples.keys))
    if not writers.may_be_safe(find_calls(samples, sampled, is_wanted)):
        return None
    try:
        scan = LayeredScan(graph)
    except Irregular:
        return None
    finalizers = adapter.finalizers(source, keys) if finalize_locally else {}
    wanted, answer = plan_answer(keys, finalizers)
    try:
        roots = scan.find(wanted)
    except GraphError:  # Dask leaves some chunks of an empty array out, and then manages without
        return None
    needed = reachable(scan.edges, roots)
    scan.require_futures(needed)

    if inline_transposes(graph, scan):
        return None

    listed = needed[: graph.firsts[0]].nonzero()[0]
    merges, others = plain_merges(scan, listed, is_wanted)
    calls = find_calls(scan, others, is_wanted)
    exchanges = [call for call in calls if is_exchange(call.name)]
    calls = [call for call in calls if not is_exchange(call.name)]
    stores, loads = [np.array(scan.find([call.key for call in calls]), np.int64)], [listed]
    for grid, (start, end) in zip(graph.grids, itertools.pairwise(graph.firsts), strict=True):
        if not len(nodes := start + needed[start:end].nonzero()[0]):
            continue
        getters = calls_of(grid, scan, GETTERS.__contains__)
        alike = all(is_constant(getter.arguments.get("a")) for getter in getters)
        loads.append(nodes[:1] if alike else nodes)
        if own := calls_of(grid, scan, is_special):
            whole = as_one_store(grid, own)
            calls += [whole] if whole else find_calls(scan, nodes, is_special)
            stores.append(nodes)
    written = np.concatenate(stores)

    if once.in_use():
        if (marked := _marked(scan, listed)) is None:
            return None
        source = source.marking_once(marked)

    # A barrier must be found as a task, and an annotation speaks of one step.
    alone = [call.key for call in exchanges if call.name == BARRIER]
    alone += [key for values in source.annotations.values() for key in values]
    apart = [node for node in map(scan.position, alone) if node is not None]
    chains = Chains(scan, needed, [*roots, *written.tolist()], apart)
    if not chains.merges_slices_as_dask:
        return None

    files = None
    if calls:
        planned = np.union1d(np.concatenate(loads), scan.find([call.key for call in calls]))
        if (files := writers.duties_if_safe(calls, scan, planned)) is None:
            return None
        if any(map(zarr_arrays.is_direct, calls)) and _may_be_listed(scan, needed, written):
            return None  # the other way finds ``followers``
    sizes, parties = estimate_sizes(scan, dsk), Parties(merges, exchanges)
    apart += [*(merge.node for merge in merges), *scan.find([call.key for call in exchanges])]
    arrays = describe_arrays(scan, dsk)
    return Layered(source, answer, chains, roots, sizes, files, written, parties, apart, arrays)


def _marked(scan: LayeredScan, listed: Indexes) -> list[Hashable] | None:
    """The keys of the tasks that hold an ``at_most_once`` function, unless a table has one.

    Or a fused task has, which may share it with another: see ``shared_marks``.
    """
    grids = [grid for grid in scan.graph.grids if isinstance(grid, Grid)]
    if once.is_in([grid.tables if isinstance(grid, Grid) else grid for grid in scan.graph.grids]):
        return None
    holders = listed[once.find_marked(taken(scan.tasks, listed))]
    if any(map(keeps_keys, taken(scan.tasks, holders))):
        return None
    keys = taken(scan.keys, holders)
    marked = once.find_marked([grid.template for grid in grids])
    return [*keys, *(key for number in marked for key in grids[number].cells)]


def _may_be_listed(scan: LayeredScan, needed: NDArray[np.bool_], nodes: Indexes) -> bool:
    """Whether any task comes after these stores, apart from the writers' own last ones."""
    while len(places := np.isin(scan.edges.inputs, nodes, kind="table").nonzero()[0]):
        nodes = np.unique(scan.edges.bounds.searchsorted(places, "right") - 1)
        nodes = nodes[needed[nodes]]
        if (nodes >= scan.graph.firsts[0]).any() or followers.may_change(scan, nodes):
            return True
    return False
