"""Doing without workers that would hold the others up.

Such a worker is *isolated*: it is given nothing new, and serves only what would be slow or unsafe
to make again. The evidence comes from ``links``, ``speeds`` and ``lateness``.
"""

from operator import mul

import numpy as np

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.policy.assigning import interrupting
from tidegraph.core.scheduler.policy.sharing import resources
from tidegraph.core.scheduler.safety import commands
from tidegraph.protocol.control import Status


def reconsider(s: Cluster) -> None:
    """Once a tick, and when a slow link has been found."""
    pool = s.pool
    active = [w for w in s.workers.values() if w.status == Status.ACTIVE]
    active += [w for w in map(s.workers.get, pool.slow_disks) if w and w.status == Status.PAUSED]
    able = [w for w in active if s.responsive[w.id] or w.id in pool.unsteady]
    unwanted, fresh = _choose(s, able), []
    for w in able:
        if w.isolated != (w.id in unwanted):
            commands.isolate(s, w, not w.isolated)
            fresh += [w] * (w.isolated and _is_sick(s, w))
    for g in s.graphs.values() if fresh else ():
        g.queues.emptied.difference_update(w.id for w in fresh)
    pool.emptying = {w.id: -1 for w in able if w.isolated and _is_sick(s, w)}
    _stop_relaying(s, [w for w in able if w.isolated])
    if fresh:
        commands.stop_fetching(s, fresh, stop_serving=remake_values(s))


def _is_sick(s: Cluster, w: Worker) -> bool:
    return w.peer.host in s.pool.slow or w.id in s.pool.unsteady or w.id in s.pool.slow_disks


def _choose(s: Cluster, able: list[Worker]) -> set[int]:
    pool = s.pool
    walled = [w for w in able if w.id in pool.reach and pool.reach[w.id].bad]
    slow = [w for w in able if w.peer.host in pool.slow]
    if walled or slow:
        # Small values cost less to move than the slots would. A new graph's may prove large.
        graphs = [g for g in s.awake.values() if g.running and g.has_work]
        if any(g.profile.typical for g in graphs):
            heaviest = max([_bytes_a_second(g) for g in graphs if g.profile.bulky], default=-1.0)
            walled *= heaviest >= 0
            slots = sum([w.slots for w in slow]) / max(1, len({w.peer.host for w in slow}))
            slow = [w for w in slow if 2 * heaviest * slots > pool.slow[w.peer.host].rate]
    failing: dict[int, Worker] = {}
    others = [[w for w in able if w.id in names] for names in (pool.unsteady, pool.slow_disks)]
    for group in walled, slow, *others:
        # If many fail, the fault is the network's, and the rest are no better off.
        if len(more := failing | {w.id: w for w in group}) <= tuning.ISOLATED_SHARE * len(able):
            failing = more
    sound = (w for w in able if failing and w.id not in failing and s.responsive[w.id])
    kinds = {(w.environment, w.memory_limit, *w.resources.items()): w for w in sound}.values()
    return {w.id for w in failing.values() if any(_can_stand_in(other, w) for other in kinds)}


def _bytes_a_second(g: Graph) -> float:
    """The most that one slot could need to move. What it imports has not been measured."""
    if g.lending.imports:
        return np.inf
    counts = list(map(abs, g.profile.returns))
    micros: int = sum(map(mul, counts, g.profile.estimates))
    return 1e6 * int(sum(map(mul, counts, g.profile.sizes))) / max(1, micros)


def _can_stand_in(other: Worker, w: Worker) -> bool:
    equipped = resources.covers(other.resources, w.resources)
    return equipped and other.environment == w.environment and other.memory_limit >= w.memory_limit


def _large_values(s: Cluster, g: Graph, workers: set[int]) -> Ints:
    """Those on these workers that could be made again."""
    holders = sorted(workers.intersection(g.loads) - g.queues.emptied)
    if not (holders and g.profile.bulky and commands.may_write_off(g)) or g.halted:
        return np.zeros(0, int)
    # Only once, so that a link that comes and goes costs no more than a death.
    g.queues.emptied.update(x for x in holders if not g.loads[x].runs)
    tasks = (view(g.state) == DONE).nonzero()[0]
    tasks = tasks[np.isin(view(g.holder).take(tasks), holders)]
    tasks = tasks[view(g.size).take(tasks) >= tuning.BULKY_BYTES]
    return np.array([x for x in tasks.tolist() if interrupting.may_speculate(g, x)], int)


def _stop_relaying(s: Cluster, isolated: list[Worker]) -> None:
    """Give up their large values, if the rest can make those sooner than the relay passes them."""
    reaches = ((w.id, s.pool.reach.get(w.id)) for w in isolated)
    hopeless = {x for x, reach in reaches if reach and reach.failing >= tuning.HOPELESS_LINKS}
    for g in s.graphs.values() if hopeless else ():
        # Both sides grow with the share that they hold, so compare them for all that is held.
        if g.tally.held_bytes / s.settings.relay_rate > g.tally.work / max(1, s.slots):
            tasks = _large_values(s, g, hopeless).tolist()
            if read := [x for x in tasks if g.reader_count(x)]:
                commands.give_up_copies(s, g, read)


def remake_values(s: Cluster) -> bool:
    """Do without what sick workers hold, or have just made. Returns whether there was any."""
    pool, found = s.pool, False
    workers = [w for w in map(s.workers.get, pool.emptying) if w and w.isolated]
    workers = [w for w in workers if w.finished != pool.emptying[w.id]]
    pool.emptying.update((w.id, w.finished) for w in workers)
    rates = [pool.slow[w.peer.host].rate for w in workers if w.peer.host in pool.slow]
    for g in s.graphs.values() if workers else ():
        if g.running and len(tasks := _large_values(s, g, {w.id for w in workers})):
            tasks = _quicker_to_remake(g, tasks, min(rates, default=tuning.UNSTEADY_RATE))
            commands.give_up_copies(s, g, tasks.tolist())
            found |= bool(len(tasks))
    return found


def _quicker_to_remake(g: Graph, tasks: Ints, rate: float) -> Ints:
    """The link takes the dearest first, for as long as each would come sooner that way."""
    sizes = view(g.size).take(tasks)
    alike = g.tally.work / max(1, g.tally.held_bytes) * sizes
    micros = view(g.cuts.lineage).take(tasks) if g.cuts.lineage else alike
    order = np.argsort(-micros / sizes, kind="stable")
    return np.sort(tasks[order][1e6 * sizes[order].cumsum() / rate > micros[order]])
