"""Where the copies of a value are: releasing them, replacing those that go, and ordering more.

A value has one *holder*. It may also have two *backups*, which a worker keeps until it is released,
and if it is hot any number of *caches*, which a worker may drop.

The scheduler lists a copy from the moment it orders one, and sends a ``Release`` whenever it takes
one off the list. Orders and releases travel in one stream, so no crossing of messages can leave a
copy that nobody will release.
"""

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import Worker
from tidegraph.core.scheduler.model.tasks import DONE
from tidegraph.core.scheduler.safety import keeping
from tidegraph.core.scheduler.safety.moves import TO_ABSENT
from tidegraph.core.scheduler.tuning import BULKY_BYTES, HOT_READERS, SPREAD_BYTES
from tidegraph.protocol.control import Replicate
from tidegraph.protocol.names import AT_MOST_ONCE, NO_WORKER


def discard(s: Cluster, g: Graph, tasks: list[int]) -> None:
    """Release every copy of these values. Those that no worker holds are left as they are."""
    copies = g.copies
    if g.barriers:
        for task in filter(g.barriers.__contains__, tasks):
            _end_hold(s, g, task)
    if copies.caches:
        for task in filter(copies.caches.__contains__, tasks):
            copies.spreading.discard(task)
            for worker in copies.caches.pop(task):
                s.release(worker, g, [g.assignment[task]])
    if len(tasks) >= s.settings.bulk:
        index, holders = columns.ints(tasks), view(g.holder)
        index = index[(holders.take(index) != NO_WORKER) & (view(g.state).take(index) == DONE)]
        for column in (holders, *map(view, copies.backups if copies.backed_up else ())):
            _release_from(s, g, column, index)
        g.tally.held_bytes -= int(view(g.size).take(index).sum())
        g.state.move_all(index, TO_ABSENT)
        return
    for task in tasks:
        if g.holder[task] != NO_WORKER and g.state[task] == DONE:
            s.release(g.holder[task], g, [g.assignment[task]])
            g.holder[task] = NO_WORKER
            if copies.backed_up:
                release_backups(s, g, task)
            g.tally.held_bytes -= g.size[task]
            g.state[task] = TO_ABSENT[g.state[task]]


def leave_to_shelf(s: Cluster, g: Graph, task: int) -> None:
    """Release every copy of an output that is on its job's shelf. It stays ``DONE``."""
    for worker in _others(g, task):
        strike_off(s, g, task, worker)
    g.copies.caches.pop(task, None)
    g.copies.spreading.discard(task)
    s.release(g.holder[task], g, [g.assignment[task]])
    g.holder[task] = NO_WORKER
    g.tally.held_bytes -= g.size[task]
    g.shelf.alone.add(task)


def _end_hold(s: Cluster, g: Graph, barrier: int) -> None:
    """Nothing needs this barrier any more, so it has no more need of its splits."""
    if g.barriers[barrier].holding:
        g.barriers[barrier].holding = False
        if g.state[barrier] == DONE:
            g.state[barrier] = TO_ABSENT[DONE]
        splits, needed = view(g.inputs_of(barrier)), view(g.needed)
        needed[splits] -= 1
        discard(s, g, splits[needed.take(splits) == 0].tolist())


def release_backups(s: Cluster, g: Graph, task: int) -> None:
    for column in g.copies.backups:
        if column[task]:
            s.release(abs(column[task]), g, [g.assignment[task]])
            column[task] = NO_WORKER


def _release_from(s: Cluster, g: Graph, column: Ints, tasks: Ints) -> None:
    """Release the copies that one column lists for these tasks."""
    tasks = tasks[column.take(tasks) != NO_WORKER]
    if len(tasks):
        for worker, names in columns.grouped(abs(column.take(tasks)), view(g.assignment)[tasks]):
            s.release(worker, g, names)
        column[tasks] = NO_WORKER


def discard_unneeded(s: Cluster, g: Graph, tasks: list[int]) -> None:
    discard(s, g, [task for task in tasks if not g.needed[task]])


def pin(g: Graph, task: int) -> None:
    if task not in g.copies.pinned:
        g.copies.pinned.add(task)
        g.needed[task] += 1


def unpin(s: Cluster, g: Graph, tasks: list[int]) -> None:
    """Stop keeping these, except those that could not be made again as they are."""
    tasks = [t for t in tasks if t not in g.attempts.mismatches and not g.flags[t] & AT_MOST_ONCE]
    for task in tasks:
        g.copies.pinned.remove(task)
        g.needed[task] -= 1
    discard_unneeded(s, g, tasks)


