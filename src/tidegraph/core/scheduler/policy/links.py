"""Learning which workers cannot exchange values with their peers, and doing without them.

Such a worker can still be reached through the scheduler's relay. But a tenth of a cluster that
relays its chunks makes the whole of it thirty times slower, so it is better left *isolated*: it
is given nothing new, and serves only what would be slow or unsafe to make again.

The evidence is a *round*: a worker and a few others, on other machines, try each other's ports.
Failed fetches only bring a round forward. They are no fair sample, since most go to few peers.
"""

import numpy as np

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.plan import Reach
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.policy import interrupting, resources
from tidegraph.core.scheduler.safety import commands
from tidegraph.protocol.control import Pong, Status


def observe(s: Cluster, w: Worker, pong: Pong) -> None:
    """A failure counts against both ends, unless one of them is already known to be at fault."""
    records = s.pool.reach
    if (own := records.get(w.id)) is None:
        return
    for peer, reached in pong.links_tried.items():
        if (other := records.get(peer)) is not None and peer in s.workers and s.responsive[peer]:
            if not reached and s.now < other.excused_until:
                continue
            if reached or not s.workers[peer].isolated:
                own.outward += tuning.LINK_WEIGHT * ((not reached) - own.outward)
            if reached or not w.isolated:
                other.inward += tuning.LINK_WEIGHT * ((not reached) - other.inward)
    for peer in pong.unreached:
        if (other := records.get(peer)) is not None:
            own.doubted = other.doubted = True


def reconsider(s: Cluster) -> None:
    """Once a tick."""
    pool = s.pool
    able = [w for w in s.workers.values() if s.responsive[w.id] and w.status == Status.ACTIVE]
    if not pool.reach and len({w.peer.host for w in able}) <= tuning.LINKS_PER_ROUND:
        return
    pool.reach = {name: pool.reach.get(name) or Reach() for name in s.workers}
    for w in s.workers.values():
        if w.silent_ticks >= tuning.SILENT_TICKS:
            pool.reach[w.id].excused_until = s.now + (tuning.SILENT_TICKS + 2) * s.tick_seconds
    unwanted = _choose_isolated(s, able)
    for w in able:
        if w.isolated != (w.id in unwanted):
            commands.isolate(s, w, not w.isolated)
    _stop_relaying(s, [w for w in able if w.isolated])
    partners, rounds = list(s.accepting.values()), 0
    for w in able:
        reach = pool.reach[w.id]
        doubted = reach.doubted or reach.failing >= tuning.SOUND_LINKS
        ticks = tuning.DOUBTED_LINK_TICKS if doubted else tuning.TRUSTED_LINK_TICKS
        if s.now >= reach.tried_at + ticks * s.tick_seconds and rounds < tuning.ROUNDS_PER_TICK:
            reach.tried_at, reach.doubted = s.now, False
            rounds += 1
            _begin_round(s, w, partners)


def _choose_isolated(s: Cluster, able: list[Worker]) -> set[int]:
    failing: list[Worker] = []
    sound: list[Worker] = []
    for w in able:
        reach = s.pool.reach[w.id]
        reach.bad = reach.failing >= (tuning.SOUND_LINKS if reach.bad else tuning.BAD_LINKS)
        (failing if reach.bad else sound).append(w)
    # If many fail, the fault is the network's, and the rest are no better off.
    if not failing or len(failing) > tuning.ISOLATED_SHARE * len(able):
        return set()
    # Relaying small values costs less than the slots would. A new graph's may prove large, though.
    profiles = [g.profile for g in s.graphs.values() if g.running and g.has_work]
    if any(x.typical for x in profiles) and not any(x.bulky for x in profiles):
        return set()
    kinds = {(w.environment, w.memory_limit, *w.resources.items()): w for w in sound}.values()
    return {w.id for w in failing if any(_can_stand_in(other, w) for other in kinds)}


def _can_stand_in(other: Worker, w: Worker) -> bool:
    equipped = resources.covers(other.resources, w.resources)
    return equipped and other.environment == w.environment and other.memory_limit >= w.memory_limit


def _stop_relaying(s: Cluster, isolated: list[Worker]) -> None:
    """Give up their large values, if the rest can make those sooner than the relay passes them."""
    hopeless = {w.id for w in isolated if s.pool.reach[w.id].failing >= tuning.HOPELESS_LINKS}
    for g in s.graphs.values() if hopeless else ():
        holders = sorted(hopeless.intersection(g.loads) - g.queues.emptied)
        if not (holders and g.profile.bulky and commands.may_write_off(g)) or g.halted:
            continue
        # Both sides grow with the share that they hold, so compare them for all that is held.
        if g.tally.held_bytes / s.settings.relay_rate > g.tally.work / s.slots:
            stuck = np.isin(view(g.holder), holders) & (view(g.size) >= tuning.BULKY_BYTES)
            tasks = (stuck & (view(g.state) == DONE)).nonzero()[0].tolist()
            read = [x for x in tasks if g.reader_count(x) and interrupting.may_speculate(g, x)]
            commands.give_up_copies(s, g, read)
            # Only once, so that a link that comes and goes costs no more than a death.
            g.queues.emptied.update(x for x in holders if not g.loads[x].runs)


def _begin_round(s: Cluster, w: Worker, partners: list[Worker]) -> None:
    """Partners are spread evenly through the cluster, and differ from round to round."""
    s.pool.rounds += 1
    chosen: dict[str, Worker] = {}
    start, stride = s.pool.rounds * 40_503, len(partners) // tuning.LINKS_PER_ROUND
    for offset in range(min(stride + 2, tuning.FAMILY) if partners else 0):
        for number in range(tuning.LINKS_PER_ROUND):
            other = partners[(start + number * stride + offset) % len(partners)]
            if other.peer.host != w.peer.host and len(chosen) < tuning.LINKS_PER_ROUND:
                chosen.setdefault(other.peer.host, other)
    for other in chosen.values():
        commands.try_link(s, w, other)
        commands.try_link(s, other, w)
