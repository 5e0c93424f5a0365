"""What becomes of runs whose results are no longer wanted.

Once its graph or call is cancelled, dropped or closed, a run that may have effects is told to stop.
Its worker kills it if it has yet to act outside its process. If not, it finishes unless its user
forces it, and its graph stays until then. Later graphs with effects wait, or it could undo theirs.

For any other reason it is left to finish, and whatever could meet its unfinished work waits: a
repeat, or the report of its graph's failure. So to a client a graph has failed only once none of
its effects is under way. Other runs are simply killed.

A run that is *replaced* while its worker is silent is killed too, but that worker may be slow to
hear of it. So one that may have effects stays on record, and its graph's end or failure waits.
Once its answer is in, later graphs with effects wait for it as for a cancelled run.
"""

from bisect import bisect_left

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Client, Stopping, User, Worker
from tidegraph.core.scheduler.model.tasks import (
    AHEAD,
    ASSIGNED,
    DONE,
    PARKED,
    READY,
    RESTORING,
    ROOT,
)
from tidegraph.core.scheduler.safety import copies, repair
from tidegraph.core.scheduler.safety.moves import TO_UNCHECKED
from tidegraph.protocol.control import EVERY_TASK, Halt, Manner, Stopped
from tidegraph.protocol.jobs import Behind, CallFailed, Ending, Failing, Pause
from tidegraph.protocol.names import SIDE_EFFECTS
from tidegraph.protocol.scheduler_io import KillRequested


def _assigned(g: Graph) -> Ints:
    state = view(g.state)
    tasks: Ints = ((state == AHEAD) | (state == ASSIGNED)).nonzero()[0]
    return tasks


def has_effects_under_way(g: Graph) -> bool:
    is_stopping = g.repairs.stopping or g.repairs.stops or g.repairs.replaced
    if not g.has_effects or not (is_stopping or any(x.runs for x in g.loads.values())):
        return False
    if is_stopping or not g.harmless:
        return True
    return bool((view(g.flags).take(_assigned(g)) & SIDE_EFFECTS).any())


def may_have_strays(g: Graph) -> bool:
    """Runs that a worker which has yet to return from a restart knows of, and we do not."""
    return g.unaccounted and g.has_effects and g.running and bool(g.tally.outputs_left)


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
            s.outbox(worker).append(Halt(g.id, g.is_failing))


def on_pause(s: Cluster, g: Graph, _: Pause) -> None:
    g.unattended = True
    halt(s, g)


def unread_runs(g: Graph) -> list[int]:
    """Of a halted graph: the tasks under way that no importer waits for."""
    return [task for task in _assigned(g).tolist() if not g.lending.claims.get(task)]


def _runs_by_worker(s: Cluster, g: Graph, tasks: list[int]) -> dict[int, list[int]]:
    runs: dict[int, list[int]] = {}
    for task in tasks:
        if g.holder[task] in s.workers:
            runs.setdefault(g.holder[task], []).append(g.assignment[task])
    return runs


def cancel_runs(s: Cluster, g: Graph, manner: Manner) -> None:
    tasks = unread_runs(g) if g.is_kept_for_readers else _assigned(g).tolist()
    for worker, runs in _runs_by_worker(s, g, tasks).items():
        s.cancel(worker, g, runs, manner)
    for task in tasks:
        if manner == Manner.STOP and g.holder[task] in s.workers:
            g.repairs.stops[g.holder[task]].tasks.add(task)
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
    """Whether a graph that has ended for good must stay for its runs. It keeps nothing else."""
    has_strays = g.is_unwanted and may_have_strays(g)
    if not (has_strays or has_effects_under_way(g)):
        return False
    if g.failure is None:
        g.closed = True
        s.fail(g, Ending.CANCELLED)
    s.must_sync = True  # or a restart could find it running, without its runs and values
    if g.is_unwanted and not g.setback.is_stopping:
        g.setback.is_stopping = True
        _stop_finishing(s, g)
    if any(load.runs for load in g.loads.values()):
        cancel_runs(s, g, Manner.STOP if g.is_unwanted else Manner.FINISH)
        tell_of_wait(s, g)
    if g.tally.held_bytes:
        copies.discard(s, g, (view(g.state) == DONE).nonzero()[0].tolist())
    for task in (view(g.state) == RESTORING).nonzero()[0].tolist():
        copies.release_backups(s, g, task)
    return bool(has_strays or g.repairs.stopping or g.repairs.stops or g.repairs.replaced)


def _stop_finishing(s: Cluster, g: Graph) -> None:
    workers = {*g.repairs.stopping.values(), *g.repairs.stops}
    for worker in sorted(workers):
        s.cancel(worker, g, [], Manner.STOP)
    for worker in sorted(g.repairs.replaced.keys() - workers):
        _stop_replaced(s, g, worker, g.repairs.replaced[worker].tasks)
        g.repairs.stops[worker].is_redundant = g.complete


