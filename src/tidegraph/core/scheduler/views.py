"""Read-only answers about the scheduler's state, for people.

None of them scans a graph, except ``GraphWatch.count``.
"""

from collections import Counter
from typing import Final

import numpy as np

from tidegraph.core.scheduler.model import tasks
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Mask, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import User, Worker
from tidegraph.core.scheduler.model.tasks import DONE, TASK_TABLE
from tidegraph.core.scheduler.policy.copies import cuts, draining
from tidegraph.core.scheduler.policy.placement import stretches
from tidegraph.core.scheduler.policy.sharing import resources
from tidegraph.core.scheduler.safety import keeping, membership, publishing, stopping, storage
from tidegraph.core.scheduler.tuning import PATIENT_TICKS
from tidegraph.protocol.control import Release, Replicate, Running, SchedulerMessage, Slice, Status
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.names import NO_WORKER, NONE_SIZE, client_of
from tidegraph.protocol.resources import fit_to_show
from tidegraph.protocol.views import (
    ClusterView,
    DatasetView,
    GraphView,
    InputView,
    RunView,
    Stops,
    StopView,
    TaskView,
    UserView,
    WorkerView,
)

_INPUTS_EXAMINED: Final = 10_000
_INPUTS_SHOWN: Final = 5
_FEW_IDLE: Final = 8  # fewer than one worker in this many
_GATHERINGS_PER_WINDOW: Final = 40
_LONGEST_GATHERING: Final = 0.01

_REASONS: Final = {
    tasks.WAITING: "it waits for inputs that do not exist yet",
    tasks.ROOT: "it has no inputs, and waits for its turn",
    tasks.READY: "its inputs exist, and it waits for a worker with room",
    tasks.UNCHECKED: "it must run, and its inputs are about to be checked",
    tasks.PARKED: "an input is on a worker that is not answering, or in a persisted graph",
    tasks.AHEAD: "it is queued on a worker that is still making one of its inputs",
    tasks.ASSIGNED: "it is running or queued on a worker",
    tasks.DONE: "it has finished",
    tasks.ABSENT: "it has run, and its value was released or lost",
    tasks.RESTORING: "its value was lost, and is awaited from shared storage or an absent worker",
}


def status(s: Cluster) -> ClusterView:
    # A long loop leaves a retired graph for each step, which only keeps recipes.
    shown = [
        g
        for g in s.graphs.values()
        if not g.lending.retired or g.tally.outputs_left or g.tally.held_bytes
    ]
    graphs = {g.id: _graph_view(s, g) for g in shown}
    users = {user.name: _user_view(user) for user in s.users.values()}
    for graph in graphs.values():
        users[graph.user].graphs += graph.state != "failed"
        users[graph.user].held_bytes += graph.held_bytes
    running = [RunView(g.id, x.task, g.user.name, w.id, x.seconds) for w, g, x in s.running()]
    running.sort(key=lambda run: -run.seconds)
    for run in running:
        users[run.user].running += 1
        users[run.user].busy_seconds += run.seconds
        if run.graph in graphs:
            graphs[run.graph].busy_seconds += run.seconds
    workers = [_worker_view(s, w) for w in s.workers.values()]
    counters = {**s.counters, "tasks finished": s.finished}
    return ClusterView(
        s.now,
        workers,
        [graph for graph in graphs.values() if graph.state != "failed"],
        list(users.values()),
        list(s.deaths.values()),
        counters,
        len(s.graphs) - len(shown),
        running,
        datasets(s),
        [graph for graph in graphs.values() if graph.state == "failed"],
    )


def datasets(s: Cluster) -> list[DatasetView]:
    found = []
    for (user, name), x in publishing.listed(s).items():
        lost = publishing.chunks_lost(s.graphs.get(x.graph))
        state = lost == {True}, True not in lost
        found.append(DatasetView(name, user, list(x.readers), x.graph, x.size, *state))
    return found


def borrows(s: Cluster, graph: int) -> bool:
    """Whether it reads another user's dataset."""
    g = s.graphs.get(graph)
    return g is not None and any(x.user is not g.user for x in g.lending.sources.values())


