"""All that policy can do. Each command checks what it is given, or is harmless whatever that is."""

from array import array

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, view
from tidegraph.core.scheduler.model.graph import Graph, Stop
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.tasks import AHEAD, ASSIGNED, DONE, READY, RESTORING
from tidegraph.core.scheduler.safety import (
    copies,
    exchanges,
    finishing,
    ingest,
    keeping,
    membership,
    repair,
    reports,
    storage,
)
from tidegraph.core.scheduler.safety.copies import pin, unpin
from tidegraph.core.scheduler.safety.doubling import copy_again, lacking_copies, make_room
from tidegraph.core.scheduler.safety.imports import end_holds, withhold
from tidegraph.core.scheduler.safety.keeping import (
    are_sound,
    end_for_room,
    irreplaceable,
    is_confirmed,
    is_fresh,
    is_kept,
    is_on_storage,
    is_real_room,
    is_sound,
    may_be_ended,
    may_write_off,
    short_of_room,
)
from tidegraph.core.scheduler.safety.membership import drain
from tidegraph.core.scheduler.safety.moves import TO_UNCHECKED
from tidegraph.core.scheduler.safety.orders import (
    Terms,
    assign,
    has_sources,
    has_units,
    may_be_followed,
)
from tidegraph.core.scheduler.safety.reports import on_too_big
from tidegraph.core.scheduler.safety.resting import is_at_rest
from tidegraph.core.scheduler.safety.rollback import begin_again, unrepeatable
from tidegraph.core.scheduler.safety.shelving import free_workers
from tidegraph.core.scheduler.safety.storage import await_larger_worker, delete_packs, is_only_kept
from tidegraph.core.scheduler.safety.suspending import free_room, refuse_retry, suspended
from tidegraph.core.scheduler.tuning import PACK_BYTES
from tidegraph.protocol.control import Cancel, PeersSilent, Preempt, Retract, Running, TryLink
from tidegraph.protocol.names import NO_WORKER, SIDE_EFFECTS

__all__ = [
    "Terms",
    "are_sound",
    "assign",
    "await_larger_worker",
    "begin_again",
    "copy_again",
    "delete_packs",
    "drain",
    "end_for_room",
    "end_holds",
    "free_room",
    "free_workers",
    "has_sources",
    "has_units",
    "irreplaceable",
    "is_at_rest",
    "is_confirmed",
    "is_fresh",
    "is_kept",
    "is_on_storage",
    "is_only_kept",
    "is_real_room",
    "is_sound",
    "lacking_copies",
    "make_room",
    "may_be_ended",
    "may_be_followed",
    "may_write_off",
    "on_too_big",
    "pin",
    "refuse_retry",
    "short_of_room",
    "suspended",
    "unpin",
    "unrepeatable",
    "withhold",
]


def take_fresh(g: Graph, most: int) -> list[int]:
    """Tasks that have become ready. Policy must not lose them."""
    taken = g.fresh[:most]
    del g.fresh[:most]
    return taken


def complete_barrier(s: Cluster, g: Graph, task: int) -> None:
    """A barrier is not assigned. Its merges will come through ``fresh``, or else it will again."""
    if g.state[task] == READY and not exchanges.complete(s, g, task):
        recheck(s, g, task)


def take_exposed(g: Graph) -> Ints:
    exposed, g.copies.exposed = g.copies.exposed, array("i")
    return columns.distinct(view(exposed))


def take_filled(s: Cluster) -> bool:
    """Whether some worker has become full since the last call."""
    filled, s.filled = s.filled, False
    return filled


def take_bill(g: Graph) -> int:
    """Slot time used beyond the estimates since the last call. It may be negative."""
    unbilled, g.tally.unbilled = g.tally.unbilled, 0
    return unbilled


def recheck(s: Cluster, g: Graph, task: int) -> None:
    """A ready task has an input without a source. It will come back through ``fresh``."""
    s.counters["ready tasks found unready"] += 1
    g.state[task] = TO_UNCHECKED[g.state[task]]
    s.schedule_review(g, task)


def retract(
    s: Cluster,
    w: Worker,
    whole: bool = False,
    sparing: bool = False,
    graphs: list[int] | None = None,
) -> None:
    """Ask for half of a worker's queue back, or all. The answer is owed within its lease."""
    if not w.retraction:
        s.counters["retractions"] += 1
        w.retraction = s.next_ticket()
        s.outbox(w.id).append(Retract(w.retraction, whole, sparing, graphs))


def try_link(s: Cluster, w: Worker, peer: Worker, ballast: bool) -> None:
    s.outbox(w.id).append(TryLink(peer.peer, ballast))


