"""All-to-all exchanges, which the scheduler knows by their inputs and outputs only.

An exchange is a *barrier* task. Its inputs are *splits*, which are ordinary values that have an
index of their parts. Its readers are *merges*, each of which fetches one part of every split.

A barrier never runs. Once its splits exist it is ``DONE``, and its value is a *directory* of their
assignments and holders. That value is lost like any other when a split is lost, moves, or has a
silent holder. It is then made again under a new assignment, from the splits that are left and
those that have been remade. So that the former are left, a barrier *holds* its splits from when it
is first done until nothing needs it.

Many merges see a split, so it counts as shared: if it comes out differently, the rollback goes
through the barrier to every merge that has been assigned.
"""

from bisect import bisect_left

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, view
from tidegraph.core.scheduler.model.graph import Barrier, Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.tasks import DONE, WAITING
from tidegraph.core.scheduler.safety import copies
from tidegraph.core.scheduler.safety.ingest import require
from tidegraph.core.scheduler.safety.moves import TO_DONE, TO_READY
from tidegraph.protocol.control import Assign, Directory
from tidegraph.protocol.names import BARRIER, MOST_PARTS, SPLIT


def link(g: Graph) -> None:
    """Check a new graph's exchanges, and flag their tasks."""
    flags, imports = view(g.flags), g.lending.imports.keys()
    for exchange in g.submit.exchanges:
        task, parts = exchange.barrier, exchange.parts
        require(0 <= task < len(flags) and not flags[task], "a barrier that is more than that")
        splits = g.inputs_of(task)
        require(splits and (not imports or imports.isdisjoint(splits)), "a barrier without splits")
        require(not (flags.take(splits) & BARRIER).any(), "a barrier that reads another")
        require(len(parts) == g.reader_count(task), "a merge without a part")
        require(min(parts) >= 0 and max(parts) < MOST_PARTS, "an absurd part")
        flags[view(splits)] |= SPLIT
        flags[task] = BARRIER
        g.barriers[task] = Barrier(parts)


def complete(s: Cluster, g: Graph, task: int) -> bool:
    """Finish a ready barrier. False if a split cannot be had just now."""
    barrier, splits = g.barriers[task], view(g.inputs_of(task))
    if (sources := _sources(s, g, splits)) is None:
        return False
    s.counters["barriers completed"] += 1
    s.last_assignment = g.assignment[task] = s.last_assignment + 1
    g.state[task] = TO_DONE[g.state[task]]
    g.fingerprint[task] = 1  # so that a rollback passes through it
    g.tally.done += 1
    if barrier.holding:  # otherwise its claim as a reader becomes its hold
        view(g.needed)[splits] -= 1
    barrier.holding = True

    directory = Directory(task, g.assignment[task], len(barrier.parts), [], [], [], [])
    for holder, places in columns.grouped(sources, np.arange(len(splits))):
        own = splits.take(places)
        directory.holders.append(holder)
        directory.sizes.append(int(view(g.size).take(own).sum()))
        directory.splits.append(view(g.assignment).take(own).astype("<i8").tobytes())
        directory.places.append(np.array(places, "<i4").tobytes())
    barrier.directory, barrier.briefed = directory, set()
    barrier.sources, barrier.moves = sources.tobytes(), g.copies.moves

    merges, missing = view(g.readers_of(task)), view(g.missing)
    merges = merges[view(g.state).take(merges) == WAITING]
    missing[merges] -= 1
    merges = merges[missing.take(merges) <= 0]
    g.state.move_all(merges, TO_READY)
    g.fresh += merges.tolist()
    if g.repairs.pending:
        g.repairs.unneeded.append(task)
    else:
        copies.discard_unneeded(s, g, [task])  # its merges may have done without it
    return True


def _sources(s: Cluster, g: Graph, splits: Ints) -> Ints | None:
    """A worker that is answering for each of these, which are all ``DONE``."""
    assert (view(g.state).take(splits) == DONE).all(), "a split does not exist"
    sources = view(g.holder).take(splits)
    for place in (view(s.responsive).take(sources) == 0).nonzero()[0].tolist():
        if not (others := s.sources(g, int(splits[place]))):
            return None
        sources[place] = others[0]
    return sources


def is_outdated(s: Cluster, g: Graph, task: int) -> bool:
    """Whether a barrier is ``DONE``, but its directory should not be used any more."""
    barrier = g.barriers[task]
    if g.state[task] != DONE:
        return False
    assert barrier.directory is not None
    if barrier.moves != g.copies.moves:
        sources = _sources(s, g, view(g.inputs_of(task)))
        if sources is None or sources.tobytes() != barrier.sources:
            return True
        barrier.moves = g.copies.moves
    return not all(map(s.responsive.__getitem__, barrier.directory.holders))


def brief(s: Cluster, w: Worker, g: Graph, message: Assign) -> None:
    """Give each merge its part, and the worker any directory that it lacks."""
    for merge in message.tasks:
        for task in g.barriers_read_by(merge):
            barrier, (start, end) = g.barriers[task], g.reader_start[task : task + 2]
            assert g.state[task] == DONE and barrier.directory is not None
            message.parts.append(barrier.parts[bisect_left(g.readers, merge, start, end) - start])
            if merge in g.attempts.needs_memory:
                message.large.append(merge)
            if w.id not in barrier.briefed:
                barrier.briefed.add(w.id)
                message.directories.append(barrier.directory)
                s.budget -= len(barrier.sources) // 4000


def splits_at(g: Graph, merge: int, workers: set[int]) -> list[int]:
    """Those of a merge's splits that it could have been sent to these workers for."""
    found = []
    for task in g.barriers_read_by(merge):
        splits = view(g.inputs_of(task))
        there = np.isin(view(g.holder).take(splits), list(workers))
        if sources := g.barriers[task].sources:
            there |= np.isin(np.frombuffer(sources, "i"), list(workers))
        found += splits[there].tolist()
    return found
