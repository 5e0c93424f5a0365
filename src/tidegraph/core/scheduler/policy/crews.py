"""Which graph a worker serves next: fairness and placement as one decision.

A graph's *crew* is the workers that have a part of it. Each one that joins cuts the graph once
more, so that values have to move, and may have to start an executor. So a worker serves its own
graphs in fair order, and another comes before those only if it has fallen behind by a *toll*. That
is nothing for a graph's first worker, and grows with its crew over the machines that it is due. A
graph that gets its share therefore stays where it is, and one that does not gains workers.

A worker that would otherwise idle joins whatever it can, so a lone graph fills the cluster.
"""

from collections import Counter

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.policy import fairness, load_control, stretches


def tick(s: Cluster) -> None:
    """Find the workers that have filled up while most others have room."""
    workers = s.accepting.values()
    usual = sum([w.memory for w in workers]) / max(1, s.memory_limit)
    most = max(tuning.CROWDED_SHARE, 2 * usual)
    s.pool.crowded = {w.id for w in workers if w.memory > most * w.memory_limit}
    for g in s.graphs.values():
        g.crew.workers.intersection_update(s.accepting)
        for worker in sorted(s.pool.crowded & g.crew.workers):
            if stretches.is_crowding(s, s.workers[worker], g):
                stretches.give_up(g, worker)


def in_order(s: Cluster, w: Worker) -> list[tuple[Graph, bool]]:
    """The graphs to try for this worker, and whether it may take from others' parts of each."""
    _find_shares(s)
    if len(s.runnable) < 2:
        return [(g, True) for g in s.runnable.values()]
    own = {g: fairness.rank(g) for g in s.runnable.values() if _has_part(w, g)}
    ranks, last_resorts = dict(own), {}
    users, idle = {g.user for g in own}, w.id in s.pool.idle
    for g in s.runnable.values():
        if g in own:
            continue
        crew = len(g.crew.workers) - (w.id in g.crew.workers)
        due = max(1.0, g.crew.share * len(s.accepting))
        backlog = g.crew.seconds_left / (crew + 1) / w.slots
        # The fraction of a machine that a graph is still due is not worth a cut near its end.
        ending = g.profile.bulky and crew + 1 > due and backlog < tuning.CUT_WORTHY_SECONDS
        if ending or stretches.is_crowding(s, w, g):
            last_resorts[g] = -backlog
            continue
        # No clock lags by more than the head start, so every toll must stay below that.
        toll = tuning.HEAD_START_MICROS * s.slots * crew / (crew + due)
        rank = fairness.rank(g, 0.0 if g.user in users else toll, toll)
        # A worker that is only adding to its queue can wait for work of its own.
        if idle or rank[:2] <= (True, s.pool.share.front):
            ranks[g] = rank
    graphs = sorted(ranks, key=ranks.__getitem__)
    if idle:
        graphs += sorted(last_resorts, key=last_resorts.__getitem__)
    if s.pool.queued:
        graphs = load_control.reorder(s, graphs)
    return [(g, g not in own) for g in graphs] + [(g, True) for g in own if idle]


def _find_shares(s: Cluster) -> None:
    """Among the graphs that have work now. Once in a while is enough, but for a newcomer."""
    graphs = s.runnable.values()
    if s.now < s.pool.shared_at + tuning.BALANCE_SECONDS and all(g.crew.share for g in graphs):
        return
    s.pool.shared_at = s.now
    counts = Counter(g.user for g in graphs)
    weights = sum([user.weight for user in counts])
    for g in graphs:
        g.crew.share = g.user.weight / weights / counts[g.user]
        done = max(1, g.tally.done)
        g.crew.seconds_left = (len(g.state) - done) * g.tally.work / done / 1e6


def _has_part(w: Worker, g: Graph) -> bool:
    """Whether it has work that is nobody else's. Once it has not even a run, it leaves the crew."""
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
