"""What becomes of runs whose results are no longer wanted.

A run that may have effects is stopped only if its user says so. It is then interrupted, and may
unwind. The user's later graphs with effects wait for that, since it may delete what they write.

For any other reason it is left to finish, and whatever could meet its unfinished work waits: a
repeat, or the report of its graph's failure. So to a client a graph has failed only once none of
its effects is under way. Other runs are simply killed.
"""

from bisect import bisect_left

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import User, Worker
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED, DONE, PARKED, READY, ROOT
from tidegraph.core.scheduler.safety import copies, repair
from tidegraph.core.scheduler.safety.moves import TO_UNCHECKED
from tidegraph.protocol.control import Cancel, Halt, Manner
from tidegraph.protocol.jobs import Ending, Failing, Pause
from tidegraph.protocol.names import SIDE_EFFECTS


def _assigned(g: Graph) -> Ints:
    state = view(g.state)
    tasks: Ints = ((state == AHEAD) | (state == ASSIGNED)).nonzero()[0]
    return tasks


def has_effects_under_way(g: Graph) -> bool:
    if not g.has_effects or not (g.repairs.stopping or any(x.runs for x in g.loads.values())):
        return False
    if g.repairs.stopping or not g.harmless:
        return True
    return bool((view(g.flags).take(_assigned(g)) & SIDE_EFFECTS).any())


def calls_under_way(g: Graph) -> list[int] | None:
    """Of a paused batch, the only ones that a cancellation may have to wait for."""
    return _assigned(g).tolist() if g.unattended and g.submit.separate and g.running else None


def halt(s: Cluster, g: Graph) -> None:
    """Have no more of a halted graph's runs start. Those that finish still count."""
    if not has_effects_under_way(g):
        return
    if g.is_failing:
        tell_of_wait(s, g)
    for worker, load in g.loads.items():
        if load.runs:
            s.outbox(worker).append(Halt(g.id))


def on_pause(s: Cluster, g: Graph, _: Pause) -> None:
    g.unattended = True
    halt(s, g)


def _runs_by_worker(s: Cluster, g: Graph) -> dict[int, list[int]]:
    runs: dict[int, list[int]] = {}
    for task in _assigned(g).tolist():
        if g.holder[task] in s.workers:
            runs.setdefault(g.holder[task], []).append(g.assignment[task])
    return runs


def cancel_runs(s: Cluster, g: Graph, manner: Manner) -> None:
    for worker, runs in _runs_by_worker(s, g).items():
        s.cancel(worker, g, runs, manner)
    for task in _assigned(g).tolist():
        repair.unassign(s, g, task)


def hold_back(s: Cluster, g: Graph, ticket: int, tasks: list[int]) -> None:
    """Have only these tasks wait for this ticket's answer, and not their whole graph.

    So do those behind them that must run again, since they may prepare what those runs write to.
    """
    if g.failure or not all(0 <= task < g.spooled for task in tasks):
        return
    before = g.repairs.finishing.get(ticket, set())
    held = g.repairs.finishing[ticket] = _unfinished_behind(g, tasks)
    for task in sorted(before - held):
        s.schedule_review(g, task)
    for task in sorted(held - before):
        if g.state[task] == ROOT:
            g.queues.take_out(bisect_left(g.roots, task))
        if g.state[task] in (ROOT, READY):
            g.state[task] = TO_UNCHECKED[g.state[task]]
        if g.state[task] < PARKED:
            repair.review(s, g, task)


def let_finish(s: Cluster, g: Graph) -> bool:
    """Whether a graph that has failed for good must stay for its runs. It keeps nothing else."""
    is_awaited = g.is_failing and not (g.closed or g.setback.is_cancelled)
    if not ((is_awaited or g.is_let_go) and has_effects_under_way(g)):
        return False
    s.must_sync = True  # or a restart could find it running, without its runs and values
    if any(load.runs for load in g.loads.values()):
        cancel_runs(s, g, Manner.FINISH)
        tell_of_wait(s, g)
    if g.tally.held_bytes:
        copies.discard(s, g, (view(g.state) == DONE).nonzero()[0].tolist())
    return bool(g.repairs.stopping)


