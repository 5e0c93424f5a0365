"""Running the graphs that hold most values one after another, while workers keep dying.

Each death costs the scheduler and the workers a share of all the values that are held. If many
graphs grow side by side, replacing copies comes to take all their time, like a thrashing machine.
So such graphs pool their turns, and the one with least left to do takes them. Each then ends no
later than it would have by sharing, and the others hold little meanwhile. This is the Fair Sojourn
Protocol. Every other graph keeps its share.
"""

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph


def reconsider(s: Cluster) -> None:
    """Once a tick."""
    since = s.now - tuning.MEMORY_SECONDS
    deaths = sum([death.time > since for death in s.deaths.values()])
    large = [g for g in s.awake.values() if g.has_work and _is_large(s, g)]
    share = deaths / max(1, len(s.workers)) * tuning.THRASHING_SECONDS / tuning.MEMORY_SECONDS
    thrashing = share * sum([g.cuts.frontier for g in large]) >= s.settings.large_frontier
    # Once they queue they hold less, which must not end the queue.
    if not (thrashing or (deaths and s.pool.queued)):
        large = []
    large.sort(key=lambda g: len(g.state) - g.tally.done)
    s.pool.queued = dict.fromkeys(g.id for g in large) if len(large) > 1 else {}
    s.counters["ticks with large graphs queued"] += bool(s.pool.queued)


def _is_large(s: Cluster, g: Graph) -> bool:
    return g.cuts.frontier >= s.settings.large_frontier or g.id in s.pool.queued


def reorder(s: Cluster, graphs: list[Graph]) -> list[Graph]:
    """Give the places of the queued graphs among these to the same graphs, in the queue's order.

    A user who has had nothing for some seconds still gets a block, and so is never starved.
    """
    queued, since = s.pool.queued, s.now - tuning.STARVED_SECONDS / 2
    offered = {g.id: g for g in graphs}
    turns = [offered[graph] for graph in queued if graph in offered]
    turns.sort(key=lambda g: g.share.served_at > since)
    return [turns.pop(0) if g.id in queued else g for g in graphs]
