"""Cull a scan and fuse its chains, as Dask's array optimiser does, but on the edges alone.

A node that has one reader, and is all that this reader reads, becomes a *step* of its task. A task
goes by the key of its last step. A task's first step may also make some of its own inputs, which
are then its *sides*. Or it may make them all, as *branches*: chains that have the same inputs, and
see only the parts of them that their sides cut.
"""

import copy
import operator
from typing import Any, Final

import numpy as np
from dask._task_spec import Task, convert_legacy_task
from dask.array import _shuffle
from dask.array.chunk import getitem
from dask.array.optimization import GETTERS, _optimize_slices
from numpy.typing import NDArray

from tidegraph.graph.edges import Edges, Indexes
from tidegraph.graph.probing import peek
from tidegraph.integrations.dask.layers.layered_scan import LayeredScan
from tidegraph.integrations.dask.layers.pieces import best_branched, best_cut_late
from tidegraph.integrations.dask.scan import Scan

_MANY_PICKS: Final = 8  # of one chunk. Fewer might all be short, as an array's last chunk is


class Chains:
    def __init__(
        self, scan: LayeredScan, needed: NDArray[np.bool_], ends: list[int], apart: list[int]
    ) -> None:
        """The nodes in ``ends`` must each be a last step, and those in ``apart`` a whole task."""
        self.scan = scan
        edges = scan.edges
        uses = np.bincount(edges.inputs[needed.repeat(edges.counts)], minlength=len(edges))
        sole = uses == 1
        sole[ends] = False
        sole[len(scan.graph) :] = False  # outside the graph
        examples = _examples(scan, scan.tasks)
        free = np.array([not peek(task, "block_fusion", False) for task in examples])[scan.kinds]
        free[apart] = False
        is_getter = np.array(list(map(_is_getter, examples)))[scan.kinds]
        readers = (needed & (edges.counts == 1)).nonzero()[0]
        sources = edges.inputs[edges.bounds[readers]]
        linked = free[readers] & (sole & free)[sources]

        may_merge = is_getter[readers] & (is_getter & sole)[sources]
        np.add.at(uses, ends, 1)
        shared = np.zeros(len(edges), bool)
        shared[readers[may_merge]] = uses[readers[may_merge]] > 1
        asks = (sole & free)[readers] & shared[sources]
        may_merge &= ~np.isin(readers, self._never_merged(sources[asks], readers[asks]))
        self.merges_slices_as_dask = bool(linked[may_merge].all()) and self._are_always_merged(
            sources[may_merge], readers[may_merge], uses
        )
        self.reslices = np.zeros(len(edges), bool)  # it slices the step before, itself a slice
        self.reslices[readers[may_merge]] = True
        readers, sources = readers[linked], sources[linked]

        self._before = np.full(len(edges), -1, np.int32)  # the step before each, if it has one
        self._before[readers] = sources
        picks = np.array(list(map(_is_pick, examples)))[scan.kinds]
        self._is_side = _sides(edges, picks & sole & free & (self._before < 0), needed & free)
        self._is_task = needed & ~self._is_side
        self._is_task[sources] = False
        self.heads, self._lengths = _heads(self._before)
        self.is_gated = np.zeros(len(edges), bool)  # its task has a last input that it ignores
        self._free, self._sole = free, sole
        self._is_branch = np.zeros(len(edges), bool)
        self._pieces = np.array(list(map(_is_piece, examples)))[scan.kinds].nonzero()[0]
        self._pieces = self._pieces[edges.counts[self._pieces] == 1]
        self._lone_pieces = self._pieces[
            (sole & free & self._is_task & (self._before < 0))[self._pieces]
        ]

    def contracted(self) -> Scan:
        """The scan with each chain's inputs given to its last step, for ordering."""
        scan = self.scan
        scan.edges.forget_readers()
        tasks = self._is_task.nonzero()[0]
        read = scan.edges.of_each(self.heads[tasks])
        sides = self._is_side[read.inputs]
        read.inputs[sides] = scan.edges.inputs[scan.edges.bounds[read.inputs[sides]]]
        counts = np.zeros(len(self.heads), np.int32)
        counts[tasks] = read.counts
        contracted = copy.copy(scan)
        contracted.edges = Edges.from_counts(counts, read.inputs)
        return contracted

    def absorb_pieces(
        self, nodes: Indexes, edges: Edges, number: Indexes
    ) -> tuple[Indexes, Edges, Indexes]:
        """The ordered tasks again, less the pieces of rechunks that this order lets be sides."""
        if not len(self._lone_pieces):
            return nodes, edges, number
        whole = self.scan.edges
        totals = np.bincount(whole.inputs[whole.bounds[self._pieces]], minlength=len(whole))
        hosts = self._free[self.heads[nodes]]
        late = best_cut_late(edges, number[self._lone_pieces], totals[nodes], hosts)
        if not len(late):
            return nodes, edges, number
        self._is_side[nodes[late]] = True
        stands_for = np.arange(len(edges))
        stands_for[late] = edges.inputs[edges.bounds[late]]
        kept = (~self._is_side[nodes]).nonzero()[0]
        edges, number[nodes] = Edges(edges.bounds, stands_for[edges.inputs]).renumbered(kept)
        return nodes[kept], edges, number

    def absorb_branches(
        self, nodes: Indexes, edges: Edges, number: Indexes
    ) -> tuple[Indexes, Edges, Indexes]:
        """The ordered tasks again, less those that become branches of a reduction's steps."""
        cuts = self._lone_pieces[self._is_side[self._lone_pieces]]
        if not len(cuts):
            return nodes, edges, number
        heads, sides = self.heads[nodes], self.sides(nodes)[0]
        cutters = sides.keeping(np.isin(sides.inputs, cuts, kind="table")).counts > 0
        cutters &= (sides.counts == edges.counts) & self._sole[nodes] & (edges.fan_out() == 1)
        combines = np.array(list(map(_is_combine, _examples(self.scan, self.scan.keys))))
        may_host = combines[self.scan.kinds[heads]] & self._free[heads] & ~self.is_gated[nodes]
        hosts = best_branched(edges, may_host, cutters)
        self._is_branch[nodes[edges.of_each(hosts).inputs]] = True
        reads_as = np.arange(len(edges))
        reads_as[hosts] = edges.inputs[edges.bounds[hosts]]
        kept = (~self._is_branch[nodes]).nonzero()[0]
        edges, number[nodes] = edges.of_each(reads_as).renumbered(kept)
        return nodes[kept], edges, number

    def branches(self, nodes: Indexes) -> Edges:
        """The last steps of each of these tasks' branches."""
        read = self.scan.edges.of_each(self.heads[nodes])
        return read.keeping(self._is_branch[read.inputs])

    def firsts(self, nodes: Indexes) -> Indexes:
        """The first step of each of these tasks, or else of one of its branches."""
        firsts = self.heads[nodes]
        if self._is_branch.any():
            branches = self.branches(nodes)
            firsts[branches.readers()] = self.heads[branches.inputs]
        return firsts

    def steps(self, nodes: Indexes) -> Edges:
        """The steps of each of these tasks, first to last."""
        steps = Edges.from_counts(self._lengths[nodes], nodes)
        steps.inputs = np.empty(steps.bounds[-1], np.int64)
        places = steps.bounds[1:] - 1
        while len(nodes):
            steps.inputs[places] = nodes
            earlier = self._before[nodes]
            nodes, places = earlier[earlier >= 0], places[earlier >= 0] - 1
        return steps

    def every_step(self, nodes: Indexes) -> Edges:
        """The steps of each of these tasks, with its branches' and all their sides."""
        branches = self.branches(nodes)
        chains = np.concatenate((nodes, branches.inputs))
        owners = np.concatenate((np.arange(len(nodes)), branches.readers()))
        parts = self.steps(chains), self.sides(chains)[0]
        owners = np.concatenate([owners[part.readers()] for part in parts])
        steps = np.concatenate([part.inputs for part in parts])
        return Edges.from_counts(np.bincount(owners), steps[owners.argsort(kind="stable")])

    def is_cut(self, nodes: Indexes) -> NDArray[np.bool_]:
        """Whether each of these tasks begins and ends by indexing."""
        cuts = np.array(list(map(_is_cut, _examples(self.scan, self.scan.tasks))))
        return np.asarray(cuts[self.scan.kinds[nodes]] & cuts[self.scan.kinds[self.heads[nodes]]])

    def sides(self, nodes: Indexes) -> tuple[Edges, Indexes]:
        """The sides of each of these tasks, and their places among its inputs."""
        read = self.scan.edges.of_each(self.heads[nodes])
        is_side = self._is_side[read.inputs]
        return read.keeping(is_side), is_side.nonzero()[0] - read.bounds[read.readers()[is_side]]

    def slices_merged(self, steps: list[int]) -> Any:
        """One of Dask's tasks for a run of slices, so that a load reads only what is kept."""
        key = self.scan.keys[steps[-1]]
        fused = Task.fuse(*map(self._as_task, steps), key=key)
        return _optimize_slices({key: fused})[key]  # type: ignore[no-untyped-call]

    def follows(self, earlier: int, step: int) -> bool:
        """Whether Dask would see one step read the other, and not an alias or a literal too."""
        return bool(self._as_task(step).dependencies == {self.scan.keys[earlier]})

    def _never_merged(self, slices: Indexes, readers: Indexes) -> Indexes:
        """Of these slices with several readers, given with each that is a step and reads no more.

        Dask meets later layers first. So it comes down such a reader's chain, finds that the slice
        ends it, and leaves the slice by itself.
        """
        scan = self.scan
        is_sure = scan.grid_numbers(slices) != scan.grid_numbers(readers)
        is_sure &= ~np.isin(readers, self._read_twice())
        slices, firsts = np.unique(slices[is_sure], return_index=True)
        direct = map(self.follows, slices.tolist(), readers[is_sure][firsts].tolist())
        return slices.compress(list(direct))

    def _read_twice(self) -> Indexes:
        """By one task, under two names."""
        return self.scan.edges.of_each(np.fromiter(self.scan.repeats, np.int64)).inputs

    def _are_always_merged(self, loads: Indexes, slices: Indexes, uses: Indexes) -> bool:
        """Whether Dask would fuse each of these pairs, in whichever order it met their tasks.

        It fuses a task with nothing once it has found it to be the end of another chain. That can
        befall a slice with several readers, and a load with several inputs. A slice that is merged
        has other strides, and so sums over it have other last bits.
        """
        edges = self.scan.edges
        if not len(slices):
            return True
        if (uses[slices] > 1).any() or np.isin(slices, self._read_twice()).any():
            return False
        read = edges.of_each(loads)
        ending_chains = loads[np.unique(read.readers()[uses[read.inputs] == 1])]
        return all(len(self._as_task(node).dependencies) == 1 for node in ending_chains.tolist())

    def _as_task(self, node: int) -> Any:
        scan = self.scan
        task = convert_legacy_task(key := scan.keys[node], scan.tasks[node], scan.graph)
        return task.substitute({}, key=key)


