"""The way into a worker's core: the staleness gate, dispatch, and the end of a step.

Handlers only record what has happened. What to do next (stage, spill, fetch, execute) is decided
once, at the end of every step, from the state alone, so no handler can forget a wake-up.
"""

from collections.abc import Callable, Iterable
from typing import Any, Final

from tidegraph.core.worker import abandoning, bundles, fetching, memory, rejoining, running, tenure
from tidegraph.core.worker.holdings import disown
from tidegraph.core.worker.state import ASKING, NEVER, WorkerState
from tidegraph.protocol import control, worker_io
from tidegraph.protocol.control import SchedulerMessage, Status
from tidegraph.protocol.scheduler_io import WakeAt
from tidegraph.protocol.worker_io import WorkerInstruction, WorkerStimulus

Event = WorkerStimulus | SchedulerMessage

_FromExecutor = (
    worker_io.Executed | worker_io.ExecutorDied | worker_io.Overran | worker_io.WantsLeave
)
_UNHURRIED: Final = (control.Finished, control.Copied)
_UNREPORTED_SHARE: Final = 1 / 32  # of the memory limit
_WORKING_NOTICE: Final = 2 / 3  # of a needed worker's grace; the rest is to hand over


class WorkerCore(WorkerState):
    def step(self, now: float, stimuli: Iterable[WorkerStimulus]) -> list[WorkerInstruction]:
        """Apply what has happened, and return what to do about it."""
        self.now = now
        if self.exited:
            return []
        for stimulus in stimuli:
            if isinstance(stimulus, worker_io.FromScheduler):
                for message in stimulus.messages:
                    self.apply(message)
            else:
                self.apply(stimulus)
        self._act()
        assert min(self.stored, self.incoming, self.pinned, self.spilled) >= 0
        return self._flush()

    def apply(self, event: Event) -> None:
        if self.is_stale(event):
            self.counters[f"stale {type(event).__name__}"] += 1
        else:
            _HANDLERS[type(event)](self, event)

    def is_stale(self, event: Event) -> bool:
        """The gate: is this about a run, value or operation that has been superseded?"""
        if isinstance(event, _FromExecutor):
            return event.generation != self.slots[event.slot].generation
        if isinstance(event, control.Assign):
            return event.first <= self.last_assignment
        if isinstance(event, control.Release):
            lane = self.lanes.get(event.graph)
            return lane is None or lane.owned.keys().isdisjoint(event.assignments)
        if isinstance(event, worker_io.Fetched | worker_io.FetchFailed):
            return event.fetch not in self.transfers
        if isinstance(event, control.Grant):
            run = self.runs.get(event.assignment)
            return run is None or run.state != ASKING
        if isinstance(event, control.Preempt):
            return event.assignment not in self.runs
        if isinstance(event, control.DropGraph | control.Halt):
            return event.graph not in self.lanes
        if isinstance(event, worker_io.Spilled):
            return event.spill not in self.spills
        if isinstance(event, worker_io.Loaded):
            return event.load not in self.loads
        return False

    def _act(self) -> None:
        now = self.now
        if now >= self.drain_at:
            _begin_drain(self)
        for slot in self.slots:
            if slot.kill_at <= now:
                self.counters["executors killed to cancel"] += 1
                memory.kill(self, slot)
            elif slot.inspect_at != NEVER:
                memory.conclude_inspection(self, slot)
        if self.stopping:
            abandoning.confirm_stops(self)
        if self.transfers:
            fetching.end_unwanted(self)
        if self.deferred:
            running.stage_deferred(self)
        if self.oversized:
            bundles.admit_oversized(self)
        if memory.regulate(self):
            if self.to_load:
                memory.start_loads(self)
            if self.backlogged:
                fetching.start_fetches(self)
            if self.passable:
                fetching.pass_long_transfers(self)
            if self.held:
                running.release_held(self)
            if self.turns and now < self.lease_until:
                running.start_runs(self)
                if self.extra:
                    running.fill_extra_slots(self)
                running.fill_side_slots(self)
        if self.deferred or self.oversized or self.held or self.starved_at != NEVER:
            running.watch_starvation(self)
        if self.status == Status.DRAINING:
            self._exit_if_drained()

    def _exit_if_drained(self) -> None:
        holding = self.runs or self.has_remains or any(lane.owned for lane in self.lanes.values())
        is_spared = (slot.batch and slot.kill_at == NEVER for slot in self.slots)
        if (holding or any(is_spared)) and self.now < self.exit_at:
            return
        self.counters["drains cut short" if holding else "drains completed"] += 1
        for slot in self.slots:
            if slot.batch:
                memory.kill(self, slot)
        self.reports.append(control.Goodbye())
        self.exited = True

    def _flush(self) -> list[WorkerInstruction]:
        instructions, self.instructions = self.instructions, []
        if self.reports or self.report_by != NEVER:
            if self.settings.durable:
                rejoining.remember(self)
            if not (held := self._may_hold_reports()):
                self.report_by, self.low_water, self.unreported = NEVER, len(self.runs) // 2, 0
                self.reported_at, self.hurry_at = self.now, NEVER
            if self.reports or not held:
                instructions.append(worker_io.Report(self.reports, held))
                self.reports = []
        if self.deleted:
            instructions.append(worker_io.Delete(self.deleted))
            self.deleted = []
        if self.exited:
            instructions.append(worker_io.Exit())
        elif (deadline := self._next_deadline()) != self.wake_at:
            self.wake_at = deadline
            if deadline != NEVER:
                instructions.append(WakeAt(deadline))
        return instructions

    def _may_hold_reports(self) -> bool:
        """Results wait for company while every slot is busy, and much of the queue is left.

        A message costs the scheduler as much as a dozen tasks do.
        """
        return (
            self.now < self.report_by < NEVER
            and self.unreported <= _UNREPORTED_SHARE * self.settings.memory_limit
            and all(type(report) in _UNHURRIED for report in self.reports)
            and (self.now < self.hurry_at or not self._is_running_low())
        )

    def _is_running_low(self) -> bool:
        is_short = len(self.runs) <= max(self.low_water, self.settings.slots)
        return is_short or any(slot.free for slot in self.slots)

    def _next_deadline(self) -> float:
        deadlines = [self.exit_at, self.spill_retry_at, self.throttled_since + memory.PAUSE_AFTER]
        deadlines += (self.starved_at, self.report_by, self.pleading_since + memory.PLEA_SECONDS)
        deadlines += (self.drain_at, self.collecting[1], self.side_at)
        for slot in self.slots:
            deadlines += (slot.kill_at, slot.inspect_at, slot.make_way_at)
        deadlines.append(self.hurry_at)
        for link in self.backlogged.values():
            deadlines.append(link.retry_at)
        return min([time for time in deadlines if time > self.now], default=NEVER)


