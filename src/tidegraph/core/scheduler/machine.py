"""The way into the scheduler's core.

A step has two halves. First each stimulus passes the gate and is recorded. Then, once for the
whole batch, safety repairs and settles, and policy assigns, each up to a budget. If a budget runs
out the core asks to be stepped again at once, so no step takes long and messages get in between.
"""

from collections.abc import Callable, Collection, Iterable
from itertools import chain
from typing import Any, Final

from tidegraph.core.scheduler import policy
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER, Client, Worker
from tidegraph.core.scheduler.model.results import Batch, Results
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.safety import (
    blindness,
    calls,
    copies,
    doubling,
    finishing,
    gate,
    imports,
    lifecycle,
    membership,
    orders,
    reinstating,
    repair,
    reports,
    restart,
    resting,
    rollback,
    shelving,
    stopping,
    storage,
    suspending,
)
from tidegraph.core.scheduler.safety.ingest import MalformedError
from tidegraph.core.scheduler.tuning import DRAIN_SECONDS, GRAPHS_PER_SLICE, PACE_SECONDS
from tidegraph.protocol import control, jobs
from tidegraph.protocol import scheduler_io as io
from tidegraph.protocol.scheduler_io import SchedulerInstruction, SchedulerStimulus

_Reports = list[tuple[Worker, control.Finished]]


