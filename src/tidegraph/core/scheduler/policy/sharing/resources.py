"""Tasks that need something which only some workers have, such as a GPU.

They wait in a queue for each distinct need. A worker is given no more of them than it could run at
once. For a graph whose tasks all need the same, see ``pinning``.
"""

from heapq import heappush

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import NO_NEED, Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED, READY
from tidegraph.protocol.resources import covers as covers
from tidegraph.protocol.resources import use as use


def queue(s: Cluster, g: Graph, tasks: list[int]) -> list[int]:
    """Queue those of these ready tasks that have needs, and give the others."""
    needy = [task for task in tasks if task in g.needs]
    for task in needy:
        heappush(g.queues.needy.setdefault(g.needs[task], []), task)
    if needy:
        wake(s, g)
    return [task for task in tasks if task not in g.needs]


def wake(s: Cluster, g: Graph) -> None:
    """Idle workers are taken to be alike, so these must be served by name."""
    having, needs = s.pool.having, map(g.submit.needs.__getitem__, g.queues.needy)
    rarest = (min(need, key=lambda name: len(having.get(name, ())), default="") for need in needs)
    for name in dict.fromkeys(rarest):
        s.touched.update(having.get(name, {}))


def spare(s: Cluster, w: Worker) -> dict[str, float]:
    """What a worker has, less what its unfinished tasks need."""
    left = dict(w.resources)
    for g in s.awake.values():
        if runs := g.queues.equipped.pop(w.id, None):
            runs = {x for x in runs if g.holder[x] == w.id and AHEAD <= g.state[x] <= ASSIGNED}
            g.queues.equipped[w.id] = runs
            for task in sorted(runs):
                use(left, g.submit.needs[g.needs[task]])
    return left


def unmet(s: Cluster, g: Graph) -> list[dict[str, float]]:
    """The needs of ready tasks that none of the graph's workers could meet."""
    if g.pin and g.tally.outputs_left:
        return [] if any(covers(w.resources, g.pin) for w in s.workers.values()) else [g.pin]
    waiting = [x for x, heap in g.queues.needy.items() if any(g.state[y] == READY for y in heap)]
    workers = s.workers.values()
    return [g.submit.needs[x] for x in waiting if not any(meets(w, g, x) for w in workers)]


def meets(w: Worker, g: Graph, index: int) -> bool:
    """Whether it has this one of a graph's needs, and the libraries that those tasks keep to."""
    is_alike = w.environment in g.queues.environments_for(index)
    return is_alike and (index == NO_NEED or covers(w.resources, g.submit.needs[index]))
