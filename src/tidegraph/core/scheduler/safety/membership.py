"""Workers joining, falling silent, draining and dying.

A lease is counted in ticks that the scheduler itself has lived through. However long the
scheduler was stalled, that is one tick. A tick also waits until all that arrived before it has been
read. So neither the scheduler's pauses nor its backlog count against a worker.
"""

from typing import Final

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.safety import doubling, repair, rollback, stopping
from tidegraph.core.scheduler.tuning import (
    ABSENCE_TICKS,
    DRAIN_SECONDS,
    SILENT_TICKS,
    TICKS_PER_LEASE,
)
from tidegraph.protocol.control import (
    LONGEST_TENURE,
    Drain,
    Grant,
    PeersGone,
    Ping,
    Pong,
    Status,
    StatusChanged,
)
from tidegraph.protocol.scheduler_io import Dismiss, LinkChanged, Probe, WorkerJoined
from tidegraph.protocol.views import DeathView

LONGEST_ROUND_TRIP: Final = 0.25  # a longer one is a fault, and no reason to queue more work
DEATHS_REMEMBERED: Final = 256
UNHEARD: Final = "its lease expired"  # so its runs may be going on


def on_joined(s: Cluster, joined: WorkerJoined) -> None:
    if joined.environment not in s.environments:
        s.environments.append(joined.environment)
    peer, environment = joined.peer, s.environments.index(joined.environment)
    w = Worker(
        peer.worker, peer, joined.slots, joined.memory_limit, environment, joined.sent, s.now
    )
    w.resources, w.joined_at = joined.resources, s.now
    for g in () if s.accepting else s.graphs.values():  # nobody has been trying their packs
        g.attempts.wait_anew_for_packs()
    s.changed.update((g.id, g) for g in s.awake.values() if g.copies.missing)
    s.workers[w.id] = w
    s.note_arrival()
    s.responsive.append(1)
    s.leaving.append(0)
    s.counters["workers joined"] += 1
    s.must_hold_all = True
    s.must_sync = True
    s.outbox(w.id).append(Ping(s.now, w.heard))
    _reassess(s, w)


def _reassess(s: Cluster, w: Worker) -> None:
    """Derive from a worker's condition whether its data is relied on, and whether it gets work."""
    alive = w.id in s.workers
    responsive = alive and w.linked and w.silent_ticks <= SILENT_TICKS
    responsive &= w.id not in s.returning  # whatever its link does, it would be told nothing
    if not alive or (responsive and not s.responsive[w.id]):
        s.reachability_changed = True
    s.responsive[w.id] = responsive
    if alive and not responsive:
        s.silent.add(w.id)
    else:
        s.silent.discard(w.id)

    accepting = responsive and w.status == Status.ACTIVE and not (w.isolated or w.blind_ticks)
    if accepting != (w.id in s.accepting):
        sign = 1 if accepting else -1
        s.slots += sign * w.slots
        s.memory_limit += sign * w.memory_limit
        s.roster += 1
        if accepting:
            s.accepting[w.id] = w
        else:
            del s.accepting[w.id]
    s.touched[w.id] = w


def on_pong(s: Cluster, w: Worker, pong: Pong) -> None:
    silence, w.silent_ticks, w.has_answered = w.silent_ticks, 0, True
    s.must_sync |= silence > SILENT_TICKS  # see ``restart``
    s.must_hold_all |= silence > SILENT_TICKS
    w.heard = max(w.heard, pong.sent)
    w.memory, w.spilled, w.running = pong.memory, pong.spilled, pong.running
    w.gathering, w.disk = pong.gathering, pong.disk
    w.tenure = max(0.0, min(LONGEST_TENURE, pong.tenure))
    w.disk_lag, w.quick_disk = pong.disk_lag, pong.quick_disk
    if pong.notice > 0:
        w.noticed, w.grace = True, pong.notice
    age, was_unread, w.is_unread = s.heard_at - pong.ping_sent, w.is_unread, False
    # By then the next ping is on its way, so a worker that has caught up shows it at once.
    was_late = bool(w.lag)
    if s.answered < pong.ping_sent <= s.now:  # what delays even the first answer is our own lag
        s.answered, s.own_lag = pong.ping_sent, age * (len(s.workers) - len(s.silent) > 2)
    is_late = pong.ping_sent < s.ticked_at and not was_unread
    w.lag = age if is_late and age - s.own_lag > max(s.tick_seconds, LONGEST_ROUND_TRIP) else 0.0
    # Quick to fall and slow to rise: a late answer is more often a busy moment than a long wire.
    sample = max(0.0, min(s.now - pong.ping_sent, LONGEST_ROUND_TRIP))
    w.round_trip = min(sample, w.round_trip + (sample - w.round_trip) / 8)
    if silence > SILENT_TICKS or was_late or w.lag:
        _reassess(s, w)


def set_isolated(s: Cluster, w: Worker, isolated: bool) -> None:
    w.isolated = isolated
    _reassess(s, w)


def set_blind(s: Cluster, w: Worker, ticks: int) -> None:
    w.blind_ticks = ticks
    _reassess(s, w)


