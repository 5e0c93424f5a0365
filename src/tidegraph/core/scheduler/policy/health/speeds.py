"""Learning which machines have slow links.

A fetch that *trickles* proves little, since either end may be sharing a good link among many. So
it is put down to the end that has more such partners. That machine is *slow* if it has several,
and yet carries little in all. If it has fewer, a round of *ballast* gives it enough. Ballast also
shows when a slow machine, which is then given nothing to send, has recovered.

A link is slow only beside others. Either two machines have been seen to take in several times as
much, or a *control*, which is any other machine, takes a round of ballast without trickling.
Once a control has trickled, only another will do.

In a *jam*, as when workers all fetch from each other, that evidence is mostly chance. There is one
when the trickles take very many slow links to explain, or more than could ever be done without.
A jam takes a moment to build up, so no machine is found slow while others are still being accused.
"""

import math
from collections import Counter, defaultdict
from statistics import median_low

from tidegraph.core.scheduler import tuning
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.parties import NEVER, Worker
from tidegraph.core.scheduler.model.plan import Control, Slowness
from tidegraph.core.scheduler.policy.health import links
from tidegraph.core.scheduler.policy.placement import moving
from tidegraph.protocol.control import LIVELY_RATE, SLOW_LINK_RATE, Flow, Status

_End = tuple[str, bool]  # a machine, and whether it is the one that sends


def observe(s: Cluster, w: Worker, flow: Flow) -> None:
    links.observe_flow(s, w, flow)
    if flow.seconds > 0:
        s.pool.flows[w.id] = (
            s.heard_at + tuning.FLOW_LIFE * min(flow.seconds, s.settings.lease),
            flow,
        )


def look(s: Cluster) -> bool:
    """Weigh the latest flows. Returns whether another machine has been found slow."""
    pool, count, now = s.pool, len(s.pool.slow), s.heard_at
    pool.flows = {x: kept for x, kept in pool.flows.items() if kept[0] > now and x in s.workers}
    trickles = sum([len(flow.trickles) for _, flow in pool.flows.values()])
    pool.flows_at = s.now + max(tuning.FLOW_SECONDS, (trickles + len(pool.flows)) / 20_000)
    pool.accused = {x: at for x, at in pool.accused.items() if now < at[1] + tuning.ACCUSED_SECONDS}
    carried = _carried(s)
    for (host, is_sending), rate in carried.items():
        if not is_sending:  # what is sent may only have filled a buffer
            pool.peak_rates[host] = max(rate, pool.peak_rates.get(host, 0.0))
    laggards, soonest = _laggards(s, carried) if trickles else [], now + tuning.ACCUSED_SECONDS
    is_jammed = now < pool.jammed_until
    several = max(2, min(tuning.LINKS_PER_ROUND, max(pool.hosts, default=0) - 1))
    suspects = {host for host, partners, _, _ in laggards if partners >= several}
    if not is_jammed and suspects.difference(pool.accused, pool.slow):  # one may be beginning
        pool.accused = {x: (max(due, soonest), at) for x, (due, at) in pool.accused.items()}
    pool.control.has_trickled |= pool.control.host in suspects
    for host, partners, rate, stale_at in laggards:
        due, _ = pool.accused.get(host, (max(soonest, stale_at), now))
        if known := pool.slow.get(host):
            known.seen_at, known.rate = s.now, known.rate + (rate - known.rate) / 8
        elif partners >= several:
            pool.accused[host] = due, now
            is_due = now >= due + is_jammed * tuning.JAM_SECONDS_PER_WORKER * len(s.workers)
            if _is_slower_than_peers(s, rate, suspects) and is_due:
                s.counters["slow links found"] += 1
                pool.slow[host] = Slowness(rate, s.now, s.now)
        elif not is_jammed and s.now >= pool.ballast_at.get(host, -NEVER) + tuning.BALLAST_SECONDS:
            _send_ballast(s, host)
    return len(pool.slow) > count


def _is_slower_than_peers(s: Cluster, rate: float, suspects: set[str]) -> bool:
    pool = s.pool
    quicker = sum([x >= tuning.SLOW_LINK_RATIO * rate for x in pool.peak_rates.values()])
    if quicker > 1 and not (pool.control.has_trickled or pool.control.follows_a_trickle):
        return True
    if s.now >= pool.control.at + tuning.BALLAST_SECONDS:
        hosts = (w.peer.host for w in pool.members)
        host = next((x for x in hosts if x not in suspects and x not in pool.slow), "")
        pool.control = Control(host, s.now, not host, pool.control.has_trickled)
        _send_ballast(s, host)
    flows = tuning.CONTROL_FLOWS * min([flow.seconds for _, flow in pool.flows.values()])
    return not pool.control.has_trickled and s.heard_at >= pool.control.at + flows


