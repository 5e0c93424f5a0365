"""Make one task of several, so that fewer are scheduled and fewer values are stored.

Four rules do it, and none can make a cycle. After the first, a task may have several results.

* A task takes in all those whose values reach the rest only through it, and is then a *cone*.
* A task takes in all those that are made from it alone, if its own value then need not be stored.
* Tasks with the same inputs become one, as the steps of two reductions of one array do.
* Loads with the same readers become one, which keeps their chunks on one worker.

They are applied hopefully. ``cone_checks`` then finds the tasks that came out worse than their
members were, and the rules are applied again without those.
"""

from dataclasses import dataclass, replace
from typing import Final

import numpy as np

from tidegraph.graph.edges import Edges, Indexes, alike
from tidegraph.graph.order.cone_checks import Amounts, Limits, Marks, Traits, most_of, objections
from tidegraph.graph.order.plan import levels_of
from tidegraph.graph.order.streaming import Mask

_MOST_MEMBERS: Final = 256
_MOST_CHUNKS: Final = 3.25  # of any size, so one of each of three variables but not a tree's four
_NARROW_MEMBERS: Final = 24  # of a cone that works on one chunk
_NARROW_CHUNKS: Final = 1.25
_MOST_GROWTH: Final = 2  # from what several results are made of, to those
_MOST_READERS: Final = 8  # of loads that become one task
_LONGEST_CLIMB: Final = 16
_LEVEL_COST: Final = 32  # tasks. A graph with fewer in a level takes too long to peel
_FEW_LEVELS: Final = 128
_ROUNDS: Final = 8
_TREE_LEVELS: Final = 3

_MEMBERS, _LOADS, _SHARE, _WORK = range(4)


@dataclass
class _Tasks:
    """The graph so far."""

    edges: Edges
    of_former: Indexes  # each of the first graph's tasks is a member of this one
    at: Indexes  # the former task whose place in the order it has
    sums: Amounts  # rows: members, loads, those as a share of their kinds, and bytes loaded
    chunks: Amounts  # the largest value that a member loads or reads
    sizes: Amounts
    kinds: Indexes
    peers: Indexes  # how many there are of its kind
    is_cut: Mask
    marks: Marks

    def joined(self, leads: Indexes) -> "_Tasks":
        """With each made a member of its lead."""
        is_lead = leads == np.arange(len(leads))
        if is_lead.all():
            return self
        kept, task = is_lead.nonzero()[0], (is_lead.cumsum() - 1)[leads]
        return _Tasks(
            self.edges.contracted(task, len(kept)),
            task[self.of_former],
            self.at[kept],
            np.array([np.bincount(task, row) for row in self.sums]),
            most_of(task, self.chunks, len(kept)),
            np.bincount(task, self.sizes * self.edges.leave(leads)),
            self.kinds[kept],
            self.peers[kept],
            np.bincount(task, ~self.is_cut) == 0,
            Marks(*(np.bincount(task, column) > 0 for column in self.marks)),
        )

    def shares_read(self) -> Amounts:
        """Each value's bytes, shared out among its readers as their work."""
        edges = self.edges
        shares = (self.sizes / edges.fan_out().clip(min=1))[edges.inputs]
        return np.bincount(edges.readers(), shares, len(edges))

    def with_inputs(self) -> Amounts:
        sums = self.sums.copy()
        sums[_WORK] += self.shares_read()
        return sums

    def may_be_in_tuples(self) -> Mask:
        edges, marks = self.edges, self.marks
        is_free = ~(marks.is_single | marks.is_barred)
        is_free[edges.inputs[marks.is_barred[edges.readers()]]] = False
        return is_free


def find_cones(edges: Edges, traits: Traits, limits: Limits) -> Indexes | None:
    """The new task of each of these ordered ones, in an order that follows theirs. Or ``None``."""
    count, loads = len(edges), traits.is_load
    peers = np.bincount(traits.kinds)[traits.kinds]
    former = _Tasks(
        edges,
        np.arange(count),
        np.arange(count),
        np.array([np.ones(count), loads, loads / peers, traits.loaded]),
        np.maximum(traits.loaded, most_of(edges.readers(), traits.sizes[edges.inputs], count)),
        traits.sizes,
        traits.kinds,
        peers,
        traits.is_cut,
        Marks(is_end := traits.is_end | traits.is_alone, is_end, traits.is_alone),
    )
    levels = _levels(edges)
    if len(levels) > _FEW_LEVELS + count // _LEVEL_COST:
        return None
    for _ in range(_ROUNDS):
        if (tasks := _by_every_rule(former, levels, limits)) is former:
            return None
        if (found := objections(edges, traits, tasks.of_former, tasks.at, limits)) is None:
            return tasks.of_former
        former = replace(former, marks=Marks(*map(np.logical_or, former.marks, found)))
    return None


