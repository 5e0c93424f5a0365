"""Mending a graph after a loss or a retry.

Recovery has two steps. The first takes constant time: a death flips the worker's entry in
``responsive``, and from then on no value is promised from it. The second walks the tasks concerned,
a slice at a time, with other messages handled in between.
"""

from typing import Final

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph, Missing
from tidegraph.core.scheduler.model.tasks import (
    ABSENT,
    AHEAD,
    ASSIGNED,
    DONE,
    PARKED,
    READY,
    RESTORING,
    UNCHECKED,
    WAITING,
)
from tidegraph.core.scheduler.safety import copies, exchanges, imports, keeping
from tidegraph.core.scheduler.safety.moves import (
    TO_ABSENT,
    TO_DONE,
    TO_PARKED,
    TO_READY,
    TO_RESTORING,
    TO_UNCHECKED,
    TO_WAITING,
)
from tidegraph.protocol.control import Cancel, Manner
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.names import AT_MOST_ONCE, INLINE, NO_WORKER, OUTPUT, SPLIT, WRITES

# A sweep looks at few enough tasks at a time that all of them may be lost, but is charged for what
# it finds. If sweeping sixty large graphs took longer than the gap between deaths, none would mend.
_SWEPT_PER_UNIT: Final = 48
_BLANKS_PER_UNIT: Final = 2000
_HELD_PER_UNIT: Final = 200


def start_sweep(s: Cluster, g: Graph) -> None:
    """Search a graph for tasks on dead or draining workers. One search serves many deaths."""
    g.repairs.sweep_cursor = 0
    g.copies.short = g.copies.doubled
    s.repairing[g.id] = g


def sweep(s: Cluster, g: Graph) -> int:
    """Go on with the search. Returns the budget spent."""
    start = g.repairs.sweep_cursor
    stop = min(len(g.holder), start + s.settings.slice_size * _SWEPT_PER_UNIT)
    holders, states = view(g.holder), view(g.state)[start:stop]
    held = (holders[start:stop] != NO_WORKER).nonzero()[0] + start
    if g.copies.backed_up:
        copies.tend_backups(s, g, held)
    found = held.compress(view(s.leaving).take(holders.take(held)))
    g.repairs.reviews.fromlist(found[::-1].tolist())
    if g.copies.saved or g.copies.missing:
        g.repairs.reviews.fromlist(((states == RESTORING).nonzero()[0] + start).tolist())
    g.repairs.sweep_cursor = stop
    if stop == len(g.holder):
        g.repairs.sweep_cursor = -1
        g.repairs.reviews.extend([*g.copies.caches, *sorted(g.copies.pinned | g.copies.awaited)])
    return 1 + (stop - start) // _BLANKS_PER_UNIT + len(held) // _HELD_PER_UNIT


def hand_over(s: Cluster, g: Graph) -> int:
    """Let new copies take the place of holders that are leaving. Returns the budget spent."""
    tasks, g.repairs.copied_out = columns.distinct(columns.ints(g.repairs.copied_out)), []
    holders = view(g.holder)
    tasks = tasks[holders.take(tasks) != NO_WORKER]
    if len(tasks) >= s.settings.bulk:
        copies.tend_backups(s, g, tasks)
    g.repairs.reviews.fromlist(tasks.compress(view(s.leaving).take(holders.take(tasks))).tolist())
    return 1 + len(tasks) // _HELD_PER_UNIT


def review(s: Cluster, g: Graph, task: int) -> None:
    """Work out what a task needs, whatever state it is in. Reviewing twice does no harm."""
    state = g.state[task]
    if task in g.lending.dropped:
        _drop(s, g, task)
    elif g.closed and state < DONE and _is_unwanted(g, task):
        s.counters["tasks of closed graphs abandoned"] += 1
        abandon(s, g, task)
        if task in g.barriers and g.barriers[task].holding:  # or its splits would look needed
            copies.discard(s, g, [task])
    elif state == DONE:
        if not copies.tend(s, g, task):
            _record_loss(s, g.holder[task], values=1)
            lose(s, g, task)
    elif state in (ASSIGNED, AHEAD):
        if g.holder[task] not in s.workers:
            _record_loss(s, g.holder[task], runs=1)
            unassign(s, g, task)
    elif state == RESTORING:
        if s.leaving[abs(g.copies.backups[0][task])]:
            copies.release_backups(s, g, task)
            copies.expose(s, g, [task])
    elif state == PARKED:
        g.state[task] = TO_UNCHECKED[state]
        _check_inputs(s, g, task)
    elif state in (UNCHECKED, WAITING):
        _check_inputs(s, g, task)


