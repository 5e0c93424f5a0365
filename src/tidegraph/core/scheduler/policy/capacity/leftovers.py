"""What is kept only for a retry gives way, if it can be made again. See ``safety.suspending``."""

from typing import Final

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.safety import commands
from tidegraph.protocol.jobs import MakeRoom

_MEMORY_SHARE: Final = 0.1  # of the cluster's, that it may take while others have to spill


def make_way(s: Cluster, graphs: list[Graph]) -> bool:
    """A worker is full, or these graphs' user is over their cap. False if this frees nothing."""
    for g in graphs:
        if g.submit.separate and g.tally.held_bytes:
            s.tell_client(g.client, MakeRoom(g.id))
    users = {g.user for g in graphs}
    freed = [
        commands.free_room(s, g)
        for g in s.awake.values()
        if g.setback.is_suspended and g.failure is None  # even while its last runs finish
        if any(x.user in users for x in (g, *g.lending.sources.values()))
    ]
    return any(freed)


def tick(s: Cluster) -> None:
    kept = commands.suspended(s)
    is_much = sum([g.tally.held_bytes for g in kept]) > _MEMORY_SHARE * s.memory_limit
    if kept and is_much and any(w.spilled and w.load.runs for w in s.workers.values()):
        any(commands.free_room(s, g) for g in sorted(kept, key=lambda g: -g.tally.held_bytes))