def _by_every_rule(former: _Tasks, levels: list[Indexes], limits: Limits) -> _Tasks:
    if (tasks := _with_offspring(former, levels, limits)) is not former:
        tasks = _with_trees_paired(tasks, limits)
    coned = _with_feeders(tasks, levels if tasks is former else _levels(tasks.edges), limits)
    if (tasks := _with_trees_paired(coned, limits)) is not coned:
        tasks = _with_feeders(tasks, _levels(tasks.edges), limits)
    return _with_same_readers(tasks, limits)


def _with_trees_paired(tasks: _Tasks, limits: Limits) -> _Tasks:
    """Each level that is joined gives the next the same inputs."""
    for _ in range(_TREE_LEVELS):
        if (paired := _with_same_inputs(tasks, limits)) is tasks:
            break
        tasks = paired
    return tasks


def _levels(edges: Edges) -> list[Indexes]:
    return alike(np.arange(len(edges)), levels_of(edges))


def _fit(sums: Amounts, chunks: Amounts, peers: Indexes, limits: Limits) -> Mask:
    """Whether such tasks are short enough, and leave enough of their kind for every slot."""
    members, loads, share, work = sums
    is_short = (members <= _MOST_MEMBERS) & (loads <= limits.loads)
    is_short &= work <= np.maximum(limits.work, _MOST_CHUNKS * chunks)
    is_narrow = (members <= _NARROW_MEMBERS) & (work <= _NARROW_CHUNKS * chunks)
    is_plenty = peers >= np.where(is_narrow, limits.fewest_narrow, limits.fewest)
    fits: Mask = is_short & is_plenty & ((loads <= 1) | (share * limits.fewest <= 1))
    return fits


def _with_feeders(tasks: _Tasks, levels: list[Indexes], limits: Limits) -> _Tasks:
    above = _meeting_points(tasks.edges.reversed(), tasks.marks.stays, levels)
    return tasks.joined(_leads(tasks, above, levels, tasks.sizes, limits))


def _with_offspring(tasks: _Tasks, levels: list[Indexes], limits: Limits) -> _Tasks:
    """The same, in the graph's mirror image. A cut stays out, as its reader may need no more."""
    edges, count, is_free = tasks.edges, len(tasks.edges), tasks.may_be_in_tuples()
    mirrored = edges.of_each(np.arange(count)[::-1])
    mirrored.inputs = count - 1 - mirrored.inputs
    stays, levels = ~is_free | tasks.is_cut, levels[::-1]
    below = count - 1 - _meeting_points(mirrored, stays[::-1], [count - 1 - x for x in levels])
    below = np.where(below < 0, count, below)[-2::-1]
    leads = _leads(tasks, below, levels, tasks.shares_read(), limits)
    is_result = edges.leave(leads)
    fits = np.bincount(leads, tasks.sizes * is_result, count) <= _MOST_GROWTH * tasks.sizes
    return tasks.joined(np.where((fits & is_free & ~is_result)[leads], leads, np.arange(count)))


def _meeting_points(onward: Edges, stays: Mask, levels: list[Indexes]) -> Indexes:
    """The nearest task through which every way on from each one passes, or one past the last."""
    count = len(onward)
    points = np.full(count + 1, count)
    sole = (~stays & (onward.counts == 1)).nonzero()[0]
    points[sole] = onward.inputs[onward.bounds[sole]]
    forks = ~stays & (onward.counts > 1) & (onward.counts < _MOST_MEMBERS)
    for level in reversed(levels):
        tasks = level[forks[level]]
        ways = onward.of_each(tasks)
        for _ in range(_LONGEST_CLIMB):
            if not len(tasks):
                break
            furthest = np.maximum.reduceat(ways.inputs, ways.bounds[:-1])
            have_met = np.minimum.reduceat(ways.inputs, ways.bounds[:-1]) == furthest
            points[tasks[have_met]] = furthest[have_met]
            is_behind = ways.inputs < furthest.repeat(ways.counts)
            ways.inputs = np.where(is_behind, points[ways.inputs], ways.inputs)
            left = (~have_met & (furthest < count)).nonzero()[0]
            tasks, ways = tasks[left], ways.of_each(left)
    return points


