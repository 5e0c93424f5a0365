"""Tasks that take several of a worker's slots.

They queue for slots as for any resource, so a worker has no more of them than it could run at once.
Everywhere else a run counts as one slot. This gives the *rest*, to those who must not overlook it.

But no graph waits long behind those. It may then count on a worker's last free slot, or on an extra
one, as it could behind plain tasks. Under a cap, its user's other tasks stand back for it instead.
"""

from collections import Counter
from collections.abc import Iterable

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import User, Worker
from tidegraph.core.scheduler.model.results import Results
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED, READY
from tidegraph.core.scheduler.policy.sharing import extra_slots, reserving, resources, suiting
from tidegraph.core.scheduler.tuning import STARVED_SECONDS
from tidegraph.protocol.control import Running
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.resources import SLOTS, cores_in, covers


def of(g: Graph, task: int) -> int:
    return cores_in(g.submit.needs[g.needs[task]]) if task in g.needs else 1


def _rest(g: Graph, worker: int) -> int:
    given = g.queues.equipped.get(worker, ())
    runs = [x for x in given if g.holder[x] == worker and AHEAD <= g.state[x] <= ASSIGNED]
    return sum([of(g, task) - 1 for task in runs])


def rest_on(s: Cluster, w: Worker) -> int:
    if w.id not in s.pool.widened:
        return 0
    return sum([_rest(g, w.id) for g in s.awake.values() if g.needs])


def rest_of(s: Cluster, user: User) -> int:
    """With all the slots of their cancelled runs that are left to finish."""
    own = [g for g in s.awake.values() if g.needs and g.user is user] if s.pool.widened else []
    finishing = sum([x.slots for x in user.finishing.values()])
    return finishing + sum([_rest(g, worker) for g in own for worker in g.queues.equipped])


def by_user(running: list[tuple[Worker, Graph, Running]]) -> Counter[User]:
    return Counter(g.user for _, g, run in running for _ in range(of(g, run.task)))


def _has_long_waited(s: Cluster, g: Graph) -> bool:
    return s.now > g.queues.needy_since + STARVED_SECONDS


def _is_starved(s: Cluster, g: Graph) -> bool:
    return _has_long_waited(s, g) and not any(_rest(g, worker) for worker in g.queues.equipped)


def with_all_slots(w: Worker, left: dict[str, float]) -> dict[str, float]:
    return left | {SLOTS: w.resources.get(SLOTS, 0.0)}


def spare(s: Cluster, w: Worker, g: Graph) -> dict[str, float]:
    """The worker's resources that this graph may have."""
    left = resources.spare(s, w)
    is_guest = extra_slots.slots(s, w, g.user) > g.user.runs.get(w.id, 0)
    if is_guest or (left.get(SLOTS, 0) > 0 and _is_starved(s, g)):
        return with_all_slots(w, left)
    return left


def fits(s: Cluster, w: Worker, g: Graph, index: int, left: dict[str, float]) -> bool:
    """Whether what is left covers this one of its needs, and is not kept for another."""
    need = g.submit.needs[index]
    is_due = need.keys() == {SLOTS} and _is_starved(s, g)
    return covers(left, need) and (is_due or reserving.allows(s, w, g, index))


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
    return suiting.could_run(w, g, task) and fits(s, w, g, g.needs[task], spare(s, w, g))


def bill(g: Graph, results: Results) -> None:
    pairs = zip(results.tasks, results.micros, strict=True)
    micros = sum([(of(g, task) - 1) * took for task, took in pairs])
    g.user.share.clock += micros / g.user.weight
    g.share.clock += micros


def _choose_collectors(s: Cluster) -> None:
    """For each capped user, the graph that is to have the slots which come free under the cap."""
    chosen: dict[User, int] = {}
    wanting = [g for g in s.runnable.values() if 0 < g.user.slot_cap < s.slots and not g.halted]
    top = {g.user: g.submit.priority for g in sorted(wanting, key=lambda g: g.submit.priority)}
    for g in sorted(wanting, key=lambda g: g.queues.needy_since):
        if _has_long_waited(s, g) and g.submit.priority == top[g.user]:
            wide = [task for task in suiting.particular(g) if of(g, task) > 1]
            if any(_could_take(s, w, g, x) for x in wide for w in s.accepting.values()):
                chosen.setdefault(g.user, g.id)
    for user in s.users.values():
        user.share.collector = chosen.get(user, 0)


def must_stand_back(s: Cluster, g: Graph) -> bool:
    """For its user's collector. While that awaits older runs, any graph may have one besides."""
    collector, user = s.graphs.get(g.user.share.collector), g.user
    wanted = [of(collector, x) for x in suiting.particular(collector)] if collector else []
    is_collected = user.slots + rest_of(s, user) + max(wanted, default=0) <= user.slot_cap
    if collector is None or not wanted or is_collected:
        return bool(wanted)
    waited = s.now - collector.queues.needy_since - 2 * s.tick_seconds  # our news of runs is old
    runs = ((x, run) for x in g.loads for run in s.workers[x].running if run.graph == g.id)
    older = sum([g.is_running(run, x) and run.seconds > waited for x, run in runs])
    return sum([load.runs for load in g.loads.values()]) > older


def tick(s: Cluster) -> None:
    """Forget the workers that have no such task now, and fail tasks that are over a cap."""
    s.pool.widened = {x for x in s.pool.widened if x in s.workers and rest_on(s, s.workers[x])}
    _choose_collectors(s)
    for g in s.awake.values():
        if _is_starved(s, g):
            resources.wake(s, g)
        for index, heap in g.queues.needy.items():
            if 0 < g.user.slot_cap < cores_in(g.submit.needs[index]):
                for task in [task for task in heap if g.state[task] == READY]:
                    s.fail(g, Ending.TOO_MANY_CORES, task, amount=g.user.slot_cap)
