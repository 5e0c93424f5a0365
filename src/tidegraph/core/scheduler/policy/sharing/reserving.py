"""Holding back a worker's resources for a graph that has long waited for them.

Otherwise each GPU that comes free goes to a task that needs only one, and a task that needs two
never runs. A reservation lasts until its graph is given such a task. The longest waits end first.

While the worker is still busy with a run from before, a user who has no slot may use what is
spare. That can put the reservation off by the length of one task, and no more.
"""

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER, Worker
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED
from tidegraph.core.scheduler.policy.sharing import suiting
from tidegraph.core.scheduler.tuning import STARVED_SECONDS


def tick(s: Cluster) -> None:
    before, s.pool.reserved = s.pool.reserved, {}
    blockers, s.pool.blockers = s.pool.blockers, {}
    waiting = []
    for g in s.awake.values():
        if g.queues.needy and not g.halted:
            g.queues.needy_since = min(g.queues.needy_since, s.now)
            waiting.append(g)
        else:
            g.queues.needy_since = NEVER
    top = {g.user: g.submit.priority for g in sorted(waiting, key=lambda g: g.submit.priority)}
    for g in sorted(waiting, key=lambda g: g.queues.needy_since):
        long = s.now > g.queues.needy_since + STARVED_SECONDS
        capped = 0 < g.user.slot_cap <= g.user.slots
        if not long or capped or g.submit.priority < top[g.user] or g.id in s.pool.queued:
            continue
        free = [w for w in s.pool.equipped if w.id not in s.pool.reserved]
        # The same one as before, or no worker would ever come to have enough to spare.
        free.sort(key=lambda w: before.get(w.id, (0, 0))[0] != g.id)
        tasks = [task for task in suiting.particular(g) if task in g.needs]
        for w in free:
            if (task := next((x for x in tasks if suiting.could_run(w, g, x)), None)) is not None:
                s.pool.reserved[w.id] = g.id, g.needs[task]
                is_new = before.get(w.id, (0, 0))[0] != g.id
                s.pool.blockers[w.id] = _equipped_runs(s, w) if is_new else blockers[w.id]
                break


def _equipped_runs(s: Cluster, w: Worker) -> set[int]:
    """The assignments that have some of a worker's resources."""
    return {
        g.assignment[task]
        for g in s.awake.values()
        for task in g.queues.equipped.get(w.id, ())
        if g.holder[task] == w.id and AHEAD <= g.state[task] <= ASSIGNED
    }


def allows(s: Cluster, w: Worker, g: Graph, index: int) -> bool:
    """Whether a worker may take a task with this one of a graph's needs."""
    graph, own = s.pool.reserved.get(w.id, (0, 0))
    holder = s.graphs.get(graph)
    if holder is None or (holder is g and own == index):
        return True
    if (
        g.user is not holder.user
        and not g.user.runs
        and s.pool.blockers[w.id] & _equipped_runs(s, w)
    ):
        return True
    return g.submit.needs[index].keys().isdisjoint(holder.submit.needs[own])


def on_taken(s: Cluster, g: Graph) -> None:
    g.queues.needy_since = s.now
    for worker in [worker for worker, (graph, _) in s.pool.reserved.items() if graph == g.id]:
        del s.pool.reserved[worker]
        if worker in s.accepting:
            s.touched[worker] = s.accepting[worker]