def on_link_changed(s: Cluster, w: Worker, change: LinkChanged) -> None:
    w.linked = change.up
    if not change.up:
        s.counters["links dropped"] += 1
        s.instructions.append(Probe(w.id))
    _reassess(s, w)


def on_status_changed(s: Cluster, w: Worker, change: StatusChanged) -> None:
    if w.status == Status.DRAINING:
        return
    w.status = change.status
    if change.status == Status.FULL:
        w.full_at, s.filled = s.now, True
    if change.status == Status.DRAINING:
        s.counters["drains"] += 1
        for g in [g for g in s.awake.values() if w.id in g.loads and g.copies.refusals]:
            doubling.copy_again(g)  # or it would leave on the strength of old refusals
        _evacuate(s, w)
    _reassess(s, w)


def drain(s: Cluster, w: Worker) -> None:
    s.outbox(w.id).append(Drain(w.grace))
    on_status_changed(s, w, StatusChanged(Status.DRAINING))


def _evacuate(s: Cluster, w: Worker) -> None:
    s.leaving[w.id], w.drain_ticket, w.leaving_since = 1, s.last_ticket, s.now
    for g in s.graphs.values():
        if w.id in g.loads:
            repair.start_sweep(s, g)
        writing = [pack - 1 for pack, order in g.copies.saving.items() if order[0] == w.id]
        w.drain_ticket = min([w.drain_ticket, *writing])


def _expect_values_back(s: Cluster, w: Worker) -> None:
    for g in [g for g in s.graphs.values() if w.id in g.loads]:
        g.copies.absence_until = s.active_ticks + ABSENCE_TICKS


def dismiss(s: Cluster, w: Worker, reason: str) -> None:
    """End an incarnation. Nothing here depends on how much it held."""
    if s.bequests_unread_at == s.now or (s.settings.storage_away and w.id in s.returning):
        _expect_values_back(s, w)
    del s.workers[w.id]
    s.returning.pop(w.id, None)
    s.must_hold_all = True
    s.must_sync = True
    unsent = {m.assignment for m in s.to_workers.pop(w.id, ()) if type(m) is Grant}
    s.gone.append(w.id)
    s.sizes_gone = {size: at for size, at in s.sizes_gone.items() if size > w.memory_limit}
    s.sizes_gone[w.memory_limit] = s.now
    s.instructions.append(Dismiss(w.id, reason))
    s.counters["workers gone"] += 1
    s.deaths[w.id] = DeathView(w.id, w.peer.address, reason, s.now, bool(s.leaving[w.id]))
    if len(s.deaths) > DEATHS_REMEMBERED:
        del s.deaths[next(iter(s.deaths))]
    _evacuate(s, w)
    _reassess(s, w)
    w.capped.clear()
    for user in s.users.values():
        user.slots -= min(user.runs.pop(w.id, 0), user.allotted.pop(w.id, w.slots))
    for g in s.graphs.values():
        if g.loads.pop(w.id, None) is None:
            continue
        g.tally.losses += 1
        stopping.end_stop(s, g, w)
        stopping.end_replaced(s, g, w)
        g.copies.saving = {pack: x for pack, x in g.copies.saving.items() if x[0] != w.id}
        if unsent:  # a run whose grant never left cannot have started
            g.attempts.granted = {
                task for task in g.attempts.granted if g.assignment[task] not in unsent
            }
        if g.repairs.stopping:
            g.repairs.stopping = {
                ticket: other for ticket, other in g.repairs.stopping.items() if other != w.id
            }
            rollback.reconsider_fence(s, g)


def broadcast_deaths(s: Cluster) -> None:
    """Tell each worker once, however many have died in this step."""
    gone = PeersGone(s.gone)
    oldest = min(s.gone)
    s.gone = []
    for w in s.workers.values():
        if w.peers_known >= oldest:
            s.outbox(w.id).append(gone)


def ping_leavers(s: Cluster) -> None:
    """Between ticks that are far apart. One that hears nothing saves its values unasked."""
    for w in s.workers.values() if s.tick_seconds > DRAIN_SECONDS else ():
        if s.leaving[w.id] and not w.silent_ticks:
            s.outbox(w.id).append(Ping(s.now, w.heard, w.needed))


def ping(s: Cluster) -> None:
    """While a tick waits its turn, leases are renewed as far as pongs have been read."""
    s.pinged_at = s.now
    for w in s.workers.values():
        s.outbox(w.id).append(Ping(s.now, w.heard, w.needed))


def tick(s: Cluster) -> None:
    s.ticked_at = s.pinged_at = s.now
    s.active_ticks += bool(s.accepting)
    for w in list(s.workers.values()):
        w.silent_ticks, w.is_unread = w.silent_ticks + (not w.is_unread), False
        # The first tick may come just after the worker spoke, so it does not count.
        if w.silent_ticks > TICKS_PER_LEASE + 1:
            _expect_values_back(s, w)
            dismiss(s, w, UNHEARD)
            continue
        s.outbox(w.id).append(Ping(s.now, w.heard, w.needed))
        if w.silent_ticks > SILENT_TICKS:
            _reassess(s, w)
        if not w.linked:
            s.instructions.append(Probe(w.id))
