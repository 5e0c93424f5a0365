"""Undoing what was made from a value that came out differently when it was recomputed.

The graph is fenced in constant time, so that nothing wrong can be assigned or announced. Then the
walk goes on in slices, and the fence stays until it is known which cancelled runs go on.

A persisted graph's outputs are each judged by their own fingerprints, so it first makes only those
that it lacks. If one differs, it is lost, and the others stay as they are, with what they wrote.
"""

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED, DONE, RESTORING
from tidegraph.core.scheduler.safety import copies, imports, repair, stopping
from tidegraph.core.scheduler.tuning import MAX_MISMATCHES
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.names import BARRIER, NONE_SIZE, SIDE_EFFECTS


def on_changed_value(s: Cluster, g: Graph, task: int) -> None:
    s.must_sync = True  # or writes made from the new value could be taken for those of the old
    s.must_hold_all = True
    if task in g.lending.sealed:
        causes = (GraphFailed(g.id, Ending.UNSTABLE, x) for x in g.lending.changed)
        s.fail(g, Ending.UNSTABLE, task, cause=next(causes, None))
    elif g.is_shared(task):
        s.counters["fingerprint mismatches"] += 1
        count = g.attempts.mismatches[task] = g.attempts.mismatches.get(task, 0) + 1
        if count > MAX_MISMATCHES:
            s.fail(g, Ending.UNSTABLE, task)
        # Undoing its readers may call for other released values, which may differ in turn. That
        # ends because each is pinned the first time, and so is never recomputed without a fault.
        copies.pin(g, task)
        if g.is_persisted:
            g.lending.changed.append(task)
        else:
            _begin(s, g, task)


def _begin(s: Cluster, g: Graph, task: int) -> None:
    g.repairs.changed.append((len(g.repairs.rollback), task))
    g.repairs.rollback += g.readers_of(task)
    s.repairing[g.id] = g


def on_remade(s: Cluster, g: Graph) -> None:
    """Outputs that came out as before may be mere receipts, for files that now differ."""
    changed, g.lending.changed = g.lending.changed, []
    pending = [x for x in g.lending.remade if g.has_effects and x not in g.lending.dropped]
    behind, g.lending.remade = set(pending), []
    while pending:
        inputs = [x for x in g.inputs_of(pending.pop()) if x not in behind]
        behind.update(inputs)
        pending += inputs
    for task in filter(behind.__contains__, reversed(changed)):
        _begin(s, g, task)
    imports.wake_watchers(s, g, list(g.lending.watchers))


def unrepeatable(g: Graph) -> int:
    """A finished task that may have had an effect, or whose value has been lent. Otherwise -1."""
    flags = view(g.flags)
    finished = (view(g.fingerprint) != 0) & (flags & BARRIER == 0)
    finished[columns.ints(g.lending.imports)] = False
    if g.harmless:
        lasting = (view(g.state) == DONE) & (view(g.size) == NONE_SIZE)
        lasting[columns.ints(g.lending.sealed)] = True
        finished &= lasting | (flags & SIDE_EFFECTS != 0)
    return int(finished.argmax()) if finished.any() else -1


def begin_again(s: Cluster, g: Graph) -> None:
    """Give up whatever a graph has made, as if it had been lost.

    It fails if it may have changed the world. It would repeat that, or read what it has written.
    """
    if (task := unrepeatable(g)) >= 0:
        s.fail(g, Ending.OTHER_LIBRARIES, task)
        return
    state, flags = view(g.state), view(g.flags)
    fixed = np.zeros(len(state), bool)
    fixed[columns.ints(g.lending.imports)] = True
    s.counters["graphs begun again"] += 1
    for _, _, names in g.copies.saving.values():
        names[:] = [0] * len(names)
    for task in ((state == RESTORING) & ~fixed).nonzero()[0].tolist():
        repair.unsave(s, g, task)
        repair.activate(s, g, task)
    g.copies.missing.clear()
    if g.copies.saved:
        view(g.copies.saved)[~fixed] = 0
    for task in ((state == DONE) & ~fixed & (flags & BARRIER == 0)).nonzero()[0].tolist():
        if g.state[task] == DONE:
            repair.do_without(s, g, task)
    s.repairing[g.id] = g


def walk(s: Cluster, g: Graph, budget: int) -> int:
    """Undo some tasks, and go on to their readers. Returns the budget spent.

    A task that has neither run nor been assigned ends the walk: nothing can have come of it.
    Clearing the fingerprint marks a task as visited.
    """
    pending, changed, lending = g.repairs.rollback, g.repairs.changed, g.lending
    cancelled: dict[int, list[int]] = {}
    spent = 0
    while pending and spent < budget and g.failure is None:
        task = pending.pop()
        while changed[-1][0] > len(pending):
            changed.pop()
        state = g.state[task]
        spent += 1
        assigned = state in (ASSIGNED, AHEAD)
        if not (assigned or g.fingerprint[task]):
            continue
        repair.unsave(s, g, task)
        if assigned:
            cancelled.setdefault(g.holder[task], []).append(g.assignment[task])
            repair.unassign(s, g, task)
        elif state >= DONE:
            if state == DONE:
                repair.forget(s, g, task)
            repair.activate(s, g, task)
        repair.reclaim_output(s, g, task)  # as an output it gets compared, and then released
        if task in lending.sealed and g.fingerprint[task]:
            # It must come out as before, or this graph must fail.
            lending.doubted.setdefault(task, (g.fingerprint[task], changed[-1][1]))
        g.fingerprint[task] = 0
        pending += g.readers_of(task)
        s.counters["tasks rolled back"] += 1
    if not pending:
        changed.clear()
    for worker, assignments in cancelled.items():
        if worker in s.workers:
            s.cancel(worker, g, assignments, g.manner_of_undoing)
    reconsider_fence(s, g)
    return spent


def reconsider_fence(s: Cluster, g: Graph) -> None:
    """If a rollback has just ended, resume everything that it held up."""
    for ticket in [] if g.repairs.rollback else list(g.repairs.going_on):
        tasks = g.repairs.going_on.pop(ticket)
        if ticket in g.repairs.stopping:
            stopping.hold_back(s, g, ticket, tasks)
    for ticket in sorted(g.repairs.finishing.keys() - g.repairs.stopping.keys()):
        for task in sorted(g.repairs.finishing.pop(ticket)):
            s.schedule_review(g, task)
    if g.failure is not None:
        s.changed[g.id] = g
    elif not g.repairs.fenced:
        s.changed[g.id] = s.unblocked[g.id] = g
        imports.wake_watchers(s, g, list(g.lending.watchers))
