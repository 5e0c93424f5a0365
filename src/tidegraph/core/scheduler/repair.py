"""Mending a graph after a loss, a retry or a changed value.

Recovery has two steps. The first takes constant time: a death flips the worker's entry in
``responsive``, and a changed value fences its graph. From then on nothing wrong can be assigned
or announced. The second walks the tasks concerned, a slice at a time, with other messages
handled in between.
"""

from array import array
from typing import Final

import numpy as np

from tidegraph.core.scheduler import backups, imports, placement, replicas
from tidegraph.core.scheduler.bulk import Ints, view
from tidegraph.core.scheduler.graph import (
    ABSENT,
    AHEAD,
    ASSIGNED,
    DONE,
    PARKED,
    READY,
    UNCHECKED,
    WAITING,
    Graph,
)
from tidegraph.core.scheduler.state import SchedulerState
from tidegraph.protocol.control import Cancel
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.names import AT_MOST_ONCE, NO_WORKER, OUTPUT

# A sweep looks at few enough tasks at a time that all of them may be lost, but is charged for what
# it finds. If sweeping sixty large graphs took longer than the gap between deaths, none would mend.
_SWEEP_PER_UNIT: Final = 48
_BLANKS_PER_UNIT: Final = 2000
_HELD_PER_UNIT: Final = 400
_FOUND_PER_UNIT: Final = 12
_EDGES_PER_UNIT: Final = 16


def work_off(s: SchedulerState, g: Graph, budget: int) -> int:
    """Spend about ``budget`` on a graph's repairs. Returns what is left of it."""
    while budget > 0 and g.failure is None:
        if g.rollback:
            budget -= _roll_back_some(s, g, budget)
        elif g.sweep_cursor >= 0:
            budget -= _sweep(s, g)
        elif g.exposed:  # quick, and reviews may never run out
            budget -= backups.order_some(s, g, budget)
        elif g.reviews:
            task = g.reviews.pop()
            review(s, g, task)
            budget -= 1 + (g.input_start[task + 1] - g.input_start[task]) // _EDGES_PER_UNIT
        else:
            break
    return budget


def start_sweep(s: SchedulerState, g: Graph, worker: int) -> None:
    """Search a graph for tasks on dead or draining workers. One search serves many deaths."""
    g.damaged = True
    g.departed.add(worker)
    g.sweep_cursor = 0
    s.repairing[g.id] = g


def _sweep(s: SchedulerState, g: Graph) -> int:
    start = g.sweep_cursor
    stop = min(len(g.holder), start + s.settings.slice_size * _SWEEP_PER_UNIT)
    mended = backups.mend(s, g, start, stop) if g.backed_up else 0
    holders = view(g.holder)
    held = (holders[start:stop] != NO_WORKER).nonzero()[0] + start
    found = held.compress(view(s.leaving).take(holders.take(held)))
    spent = 1 + (stop - start) // _BLANKS_PER_UNIT + len(held) // _HELD_PER_UNIT
    spent += (len(found) + mended) // _FOUND_PER_UNIT
    if len(found) and len(g.state) > s.settings.wide and not g.bulky:
        found = _let_lapse(s, g, found)
    g.reviews.frombytes(found[::-1].astype("i4").tobytes())
    g.sweep_cursor = stop
    if stop == len(g.holder):
        g.sweep_cursor = -1
        departed, g.departed = g.departed, set()
        copied = [task for task, copies in g.copies.items() if not departed.isdisjoint(copies)]
        g.reviews[:0] = array("i", copied)  # replicas can wait until the losses are seen to
        spent += len(g.copies) // _EDGES_PER_UNIT
    return spent


