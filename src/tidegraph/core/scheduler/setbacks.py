"""Every report about tasks other than that they finished."""

from typing import Final

from tidegraph.core.scheduler import checkpoints, imports, repair, replicas
from tidegraph.core.scheduler.graph import DONE, Graph
from tidegraph.core.scheduler.state import SchedulerState, Worker
from tidegraph.protocol.control import Copied, Dropped, Failed, Failure, Grant, MayStart, Returned
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.names import ALONE, AT_MOST_ONCE, NO_WORKER

MAX_CRASHES: Final = 3
MAX_BOUNCES: Final = 3


def on_returned(s: SchedulerState, w: Worker, g: Graph, report: Returned) -> None:
    s.counters["tasks handed back"] += len(report.tasks)
    s.returned_at = w.returned_at = s.now
    for task in report.tasks:
        g.granted.discard(task)
        repair.unassign(s, g, task)


def on_bounced(s: SchedulerState, g: Graph, returned: Returned, peers: list[int]) -> None:
    """Tasks came back because these peers did not deliver, even through the relay.

    One complaint is only evidence: the peer is probably about to fall silent, or has moved the
    value. But if it goes on answering us while it fails the same task again and again, its copy
    is of no use to anyone. The relay also fails while we are stalled, which is not its fault.
    """
    answering = {peer for peer in peers if peer in s.workers and s.responsive[peer]}
    if not answering:
        return
    for task, assignment in zip(returned.tasks, returned.assignments, strict=True):
        if assignment <= s.last_before_stall and s.now <= s.excusing_until:
            continue
        inputs = [(g, x) for x in g.inputs_of(task)]
        if g.imports:
            inputs += imports.imported_inputs(g, task)
        useless = [
            (owner, x, peer)
            for owner, x in inputs
            if owner.state[x] == DONE
            for peer in replicas.sources(s, owner, x)
            if peer in answering
        ]
        condemned = set()
        for peer in dict.fromkeys(peer for _, _, peer in useless):
            g.bounces[task, peer] = g.bounces.get((task, peer), 0) + 1
            if g.bounces[task, peer] >= MAX_BOUNCES:
                del g.bounces[task, peer]
                condemned.add(peer)
        for owner, x, peer in useless:
            if peer in condemned and owner.state[x] == DONE and replicas.is_at(owner, x, peer):
                s.counters["copies written off"] += 1
                _remove_copy(s, owner, x, peer)


def on_failed(s: SchedulerState, w: Worker, g: Graph, report: Failed) -> None:
    for task, assignment in zip(report.tasks, report.assignments, strict=True):
        if report.failure == Failure.TOO_BIG:
            g.needs_memory[task] = report.amount
            again = fits_somewhere(s, report.amount)
        elif report.failure == Failure.RAISED:
            g.attempts[task] = g.attempts.get(task, 0) + 1
            again = g.attempts[task] <= g.task_retries.get(task, g.submit.retries)
        else:
            g.crashes[task] = g.crashes.get(task, 0) + 1
            g.flags[task] |= ALONE
            retries = g.task_retries.get(task, g.submit.retries)
            again = g.crashes[task] < max(MAX_CRASHES, retries + 1)
        if again and task not in g.granted:
            s.counters[f"retries after {report.failure.name.lower()}"] += 1
        else:
            s.fail(g, Ending[report.failure.name], task, assignment, report.amount)
        repair.unassign(s, g, task)


def fits_somewhere(s: SchedulerState, size: int) -> bool:
    return any(size <= w.memory_limit for w in s.workers.values())


def on_may_start(s: SchedulerState, w: Worker, g: Graph, report: MayStart) -> None:
    for task, assignment in zip(report.tasks, report.assignments, strict=True):
        if g.flags[task] & AT_MOST_ONCE:
            g.granted.add(task)
            s.outbox(w.id).append(Grant(assignment))


def on_copied(s: SchedulerState, w: Worker, g: Graph, report: Copied) -> None:
    for task in report.tasks:
        if g.backup[task] == -w.id:
            g.backup[task] = w.id
            continue
        if w.id in (g.holder[task], g.backup[task]):
            continue
        g.copies[task][w.id] = True
        if s.leaving[g.holder[task]]:
            s.schedule_review(g, task)
        elif not s.responsive[g.holder[task]]:
            repair.unpark_all(s)
    if g.behind:
        checkpoints.on_copied(s, g, report.tasks)
    if g.spreading:
        s.offer(g)


def on_dropped(s: SchedulerState, w: Worker, g: Graph, report: Dropped) -> None:
    s.counters["copies dropped"] += len(report.tasks)
    for task in report.tasks:
        _remove_copy(s, g, task, w.id)


def _remove_copy(s: SchedulerState, g: Graph, task: int, worker: int) -> None:
    if abs(g.backup[task]) == worker:
        g.backup[task] = NO_WORKER
        s.release(worker, g, [g.assignment[task]])
        g.newer.append(task)
        return
    if g.backup[task]:
        replicas.list_backup(g, task)
    g.damaged = True
    copies = g.copies.get(task, {})
    if g.holder[task] == worker:
        heirs = (other for other, sure in copies.items() if sure and other in s.workers)
        heir = next(heirs, NO_WORKER)
        if heir == NO_WORKER:
            repair.lose(s, g, task)
            return
        del copies[heir]
        g.holder[task] = heir
        s.replicate(s.workers[heir], g, task, heir, surplus=False)
    else:
        del copies[worker]
    # An order for this copy may have crossed the worker's report.
    s.release(worker, g, [g.assignment[task]])
    if s.leaving[g.holder[task]] or task in g.protected:
        g.unprotected.append(task)
