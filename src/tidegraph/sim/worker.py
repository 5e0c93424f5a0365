"""One incarnation of a worker: its core, and a driver that keeps to ``protocol.worker_io``."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Any, Final

from tidegraph.core.worker.running import STAGING_SHARE
from tidegraph.protocol import control
from tidegraph.protocol import worker_io as io
from tidegraph.protocol.scheduler_io import LinkChanged, WakeAt, WorkerJoined
from tidegraph.sim import forgery
from tidegraph.sim.audit_worker import audit_worker
from tidegraph.sim.driver import Driver
from tidegraph.sim.executor import Executor
from tidegraph.sim.ledger import Ledger
from tidegraph.sim.moves import CheckedWorker
from tidegraph.sim.plans import Datum
from tidegraph.sim.scheduler import Hangup, Uploaded
from tidegraph.sim.store import Store
from tidegraph.sim.timeline import NEVER, Stream, check

if TYPE_CHECKING:
    from tidegraph.sim.world import World

_SAMPLE_SECONDS: Final = 0.2


@dataclass(frozen=True)
class Machine:
    """What stays the same when a worker joins again."""

    name: str
    host: str
    slots: int = 1
    memory_limit: int = 16 << 30
    clock_offset: float = 0.0


class Worker(Driver):
    kind = "worker"
    core: CheckedWorker

    def __init__(self, world: "World", machine: Machine) -> None:
        super().__init__(world, machine.name, machine.clock_offset)
        self.machine = machine
        self.scheduler = scheduler = world.scheduler
        self.id = len(scheduler.workers) + 1
        self.memory_limit = machine.memory_limit
        self.lease = world.conditions.scheduler.lease
        settings = io.WorkerSettings(self.id, machine.slots, self.memory_limit, self.lease)
        self.core = CheckedWorker(settings)
        self.store: Store = Store(self)
        self.executors: list[Executor] = [Executor(self, slot) for slot in range(machine.slots)]
        self.up = Stream(scheduler, partial(scheduler.from_worker, self.id), world.latency)
        self.down = Stream(self, self._receive, world.latency)
        self.lease_until = -NEVER
        self.saved_at = -NEVER  # when it was last saving memory

        self.troubled = False  # a fault has given the scheduler cause to think it dead
        self.dismissed = False
        self.draining = False
        self.refusing = False  # answers the scheduler, but fails every transfer
        self.stonewalling = False  # likewise, by never replying

        # What the driver has seen, to judge staleness by.
        self.ledger = Ledger()
        self.assigns: list[control.Assign] = []
        self.asked: dict[int, tuple[int, int]] = {}  # the graph and task of each ``MayStart``
        self.peers_gone: set[int] = set()
        self.generations_seen = [0] * machine.slots
        self.operations: set[int] = set()
        self.last_operation = 0
        self.overhead = 0

        self._landed: dict[int, dict[int, Datum]] = {}
        self._sampling = False
        self._drops = 0

        scheduler.workers[self.id] = self
        peer = control.Peer(self.id, machine.name, machine.host)
        scheduler.post(WorkerJoined(peer, machine.slots, self.memory_limit, self.clock()))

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

    # Stimuli.

    def _receive(self, messages: list[Any]) -> None:
        for message in messages:
            if type(message) is Hangup:
                self.end()
                if not self.draining:
                    self.world.add_worker(self.machine)
                return
            if type(message) is control.Assign:
                first = message.first
                self.store.recipes.update(range(first, first + len(message.tasks)))
            elif type(message) is control.Drain:
                self.draining = True
            self.post(io.FromScheduler([message]))

    def sample_soon(self) -> None:
        if not self._sampling:
            self._sampling = True
            self.after(self.world.rng.uniform(0, _SAMPLE_SECONDS), self._sample)

    def _sample(self) -> None:
        self._sampling = False
        sizes = [executor.memory() for executor in self.executors]
        generations = [executor.generation for executor in self.executors]
        self.post(io.MemorySampled(self.memory_limit // 50, sizes, generations))

    def is_stale(self, stimulus: Any) -> bool:
        kind = type(stimulus)
        if kind is io.FromScheduler:
            message = stimulus.messages[0]
            if type(message) is control.Ping:
                return message.heard + self.lease < self.lease_until
            if type(message) is control.PeersGone:
                return bool(message.workers) and self.peers_gone.issuperset(message.workers)
            return self.ledger.is_stale(message)
        if kind is io.Executed or kind is io.ExecutorDied:
            return bool(stimulus.generation < self.generations_seen[stimulus.slot])
        if kind is io.Fetched or kind is io.FetchFailed:
            return stimulus.fetch not in self.operations
        if kind is io.Spilled:
            return stimulus.spill not in self.operations
        if kind is io.Loaded:
            return stimulus.load not in self.operations
        if kind is io.SpillDamaged:
            return self.store.disk.keys().isdisjoint(stimulus.values)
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
            self.ledger.note_order(message)
            if type(message) is control.Assign:
                self.assigns.append(message)
            elif type(message) is control.PeersGone:
                self.peers_gone.update(message.workers)
        elif kind is io.ExecutorDied:
            self.generations_seen[stimulus.slot] += 1
        elif kind is io.Spilled:
            self.operations.remove(stimulus.spill)
        elif kind is io.Loaded:
            self.operations.remove(stimulus.load)
        elif kind is io.MemorySampled:
            self.overhead = stimulus.overhead

    def forge(self) -> io.WorkerStimulus | None:
        return forgery.for_worker(self, self.world.rng)

    def audit(self) -> None:
        audit_worker(self)

    # Instructions.

    def perform(self, instructions: list[io.WorkerInstruction]) -> None:
        for instruction in instructions:
            _PERFORM[type(instruction)](self, instruction)
        if self.is_saving_memory():
            self.saved_at = self.timeline.now

    def is_saving_memory(self) -> bool:
        """Whether its oldest waiting run truly has no room beside the inputs of other runs."""
        if not self.core.deferred or not self.core.pinned:
            return False
        run = next(iter(self.core.deferred.values()))
        needed = self.core.pinned + sum([value.size for value in run.inputs if not value.pins])
        return needed > STAGING_SHARE * self.memory_limit

    def begin(self, operation: int) -> None:
        check(operation > self.last_operation, "an operation's name was reused:", operation)
        self.last_operation = operation
        self.operations.add(operation)

    def _kill_executor(self, kill: io.KillExecutor) -> None:
        self.after(self.world.turn(), self._signal, self.executors[kill.slot], kill.generation)

    def _signal(self, executor: Executor, generation: int) -> None:
        if generation == executor.generation:
            executor.kill()

    def _extend_lease(self, lease: io.ExtendLease) -> None:
        self.lease_until = lease.until

    def _fetch(self, fetch: io.Fetch) -> None:
        self.begin(fetch.fetch)
        holder = self.scheduler.workers[fetch.peer.worker]
        self.world.tempt("relay" if fetch.relay else "fetch", holder)
        check(holder is not self, "a worker fetches from itself:", fetch)
        outcome = partial(self._fetched, fetch.fetch)
        self.world.network.fetch(self, holder, fetch.values, fetch.relay, fetch.patience, outcome)

    def _fetched(self, fetch: int, values: dict[int, Datum] | None, timed_out: bool) -> None:
        if values is None:
            self.post(io.FetchFailed(fetch, timed_out))
            return
        if fetch in self.operations:
            self._landed[fetch] = values
        self.post(io.Fetched(fetch, list(values)))

    def _keep(self, keep: io.Keep) -> None:
        check(keep.fetch in self.operations, "a fetch was ended twice:", keep)
        self.operations.remove(keep.fetch)
        landed = self._landed.pop(keep.fetch, {})
        for name in keep.values:
            check(name in landed, "kept without having arrived:", name)
            self.store.memory[name] = landed[name]

    def _upload(self, upload: io.Upload) -> None:
        self.up.send([Uploaded(upload.graph, self.store.get(upload.assignments, "upload"))])

    def _report(self, report: io.Report) -> None:
        for message in report.messages:
            self.ledger.note_report(message)
            if type(message) is control.MayStart:
                self.asked[message.assignments[0]] = message.graph, message.tasks[0]
        self.up.send(report.messages)

    def _exit(self, _: io.Exit) -> None:
        check(self.draining, "a worker exited without being drained:", self.name)
        self.kill()


_PERFORM: Final[dict[type, Callable[[Worker, Any], None]]] = {
    io.Execute: lambda worker, order: worker.executors[order.slot].execute(order),
    io.KillExecutor: Worker._kill_executor,
    io.ExtendLease: Worker._extend_lease,
    io.Fetch: Worker._fetch,
    io.Keep: Worker._keep,
    io.Delete: lambda worker, order: worker.store.delete(order),
    io.Spill: lambda worker, order: worker.store.spill(order),
    io.Evict: lambda worker, order: worker.store.evict(order),
    io.Load: lambda worker, order: worker.store.load(order),
    io.Upload: Worker._upload,
    io.Report: Worker._report,
    io.Exit: Worker._exit,
    WakeAt: Worker.set_timer,
}
