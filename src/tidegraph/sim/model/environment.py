"""What every simulated process shares: time, randomness, the faults so far, and counters."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import Any, Protocol

from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.sim.model.plans import Job
from tidegraph.sim.model.timeline import NEVER, Process, Timeline


@dataclass(frozen=True)
class Conditions:
    scheduler: SchedulerSettings = field(default_factory=SchedulerSettings)
    latency: float = 1e-4  # of a link, one way
    turn: float = 1e-5  # how long a driver collects stimuli before it steps
    jitter: float = 0.0  # either may take up to this many times longer
    audit_stride: int = 1  # each core is audited after every so many of its steps
    forgery_rate: float = 0.0  # the chance that a step is offered a stale message
    snapshot_rate: float = 0.0  # the chance that a step starts a twin from a snapshot
    echo_rate: float = 0.0  # the chance that the first message of a type comes with a stale double
    contended: bool = False  # the workload is one that fair shares can be judged by
    slot_cap: int = 0  # of every user; 0 for none
    memory_cap: int = 0


class Observer(Protocol):
    """Told what each ``Driver`` gives its core and gets back, and of each fault."""

    def heard(self, driver: Any, stimuli: list[Any]) -> None: ...

    def decided(self, driver: Any, instructions: list[Any]) -> None: ...

    def happened(self, event: str) -> None: ...


class Environment:
    def __init__(self, conditions: Conditions, seed: int, observer: Observer | None) -> None:
        self.conditions = conditions
        self.rng = Random(seed)
        self.observer = observer
        self.timeline = Timeline()
        self.outside = Process(self.timeline, "outside")  # for events that belong to nobody
        self.jobs: dict[str, Job] = {}

        # What has gone wrong so far, which decides what errors are justified.
        self.lossy = False
        self.copies_spoilt = False  # values may have been lost without a death
        self.disk_filled = False

        self.starts = 0
        self.work = 0.0  # seconds, of the runs that have started
        self.alarm_at = NEVER  # a number of starts
        self.alarm: Callable[[], None] | None = None
        self.temptations: dict[str, Callable[[str, Any], None]] = {}

        self.idle_slot_judged = False  # one has idled for so long that a waiting task would fail
        self.steps = 0
        self.audits = 0
        self.natural: Counter[str] = Counter()  # stale messages, by core and type
        self.injected: Counter[str] = Counter()
        self.tally: Counter[str] = Counter()
        self.heard: Counter[tuple[str, type]] = Counter()  # by core: current messages of each type

    @property
    def now(self) -> float:
        return self.timeline.now

    def run_for(self, seconds: float) -> None:
        self.timeline.run_until(self.now + seconds)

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

    def tempt(self, moment: str, worker: object) -> None:
        """Something delicate has just begun, which a fault timed by chance would seldom meet."""
        if moment in self.temptations:
            self.temptations[moment](moment, worker)

    def narrate(self, event: str) -> None:
        if self.observer is not None:
            self.observer.happened(event)
