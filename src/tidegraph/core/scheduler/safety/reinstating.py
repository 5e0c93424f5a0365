"""Taking back lost values that cannot be replaced, when a copy turns up.

A worker that is given up for its silence may only be cut off or paused. It then joins as new, with
the *remains* of its former incarnation, and keeps offering those until they are unwanted. They are
read as a pack is, under their old assignments.

So an irreplaceable value that is lost soon after a silence is only *missing*. It is ``RESTORING``
for a while, and is then made again. If that fails, it is dropped, and whoever was waiting fails.
But it is still reinstated when it is offered. The same goes for a call whose pack was unreadable.
A value whose pack cannot be read is taken from remains too.

A second run may rewrite files that the old value speaks of. So code with effects runs again only
for a reader, and its old value returns only once a reader has been told of the difference.
"""

from functools import partial
from typing import Final

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Client, Worker
from tidegraph.core.scheduler.model.tasks import ABSENT, DONE, RESTORING
from tidegraph.core.scheduler.safety import copies, gate, keeping, repair, storage
from tidegraph.core.scheduler.safety.moves import TO_ABSENT
from tidegraph.core.scheduler.tuning import (
    ABSENCE_TICKS,
    PRECIOUS_STRIKES,
    RETURN_LEASES,
    TICKS_PER_LEASE,
)
from tidegraph.protocol.control import Offer, Replicate, Status, Unwanted
from tidegraph.protocol.jobs import Ending, LossSeen
from tidegraph.protocol.names import AT_MOST_ONCE, NO_WORKER, OUTPUT, REMAINS

_STRAGGLING_TICKS: Final = 5  # workers that were cut off together do not join together
_MEMORY_SHARE: Final = 0.1  # that is restored for one ping, since remains are freed only afterwards


def on_offer(s: Cluster, w: Worker, offer: Offer) -> None:
    names = dict.fromkeys(offer.assignments)
    if (g := gate.live_graph(s, offer.graph)) is not None and g.running:
        missing = [task for task, x in g.copies.missing.items() if x.old.assignment in names]
        wanted = {g.copies.missing[task].old.assignment for task in missing}
        wanted.update(old.assignment for old in g.trial.unread.values())
        distant = _out_of_reach(s, g, offer.assignments)
        wanted.update(g.assignment[task] for task in distant)
        names = {name: None for name in names if name not in wanted}
        if w.id in s.accepting or w.status == Status.DRAINING:  # which then hands them over
            _restore(s, w, g, {*missing, *filter(partial(_has_failing_pack, g), distant)})
    if names:
        s.must_sync = True  # or a restart could find them missing
        s.outbox(w.id).append(Unwanted(offer.graph, list(names)))


def on_loss_seen(s: Cluster, client: Client, seen: LossSeen) -> None:
    """Only its owner's hearing counts, though through any of that user's clients."""
    if (g := gate.live_graph(s, seen.graph)) is not None and g.user is client.user:
        for missing in filter(None, map(g.copies.missing.get, seen.tasks)):
            missing.is_heard |= not missing.is_awaited


def _out_of_reach(s: Cluster, g: Graph, names: list[int]) -> list[int]:
    """The irreplaceable values among these that may yet prove to be missing."""
    state, holder = view(g.state), view(g.holder)
    unsound = (view(s.responsive) == 0) | (view(s.leaving) != 0)
    tasks = np.flatnonzero((state == RESTORING) | ((state == DONE) & unsound.take(holder)))
    tasks = tasks[np.isin(view(g.assignment).take(tasks), names)]
    return [task for task in tasks.tolist() if keeping.is_worth_taking_back(g, task)]


def _has_failing_pack(g: Graph, task: int) -> bool:
    is_tried = g.state[task] == RESTORING and g.pack_of(task)
    return bool(is_tried) and (task, -g.pack_of(task)) in g.attempts.bounces


