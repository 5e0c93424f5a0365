"""Every report about tasks other than that they finished."""

from typing import NamedTuple

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.tasks import DONE, RESTORING
from tidegraph.core.scheduler.safety import (
    blindness,
    copies,
    doubling,
    exchanges,
    finishing,
    keeping,
    repair,
    storage,
    suspending,
)
from tidegraph.core.scheduler.tuning import (
    MAX_STRIKES,
    PATIENT_TICKS,
    PRECIOUS_STRIKES,
    RETURN_LEASES,
    TICKS_PER_LEASE,
)
from tidegraph.protocol.control import (
    Copied,
    Dropped,
    Failed,
    Failure,
    Grant,
    MayStart,
    Returned,
    Status,
    Unreachable,
)
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.names import ALONE, AT_MOST_ONCE


def on_returned(s: Cluster, w: Worker, g: Graph, report: Returned) -> None:
    s.counters["tasks handed back"] += len(report.tasks)
    s.returned_at = w.returned_at = s.now
    for task in report.tasks:
        g.attempts.granted.discard(task)
        repair.unassign(s, g, task)
    if w.status == Status.FULL:
        _count_lack_of_room(s, w, g, report.tasks)


def _count_lack_of_room(s: Cluster, w: Worker, g: Graph, tasks: list[int]) -> None:
    """A worker that has no room for a task's inputs is active again once it has handed it back."""
    for task in tasks:
        g.attempts.no_room[task] = count = g.attempts.no_room.get(task, 0) + 1
        if count >= PATIENT_TICKS and not _has_room(s, g, task):
            inputs = [g.size[x] for x in g.inputs_of(task)]
            inputs += [source.size[x] for source, x in g.imported_inputs(task)]
            _fail_for_room(s, g, task, sum(inputs) or 1)
            if keeping.is_confirmed(g) and not g.submit.separate:
                g.resting = TICKS_PER_LEASE  # or its tasks would keep the workers full


def _fail_for_room(s: Cluster, g: Graph, task: int, amount: int) -> None:
    """Confirmed data is not given up, so whatever waits for it fails instead."""
    pending, seen = [(g, task)], set()
    while pending:
        g, task = pending.pop()
        if g.submit.separate or not keeping.is_confirmed(g):
            if keeping.may_be_ended(g) and g.state[task] < DONE:
                s.fail(g, Ending.NO_SPACE, task if g.submit.separate else -1, amount=amount)
        elif g not in seen:
            seen.add(g)
            if not (g.submit.persist or g.submit.publication):  # its collector may try again
                s.tell_client(g.client, GraphFailed(g.id, Ending.NO_SPACE, amount=amount))
            pending += [watcher for some in g.lending.watchers.values() for watcher in some]
            for x in g.lending.importers.values():
                if x.submit.publication and not x.reported:
                    s.fail(x, Ending.NO_SPACE, amount=amount)


def _has_room(s: Cluster, g: Graph, task: int) -> bool:
    """Whether some worker that suits it may: it has not been full since this graph came."""
    size = g.attempts.needs_memory.get(task, 0)
    able = [x for x in _suited(s, g, task) if size <= x.memory_limit and not s.leaving[x.id]]
    return any(x.status != Status.FULL and x.full_at < g.submitted_at for x in able)


def _suited(s: Cluster, g: Graph, task: int) -> list[Worker]:
    need = g.submit.needs[g.needs[task]] if task in g.needs else {}
    alike = [x for x in s.workers.values() if x.environment in g.environments_of(task)]
    return [x for x in alike if all(x.resources.get(k, 0) >= n for k, n in need.items())]


def on_unreachable(s: Cluster, w: Worker, report: Unreachable) -> None:
    """Tasks came back because these peers did not deliver, even through the relay.

    One complaint is only evidence: the peer is probably about to fall silent, or has moved the
    value. But if it goes on answering us while it fails the same task again and again, its copy
    is of no use to anyone. The relay also fails while we are stalled, which is not its fault.
    """
    answering = {peer for peer in report.peers if peer in s.workers and s.responsive[peer]}
    for returned in report.returned:
        g = s.graphs[returned.graph]
        on_returned(s, w, g, returned)
        known: dict[object, _Useless] = {}
        for task, assignment in zip(returned.tasks, returned.assignments, strict=True):
            excused = assignment <= s.last_before_stall and s.now <= s.excusing_until
            if w.id in report.peers:
                _count_own_fault(s, w, g, task)
            elif answering and not excused:
                _count_bounce(s, w, g, task, answering, known)


