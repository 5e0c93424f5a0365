"""The scheduler's one staleness gate. What it drops has touched nothing.

A report about a task counts only if it names the task's current assignment and comes from the
worker which that assignment, or a copy of its value, was given to. Whoever ends an assignment
tells its worker in the same step, so a dropped report leaves nothing to clean up.
"""

from typing import Final, TypeVar

import msgspec

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.results import Results
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED, DONE, RESTORING
from tidegraph.core.scheduler.safety import stopping
from tidegraph.core.scheduler.safety.ingest import require
from tidegraph.protocol.control import (
    Copied,
    Dropped,
    Finished,
    Inventory,
    Retracted,
    Saved,
    Stopped,
    TaskReport,
    Unreachable,
    WorkerMessage,
)

Report = TypeVar("Report", bound=TaskReport)

_LARGEST: Final = 1 << 48  # no true size or duration comes near; sums of these fit the columns


def current_part(s: Cluster, w: Worker, message: WorkerMessage) -> WorkerMessage | None:
    """The part of a live worker's message that is not stale. Raises if it is nonsense."""
    if isinstance(message, TaskReport):
        return _current_rows(s, w, message)
    if isinstance(message, Unreachable):
        require(len({r.graph for r in message.returned}) == len(message.returned), "a graph twice")
        parts = [part for r in message.returned if (part := _current_rows(s, w, r)) is not None]
        return Unreachable(message.peers, parts) if parts else None
    if isinstance(message, Retracted):
        return message if w.retraction and message.ticket == w.retraction else None
    if isinstance(message, Stopped):
        g = s.graphs.get(message.graph)  # a failed one may be waiting for this
        return message if g and stopping.is_awaited(g, w, message.ticket) else None
    if isinstance(message, Saved):
        g = live_graph(s, message.graph)
        order = None if g is None else g.copies.saving.get(message.pack)
        return message if order is not None and order[0] == w.id else None
    return None if isinstance(message, Inventory) else message  # that is only for ``restart``


def is_moot(s: Cluster, w: Worker | None, message: WorkerMessage) -> bool:
    """Whether it is stale for good, whatever ``Finished`` reports are yet to be recorded."""
    if w is None:
        return True
    if isinstance(message, Unreachable):
        return all(is_moot(s, w, returned) for returned in message.returned)
    if isinstance(message, Stopped | Saved | Inventory):
        return current_part(s, w, message) is None
    if not isinstance(message, TaskReport):
        return False
    g = live_graph(s, message.graph)
    if g is None or not g.running:
        return True
    is_of_values = isinstance(message, Copied | Dropped)
    return not any(
        g.assignment[t] == a and g.is_at(t, w.id) and (is_of_values or g.state[t] <= ASSIGNED)
        for t, a in zip(message.tasks, message.assignments, strict=False)
        if 0 <= t < len(g.state)
    )


def live_graph(s: Cluster, graph: int) -> Graph | None:
    g = s.graphs.get(graph)
    return g if g is not None and g.failure is None else None


def _current_rows(s: Cluster, w: Worker, report: Report) -> Report | None:
    g = live_graph(s, report.graph)
    if g is None:
        return None
    tasks = report.tasks
    require(g.running and len(tasks) == len(report.assignments) > 0, "a ragged report")
    require(min(tasks) >= 0 and max(tasks) < len(g.state), "a task that does not exist")
    if isinstance(report, Finished):
        require(is_whole(report) and _plausible(report), "impossible results")

    if isinstance(report, Copied | Dropped):
        current = _held(s, w, g, report)
    else:
        current = _assigned(g, tasks, report.assignments, [w.id] * len(tasks))
    if not all(current):
        if not any(current):
            return None
        s.counters["reports stale in part"] += 1
        report = _select(report, current)
    require(len(set(report.tasks)) == len(report.tasks), "a task reported twice")
    return report


def _held(s: Cluster, w: Worker, g: Graph, report: TaskReport) -> list[bool]:
    tasks, assignments = report.tasks, report.assignments
    if len(tasks) >= s.settings.bulk:  # usually these are all backups that it was told to make
        index = columns.ints(tasks)
        first, second = (view(column).take(index) == -w.id for column in g.copies.backups)
        ordered = (first | second).all()
        if ordered and view(g.assignment).take(index).tolist() == assignments:
            return [True] * len(tasks)
    return [
        g.assignment[t] == a and g.state[t] in (DONE, RESTORING) and g.is_at(t, w.id)
        for t, a in zip(tasks, assignments, strict=True)
    ]


def wholly_current(s: Cluster, g: Graph, results: Results) -> bool:
    """The usual case, settled for many reports at once. Otherwise each is gated by itself."""
    tasks = results.tasks
    if not (g.running and _plausible(results) and min(tasks) >= 0 and max(tasks) < len(g.state)):
        return False
    if len(tasks) < s.settings.bulk:
        distinct = len(set(tasks)) == len(tasks)
        return distinct and all(_assigned(g, tasks, results.assignments, results.workers))
    index = results.index
    states = view(g.state).take(index)
    return bool(
        view(g.assignment).take(index).tolist() == results.assignments
        and view(g.holder).take(index).tolist() == results.workers
        and ((states == AHEAD) | (states == ASSIGNED)).all()
        and len(columns.distinct(index)) == len(tasks)
    )


def is_whole(report: Finished) -> bool:
    count = len(report.tasks)
    return 0 < count == len(report.assignments) == len(report.sizes) and count == len(
        report.fingerprints
    ) == len(report.micros)


def _plausible(results: Finished | Results) -> bool:
    sizes, micros, passed = results.sizes, results.micros, results.passed_on
    return (
        min(sizes) >= 0
        and min(micros) >= 0
        and min(results.fingerprints) >= 0
        and sum(sizes) + sum(micros) < _LARGEST
        and (not passed or len(passed) == len(set(passed).intersection(results.tasks)))
    )


def _assigned(g: Graph, tasks: list[int], assignments: list[int], workers: list[int]) -> list[bool]:
    state, holder, assignment = g.state, g.holder, g.assignment
    return [
        assignment[t] == a and holder[t] == worker and AHEAD <= state[t] <= ASSIGNED
        for t, a, worker in zip(tasks, assignments, workers, strict=True)
    ]


def _select(report: Report, keep: list[bool]) -> Report:
    columns = {
        field: [item for item, wanted in zip(column, keep, strict=True) if wanted]
        for field in report.__struct_fields__
        if isinstance(column := getattr(report, field), list)
    }
    part = msgspec.structs.replace(report, **columns)
    if isinstance(part, Finished):
        part.passed_on = tuple(filter(set(part.tasks).__contains__, part.passed_on))
    return part
