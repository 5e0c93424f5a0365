"""Keeping work from workers whose messages arrive, but seconds late, or that keep pausing.

A late worker is never silent, so it keeps its lease and its values are read as usual. But whatever
follows from one of its tasks waits for its report, and in a deep graph that happens at every layer.
So it is given tasks only while they would wait even longer for the prompt workers.
"""

from itertools import islice
from statistics import median_low
from typing import Final

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER, Worker
from tidegraph.core.scheduler.policy.placement import stretches
from tidegraph.core.scheduler.policy.placement.profile import estimate
from tidegraph.core.scheduler.policy.sharing import suiting
from tidegraph.core.scheduler.tuning import SILENT_TICKS, TICKS_PER_LEASE

MARGIN: Final = 2  # the backlog must outlast a late report, and leave time for what follows from it
_QUEUES_SAMPLED: Final = 16


def reconsider(s: Cluster) -> None:
    """Once a tick, work out how late a worker may be and still be of use."""
    workers = s.accepting.values()
    late = [w for w in workers if w.lag]
    if not late:
        s.pool.bearable_lag = 0.0
        return
    # Lateness is relative, so that a wrong guess at the backlog never idles over half the slots.
    usual = MARGIN * median_low([w.lag for w in workers for _ in range(w.slots)])
    s.pool.bearable_lag = max(usual, _backlog(s, [w for w in workers if w.lag <= usual]) / MARGIN)
    for w in late:
        s.touched[w.id] = w
        passed_over = w.lag > s.pool.bearable_lag
        s.counters["late workers passed over" if passed_over else "late workers used"] += 1


def note_pauses(s: Cluster) -> None:
    """Once a tick. A worker that falls silent twice is *unsteady*, until it lasts for a lease."""
    pool, before = s.pool, s.pool.pausing
    pool.pausing = {x for x in s.silent if s.workers[x].silent_ticks > SILENT_TICKS}
    pool.pausing.difference_update(s.returning)
    if s.now >= pool.jammed_until:
        pool.unsteady |= (pool.pausing - before) & pool.paused.keys()
    ticks = TICKS_PER_LEASE + SILENT_TICKS
    pool.paused = {x: left - 1 for x, left in pool.paused.items() if left > 1}
    pool.paused |= dict.fromkeys(sorted(pool.pausing), ticks)
    pool.unsteady.intersection_update(pool.paused)


def forget_pauses(s: Cluster) -> None:
    """At a restart. No ticks are counted until work goes on, so a verdict would last too long."""
    s.pool.paused, s.pool.unsteady = {}, set()


def _backlog(s: Cluster, prompt: list[Worker]) -> float:
    """Seconds that these workers need for the tasks that could run now."""
    graphs = s.runnable.values()
    offered = {w.environment for w in prompt}
    if any(g.queues.environments and offered.isdisjoint(g.queues.environments) for g in graphs):
        return NEVER
    if any(suiting.lacks_worker(g, prompt) for g in graphs):
        return NEVER
    micros = sum(map(_ready_micros, graphs)) + sum([w.load.micros for w in prompt])
    # Estimates can be far too low. Then no slot is free, and yet nothing finishes.
    stuck = min([0.0 if w.id in s.pool.idle else s.now - w.progress_at for w in prompt])
    return stuck + micros / sum([w.slots for w in prompt]) / 1e6


def _ready_micros(g: Graph) -> int:
    """Queues are priced by their heads, since ``typical`` is only whichever group finished last."""
    queues = g.queues
    heaps = [x for x in (queues.shared, *islice(queues.homes.values(), _QUEUES_SAMPLED)) if x]
    sampled = sum([len(heap) * estimate(g, heap[0]) for heap in heaps])
    micros = sampled * queues.count // max(1, sum(map(len, heaps)))
    if roots := stretches.roots_left(g):
        position = next((stretch.start for stretch in queues.stretches.values()), queues.dealt)
        micros += roots * estimate(g, g.roots[position])
    return micros
