"""What the simulated processes share: the scenario, the clock, and the running totals."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from heapq import heappop, heappush
from itertools import count
from typing import Any

Value = tuple[int, int]  # its content, which is a hash, and its size
Values = dict[int, Value]  # by assignment


@dataclass(frozen=True)
class Scenario:
    """Times are in seconds, sizes in bytes, and rates in bytes a second."""

    shape: str = "stencil"  # or several, joined by "+", which users take in turn
    tasks: int = 1_000_000  # of all users together
    users: int = 1
    skew: float = 0.0  # a user's part of the tasks falls as this power of their rank
    weights: tuple[float, ...] = (1.0,)  # which users take in turn
    width: int = 4  # tasks in a layer, for each worker
    seconds: float = 0.1  # of a task
    jitter: float = 0.05  # either way, as a share of that
    size: int = 32  # of a value
    partial_size: int = 32  # of a reduction's value
    seed: int = 0
    start: float = 2.0  # when graphs are submitted; the workers join at 0
    arrivals: float = 0.0  # or over so long from then, in a random order

    workers: int = 1000
    slots: int = 1
    memory: int = 2 << 30
    task_cost: float = 2e-6  # to the scheduler, for each task that a message lists
    scheduler_share: float = 1.0  # of a core
    latency: float = 2e-4  # one way
    handshake: float = 3e-3  # on the first fetch from a peer
    meeting: float = 0.0  # for which that also keeps both ends from carrying anything
    link_rate: float = 1.25e9  # of a machine, each way
    connection_rate: float = math.inf  # of one fetch
    one_core: bool = False  # sending, receiving and computing get in each other's way
    disk_rate: float = 5e8
    storage_rate: float = 0.0  # of shared storage in all; 0 if there is none
    slow_links: int = 0  # machines whose links turn slow as the graphs are submitted
    slow_rate: float = 3e6
    slow_for: float = math.inf
    first_slowness: float = 1.0  # how many times as long tasks take on the first worker
    first_disk_rate: float = math.inf  # if its disk is slower than the rest
    pausing: int = 0  # workers that run for 2 s, are frozen for 3 to 12 s, and so on
    badly_linked: float = 0.0  # the share of machines that only the scheduler can reach

    fault: str = "kill"  # or "silence", or "drain"
    waves: tuple[tuple[float, float], ...] = ()  # shares: (of the calm ideal time, of workers)
    victim: int = 0  # varies who is struck, and nothing before that
    gap: float = 0.0  # between single faults; 0 for none
    replace_after: float = math.inf
    imports: float = 0.0  # before the first task of each of a replacement's executors
    give_up: float = 6.0  # after this many times the calm ideal, and a minute

    def part(self, user: int) -> float:
        """Of the tasks."""
        return float(
            (user + 1) ** -self.skew / sum(n**-self.skew for n in range(1, self.users + 1))
        )


class Pipe:
    """A link or a disk. Transfers share it by taking turns, in the order that they began."""

    def __init__(self, rate: float) -> None:
        self._rate = rate
        self._free_at = 0.0

    def carry(self, now: float, size: int) -> float:
        """When a transfer that begins now will end."""
        self._free_at = max(self._free_at, now) + size / self._rate
        return self._free_at

    def is_busy(self, now: float) -> bool:
        return self._free_at > now


@dataclass(eq=False)
class Trickle:
    """A fetch over a slow link."""

    holder: int
    size: int
    then: Callable[[], None]
    arrived: float = 0.0
    is_wanted: bool = True


class SlowPipe:
    """A link on which transfers all advance together, so that their progress can be watched."""

    _SECONDS = 0.05

    def __init__(self, world: "World") -> None:
        self._world = world
        self._trickles: list[Trickle] = []

    def carry(self, trickle: Trickle) -> None:
        if not self._trickles:
            self._world.at(self._world.now + self._SECONDS, self._advance)
        self._trickles.append(trickle)

    def _advance(self) -> None:
        world, scenario = self._world, self._world.scenario
        is_slow = world.now < scenario.start + scenario.slow_for
        room = self._SECONDS * (scenario.slow_rate if is_slow else scenario.link_rate)
        wanted = [x for x in self._trickles if x.is_wanted]
        wanted.sort(key=lambda x: x.size - x.arrived)
        self._trickles = []
        for index, trickle in enumerate(wanted):
            share, left = room / (len(wanted) - index), trickle.size - trickle.arrived
            room -= min(share, left)
            trickle.arrived += min(share, left)
            if share >= left:
                world.at(world.now, trickle.then)
            else:
                self.carry(trickle)


class World:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.now = 0.0
        self.totals: defaultdict[str, float] = defaultdict(float)
        self.held = self.peak_held = 0  # bytes on all workers, in memory or on disk
        self.unanswered = scenario.users
        self.usage: defaultdict[int, Counter[int]] = defaultdict(Counter)  # see ``Report``
        self.waits: dict[int, float] = {}  # by client, once it has been answered
        self.relay = Pipe(scenario.link_rate)
        self.storage = Pipe(scenario.storage_rate)
        self._events: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._order = count()

    def at(self, time: float, action: Callable[..., None], *arguments: Any) -> None:
        heappush(self._events, (time, next(self._order), action, arguments))

    def run(self, until: float) -> None:
        events = self._events
        while self.unanswered and events and events[0][0] <= until:
            self.now, _, action, arguments = heappop(events)
            action(*arguments)


def size_of(values: Values) -> int:
    return sum([size for _, size in values.values()])