def _let_lapse(s: SchedulerState, g: Graph, found: Ints) -> Ints:
    """Write off a large graph's small values, to be remade only when their readers' turn comes.

    Remaking them now would be wasted if their readers are far off and deaths are frequent: a large
    shuffle could spend all its time replacing pieces. Returns the tasks that still need a review.
    """
    holders = view(g.holder).take(found)
    lapsing = (view(g.state).take(found) == DONE) & (view(g.flags).take(found) & OUTPUT == 0)
    lapsing &= np.isin(
        holders, [worker for worker in sorted(g.departed) if worker not in s.workers]
    )
    lapsing &= view(g.backup).take(found) <= 0
    if g.copies:
        lapsing &= ~np.fromiter(map(g.copies.__contains__, found.tolist()), bool, len(found))
    workers, counts = np.unique(holders[lapsing], return_counts=True)
    for worker, count in zip(workers.tolist(), counts.tolist(), strict=True):
        s.record_loss(worker, values=count)
        s.counters["values lost"] += count
        s.counters["values left to lapse"] += count
    lapsed = found[lapsing].tolist()
    replicas.discard(s, g, lapsed)
    g.lapsed.fromlist(lapsed)
    s.lapsing[g.id] = g
    return found.compress(~lapsing)


def revive_lapsed(s: SchedulerState) -> None:
    """Slots are idle, so remaking a lapsed value now costs nothing, and saves a wait later."""
    for g in list(s.lapsing.values()):
        if not g.lapsed:
            del s.lapsing[g.id]
        elif not (g.unassigned() or g.needs_repair):
            s.counters["lapsed values revived"] += min(len(g.lapsed), s.settings.wide)
            g.reviews += g.lapsed[: s.settings.wide][::-1]
            del g.lapsed[: s.settings.wide]
            s.repairing[g.id] = g


def review(s: SchedulerState, g: Graph, task: int) -> None:
    """Work out what a task needs, whatever state it is in. Reviewing twice does no harm."""
    state = g.state[task]
    if state == DONE:
        if not replicas.tend(s, g, task):
            s.record_loss(g.holder[task], values=1)
            lose(s, g, task)
    elif state in (ASSIGNED, AHEAD):
        if g.holder[task] not in s.workers:
            s.record_loss(g.holder[task], runs=1)
            unassign(s, g, task)
        elif state == AHEAD and g.missing[task] <= 0:
            g.state[task] = ASSIGNED
            s.charge(s.workers[g.holder[task]], g, 0, -1, 0)
    elif state in (UNCHECKED, WAITING):
        _check_inputs(s, g, task)
    elif state == ABSENT and _is_awaited(s, g, task):
        activate(s, g, task)
    elif state == PARKED:
        g.state[task] = UNCHECKED
        _check_inputs(s, g, task)


def _check_inputs(s: SchedulerState, g: Graph, task: int) -> None:
    state, holder, responsive = g.state, g.holder, s.responsive
    inputs = g.inputs_of(task)
    missing, silent = 0, False
    for x in [x for x in inputs if state[x] != DONE or not responsive[holder[x]]]:
        if state[x] == DONE and holder[x] not in s.workers:
            review(s, g, x)
        if state[x] == DONE:
            if g.backup[x] and not responsive[holder[x]]:
                replicas.list_backup(g, x)
            silent = silent or not replicas.sources(s, g, x)
        else:
            missing += 1
            if state[x] == ABSENT:
                activate(s, g, x)
    g.missing[task] = missing
    if missing:
        if state[task] != WAITING:
            state[task] = WAITING
    elif silent:
        _park(s, g, task)
    elif not (g.imports and _park_for_imports(s, g, task)):
        state[task] = READY
        placement.enqueue(s, g, task, placement.best_holder(s, g, task, NO_WORKER))


def _park(s: SchedulerState, g: Graph, task: int) -> None:
    """Wait for a silent worker, which will either speak or run out of lease."""
    s.counters["tasks parked"] += 1
    g.state[task] = PARKED
    g.parked.append(task)


def unpark_all(s: SchedulerState) -> None:
    for g in s.graphs.values():
        if g.parked:
            g.reviews.extend(reversed(g.parked))
            g.parked = []
            s.repairing[g.id] = g