def isolate(s: Cluster, w: Worker, isolated: bool) -> None:
    """Give a worker no more tasks or copies, and ask for its queue back. Or undo that."""
    s.counters["workers isolated" if isolated else "isolated workers used again"] += 1
    membership.set_isolated(s, w, isolated)
    if isolated and w.load.runs:
        retract(s, w, whole=True)


def stop_fetching(s: Cluster, isolated: list[Worker], stop_serving: bool) -> None:
    """End these workers' fetches, so that copies go elsewhere, and perhaps those from them."""
    for w in isolated:
        s.outbox(w.id).append(PeersSilent([x for x in s.workers if x != w.id]))
    for w in s.accepting.values() if stop_serving else ():
        s.outbox(w.id).append(PeersSilent([x.id for x in isolated]))


def defer(s: Cluster, g: Graph, deferred: bool) -> None:
    """Assign none of a graph's tasks for now. Or undo that."""
    s.counters["waits for room"] += deferred
    g.deferred = deferred
    s.unblocked[g.id] = g


def set_needed(w: Worker, needed: bool) -> None:
    """Whether a drain of this worker is to wait until policy lets it begin."""
    w.needed = needed


def spread_need(s: Cluster, g: Graph) -> None:
    ingest.spread_need(g)
    s.repairing[g.id] = g


def set_environment(s: Cluster, w: Worker, environment: int | None) -> None:
    """Count a worker in another, or in a new one. Either way its libraries stay the same."""
    if environment is None:
        environment = len(s.environments)
        s.environments.append(s.environments[w.environment])
    assert s.environments[environment] == s.environments[w.environment]
    w.environment = environment


def keep(g: Graph, tasks: Ints) -> None:
    """Hold these values, which are distinct, even after their readers have finished."""
    view(g.needed)[tasks] += 1
    view(g.copies.kept)[tasks] += 1


def let_go(s: Cluster, g: Graph, tasks: Ints) -> None:
    """Undo ``keep``."""
    needed, kept = view(g.needed), view(g.copies.kept)
    assert kept.take(tasks).all()
    needed[tasks] -= 1
    kept[tasks] -= 1
    unneeded = tasks[needed.take(tasks) == 0].tolist()
    if g.repairs.pending:
        g.repairs.unneeded += unneeded
    else:
        copies.discard(s, g, unneeded)


def back_up(s: Cluster, g: Graph, holder: Worker, target: Worker, tasks: Ints) -> None:
    """Copy to ``target`` those of a holder's values that it lacks, and that have room for it."""
    assert target.id in s.accepting and target is not holder and s.responsive[holder.id]
    assert _are_held_by(g, holder, tasks)
    first, second = (abs(view(column).take(tasks)) for column in g.copies.backups)
    tasks = tasks[(first != target.id) & (second != target.id) & ((first == 0) | (second == 0))]
    tasks = tasks[view(g.size).take(tasks) <= target.memory_limit]
    if len(tasks):
        s.counters["backups ordered"] += len(tasks)
        copies.order(s, g, target, tasks, np.full(len(tasks), holder.id))


def drop_third_copy(s: Cluster, g: Graph, task: int, worker: int) -> None:
    places = {g.holder[task], *(column[task] for column in g.copies.backups)}
    assert worker != g.holder[task] and sum(x in s.accepting for x in places - {worker}) == 2
    s.counters["copies moved to another machine"] += 1
    copies.strike_off(s, g, task, worker)


def save(s: Cluster, g: Graph, holder: Worker, tasks: Ints) -> None:
    assert s.settings.storage and _are_held_by(g, holder, tasks)
    storage.save(s, g, holder, tasks.tolist())


def save_in_packs(
    s: Cluster, g: Graph, holder: Worker, tasks: list[int], unless: int = 0, *, sheltered: bool
) -> None:
    """In several if they are large, since one that is unfinished as a grace ends saves nothing."""
    assert s.settings.refuge if sheltered else s.settings.storage
    part, size = [], 0
    for task in tasks:
        assert g.state[task] == DONE and g.holder[task] == holder.id
        part.append(task)
        if (size := size + g.size[task]) >= PACK_BYTES or task == tasks[-1]:
            storage.save(s, g, holder, part, unless, sheltered=sheltered)
            part, size = [], 0


def rely_on_leavers(s: Cluster, g: Graph, tasks: Ints) -> None:
    """Where the holder does not answer and a draining worker does, make its copy the main one."""
    tasks = tasks[view(g.state).take(tasks) == DONE]
    for task in tasks[view(s.responsive).take(view(g.holder).take(tasks)) == 0].tolist():
        if g.holder[task] in s.workers and not keeping.may_leave(s, g, task):
            copies.rely_on_a_leaver(s, g, task)


def stop_counting_on(s: Cluster, g: Graph, task: int, worker: int) -> None:
    """List a silent worker's backup as a cache, so that another can take its place."""
    assert worker in s.silent
    column = next(x for x in g.copies.backups if abs(x[task]) == worker)
    g.copies.caches.setdefault(task, {})[worker], column[task] = column[task] > 0, NO_WORKER


