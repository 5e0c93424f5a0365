"""Where an exchange that shares the cluster is split.

One that is too large to stay on a worker is *spread*. Nearly all that a worker loads of it must
then leave by its one link, which takes far longer than the loading. So each worker gets only an
even part.
"""

import math

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.policy.placement import affinity


def loosen(s: Cluster) -> None:
    """Parts grow while the workers that have room do not come for theirs, and then shrink again."""
    for g in s.runnable.values():
        if g.barriers and g.profile.root_bytes and g.queues.roots_taken < len(g.roots):
            is_stalled = s.now > g.queues.rooted_at + tuning.SPLIT_STALL_SECONDS
            if is_stalled and _are_comers_full(s, g, g.crew.slack):
                g.crew.slack, g.queues.rooted_at = min(2 * g.crew.slack, s.slots), s.now
            elif g.crew.slack > 1 and not _are_comers_full(s, g, g.crew.slack // 2):
                g.crew.slack //= 2


def _are_comers_full(s: Cluster, g: Graph, slack: int) -> bool:
    """Otherwise it waits for its turn, or for the scheduler, and larger parts would not help."""
    since = s.heard_at - tuning.SPLIT_STALL_SECONDS
    comers = [w for w in s.accepting.values() if w.progress_at > since or w.id in s.pool.idle]
    comers = [w for w in comers if w.environment in g.queues.environments]
    return bool(comers) and not any(_room(s, w, g, slack) for w in comers)


def room(s: Cluster, w: Worker, g: Graph) -> int:
    """The roots that are left of its part of this exchange, and of all of them together."""
    return _room(s, w, g, g.crew.slack)


def _room(s: Cluster, w: Worker, g: Graph, slack: int) -> int:
    if len(s.runnable) < 2 or not g.barriers or g.pin or g.needs:
        return len(g.roots)
    if not _is_spread(w, g):
        return 0 if _is_left_to_another(w, g) else len(g.roots)
    slots = len(affinity.ring(s, g.queues.environments))
    even, each = slack * w.slots / max(1, slots), g.profile.root_bytes
    own = max(tuning.SPLIT_BYTES, tuning.SPLITS_OVER_MEAN * even * _size(g)) - _loaded(w, g)
    if own <= 0:
        return 0
    left = sum(
        tuning.ALL_SPLITS_OVER_MEAN * even * _size(x) - _loaded(w, x)
        for x in s.working.values()
        if x.barriers and _is_spread(w, x) and x.has_work
    )
    return max(0, math.ceil(min(own, left) / each))


def allowed(s: Cluster, w: Worker, g: Graph, is_guest: bool) -> int:
    """The roots for its next block."""
    is_needy = is_guest or g.user.share.starved or g.user.share.waiting
    return room(s, w, g) or w.slots * (is_needy or _may_be_uneven(s, w, g))


def _is_left_to_another(w: Worker, g: Graph) -> bool:
    """If two shared it, half of the exchange would pass through the one link between them."""
    loaded = g.queues.loaded
    if g.crew.is_uneven or not 0 < len(loaded) <= tuning.FAMILY or _size(g) < tuning.SPLIT_BYTES:
        return False
    owner = max(loaded, key=loaded.__getitem__)
    return owner != w.id and owner in g.crew.members and can_stay_local(w, g)


def _may_be_uneven(s: Cluster, w: Worker, g: Graph) -> bool:
    if w.id in s.pool.idle:
        g.crew.refused_at = min(g.crew.refused_at, s.now)
        since = max(g.crew.refused_at, s.pool.idle_since)
        g.crew.is_uneven |= s.heard_at >= since + tuning.SPLIT_PATIENCE_SECONDS
    s.pool.held_back |= not g.crew.is_uneven
    return g.crew.is_uneven


def can_stay_local(w: Worker, g: Graph) -> bool:
    """Whether a graph with an exchange is quick enough to be left to the one worker that has it."""
    is_brief = g.crew.seconds_left < tuning.CUT_WORTHY_SECONDS * w.slots
    return g.profile.bulky and is_brief and not _is_spread(w, g)


def is_being_spread(w: Worker, g: Graph) -> bool:
    return _is_spread(w, g) and g.queues.roots_taken < len(g.roots)


def _is_spread(w: Worker, g: Graph) -> bool:
    return bool(g.barriers) and _size(g) > tuning.LOCAL_SHARE * w.memory_limit


def _size(g: Graph) -> int:
    return len(g.roots) * g.profile.root_bytes


def _loaded(w: Worker, g: Graph) -> int:
    return g.queues.loaded.get(w.id, 0) * g.profile.root_bytes