def _park_for_imports(s: SchedulerState, g: Graph, task: int) -> bool:
    for source, x in reversed(imports.imported_inputs(g, task)):
        if source.running and not source.flags[x] & OUTPUT:
            s.fail(g, Ending.SOURCE_LOST, task)
        elif source.running and source.state[x] == DONE and source.holder[x] not in s.workers:
            review(s, source, x)
        if not imports.importable(source, x):
            s.counters["tasks waiting for an import"] += 1
            g.state[task] = PARKED
            source.watchers.setdefault(x, []).append((g, task))
            return True
        if not replicas.reachable(s, source, x):
            _park(s, g, task)
            return True
    return False


def unassign(s: SchedulerState, g: Graph, task: int) -> None:
    """End a task's assignment. The gate drops whatever is said about it afterwards."""
    w = s.workers.get(g.holder[task])
    if w is not None:
        s.charge(w, g, -1, -(g.state[task] == AHEAD), -g.charged[task])
    if task in g.granted:
        s.fail(g, Ending.NOT_REPEATABLE, task)
    g.state[task] = UNCHECKED
    g.holder[task] = NO_WORKER
    s.schedule_review(g, task)


def lose(s: SchedulerState, g: Graph, task: int) -> None:
    """A value is gone. Recompute it now unless only assigned readers want it.

    Those may have fetched it already. Any that has not will be handed back, and ask again.
    """
    s.counters["values lost"] += 1
    replicas.forget(s, g, task)
    if g.flags[task] & OUTPUT or _is_awaited(s, g, task):
        activate(s, g, task)


def _is_awaited(s: SchedulerState, g: Graph, task: int) -> bool:
    readers, state = g.readers_of(task), g.state
    if len(readers) >= s.settings.wide:
        return bool((view(state)[view(readers)] < AHEAD).any())
    return any(state[reader] < AHEAD for reader in readers)


def activate(s: SchedulerState, g: Graph, task: int) -> None:
    """An ``ABSENT`` task must run again."""
    if g.flags[task] & AT_MOST_ONCE:
        s.fail(g, Ending.NOT_REPEATABLE, task)
    g.state[task] = UNCHECKED
    g.done -= 1
    needed = g.needed
    for x in g.inputs_of(task):
        needed[x] += 1
    s.schedule_review(g, task)


def _roll_back_some(s: SchedulerState, g: Graph, budget: int) -> int:
    """Undo tasks derived from a value that has changed, and go on to their readers.

    A task that has neither run nor been assigned ends the walk: nothing can have come of it.
    Clearing the fingerprint marks a task as visited.
    """
    cancelled: dict[int, list[int]] = {}
    spent = 0
    while g.rollback and spent < budget and g.failure is None:
        task = g.rollback.pop()
        state = g.state[task]
        spent += 1
        assigned = state in (ASSIGNED, AHEAD)
        if not (assigned or g.fingerprint[task]):
            continue
        if assigned:
            cancelled.setdefault(g.holder[task], []).append(g.assignment[task])
            unassign(s, g, task)
        elif state >= DONE:
            if state == DONE:
                replicas.forget(s, g, task)
            activate(s, g, task)
        if task in g.sealed and g.fingerprint[task]:
            # Another graph has read it, so it must come out as before or this graph must fail.
            g.doubted[task] = g.doubted.get(task, g.fingerprint[task])
        g.fingerprint[task] = 0
        g.rollback += g.readers_of(task)
        s.counters["tasks rolled back"] += 1
    for worker, assignments in cancelled.items():
        if worker in s.workers:
            ticket = s.next_ticket()
            g.stopping[ticket] = worker
            s.outbox(worker).append(Cancel(g.id, ticket, assignments))
    reconsider_fence(s, g)
    return spent


def reconsider_fence(s: SchedulerState, g: Graph) -> None:
    """If a rollback has just ended, resume everything that it held up."""
    if g.fenced:
        return
    s.changed[g.id] = g
    s.offer(g)
    imports.wake_watchers(s, g, list(g.watchers))
