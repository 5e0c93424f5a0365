"""Learning which workers cannot exchange values with their peers.

Such a worker can still be reached through the scheduler's relay. But a tenth of a cluster that
relays its chunks makes the whole of it thirty times slower, so it is better left isolated.

The evidence is a *round*: a worker and a few others, on other machines, try each other's ports.
Failed fetches only bring a round forward. They are no fair sample, since most go to few peers.
"""

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.plan import Reach
from tidegraph.core.scheduler.safety import commands
from tidegraph.protocol.control import LIVELY_RATE, Flow, Pong, Status


def observe(s: Cluster, w: Worker, pong: Pong) -> None:
    """A failure counts against both ends, unless one of them is already known to be at fault."""
    records = s.pool.reach
    if (own := records.get(w.id)) is None:
        return
    for peer, reached in pong.links_tried.items():
        if (other := records.get(peer)) is not None and peer in s.workers and s.responsive[peer]:
            if not reached and s.heard_at < max(other.excused_until, s.pool.jammed_until):
                continue
            if reached or not s.workers[peer].isolated:
                own.outward += tuning.LINK_WEIGHT * ((not reached) - own.outward)
            if reached or not w.isolated:
                other.inward += tuning.LINK_WEIGHT * ((not reached) - other.inward)
    for peer in pong.unreached:
        if (other := records.get(peer)) is not None:
            own.doubted = other.doubted = True


def observe_flow(s: Cluster, w: Worker, flow: Flow) -> None:
    """Peers do reach a worker that sends them much. If some fail to, its link is merely full."""
    if flow.sent >= LIVELY_RATE * flow.seconds > 0 and w.id in s.pool.reach:
        _excuse(s, w)


def _excuse(s: Cluster, w: Worker) -> None:
    s.pool.reach[w.id].excused_until = s.now + (tuning.SILENT_TICKS + 2) * s.tick_seconds


def tick(s: Cluster) -> None:
    pool = s.pool
    able = [w for w in s.workers.values() if s.responsive[w.id] and w.status == Status.ACTIVE]
    if not pool.reach and len({w.peer.host for w in able}) <= tuning.LINKS_PER_ROUND:
        return
    pool.reach = {name: pool.reach.get(name) or Reach() for name in s.workers}
    for w in s.workers.values():
        if w.silent_ticks >= tuning.SILENT_TICKS:
            _excuse(s, w)
    for w in able:
        reach = pool.reach[w.id]
        reach.bad = reach.failing >= (tuning.SOUND_LINKS if reach.bad else tuning.BAD_LINKS)


def begin_rounds(s: Cluster) -> None:
    """Once a tick."""
    partners, rounds = list(s.accepting.values()), 0
    for worker, reach in s.pool.reach.items():
        w = s.workers[worker]
        doubted = reach.doubted or reach.failing >= tuning.SOUND_LINKS
        ticks = tuning.DOUBTED_LINK_TICKS if doubted else tuning.TRUSTED_LINK_TICKS
        is_due = s.now >= reach.tried_at + ticks * s.tick_seconds
        is_able = s.responsive[worker] and w.status == Status.ACTIVE
        if is_due and is_able and rounds < tuning.ROUNDS_PER_TICK:
            reach.tried_at, reach.doubted = s.now, False
            rounds += 1
            begin_round(s, w, partners)


def begin_round(s: Cluster, w: Worker, partners: list[Worker], ballast: bool = False) -> None:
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
        commands.try_link(s, w, other, ballast)
        commands.try_link(s, other, w, ballast)