def is_kept(s: Cluster, graph: int) -> bool:
    """Whether it may come to have irreplaceable values."""
    g = s.graphs.get(graph)
    return g is not None and (keeping.is_kept(g) or not g.fully_arrived)


def progress(s: Cluster, graph: int) -> GraphView | None:
    if (g := s.graphs.get(graph)) is not None:
        return _graph_view(s, g)
    if (record := s.detached.get(graph)) is not None:
        return GraphView(graph, record.user.name, "failed", 0, detached=True)
    return None


def owner(s: Cluster, graph: int) -> str | None:
    known = s.graphs.get(graph) or s.detached.get(graph)
    if (client := s.clients.get(client_of(graph))) and graph in client.failures:
        return client.user.name
    return known.user.name if known else None


def sources(s: Cluster, graph: int) -> list[Graph]:
    """The persisted graphs that this one reads, or might have to, however far back."""
    found: dict[int, Graph] = {}
    importers = [s.graphs[graph]] if graph in s.graphs else []
    while importers:
        fresh = {n: g for n, g in importers.pop().lending.sources.items() if n not in found}
        found |= fresh
        importers += fresh.values()
    return list(found.values())


def is_responsive(s: Cluster, worker: int) -> bool:
    return worker in s.workers and bool(s.responsive[worker])


def is_drained(s: Cluster) -> bool:
    """Whether stopping every worker now would lose nothing that a longer drain could keep."""
    return draining.is_over(s) and not any(map(stopping.has_effects_under_way, s.graphs.values()))


def needs_refuge(s: Cluster, graph: int, pack: int) -> bool | None:
    """Whether storage lacks any of a pack that is ordered for the refuge. ``None`` if none is."""
    g = s.graphs.get(graph)
    if g is None or pack not in g.copies.saving or pack not in g.copies.sheltered:
        return None
    worker, own, _ = g.copies.saving[pack]
    return not all(storage.is_stored_for(s, g, x, worker) for x in set(map(g.pack_of, own)))


def hearing(s: Cluster) -> tuple[int, dict[int, str]]:
    """How many workers are heard, and the addresses of those that may be alive and are not.

    After a restart each has its lease to come back in, since a crowd takes a while.
    """
    silent = {x: s.workers[x].peer.address for x in s.silent if x not in s.returning}
    lapsed = {x.worker: x.address for x in s.deaths.values() if x.reason == membership.UNHEARD}
    return len(s.workers) - len(silent), silent | lapsed


def holder_of(s: Cluster, graph: int, task: int, assignment: int) -> int | None:
    """A worker to ask for this value, or ``NO_WORKER`` if none is answering. None if it is lost."""
    g = s.graphs.get(graph)
    if g is None or g.state[task] != DONE or g.assignment[task] != assignment:
        return None
    return next(iter(s.sources(g, task)), NO_WORKER)


def has_finished(g: Graph, task: int, assignment: int) -> bool:
    """Even if its value has gone since."""
    return g.state[task] >= DONE and g.assignment[task] == assignment


def is_safe(s: Cluster, g: Graph, task: int) -> bool:
    """Whether it has finished, and no one death can have it run again."""
    if g.state[task] != DONE:
        return False
    is_copied = any(column[task] in s.workers for column in g.copies.backups)
    is_kept = is_copied and task in g.copies.pinned and g.holder[task] in s.workers
    return is_kept or g.holder[task] == NO_WORKER


def is_exposed(s: Cluster, g: Graph, task: int) -> bool:
    """Whether its value is to be kept, and has been lost or can yet be given a second copy."""
    if task not in g.copies.pinned:
        return False
    if g.state[task] != DONE or not s.responsive[g.holder[task]]:
        return True
    is_wanted = g.copies.refusals.get(task, 0) < PATIENT_TICKS
    return is_wanted and len(s.accepting) > (g.holder[task] in s.accepting)


def age(s: Cluster, graph: int) -> float:
    return s.now - g.submitted_at if (g := s.graphs.get(graph)) else 0.0


