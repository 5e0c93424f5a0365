"""Which worker has first refusal of a ready task.

The client's plan gives each task a *place*, such that neighbours share data (``graph.order.plan``).
The workers' slots form a ring that divides those places evenly, so when one comes or goes, the
others' edges move a little. A task goes where the plan says, unless its inputs are all on one
worker, or moving them would take a good part of its time, or they are large and that worker is
busy with other graphs. Merges go to the holders of their splits, if those are few.
"""

from array import array
from heapq import heappush

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.tasks import DONE, READY
from tidegraph.core.scheduler.policy.placement import merges, retention
from tidegraph.core.scheduler.policy.placement.profile import estimate
from tidegraph.core.scheduler.policy.sharing import resources
from tidegraph.core.scheduler.safety import commands
from tidegraph.protocol.names import NO_WORKER, PLACES


def make_rings(s: Cluster) -> None:
    pool = s.pool
    pool.members = sorted(s.accepting.values(), key=lambda w: (w.peer.host, w.id))
    pool.positions = {w.id: position for position, w in enumerate(pool.members)}
    pool.equipped = [w for w in pool.members if w.resources]
    pool.suited, pool.having = {}, {}
    for w in pool.equipped:
        for name in w.resources:
            pool.having.setdefault(name, {})[w.id] = w
    numbers = {
        host: n for n, host in enumerate(dict.fromkeys(w.peer.host for w in pool.members), 1)
    }
    pool.hosts = array("i", [0]) * (len(s.leaving) + 1)
    for w in pool.members:
        pool.hosts[w.id] = numbers[w.peer.host]
    pool.environments, pool.rings = list(dict.fromkeys(w.environment for w in pool.members)), {}


def ring(s: Cluster, environments: tuple[int, ...]) -> list[int]:
    """The worker of each slot that has one of these."""
    if environments not in s.pool.rings:
        workers = (w for w in s.pool.members if w.environment in environments)
        s.pool.rings[environments] = [w.id for w in workers for _ in range(w.slots)]
    return s.pool.rings[environments]


def planned(s: Cluster, g: Graph, task: int) -> int:
    """A graph that is narrower than the ring has a part of it, and another graph another."""
    slots = ring(s, g.queues.environments)
    if not (slots and g.submit.width > 0):
        return NO_WORKER
    start = g.id * 40_503 if g.submit.width < len(slots) else 0
    return slots[(start + g.place[task] * min(g.submit.width, len(slots)) // PLACES) % len(slots)]


def inputs_to_weigh(s: Cluster, g: Graph, task: int) -> list[tuple[Graph, int]]:
    """A bounded sample. A source that is still arriving has no columns to read."""
    inputs = [(g, x) for x in g.inputs_of(task)[-s.settings.wide :]]
    if g.lending.imports:
        imported = g.imported_inputs(task)[-s.settings.wide :]
        inputs += [(source, x) for source, x in imported if source.running]
    return inputs


def home(s: Cluster, g: Graph, task: int, maker: int = NO_WORKER) -> int:
    """``maker`` will have whichever inputs do not exist yet."""
    if g.barriers and (holder := merges.home(s, g, task)):
        return holder
    weights: dict[int, float] = {}
    hot: list[tuple[Graph, int]] = []
    for owner, x in inputs_to_weigh(s, g, task):
        if worker := owner.holder[x] if owner.state[x] == DONE else maker:
            if owner.reader_start[x + 1] - owner.reader_start[x] >= tuning.HOT_READERS:
                hot.append((owner, x))
            else:
                weights[worker] = weights.get(worker, 0) + owner.size[x] + tuning.VALUE_BYTES
    if len(weights) == 1 and not hot:
        return next(iter(weights))
    if not weights and hot and (partner := _partners_holder(g, task, *hot[0])):
        return partner
    crew = g.crew.members
    worker = planned(s, g, task) if len(weights) != 1 else NO_WORKER
    if worker and (worker in crew or worker in s.pool.idle or not g.profile.bulky):
        bonus = tuning.PLAN_BONUS * tuning.NETWORK_RATE * estimate(g, task)
        weights[worker] = weights.get(worker, 0) + bonus
    for owner, x in hot:  # one copy serves all its readers on a worker, so each bears only a part
        worker, sharers = owner.holder[x] or maker, owner.needed[x] / max(1, len(crew))
        weights[worker] = weights.get(worker, 0) + owner.size[x] / max(1, sharers)
    return max(weights, key=weights.__getitem__, default=NO_WORKER)


def _partners_holder(g: Graph, task: int, owner: Graph, hot: int) -> int:
    """For a task that reads only hot values: where its result will meet a value as large."""
    if g.reader_count(task) != 1:
        return NO_WORKER
    others = g.inputs_of(g.readers[g.reader_start[task]])
    if len(others) > tuning.FAMILY // 2:
        return NO_WORKER
    partner = max(others, key=lambda x: g.size[x] * (g.state[x] == DONE))
    large = g.state[partner] == DONE and 2 * g.size[partner] >= owner.size[hot]
    return g.holder[partner] if large else NO_WORKER


def queue_fresh(s: Cluster, g: Graph) -> None:
    queues, needs_memory = g.queues, g.attempts.needs_memory
    anywhere = g.profile.quick and not needs_memory
    tasks = commands.take_fresh(g, s.settings.slice_size * (16 if anywhere else 1))
    if g.barriers:
        tasks = retention.pass_barriers(s, g, tasks)
    if g.fresh:
        s.stirred[g.id] = g
    s.runnable[g.id] = g
    queues.count += len(tasks)
    if g.needs:
        tasks = resources.queue(s, g, tasks)
    if anywhere:
        for task in tasks:
            heappush(queues.shared, task)
        return
    siblings, their_home = array("i"), NO_WORKER
    for task in tasks:
        if task in needs_memory:
            queues.oversized.append(task)
            continue
        is_ready, inputs = g.state[task] == READY, g.inputs_of(task)
        is_sibling = bool(siblings) and inputs == siblings
        if is_ready and not is_sibling:
            their_home = home(s, g, task)
            siblings = inputs if _is_tied_to(g, inputs, their_home) else array("i")
        w = s.accepting.get(their_home) if is_ready else None
        if w is None or w.environment not in queues.environments:
            heappush(queues.shared, task)
        else:
            heappush(queues.homes.setdefault(w.id, []), task)
            s.touched[w.id] = w
            if g.profile.bulky and not is_sibling and _is_join(g, task, w.id):
                heappush(queues.joins.setdefault(w.id, []), task)


def _is_tied_to(g: Graph, inputs: "array[int]", worker: int) -> bool:
    """Whether the few other tasks with these inputs belong there too, beside the largest."""
    if not 0 < len(inputs) <= tuning.FAMILY or g.barriers or g.lending.imports:
        return False
    x = max(inputs, key=g.size.__getitem__)
    is_large = g.size[x] >= tuning.SPREAD_BYTES
    return is_large and g.holder[x] == worker and g.needed[x] <= 4 * tuning.HOT_READERS


def _is_join(g: Graph, task: int, worker: int) -> bool:
    """Whether it combines several workers' results, or makes one that many tasks read.

    Other workers are then likely to be waiting for it, however late it comes in the serial order.
    """
    inputs = g.inputs_of(task)
    if not 1 < len(inputs) <= tuning.FAMILY:
        return False
    if g.reader_count(task) >= tuning.HOT_READERS:
        return True
    return all(g.reader_count(x) == 1 for x in inputs) and any(
        g.holder[x] != worker for x in inputs
    )