def _leads(
    tasks: _Tasks, parents: Indexes, levels: list[Indexes], saved: Amounts, limits: Limits
) -> Indexes:
    """For each task, its highest ancestor in this forest whose whole subtree fits, or itself.

    ``saved`` is the work that a task no longer counts for, once it has joined its parent.
    """
    count = len(tasks.edges)
    levels = [level[parents[level] < count] for level in levels]
    sums, chunks = tasks.with_inputs(), tasks.chunks.copy()
    sums[_MEMBERS, tasks.marks.is_barred] = np.inf
    for level in filter(len, levels):
        above, own = parents[level], sums[:, level]
        own[_WORK] -= saved[level]
        for row, amounts in zip(sums, own, strict=True):
            np.add.at(row, above, amounts)
        np.maximum.at(chunks, above, chunks[level])
    is_taken, leads = _fit(sums, chunks, tasks.peers, limits), np.arange(count)
    for level in reversed(levels):
        members = level[is_taken[parents[level]]]
        leads[members], is_taken[members] = leads[parents[members]], True
    return leads


def _with_same_inputs(tasks: _Tasks, limits: Limits) -> _Tasks:
    """They go where the first of them was. Cuts must have the same readers too."""
    edges = tasks.edges
    chosen = (tasks.may_be_in_tuples() & (edges.counts > 0)).nonzero()[0]
    marks = _marks(edges, chosen)
    if (is_cut := tasks.is_cut[chosen]).any():
        marks[is_cut] += _marks(edges.reversed(), chosen[is_cut], seed=1)
    read = np.bincount(edges.readers(), tasks.sizes[edges.inputs], len(edges))
    return _with_twins(tasks, chosen, marks, _MOST_GROWTH * read, limits)


def _with_same_readers(tasks: _Tasks, limits: Limits) -> _Tasks:
    """They go where the last of them was."""
    readers = tasks.edges.reversed()
    is_shared = (readers.counts > 1) & (readers.counts <= _MOST_READERS)
    chosen = (tasks.may_be_in_tuples() & is_shared & (tasks.sums[_WORK] > 0)).nonzero()[0][::-1]
    unbounded = np.full(len(readers), np.inf)
    return _with_twins(tasks, chosen, _marks(readers, chosen), unbounded, limits)


def _marks(neighbours: Edges, chosen: Indexes, seed: int = 0) -> Indexes:
    """A hash of each one's set of neighbours. A collision could not get past the scheduler."""
    own = neighbours.of_each(chosen)
    numbers = np.random.default_rng(seed).integers(1 << 63, size=len(neighbours))
    return np.asarray(np.add.reduceat(numbers[own.inputs], own.bounds[:-1]))


def _with_twins(
    tasks: _Tasks, chosen: Indexes, marks: Indexes, most_bytes: Amounts, limits: Limits
) -> _Tasks:
    """Join each chosen task to the first that has the same mark, if all of those fit."""
    _, firsts, sets = np.unique(marks, return_index=True, return_inverse=True)
    if len(firsts) == len(chosen):
        return tasks
    firsts, counts = chosen[firsts], np.bincount(sets)
    peers = np.bincount(tasks.kinds[firsts])[tasks.kinds[firsts]]
    sums = np.array([np.bincount(sets, row[chosen]) for row in tasks.with_inputs()])
    fits = _fit(sums, most_of(sets, tasks.chunks[chosen], len(firsts)), peers, limits)
    fits &= (counts > 1) & (np.bincount(sets, tasks.sizes[chosen]) <= most_bytes[firsts])
    if not fits.any():
        return tasks
    leads, tasks = np.arange(len(tasks.edges)), replace(tasks, peers=tasks.peers.copy())
    leads[chosen[fits[sets]]] = firsts[sets[fits[sets]]]
    tasks.peers[firsts[fits]] = peers[fits]
    return tasks.joined(leads)