def times_retried(s: Cluster, graph: int) -> int:
    return g.setback.count - bool(g.setback.report) if (g := s.graphs.get(graph)) else 0


def leisure(s: Cluster) -> float:
    """Seconds for which reports can gather before a step, at little risk of a slot running dry."""
    if s.pool.pace:
        return s.pool.pace
    if _FEW_IDLE * len(s.pool.idle) >= len(s.accepting):
        return 0.0
    return min(s.pool.window_micros / _GATHERINGS_PER_WINDOW / 1e6, _LONGEST_GATHERING)


def can_wait(s: Cluster, worker: int, messages: list[SchedulerMessage]) -> bool:
    """Whether these only free or copy small values, and can go with the next assignment or ping."""
    for message in messages:
        if type(message) is not Release and type(message) is not Replicate:
            return False
        if (g := s.graphs.get(message.graph)) is None or g.profile.bulky:
            return False
    return worker in s.accepting


def explain(s: Cluster, graph: int, task: int) -> TaskView | None:
    g = s.graphs.get(graph)
    if g is None or not g.running or not 0 <= task < len(g.state):
        return None
    state = g.state[task]
    reason = _REASONS[state]
    if state < tasks.AHEAD:
        if task in g.setback.failures or g.setback.is_suspended:
            reason = "it or another task has failed, and it waits for its job to be retried"
        elif g.repairs.fenced:
            reason = "its graph is rolling back a value that changed when it was recomputed"
        elif g.repairs.is_finishing(task):
            reason = "an earlier run of it may have effects, and is left to finish"
        elif g.collecting:
            reason = "its graph's outputs were announced, and the client has not asked again"
        elif g.deferred:
            reason = "its graph waits until the workers have room for what it is going to hold"
        elif g.tentative:
            reason = "its client has yet to confirm the submission"
        elif task >= g.spooled:
            reason = "its recipe has not arrived from the client yet"
        elif not s.accepting:
            reason = "no worker is taking tasks"
    start = g.input_start[task]
    inputs = g.inputs[start : min(g.input_start[task + 1], start + _INPUTS_EXAMINED)]
    unmade = [x for x in inputs if g.state[x] != DONE] if state < DONE else []
    workers = [x for x in (g.holder[task], *(column[task] for column in g.copies.backups)) if x > 0]
    workers += [worker for worker, sure in g.copies.caches.get(task, {}).items() if sure]
    return TaskView(
        graph,
        task,
        TASK_TABLE.states[state],
        reason,
        g.assignment[task],
        workers,
        g.size[task] if state == DONE else 0,
        unmade[:_INPUTS_SHOWN],
    )


def inputs_of(s: Cluster, g: Graph, task: int) -> list[InputView]:
    """In the order in which its recipe wants them."""
    links, imports = g.lending.links, g.lending.imports
    own = [imports[x] if x in links else (g, x) for x in g.inputs_of(task)]
    return [_input_view(s, *pair, task) for pair in ([imports[task]] if task in imports else own)]


def _input_view(s: Cluster, g: Graph, task: int, reader: int) -> InputView:
    if g.id not in s.graphs or g.state[task] != DONE:
        return InputView(g.id, task)
    if (barrier := g.barriers.get(task)) is None:
        holders = [s.workers[x].peer for x in s.sources(g, task) if x]
        size = g.size[task]
        return InputView(g.id, task, size == NONE_SIZE, g.assignment[task], size, holders)
    part, found = barrier.parts[g.readers_of(task).index(reader)], barrier.directory
    if found is None or not s.workers.keys() >= set(found.holders):
        return InputView(g.id, task)
    rows = zip(found.holders, found.splits, found.places, strict=True)
    bundles = [(s.workers[x].peer, Slice(a, b, part, part + 1, 1 << 62)) for x, a, b in rows]
    return InputView(g.id, task, bundles=bundles)


def stops(s: Cluster, graphs: list[int], workers: list[int]) -> Stops:
    own = [g for g in map(s.graphs.get, graphs) if g is not None]
    unheard = [x for x in workers if x in s.deaths and s.deaths[x].reason == membership.UNHEARD]
    going_on = [stop for g in own for stop in _stops_of(s, g)]
    return Stops(going_on, [g.id for g in own if g.has_work], unheard)


