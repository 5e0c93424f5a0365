"""A whole cluster in one process, under virtual time.

Nothing happens except inside ``run_for``, so a script can take turns with it::

    world = World(Conditions())
    w1 = world.add_worker(Machine("w1", "host1"))
    job = world.add_client().submit(plan)
    w1.up.hold()                # likewise ``down``; then ``deliver`` or ``release``
    world.run_for(0.1)
    w1.executors[0].finish()    # a task whose ``seconds`` are infinite ends only like this
    w1.kill()                   # or ``freeze``, ``drain``, ``drop_link``
    settle(world)               # see ``liveness``

Whatever is wrong raises ``Violation``, or the core's own exception.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import Any, Protocol

from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.sim.client import Client
from tidegraph.sim.driver import Driver
from tidegraph.sim.network import Network
from tidegraph.sim.oracle import Oracle
from tidegraph.sim.plans import Job
from tidegraph.sim.scheduler import Scheduler
from tidegraph.sim.timeline import NEVER, Process, Timeline
from tidegraph.sim.worker import Machine, Worker


@dataclass(frozen=True)
class Conditions:
    scheduler: SchedulerSettings = field(default_factory=SchedulerSettings)
    latency: float = 1e-4  # of a link, one way
    turn: float = 1e-5  # how long a driver collects stimuli before it steps
    jitter: float = 0.0  # either may take up to this many times longer
    audit_stride: int = 1  # each core is audited after every so many of its steps
    forgery_rate: float = 0.0  # the chance that a step is offered a stale message
    snapshot_rate: float = 0.0  # the chance that a step starts a twin from a snapshot


class Observer(Protocol):
    def heard(self, driver: Driver, stimuli: list[Any]) -> None: ...

    def decided(self, driver: Driver, instructions: list[Any]) -> None: ...

    def happened(self, event: str) -> None: ...


class World:
    def __init__(
        self, conditions: Conditions, seed: int = 0, observer: Observer | None = None
    ) -> None:
        self.conditions = conditions
        self.rng = Random(seed)
        self.observer = observer
        self.timeline = Timeline()
        self.outside = Process(self.timeline, "outside")  # for events that belong to nobody
        self.network = Network(self)
        self.oracle = Oracle(self)
        self.scheduler = Scheduler(self)
        self.drivers: list[Driver] = [self.scheduler]  # living or not
        self.workers: dict[str, Worker] = {}  # the latest incarnation of each machine
        self.jobs: dict[str, Job] = {}

        # What has gone wrong so far, which decides what errors are justified.
        self.lossy = False
        self.copies_spoilt = False  # values may have been lost without a death
        self.disk_filled = False

        self.starts = 0
        self.work = 0.0  # seconds, of the runs that have started
        self.alarm_at = NEVER  # a number of starts
        self.alarm: Callable[[], None] | None = None
        self.temptations: dict[str, Callable[[str, Worker], None]] = {}

        self.steps = 0
        self.audits = 0
        self.natural: Counter[str] = Counter()  # stale messages, by core and type
        self.injected: Counter[str] = Counter()
        self.tally: Counter[str] = Counter()

    @property
    def now(self) -> float:
        return self.timeline.now

    def run_for(self, seconds: float) -> None:
        self.timeline.run_until(self.now + seconds)

    def add_worker(self, machine: Machine) -> Worker:
        worker = self.workers[machine.name] = Worker(self, machine)
        self.drivers.append(worker)
        return worker

    def add_client(self, user: str = "user", weight: float = 1.0) -> Client:
        return Client(self, f"client{len(self.scheduler.clients) + 1}", user, weight)

    def restart_scheduler(self) -> None:
        """Workers join the new epoch as they notice, and clients lose their graphs."""
        self.scheduler.crash()
        self.scheduler = Scheduler(self)
        self.drivers.append(self.scheduler)

    def living_workers(self) -> list[Worker]:
        return [worker for worker in self.workers.values() if worker.alive]

    def spoil_copies(self) -> None:
        """From now on a value may be lost although nobody died, and the checks allow for that."""
        self.lossy = self.copies_spoilt = True

    def latency(self) -> float:
        return self.conditions.latency * (1 + self.conditions.jitter * self.rng.random())

    def turn(self) -> float:
        return self.conditions.turn * (1 + self.conditions.jitter * self.rng.random())

    def sound_alarm(self) -> None:
        """Enough runs have started. This is how faults are timed to land amid the work."""
        self.alarm_at = NEVER
        if self.alarm is not None:
            self.outside.after(self.latency() * self.rng.uniform(0, 4), self.alarm)

    def tempt(self, moment: str, worker: Worker) -> None:
        """Something delicate has just begun, which a fault timed by chance would seldom meet."""
        if moment in self.temptations:
            self.temptations[moment](moment, worker)

    def narrate(self, event: str) -> None:
        if self.observer is not None:
            self.observer.happened(event)
