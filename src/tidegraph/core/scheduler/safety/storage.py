"""Values on shared storage.

A worker writes some of its values into one file, a *pack*. A value that is saved and then lost is
restored under its old assignment, so nothing that was made from it is in doubt. If the pack cannot
be read, that is one more loss, and the task runs again. Where that may fail, the pack is first
tried by several workers, until something has long waited for it. See also ``trials``.
"""

from array import array
from bisect import bisect_left, bisect_right
from typing import Final

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import view
from tidegraph.core.scheduler.model.graph import Graph, Missing
from tidegraph.core.scheduler.model.parties import NEVER, Worker
from tidegraph.core.scheduler.model.tasks import DONE, RESTORING
from tidegraph.core.scheduler.safety import (
    calls,
    copies,
    doubling,
    finishing,
    imports,
    keeping,
    repair,
    suspending,
    trials,
)
from tidegraph.core.scheduler.safety.moves import TO_DONE
from tidegraph.core.scheduler.tuning import (
    HOT_READERS,
    MAX_STRIKES,
    PRECIOUS_STRIKES,
    RETURN_LEASES,
)
from tidegraph.protocol.control import Save, Saved, Status
from tidegraph.protocol.jobs import KEPT, Ending, GraphFailed, Made
from tidegraph.protocol.names import AT_MOST_ONCE, INLINE, NO_WORKER, OUTPUT
from tidegraph.protocol.scheduler_io import Bequeathed, DeletePacks

_ASKING_SECONDS: Final = 5.0  # a client that still waits for a value asks again sooner


def save(
    s: Cluster,
    g: Graph,
    holder: Worker,
    tasks: list[int],
    unless: int = 0,
    *,
    sheltered: bool = False,
) -> None:
    if not g.copies.saved:
        g.copies.saved = array("q", [0]) * len(g.state)
    pack, names = s.next_ticket(), [g.assignment[task] for task in tasks]
    g.copies.packs.add(pack)
    if sheltered:  # a check takes no room, unless it fails
        _charge_refuge(s, g, pack, [] if unless else tasks)
    g.copies.saving[pack] = holder.id, tasks, names
    s.outbox(holder.id).append(Save(g.id, pack, names, unless, sheltered))


def _charge_refuge(s: Cluster, g: Graph, pack: int, tasks: list[int]) -> None:
    size = sum([g.size[task] for task in tasks])
    s.sheltered_bytes += size - g.copies.sheltered.get(pack, 0)
    g.copies.sheltered[pack] = size


def on_saved(s: Cluster, w: Worker, report: Saved) -> None:
    g = s.graphs[report.graph]
    tasks, names = g.copies.saving.pop(report.pack)[1:]
    s.stirred[g.id] = g
    if report.needless:
        g.copies.packs.discard(report.pack)
        s.sheltered_bytes -= g.copies.sheltered.pop(report.pack, 0)
        for pack in {g.copies.saved[task] for task in tasks} - {0}:
            g.copies.seen[pack] = max(report.pack, g.copies.seen.get(pack, 0))
        return
    s.counters["packs saved" if report.ok else "packs not saved"] += 1
    if s.leaving[w.id]:
        s.must_sync |= report.ok  # if that fails, the worker's lease stops, and it bequeaths
        g.copies.failed_saves[w.id] = 0 if report.ok else g.copies.failed_saves.get(w.id, 0) + 1
    superseded = {report.pack}
    if report.ok:
        index = columns.ints(tasks)
        same = view(g.assignment).take(index) == columns.ints(names)
        if report.left_out:
            same &= ~np.isin(names, report.left_out)
        index = index[same & (view(g.state).take(index) >= DONE)]
        earlier = view(g.copies.saved).take(index)
        superseded.update(earlier.tolist())
        if report.pack in g.copies.sheltered:
            _charge_refuge(s, g, report.pack, tasks)
            stored = [x for x in superseded - {report.pack} if is_stored_for(s, g, x, w.id)]
            index = index[~np.isin(earlier, stored)] if stored else index
        view(g.copies.saved)[index] = report.pack
        if g.copies.awaited:
            doubling.on_saved(s, g, index.tolist())
    unused = [x for x in superseded if x in g.copies.sheltered and x not in view(g.copies.saved)]
    if unused:
        delete_packs(s, g, g.copies.packs.difference(unused))


def is_stored_for(s: Cluster, g: Graph, pack: int, holder: int) -> bool:
    """Whether storage has come first in this worker's drain, so that the refuge is not needed."""
    return pack not in g.copies.sheltered and keeping.is_fresh(s, g, pack, holder)


