"""Not waiting for workers that are new to the cluster, or to a graph.

A worker's first task of each kind may spend seconds on imports, or on compiling a kernel. That is
worth it while there is work for all. Once *veterans* are idle, they would be done sooner, and the
end of an exchange or of a graph should not wait for a *newcomer*.
"""

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker


def has_just_joined(s: Cluster, g: Graph, w: Worker) -> bool:
    """Lately, and after the graph began. Unless all have: then there is nobody to prefer."""
    since = max(g.submitted_at, s.now - tuning.NEWCOMER_SECONDS)
    return w.joined_at > since >= next(iter(s.workers.values())).joined_at


def is_veteran(s: Cluster, g: Graph, w: Worker) -> bool:
    """Time alone makes none: a worker whose runs were all taken from it is still cold."""
    return w.finished > 0 and w.id in g.queues.served and not has_just_joined(s, g, w)


def idle_veterans(s: Cluster, g: Graph) -> int:
    """How many could start one of the graph's tasks now."""
    if g.queues.oversized or g.needs:
        return 0
    # One that has just handed tasks back is idle for want of memory.
    rested = s.now - tuning.STAND_ASIDE_SECONDS
    return sum(w.returned_at < rested and is_veteran(s, g, w) for w in s.pool.idle.values())