def expose(s: Cluster, g: Graph, tasks: list[int]) -> None:
    """Have policy find each of these a worker."""
    g.copies.exposed.fromlist(tasks)
    s.stirred[g.id] = g


def order(
    s: Cluster, g: Graph, target: Worker, tasks: Ints, sources: Ints, *, sheltered: bool = False
) -> None:
    """Have a worker fetch backups. It is none of their holders, and each has a column free."""
    first, second = map(view, g.copies.backups)
    listed = tasks.tolist()
    free = first.take(tasks) == NO_WORKER
    assert not second.take(tasks[~free]).any(), "a third backup"
    first[tasks[free]] = second[tasks[~free]] = -target.id
    for task in filter(g.copies.caches.__contains__, listed) if g.copies.caches else ():
        if g.copies.caches[task].pop(target.id, False):  # it becomes the backup, and is confirmed
            (first if first[task] == -target.id else second)[task] = target.id
    g.copies.backed_up = True
    s.introduce(target, g)
    names, sizes = (view(column).take(tasks).tolist() for column in (g.assignment, g.size))
    message = Replicate(g.id, listed, names, sources.tolist(), sizes, False, sheltered=sheltered)
    message.optional = all(x > 0 and not s.leaving[x] for x in set(message.holders))
    s.outbox(target.id).append(message)


def _order_one(s: Cluster, g: Graph, w: Worker, task: int, source: int, surplus: bool) -> None:
    s.introduce(w, g)
    messages = s.outbox(w.id)
    last = messages[-1] if messages else None
    if not (
        type(last) is Replicate
        and (last.graph, last.surplus, last.optional) == (g.id, surplus, False)
    ):
        last = Replicate(g.id, [], [], [], [], surplus)
        messages.append(last)
    last.tasks.append(task)
    last.assignments.append(g.assignment[task])
    last.holders.append(source)
    last.sizes.append(g.size[task])


def mark_hot(s: Cluster, g: Graph, task: int) -> None:
    if 4 * g.size[task] < BULKY_BYTES and g.reader_count(task) < len(s.accepting):
        return  # few workers will read it twice, and listing a cache costs more than a fetch
    g.copies.caches.setdefault(task, {})
    if g.size[task] >= SPREAD_BYTES:
        g.copies.spreading.add(task)


def source_for(s: Cluster, g: Graph, task: int, w: Worker) -> int:
    """Where a worker gets a value that is hot, or whose holder is not answering."""
    sources = s.sources(g, task)
    if w.id in sources or g.holder[task] == w.id:
        return w.id
    sources = [x for x in sources if x not in s.pool.emptying] or sources
    if g.size[task] >= SPREAD_BYTES:
        sources = [x for x in sources if s.workers[x].peer.host == w.peer.host] or sources
    caches = g.copies.caches.get(task)
    source = sources[len(caches or ()) % len(sources)]
    if caches is not None and g.needed[task] >= HOT_READERS and not g.is_at(task, w.id):
        caches[w.id] = False
        _order_one(s, g, w, task, source, surplus=True)
    return source


def strike_off(s: Cluster, g: Graph, task: int, worker: int) -> None:
    """Release one backup or cache."""
    g.copies.short = g.copies.doubled
    g.copies.moves += 1
    for column in g.copies.backups:
        if abs(column[task]) == worker:
            column[task] = NO_WORKER
    g.copies.caches.get(task, {}).pop(worker, None)
    s.release(worker, g, [g.assignment[task]])


def _heirs(s: Cluster, g: Graph, task: int) -> list[int]:
    """The living workers that have confirmed a copy, the most dependable first."""
    heirs = [column[task] for column in g.copies.backups]
    heirs += [worker for worker, confirmed in g.copies.caches.get(task, {}).items() if confirmed]
    living = filter(s.workers.__contains__, heirs)
    return sorted(living, key=lambda worker: (not s.responsive[worker], s.leaving[worker]))


def promote(s: Cluster, g: Graph, task: int) -> bool:
    """Make a confirmed copy the main one, and release that. False if there is none to be had."""
    if not (heirs := _heirs(s, g, task)):
        return False
    s.counters["copies promoted"] += 1
    s.release(g.holder[task], g, [g.assignment[task]])
    _make_holder(s, g, task, heirs[0])
    return True


def _make_holder(s: Cluster, g: Graph, task: int, heir: int) -> None:
    caches = g.copies.caches.get(task, {})
    g.copies.moves += 1
    g.copies.short = g.copies.doubled
    g.holder[task] = heir
    for column in g.copies.backups:
        if column[task] == heir:
            column[task] = NO_WORKER
    if caches.pop(heir, False):
        insist(s, g, task)