def _stops_of(s: Cluster, g: Graph) -> list[StopView]:
    is_halted = g.is_kept_for_readers and bool(g.repairs.stopping or stopping.unread_runs(g))
    is_ending = (g.repairs.pruning or is_halted) and stopping.has_effects_under_way(g)
    has_strays = (g.is_unwanted or g.submit.separate) and stopping.may_have_strays(g)
    known = [(worker, x.tasks) for worker, x in g.repairs.stops.items() if not x.is_redundant]
    # The worker of a redundant run is not named, so the wait for it ends quietly if it is given up.
    is_ending |= len(known) < len(g.repairs.stops)
    if g.submit.separate:  # a call may be cancelled while an earlier run of it is finishing
        known += [(x, g.repairs.finishing.get(n, set())) for n, x in g.repairs.stopping.items()]
    views = [StopView(g.id, x, s.workers[x].peer.address, sorted(tasks)) for x, tasks in known]
    return views + [StopView(g.id)] * (is_ending or has_strays)


class GraphWatch:
    """Follows one graph for its job's page. It can still be read once the graph is removed."""

    def __init__(self, s: Cluster, g: Graph) -> None:
        self._s = s
        self._g = g
        self.group = g.group  # of each task, as they arrive
        self._had_run: Mask | None = None  # by task, when they were last counted
        self._done = np.zeros(g.submit.groups, np.int64)

    def view(self) -> GraphView:
        return _graph_view(self._s, self._g)

    def ending(self) -> str:
        """How it has ended, or nothing while it has work to do or outputs that a client awaits."""
        g = self._g
        present = self._s.graphs.get(g.id) is g
        is_over = g.closed and g.complete and g.failure == GraphFailed(g.id, Ending.CANCELLED)
        if is_over and not (g.lending.dropped or g.setback.is_cancelled):
            return "done"  # it stays, or stayed, only for runs that were replaced
        if present and g.is_failing:
            return ""
        if g.failure is not None:
            return "cancelled" if g.failure.ending is Ending.CANCELLED else "failed"
        if g.setback.is_suspended:
            return "failed"
        if g.complete:
            if present and g.collecting and not g.submit.keep_seconds:
                return ""
        elif present and (g.tally.outputs_left or not g.lending.pruned):
            return ""
        if any(g.lending.dropped.values()):  # one of its calls did
            return "failed"
        return "done" if g.complete else "cancelled"

    def runnable(self, ready: int) -> int:
        """How many tasks could be running, if there were slots and the inputs were at hand."""
        return ready + sum([load.runs - load.ahead for load in self._g.loads.values()])

    def is_running(self, run: Running) -> bool:
        """Whether what a worker last said is still so."""
        g, task = self._g, run.task
        known = g.running and 0 <= task < len(g.state) and g.assignment[task] == run.assignment
        return known and tasks.AHEAD <= g.state[task] <= tasks.ASSIGNED

    def is_uploading(self) -> bool:
        return self._g.spooled < self._g.submit.tasks

    def slot_cap(self) -> int:
        """Its user's cap, if they have reached it, and otherwise 0."""
        user = self._g.user
        return user.slot_cap if user.slots >= user.slot_cap else 0

    def needs_resources(self) -> bool:
        """Whether it has tasks ready that only some workers may run."""
        return bool(self._g.pin) or any(self._g.queues.needy.values())

    def losses(self) -> int:
        return self._g.tally.losses

    def estimates(self) -> list[float]:
        """Seconds for a recent task of each group, or 0 if none has been measured."""
        return [micros / 1e6 for micros in self._g.profile.estimates]

    def count(self) -> tuple[list[int], list[int]]:
        """For each group, the tasks that have run and the bytes that they hold.

        Two passes over a column of bytes find the few tasks that need a closer look.
        """
        g, groups = self._g, len(self._done)
        if not g.running:
            return [0] * groups, [0] * groups
        state, group = view(g.state), view(g.group)
        has_run = state >= DONE
        changed = np.flatnonzero(has_run if self._had_run is None else has_run != self._had_run)
        self._had_run = has_run
        steps = np.where(has_run[changed], 1.0, -1.0)
        self._done += np.bincount(group[changed], steps, groups).astype(np.int64)
        kept = np.flatnonzero(state == DONE)
        sizes = view(g.size)[kept] * (view(g.holder)[kept] != 0)
        held = np.bincount(group[kept], sizes, groups).astype(np.int64)
        return self._done.tolist(), held.tolist()


