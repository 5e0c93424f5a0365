"""The state of each kind of process, as its peers and the checks see it.

What each process does is in ``sim.cluster``, whose classes extend these.
"""

from abc import ABC, abstractmethod
from dataclasses import dataclass
from functools import partial
from typing import Any

from tidegraph.protocol import control
from tidegraph.protocol.worker_io import WorkerSettings
from tidegraph.sim.model.driver import Driver
from tidegraph.sim.model.environment import Environment
from tidegraph.sim.model.executor import Executor
from tidegraph.sim.model.ledger import Ledger
from tidegraph.sim.model.moves import CheckedScheduler, CheckedWorker
from tidegraph.sim.model.plans import Datum, Job
from tidegraph.sim.model.storage import Storage
from tidegraph.sim.model.store import Store
from tidegraph.sim.model.timeline import NEVER, Process, Stream, check


@dataclass
class Uploaded:
    graph: int
    values: dict[int, Datum]


class Hangup:
    """The last thing on a stream: the other end has closed it."""


@dataclass(frozen=True)
class Machine:
    """What stays the same when a worker joins again."""

    name: str
    host: str
    slots: int = 1
    memory_limit: int = 16 << 30
    clock_offset: float = 0.0
    versions: tuple[tuple[str, str], ...] = ()  # of Python and of libraries
    disk: int = -1  # bytes for spilling, or -1 for no limit


class SchedulerNode(Driver):
    kind = "scheduler"
    core: CheckedScheduler

    def __init__(self, world: Environment) -> None:
        super().__init__(world, "scheduler", 0.0)
        self.core = CheckedScheduler(world.conditions.scheduler)
        self.workers: dict[int, WorkerNode] = {}  # every incarnation of this epoch
        self.clients: dict[int, ClientNode] = {}
        self.jobs: dict[int, Job] = {}
        self.ledgers: dict[int, Ledger] = {}  # of those not dismissed
        self.sessions: set[int] = set()  # clients that have not left
        self.spools: set[int] = set()  # graphs not yet forgotten
        self.assigns: list[tuple[int, control.Assign]] = []
        self.last_ticket = 0
        self.storage = Storage()

    def members(self) -> "list[WorkerNode]":
        return [self.workers[worker] for worker in self.ledgers]

    @abstractmethod
    def from_worker(self, worker: int, messages: list[Any]) -> None: ...

    @abstractmethod
    def from_client(self, client: int, messages: list[Any]) -> None: ...


class WorkerNode(Driver):
    kind = "worker"
    core: CheckedWorker

    def __init__(self, world: Environment, machine: Machine, scheduler: SchedulerNode) -> None:
        super().__init__(world, machine.name, machine.clock_offset)
        self.machine = machine
        self.scheduler = scheduler
        self.id = len(scheduler.workers) + 1
        self.memory_limit = machine.memory_limit
        self.lease = world.conditions.scheduler.lease
        durable = world.conditions.scheduler.durable
        settings = WorkerSettings(self.id, machine.slots, self.memory_limit, self.lease, durable)
        self.core = CheckedWorker(settings)
        self.store: Store = Store(self, self.begin)
        self.executors: list[Executor] = [Executor(self, slot) for slot in range(machine.slots)]
        self.up = Stream(scheduler, partial(scheduler.from_worker, self.id), world.latency)
        self.down = Stream(self, self._receive, world.latency)
        self.lease_until = -NEVER
        self.saved_at = -NEVER  # when it was last saving memory

        self.troubled = False  # a fault has given the scheduler cause to think it dead
        self.dismissed = False
        self.unseen = 0  # the ``Unseen`` with which its loads fail, while it lacks a mount
        self.draining = False
        self.nonsense: control.WorkerMessage | None = None  # its last words, if they were garbled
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

    def begin(self, operation: int) -> None:
        check(operation > self.last_operation, "an operation's name was reused:", operation)
        self.last_operation = operation
        self.operations.add(operation)

    def job(self, graph: int) -> Job:
        return self.scheduler.jobs[graph]

    def members(self) -> "list[WorkerNode]":
        return self.scheduler.members()

    @abstractmethod
    def sample_soon(self) -> None: ...

    @abstractmethod
    def lose_scheduler(self) -> None: ...

    @abstractmethod
    def _receive(self, messages: list[Any]) -> None: ...


class ClientNode(Process, ABC):
    def __init__(self, scheduler: SchedulerNode, user: str, weight: float) -> None:
        world = scheduler.world
        super().__init__(world.timeline, f"client{len(scheduler.clients) + 1}")
        self.world = world
        self.user = user
        self.weight = weight
        self.scheduler = scheduler
        self.id = len(scheduler.clients) + 1
        self.up = Stream(scheduler, partial(scheduler.from_client, self.id), world.latency)
        self.down = Stream(self, self._receive, world.latency)
        self.submitted: list[Job] = []
        self.connected = True

    @abstractmethod
    def lose_scheduler(self) -> None: ...

    @abstractmethod
    def _receive(self, messages: list[Any]) -> None: ...