def _restore(s: Cluster, w: Worker, g: Graph, offered: set[int]) -> None:
    tasks, has_effects = [], bool(offered) and g.rests_on_effects()
    orders = (x for x in s.to_workers.get(w.id, ()) if type(x) is Replicate)
    room = _MEMORY_SHARE * w.memory_limit - sum([sum(x.sizes) for x in orders])
    for task in sorted(offered, key=lambda x: (storage.is_only_kept(s, g, x), x)):
        missing = g.copies.missing.get(task)
        if (missing.old.size if missing else g.size[task]) > w.memory_limit:
            continue
        if missing and task in g.lending.dropped:
            _undrop(s, g, task, has_effects)
        elif missing and g.state[task] == ABSENT and missing.is_awaited and g.needed[task]:
            repair.activate(s, g, task)
        is_wanted = (missing and missing.is_awaited) or _has_failing_pack(g, task)
        if not is_wanted or g.state[task] != RESTORING or task in g.lending.dropped:
            continue
        is_free = g.copies.backups[0][task] == NO_WORKER
        if missing and is_free:
            missing.offered_at = s.now
        if is_free and room > 0:
            g.copies.offered_until.pop(task, None)
            room -= g.size[task]
            tasks.append(task)
        elif g.pack_of(task):  # which is to leave the next turn to this offer
            g.copies.offered_until[task] = s.now + 2 * s.tick_seconds
    if tasks:
        copies.order(s, g, w, columns.ints(tasks), np.full(len(tasks), -REMAINS))


def _undrop(s: Cluster, g: Graph, task: int, has_effects: bool) -> None:
    """Make it an output again, once all that its failure set off has been seen through."""
    is_settling = g.flags[task] & OUTPUT or g.state[task] != ABSENT or g.repairs.undoing
    is_settling = is_settling or any(x.repairs.pending for x in [g, *g.lending.importers.values()])
    if is_settling or g.trial.unread or g.is_in_doubt:
        return
    missing, ending = g.copies.missing[task], g.lending.dropped[task]
    has_not_run = ending is not None and ending.ending is Ending.NOT_REPEATABLE
    if has_effects and not (missing.is_heard or has_not_run):
        return
    s.counters["values reinstated"] += 1
    old, missing.failure = missing.old, g.lending.dropped.pop(task)
    g.assignment[task], g.size[task] = old.assignment, old.size
    g.fingerprint[task], missing.is_awaited = old.fingerprint, not old.pack
    if old.pack:
        g.copies.saved[task] = old.pack
    g.lending.released.add(task)
    repair.reclaim_output(s, g, task)


def tend(s: Cluster, g: Graph) -> None:
    """Stop waiting for what is overdue, and forget what nobody could read any more."""
    lending, has_effects = g.lending, g.rests_on_effects()
    for task, missing in list(g.copies.missing.items()):
        is_let_go = lending.retired or task in lending.unwanted
        is_spare = is_let_go and not (lending.claims.get(task) or task in lending.holds)
        if task in lending.dropped:
            if is_spare:
                del g.copies.missing[task]
            elif missing.old.pack:
                _undrop(s, g, task, has_effects)
        elif missing.is_awaited and g.state[task] == RESTORING and not g.copies.backups[0][task]:
            if g.needed[task] == g.copies.kept[task] + (task in g.copies.pinned):
                g.state[task] = TO_ABSENT[RESTORING]
            elif _is_overdue(s, g, task, is_lazy=is_spare or has_effects):
                storage.give_up(s, g, task)
    if any(w.joined_at == s.now for w in s.workers.values()):  # it may have the storage
        for task, missing in g.copies.missing.items():
            if missing.failure and missing.old.pack and g.state[task] == RESTORING:
                storage.tell_of_return(s, g, task)


def _is_overdue(s: Cluster, g: Graph, task: int, *, is_lazy: bool) -> bool:
    missing, waited = g.copies.missing[task], ABSENCE_TICKS - s.absence(g)
    is_bequeathed = g.submit.persist or g.any_flags & AT_MOST_ONCE  # see ``storage.on_bequeathed``
    if is_bequeathed and s.settings.storage_away and missing.old.assignment <= s.restart_assignment:
        return False  # its worker may have saved it there, so it waits as a known pack does
    is_offered = s.now < missing.offered_at + _STRAGGLING_TICKS * s.tick_seconds
    if is_offered and missing.strikes < PRECIOUS_STRIKES:
        return False
    is_hopeless = bool(g.flags[task] & AT_MOST_ONCE or missing.failure)
    if waited < (RETURN_LEASES * TICKS_PER_LEASE if is_hopeless else _STRAGGLING_TICKS):
        return False
    if (is_hopeless or is_lazy) and not g.trial.unread and storage.is_only_kept(s, g, task):
        return False
    return all(w.has_answered or w.silent_ticks > _STRAGGLING_TICKS for w in s.workers.values())