def _drop(s: Cluster, g: Graph, task: int) -> None:
    """Stop a task that has failed or been cancelled, free its value, and fail its readers."""
    if (missing := unsave(s, g, task)) and _may_be_reinstated(g, task):
        g.copies.missing[task] = missing
    if g.state[task] < DONE:
        abandon(s, g, task)
        g.tally.outputs_left += bool(g.flags[task] & OUTPUT)
    elif g.state[task] == DONE:
        forget(s, g, task)
    if g.flags[task] & OUTPUT:
        g.flags[task] &= ~OUTPUT
        g.needed[task] -= 1
        g.tally.outputs_left -= 1
    g.lending.released.discard(task)
    if failure := g.lending.dropped[task]:
        s.drop_readers(g, failure)
    was_doubted = g.lending.doubted.pop(task, None)
    imports.wake_watchers(s, g, list(g.lending.watchers) if was_doubted else [task])


def _may_be_reinstated(g: Graph, task: int) -> bool:
    """Not a receipt for files that one of Dask's writers may since have written otherwise."""
    failure, flags = g.lending.dropped[task], g.flags[task]
    is_told = task in g.lending.sealed or g.submit.separate
    if failure is None or flags & INLINE or not is_told:
        return False
    return failure.origin.ending is Ending.NOT_REPEATABLE or not g.any_flags & WRITES


def _skip(s: Cluster, g: Graph, task: int) -> None:
    """Have an active task finish without running, and without a value."""
    state = g.state
    if state[task] in (ASSIGNED, AHEAD):
        if g.holder[task] in s.workers and g.may_be_stopped(task):
            s.outbox(g.holder[task]).append(Cancel(g.id, s.next_ticket(), [g.assignment[task]]))
        elif g.holder[task] in s.workers:
            manner = Manner.FINISH if g.lending.dropped.get(task) else Manner.STOP
            s.cancel(g.holder[task], g, [g.assignment[task]], manner)
            if manner == Manner.STOP:
                g.repairs.stops[g.holder[task]].tasks.add(task)
        unassign(s, g, task)
    elif state[task] == PARKED:
        state[task] = TO_UNCHECKED[PARKED]
    if state[task] in (WAITING, UNCHECKED):
        state[task] = TO_READY[state[task]]
    state[task] = TO_DONE[state[task]]
    g.tally.done += 1
    g.tally.outputs_left -= bool(g.flags[task] & OUTPUT)
    for x in g.inputs_of(task):
        g.needed[x] -= 1
    read = g.imports_read_by(task)
    imports.unclaim(s, g, [x for x in read if x == task or not g.needed[x]])


def _is_unwanted(g: Graph, task: int) -> bool:
    """Of a closed graph: whether no importer needs this. An output is released if it can be."""
    if g.flags[task] & OUTPUT and not (g.lending.claims.get(task) or task in g.lending.doubted):
        g.lending.released.add(task)
        g.lending.pruned |= not g.reported
        g.flags[task] &= ~OUTPUT
        g.needed[task] -= 1
        g.tally.outputs_left -= 1
    reasons = g.copies.kept[task] + (task in g.copies.pinned)
    return g.needed[task] == reasons


def abandon(s: Cluster, g: Graph, task: int) -> None:
    """Give up an active task. If something comes to need it, it is as if it had been lost."""
    g.attempts.granted.discard(task)
    _skip(s, g, task)
    g.state[task] = TO_ABSENT[DONE]
    g.repairs.unneeded += [task, *g.inputs_of(task)]
    s.repairing[g.id] = g
    for x in g.inputs_of(task):
        if g.state[x] < DONE:
            s.schedule_review(g, x)


