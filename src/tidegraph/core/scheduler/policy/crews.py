"""Which graph a worker serves next: fairness and placement as one decision.

A graph's *crew* is the workers that have a part of it. Each one that joins cuts the graph once
more, so that values have to move, and must start an executor. So a worker serves its own graphs in
fair order, and another graph comes before those only if it has fallen behind by a *toll*. That is
nothing for a graph's first worker, and grows with its crew over what it is *due*. A graph that gets
its share therefore stays where it is, and one that does not gains workers until it does.

A worker that would otherwise idle joins whatever it can, so a lone graph fills the cluster.
"""

import os
from collections import Counter

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.policy import fairness, load_control

E = lambda k, d: float(os.environ.get(k, d))
SIZE, SHORT, TOLL, OWED = E("SIZE", 1), E("SHORT", 1), E("TOLL", 0.5), E("OWED", 0)
TINY, UNPAID = E("TINY", 0), E("UNPAID", 0)


def measure(s: Cluster) -> None:
    """Work out each runnable graph's due, if that has not just been done."""
    graphs = s.runnable.values()
    if s.now < s.pool.measured_at + tuning.BALANCE_SECONDS and all(g.crew.share for g in graphs):
        return
    s.pool.measured_at = s.now
    counts = Counter(g.user for g in graphs)
    weights = sum([user.weight for user in counts])
    for g in graphs:
        tally = g.tally
        g.crew.share = g.user.weight / weights / counts[g.user]
        g.crew.seconds_left = (len(g.state) - tally.done) * tally.work / max(1, tally.done) / 1e6
    total = sum([g.crew.seconds_left for g in graphs]) or 1.0
    for g in graphs:
        g.crew.by_size = SIZE * len(s.accepting) * g.crew.seconds_left / total


def in_order(s: Cluster, w: Worker) -> list[tuple[Graph, bool]]:
    """The graphs to try for this worker, and whether it may take from others' parts of each."""
    measure(s)
    if len(s.runnable) < 2:
        return [(g, True) for g in s.runnable.values()]
    own = {g: fairness.rank(g) for g in s.runnable.values() if _has_part(w, g)}
    ranks, last = dict(own), {}
    users, idle = {g.user for g in own}, w.id in s.pool.idle
    machines, unit = len(s.accepting), TOLL * tuning.HEAD_START_MICROS * s.slots
    for g in s.runnable.values():
        if g in own:
            continue
        crew = g.crew
        others = len(crew.workers) - (w.id in crew.workers)
        due = crew.share * machines
        toll = 0.0 if others + 1 <= crew.by_size else unit * others / max(1.0, due)
        rank = fairness.rank(g, 0.0 if g.user in users else toll, toll)
        backlog = crew.seconds_left / (others + 1) / w.slots
        paid = rank[:2] <= (True, s.pool.share.front)
        short = others and backlog < SHORT and (others + 1 > OWED * due or backlog < TINY)
        if g.profile.bulky and (short or (UNPAID and not paid)):
            if idle:
                last[g] = -backlog
        elif idle or rank[:2] <= (True, s.pool.share.front):
            ranks[g] = rank
    graphs = sorted(ranks, key=ranks.__getitem__) + sorted(last, key=last.__getitem__)
    if s.pool.queued:
        graphs = load_control.reorder(s, graphs)
    return [(g, g not in own) for g in graphs] + [(g, True) for g in own if idle]


def _has_part(w: Worker, g: Graph) -> bool:
    """Whether there is work for it that is nobody else's. If it has none left, it leaves the crew."""
    queues, me = g.queues, w.id
    if me in queues.homes or me in queues.stretches or me in queues.following:
        return True
    if me not in g.crew.workers:
        return False
    if queues.shared or queues.needy or queues.oversized or queues.dealt < len(g.roots):
        return True
    if not g.loads[me].runs:
        g.crew.workers.discard(me)
    return False
