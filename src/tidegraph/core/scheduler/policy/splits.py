"""Where and when an exchange that shares the cluster is split.

One that is too large to stay on a worker is *spread*. Nearly all that a worker loads of it must
then leave by its one link, which takes far longer than the loading. So each worker gets only an
even part, and gets it early, so that the links work while the slots go on to other graphs.
``Pool.splitting`` has the graphs that are being spread, the smallest first.
"""

import math

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker


def find(s: Cluster, w: Worker) -> None:
    """By the size of this worker."""
    loading = (g for g in s.runnable.values() if g.queues.roots_taken < len(g.roots))
    spread = sorted([g for g in loading if _is_spread(w, g)], key=_size)
    s.pool.splitting = dict.fromkeys(g.id for g in spread)


def room(s: Cluster, w: Worker, g: Graph) -> int:
    """The roots that are left of its part of this exchange, and of all of them together."""
    if len(s.runnable) < 2 or not _is_spread(w, g):
        return len(g.roots)
    even, each = tuning.SPLITS_OVER_MEAN * w.slots / s.slots, g.profile.root_bytes
    own = max(tuning.SPLIT_BYTES / each, tuning.OWN * even * len(g.roots)) - g.queues.loaded.get(w.id, 0)
    if own <= 0:
        return 0
    left = sum(
        x.profile.root_bytes * (even * len(x.roots) - x.queues.loaded.get(w.id, 0))
        for x in s.graphs.values()
        if x.barriers and _is_spread(w, x) and x.has_work
    )
    return max(0, math.ceil(min(own, left / each)))


def allowed(s: Cluster, w: Worker, g: Graph) -> int:
    """The roots for its next block. The others may never come for their parts."""
    is_anothers = tuning.LOC and g.barriers and g.queues.loaded and w.id not in g.queues.loaded
    if not (is_anothers and len(s.runnable) > 1 and can_stay_local(w, g)) and (roots := room(s, w, g)):
        return roots
    is_overdue = s.now >= s.pool.idle_since + tuning.SPLIT_PATIENCE_SECONDS
    g.crew.is_uneven |= is_overdue and w.id in s.pool.idle
    s.pool.held_back |= not g.crew.is_uneven
    return (room(s, w, g) or w.slots) * g.crew.is_uneven


def can_stay_local(w: Worker, g: Graph) -> bool:
    """Whether a graph with an exchange is quick enough to be left to the one worker that has it."""
    is_brief = g.crew.seconds_left < tuning.CUT_WORTHY_SECONDS * w.slots
    return g.profile.bulky and is_brief and not _is_spread(w, g)


def _is_spread(w: Worker, g: Graph) -> bool:
    return bool(g.barriers) and _size(g) > tuning.LOCAL_SHARE * w.memory_limit


def _size(g: Graph) -> int:
    return len(g.roots) * g.profile.root_bytes
