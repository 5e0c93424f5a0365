"""What it costs to run a task away from its inputs, and when that beats waiting for their holder.

Between machines the cost is mostly the holder's link. So its rate is learnt from what workers have
fetched, and each theft is booked on it, or every idle worker would find the same link free.
"""

import math
from heapq import nsmallest
from itertools import compress, count

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.policy.placement import affinity, merges, windows
from tidegraph.core.scheduler.policy.placement.profile import estimate
from tidegraph.core.scheduler.policy.sharing import fairness
from tidegraph.protocol.control import Pong


def observe(s: Cluster, w: Worker, pong: Pong) -> None:
    for peer, (size, micros) in pong.fetched.items():
        hosts = {w.peer.host, s.workers.get(peer, w).peer.host}
        if len(hosts) > 1 and hosts.isdisjoint(s.pool.slow) and size > 0 and micros >= 0:
            s.pool.fetched_bytes += size
            s.pool.fetched_micros += min(micros, size / tuning.SLOWEST_RATE)


def tick(s: Cluster) -> None:
    """Old measurements fade, so that a bad minute does not stop all moves for good."""
    pool, kept = s.pool, math.exp(-s.tick_seconds / tuning.MEMORY_SECONDS)
    pool.fetched_bytes *= kept
    pool.fetched_micros *= kept
    # A theft whose run has ended needs the link no more, however long it was expected to.
    runs = sum([w.load.runs for w in s.workers.values()]) if pool.booked_until else 0
    pool.booked_until = {
        x: min(until, s.now + runs * pool.longest_booking[x])
        for x, until in pool.booked_until.items()
        if until > s.now
    }
    pool.longest_booking = {x: pool.longest_booking[x] for x in pool.booked_until}


def micros_to_move(s: Cluster, size: int, near: bool = False) -> float:
    """``near`` is for two workers on one machine.

    A quick network makes a move no cheaper, since copying the bytes takes both ends' processors.
    """
    if near:
        return size / tuning.LOCAL_RATE
    crowd = min(len(s.accepting) / 2, tuning.CROWDED_LINK) if len(s.pool.merging) > 1 else 1
    return max(1, crowd) * tuning.MOVE_COST * size / min(rate(s), tuning.NETWORK_RATE)


def meeting_micros(s: Cluster) -> int:
    """What small values cost to move in a cluster where most workers have never met."""
    return tuning.MEETING_MICROS * (len(s.accepting) >= tuning.STRANGERS)


def rate(s: Cluster) -> float:
    """Bytes a microsecond. The usual rate counts as one more measurement."""
    micros = s.pool.fetched_micros + tuning.ASSUMED_BYTES / tuning.NETWORK_RATE
    return (s.pool.fetched_bytes + tuning.ASSUMED_BYTES) / micros


def doubtful_stall(s: Cluster, w: Worker) -> float:
    """A short stall is more often a wait for inputs, which a thief would share, than a long run.

    But one that each of many queued runs may meet adds up, whatever its cause.
    """
    return min(s.stall_of(w), s.tick_seconds / max(1, w.load.runs - w.slots))


def is_pointless(s: Cluster, victim: Worker) -> bool:
    """While the scheduler sets the pace, moving work that is getting done only costs it more."""
    return s.pool.is_behind and (not victim.load.runs or s.stall_of(victim) < s.tick_seconds)


def tasks_to_steal(s: Cluster, w: Worker, g: Graph, victim: int, heap: list[int]) -> int:
    """How many of a victim's ready tasks would start sooner here, inputs and all. Take them."""
    other, half = s.accepting.get(victim), (len(heap) + 1) // 2
    if other is None or other.environment not in g.queues.environments:
        return half
    group = min(half, merges.fewest(g, heap[0]))
    if fairness.is_neglected(s, g):
        return group
    if victim in s.pool.unserved and windows.has_room(s, other):
        return 0  # its own turn comes in this step
    if is_pointless(s, other):
        return 0
    task, stalled = heap[0], s.stall_of(other)
    wait = (len(heap) * estimate(g, task) + other.load.micros) / other.slots + stalled * 1e6
    if w.id not in s.pool.idle:
        wait -= (windows.window(s, w) + w.load.micros) / w.slots
        wait -= s.stall_of(w) * 1e6 * (bool(s.pool.idle) and windows.is_stalled(s, w))
        if w.id in g.crew.members:  # its own part will probably keep it busy
            wait -= tuning.HOT_READERS * g.profile.typical
    wait -= (reads := merges.read_micros(g, task))
    if not g.profile.bulky and g.inputs_of(task):
        wait -= meeting_micros(s)
    if wait < 0 or not g.profile.bulky:
        return half if wait >= 0 else 0
    extra, near = _bytes_to_move(s, g, task, victim, w.id), other.peer.host == w.peer.host
    cost = micros_to_move(s, extra, near)
    if near or extra < tuning.BULKY_BYTES:
        # That the first one's inputs are here already says little of the others'.
        sample = [] if near else nsmallest(min(half, 4 * tuning.FAMILY), heap)
        costly = (_bytes_to_move(s, g, x, victim, w.id) >= tuning.BULKY_BYTES for x in sample)
        cheap = next(compress(count(), costly), len(sample) or half)
        return max(cheap, group) if cheap and wait >= cost else 0
    relief = tuning.THEFT_COST_RATIO * estimate(g, task)
    if s.pool.pace:
        relief = relief // other.slots - tuning.ORDER_MICROS_PER_SLOT * s.slots
    if cost > relief + stalled * 1e6:
        return 0
    wait -= doubtful_stall(s, other) * 1e6
    free_at = max(s.now, s.pool.booked_until.get(victim, 0.0))
    if wait < (free_at - s.now) * 1e6 + cost:
        return 0
    seconds = (group * tuning.MOVE_COST * extra / rate(s) + reads) / 1e6
    s.pool.booked_until[victim] = free_at + seconds
    s.pool.longest_booking[victim] = max(seconds, s.pool.longest_booking.get(victim, 0.0))
    return group


def _bytes_to_move(s: Cluster, g: Graph, task: int, victim: int, thief: int) -> int:
    """What a theft adds to the victim's link: inputs, and a result that must join others there."""
    extra = sum(
        owner.size[x] * (owner.is_at(x, victim) - owner.is_at(x, thief))
        for owner, x in affinity.inputs_to_weigh(s, g, task)
    )
    if g.barriers:
        extra += merges.bytes_at(s, g, task, victim)
    if extra >= 0 and g.reader_count(task) == 1:
        reader = g.readers[g.reader_start[task]]
        if g.input_start[reader + 1] - g.input_start[reader] > 1:
            extra += g.profile.sizes[g.group[task]]
    return extra
