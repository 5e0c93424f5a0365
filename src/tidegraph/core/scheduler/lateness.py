"""Keeping work from workers whose messages arrive, but seconds late.

Such a worker is never silent, so it keeps its lease and its values are read as usual. But whatever
follows from one of its tasks waits for its report, and in a deep graph that happens at every layer.
So it is given tasks only while they would wait even longer for the prompt workers.
"""

from itertools import islice
from statistics import median_low
from typing import Final

from tidegraph.core.scheduler.graph import Graph
from tidegraph.core.scheduler.state import NEVER, SchedulerState, Worker

MARGIN: Final = 2  # the backlog must outlast a late report, and leave time for what follows from it
_QUEUES_SAMPLED: Final = 16


def reconsider(s: SchedulerState) -> None:
    """Once a tick, work out how late a worker may be and still be of use."""
    workers = s.accepting.values()
    late = [w for w in workers if w.lag]
    if not late:
        s.bearable_lag = 0.0
        return
    # Lateness is relative, so that a wrong guess at the backlog never idles over half the slots.
    usual = MARGIN * median_low([w.lag for w in workers for _ in range(w.slots)])
    s.bearable_lag = max(usual, _backlog(s, [w for w in workers if w.lag <= usual]) / MARGIN)
    for w in late:
        s.touched[w.id] = w
        s.counters["late workers passed over" if s.passes_over(w) else "late workers used"] += 1


def _backlog(s: SchedulerState, prompt: list[Worker]) -> float:
    """Seconds that these workers need for the tasks that could run now."""
    graphs = s.runnable.values()
    largest = max([w.memory_limit for w in prompt])
    if any(g.needs_memory[task] > largest for g in graphs for task in g.oversized):
        return NEVER
    micros = sum(map(_ready_micros, graphs)) + sum([w.load.micros for w in prompt])
    # Estimates can be far too low. Then no slot is free, and yet nothing finishes.
    stuck = min([0.0 if w.id in s.idle else s.now - w.progress_at for w in prompt])
    return stuck + micros / sum([w.slots for w in prompt]) / 1e6


def _ready_micros(g: Graph) -> int:
    """Queues are priced by their heads, since ``typical`` is only whichever group finished last."""

    def price(task: int) -> int:
        return g.estimates[g.group[task]] or g.typical

    queues = [heap for heap in (g.shared, *islice(g.local.values(), _QUEUES_SAMPLED)) if heap]
    sampled = sum([len(heap) * price(heap[0]) for heap in queues])
    micros = sampled * g.queued // max(1, sum(map(len, queues)))
    if roots := len(g.roots) - g.next_root:
        micros += roots * price(g.roots[g.next_root])
    return micros