def _carried(s: Cluster) -> defaultdict[_End, float]:
    """Bytes a second."""
    carried: defaultdict[_End, float] = defaultdict(float)
    for worker, (_, flow) in s.pool.flows.items():
        host = s.workers[worker].peer.host
        carried[host, True] += flow.sent / flow.seconds
        carried[host, False] += flow.received / flow.seconds
    return carried


def _laggards(s: Cluster, carried: defaultdict[_End, float]) -> list[tuple[str, int, float, float]]:
    """Machines that carry little: partners held up, bytes a second, and when all that is stale."""
    trickled: defaultdict[_End, float] = defaultdict(float)
    stale_at: defaultdict[_End, float] = defaultdict(float)
    pairs: dict[tuple[_End, _End], None] = {}
    for worker, (until, flow) in s.pool.flows.items():
        host = s.workers[worker].peer.host
        for peer, size in flow.trickles.items():
            if (holder := s.workers.get(peer)) and holder.peer.host != host:
                pairs[ends := ((holder.peer.host, True), (host, False))] = None
                for end in ends:
                    trickled[end] += size / flow.seconds
                    stale_at[end] = max(stale_at[end], until)
    partners = Counter(end for ends in pairs for end in ends)
    blamed, culprits = Counter[_End](), set[_End]()
    for ends in pairs:
        known = [end for end in ends if end[0] in s.pool.slow]
        most = max(partners[ends[0]], partners[ends[1]])
        blamed.update(suspects := known or [end for end in ends if partners[end] == most])
        culprits.add(suspects[0])  # one is enough to explain it
    all_ends = 2 * len({w.peer.host for w in s.workers.values()})
    is_everywhere = len(culprits) > tuning.ISOLATED_SHARE * all_ends
    if is_everywhere or len({host for host, _ in blamed}) >= tuning.JAM_MACHINES:
        s.pool.jammed_until = s.now + s.settings.lease
    limit = min(SLOW_LINK_RATE, 1e6 * moving.rate(s) / tuning.SLOW_LINK_RATIO)
    # One from which nothing comes at all has stalled, which is another matter.
    rates = {end: max(carried[end], trickled[end]) for end in blamed if trickled[end] > 0}
    if rates and s.heard_at < s.pool.jammed_until:  # every link carries little then
        limit = min(limit, median_low(rates.values()) / tuning.SLOW_LINK_RATIO)
    return [
        (end[0], blamed[end], rate, stale_at[end]) for end, rate in rates.items() if rate < limit
    ]


def tick(s: Cluster) -> None:
    """A machine is tried again the less often, the longer it has been slow."""
    pool = s.pool
    for host, known in list(pool.slow.items()):
        tried_at = pool.ballast_at.get(host, -NEVER)
        rest = min(max(known.seen_at - known.since, tuning.TRIAL_SECONDS), tuning.BALLAST_SECONDS)
        if tried_at <= known.seen_at < s.now - rest:
            _send_ballast(s, host)
        elif known.seen_at < tried_at < s.now - tuning.TRIAL_SECONDS:
            del pool.slow[host]
    kept = math.exp(-s.tick_seconds / tuning.MEMORY_SECONDS)
    pool.peak_rates = {x: kept * rate for x, rate in pool.peak_rates.items() if rate > LIVELY_RATE}
    since = s.now - tuning.MEMORY_SECONDS
    pool.ballast_at = {host: at for host, at in pool.ballast_at.items() if at > since}


def note_disks(s: Cluster) -> None:
    """Once a tick. A disk is slow only beside twice as many machines with quick ones."""
    pool, workers = s.pool, s.workers.values()
    pool.slow_disks = {x: until for x, until in pool.slow_disks.items() if until > s.now}
    if slow := [w.id for w in workers if w.disk_lag > tuning.SLOW_DISK_LAG]:
        behind = {w.peer.host for w in workers if w.disk_lag}
        spilling = behind | {w.peer.host for w in workers if w.quick_disk}
        if len(behind) <= tuning.ISOLATED_SHARE * len(spilling):
            until = s.now + tuning.SLOW_DISK_LEASES * s.settings.lease
            pool.slow_disks |= dict.fromkeys(slow, until)


def _send_ballast(s: Cluster, host: str) -> None:
    s.pool.ballast_at[host] = s.now
    for w in s.workers.values():
        if w.peer.host == host and s.responsive[w.id] and w.status != Status.DRAINING:
            s.counters["rounds of ballast"] += 1
            sound = [x for x in s.accepting.values() if x.peer.host not in s.pool.slow]
            links.begin_round(s, w, sound, ballast=True)
            return
