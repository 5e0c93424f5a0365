"""Keeping the choice small while users have a backlog of graphs.

Serving a worker ranks every runnable graph. So once those are many, each user keeps only the few
that rank first, and the others stand *in line*, in the same order. A graph that has runs, or that
only some workers could serve, is never put there.

Those few may all be held back for reasons of their own. So more are offered while workers idle.
"""

from bisect import insort

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import User
from tidegraph.core.scheduler.model.plan import Place


def reconsider(s: Cluster) -> list[Graph]:
    """Put the last graphs in line. Gives those that have left it, which are to be offered."""
    pool, breadth = s.pool, s.settings.breadth
    if not pool.has_seats or not (pool.in_line or len(s.runnable) > breadth):
        return []
    idle: dict[User, list[Place]] = {user: [] for user in pool.lines}
    for g in s.runnable.values():
        s.pool.leave_line(g.user, g.id)
        if _may_wait(g):
            idle.setdefault(g.user, []).append(_place(g))
    called = []
    for user, places in idle.items():
        most = max(min(breadth, tuning.OFFERS), breadth // tuning.OFFERS // len(idle))
        most <<= 0 if 0 < user.slot_cap <= user.slots else pool.widening
        line = pool.lines.get(user, [])
        if len(places) <= most and not line:
            continue
        places = sorted(places + line[:most])
        called += [s.graphs[place[-1]] for place in places[:most] if place[-1] in pool.in_line]
        for place in places[most:]:
            if s.runnable.pop(place[-1], None):
                insort(pool.lines.setdefault(user, []), place)
                pool.in_line[place[-1]] = place
    for g in called:
        s.pool.leave_line(g.user, g.id)
    return called


def after_dispatch(s: Cluster, has_assigned: bool) -> None:
    pool = s.pool
    if not (pool.idle and s.runnable):
        pool.widening = 0
    if not (pool.in_line and pool.idle):
        return
    if has_assigned or not s.runnable:
        s.budget = 0  # so that the next few are offered at once
    elif s.budget > 0 and not all(0 < user.slot_cap <= user.slots for user in pool.lines):
        pool.held_back = True
        if s.now >= max(pool.idle_since, pool.widened_at) + tuning.BALANCE_SECONDS:
            pool.widening, pool.widened_at = pool.widening + 1, s.now


def tick(s: Cluster) -> None:
    """All but the dormant are ranked anew, and a tick's policies see them meanwhile."""
    for g in s.awake.values() if s.pool.in_line else ():
        if g.id in s.pool.in_line:
            s.pool.leave_line(g.user, g.id)
            s.runnable[g.id] = g


def _may_wait(g: Graph) -> bool:
    is_particular = g.needs or g.pin or g.queues.oversized
    return not (is_particular or any(load.runs for load in g.loads.values()))


def _place(g: Graph) -> Place:
    return -g.submit.priority, not g.share.starved, g.share.clock, g.number, g.id