def rely_on_backup(s: Cluster, g: Graph, task: int, worker: int) -> None:
    """Its holder is silent, so let this one supply further copies."""
    assert g.holder[task] in s.silent and keeping.is_sound(s, worker)
    assert g.state[task] == DONE and g.is_confirmed_at(task, worker)
    copies.change_places(s, g, task, worker)


def _are_held_by(g: Graph, w: Worker, tasks: Ints) -> bool:
    done = view(g.state).take(tasks) == DONE
    return bool((done & (view(g.holder).take(tasks) == w.id)).all())


def restore(s: Cluster, g: Graph, target: Worker, tasks: Ints) -> None:
    """Have a worker read values from storage. A pack is named as a holder by its negation."""
    assert target.id in s.accepting and (view(g.state).take(tasks) == RESTORING).all()
    assert not view(g.copies.backups[0]).take(tasks).any()
    assert (view(g.size).take(tasks) <= target.memory_limit).all()
    packs = view(g.copies.saved).take(tasks)
    is_sheltered = np.array([pack in g.copies.sheltered for pack in packs.tolist()])
    for sheltered, some in (False, ~is_sheltered), (True, is_sheltered):
        if some.any():
            copies.order(s, g, target, tasks[some], -packs[some], sheltered=sheltered)


def preempt(s: Cluster, w: Worker, g: Graph, run: Running) -> None:
    """Have a run killed. It is handed back once its process has exited, with the worker's queue."""
    assert g.may_be_stopped(run.task)
    g.attempts.interrupted.add(run.task)
    finishing.bill(g, int(1e6 * min(max(0.0, run.seconds), s.now - g.submitted_at)))
    s.stirred[g.id] = g
    s.outbox(w.id).append(Preempt(run.assignment))


def supersede(s: Cluster, w: Worker, g: Graph, tasks: list[int]) -> None:
    """Take runs from a silent worker, without waiting to hear that they have stopped.

    A run stays if one of its readers does. That reader might yet report a result made from a value
    whose fingerprint we would never learn. A fragile graph's stays if its input might, which would
    then be lost if it was an inner value.
    """
    assert w.id in s.silent and g.submit.speculate
    if has_units(g) and keeping.is_fragile(g) and len(tasks) < g.loads[w.id].runs:
        tasks = [task for task in tasks if g.state[task] == ASSIGNED]
    names, taken = [], []
    for task in sorted(tasks, reverse=True):
        assert g.holder[task] == w.id and not g.flags[task] & SIDE_EFFECTS
        if not any(AHEAD <= g.state[x] <= ASSIGNED for x in g.readers_of(task)):
            names.append(g.assignment[task])
            taken.append(task)
            repair.unassign(s, g, task)
    if names:
        s.counters["runs superseded"] += len(names)
        s.outbox(w.id).append(order := Cancel(g.id, s.next_ticket(), names))
        if not g.harmless:  # see ``stopping``
            stop = g.repairs.replaced.setdefault(w.id, Stop())
            stop.ticket, stop.tasks = order.ticket, stop.tasks.union(taken)


def stop_waiting_for(s: Cluster, silent: list[int]) -> None:
    """Have workers hand back the runs that wait for these. Their own patience would take 9 s."""
    assert s.silent.issuperset(silent)
    for w in s.accepting.values():
        if w.load.runs:
            s.outbox(w.id).append(PeersSilent(silent))


def write_off(s: Cluster, g: Graph, tasks: list[int]) -> None:
    """Give up values that only silent workers have, so that they are made again."""
    assert may_write_off(g)
    for task in tasks:
        assert g.state[task] == DONE and g.holder[task] != NO_WORKER and not s.sources(g, task)
        s.counters["silent values written off"] += 1
        repair.lose(s, g, task)
    repair.unpark(s, g)


def give_up_copies(s: Cluster, g: Graph, tasks: list[int]) -> None:
    """Do without these values' isolated or silent holders: use a backup, or make them again."""
    assert may_write_off(g)
    for task in tasks:
        if g.state[task] == DONE:
            silent = g.holder[task] in s.silent
            assert silent or s.workers[g.holder[task]].isolated
            s.counters["silent outputs given up" if silent else "isolated values given up"] += 1
            reports.remove_copy(s, g, task, g.holder[task])


def give_up_values(s: Cluster, g: Graph) -> None:
    """Free the room that a graph takes. What it still needs is made again."""
    assert g.harmless and may_write_off(g)
    s.counters["graphs that made way"] += 1
    for task in ((view(g.state) == DONE) & (view(g.holder) != NO_WORKER)).nonzero()[0].tolist():
        if g.state[task] == DONE:
            repair.do_without(s, g, task)