def on_bequeathed(s: Cluster, g: Graph, news: Bequeathed) -> None:
    if not g.running:
        return
    s.counters["packs bequeathed"] += 1
    if not g.copies.saved:
        g.copies.saved = array("q", [0]) * len(g.state)
    g.copies.packs.add(news.pack)
    g.copies.seen[news.pack] = s.last_ticket  # since its number does not tell its age
    outputs = view(g.outputs) if g.submit.persist else columns.ints([])
    outputs = outputs[view(g.flags).take(outputs) & OUTPUT != 0]
    tasks = np.concatenate((outputs, columns.ints(g.copies.pinned)))
    tasks = np.arange(len(g.state)) if g.any_flags & AT_MOST_ONCE else tasks
    tasks = tasks[view(g.state).take(tasks) == DONE]
    same = np.isin(view(g.assignment).take(tasks), news.assignments)
    view(g.copies.saved)[tasks[same]] = news.pack
    names = set(news.assignments) if g.copies.missing else ()
    for task, missing in g.copies.missing.items():
        if missing.old.assignment in names and not missing.old.pack:
            missing.old.pack = news.pack
            if missing.is_awaited:
                g.copies.saved[task], missing.is_awaited = news.pack, False


def delete_packs(s: Cluster, g: Graph, wanted: set[int]) -> None:
    """Delete all but these, and any that are being written or read."""
    saved = view(g.copies.saved)
    if doomed := sorted(g.copies.packs - wanted - g.busy_packs()):
        g.copies.packs.difference_update(doomed)
        g.copies.seen = {x: at for x, at in g.copies.seen.items() if x in g.copies.packs}
        s.sheltered_bytes -= sum([g.copies.sheltered.pop(pack, 0) for pack in doomed])
        tasks = saved.nonzero()[0]
        saved[tasks[np.isin(saved.take(tasks), doomed)]] = 0
        s.afterwards.append(DeletePacks(g.id, doomed))


def on_restored(s: Cluster, w: Worker, g: Graph, task: int) -> None:
    s.counters["values restored"] += 1
    g.attempts.bounced_at.pop(tries := (task, -g.pack_of(task)), None)
    g.attempts.bounces.pop(tries, None)
    g.copies.sought.pop(task, None)
    if (missing := g.copies.missing.pop(task, None)) and missing.failure:
        tell_of_return(s, g, task)
    g.state[task] = TO_DONE[g.state[task]]
    g.holder[task], g.copies.backups[0][task] = w.id, NO_WORKER
    g.tally.held_bytes += g.size[task]
    if g.reader_count(task) >= HOT_READERS:
        copies.mark_hot(s, g, task)
    finishing.wake_readers(s, g, task)
    if g.flags[task] & OUTPUT:
        finishing.on_output(s, g, task)
        if g.submit.separate and g.flags[task] & INLINE:  # it was lost before it was reported
            if g.copies.doubled:
                doubling.on_finished(s, g, [task])
            calls.on_finished(s, g, [task])
        imports.release_unclaimed(s, g, [task])
    s.schedule_review(g, task)  # it may be pinned, or on a worker that has begun to drain
    g.repairs.unneeded.append(task)  # or its readers may have done without it


def tell_of_return(s: Cluster, g: Graph, task: int) -> None:
    """Its client has been told that this value is lost, and may now ask for it again."""
    s.must_sync = True
    s.tell_client(g.client, Made(g.id, [task], [g.assignment[task]], [KEPT]))


def on_not_restored(s: Cluster, w: Worker, g: Graph, task: int) -> None:
    """A busy store can time out, so a pack is given up only after several tries."""
    if (missing := g.copies.missing.get(task)) and missing.is_awaited:
        missing.strikes += w.status != Status.PAUSED
        copies.release_backups(s, g, task)
        return
    tries = task, -g.copies.saved[task]
    g.attempts.bounces[tries] = g.attempts.bounces.get(tries, 0) + (w.status == Status.ACTIVE)
    if g.attempts.bounces[tries] < MAX_STRIKES:
        copies.release_backups(s, g, task)
        copies.expose(s, g, [task])
    elif _is_worth_waiting_for(s, w, g, task):
        copies.release_backups(s, g, task)  # the next tick finds it another reader
    else:
        give_up(s, g, task)


