"""Tasks without inputs: how far ahead they may run, and which of them go to a worker together."""

from bisect import bisect_left
from typing import Final

from tidegraph.core.scheduler.bulk import view
from tidegraph.core.scheduler.graph import (
    DONE,
    READY,
    Graph,
)
from tidegraph.core.scheduler.state import SchedulerState, Worker
from tidegraph.protocol.names import NO_WORKER

# Past this much held data for each slot, roots may not run far ahead of the oldest active task.
ROOT_BYTES_PER_SLOT: Final = 128 << 20
ROOT_LEAD_PER_SLOT: Final = 4
RESERVED_ROOTS: Final = 128
FAMILY_SIZE: Final = 4
_SCANNED_PER_UNIT: Final = 16
_WEIGHING_PAUSE: Final = 1e-7  # seconds a task weighed, to keep that a small share of our time


def reserve(s: SchedulerState, w: Worker, g: Graph, roots_end: int) -> bool:
    """Give a worker first refusal of a run of roots, when its window holds only a few of them.

    Neighbouring roots share readers. Dealt out singly, each reader would fetch every input from a
    different peer. Large values are left to ``has_sibling``, as a run of them would cost memory.
    """
    count = min(RESERVED_ROOTS, (roots_end - g.next_root) // (FAMILY_SIZE * s.slots))
    if g.bulky or count * g.typical <= s.window(w):
        return False
    roots = g.roots[g.next_root : g.next_root + count].tolist()
    for root in roots:
        g.state[root] = READY
    g.local[w.id] = roots  # in order, and so a heap
    g.next_root += count
    g.queued += count
    return True


def assignable_end(s: SchedulerState, g: Graph) -> int:
    """How far into the roots assignment may go.

    Loaders can outrun the tasks that consume their data. But a graph that must hold everything,
    such as a transpose, has to go on loading. The two differ in whether the oldest active task
    keeps up with the roots. If it does not, but little is held beyond it, it is only a straggler.
    """
    end = len(g.roots) if g.spooled >= len(g.state) else bisect_left(g.roots, g.spooled)
    plenty = min(ROOT_BYTES_PER_SLOT * s.slots, s.memory_limit // 4)
    if g.held_bytes <= plenty:
        return end
    state, oldest = g.state, g.oldest_active
    stop = oldest + _SCANNED_PER_UNIT * s.settings.slice_size
    while oldest < stop and state[oldest] >= DONE:
        oldest += 1
    g.oldest_active = oldest
    lead = ROOT_LEAD_PER_SLOT * s.slots
    allowed = max(bisect_left(g.roots, oldest) + lead, g.roots_allowed)
    if allowed <= g.next_root and s.now >= g.weigh_lead_at:
        beyond = slice(oldest, g.roots[g.next_root])
        g.weigh_lead_at = s.now + (beyond.stop - oldest) * _WEIGHING_PAUSE
        held = (view(g.state)[beyond] == DONE) & (view(g.holder)[beyond] != NO_WORKER)
        if view(g.size)[beyond][held].sum() <= plenty:
            allowed = g.roots_allowed = g.next_root + lead
    if allowed <= g.next_root:
        s.counters["roots held back"] += 1
        s.held_back = True
    return min(end, allowed)


def has_sibling(s: SchedulerState, g: Graph, root: int, roots_end: int) -> bool:
    """Should the next root go to this worker too, room or not, as they share a reader?"""
    if roots_end - g.next_root < FAMILY_SIZE * s.slots or not g.reader_count(root):
        return False
    reader = g.readers[g.reader_start[root]]
    return root + 1 == g.roots[g.next_root] and (
        root + 1 < reader <= root + FAMILY_SIZE
        and g.input_start[reader + 1] - g.input_start[reader] <= FAMILY_SIZE
    )
