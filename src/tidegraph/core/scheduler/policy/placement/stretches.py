"""Tasks without inputs: which of them go to a worker together, and how far ahead they may run.

Tasks are numbered depth first, so a run of neighbouring roots feeds one part of the graph. A worker
that has a long *stretch* of them combines its own results, and moves only what crosses the ends.
One that runs out takes the far half of the longest stretch.

That suits a graph that streams. If a serial run would hold much, so would every stretch. Then the
workers divide only as much of the graph as a serial run holds, and move through it together.
"""

from bisect import bisect_left

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.policy.placement import affinity, moving, splits, windows
from tidegraph.core.scheduler.policy.placement.profile import estimate
from tidegraph.core.scheduler.policy.sharing import fairness
from tidegraph.protocol.names import NO_WORKER


def roots_left(g: Graph) -> int:
    return len(g.roots) - g.queues.roots_taken


def next_roots(s: Cluster, w: Worker, g: Graph, stealing: bool) -> range:
    """This worker's stretch, as positions in ``g.roots``. Call ``took`` after taking from it."""
    if not stealing and has_piled_up(s, w, g):
        give_up(g, w.id)
        return range(0)
    queues = g.queues
    stretches = queues.stretches
    available = len(g.roots) if g.spooled >= len(g.state) else bisect_left(g.roots, g.spooled)
    # Stretches that have once filled memory would do so again, as along a running sum.
    queues.most_held = max(queues.most_held, g.tally.held_bytes)
    crammed = g.tally.held_bytes > _plenty(s, g, _room(s)) or queues.most_held > _room(s)
    if crammed and len(stretches.get(w.id, ())) > 2 * tuning.FAMILY:
        give_up(g, w.id)
    if w.id not in stretches:
        if crammed:
            _deal_from_the_front(s, w, g, available)
        elif queues.dealt < available:
            _deal(s, w, g, available)
    if stealing and stretches and w.id not in stretches:
        _split_longest(s, w, g, 2 * tuning.FAMILY if crammed else len(g.roots))
    return stretches.get(w.id, range(0))


def took(g: Graph, worker: int, count: int) -> None:
    g.queues.roots_taken += count
    g.queues.loaded[worker] = g.queues.loaded.get(worker, 0) + count
    if rest := g.queues.stretches.pop(worker)[count:]:
        g.queues.stretches[worker] = rest


def has_piled_up(s: Cluster, w: Worker, g: Graph) -> bool:
    """Whether a graph that shares the cluster holds so much here that it should load elsewhere.

    What a worker holds is work that it must do later, or send away through its one link. We take
    the graph's bytes to be spread as its roots were.
    """
    if g.barriers:
        return bool(roots_left(g)) and not splits.room(s, w, g)
    held, queues, most = g.tally.held_bytes, g.queues, tuning.PILE_SHARE * w.memory_limit
    if held <= most or len(s.runnable) < 2 or not roots_left(g):
        return False
    own = held * queues.loaded.get(w.id, 0) / max(1, queues.roots_taken)
    return own > max(most, tuning.PILE_OVER_MEAN * held * w.slots / max(1, s.slots))


def give_up(g: Graph, worker: int) -> None:
    """Whoever joins next may have all of this worker's stretch."""
    g.queues.set_aside(g.queues.stretches.pop(worker, range(0)))


def _deal(s: Cluster, w: Worker, g: Graph, available: int) -> None:
    """Its part in a full crew: of the roots, or of the tasks, so that long branches are spread."""
    start, roots, peak = g.queues.dealt, g.roots, g.submit.peak
    share = w.slots / max(w.slots, len(affinity.ring(s, g.queues.environments)) * g.crew.share)
    count = share * len(roots)
    if peak > tuning.STREAMING_PEAK:
        count = min(count, max(tuning.FAMILY, share * peak))
    end = min(start + round(count), bisect_left(roots, roots[start] + share * len(g.state)))
    least = w.slots if s.pool.is_busy else 1  # the others have work, and each needs an executor
    end = _best_edge(g, start, max(start + least, end), available)
    g.queues.stretches[w.id] = range(start, end)
    g.queues.dealt = end


