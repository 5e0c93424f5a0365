"""The way into the scheduler's core.

A step has two halves. First each stimulus passes the gate and is recorded. Then, once for the
whole batch, the scheduler acts: it repairs, settles and assigns, each up to a budget. If a budget
runs out it asks to be stepped again at once, so no step takes long and messages get in between.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any, Final

from tidegraph.core.scheduler import (
    dispatch,
    finishing,
    gate,
    lifecycle,
    membership,
    orders,
    repair,
    setbacks,
)
from tidegraph.core.scheduler.graph import Graph
from tidegraph.core.scheduler.ingest import MalformedError
from tidegraph.core.scheduler.results import Results
from tidegraph.core.scheduler.state import NEVER, Client, SchedulerState, Worker
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.scheduler_io import SchedulerInstruction, SchedulerStimulus

_Reports = list[tuple[Worker, control.Finished]]
_Batches = dict[int, _Reports]  # by graph


class SchedulerCore(SchedulerState):
    def step(self, now: float, stimuli: Iterable[SchedulerStimulus]) -> list[SchedulerInstruction]:
        """Apply what has happened, and return what to do about it."""
        self.now = now
        self.budget = self.settings.slice_size
        if now > self.tick_at + self.tick_seconds:
            self.last_before_stall = self.last_assignment
            self.excusing_until = now + self.tick_seconds
        self._record(stimuli)
        self._act()
        return self._flush()

    def _record(self, stimuli: Iterable[SchedulerStimulus]) -> None:
        """Record stimuli in order. Consecutive ``Finished`` reports are taken as one batch.

        How they are batched sways placement, so a stale report must not divide or reorder them.
        """
        batches: _Batches = defaultdict(list)
        for stimulus in stimuli:
            if type(stimulus) is not io.FromWorker:
                self._finish(batches)
                self._notice(stimulus)
                continue
            w = self.workers.get(stimulus.worker)
            for message in stimulus.messages:
                if type(message) is control.Finished and w is not None and gate.is_whole(message):
                    batches[message.graph].append((w, message))
                    continue
                if batches and not (type(message) in _OVERTAKING or gate.is_moot(self, w, message)):
                    self._finish(batches)
                self._hear_worker(stimulus.worker, message)
                w = self.workers.get(stimulus.worker)
        self._finish(batches)

    def _finish(self, batches: _Batches) -> None:
        for graph in sorted(batches):
            reports = batches[graph]
            if self._finish_together(graph, reports):
                continue
            parts = [(w, self._pass_gate(w.id, report)) for w, report in reports]
            reports = [(w, part) for w, part in parts if isinstance(part, control.Finished)]
            if reports and not self._finish_together(graph, reports):
                for w, report in reports:
                    self._hear_worker(w.id, report)
        batches.clear()

    def _finish_together(self, graph: int, reports: _Reports) -> bool:
        results = Results(reports)
        g = gate.live_graph(self, graph)
        alive = not self.gone or all(w.id in self.workers for w, _ in reports)
        if g is None or not alive or not gate.wholly_current(self, g, results):
            return False
        finishing.on_finished(self, g, results)
        return True

    def _notice(self, stimulus: SchedulerStimulus) -> None:
        if isinstance(stimulus, io.FromClient):
            for request in stimulus.messages:
                self._hear_client(stimulus.client, request)
        elif isinstance(stimulus, io.WorkerJoined):
            membership.on_joined(self, stimulus)
        elif isinstance(stimulus, io.ClientJoined):
            lifecycle.on_client_joined(self, stimulus)
        elif (subject := self._subject(stimulus)) is None:
            self._ignore(stimulus)
        else:
            _EVENTS[type(stimulus)](self, subject, stimulus)

    def _subject(self, event: Any) -> Worker | Client | Graph | None:
        if isinstance(event, io.LinkChanged | io.WorkerExited | io.DrainOrdered):
            return self.workers.get(event.worker)
        if isinstance(event, io.ClientLeft):
            return self.clients.get(event.client)
        return gate.live_graph(self, event.graph)

    def _ignore(self, event: object) -> None:
        self.counters[f"stale {type(event).__name__}"] += 1

    def _hear_worker(self, worker: int, message: control.WorkerMessage) -> None:
        if type(message) is control.Unreachable:
            self.counters["unreachable reports"] += 1
        current = self._pass_gate(worker, message)
        if current is None:
            return
        w = self.workers[worker]
        if isinstance(current, control.TaskReport):
            _TASK_REPORTS[type(current)](self, w, self.graphs[current.graph], current)
        else:
            _WORKER_REPORTS[type(current)](self, w, current)

    def _pass_gate(
        self, worker: int, message: control.WorkerMessage
    ) -> control.WorkerMessage | None:
        w = self.workers.get(worker)
        try:
            current = None if w is None else gate.current_part(self, w, message)
        except MalformedError as error:
            membership.dismiss(self, self.workers[worker], f"it sent {error}")
            return None
        if current is None:
            self._ignore(message)
        return current

    def _hear_client(self, sender: int, request: jobs.ClientMessage) -> None:
        client = self.clients.get(sender)
        if client is None:
            self._ignore(request)
            return
        try:
            if isinstance(request, jobs.Submit):
                lifecycle.on_submit(self, client, request)
            elif isinstance(request, jobs.Attach):
                lifecycle.on_attach(self, client, request)
            elif (g := gate.live_graph(self, request.graph)) and g.client == sender:
                _REQUESTS[type(request)](self, g, request)
            else:
                self._ignore(request)
        except MalformedError as error:
            lifecycle.expel(self, client, str(error))

    def _act(self) -> None:
        if self.now >= self.tick_at:
            self.tick_at = NEVER
            membership.tick(self)
            lifecycle.expire_detached(self)
        if self.tick_at == NEVER and (self.workers or self.detached or self.graphs):
            self.tick_at = self.now + self.tick_seconds
        if self.gone:
            membership.broadcast_deaths(self)
        if self.reachability_changed:
            self.reachability_changed = False
            repair.unpark_all(self)
        if self.changed:
            lifecycle.settle(self)
        if self.admission_due:
            self.admission_due = False
            lifecycle.admit_waiting(self)
        if self.building:
            lifecycle.build_some(self)
        if self.repairing:
            self._repair_some()
        if self.changed:
            lifecycle.settle(self)
        self.held_back = False
        dispatch.dispatch(self)
        if self.blank_orders:
            orders.complete_all(self)
        dispatch.balance(self)
        if self.lapsing and self.idle and self.budget > 0:
            repair.revive_lapsed(self)

    def _repair_some(self) -> None:
        budget = self.settings.slice_size
        while self.repairing and budget > 0:
            g = self.repairing.pop(next(iter(self.repairing)))
            budget = repair.work_off(self, g, budget)
            self.repairing.pop(g.id, None)
            if g.failure is None and g.needs_repair:
                self.repairing[g.id] = g  # behind the others
            else:
                self.changed[g.id] = g

    def _flush(self) -> list[SchedulerInstruction]:
        instructions = self.instructions
        instructions += map(io.ToWorker, self.to_workers, self.to_workers.values())
        if self.to_clients:
            instructions += map(io.ToClient, self.to_clients, self.to_clients.values())
            self.to_clients = {}
        if self.forgotten:
            instructions += self.forgotten
            self.forgotten = []
        self.instructions, self.to_workers = [], {}

        if self.repairing or self.building or self.admission_due or self.budget <= 0:
            self.wake_at = self.now
            instructions.append(io.WakeAt(self.now))
        elif (deadline := min(self.tick_at, self.balance_at)) != self.wake_at:
            self.wake_at = deadline
            if deadline != NEVER:
                instructions.append(io.WakeAt(deadline))
        return instructions


def _on_unreachable(s: SchedulerState, w: Worker, report: control.Unreachable) -> None:
    for returned in report.returned:
        g = s.graphs[returned.graph]
        setbacks.on_returned(s, w, g, returned)
        setbacks.on_bounced(s, g, returned, report.peers)


def _on_retracted(s: SchedulerState, w: Worker, _: control.Retracted) -> None:
    w.retraction = 0
    # Backing off as the stall grows stops a task that nobody else wants from shuttling.
    w.retract_after = s.now + min(1.0, (s.now - w.progress_at) / 4)


def _on_stopped(s: SchedulerState, w: Worker, report: control.Stopped) -> None:
    g = s.graphs[report.graph]
    del g.stopping[report.ticket]
    repair.reconsider_fence(s, g)


def _on_drain_ordered(s: SchedulerState, w: Worker, order: io.DrainOrdered) -> None:
    s.outbox(w.id).append(control.Drain(order.grace))
    membership.on_status_changed(s, w, control.StatusChanged(control.Status.DRAINING))


# These change nothing that a ``Finished`` reads, so they need not break up a batch.
_OVERTAKING: Final = frozenset({control.Pong, control.Copied, control.Retracted})

_TASK_REPORTS: Final[dict[type, Callable[[SchedulerState, Worker, Graph, Any], None]]] = {
    control.Finished: lambda s, w, g, report: finishing.on_finished(s, g, Results([(w, report)])),
    control.Failed: setbacks.on_failed,
    control.Returned: setbacks.on_returned,
    control.MayStart: setbacks.on_may_start,
    control.Copied: setbacks.on_copied,
    control.Dropped: setbacks.on_dropped,
}

_WORKER_REPORTS: Final[dict[type, Callable[[SchedulerState, Worker, Any], None]]] = {
    control.Pong: membership.on_pong,
    control.Unreachable: _on_unreachable,
    control.Retracted: _on_retracted,
    control.Stopped: _on_stopped,
    control.StatusChanged: membership.on_status_changed,
    control.Goodbye: lambda s, w, _: membership.dismiss(s, w, "it drained"),
}

_REQUESTS: Final[dict[type, Callable[[SchedulerState, Graph, Any], None]]] = {
    jobs.Structure: lifecycle.on_structure,
    jobs.Locate: lifecycle.on_locate,
    jobs.Close: lifecycle.on_close,
}

_EVENTS: Final[dict[type, Callable[[SchedulerState, Any, Any], None]]] = {
    io.LinkChanged: membership.on_link_changed,
    io.WorkerExited: lambda s, w, _: membership.dismiss(s, w, "its process is gone"),
    io.DrainOrdered: _on_drain_ordered,
    io.ClientLeft: lambda s, client, _: lifecycle.remove_client(s, client),
    io.RecipesSpooled: lifecycle.on_recipes_spooled,
    io.SpoolFailed: lambda s, g, _: s.fail(g, jobs.Ending.NO_SPACE),
    io.CancelRequested: lambda s, g, _: s.fail(g, jobs.Ending.CANCELLED),
}