def _record_loss(s: Cluster, worker: int, values: int = 0, runs: int = 0) -> None:
    if death := s.deaths.get(worker):
        death.lost_values += values
        death.lost_runs += runs


def _check_inputs(s: Cluster, g: Graph, task: int) -> None:
    if task in g.setback.failures or (g.repairs.finishing and g.repairs.is_finishing(task)):
        g.state[task] = TO_PARKED[g.state[task]]
        return
    if task in g.lending.withdrawn and g.flags[task] & INLINE:
        s.fail(g, Ending.CANCELLED, task)
        return
    if g.lending.imports:
        if imports.fail_if_orphaned(s, g, task):
            return
        imports.claim(g, g.imports_read_by(task))
        for source, output in g.imported_inputs(task):
            reclaim_output(s, source, output)
    for barrier in g.barriers_read_by(task) if g.barriers else ():
        if exchanges.is_outdated(s, g, barrier):
            forget(s, g, barrier)
    state, holder, responsive = g.state, g.holder, s.responsive
    missing, silent = 0, False
    for x in [x for x in g.inputs_of(task) if state[x] != DONE or not responsive[holder[x]]]:
        if state[x] == DONE and holder[x] not in s.workers:
            review(s, g, x)
        if state[x] == DONE:
            silent = silent or not s.sources(g, x)
        else:
            missing += 1
            if state[x] == ABSENT:
                activate(s, g, x)
    g.missing[task] = missing
    if missing:
        if state[task] != WAITING:
            state[task] = TO_WAITING[state[task]]
    elif silent:
        _park(s, g, task)
    elif not (g.lending.imports and _park_for_imports(s, g, task)):
        state[task] = TO_READY[state[task]]
        g.fresh.append(task)
        s.stirred[g.id] = g


def reclaim_output(s: Cluster, g: Graph, task: int) -> None:
    """If this is an output that a retired graph has released, make it an output again."""
    if task not in g.lending.released:
        return
    s.counters["retired outputs reclaimed"] += 1
    g.lending.released.remove(task)
    g.flags[task] |= OUTPUT
    g.needed[task] += 1
    if g.state[task] != DONE:
        g.tally.outputs_left += 1
        if g.state[task] == ABSENT:
            activate(s, g, task)


def _park(s: Cluster, g: Graph, task: int) -> None:
    """Wait for a silent worker, which will either speak or run out of lease."""
    s.counters["tasks parked"] += 1
    g.state[task] = TO_PARKED[g.state[task]]
    g.repairs.parked.append(task)


def look_again_at_lingering(s: Cluster, g: Graph) -> None:
    """Once a tick, since a silent worker may have spoken, or the last taker have gone."""
    if g.copies.lingering:
        g.repairs.reviews.extend(sorted(g.copies.lingering))
        g.copies.lingering = set()
        s.repairing[g.id] = g


def unpark(s: Cluster, g: Graph) -> None:
    if g.repairs.parked:
        g.repairs.reviews.extend(reversed(g.repairs.parked))
        g.repairs.parked = []
        s.repairing[g.id] = g


def _park_for_imports(s: Cluster, g: Graph, task: int) -> bool:
    for source, x in reversed(g.imported_inputs(task)):
        if source.running and source.flags[x] & (OUTPUT | INLINE) != OUTPUT:
            failure = source.lending.dropped.get(x)
            s.fail(g, Ending.SOURCE_LOST, task, cause=failure and failure.origin)
        elif source.running and source.state[x] == DONE and source.holder[x] not in s.workers:
            review(s, source, x)
        if not imports.importable(source, x):
            s.counters["tasks waiting for an import"] += 1
            g.state[task] = TO_PARKED[g.state[task]]
            source.lending.watchers.setdefault(x, []).append((g, task))
            if x in source.copies.missing:  # or each link of a chain would wait for a tick
                s.changed[source.id] = source
            return True
        if not s.sources(source, x):
            _park(s, g, task)
            return True
    return False


