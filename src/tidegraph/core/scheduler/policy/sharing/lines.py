"""Keeping the choice small while users have a backlog of graphs.

Serving a worker ranks every runnable graph. So once those are many, each user keeps only the first
few, and the others stand *in line*. A graph that has runs, or that only some workers could serve,
is never put there.

A user has two lines. Graphs that have yet to use their head start are in the order that they came,
so that small ones end before more begin. The others are in the fair order.

The first few may all be held back for reasons of their own. So more are offered while workers idle.
"""

from bisect import insort

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.plan import Line, Place


def reconsider(s: Cluster) -> list[Graph]:
    """Put the last graphs in line. Gives those that have left it, which are to be offered."""
    pool, breadth = s.pool, s.settings.breadth
    if not pool.has_seats or not (pool.in_line or len(s.runnable) > breadth):
        return []
    idle: dict[Line, list[Place]] = {line: [] for line in pool.lines}
    for g in s.runnable.values():
        pool.leave_line(g.id)
        if _may_wait(g):
            place = _place(s, g)
            idle.setdefault(place[0], []).append(place)
    called = []
    for line, places in idle.items():
        most = max(min(breadth, tuning.OFFERS), breadth // tuning.OFFERS // len(idle))
        most <<= 0 if _is_capped(s, line) else pool.widening
        places = sorted(places + pool.lines.get(line, [])[:most])
        called += [s.graphs[place[-1]] for place in places[:most] if place[-1] in pool.in_line]
        for place in places[most:]:
            if waiting := s.runnable.pop(place[-1], None):
                insort(pool.lines.setdefault(line, []), place)
                pool.in_line[waiting.id] = place
                if not waiting.loads:
                    s.working.pop(waiting.id, None)
    for g in called:
        pool.leave_line(g.id)
        s.working[g.id], g.crew.share = g, -1.0  # so that it joins the lineup at once
    return called


def after_dispatch(s: Cluster, has_assigned: bool) -> None:
    pool = s.pool
    if not (pool.idle and s.runnable):
        pool.widening = 0
    if not (pool.in_line and pool.idle):
        return
    if has_assigned or not s.runnable:
        s.budget, pool.widened_at = 0, s.now  # so the next few are offered at once
    elif s.budget > 0 and not all(_is_capped(s, line) for line in pool.lines):
        pool.held_back = True
        if s.now >= max(pool.idle_since, pool.widened_at) + tuning.WIDENING_SECONDS:
            pool.widening, pool.widened_at = pool.widening + 1, s.now


def tick(s: Cluster) -> None:
    """All but the dormant are ranked anew, and a tick's policies see them meanwhile."""
    for g in s.awake.values() if s.pool.in_line else ():
        if g.id in s.pool.in_line:
            s.pool.leave_line(g.id)
            s.runnable[g.id] = g


def _is_capped(s: Cluster, line: Line) -> bool:
    user = s.users[line[0]]
    return 0 < user.slot_cap <= user.slots


def _may_wait(g: Graph) -> bool:
    is_particular = g.needs or g.pin or g.queues.oversized
    return not (is_particular or any(load.runs for load in g.loads.values()))


def _place(s: Cluster, g: Graph) -> Place:
    is_old = g.tally.work > tuning.HEAD_START_MICROS * s.slots
    fair = (not g.share.starved, g.share.clock) if is_old else (True, 0.0)
    return (g.user.name, is_old), -g.submit.priority, *fair, g.number, g.id