def tell_of_wait(s: Cluster, g: Graph) -> None:
    if not g.closed:
        s.tell_client(g.client, Failing(g.id, g.failure or g.setback.summary()))


def cancel(s: Cluster, g: Graph) -> None:
    """As its user or an operator asks, even if it is already failing."""
    s.fail(g, Ending.CANCELLED)
    g.setback.is_cancelled, s.changed[g.id] = True, g


def cancel_with_reader(s: Cluster, source: Graph, reader: Graph) -> None:
    """Dropped data is about to end with its last reader. Stop only what that was waiting for."""
    read = {output for x, output in reader.lending.imports.values() if x is source}
    unread = (x for x in source.outputs if x not in read and source.state[x] < DONE)
    if not source.running or (next(unread, None) is None and not source.repairs.stopping):
        source.setback.is_cancelled = True
        return
    ending, imported = set[int](), {source.id: read}
    for g in sorted(source.lineage(), key=lambda x: -x.id):  # readers before their sources
        is_last = g.lending.retired and g.lending.importers.keys() <= ending
        if not (is_last and g.running and g.failure is None):
            continue
        behind = _unfinished_behind(g, [x for x in imported.get(g.id, ()) if g.state[x] < DONE])
        for task in sorted(behind):
            for further, output in g.imported_inputs(task):
                imported.setdefault(further.id, set()).add(output)
            if not g.harmless and g.may_be_having_effects(task) and g.holder[task] in s.workers:
                s.cancel(g.holder[task], g, [g.assignment[task]], Manner.UNWIND)
                repair.unassign(s, g, task)
        if not has_effects_under_way(g):  # or it stays, and its sources would repeat what stopped
            ending.add(g.id)


def _unfinished_behind(g: Graph, tasks: list[int]) -> set[int]:
    """With those tasks."""
    found = set(pending := list(tasks))
    while pending:
        behind = [x for x in g.inputs_of(pending.pop()) if g.state[x] != DONE and x not in found]
        found.update(behind)
        pending += behind
    return found


def interrupt(s: Cluster, g: Graph) -> None:
    """The graph is being removed. Unknown code gets to clean up after itself."""
    if not g.harmless and has_effects_under_way(g):
        finishing = {worker: list[int]() for worker in g.repairs.stopping.values()}
        for worker, runs in (finishing | _runs_by_worker(s, g)).items():
            s.cancel(worker, g, runs, Manner.UNWIND)


def awaiting(s: Cluster, w: Worker, ticket: int) -> User | None:
    """The user whose runs will have unwound when this worker answers this ticket."""
    found = (x for x in s.users.values() if ticket in x.unwinding)
    return next((x for x in found if x.unwinding[ticket].worker == w.id), None)


def on_unwound(s: Cluster, user: User, ticket: int) -> None:
    since = user.unwinding.pop(ticket).since
    later = (g for g in s.graphs.values() if g.user is user and g.submitted_at >= since)
    s.unblocked.update((g.id, g) for g in later if g.running)


def _unwinding_on(s: Cluster, w: Worker) -> list[tuple[User, int]]:
    users = s.users.values()
    return [(user, n) for user in users for n, x in user.unwinding.items() if x.worker == w.id]


def on_dismissal(s: Cluster, w: Worker) -> None:
    for user, ticket in _unwinding_on(s, w):
        on_unwound(s, user, ticket)


def on_return(s: Cluster, w: Worker) -> None:
    """A restart has voided its tickets, and it may never have had them."""
    for user, ticket in _unwinding_on(s, w):
        user.unwinding[again := s.next_ticket()] = record = user.unwinding.pop(ticket)
        s.outbox(w.id).append(Cancel(record.graph, again, [], Manner.UNWIND))