def unassign(s: Cluster, g: Graph, task: int) -> None:
    """End a task's assignment. The gate drops whatever is said about it afterwards."""
    w = s.workers.get(g.holder[task])
    if w is not None:
        s.charge(w, g, -1, -(g.state[task] == AHEAD), -g.charged[task])
    if task in g.attempts.granted:
        s.fail(g, Ending.NOT_REPEATABLE, task)
    g.state[task] = TO_UNCHECKED[g.state[task]]
    g.holder[task] = NO_WORKER
    s.schedule_review(g, task)


def lose(s: Cluster, g: Graph, task: int) -> None:
    """A value is gone. Have it made again now, unless only assigned readers want it.

    Those may have fetched it already. Any that has not will be handed back, and ask again.
    """
    s.counters["values lost"] += 1
    if s.absence(g) and keeping.is_worth_taking_back(g, task) and not g.pack_of(task):
        g.copies.missing[task] = Missing(g.as_unread(task), is_awaited=True)
    do_without(s, g, task)


def do_without(s: Cluster, g: Graph, task: int) -> None:
    """As ``lose``, where that is no mishap."""
    if g.shelf.saved and g.flags[task] & OUTPUT:
        copies.leave_to_shelf(s, g, task)
    elif forget(s, g, task) or g.flags[task] & OUTPUT:
        activate(s, g, task)


def forget(s: Cluster, g: Graph, task: int) -> bool:
    """Make a finished task ``ABSENT``. Returns whether an unassigned reader now waits for it."""
    if g.holder[task] == NO_WORKER:
        g.state[task] = TO_ABSENT[g.state[task]]
    else:
        copies.discard(s, g, [task])
    if g.flags[task] & OUTPUT:
        g.tally.outputs_left += 1
        g.announce = True

    readers, state = g.readers_of(task), g.state
    if g.flags[task] & SPLIT:
        for barrier in filter(g.barriers.__contains__, readers):
            if state[barrier] == DONE and forget(s, g, barrier):
                activate(s, g, barrier)
    if len(readers) >= s.settings.wide:
        index = view(readers)[view(state).take(view(readers)) < AHEAD]
        state.move_all(index[view(state).take(index) == READY], TO_WAITING)
        view(g.missing)[index] += 1
        return bool(len(index))
    awaiting = [reader for reader in readers if state[reader] < AHEAD]
    for reader in awaiting:
        g.missing[reader] += 1
        if state[reader] == READY:
            state[reader] = TO_WAITING[READY]
    return bool(awaiting)


def activate(s: Cluster, g: Graph, task: int) -> None:
    """An ``ABSENT`` task's value is wanted: restore it, or else run the task again."""
    if (missing := g.copies.missing.get(task)) and missing.is_awaited:
        g.state[task] = TO_RESTORING[g.state[task]]
        s.changed[g.id] = g
        return
    if g.pack_of(task):
        g.state[task] = TO_RESTORING[g.state[task]]
        copies.expose(s, g, [task])
        return
    if g.flags[task] & AT_MOST_ONCE:
        s.fail(g, Ending.NOT_REPEATABLE, task)
    g.state[task] = TO_UNCHECKED[g.state[task]]
    g.size[task] = 0
    g.tally.done -= 1
    needed = g.needed
    for x in g.inputs_of(task):
        needed[x] += 1
    s.schedule_review(g, task)


def unsave(s: Cluster, g: Graph, task: int) -> Missing | None:
    """What is kept of this task is no use. If it was being restored, it is ``ABSENT``.

    Gives the record that it had, if it was missing.
    """
    if missing := g.copies.missing.pop(task, None):
        missing.is_awaited = False
    if g.copies.saved:
        g.copies.saved[task] = 0
    if g.state[task] == RESTORING:
        copies.release_backups(s, g, task)
        g.state[task] = TO_ABSENT[RESTORING]
    return missing