def _on_ping(w: WorkerState, ping: control.Ping) -> None:
    runs = running.in_progress(w)
    pong = control.Pong(ping.sent, w.now, w.memory_in_use(), w.spilled, runs, disk=w.disk)
    pong.tenure = tenure.current(w)
    w.reports.append(pong)
    until = ping.heard + w.settings.lease
    if until > w.lease_until:
        pong.disk_lag, pong.quick_disk = memory.time_disk(w, until - w.lease_until), w.quick_disk
        w.lease_until, w.needed = until, ping.needed
        if w.drain_at != NEVER:
            pong.notice = w.exit_at - w.now
        pong.gathering = running.gathering(w)
        if w.settings.durable:
            rejoining.settle(w, ping)
        w.instructions.append(worker_io.ExtendLease(until, w.settled))
        pong.links_tried, pong.unreached, pong.fetched = w.links_tried, [*w.unreached], w.fetched
        w.links_tried, w.unreached, w.fetched = {}, {}, {}


def _on_peers(w: WorkerState, news: control.Peers) -> None:
    w.peers.update((peer.worker, peer) for peer in news.peers)


def _on_release(w: WorkerState, release: control.Release) -> None:
    owned = w.lanes[release.graph].owned
    for name in release.assignments:
        value = owned.get(name)
        if value is not None:
            disown(w, value)


def _on_drop_graph(w: WorkerState, drop: control.DropGraph) -> None:
    abandoning.drop_graph(w, drop.graph)


def _on_save(w: WorkerState, save: control.Save) -> None:
    order = worker_io.Store(save.graph, save.pack, save.assignments, save.unless, save.sheltered)
    w.instructions.append(order)


def _on_stored(w: WorkerState, stored: worker_io.Stored) -> None:
    w.reports.append(
        control.Saved(stored.graph, stored.pack, stored.ok, stored.left_out, stored.needless)
    )


def _on_executed(w: WorkerState, news: worker_io.Executed) -> None:
    running.on_executed(w, news)
    memory.inspect_if_swollen(w, w.slots[news.slot])


def _on_drain(w: WorkerState, drain: control.Drain | worker_io.DrainRequested) -> None:
    w.exit_at = min(w.exit_at, w.now + drain.grace)
    if w.needed and type(drain) is worker_io.DrainRequested:
        w.drain_at = min(w.drain_at, w.now + _WORKING_NOTICE * drain.grace)
    else:
        _begin_drain(w)


def _on_offering(w: WorkerState, news: worker_io.Offering) -> None:
    w.has_remains = news.has_remains


def _begin_drain(w: WorkerState) -> None:
    w.drain_at = NEVER
    if w.status != Status.DRAINING:
        memory.stand_down(w, Status.DRAINING)


_HANDLERS: Final[dict[type, Callable[[WorkerState, Any], None]]] = {
    control.Ping: _on_ping,
    control.Peers: _on_peers,
    control.PeersGone: fetching.on_peers_gone,
    control.PeersSilent: fetching.on_peers_silent,
    control.TryLink: fetching.on_try_link,
    control.Assign: running.on_assign,
    control.Replicate: fetching.on_replicate,
    control.Save: _on_save,
    control.Release: _on_release,
    control.Cancel: abandoning.on_cancel,
    control.Halt: abandoning.on_halt,
    control.DropGraph: _on_drop_graph,
    control.Retract: abandoning.on_retract,
    control.Preempt: running.on_preempt,
    control.Grant: running.on_grant,
    control.Drain: _on_drain,
    worker_io.Executed: _on_executed,
    worker_io.ExecutorDied: running.on_executor_died,
    worker_io.Overran: running.on_overran,
    worker_io.WantsLeave: abandoning.on_wants_leave,
    worker_io.Fetched: fetching.on_fetched,
    worker_io.FetchFailed: fetching.on_fetch_failed,
    worker_io.Knocked: fetching.on_knocked,
    control.Flow: lambda w, flow: w.reports.append(flow),
    worker_io.Spilled: memory.on_spilled,
    worker_io.Stored: _on_stored,
    worker_io.Loaded: memory.on_loaded,
    worker_io.SpillDamaged: memory.on_spill_damaged,
    worker_io.SpillStalled: memory.on_spill_stalled,
    worker_io.MemorySampled: memory.on_memory_sampled,
    worker_io.DrainRequested: _on_drain,
    worker_io.Offering: _on_offering,
    worker_io.Rejoined: rejoining.on_rejoined,
}
