"""Carrying on in a new process, from a state that the workers may have run ahead of.

A driver rebuilds the core from its log. A power loss may have cut off the last steps, although they
were acted on. What those steps decided is simply undone: a run or a value that this state does not
list is cancelled or released. That is sound because whatever cannot be undone, such as a grant or
an announcement, waits for a ``Sync``.

What the workers have *said* is not lost, since each says its recent reports again in its
``Inventory``. So a run that this state lists goes on, and counts if it has finished meanwhile.

Until every worker has returned or been dismissed, one of them could be running a write that this
state knows nothing of. So graphs that may have effects, or may not speculate, wait for that. The
others go on once workers have stopped arriving, and take the rest for silent. What those miss,
their inventories make good.

No graph waits for a worker that this state has as silent. It has been given nothing since, because
the end of a silence waits for a ``Sync``.
"""

from array import array
from collections.abc import Callable
from typing import Final

import msgspec
import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER, Client, Worker
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED
from tidegraph.core.scheduler.safety import copies, membership, repair, reports, rollback, stopping
from tidegraph.core.scheduler.tuning import SILENT_TICKS
from tidegraph.protocol.control import (
    Copied,
    Drain,
    DropGraph,
    Dropped,
    Halt,
    Holdings,
    Inventory,
    Manner,
    PeersGone,
    Ping,
    Status,
    StatusChanged,
)
from tidegraph.protocol.jobs import Admitted, Ending, GraphFailed
from tidegraph.protocol.names import SIDE_EFFECTS
from tidegraph.protocol.scheduler_io import ClientRejoined, LinkChanged, Restarted

# Far more than the lost steps can have used, so that no number is used twice.
_SKIPPED_ASSIGNMENTS: Final = 1 << 28
_SKIPPED_TICKETS: Final = 1 << 16


def on_restarted(s: Cluster, restarted: Restarted) -> None:
    s.counters["restarts"] += 1
    s.settings = msgspec.structs.replace(restarted.settings, lease=s.settings.lease)
    s.last_assignment += _SKIPPED_ASSIGNMENTS
    s.last_ticket += _SKIPPED_TICKETS
    s.restart_ticket, s.restart_assignment = s.last_ticket, s.last_assignment
    s.must_sync = True
    s.must_hold_all = True
    s.tick_at, s.wake_at = s.now + s.tick_seconds, NEVER
    s.drains_at = s.resume_at = NEVER
    s.heard_at, s.arrivals = s.now, []
    away, s.returning = s.returning, {worker: {} for worker in s.workers}
    for w in s.workers.values():
        w.is_accounted |= w.id not in away and w.silent_ticks > SILENT_TICKS
        w.silent_ticks, w.running, w.retraction = 0, [], 0
        membership.on_link_changed(s, w, LinkChanged(w.id, up=False))
    s.sheltered_bytes = sum([sum(g.copies.sheltered.values()) for g in s.graphs.values()])
    detached = _with_sources(s, lambda g: g.submit.keep_seconds > 0)  # no client is needed
    for g in s.graphs.values():
        g.unattended = g.id not in detached and bool(g.client)
        is_known = g.running and g.fully_arrived and g.harmless and g.submit.speculate
        g.unaccounted = not is_known or bool(g.any_flags & SIDE_EFFECTS)
        g.copies.saving, g.shelf.writing, g.shelf.retry_at = {}, False, 0.0
        g.copies.awaited_since = g.heard_at = s.now
        if g.unsynced:
            g.unsynced = 0
        g.attempts.asking = []  # they ask again
        for barrier in g.barriers.values():
            barrier.briefed = set()
        _list_by_worker(s, g)


def go_on(s: Cluster) -> None:
    """With whatever no longer has to wait for workers to return or be dismissed."""
    if not s.returning:
        s.resume_at = -NEVER
    if all(s.workers[x].is_accounted for x in s.returning):
        for g in s.graphs.values():
            if g.unaccounted or not s.returning:
                g.unaccounted = False
                if not _only_keeps_results(s, g):
                    s.changed[g.id] = s.unblocked[g.id] = g


def _only_keeps_results(s: Cluster, g: Graph) -> bool:
    """Then a restart has held nothing of it back. Rousing thousands would slow every tick."""
    repairs = g.repairs
    is_done = g.id in s.dormant and not g.tally.outputs_left and g.tally.done == len(g.state)
    has_stops = repairs.stopping or repairs.stops or repairs.replaced or repairs.finishing
    return is_done and not (has_stops or repairs.going_on or g.lending.watchers)


def _list_by_worker(s: Cluster, g: Graph) -> None:
    """Note what each worker should have, so that no inventory costs a look at every task."""

    def note(worker: int, tasks: list[int]) -> None:
        if worker in s.returning:
            s.returning[worker].setdefault(g.id, array("i")).fromlist(tasks)

    for column in map(view, (g.holder, *g.copies.backups)):
        if len(tasks := np.flatnonzero(column)):
            for worker, own in columns.grouped(abs(column.take(tasks)), tasks):
                note(worker, own)
    for task, caches in g.copies.caches.items():
        for worker in caches:
            note(worker, [task])


def misses_reports(w: Worker, inventory: Inventory) -> bool:
    """Whether it made reports that this state has not had, and that it cannot say again.

    Then none of its runs counts, or we might accept a result without that of its input.
    """
    return inventory.since > w.heard