def _split_longest(s: Cluster, w: Worker, g: Graph, longest: int) -> None:
    stretches, accepting = g.queues.stretches, s.accepting
    victim = max(
        (x for x, stretch in stretches.items() if len(stretch) <= longest),
        key=lambda x: len(stretches[x]) + (x not in accepting) * len(g.roots),
        default=None,
    )
    if victim is None:
        return
    stretch = stretches[victim]
    cut = stretch.start
    if (other := accepting.get(victim)) and not fairness.is_neglected(s, g):
        if moving.is_pointless(s, other) and g.user.share.clock >= fairness.floor(s):
            s.pool.held_back = True
            return
        # Whatever is taken would have had to wait for the rest, but its results may have to move.
        middle = len(stretch) // 2
        slack = middle * 2 // 3 if g.profile.bulky else 0  # an uneven split is mended by the next
        cut = _best_edge(g, stretch.start, stretch[middle], stretch[-1], slack)
        queued = (cut - stretch.start) * estimate(g, g.roots[cut]) + other.load.micros
        wait = queued / other.slots + (s.now - other.progress_at) * 1e6
        if not windows.has_idle_slot(s, w):
            wait -= (windows.window(s, w) + w.load.micros) / w.slots
        if cut and g.roots[cut] - g.roots[cut - 1] == 1:  # this parts a family
            each = moving.micros_to_move(s, g.profile.root_bytes)
            each += min(estimate(g, g.roots[cut]), tuning.PARTING_MICROS)
            wait -= g.profile.bulky * min(stretch.stop - cut, tuning.FAMILY // 2) * each
        if wait < 0:
            s.pool.held_back = True
            return
    s.counters["stretches split"] += 1
    stretches[w.id] = range(cut, stretch.stop)
    if cut > stretch.start:
        stretches[victim] = range(stretch.start, cut)
    else:
        del stretches[victim]


def _best_edge(g: Graph, start: int, end: int, limit: int, slack: int = 0) -> int:
    """Move the end of a stretch a little, to where it cuts the graph least.

    The more tasks lie between two roots, the larger is the subtree that ends there.
    """
    slack = max(slack, (end - start) // 8, min((end - start) // 2, tuning.FAMILY // 2))
    low, high = end - slack, min(end + slack, limit, len(g.roots) - 1)
    if end >= limit or low >= high:
        return min(end, limit)
    roots = view(g.roots)
    gaps = roots[low : high + 1] - roots[low - 1 : high]
    best = (gaps == gaps.max()).nonzero()[0] + low
    return int(best[abs(best - end).argmin()])


def _room(s: Cluster) -> int:
    return int(tuning.AHEAD_MEMORY_SHARE * s.memory_limit)


def _plenty(s: Cluster, g: Graph, room: int) -> int:
    queued = tuning.UNITS_PER_WINDOW * s.pool.unit_micros // max(1000, g.profile.per_seed)
    per_slot = max(tuning.ROOT_BYTES_PER_SLOT, (12 + queued) * g.profile.root_bytes)
    return min(per_slot * s.slots, room, g.user.memory_cap // 2 or 1 << 62)


def _deal_from_the_front(s: Cluster, w: Worker, g: Graph, available: int) -> None:
    """Much is held, so long stretches are set aside, and only the lowest roots are given out.

    Loaders can outrun the tasks that consume their data. But a graph that must hold everything,
    such as a transpose, has to go on loading. The two differ in whether the oldest active task
    keeps up with the roots. If it does not, but little is held beyond it, it is only a straggler.
    """
    queues, state = g.queues, g.state
    for x, stretch in list(queues.stretches.items()):
        if x > 0 and (x not in s.accepting or len(stretch) > 2 * tuning.FAMILY):
            give_up(g, x)
    lowest = max([x for x in queues.stretches if x < 0], default=0)
    front = queues.stretches[lowest] if lowest else range(queues.dealt, available)
    if not front:
        return
    oldest = queues.oldest_active
    stop = oldest + 16 * s.settings.slice_size
    while oldest < stop and state[oldest] >= DONE:
        oldest += 1
    queues.oldest_active = oldest
    fitting = _room(s) // 2 // max(1, g.profile.root_bytes)
    lead = min(tuning.FAMILY * s.slots, max(2 * s.slots, fitting))
    allowed = max(bisect_left(g.roots, oldest) + lead, queues.roots_allowed)
    if allowed <= front.start and s.now >= queues.weigh_lead_at:
        beyond = slice(oldest, g.roots[front.start])
        queues.weigh_lead_at = s.now + (beyond.stop - oldest) * 1e-7  # a small share of our time
        held = (view(state)[beyond] == DONE) & (view(g.holder)[beyond] != NO_WORKER)
        if view(g.size)[beyond][held].sum() <= _plenty(s, g, 2 * _room(s)):
            allowed = queues.roots_allowed = front.start + lead
    if allowed <= front.start and not g.setback.failures:  # or the oldest may never run
        s.counters["roots held back"] += 1
        s.pool.held_back = True
        return
    end = _best_edge(g, front.start, front.start + tuning.FAMILY, front.stop)
    queues.stretches[w.id] = range(front.start, end)
    if lowest:
        g.queues.set_aside(queues.stretches.pop(lowest)[end - front.start :])
    else:
        queues.dealt = end