def _count_own_fault(s: Cluster, w: Worker, g: Graph, task: int) -> None:
    """This reader cannot take in the task's inputs, and their holders are not to blame."""
    faults = g.attempts.own_faults
    faults[task, w.id] = strikes = faults.get((task, w.id), 0) + 1
    able = [x.id for x in _suited(s, g, task) if not s.leaving[x.id]]
    tried = (faults.get((task, x), 0) >= MAX_STRIKES for x in able)
    if strikes >= PRECIOUS_STRIKES and all(tried) and g.failure is None:
        s.fail(g, Ending.UNFETCHABLE, task, amount=w.id)


class _Useless(NamedTuple):
    """The copies of a task's inputs that are at peers which did not deliver."""

    copies: list[tuple[Graph, int, int]]  # each with its owner and its peer
    peers: list[int]
    precious: set[int]  # of those peers
    accusers: set[int]  # the tasks that have accusations


def _find_useless(s: Cluster, g: Graph, task: int, peers: set[int]) -> _Useless:
    own = dict.fromkeys([*g.inputs_of(task), *exchanges.splits_at(g, task, peers)])
    inputs = [(g, x) for x in own] + g.imported_inputs(task)
    useless = [
        (owner, x, peer)
        for owner, x in inputs
        if owner.state[x] == DONE and owner.id in s.graphs
        for peer in s.sources(owner, x)
        if peer in peers
    ]
    return _Useless(
        useless,
        list(dict.fromkeys(peer for _, _, peer in useless)),
        {peer for owner, x, peer in useless if keeping.is_precious(s, owner, x)},
        {accuser for accuser, _, _ in g.attempts.accusations},
    )


def _count_bounce(
    s: Cluster, w: Worker, g: Graph, task: int, peers: set[int], known: dict[object, _Useless]
) -> None:
    """Hundreds of merges may share one barrier's splits, so ``known`` has those by the inputs."""
    inputs = *g.inputs_of(task), *((owner.id, x) for owner, x in g.imported_inputs(task))
    if inputs not in known:
        known[inputs] = _find_useless(s, g, task, peers)
    useless, holders, precious, accusers = known[inputs]
    bounces, bounced_at, condemned = g.attempts.bounces, g.attempts.bounced_at, set()
    for peer in holders:
        if peer in precious and (w.lag or s.workers[peer].lag):
            continue  # a fetch times out on a late link, through no fault of the holder's
        bounces[task, peer] = strikes = bounces.get((task, peer), 0) + 1
        seconds = s.now - bounced_at.setdefault((task, peer), s.now)
        if keeping.may_condemn(s, peer in precious, strikes, seconds):
            del bounces[task, peer], bounced_at[task, peer]
            condemned.add(peer)
    if condemned:
        known.clear()
    accusations = g.attempts.accusations
    for owner, x, peer in useless if condemned or task in accusers else ():
        if (about := (task, owner.id, x)) in accusations and accusations[about][0] != w.id:
            del accusations[about]  # another reader bears it out, whoever gives the last strike
        if peer in condemned and owner.state[x] == DONE and owner.is_at(x, peer):
            accusation = accusations.setdefault(about, (w.id, peer))
            if accusation[0] == w.id and accusation[1] != peer and keeping.is_fragile(owner):
                _count_own_fault(s, w, g, task)  # two holders, and nobody else has complained
                continue
            s.counters["copies written off"] += 1
            remove_copy(s, owner, x, peer)


def on_failed(s: Cluster, w: Worker, g: Graph, report: Failed) -> None:
    attempts, is_unseen = g.attempts, report.failure == Failure.RAISED and report.amount
    for task, assignment in zip(report.tasks, report.assignments, strict=True):
        retries = attempts.retries.get(task, g.submit.retries)
        if report.failure == Failure.TOO_BIG:
            attempts.needs_memory[task] = report.amount
            attempts.outgrown.discard(task)
            again = report.amount <= _largest_worker(s)
        elif report.failure == Failure.CROWDED:  # no strike, and its next run goes first
            attempts.crowded.add(task)
            g.flags[task] |= ALONE
            again = True
        elif is_unseen and blindness.excuses(s, w, g, task, report.amount, _suited(s, g, task)):
            again = True
        elif report.failure in (Failure.RAISED, Failure.TIMED_OUT):
            attempts.failures[task] = attempts.failures.get(task, 0) + 1
            again = attempts.failures[task] <= retries
        else:
            attempts.crashes[task] = attempts.crashes.get(task, 0) + 1
            g.flags[task] |= ALONE
            if report.failure == Failure.OUT_OF_MEMORY:
                _send_to_the_largest(s, w, g, task)
            again = attempts.crashes[task] < max(MAX_STRIKES, retries + 1)
        if report.failure == Failure.TIMED_OUT:  # or hanging would be a way to get slots for free
            finishing.bill(g, int(1e6 * g.timeout(task)))
        if again and task not in attempts.granted:
            s.counters[f"retries after {report.failure.name.lower()}"] += 1
        elif report.failure == Failure.CROWDED:
            s.fail(g, Ending.NOT_REPEATABLE, task)
        else:
            about = Ending[report.failure.name], task, assignment, report.amount
            suspending.on_failure(s, g, task, GraphFailed(g.id, *about))
        repair.unassign(s, g, task)


