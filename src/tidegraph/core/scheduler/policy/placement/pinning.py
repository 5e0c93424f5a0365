"""Keeping a *pinned* graph to the workers that have what all of its tasks need.

Every policy knows already how to keep a graph to some environments. So those workers are given
environments of their own, with the same libraries as before, and the graph then runs there like any
other. They are told apart only by the resources that graphs have been pinned by, so that there are
few environments even if each worker has a resource that no other has.
"""

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.policy.placement import affinity
from tidegraph.core.scheduler.policy.sharing import resources
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import PINNED_TASKS
from tidegraph.protocol.resources import covers


def environments(s: Cluster, g: Graph) -> list[int]:
    """Those of the workers that accept work, and have what the whole graph needs."""
    if g.pin and g.queues.versions is None and not _is_worth_pinning(s, g):
        commands.spread_need(s, g)
        g.queues.shared = resources.queue(s, g, sorted(g.queues.shared))
    if not g.pin:
        return s.pool.environments
    if (need := tuple(g.pin.items())) not in s.pool.suited:
        suited = [w for w in s.pool.members if covers(w.resources, g.pin)]
        if sum([_tell_apart(s, w, {x: w.resources.get(x, 0.0) for x in g.pin}) for w in suited]):
            affinity.make_rings(s)
            s.unblocked[g.id] = g
        s.pool.suited[need] = list(dict.fromkeys(w.environment for w in suited))
    return s.pool.suited[need]


def _is_worth_pinning(s: Cluster, g: Graph) -> bool:
    """Asked until it has a worker. The need must only say where tasks run, not how many at once."""
    offers = s.pool.having.get(next(iter(g.pin)), {}).values()
    suited = (w for w in offers if covers(w.resources, g.pin))
    return len(g.state) >= PINNED_TASKS and all(covers(w.resources, g.pin, w.slots) for w in suited)


def _tell_apart(s: Cluster, w: Worker, amounts: dict[str, float]) -> bool:
    """Whether it has had to move. All in its new environment have as much of these as it has."""
    kinds, before = s.pool.kinds, w.environment
    original, known = kinds.get(before, (before, {}))
    kind = original, known | amounts
    if kind == (original, known):
        return False
    commands.set_environment(s, w, next((x for x in kinds if kinds[x] == kind), None))
    kinds[w.environment] = kind
    for g in s.graphs.values():
        if before in g.queues.environments and w.environment not in g.queues.environments:
            g.queues.environments += (w.environment,)
        for index, apart in g.queues.apart.items():
            if before in apart and w.environment not in apart:
                g.queues.apart[index] += (w.environment,)
    return True


def is_alone_with_its_work(s: Cluster, w: Worker) -> bool:
    """Whether no idle worker could take any of its queue, so that asking for that is no use."""
    idle = {other.environment for other in s.pool.idle.values()}
    own = (g for g in s.awake.values() if (load := g.loads.get(w.id)) and load.runs)
    return all(g.pin and idle.isdisjoint(g.queues.environments) for g in own)
