"""How many of an exchange's merges a worker has at a time.

A merge takes little of a slot but much of a link, so a window of them would clog the link and
leave the slots idle. They are limited by their bytes, and other graphs' windows leave them out.
``Pool.merging`` has the graphs whose latest ready tasks were merges, each with its limit.
"""

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker


def allowed(s: Cluster, w: Worker, g: Graph, task: int) -> int:
    """How many more ready tasks it may have, if this is the first of them."""
    barriers = g.barriers_read_by(task)
    directory = g.barriers[barriers[0]].directory if barriers else None
    if directory is None or not g.profile.bulky:
        s.pool.merging.pop(g.id, None)
        return len(g.state)
    splits = g.input_start[barriers[0] + 1] - g.input_start[barriers[0]]
    ample = max(tuning.MERGE_BYTES, tuning.MERGE_BYTES_PER_SPLIT * splits)
    s.pool.merging[g.id] = ample * directory.merges // max(1, sum(directory.sizes))
    return 0 if has_enough(s, w, g) else _most(s, w, g) - _queued(w, g)


def has_enough(s: Cluster, w: Worker, g: Graph) -> bool:
    """It is given more once half are done, so that they can share their reads."""
    return g.id in s.pool.merging and 2 * _queued(w, g) > _most(s, w, g)


def _most(s: Cluster, w: Worker, g: Graph) -> int:
    return max(2 * w.slots, s.pool.merging[g.id])


def _queued(w: Worker, g: Graph) -> int:
    return load.runs - load.ahead if (load := g.loads.get(w.id)) else 0