def insist(s: Cluster, g: Graph, task: int) -> None:
    """Tell a holder that what it took for a cache is not to be dropped."""
    _order_one(s, g, s.workers[g.holder[task]], task, g.holder[task], surplus=False)


def rely_on_a_leaver(s: Cluster, g: Graph, task: int) -> None:
    """Make a copy on a draining worker the main one, so that it stays until it is replaced."""
    holder = g.holder[task]
    heir = next(filter(s.leaving.__getitem__, _heirs(s, g, task)), NO_WORKER)
    if heir == NO_WORKER or (s.leaving[holder] and s.responsive[holder] >= s.responsive[heir]):
        return
    change_places(s, g, task, heir)


def change_places(s: Cluster, g: Graph, task: int, heir: int) -> None:
    """Make a confirmed copy the main one, and keep that as a backup."""
    holder, backups = g.holder[task], g.copies.backups
    if places := [x for x in backups if x[task] == heir] or [x for x in backups if not x[task]]:
        _make_holder(s, g, task, heir)
        places[0][task], g.copies.backed_up = holder, True


def tend(s: Cluster, g: Graph, task: int) -> bool:
    """Bring a finished task's copies in line with who is alive. False if none is left."""
    if g.holder[task] == NO_WORKER:
        return True
    if g.holder[task] not in s.workers and not promote(s, g, task):
        return False
    for worker in _others(g, task):
        if worker not in s.workers:
            strike_off(s, g, task, worker)
    if any(map(s.leaving.__getitem__, [g.holder[task], *_others(g, task)])):
        if not keeping.may_leave(s, g, task):
            rely_on_a_leaver(s, g, task)
        spare = _spare_on_a_leaver(s, g, task)
        for worker in filter(s.leaving.__getitem__, _others(g, task)):
            if worker != spare:
                strike_off(s, g, task, worker)
        if s.leaving[g.holder[task]] and keeping.may_leave(s, g, task):
            promote(s, g, task)
        elif s.leaving[g.holder[task]] and set(_heirs(s, g, task)) - {spare}:
            g.copies.lingering.add(task)
    if s.leaving[g.holder[task]] or g.wants_backup(task):
        expose(s, g, [task])
    return True


def _spare_on_a_leaver(s: Cluster, g: Graph, task: int) -> int:
    """A second copy stays on a draining worker until one that is staying has the value."""
    heirs = _heirs(s, g, task)
    if not g.wants_backup(task) or any(keeping.is_sound(s, x) for x in (g.holder[task], *heirs)):
        return NO_WORKER
    backups = [column[task] for column in g.copies.backups]
    spare = next((x for x in heirs if s.leaving[x] and x in backups), NO_WORKER)
    # The other column must be free for its replacement.
    return NO_WORKER if any(x > 0 and not s.leaving[x] for x in backups) else spare


def _others(g: Graph, task: int) -> list[int]:
    backups = [abs(column[task]) for column in g.copies.backups if column[task]]
    return [*backups, *g.copies.caches.get(task, ())]


def tend_backups(s: Cluster, g: Graph, tasks: Ints) -> None:
    """The routine part of ``tend``, for many values: keep only the sound copies, if any."""
    holder, leaving = view(g.holder), view(s.leaving)
    g.copies.moves += 1
    g.copies.short = g.copies.doubled
    if draining := [worker for worker in s.workers if s.leaving[worker]]:
        tasks = _set_aside_delicate(s, g, tasks, draining)
    for backup in map(view, g.copies.backups):
        heirs = np.maximum(backup.take(tasks), NO_WORKER)
        sound = (heirs > 0) & (view(s.responsive).take(heirs) != 0)
        promoted = tasks[(leaving.take(holder.take(tasks)) > leaving.take(heirs)) & sound]
        s.counters["backups promoted"] += len(promoted)
        _release_from(s, g, holder, promoted)
        holder[promoted] = backup.take(promoted)
        backup[promoted] = NO_WORKER
    tasks = tasks[leaving.take(holder.take(tasks)) == 0]
    for backup in map(view, g.copies.backups):
        _release_from(s, g, backup, tasks[leaving.take(abs(backup.take(tasks))) != 0])


def _set_aside_delicate(s: Cluster, g: Graph, tasks: Ints, draining: list[int]) -> Ints:
    """Leave to ``tend`` those that ``keeping`` must be asked about, and give the others."""
    places = [abs(view(column).take(tasks)) for column in (g.holder, *g.copies.backups)]
    delicate = (view(s.responsive).take(places[0]) == 0) | g.want_backups(tasks)
    delicate &= np.isin(places, draining).any(axis=0)
    g.repairs.reviews.fromlist(tasks[delicate].tolist())
    routine: Ints = tasks[~delicate]
    return routine
