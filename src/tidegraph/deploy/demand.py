"""How many batch jobs the scheduler's queue calls for. This is arithmetic on status reports."""

import math
import statistics
from collections import deque
from typing import Final

from tidegraph.protocol.views import ClusterView, GraphView

_MEMORY_FILL: Final = 0.6  # of workers' memory that stored values should take at most


class Demand:
    """Enough jobs to finish the known work in ``target_seconds``, and to hold the stored values.

    It rises at once, and falls only after it has been lower for ``idle_seconds``.
    """

    def __init__(self, slots: int, memory: int, target_seconds: float, idle_seconds: float) -> None:
        self._slots = slots  # of one job, like the memory
        self._room = _MEMORY_FILL * memory
        self._target_seconds = target_seconds
        self._idle_seconds = idle_seconds
        self._advanced: dict[int, tuple[int, float]] = {}  # by graph: tasks done, and since when
        self._usual = 0.0  # seconds for a task, for graphs that have yet to start one
        self._recent: deque[tuple[float, int]] = deque()

    def jobs(self, now: float, cluster: ClusterView) -> int:
        active = [g for g in cluster.graphs if g.state not in ("done", "cancelled", "failed")]
        self._advanced = {g.graph: self._last_advance(now, g) for g in active}
        if known := [seconds for g in active if (seconds := self._duration(now, g))]:
            self._usual = statistics.median(known)
        elif not active:
            self._usual = 0.0
        slots = sum(self._useful_slots(now, g) for g in active)
        graphs = cluster.graphs + cluster.failed  # which keep their work for a retry
        held = sum(g.held_bytes for g in graphs if not g.saved)
        needed = math.ceil(max(bool(active), slots / self._slots, held / self._room))
        if any(g.holds_irreplaceable for g in graphs):
            needed = max(needed, 2)  # or one death would lose it
        self._recent.append((now, needed))
        while self._recent[0][0] < now - self._idle_seconds:
            self._recent.popleft()
        return max(jobs for _, jobs in self._recent)

    def _last_advance(self, now: float, graph: GraphView) -> tuple[int, float]:
        done, since = self._advanced.get(graph.graph, (graph.done, now))
        return graph.done, since if done == graph.done and graph.assigned else now

    def _duration(self, now: float, graph: GraphView) -> float:
        # While none finishes, the tasks that are running have taken at least that long.
        _, since = self._advanced[graph.graph]
        return max(graph.busy_seconds / max(1, graph.done), now - since)

    def _useful_slots(self, now: float, graph: GraphView) -> float:
        work = (graph.tasks - graph.done) * (self._duration(now, graph) or self._usual)
        return min(graph.ready + graph.assigned, work / self._target_seconds)
