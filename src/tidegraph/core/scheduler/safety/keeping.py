"""The one place that says what may be given up. Every policy asks here, and so does recovery.

Some values cannot be made again: their tasks ran at most once or wrote something, or they are
sealed, so that another value would fail their graph. Such a value must be lost only if its workers
are. When room is short, what goes is work of which no user has been told that it is done.
"""

import heapq
from typing import Final

import numpy as np

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, Mask, distinct, ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.tasks import DONE, RESTORING
from tidegraph.core.scheduler.tuning import (
    MAX_STRIKES,
    PATIENT_TICKS,
    PRECIOUS_LEASES,
    PRECIOUS_STRIKES,
)
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.names import AT_MOST_ONCE, INLINE, NO_WORKER, OUTPUT, SIDE_EFFECTS

_REAL_ROOM: Final = 0.01  # of a worker's memory


def is_fragile(g: Graph) -> bool:
    """Whether remaking a value could repeat a write, or fail the graph if it came out differently.

    Such a graph must lose nothing unless a worker does.
    """
    sealed = g.submit.persist or g.lending.imports or g.lending.sealed
    return bool(sealed or g.any_flags & AT_MOST_ONCE or g.attempts.losable_writes)


def is_kept(g: Graph) -> bool:
    return bool(g.submit.persist or g.submit.keep_seconds or g.any_flags & AT_MOST_ONCE)


def holds_irreplaceable(g: Graph) -> bool:
    """Whether workers have values of it that its user relies on, and that may not come again."""
    return is_kept(g) and bool(g.tally.held_bytes) and not g.shelf.saved


def is_irreplaceable(g: Graph, task: int) -> bool:
    """Whether making this value again is forbidden, repeats a write, or may fail its graph."""
    is_sealed = g.flags[task] & OUTPUT and task in g.lending.sealed
    return bool(is_sealed or g.flags[task] & SIDE_EFFECTS)


def irreplaceable(g: Graph) -> Ints:
    """The values that are kept because a second run is forbidden, or may fail the graph."""
    outputs = view(g.outputs) if g.submit.persist else ints([])
    outputs = outputs[view(g.flags).take(outputs) & OUTPUT != 0]
    return distinct(np.concatenate((outputs, ints(g.copies.pinned))))


def is_worth_taking_back(g: Graph, task: int) -> bool:
    """Whether its user was told that this value is kept, or it cannot be made again."""
    is_told = task in g.lending.sealed or (g.submit.separate and not g.flags[task] & INLINE)
    is_kept = g.flags[task] & OUTPUT and is_told
    return bool(is_kept or g.flags[task] & AT_MOST_ONCE) and not g.shelf.saved


def may_write_off(g: Graph) -> bool:
    """Whether it may do without workers that are silent or isolated, but alive."""
    return g.submit.speculate and not is_fragile(g)


def is_precious(s: Cluster, g: Graph, task: int) -> bool:
    """Whether it has only one copy to be had, and doing without that could fail its graph."""
    return is_fragile(g) and len(s.sources(g, task)) < 2


def may_condemn(s: Cluster, precious: bool, strikes: int, seconds: float) -> bool:
    """Whether a holder that answers pings has failed a reader so often that its copy is no use."""
    lasting = strikes >= PRECIOUS_STRIKES or seconds >= PRECIOUS_LEASES * s.settings.lease
    return strikes >= MAX_STRIKES and (lasting or not precious)


def is_sound(s: Cluster, worker: int) -> bool:
    """Whether a copy there can be counted on: the worker answers, and is staying."""
    return worker > 0 and bool(s.responsive[worker]) and not s.leaving[worker]


def are_sound(s: Cluster, workers: Ints) -> Mask:
    """As ``is_sound``. A backup that is yet to be confirmed is negative, and so is not."""
    workers = np.maximum(workers, NO_WORKER)
    sound: Mask = view(s.responsive).take(workers) > view(s.leaving).take(workers)
    sound &= workers != NO_WORKER
    return sound


def have_takers(s: Cluster, holders: Ints, sizes: Ints) -> Mask:
    """For each value, whether some worker besides its holder is there to take a copy."""
    largest = heapq.nlargest(2, [(w.memory_limit, w.id) for w in s.accepting.values()])
    (most, worker), (second, _), *_ = *largest, (0, 0), (0, 0)
    fits: Mask = sizes <= np.where(holders == worker, second, most)
    return fits


def may_lose_second_copies(s: Cluster, g: Graph, w: Worker, size: int) -> bool:
    """On a full worker, where its user's take so much.

    A dataset's go only for its owner's or readers' work, and only if they have filled the cluster.
    """
    if not is_real_room(w, size):
        return False
    if not any(x.submit.publication for x in g.lending.importers.values()):
        return True
    busy = [x for x in s.graphs.values() if x.has_work]
    own = [x for x in busy if x.user is g.user or g.id in x.lending.sources]
    if any(is_real_room(w, x.tally.held_bytes) for x in busy if x not in own):
        return False
    theirs = [x for x in s.graphs.values() if x.user is g.user or x in own]
    held, in_all = (sum([x.tally.held_bytes for x in xs]) for xs in (theirs, s.graphs.values()))
    return 2 * held >= in_all and bool(short_of_room(s, w, own))