def _graph_view(s: Cluster, g: Graph) -> GraphView:
    if not g.running:
        state = "arriving" if g.admitted else "queued"
    elif g.setback.report is not None:
        state = "failed"
    elif g.is_failing:
        state = "stopping" if g.is_unwanted else "failing"
    elif g.deferred:
        state = "queued"
    elif g.repairs.fenced:
        state = "rolling back"
    elif g.lending.pruned and not g.tally.outputs_left:
        state = "cancelled"
    else:
        state = "done" if g.complete else "running"
    assigned = sum([load.runs for load in g.loads.values()])
    queued = g.queues.count + len(g.fresh) + stretches.roots_left(g)
    ready = min(queued, g.submit.tasks - g.tally.done - assigned)  # queues can have stale entries
    return GraphView(
        g.id,
        g.user.name,
        state,
        g.submit.tasks,
        g.tally.done,
        assigned,
        ready,
        g.tally.recomputed,
        g.tally.held_bytes,
        g.tally.busy_micros / 1e6,
        g.tally.recomputed_micros / 1e6,
        s.now - g.submitted_at,
        g.submit.priority,
        g.submit.persist,
        bool(g.submit.keep_seconds),
        cuts.exposed_seconds(g),
        g.cuts.too_costly,
        g.collecting,
        unmet_needs=fit_to_show(resources.unmet(s, g)) if g.submit.needs else [],
        saved=g.shelf.saved,
        unsaved=g.shelf.problem,
        failed_tasks=len(g.setback.failures),
        retry_seconds=max(0.0, g.setback.expires - s.now) if g.setback.report else 0.0,
        holds_irreplaceable=keeping.holds_irreplaceable(g),
        calls_under_way=stopping.calls_under_way(g),
        needy=_needy(g, ready + assigned) if g.submit.needs else [],
    )


def _needy(g: Graph, runnable: int) -> list[tuple[dict[str, float], int]]:
    if g.pin:
        return [(g.pin, runnable)]
    counts = Counter({index: len(heap) for index, heap in g.queues.needy.items() if heap})
    for worker, given in g.queues.equipped.items():
        runs = (x for x in given if g.holder[x] == worker)
        counts.update(g.needs[x] for x in runs if tasks.AHEAD <= g.state[x] <= tasks.ASSIGNED)
    return [(g.submit.needs[index], min(count, runnable)) for index, count in counts.items()]


def _user_view(user: User) -> UserView:
    view = UserView(user.name, user.weight, 0, user.busy_micros / 1e6)
    view.slot_cap, view.memory_cap = user.slot_cap, user.memory_cap
    return view


def _worker_view(s: Cluster, w: Worker) -> WorkerView:
    return WorkerView(
        w.id,
        w.peer.address,
        w.peer.host,
        _condition(s, w),
        w.slots,
        w.load.runs,
        w.finished,
        w.memory,
        w.memory_limit,
        w.spilled,
        w.resources,
    )


def _condition(s: Cluster, w: Worker) -> str:
    if not s.responsive[w.id]:
        return "silent"
    if w.status == Status.ACTIVE and (w.peer.host in s.pool.slow or w.id in s.pool.slow_disks):
        return "slow"
    if w.status == Status.ACTIVE and w.id in s.pool.unsteady and w.isolated:
        return "unsteady"
    if w.blind_ticks and w.status == Status.ACTIVE:
        return "blind"
    if w.isolated and w.status == Status.ACTIVE:
        return "isolated"
    return "late" if w.lag and w.id in s.accepting else w.status.name.lower()