def on_inventory(s: Cluster, w: Worker, inventory: Inventory) -> None:
    """Bring a worker and this state into line. Its reports have been heard again."""
    s.counters["workers returned"] += 1
    trusted = not misses_reports(w, inventory)
    s.counters["workers that returned with reports missing"] += not trusted
    s.note_arrival()
    expected = s.returning.pop(w.id)
    s.must_hold_all |= w.is_accounted
    s.must_sync, w.is_accounted = s.must_sync or w.is_accounted, False
    w.heard, w.silent_ticks, w.retraction = max(w.heard, inventory.sent), 0, 0
    w.peers_known = max(inventory.peers, default=0)
    outbox = s.outbox(w.id)
    outbox.append(Ping(s.now, w.heard))
    if gone := [peer for peer in inventory.peers if peer not in s.workers]:
        outbox.append(PeersGone(gone))

    found = {holdings.graph: holdings for holdings in inventory.holdings}
    for g in s.graphs.values():
        if g.failure is None and g.running:
            holdings = found.pop(g.id, None)
            _reconcile(s, w, g, expected.get(g.id, array("i")), holdings, trusted)
        elif w.id in g.loads or (g.id in found and stopping.may_have_strays(g)):
            g.load_on(w.id)
            _await_finishing(s, w, g, found.pop(g.id, None))
    outbox += map(DropGraph, found)

    if w.status == Status.DRAINING and inventory.status != Status.DRAINING:
        outbox.append(Drain(w.grace))
    membership.on_status_changed(s, w, StatusChanged(inventory.status))
    membership.on_link_changed(s, w, LinkChanged(w.id, up=True))


def _reconcile(
    s: Cluster, w: Worker, g: Graph, tasks: "array[int]", found: Holdings | None, trusted: bool
) -> None:
    has = found or Holdings(g.id, [], [], [], False)
    runs, here, coming = (dict.fromkeys(names) for names in (has.runs, has.here, has.coming))
    copied, dropped = Copied(g.id, [], []), Dropped(g.id, [], [])
    for task in dict.fromkeys(tasks):
        name = g.assignment[task]
        if not g.is_at(task, w.id):
            continue  # released or handed back since the restart
        if AHEAD <= g.state[task] <= ASSIGNED:
            if trusted and name in runs:
                s.counters["runs that outlived a restart"] += 1
                del runs[name]
            else:
                repair.unassign(s, g, task)
            continue
        confirmed = g.is_confirmed_at(task, w.id)
        if name not in here and (confirmed or name not in coming):
            dropped.tasks.append(task)
            dropped.assignments.append(name)
        elif name in here and not confirmed:
            copied.tasks.append(task)
            copied.assignments.append(name)
        elif task in g.copies.caches and g.holder[task] == w.id and s.now >= s.resume_at:
            copies.insist(s, g, task)  # it may have become the holder while it was away
        here.pop(name, None)
        coming.pop(name, None)
    if found:
        g.load_on(w.id)  # so that it hears of the graph's end, and its death lifts the fence
    differs = copied.tasks or dropped.tasks or here or coming or runs or has.stopping
    if not differs and _only_keeps_results(s, g) and (g.id, w.id) not in g.user.finishing:
        return
    reports.on_copied(s, w, g, copied)
    reports.on_dropped(s, w, g, dropped)
    if here or coming:
        s.counters["stray values released"] += len(here) + len(coming)
        s.release(w.id, g, [*here, *coming])

    _cancel_strays(s, w, g, list(runs), has.stopping)
    if found and g.is_failing:
        s.outbox(w.id).append(Halt(g.id))


def _await_finishing(s: Cluster, w: Worker, g: Graph, found: Holdings | None) -> None:
    """Of a failed graph, only runs that are left to finish are still of interest."""
    has = found or Holdings(g.id, [], [], [], False)
    if has.here or has.coming:
        s.release(w.id, g, has.here + has.coming)
    _cancel_strays(s, w, g, has.runs, has.stopping)


def _cancel_strays(s: Cluster, w: Worker, g: Graph, runs: list[int], is_stopping: bool) -> None:
    g.repairs.stopping = {ticket: x for ticket, x in g.repairs.stopping.items() if x != w.id}
    stopping.end_replaced(s, g, w)  # any that is left is among these
    if runs or is_stopping:
        s.counters["stray runs cancelled"] += len(runs)
        s.cancel(w.id, g, runs, Manner.STOP if g.setback.is_stopping else g.manner_of_undoing)
        if w.id in g.repairs.stops:  # it may never have had that order
            s.cancel(w.id, g, [], Manner.STOP)
    else:
        stopping.end_stop(s, g, w)
    rollback.reconsider_fence(s, g)


def on_client_rejoined(s: Cluster, client: Client, rejoined: ClientRejoined) -> None:
    """Let its graphs go on, and say again whatever it may be waiting for in vain."""
    wanted = _with_sources(s, lambda g: g.client == client.id)
    for g in s.graphs.values():
        if g.id in wanted:
            g.unattended = False
            if not _only_keeps_results(s, g):
                s.unblocked[g.id] = g
        if g.client == client.id and g.admitted and not g.flags:
            s.tell_client(client.id, Admitted(g.id))
    for graph in rejoined.graphs:
        record = s.detached.get(graph)
        if graph in client.failures:
            s.tell_client(client.id, client.failures[graph])
        elif record is not None and record.failure is not None and record.user is client.user:
            s.tell_client(client.id, record.failure)
        elif graph not in s.graphs or s.graphs[graph].client != client.id:
            s.tell_client(client.id, GraphFailed(graph, Ending.UNKNOWN))


def _with_sources(s: Cluster, is_chosen: Callable[[Graph], bool]) -> set[int]:
    found: set[int] = set()
    for g in reversed(s.graphs.values()):  # a source is older than its importers
        if is_chosen(g) or g.id in found:
            found.update([g.id, *g.lending.sources])
    return found