def is_real_room(w: Worker, size: int) -> bool:
    return size >= _REAL_ROOM * w.memory_limit


def short_of_room(s: Cluster, w: Worker, graphs: list[Graph]) -> list[Graph]:
    """All but those that hold next to nothing of such a worker's memory, and are executing."""
    executing = {g for _, g, _ in s.running()}
    return [g for g in graphs if is_real_room(w, g.tally.held_bytes) or g not in executing]


def may_leave(s: Cluster, g: Graph, task: int) -> bool:
    """Whether this value can do without its copies on draining workers.

    A worker may have stopped seconds before it is called silent. So a value that is meant
    to survive a death also waits for a second copy if there is one to be had.
    """
    first, second = (column[task] for column in g.copies.backups)
    caches = [worker for worker, sure in g.copies.caches.get(task, {}).items() if sure]
    sound = sum([is_sound(s, worker) for worker in (g.holder[task], first, second, *caches)])
    if sound != 1 or not g.wants_backup(task) or g.shelf.saved:
        return sound > 0
    if g.copies.refusals.get(task, 0) >= PATIENT_TICKS:
        return True
    if not s.responsive[g.holder[task]]:  # a second copy can come only from the sound one
        return True
    coming = is_sound(s, -first) or is_sound(s, -second)
    takers = (w.id for w in s.accepting.values() if g.size[task] <= w.memory_limit)
    possible = not (first and second) and any(not g.is_at(task, x) for x in takers)
    return not (coming or possible or _is_to_be_saved(s, g, task))


def _is_to_be_saved(s: Cluster, g: Graph, task: int) -> bool:
    """Whether a pack is to stand in for a second worker, and has not failed at that."""
    failed = (n >= MAX_STRIKES and x in s.workers for x, n in g.copies.failed_saves.items())
    has_room = s.sheltered_bytes + g.size[task] <= s.settings.refuge
    has_place = s.settings.storage or has_room or bool(g.copies.saving)
    wanted = has_place and len(s.accepting) < 2 and not any(failed)
    return wanted and not is_fresh(s, g, g.pack_of(task), g.holder[task])


def is_fresh(s: Cluster, g: Graph, pack: int, holder: int) -> bool:
    """Whether a drain may rely on a pack. An older one may be on other storage, or purged."""
    began = s.workers[holder].drain_ticket if holder in s.workers else 0
    return g.copies.seen.get(pack, pack) > max(s.restart_ticket, began)


def is_on_storage(s: Cluster, g: Graph, pack: int) -> bool:
    """Whether it is known to be on the storage that this scheduler uses."""
    return pack not in g.copies.sheltered and g.copies.seen.get(pack, pack) > s.restart_ticket


def is_confirmed(g: Graph) -> bool:
    """Whether its user has been told of values that the cluster is to keep."""
    return g.submit.separate or (g.reported and bool(g.submit.persist or g.submit.keep_seconds))


def may_be_ended(g: Graph) -> bool:
    """Whether it has work that can be given up for lack of room."""
    if g.failure is not None or g.setback.is_suspended or not g.running:
        return False
    return bool(_unfinished_calls(g)) if g.submit.separate else not is_confirmed(g)


def end_for_room(s: Cluster, g: Graph, ending: Ending, amount: int) -> None:
    assert may_be_ended(g)
    if g.setback.failures:  # those are what its user needs to hear
        g.setback.is_suspended = g.setback.lacks_room = True
        s.changed[g.id] = g
        return
    for task in _unfinished_calls(g) if g.submit.separate else [-1]:
        s.fail(g, ending, task, amount=amount)


def is_stuck_over_cap(s: Cluster, g: Graph) -> bool:
    """Whether its user has had the time to come back under their cap, and has not."""
    user = g.user
    if user.share.over_cap_ticks < PATIENT_TICKS:
        return False
    own = (x for x in s.graphs.values() if x.user is user)  # they may have, since the last tick
    return 0 < user.memory_cap < sum([x.tally.held_bytes for x in own])


def _unfinished_calls(g: Graph) -> list[int]:
    """One that is being made again has already lost its value, so failing it gives up nothing.

    One that is to be restored has not.
    """
    calls = g.outputs if g.tally.outputs_left else ()
    return [
        task
        for task in calls
        if g.state[task] not in (DONE, RESTORING)
        if g.flags[task] & OUTPUT and task not in g.lending.dropped
        if not g.may_be_having_effects(task)
    ]
