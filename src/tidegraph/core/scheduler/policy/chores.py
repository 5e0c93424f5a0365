"""What policy does for each graph once a tick.

Dormant graphs have theirs only in turn, unless the workers have changed or some are silent.
A tick's chores go on over several steps if they are many.
"""

from itertools import islice

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.policy.copies import cuts, early_copies, generations, replication
from tidegraph.core.scheduler.policy.placement import environments, retention
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import GRAPHS_PER_SLICE


def begin_round(s: Cluster) -> None:
    pool = s.pool
    graphs = [g for g in s.awake.values() if g.running and g.failure is None]
    pool.ticks, pool.restoring = pool.ticks + 1, {}
    s.working = {g.id: g for g in graphs if g.tally.outputs_left or g.deferred}
    turns = 1 + len(graphs) // GRAPHS_PER_SLICE
    pool.chores.update(
        (g.id, None)
        for number, g in enumerate(graphs, pool.ticks)
        if not (number % turns and _is_at_rest(s, g))
    )
    if pool.tended_at != s.roster or (s.silent and s.accepting):
        pool.tended_at = s.roster
        pool.chores.update(dict.fromkeys(s.dormant))
    go_on(s)


def go_on(s: Cluster) -> None:
    for name in list(islice(s.pool.chores, GRAPHS_PER_SLICE)):
        del s.pool.chores[name]
        if (g := s.graphs.get(name)) and g.failure is None:
            _tend(s, g)
            if not commands.is_at_rest(s, g):
                s.rouse(g)


def note_news(s: Cluster, g: Graph) -> None:
    """Its sources may have been published, or let go."""
    if g.tally.outputs_left:
        s.working[g.id] = g
    g.cuts.tended_at = g.cuts.handed_at = -1
    for source in g.lending.sources.values():
        source.cuts.tended_at = -1
        s.rouse(source)


def _is_at_rest(s: Cluster, g: Graph) -> bool:
    if g.cuts.tended_at != s.roster:
        return False
    if not s.accepting:  # no task can start, and no copy be made
        return True
    is_copying = s.silent or (g.copies.short and len(s.accepting) > 1) or g.cuts.tripled
    return not (g.tally.outputs_left or is_copying or g.cuts.storing)


def _tend(s: Cluster, g: Graph) -> None:
    g.cuts.tended_at = s.roster
    environments.reconsider(s, g)
    replication.top_up(s, g)
    cuts.tick(s, g)
    if g.cuts.storing or g.cuts.superseded:
        generations.reconsider(s, g)
    if g.cuts.guarding:
        early_copies.reconsider(s, g)
    if g.queues.retained:
        retention.trim(s, g)
