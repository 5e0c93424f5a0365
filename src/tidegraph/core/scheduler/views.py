"""Read-only answers about the scheduler's state, for people. None of them scans a graph."""

from typing import Final

from tidegraph.core.scheduler import graph as tasks
from tidegraph.core.scheduler.graph import DONE, TASK_TABLE, Graph
from tidegraph.core.scheduler.state import SchedulerState, Worker
from tidegraph.protocol.control import Release, Replicate, SchedulerMessage
from tidegraph.protocol.views import ClusterView, GraphView, TaskView, UserView, WorkerView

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
}


def status(s: SchedulerState) -> ClusterView:
    graphs = [_graph_view(s, g) for g in s.graphs.values()]
    users = [
        UserView(u.name, u.weight, sum(g.user == u.name for g in graphs), u.busy_micros / 1e6)
        for u in s.users.values()
    ]
    workers = [_worker_view(s, w) for w in s.workers.values()]
    counters = {**s.counters, "tasks finished": s.finished}
    return ClusterView(s.now, workers, graphs, users, list(s.deaths.values()), counters)


def progress(s: SchedulerState, graph: int) -> GraphView | None:
    if (g := s.graphs.get(graph)) is not None:
        return _graph_view(s, g)
    if (record := s.detached.get(graph)) is not None:
        return GraphView(graph, record.user.name, "failed", 0, detached=True)
    return None


def owner(s: SchedulerState, graph: int) -> str | None:
    known = s.graphs.get(graph) or s.detached.get(graph)
    return known.user.name if known else None


def is_responsive(s: SchedulerState, worker: int) -> bool:
    return worker in s.workers and bool(s.responsive[worker])


def leisure(s: SchedulerState) -> float:
    """Seconds for which reports can gather before a step, at little risk of a slot running dry."""
    if _FEW_IDLE * len(s.idle) >= len(s.accepting):
        return 0.0
    return min(s.window_micros / _GATHERINGS_PER_WINDOW / 1e6, _LONGEST_GATHERING)


def can_wait(s: SchedulerState, worker: int, messages: list[SchedulerMessage]) -> bool:
    """Whether these only free or copy small values, and can go with the next assignment or ping."""
    for message in messages:
        if type(message) is not Release and type(message) is not Replicate:
            return False
        if (g := s.graphs.get(message.graph)) is None or g.bulky:
            return False
    return worker in s.accepting


def explain(s: SchedulerState, graph: int, task: int) -> TaskView | None:
    g = s.graphs.get(graph)
    if g is None or not g.running or not 0 <= task < len(g.state):
        return None
    state = g.state[task]
    reason = _REASONS[state]
    if state < tasks.AHEAD:
        if g.fenced:
            reason = "its graph is rolling back a value that changed when it was recomputed"
        elif g.collecting:
            reason = "its graph's outputs were announced, and the client has not asked again"
        elif task >= g.spooled:
            reason = "its recipe has not arrived from the client yet"
        elif not s.accepting:
            reason = "no worker is taking tasks"
    start = g.input_start[task]
    inputs = g.inputs[start : min(g.input_start[task + 1], start + _INPUTS_EXAMINED)]
    unmade = [x for x in inputs if g.state[x] != DONE] if state < DONE else []
    workers = [g.holder[task]] if g.holder[task] else []
    workers += [worker for worker, sure in g.copies.get(task, {}).items() if sure]
    return TaskView(
        graph,
        task,
        TASK_TABLE.states[state],
        reason,
        g.assignment[task],
        workers,
        g.size[task],
        unmade[:_INPUTS_SHOWN],
    )


def _graph_view(s: SchedulerState, g: Graph) -> GraphView:
    if not g.running:
        state = "arriving" if g.admitted else "queued"
    elif g.fenced:
        state = "rolling back"
    else:
        state = "running" if g.outputs_left else "done"
    return GraphView(
        g.id,
        g.user.name,
        state,
        g.submit.tasks,
        g.done,
        sum([load.runs for load in g.loads.values()]),
        g.unassigned(),
        g.recomputed,
        g.held_bytes,
        g.busy_micros / 1e6,
        g.recomputed_micros / 1e6,
        s.now - g.submitted_at,
        g.submit.priority,
        g.submit.persist,
        bool(g.submit.keep_seconds),
    )


def _worker_view(s: SchedulerState, w: Worker) -> WorkerView:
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
    )


def _condition(s: SchedulerState, w: Worker) -> str:
    if not s.responsive[w.id]:
        return "silent"
    return "late" if w.lag and w.id in s.accepting else w.status.name.lower()