def _sides(edges: Edges, picks: NDArray[np.bool_], hosts: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """The picks that their readers should make, as when monthly means are spread over the days.

    Dask makes a ``take``'s chunks about as large as the old ones. So a reader that has the old
    chunk instead needs no more, and all the readers on a worker are served by one copy.
    """
    is_side = np.zeros(len(edges), bool)
    nodes = (picks & (edges.counts == 1)).nonzero()[0]
    if not len(nodes):
        return is_side
    stands_for = np.arange(len(edges))
    stands_for[nodes] = sources = edges.inputs[edges.bounds[nodes]]
    is_side[nodes] = np.bincount(sources)[sources] >= _MANY_PICKS
    readers = edges.readers()
    hosts = hosts & (edges.counts > 1)
    pairs = np.sort(readers << 32 | stands_for[edges.inputs])
    hosts[pairs[1:][pairs[1:] == pairs[:-1]] >> 32] = False  # a task's inputs must be distinct
    hosted = np.zeros(len(edges), bool)
    hosted[edges.inputs[hosts[readers]]] = True
    return is_side & hosted


def _is_pick(task: Any) -> bool:
    """Whether it is a whole chunk of a ``take``, and comes from one old chunk."""
    is_part = peek(task, "func", None) is getattr(_shuffle, "_getitem", object)
    return is_part and not task.key[0].startswith("shuffle-split")


def _is_piece(task: Any) -> bool:
    is_slice = peek(task, "func", None) is getitem and type(task.key) is tuple
    return is_slice and str(task.key[0]).startswith("rechunk-split")


def _is_combine(key: Any) -> bool:
    return type(key) is tuple and "-partial-" in str(key[:1])


def _heads(before: Indexes) -> tuple[Indexes, Indexes]:
    """Each node's first step, and how many steps it has."""
    heads = np.where(before < 0, np.arange(len(before), dtype=np.int32), before)
    distances = (before >= 0).astype(np.int32)
    moving = distances.nonzero()[0]
    while len(moving := moving[before[heads[moving]] >= 0]):
        distances[moving] += distances[heads[moving]]
        heads[moving] = heads[heads[moving]]  # each round halves every chain
    return heads, distances + 1


def _examples(scan: Scan, column: Any) -> list[Any]:
    """A task or a key of each kind, or ``None``."""
    nodes = np.full(scan.kind_count, -1)
    nodes[scan.kinds] = np.arange(len(scan.kinds))
    nodes[0] = -1
    return [None if node < 0 else column[node] for node in nodes.tolist()]


def _function(task: Any) -> Any:
    return task[0] if type(task) is tuple else peek(task, "func", None)


def _is_getter(task: Any) -> bool:
    return any(_function(task) is getter for getter in GETTERS)


def _is_cut(task: Any) -> bool:
    cuts = getitem, operator.getitem, getattr(_shuffle, "_getitem", object)
    return any(_function(task) is cut for cut in cuts)
