"""Workers joining, falling silent, draining and dying.

A lease is counted in ticks that the scheduler itself has lived through. However long the
scheduler was stalled, that is one tick, so its own pauses never kill a worker.
"""

from typing import Final

from tidegraph.core.scheduler import backups, bands, fairness, lateness, repair, setbacks
from tidegraph.core.scheduler.state import TICKS_PER_LEASE, SchedulerState, Worker
from tidegraph.protocol.control import Grant, PeersGone, Ping, Pong, Status, StatusChanged
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.scheduler_io import Dismiss, LinkChanged, Probe, WorkerJoined
from tidegraph.protocol.views import DeathView

SILENT_TICKS: Final = 3  # unanswered pings before a worker's data is no longer relied on
FULL_TICKS: Final = 10
LONGEST_ROUND_TRIP: Final = 0.25  # a longer one is a fault, and no reason to queue more work
DEATHS_REMEMBERED: Final = 256


def on_joined(s: SchedulerState, joined: WorkerJoined) -> None:
    w = s.workers[joined.peer.worker] = Worker(joined, s.now)
    s.responsive.append(1)
    s.leaving.append(0)
    bands.dissolve(s)
    s.counters["workers joined"] += 1
    s.outbox(w.id).append(Ping(s.now, w.heard))
    _reassess(s, w)


def _reassess(s: SchedulerState, w: Worker) -> None:
    """Derive from a worker's condition whether its data is relied on, and whether it gets work."""
    alive = w.id in s.workers
    responsive = alive and w.linked and w.silent_ticks <= SILENT_TICKS
    if not alive or (responsive and not s.responsive[w.id]):
        s.reachability_changed = True
    s.responsive[w.id] = responsive
    if alive and not responsive:
        s.silent.add(w.id)
    else:
        s.silent.discard(w.id)

    accepting = responsive and w.status == Status.ACTIVE
    if accepting != (w.id in s.accepting):
        sign = 1 if accepting else -1
        s.slots += sign * w.slots
        s.memory_limit += sign * w.memory_limit
        s.targets = None
        if accepting:
            s.accepting[w.id] = s.touched[w.id] = w
        else:
            del s.accepting[w.id]
            for g in s.runnable.values():
                g.tips.pop(w.id, None)
        s.size_windows()
    s.classify(w)


def on_pong(s: SchedulerState, w: Worker, pong: Pong) -> None:
    silence, w.silent_ticks = w.silent_ticks, 0
    w.heard = max(w.heard, pong.sent)
    w.memory, w.spilled = pong.memory, pong.spilled
    age = s.now - pong.ping_sent
    # By then the next ping is on its way, so a worker that has caught up shows it at once.
    w.lag = age if age > max(s.tick_seconds, LONGEST_ROUND_TRIP) else 0.0
    # Quick to fall and slow to rise: a late answer is more often a busy moment than a long wire.
    sample = max(0.0, min(age, LONGEST_ROUND_TRIP))
    w.round_trip = min(sample, w.round_trip + (sample - w.round_trip) / 8)
    w.round_trips = int(3e6 * w.round_trip)
    if silence > SILENT_TICKS:
        _reassess(s, w)
    else:
        s.classify(w)


def on_link_changed(s: SchedulerState, w: Worker, change: LinkChanged) -> None:
    w.linked = change.up
    if not change.up:
        s.counters["links dropped"] += 1
        s.instructions.append(Probe(w.id))
    _reassess(s, w)


def on_status_changed(s: SchedulerState, w: Worker, change: StatusChanged) -> None:
    if w.status == Status.DRAINING:
        return
    w.status = change.status
    if change.status == Status.DRAINING:
        s.counters["drains"] += 1
        _evacuate(s, w)
    _reassess(s, w)


def _evacuate(s: SchedulerState, w: Worker) -> None:
    s.leaving[w.id] = 1
    bands.dissolve(s)
    for g in s.graphs.values():
        if w.id in g.loads:
            repair.start_sweep(s, g, w.id)


def dismiss(s: SchedulerState, w: Worker, reason: str) -> None:
    """End an incarnation. Nothing here depends on how much it held."""
    del s.workers[w.id]
    unsent = {m.assignment for m in s.to_workers.pop(w.id, ()) if type(m) is Grant}
    s.touched.pop(w.id, None)
    s.gone.append(w.id)
    s.instructions.append(Dismiss(w.id, reason))
    s.counters["workers gone"] += 1
    s.deaths[w.id] = DeathView(w.id, w.peer.address, reason, s.now)
    if len(s.deaths) > DEATHS_REMEMBERED:
        del s.deaths[next(iter(s.deaths))]
    _evacuate(s, w)
    _reassess(s, w)
    for g in s.graphs.values():
        g.loads.pop(w.id, None)
        g.tips.pop(w.id, None)
        if unsent:  # a run whose grant never left cannot have started
            g.granted = {task for task in g.granted if g.assignment[task] not in unsent}
        if g.stopping:
            g.stopping = {ticket: other for ticket, other in g.stopping.items() if other != w.id}
            repair.reconsider_fence(s, g)


def broadcast_deaths(s: SchedulerState) -> None:
    """Tell each worker once, however many have died in this step."""
    gone = PeersGone(s.gone)
    oldest = min(s.gone)
    s.gone = []
    for w in s.workers.values():
        if w.peers_known >= oldest:
            s.outbox(w.id).append(gone)


def tick(s: SchedulerState) -> None:
    s.size_windows()
    fairness.relieve(s)
    for w in list(s.workers.values()):
        w.silent_ticks += 1
        # The first tick may come just after the worker spoke, so it does not count.
        if w.silent_ticks > TICKS_PER_LEASE + 1:
            dismiss(s, w, "its lease expired")
            continue
        s.outbox(w.id).append(Ping(s.now, w.heard))
        if w.silent_ticks > SILENT_TICKS:
            _reassess(s, w)
        if not w.linked:
            s.instructions.append(Probe(w.id))
    lateness.reconsider(s)
    for g in s.graphs.values():
        if g.newer or g.older:
            backups.age(s, g)
        if g.unprotected and s.accepting:
            g.reviews.extend(dict.fromkeys(g.unprotected))
            g.unprotected = []
            s.repairing[g.id] = g
        for task in g.oversized:
            if s.workers and not setbacks.fits_somewhere(s, g.needs_memory[task]):
                s.fail(g, Ending.TOO_BIG, task, amount=g.needs_memory[task])
    _relieve_full_cluster(s)


def _relieve_full_cluster(s: SchedulerState) -> None:
    """If no worker can make room, only ending a graph will. End the one that holds most."""
    statuses = {w.status for w in s.workers.values()}
    if Status.FULL not in statuses or Status.ACTIVE in statuses:
        s.full_ticks = 0
        return
    s.full_ticks += 1
    waiting = any(g.outputs_left for g in s.graphs.values())
    if s.full_ticks >= FULL_TICKS and waiting:
        s.full_ticks = 0
        largest = max(s.graphs.values(), key=lambda g: g.held_bytes)
        s.fail(largest, Ending.NO_SPACE, amount=largest.held_bytes)
