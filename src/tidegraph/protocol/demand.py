"""How many workers could really be used. This is arithmetic on status reports.

A ``Gauge`` says what is wanted of workers of any kind, which is what the metrics export.
``Demand`` turns that into a number of jobs of one kind.
"""

import math
import statistics
from collections import defaultdict, deque
from typing import Final, NamedTuple

from tidegraph.protocol.resources import SLOTS, cores_in, covers
from tidegraph.protocol.views import ClusterView, GraphView, WorkerView

TARGET_SECONDS: Final = 60.0
_MEMORY_FILL: Final = 0.6  # of workers' memory that stored values should take at most

Need = tuple[tuple[str, float], ...]
"""A task's resources, in order of their names. Most tasks need none."""


class Wanted(NamedTuple):
    tasks: dict[Need, float]  # that are worth running at once
    memory: float  # bytes, for the stored values
    machines: int  # so that one death loses nothing which cannot be made again


class Gauge:
    """What it takes to finish the known work in ``target_seconds``, and to hold the values."""

    def __init__(self, target_seconds: float = TARGET_SECONDS) -> None:
        self.target_seconds = target_seconds
        self._advanced: dict[int, tuple[int, float]] = {}  # by graph: tasks done, and since when
        self._usual = 0.0  # seconds for a task, for graphs that have yet to start one

    def read(self, now: float, cluster: ClusterView) -> Wanted:
        active = [g for g in cluster.graphs if g.state not in ("done", "cancelled", "failed")]
        self._advanced = {g.graph: self._last_advance(now, g) for g in active}
        if known := [seconds for g in active if (seconds := self._duration(now, g))]:
            self._usual = statistics.median(known)
        elif not active:
            self._usual = 0.0
        by_user: dict[str, list[tuple[Need, float]]] = defaultdict(list)
        for g in active:
            by_user[g.user] += self._useful(now, g)
        caps = {user.user: user.slot_cap for user in cluster.users}
        tasks: dict[Need, float] = defaultdict(float)
        for user, useful in by_user.items():
            slots = sum(count * cores_in(dict(need)) for need, count in useful)
            allowed = caps[user] / slots if 0 < caps.get(user, 0) < slots else 1.0
            for need, count in useful:
                tasks[need] += allowed * count
        graphs = cluster.graphs + cluster.failed  # which keep their work for a retry
        return Wanted(
            {need: max(1.0, round(count, 6)) for need, count in tasks.items()},
            sum(g.held_bytes for g in graphs if not g.saved) / _MEMORY_FILL,
            2 * any(g.holds_irreplaceable for g in graphs),
        )

    def _last_advance(self, now: float, graph: GraphView) -> tuple[int, float]:
        done, since = self._advanced.get(graph.graph, (graph.done, now))
        return graph.done, since if done == graph.done and graph.assigned else now

    def _duration(self, now: float, graph: GraphView) -> float:
        # While none finishes, the tasks that are running have taken at least that long.
        _, since = self._advanced[graph.graph]
        return max(graph.busy_seconds / max(1, graph.done), now - since)

    def _useful(self, now: float, graph: GraphView) -> list[tuple[Need, float]]:
        kinds = [(tuple(sorted(need.items())), count) for need, count in graph.needy]
        plain = graph.ready + graph.assigned - sum(count for _, count in kinds)
        if plain > 0 or not kinds:
            kinds.append(((), plain))
        work = (graph.tasks - graph.done) * (self._duration(now, graph) or self._usual)
        share = min(1.0, work / self.target_seconds / max(1, sum(count for _, count in kinds)))
        return [(need, share * count) for need, count in kinds]


class Demand:
    """How many jobs to have, if each runs ``count`` workers with these slots and this memory.

    It rises at once, and falls only after it has been lower for ``idle_seconds``.
    """

    def __init__(
        self, slots: int, memory: int, target_seconds: float, idle_seconds: float, count: int = 1
    ) -> None:
        self.gauge = Gauge(target_seconds)
        self.idle_seconds = idle_seconds
        self._slots, self._memory, self._count = slots, memory, count
        self._resources: dict[str, float] | None = None
        self._recent: deque[tuple[float, int]] = deque()

    def learn(self, worker: WorkerView) -> None:
        """Only a worker can say what it has, since a node's settings and variables count too."""
        self._slots, self._resources = worker.slots, worker.resources
        self._memory = worker.memory_limit or self._memory

    def jobs(self, now: float, cluster: ClusterView) -> int:
        wanted = self.gauge.read(now, cluster)
        workers = max(self._workers_for(wanted.tasks), wanted.memory / self._memory)
        # Until a worker has been seen, it takes one to find out whether they suit the work.
        scouts = int(self._resources is None and bool(wanted.tasks))
        needed = max(math.ceil(workers / self._count), wanted.machines, scouts)
        self._recent.append((now, needed))
        while self._recent[0][0] < now - self.idle_seconds:
            self._recent.popleft()
        return max(jobs for _, jobs in self._recent)

    def _workers_for(self, tasks: dict[Need, float]) -> float:
        """As many as the scarcest resource calls for, among the tasks that they could run."""
        offer = (self._resources or {}) | {SLOTS: float(self._slots)}
        by_resource: dict[str, float] = defaultdict(float)
        for names, count in tasks.items():
            if covers(offer, need := dict(names)):
                for name, amount in ({SLOTS: 1.0} | need).items():
                    at_once = round(offer.get(name, 0.0) / amount, 6) if amount else math.inf
                    by_resource[name] += count / max(1, int(min(at_once, 1e9)))
        return max(by_resource.values(), default=0.0)