def _is_worth_waiting_for(s: Cluster, w: Worker, g: Graph, task: int) -> bool:
    """Storage that is not mounted yet looks like a pack that has gone."""
    kept = g.flags[task] & OUTPUT and (g.submit.persist or g.submit.keep_seconds)
    promised = kept or g.flags[task] & AT_MOST_ONCE
    if not (promised or task in g.copies.pinned):
        return False
    is_away = s.settings.storage_away and g.copies.mounted_at != s.restart_ticket
    if is_away and (promised or _has_results_to_match(g)):
        return True  # until the scheduler is restarted, with the storage or without asking for it
    tries, lease = (task, -g.copies.saved[task]), s.settings.lease
    # Giving one up calls for those that it was made from, which must not each wait in turn,
    # unless this worker is too new to have had its time.
    waited = s.now < g.copies.pack_lost_at + lease and s.now >= w.joined_at + RETURN_LEASES * lease
    if tries in g.attempts.bounced_at or not waited:
        since = g.attempts.bounced_at.setdefault(tries, s.now)
        if s.now < since + RETURN_LEASES * lease or g.attempts.bounces[tries] < PRECIOUS_STRIKES:
            return True
    if promised and is_only_kept(s, g, task):
        return True  # giving it up would gain nothing, and might fail its graph
    newest = max([x.joined_at for x in s.workers.values()])
    if promised and s.now < newest + PRECIOUS_STRIKES * s.tick_seconds:
        return True  # that worker may have the storage, and has yet to have its turn
    pending = [g]
    while pending:
        if (x := pending.pop()).copies.pack_lost_at != s.now:
            x.copies.pack_lost_at = s.now
            pending += x.lending.sources.values()
    return False


def _has_results_to_match(g: Graph) -> bool:
    """Whether some have been read, or could be restored and read while others are made again."""
    saved = g.submit.persist and (view(g.state).take(view(g.outputs)) == RESTORING).any()
    return bool(g.lending.sealed or saved)


def await_larger_worker(s: Cluster, g: Graph, task: int) -> None:
    """None could hold this saved value. If none comes, its task is left to say what is wrong.

    But a result that its user has is kept for as long as nobody asks for it.
    """
    tries = task, -g.copies.saved[task]
    if is_only_kept(s, g, task):
        g.attempts.bounced_at.pop(tries, None)
        return
    since = g.attempts.bounced_at.setdefault(tries, s.now)
    if s.now >= since + RETURN_LEASES * s.settings.lease:
        give_up(s, g, task)


def is_only_kept(s: Cluster, g: Graph, task: int) -> bool:
    """Whether its user has been told of it, or may retry its graph, and nothing waits for it."""
    if g.setback.report is not None:
        return task not in g.lending.watchers
    if g.is_in_doubt and g.flags[task] & OUTPUT:  # none is read until all have been made
        return False
    if not g.flags[task] & OUTPUT:
        return g.needed[task] == g.copies.kept[task] + (task in g.copies.pinned)
    told = g.submit.separate or (g.submit.persist and g.reported)
    read = g.needed[task] > 1 + g.copies.kept[task] + (task in g.copies.pinned)
    asked = _has_reader(g, task) or g.copies.sought.get(task, -NEVER) >= s.now - _ASKING_SECONDS
    return told and g.flags[task] & (OUTPUT | INLINE) == OUTPUT and not (read or asked)


def _has_reader(g: Graph, task: int) -> bool:
    """Datasets claim an output too, and so do failed graphs that may be retried."""
    importers = g.lending.importers.values()
    if not g.pack_of(task) or g.attempts.bounces.get((task, -g.pack_of(task))):
        pending = (x.submit.publication for x in importers if not x.reported)
        if any(task in x.outputs[g.id] for x in pending if x):
            return True
    if not any(x.lending.claiming and not x.setback.is_suspended for x in importers):
        return False
    published = [x.submit.publication.outputs[g.id] for x in importers if x.submit.publication]
    standing = sum([bisect_right(x, task) - bisect_left(x, task) for x in published])
    return g.lending.claims.get(task, 0) > standing


def give_up(s: Cluster, g: Graph, task: int) -> None:
    s.counters["values not restored"] += 1
    g.copies.sought.pop(task, None)
    may_turn_up = g.pack_of(task) or g.setback.count
    if g.flags[task] & AT_MOST_ONCE and may_turn_up and suspending.may_be_kept(g):
        _keep_for_a_retry(s, g, task)
        return
    if (old := g.as_unread(task)).pack:
        trials.begin(g, task)
    missing = repair.unsave(s, g, task)
    if missing or (g.submit.separate and keeping.is_worth_taking_back(g, task)):
        g.copies.missing[task] = missing or Missing(old, is_awaited=False)
    if missing and missing.failure:  # making it again has been tried
        s.drop(g, missing.failure)
    elif g.needed[task] > g.copies.kept[task]:
        repair.activate(s, g, task)


def _keep_for_a_retry(s: Cluster, g: Graph, task: int) -> None:
    """It cannot be made again. So its graph fails for now, and it is still to be restored."""
    ending = Ending.UNREADABLE if g.pack_of(task) else Ending.NOT_REPEATABLE
    suspending.on_failure(s, g, task, GraphFailed(g.id, ending, task))
    g.setback.is_suspended = True
    g.attempts.wait_anew_for_packs()
    g.copies.pack_lost_at = -NEVER  # so that a retry waits as long
    copies.release_backups(s, g, task)