def _largest_worker(s: Cluster) -> int:
    """Its memory. One that went a moment ago may be on its way back."""
    since = s.now - RETURN_LEASES * s.settings.lease
    sizes = [size for size, at in s.sizes_gone.items() if at > since]
    return max([0, *sizes, *(w.memory_limit for w in s.workers.values())])


def _send_to_the_largest(s: Cluster, w: Worker, g: Graph, task: int) -> None:
    """So that a task is blamed only for what no worker that suits it could give."""
    if (most := max([0, *(x.memory_limit for x in _suited(s, g, task))])) > w.memory_limit:
        g.attempts.needs_memory[task] = most
        g.attempts.outgrown.add(task)


def on_too_big(s: Cluster, g: Graph, task: int) -> None:
    """No worker that is here has the memory that this task is waiting for."""
    size, since = g.attempts.needs_memory[task], s.now - RETURN_LEASES * s.settings.lease
    if task in g.attempts.outgrown:
        g.attempts.needs_memory[task] = 0  # the others may try again
        s.unblocked[g.id] = g
    elif not any(size <= limit and at > since for limit, at in s.sizes_gone.items()):
        s.fail(g, Ending.TOO_BIG, task, amount=size)


def on_may_start(s: Cluster, w: Worker, g: Graph, report: MayStart) -> None:
    g.attempts.asking += zip(report.tasks, report.assignments, strict=True)
    if not g.pruning:
        grant(s, g)


def grant(s: Cluster, g: Graph) -> None:
    """Let the runs that have asked start, if they are still wanted."""
    asking, g.attempts.asking = g.attempts.asking, []
    for task, assignment in asking:
        current = g.assignment[task] == assignment and g.holder[task] in s.workers
        if current and g.flags[task] & AT_MOST_ONCE and not g.setback.is_suspended:
            g.attempts.granted.add(task)
            s.must_sync = True
            s.outbox(g.holder[task]).append(Grant(assignment))


def on_copied(s: Cluster, w: Worker, g: Graph, report: Copied) -> None:
    (first, second), caches = g.copies.backups, g.copies.caches
    state, holder, leaving = g.state, g.holder, s.leaving
    me, heirs = w.id, []
    for task in report.tasks:
        if state[task] == RESTORING:
            storage.on_restored(s, w, g, task)
        elif first[task] == -me:
            first[task] = me
        elif second[task] == -me:
            second[task] = me
        elif me in caches.get(task, ()):
            caches[task][me] = True
            s.unblocked[g.id] = g
        if leaving[holder[task]]:
            heirs.append(task)
    if refusals := g.copies.refusals:  # a slow taker drops its queue at each pause, yet gets on
        g.copies.refusals = {task: n for task, n in refusals.items() if n >= PATIENT_TICKS}
    if g.copies.awaited:
        doubling.on_copied(s, g, report.tasks)
    if heirs:  # not at once, since this step may yet bring news of this worker's death
        g.repairs.copied_out += heirs
        s.repairing[g.id] = g
    if g.submit.keep_seconds and g.announce and not g.tally.outputs_left:
        s.changed[g.id] = g  # its announcement may be waiting for these
    s.reachability_changed |= bool(s.silent)
    s.stirred[g.id] = g


def _on_stalled(s: Cluster, w: Worker, g: Graph, report: Dropped) -> None:
    """The disk may yet answer, so what cannot be replaced is waited for."""
    for task in report.tasks:
        if g.state[task] == DONE and g.is_at(task, w.id) and not keeping.is_precious(s, g, task):
            s.counters["copies written off"] += 1
            remove_copy(s, g, task, w.id)


def on_dropped(s: Cluster, w: Worker, g: Graph, report: Dropped) -> None:
    if report.stalled:
        _on_stalled(s, w, g, report)
        return
    s.counters["copies dropped"] += len(report.tasks)
    for task in report.tasks:
        if g.state[task] == RESTORING:
            storage.on_not_restored(s, w, g, task)
        else:
            if g.wants_backup(task) and not g.is_confirmed_at(task, w.id):
                g.copies.refusals[task] = g.copies.refusals.get(task, 0) + 1
            remove_copy(s, g, task, w.id)


def remove_copy(s: Cluster, g: Graph, task: int, worker: int) -> None:
    """If the value must have another, policy sees to that at the next tick, and not in a loop."""
    if g.holder[task] != worker:
        copies.strike_off(s, g, task, worker)
    elif copies.promote(s, g, task):
        s.schedule_review(g, task)
    else:
        repair.lose(s, g, task)
    if g.copies.spreading:
        s.unblocked[g.id] = g
