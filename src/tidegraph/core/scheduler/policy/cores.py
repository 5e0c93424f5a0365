"""Tasks that take several of a worker's slots.

They queue for slots as for any resource, so a worker has no more of them than it could run at once.
Everywhere else a run counts as one slot. This gives the *rest*, to those who must not overlook it.
"""

from collections import Counter
from collections.abc import Iterable

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import User, Worker
from tidegraph.core.scheduler.model.results import Results
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED, READY
from tidegraph.core.scheduler.policy import reserving, resources, suiting
from tidegraph.protocol.control import Running
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.resources import cores_in, covers


def of(g: Graph, task: int) -> int:
    return cores_in(g.submit.needs[g.needs[task]]) if task in g.needs else 1


def _rest(g: Graph, worker: int) -> int:
    given = g.queues.equipped.get(worker, ())
    runs = [x for x in given if g.holder[x] == worker and AHEAD <= g.state[x] <= ASSIGNED]
    return sum([of(g, task) - 1 for task in runs])


def rest_on(s: Cluster, w: Worker) -> int:
    if w.id not in s.pool.widened:
        return 0
    return sum([_rest(g, w.id) for g in s.graphs.values() if g.needs])


def rest_of(s: Cluster, user: User) -> int:
    own = [g for g in s.graphs.values() if g.needs and g.user is user] if s.pool.widened else []
    return sum([_rest(g, worker) for g in own for worker in g.queues.equipped])


def by_user(running: list[tuple[Worker, Graph, Running]]) -> Counter[User]:
    return Counter(g.user for _, g, run in running for _ in range(of(g, run.task)))


def allows(s: Cluster, w: Worker, g: Graph, task: int, block: Iterable[int]) -> bool:
    """Not beyond its user's cap, nor to wait for slots here while another worker has enough."""
    if (count := of(g, task)) == 1:
        return True
    wanted = count + sum([of(g, other) for other in block])
    if 0 < g.user.slot_cap < g.user.slots + rest_of(s, g.user) + wanted:
        s.pool.held_back = True
        return False
    for other in s.pool.idle.values() if _unused(s, w) < wanted else ():
        if other is not w and _unused(s, other) >= count and _could_take(s, other, g, task):
            s.touched[other.id], s.pool.held_back = other, True
            return False
    s.pool.widened.add(w.id)
    return True


def _unused(s: Cluster, w: Worker) -> int:
    return w.slots - w.load.runs + w.load.ahead - rest_on(s, w)


def _could_take(s: Cluster, w: Worker, g: Graph, task: int) -> bool:
    index = g.needs[task]
    is_equipped = covers(resources.spare(s, w), g.submit.needs[index])
    return is_equipped and suiting.could_run(w, g, task) and reserving.allows(s, w, g, index)


def bill(g: Graph, results: Results) -> None:
    pairs = zip(results.tasks, results.micros, strict=True)
    micros = sum([(of(g, task) - 1) * took for task, took in pairs])
    g.user.share.clock += micros / g.user.weight
    g.share.clock += micros


def tick(s: Cluster) -> None:
    """Forget the workers that have no such task now, and fail tasks that are over a cap."""
    s.pool.widened = {x for x in s.pool.widened if x in s.workers and rest_on(s, s.workers[x])}
    for g in s.graphs.values():
        for index, heap in g.queues.needy.items():
            if 0 < g.user.slot_cap < cores_in(g.submit.needs[index]):
                for task in [task for task in heap if g.state[task] == READY]:
                    s.fail(g, Ending.TOO_MANY_CORES, task, amount=g.user.slot_cap)