class SchedulerCore(Cluster):
    def step(self, now: float, stimuli: Iterable[SchedulerStimulus]) -> list[SchedulerInstruction]:
        """Apply what has happened, and return what to do about it."""
        self.now, self.settled = now, []
        self.budget = self.settings.slice_size
        if now > self.tick_at + self.tick_seconds:
            self.last_before_stall = self.last_assignment
            self.excusing_until = now + self.tick_seconds
        finished, rest = self.finished, iter(stimuli)
        if type(first := next(rest, None)) is io.Backlog:
            self.note_backlog(first)
        else:
            self.heard_at, self.arrivals = now, []
            rest = rest if first is None else chain([first], rest)
        self._record(rest)
        if self.pool.is_busy:  # reports come first, or a queue of them forms that all must wait in
            self.budget -= min(self.finished - finished, self.budget * 7 // 8)
        is_overdue = now > self.tick_at + self.tick_seconds  # never after a restart, which sets it
        if is_overdue and self.heard_at >= self.tick_at:
            lifecycle.excuse_stall(self, now - self.tick_at)
        self._act()
        return self._flush()

    def _record(self, stimuli: Iterable[SchedulerStimulus]) -> None:
        """Record stimuli in order. Consecutive ``Finished`` reports are taken as one batch.

        How they are batched sways placement, so a stale report must not divide or reorder them.
        """
        batches = self.unrecorded
        waiting = list(batches)  # since earlier steps
        for stimulus in stimuli:
            if type(stimulus) is not io.FromWorker:
                self._finish(waiting if type(stimulus) in _FROM_CLIENTS else ())
                self._notice(stimulus)
                continue
            w = self.workers.get(stimulus.worker)
            for message in stimulus.messages:
                if w is not None and w.id in self.returning:
                    self._finish(())
                    self._hear_returning(w, message)
                    w = self.workers.get(stimulus.worker)
                    continue
                if type(message) is control.Finished and w is not None and gate.is_whole(message):
                    if self.pool.pace and gate.is_moot(self, w, message):
                        self._hear_worker(w.id, message)
                        w = self.workers.get(stimulus.worker)
                        continue
                    batch = batches.get(message.graph) or batches.setdefault(message.graph, Batch())
                    batch.reports.append((w, message))
                    batch.tasks += len(message.tasks)
                    continue
                if batches and not (type(message) in _OVERTAKING or gate.is_moot(self, w, message)):
                    self._finish([x for x in waiting if not (x in batches and batches[x].has(w))])
                self._hear_worker(stimulus.worker, message)
                w = self.workers.get(stimulus.worker)
        self._finish(policy.left_for_later(self))

    def _hear_returning(self, w: Worker, message: control.WorkerMessage) -> None:
        if type(message) is not control.Inventory:
            self._ignore(message)
            return
        for report in () if restart.misses_reports(w, message) else message.reports:
            self._hear_worker(w.id, report)
        if w.id in self.workers:
            restart.on_inventory(self, w, message)

    def _finish(self, leaving: Collection[int]) -> None:
        for graph in sorted(self.unrecorded.keys() - leaving) if self.unrecorded else ():
            batch = self.unrecorded.pop(graph).reports
            if self._finish_together(graph, batch):
                continue
            parts = [(w, self._pass_gate(w.id, report)) for w, report in batch]
            batch = [(w, part) for w, part in parts if isinstance(part, control.Finished)]
            if batch and not self._finish_together(graph, batch):
                for w, report in batch:
                    self._hear_worker(w.id, report)

    def _finish_together(self, graph: int, batch: _Reports) -> bool:
        results = Results(batch)
        g = gate.live_graph(self, graph)
        alive = all(w.id in self.workers for w, _ in batch)
        if g is None or not alive or not gate.wholly_current(self, g, results):
            return False
        _on_finished(self, g, results)
        return True

    def _notice(self, stimulus: SchedulerStimulus) -> None:
        if isinstance(stimulus, io.FromClient):
            for request in stimulus.messages:
                self._hear_client(stimulus.client, request)
        elif isinstance(stimulus, io.WorkerJoined):
            membership.on_joined(self, stimulus)
        elif isinstance(stimulus, io.ClientJoined):
            lifecycle.on_client_joined(self, stimulus)
        elif isinstance(stimulus, io.UserChanged):
            lifecycle.on_user_changed(self, stimulus)
        elif isinstance(stimulus, io.BequestsUnread):
            self.bequests_unread_at = self.now
        elif isinstance(stimulus, io.Unread):
            for w in filter(None, map(self.workers.get, stimulus.workers)):
                w.is_unread = True
        elif isinstance(stimulus, io.Durable):
            for g in filter(None, map(self.graphs.get, stimulus.graphs)):
                g.unsynced -= 1
                self.unblocked[g.id] = g
        elif isinstance(stimulus, io.Restarted):
            restart.on_restarted(self, stimulus)
            policy.forget_pauses(self)
        elif isinstance(stimulus, io.CancelRequested) and stimulus.forget:
            lifecycle.on_revoked(self, stimulus.graph)
        elif (subject := self._subject(stimulus)) is None:
            self._ignore(stimulus)
        else:
            _EVENTS[type(stimulus)](self, subject, stimulus)

    def _subject(self, event: Any) -> Worker | Client | Graph | None:
        if isinstance(event, io.LinkChanged | io.WorkerExited | io.DrainOrdered):
            return self.workers.get(event.worker)
        if isinstance(event, io.ClientLeft | io.ClientRejoined):
            return self.clients.get(event.client)
        if isinstance(event, io.CancelRequested | io.KillRequested):
            return self.graphs.get(event.graph)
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
            self.rouse(self.graphs[current.graph])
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
            elif isinstance(request, jobs.LossSeen):
                reinstating.on_loss_seen(self, client, request)
            elif (g := gate.live_graph(self, request.graph)) and g.client == sender:
                _REQUESTS[type(request)](self, g, request)
            elif type(request) is jobs.Retire and (g := self.graphs.get(request.graph)):
                if g.client == sender:  # it is failing
                    g.lending.retired, self.changed[g.id] = True, g
            elif type(request) is not jobs.Close or not lifecycle.on_close_of_failed(
                self, client, request.graph
            ):
                self._ignore(request)
        except MalformedError as error:
            lifecycle.expel(self, client, str(error))

    def _act(self) -> None:
        # A tick waits its turn behind what had arrived by its time, which has the pongs.
        ticking = self.heard_at >= self.tick_at
        if not ticking and self.now >= max(self.tick_at, self.pinged_at + self.tick_seconds):
            membership.ping(self)
        if ticking:
            resting.tick(self)
            self.tick_at = NEVER
            membership.tick(self)
            blindness.tick(self)
            lifecycle.tend_detached(self)
            self.admission_due |= bool(self.admitting)
            for g in self.awake.values():
                repair.look_again_at_lingering(self, g)
                if g.resting:
                    g.resting -= 1
                    self.unblocked[g.id] = g
                if g.copies.missing:
                    self.changed[g.id] = g
                stopping.tick(self, g)
                if g.setback.failures:
                    suspending.tick(self, g)
                if g.copies.awaited and g.failure is None:
                    doubling.tick(self, g)
                if g.lending.holding and not self.returning:
                    imports.review_holds(self, g)
        if self.tick_at == NEVER and (self.workers or self.detached or self.graphs):
            self.tick_at = self.now + self.tick_seconds
        if self.gone:
            membership.broadcast_deaths(self)
        if draining := self._is_time_for_drains():
            membership.ping_leavers(self)
        if self.is_on_hold:
            if draining:  # that starts nothing, and cannot wait for the others
                policy.tend_drains(self)
            elif self.pool.handing:
                policy.go_on_with_drains(self)
            lifecycle.settle(self)
            return
        if self.resume_at != -NEVER:
            restart.go_on(self)
        if self.reachability_changed:
            self.reachability_changed = False
            for g in self.awake.values():
                repair.unpark(self, g)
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
        for g in [g for g in self.stirred.values() if g.lending.holding and not self.returning]:
            imports.review_holds(self, g)
        policy.choose(self, ticking)
        if draining:
            policy.tend_drains(self)
        if self.blank_orders:
            orders.complete_all(self)

    def _is_time_for_drains(self) -> bool:
        if is_due := self.now >= self.drains_at:
            self.drains_at = NEVER
        if self.drains_at == NEVER and (self.returning or self.tick_seconds > DRAIN_SECONDS):
            some = len(self.accepting) < len(self.workers)
            if some and any(map(self.leaving.__getitem__, self.workers)):
                self.drains_at = self.now + min(self.tick_seconds, DRAIN_SECONDS)
        return is_due

    def _repair_some(self) -> None:
        budget, graphs = self.settings.slice_size, GRAPHS_PER_SLICE
        while self.repairing and budget > 0 and (graphs := graphs - 1) >= 0:
            g = self.repairing.pop(next(iter(self.repairing)))
            self.rouse(g)
            repairs = g.repairs
            while budget > 0 and g.failure is None and repairs.pending:
                if repairs.rollback:
                    budget -= rollback.walk(self, g, budget)
                elif repairs.copied_out:
                    budget -= repair.hand_over(self, g)
                elif repairs.sweep_cursor >= 0:
                    budget -= repair.sweep(self, g)
                else:
                    task = repairs.reviews.pop()
                    repair.review(self, g, task)
                    budget -= 1 + (g.input_start[task + 1] - g.input_start[task]) // 16
            self.repairing.pop(g.id, None)
            if g.failure is None and repairs.pending:
                self.repairing[g.id] = g  # behind the others
                continue
            self.changed[g.id] = g
            self.changed.update((n, x) for n, x in g.lending.sources.items() if x.setback.report)
            if g.closed and g.failure is None and g.lending.importers:
                repairs.pruning = False
                self.unblocked[g.id] = g
                reports.grant(self, g)
            if repairs.unneeded:
                copies.discard_unneeded(self, g, list(dict.fromkeys(repairs.unneeded)))
                repairs.unneeded = []

    def _flush(self) -> list[SchedulerInstruction]:
        instructions = self.instructions
        if self.must_sync and self.settings.durable:
            instructions.insert(0, io.Sync())
            if self.settings.overtaking:
                instructions.insert(1, io.SyncScope(self.must_hold_all, list(self.begun)))
        self.must_sync, self.must_hold_all, self.begun = False, False, ()
        for worker in self.returning.keys() & self.to_workers if self.returning else ():
            del self.to_workers[worker]
        instructions += map(io.ToWorker, self.to_workers, self.to_workers.values())
        if self.to_clients:
            instructions += map(io.ToClient, self.to_clients, self.to_clients.values())
            self.to_clients = {}
        if self.afterwards:
            instructions += self.afterwards
            self.afterwards = []
        self.instructions, self.to_workers = [], {}

        unsettled = self.repairing or self.building or self.changed or self.admission_due
        busy = unsettled or self.stirred or self.unblocked or self.cutting or self.budget <= 0
        deadline = self.resume_at if (is_on_hold := self.is_on_hold) else self.pool.balance_at
        deadline = min(deadline, self.tick_at, self.drains_at)
        if self.unrecorded:
            deadline = min(deadline, self.now + PACE_SECONDS)
        is_late = self.pool.handing or self.tick_at <= self.now
        if is_late or ((busy or self.pool.chores) and not is_on_hold):
            self.wake_at = self.now
            instructions.append(io.WakeAt(self.now))
        elif deadline != self.wake_at:
            self.wake_at = deadline
            if deadline != NEVER:
                instructions.append(io.WakeAt(deadline))
        return instructions


def _on_finished(s: Cluster, g: Graph, results: Results) -> None:
    policy.keep_inputs(s, g, results)
    for task in finishing.on_finished(s, g, results):
        if g.state[task] == DONE:
            repair.do_without(s, g, task)
    policy.observe(s, g, results)
    if g.setback.failures or g.repairs.replaced:
        s.changed[g.id] = g


def _on_pong(s: Cluster, w: Worker, pong: control.Pong) -> None:
    membership.on_pong(s, w, pong)
    policy.observe_worker(s, w, pong)


def _on_locate(s: Cluster, g: Graph, locate: jobs.Locate) -> None:
    lifecycle.on_locate(s, g, locate)
    policy.remake_outputs(s, g)


def _on_spool_failed(s: Cluster, g: Graph, failed: io.SpoolFailed) -> None:
    for task in failed.tasks or [-1]:
        s.fail(g, jobs.Ending.NO_SPACE, task)


def _on_retracted(s: Cluster, w: Worker, _: control.Retracted) -> None:
    w.retraction, w.retracted_at = 0, s.now


def _on_stopped(s: Cluster, w: Worker, report: control.Stopped) -> None:
    g = s.graphs[report.graph]
    stopping.on_stopped(s, g, w, report)
    if report.ticket not in g.repairs.stopping:
        return
    if report.but:
        g.repairs.going_on[report.ticket] = report.but
    else:
        del g.repairs.stopping[report.ticket]
    rollback.reconsider_fence(s, g)


def _on_drain_ordered(s: Cluster, w: Worker, order: io.DrainOrdered) -> None:
    w.noticed, w.grace = True, order.grace
    if w.status == control.Status.DRAINING or not w.needed:
        membership.drain(s, w)


# These may be recorded before the ``Finished`` reports that they follow, and so break up no batch.
_OVERTAKING: Final = frozenset(
    {control.Pong, control.Flow, control.Copied, control.Retracted, control.Saved}
)

_FROM_CLIENTS: Final = frozenset({io.FromClient, io.RecipesSpooled, io.ClientJoined})

_TASK_REPORTS: Final[dict[type, Callable[[Cluster, Worker, Graph, Any], None]]] = {
    control.Finished: lambda s, w, g, report: _on_finished(s, g, Results([(w, report)])),
    control.Failed: reports.on_failed,
    control.Returned: reports.on_returned,
    control.MayStart: reports.on_may_start,
    control.Copied: reports.on_copied,
    control.Dropped: reports.on_dropped,
}

_WORKER_REPORTS: Final[dict[type, Callable[[Cluster, Worker, Any], None]]] = {
    control.Pong: _on_pong,
    control.Flow: policy.observe_flow,
    control.Unreachable: reports.on_unreachable,
    control.Saved: storage.on_saved,
    control.Offer: reinstating.on_offer,
    control.Retracted: _on_retracted,
    control.Stopped: _on_stopped,
    control.StatusChanged: membership.on_status_changed,
    control.Goodbye: lambda s, w, _: membership.dismiss(s, w, "it drained"),
}

_REQUESTS: Final[dict[type, Callable[[Cluster, Graph, Any], None]]] = {
    jobs.Structure: lifecycle.on_structure,
    jobs.Start: lifecycle.on_start,
    jobs.Locate: _on_locate,
    jobs.Find: calls.on_find,
    jobs.Forget: calls.on_forget,
    jobs.Withdraw: calls.on_withdraw,
    jobs.Retire: lifecycle.on_retire,
    jobs.Pause: stopping.on_pause,
    jobs.Retry: suspending.on_retry,
    jobs.Marks: suspending.on_marks,
    jobs.Close: lifecycle.on_close,
}

_EVENTS: Final[dict[type, Callable[[Cluster, Any, Any], None]]] = {
    io.LinkChanged: membership.on_link_changed,
    io.WorkerExited: lambda s, w, _: membership.dismiss(s, w, "its process is gone"),
    io.DrainOrdered: _on_drain_ordered,
    io.ClientLeft: lambda s, client, _: lifecycle.remove_client(s, client),
    io.ClientRejoined: restart.on_client_rejoined,
    io.RecipesSpooled: lifecycle.on_recipes_spooled,
    io.SpoolFailed: _on_spool_failed,
    io.FileDestroyed: finishing.on_file_destroyed,
    io.FilesChanged: finishing.on_files_changed,
    io.Bequeathed: storage.on_bequeathed,
    io.Shelved: shelving.on_shelved,
    io.ShelfDamaged: shelving.on_damaged,
    io.CancelRequested: lambda s, g, _: stopping.cancel(s, g),
    io.KillRequested: stopping.on_kill_requested,
}
