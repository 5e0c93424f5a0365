"""One incarnation of a worker: its core, and a driver that keeps to ``protocol.worker_io``."""

from collections import ChainMap
from collections.abc import Callable
from functools import partial
from typing import Any, Final

from tidegraph.core.worker.holdings import STAGING_SHARE
from tidegraph.protocol import control
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.names import REMAINS
from tidegraph.protocol.scheduler_io import LinkChanged, WakeAt, WorkerJoined
from tidegraph.sim.checks.audit_worker import audit_worker
from tidegraph.sim.checks.conduct import Conduct
from tidegraph.sim.checks.deadlines import Deadlines, worker_duties
from tidegraph.sim.checks.judged import JudgedWorker
from tidegraph.sim.cluster import forgery
from tidegraph.sim.model import bundles
from tidegraph.sim.model.environment import Environment
from tidegraph.sim.model.executor import Executor
from tidegraph.sim.model.network import Network
from tidegraph.sim.model.nodes import Hangup, Machine, SchedulerNode, Uploaded, WorkerNode
from tidegraph.sim.model.plans import Datum
from tidegraph.sim.model.timeline import NEVER, check

_SAMPLE_SECONDS: Final = 0.2


class Worker(JudgedWorker):
    def __init__(
        self,
        world: Environment,
        machine: Machine,
        scheduler: SchedulerNode,
        network: Network,
        rejoin: "Callable[[Machine], Worker]",
    ) -> None:
        super().__init__(world, machine, scheduler)
        self.conduct = Conduct(self)
        self.remains: dict[int, dict[int, Datum]] = {}  # of former incarnations, by graph
        self._network = network
        self._rejoin = rejoin
        self._landed: dict[int, dict[int, Datum]] = {}
        self._deadlines = Deadlines(seconds_per_round=1.0)
        self._held: list[control.WorkerMessage] = []
        self._sampling = False
        self._drops = 0
        self._connected = True
        self._outages = 0
        self._uploads: list[tuple[float, Uploaded]] = []  # to send again after a restart

        self.store.capacity = machine.disk
        if machine.disk >= 0:
            self.sample_soon()
        scheduler.workers[self.id] = self
        peer = control.Peer(self.id, machine.name, machine.host)
        versions = dict(machine.versions)
        scheduler.post(WorkerJoined(peer, machine.slots, self.memory_limit, self.clock(), versions))

    # What can be done to it.

    def kill(self) -> None:
        """End the process. Its connection closes, so the scheduler soon has proof."""
        if self.alive:
            self.end()
            self.up.send([Hangup()])

    def freeze(self) -> None:
        self.troubled = True
        super().freeze()

    def drain(self, grace: float) -> None:
        self.draining = True
        self.post(io.DrainRequested(grace))

    def drop_link(self) -> None:
        self.troubled = True
        self.up.hold()
        self.down.hold()
        self._drops += 1
        self.scheduler.post(LinkChanged(self.id, False))

    def restore_link(self) -> None:
        self._drops -= 1
        if self.alive and not self._drops:
            self.scheduler.post(LinkChanged(self.id, True))
        self.up.release()
        self.down.release()

    def lose_scheduler(self) -> None:
        self.up.truncate(0)
        self.down.truncate(self.world.rng.randint(0, len(self.down.frames)))
        self._connected = False
        self._outages += 1
        self._redial_soon()

    def _redial_soon(self) -> None:
        self.after(self.world.rng.uniform(0, self.lease / 8), self._redial, self._outages)

    def _redial(self, outage: int) -> None:
        if outage != self._outages:
            return
        if self.scheduler.frozen or self.up.holds or self.down.holds:
            self._redial_soon()
        elif self.dismissed:
            self._receive([Hangup()])
        else:
            self.down.truncate(0)
            self._connected, self._held = True, []
            self.up.send([upload for _, upload in self._uploads])
            self.post(io.Rejoined())

    # Stimuli.

    def _receive(self, messages: list[Any]) -> None:
        for message in messages:
            if type(message) is Hangup:
                self.end()
                if not self.draining:
                    self._bequeath(self._rejoin(self.machine))
                return
            if type(message) is control.Unwanted:
                for name in message.assignments:
                    self.remains[message.graph].pop(name, None)
                continue
            if type(message) is control.Assign:
                first = message.first
                self.store.recipes.update(range(first, first + len(message.tasks)))
            elif type(message) is control.Drain:
                self.draining = True
            self.post(io.FromScheduler([message]))

    def _bequeath(self, heir: "Worker") -> None:
        if heir.scheduler is self.scheduler:
            heir.remains = self.remains
            for graph, lane in self.core.lanes.items():
                kept = (self.store.memory.get(x) or self.store.disk.get(x) for x in lane.owned)
                values = {name: x for name, x in zip(lane.owned, kept, strict=True) if x}
                heir.remains.setdefault(graph, {}).update(values)

    def sample_soon(self) -> None:
        if not self._sampling:
            self._sampling = True
            self.after(self.world.rng.uniform(0, _SAMPLE_SECONDS), self._sample)

    def _sample(self) -> None:
        self._sampling = False
        sizes = [executor.memory() for executor in self.executors]
        generations = [executor.generation for executor in self.executors]
        self.post(
            io.MemorySampled(
                self.memory_limit // 50, sizes, generations, disk=self.store.free_disk()
            )
        )
        if self.store.capacity >= 0:
            self.sample_soon()

    def is_stale(self, stimulus: Any) -> bool:
        kind = type(stimulus)
        if kind is io.FromScheduler:
            message = stimulus.messages[0]
            if type(message) is control.Ping:
                return message.heard + self.lease < self.lease_until
            if type(message) is control.PeersGone:
                return bool(message.workers) and self.peers_gone.issuperset(message.workers)
            return self.ledger.is_stale(message)
        if kind in (io.Executed, io.ExecutorDied, io.Overran, io.WantsLeave):
            return bool(stimulus.generation < self.generations_seen[stimulus.slot])
        if kind is io.Fetched or kind is io.FetchFailed:
            return stimulus.fetch not in self.operations
        if kind is io.Spilled:
            return stimulus.spill not in self.operations
        if kind is io.Loaded:
            return stimulus.load not in self.operations
        if kind is io.SpillDamaged:
            filed = set(self.store.disk).union(*self.store.writing.values())
            return filed.isdisjoint(stimulus.values)
        return kind is io.MemorySampled and (
            stimulus.overhead == self.overhead
            and all(map(int.__lt__, stimulus.generations, self.generations_seen))
        )

    def owed(self, stimulus: Any) -> tuple[str, ...]:
        kind = type(stimulus.messages[0]) if type(stimulus) is io.FromScheduler else None
        return ("reports",) if kind is control.Ping else ("stopping",) * (kind is control.Cancel)

    def note(self, stimulus: Any) -> None:
        kind = type(stimulus)
        if kind is io.FromScheduler:
            message = stimulus.messages[0]
            self.conduct.note_order(message)
            self.ledger.note_order(message)
            if type(message) is control.Assign:
                self.assigns.append(message)
            elif type(message) is control.PeersGone:
                self.peers_gone.update(message.workers)
            return
        self.conduct.note_event(stimulus)
        if kind is io.ExecutorDied:
            self.generations_seen[stimulus.slot] += 1
        elif kind is io.Spilled:
            self.operations.remove(stimulus.spill)
            del self.store.writing[stimulus.spill]
        elif kind is io.Loaded:
            self.operations.remove(stimulus.load)
        elif kind is io.MemorySampled:
            self.overhead = stimulus.overhead

    def forge(self) -> io.WorkerStimulus | None:
        return forgery.for_worker(self, self.world.rng)

    def echo(self, stimulus: Any) -> io.WorkerStimulus | None:
        return forgery.echo_news(stimulus)

    def audit(self) -> None:
        audit_worker(self, self.conduct.spared())

    # Instructions.

    def perform(self, instructions: list[io.WorkerInstruction]) -> None:
        for instruction in instructions:
            self.conduct.judge(instruction)
            _PERFORM[type(instruction)](self, instruction)
        self.conduct.end_step()
        check(self.wake_at <= self.conduct.report_by, "no timer for the reports that are held back")
        if self._deadlines.is_due(self.timeline.now) and self.alive:
            self._deadlines.judge(self.timeline.now, worker_duties(self))
        if self.is_saving_memory():
            self.saved_at = self.timeline.now

    def is_saving_memory(self) -> bool:
        """Whether its oldest waiting run truly has no room beside other runs and their inputs."""
        busy = sum([executor.memory() for executor in self.executors if executor.batch])
        for run in self.core.held.values():
            since = run.lane.senior_since.get(run.task, -NEVER)
            if self.core.now < since + 10 or busy + self.core.pinned > self.memory_limit / 4:
                return True
        if not self.core.deferred:
            return False
        run = next(iter(self.core.deferred.values()))
        needed = self.core.pinned + sum([value.size for value in run.inputs if not value.pins])
        if needed + busy + self.memory_limit // 50 > self.memory_limit:
            return True
        return bool(self.core.pinned) and needed > STAGING_SHARE * self.memory_limit

    def _add_slot(self, _: io.AddSlot) -> None:
        self.executors.append(Executor(self, len(self.executors)))
        self.generations_seen.append(0)

    def _kill_executor(self, kill: io.KillExecutor) -> None:
        self.after(self.world.turn(), self._signal, self.executors[kill.slot], kill.generation)

    def _signal(self, executor: Executor, generation: int) -> None:
        if generation == executor.generation:
            executor.kill()

    def _extend_lease(self, lease: io.ExtendLease) -> None:
        self.lease_until = lease.until
        self._uploads = [entry for entry in self._uploads if entry[0] >= lease.settled]
        offers = [control.Offer(graph, list(x)) for graph, x in self.remains.items() if x]
        if offers and self._connected:
            self.up.send(offers)

    def _fetch(self, fetch: io.Fetch) -> None:
        self.begin(fetch.fetch)
        if fetch.peer.worker == -REMAINS:
            kept = ChainMap(*self.remains.values())
            found = {name: kept[name] for name in fetch.values if name in kept}
            self.world.tempt("restore", self)
            self.after(self.world.turn(), self._fetched, fetch.fetch, found, False)
            return
        if fetch.peer.worker < 0:
            seconds, values = self.scheduler.storage.read(fetch)
            self.world.tempt("restore", self)
            self.after(seconds, self._fetched, fetch.fetch, values, False)
            return
        holder = self.scheduler.workers[fetch.peer.worker]
        self.world.tempt("relay" if fetch.relay else "fetch", holder)
        if fetch.slice is not None:
            self._fetch_bundle(fetch, fetch.slice, holder)
            return
        check(holder is not self, "a worker fetches from itself:", fetch)
        outcome = partial(self._fetched, fetch.fetch)
        self._network.fetch(self, holder, fetch.values, fetch.relay, fetch.patience, outcome)

    def _fetch_bundle(self, fetch: io.Fetch, wanted: control.Slice, holder: WorkerNode) -> None:
        (name,) = fetch.values
        run = next(iter(self.core.values[name].readers.values()))
        assert run.gathers is not None
        gather = next(gather for gather, names in run.gathers.items() if name in names)
        plan = self.job(run.lane.graph).plan
        barrier = plan.inputs[run.task][run.arguments.index(gather)]

        def serve() -> dict[int, Datum]:
            bundle = bundles.cut(holder.store, plan, barrier, wanted)
            return {name: bundle} if bundle else {}

        def outcome(values: dict[int, Datum] | None, timed_out: bool) -> None:
            size = values[name].size if values else 0
            self._fetched(fetch.fetch, {} if size > wanted.most else values, timed_out, size)

        if holder is self:
            self.after(self.world.turn(), lambda: outcome(serve(), False))
        else:
            self._network.fetch(self, holder, [name], fetch.relay, fetch.patience, outcome, serve)

    def _fetched(
        self, fetch: int, values: dict[int, Datum] | None, timed_out: bool, size: int = 0
    ) -> None:
        if values is None:
            self.post(io.FetchFailed(fetch, timed_out))
            return
        if fetch in self.operations:
            self._landed[fetch] = values
        self.post(io.Fetched(fetch, list(values), size))

    def _knock(self, knock: io.Knock) -> None:
        def outcome(values: dict[int, Datum] | None, timed_out: bool) -> None:
            self.post(io.Knocked(peer.id, values is not None))

        peer = self.scheduler.workers[knock.peer.worker]
        self._network.fetch(self, peer, [], False, knock.patience, outcome)

    def _keep(self, keep: io.Keep) -> None:
        check(keep.fetch in self.operations, "a fetch was ended twice:", keep)
        self.operations.remove(keep.fetch)
        landed = self._landed.pop(keep.fetch, {})
        for name in keep.values:
            check(name in landed, "kept without having arrived:", name)
            self.store.memory[name] = landed[name]

    def _store(self, order: io.Store) -> None:
        def done(ok: bool, left_out: tuple[int, ...]) -> None:
            self.post(io.Stored(order.graph, order.pack, ok, left_out))

        self.world.tempt("save", self)
        if order.unless and self.scheduler.storage.makes_needless(order):
            self.after(1e-3, self.post, io.Stored(order.graph, order.pack, False, needless=True))
            return
        self.scheduler.storage.write(self, order, self.store.serve(order.values), done)

    def _upload(self, upload: io.Upload) -> None:
        uploaded = Uploaded(upload.graph, self.store.get(upload.assignments, "upload"))
        if self.core.settings.durable:
            self._uploads.append((self.core.now, uploaded))
        if self._connected:
            self.up.send([uploaded])

    def _report(self, report: io.Report) -> None:
        for message in report.messages:
            self.ledger.note_report(message)
            self.world.tempt(type(message).__name__, self)
            if type(message) is control.MayStart:
                self.asked[message.assignments[0]] = message.graph, message.tasks[0]
        self._held += report.messages
        if not report.held:
            held, self._held = self._held, []
            if self._connected:
                self.up.send(held)

    def _exit(self, _: io.Exit) -> None:
        check(self.draining, "a worker exited without being drained:", self.name)
        self.kill()


_PERFORM: Final[dict[type, Callable[[Worker, Any], None]]] = {
    io.Execute: lambda worker, order: worker.executors[order.slot].execute(order),
    io.AddSlot: Worker._add_slot,
    io.KillExecutor: Worker._kill_executor,
    io.GiveLeave: lambda worker, leave: worker.executors[leave.slot].give_leave(leave.generation),
    io.ExtendLease: Worker._extend_lease,
    io.Fetch: Worker._fetch,
    io.Knock: Worker._knock,
    io.Keep: Worker._keep,
    io.Delete: lambda worker, order: worker.store.delete(order),
    io.Spill: lambda worker, order: worker.store.spill(order),
    io.Evict: lambda worker, order: worker.store.evict(order),
    io.Load: lambda worker, order: worker.store.load(order),
    io.Store: Worker._store,
    io.Upload: Worker._upload,
    io.Report: Worker._report,
    io.Exit: Worker._exit,
    WakeAt: Worker.set_timer,
}