def stop_overtaken(s: Cluster, g: Graph) -> None:
    """Their client may have its answer and go on, though it keeps the graph."""
    for worker in sorted(g.repairs.replaced.keys() - g.repairs.stops.keys()):
        tasks = g.repairs.replaced[worker].tasks
        is_answered = g.submit.separate and any(g.state[task] >= DONE for task in tasks)
        if is_answered or not g.tally.outputs_left:
            _stop_replaced(s, g, worker, tasks)
            (stop := g.repairs.stops[worker]).is_redundant = True
            g.repairs.stopping.pop(stop.ticket, None)  # its own graph goes on, and is announced


def stop_replaced_calls(s: Cluster, g: Graph, tasks: list[int]) -> None:
    """These are being cancelled, and so are their earlier runs."""
    for worker, stop in g.repairs.replaced.items():
        if own := {task for task in stop.tasks.intersection(tasks) if g.state[task] < DONE}:
            _stop_replaced(s, g, worker, own)


def _stop_replaced(s: Cluster, g: Graph, worker: int, tasks: set[int]) -> None:
    s.cancel(worker, g, [], Manner.STOP)
    g.repairs.stops[worker].tasks |= tasks
    g.repairs.stops[worker].is_redundant = False


def end_replaced(s: Cluster, g: Graph, w: Worker) -> None:
    """That worker has none of those runs any more, or has gone."""
    if stop := g.repairs.replaced.pop(w.id, None):
        s.changed[g.id] = g
        for task in sorted(stop.tasks) if g.submit.separate else ():
            if (failure := g.lending.dropped.get(task)) and not g.repairs.was_replaced(task):
                s.tell_client(g.client, CallFailed(g.id, failure))


def tell_of_wait(s: Cluster, g: Graph) -> None:
    if not g.closed:
        s.tell_client(g.client, Failing(g.id, g.failure or g.setback.summary()))


def cancel(s: Cluster, g: Graph) -> None:
    """As its user or an operator asks, even if it is already failing."""
    s.fail(g, Ending.CANCELLED)
    g.setback.is_cancelled, s.changed[g.id] = True, g


def on_kill_requested(s: Cluster, g: Graph, request: KillRequested) -> None:
    """A client keeps asking. If each were a new order, no late worker could answer the latest."""
    if g.is_unwanted or (g.submit.separate and request.tasks):
        repairs, tasks = g.repairs, request.tasks or [EVERY_TASK]
        orders = *repairs.stopping.items(), *((x.ticket, w) for w, x in repairs.replaced.items())
        is_new = not repairs.forced.issuperset(tasks) or any(
            worker not in repairs.stops or ticket > repairs.stops[worker].ticket
            for ticket, worker in orders
        )
        repairs.forced.update(tasks)
        if g.is_kept_for_readers:
            cancel_runs(s, g, Manner.STOP)
        if is_new:
            _stop_finishing(s, g)


def _unfinished_behind(g: Graph, tasks: list[int]) -> set[int]:
    """With those tasks."""
    found = set(pending := list(tasks))
    while pending:
        behind = [x for x in g.inputs_of(pending.pop()) if g.state[x] != DONE and x not in found]
        found.update(behind)
        pending += behind
    return found


def is_awaited(g: Graph, w: Worker, ticket: int) -> bool:
    stops = filter(None, (g.repairs.stops.get(w.id), g.repairs.replaced.get(w.id)))
    return g.repairs.stopping.get(ticket) == w.id or any(stop.ticket == ticket for stop in stops)


def on_stopped(s: Cluster, g: Graph, w: Worker, report: Stopped) -> None:
    if (finishing := g.user.finishing.get((g.id, w.id))) and finishing.ticket == report.ticket:
        finishing.slots = report.slots
        if not report.but:
            del g.user.finishing[g.id, w.id]
        _wake_capped(s, g.user)
    if (stop := g.repairs.replaced.get(w.id)) and stop.ticket == report.ticket and not report.but:
        end_replaced(s, g, w)
    if (stop := g.repairs.stops.get(w.id)) and stop.ticket == report.ticket:
        stop.tasks = set(report.but)
        if not report.but:
            end_stop(s, g, w)


def _wake_capped(s: Cluster, user: User) -> None:
    if user.slot_cap:
        s.unblocked.update((g.id, g) for g in s.awake.values() if g.user is user and g.running)


def end_stop(s: Cluster, g: Graph, w: Worker) -> None:
    """That worker has none of its cancelled runs any more, or has gone."""
    if g.user.finishing.pop((g.id, w.id), None):
        _wake_capped(s, g.user)
    if g.repairs.stops.pop(w.id, None) and not g.repairs.stops:
        since, s.changed[g.id] = g.user.stopping.pop(g.id).since, g
        later = (x for x in s.awake.values() if x.user is g.user and x.started_at >= since)
        s.unblocked.update((x.id, x) for x in later if x.running)


def on_client_left(s: Cluster, client: Client) -> None:
    for graph, stopping in client.user.stopping.items():
        if stopping.client == client.id:
            client.user.stopping[graph] = Stopping(0, s.now)
    own = (g for g in s.awake.values() if g.client == client.id and client.user.stopping)
    s.unblocked.update((g.id, g) for g in own if g.running)


def tick(s: Cluster, g: Graph) -> None:
    if g.is_failing and g.has_effects:
        tell_of_wait(s, g)
    elif g.user.stopping and g.has_work and (earlier := g.behind()):
        s.tell_client(g.client, Behind(g.id, earlier))
