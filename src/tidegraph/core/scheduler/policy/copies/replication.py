"""Finding workers for the backups that are wanted, and for values that are to be restored."""

import numpy as np

from tidegraph.core.scheduler.model import columns
from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import Ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.parties import NEVER, Worker
from tidegraph.core.scheduler.model.tasks import DONE, RESTORING
from tidegraph.core.scheduler.policy.copies import stranding
from tidegraph.core.scheduler.policy.placement import affinity
from tidegraph.core.scheduler.safety import commands
from tidegraph.core.scheduler.tuning import (
    BUDDIES,
    MAX_STRIKES,
    MEMORY_SECONDS,
    SILENT_TICKS,
)
from tidegraph.protocol.control import Status
from tidegraph.protocol.names import NO_WORKER


def backups(g: Graph, tasks: Ints, confirmed: bool = False) -> Ints:
    """How many each of these values has."""
    first, second = (view(column).take(tasks) for column in g.copies.backups)
    count: Ints = np.add(first > 0, second > 0, dtype=int)
    return count if confirmed else count + (first < 0) + (second < 0)


def _staying_backups(s: Cluster, g: Graph, tasks: Ints) -> Ints:
    count = backups(g, tasks)
    for column in g.copies.backups if len(s.accepting) < len(s.workers) else ():
        count -= view(s.leaving).take(abs(view(column).take(tasks)))
    return count


def held(g: Graph, tasks: Ints) -> Ints:
    """Those of these tasks whose values are on workers."""
    found: Ints = tasks[(view(g.state)[tasks] == DONE) & (view(g.holder)[tasks] != NO_WORKER)]
    return found


def by_holder(s: Cluster, g: Graph, tasks: Ints) -> list[tuple[Worker, Ints]]:
    """Leaving out the holders that are not answering."""
    groups = columns.grouped(view(g.holder).take(tasks), tasks)
    return [(s.workers[x], columns.ints(part)) for x, part in groups if s.responsive[x]]


def back_up(s: Cluster, g: Graph, tasks: Ints, count: int, turn: int = 0) -> None:
    """Bring each of these held values up to ``count`` backups. ``turn`` varies the buddies."""
    for holder, part in by_holder(s, g, tasks[_staying_backups(s, g, tasks) < count]):
        sizes = view(g.size).take(part)
        size, largest = int(sizes.sum()), int(sizes.max())
        refusals = g.copies.refusals
        refused = max([refusals.get(task, 0) for task in part.tolist()]) if refusals else 0
        for attempt in range(count + 1):
            target = _buddy(s, holder, size, largest, count * turn + attempt, count)
            if refused:  # the best in rank may be the one that has no room
                target = _any_able(s, holder, largest, refused + attempt) or target
            if target is not None:
                commands.back_up(s, g, holder, target, part)
                s.budget -= 8 + len(part) // 8
            if not len(part := part[_staying_backups(s, g, part) < count]):
                break


def _buddy(
    s: Cluster, holder: Worker, size: int, largest: int, turn: int, count: int
) -> Worker | None:
    """A worker far round the ring: by preference on another machine, prompt, roomy."""
    workers = s.pool.members
    start = s.pool.positions.get(holder.id, holder.id + s.last_ticket)
    best, best_rank = None, -23
    for step in range(turn, turn + BUDDIES) if workers else ():
        w = workers[_candidate(start, len(workers), step % BUDDIES, count)]
        rank = 4 * (w.peer.host != holder.peer.host) + (w.memory + size < w.memory_limit // 2)
        rank -= 2 * (w.lag > 0)  # what is awaited would wait for its late answer
        rank -= 6 * _was_full(s, w)  # it would have to give the copy up again
        rank -= 14 * (largest > w.memory_limit)  # it can be given only the smaller ones
        if w is not holder and rank > best_rank:
            best, best_rank = w, rank
            if rank == 5:
                break
    if best is not None and largest > best.memory_limit:  # one that is not among those may do
        return _any_able(s, holder, largest, turn) or best
    return best


def _was_full(s: Cluster, w: Worker) -> bool:
    return w.status == Status.FULL or s.now < w.full_at + MEMORY_SECONDS


def _spare_memory(s: Cluster, w: Worker) -> int:
    """What it can take and still be far from full. Negative if it is not so now."""
    return -1 if _was_full(s, w) else w.memory_limit // 2 - w.memory - w.spilled


def _any_able(s: Cluster, holder: Worker, size: int, turn: int) -> Worker | None:
    """Each that is large enough in turn, or each that has the memory free if there are any."""
    able = [w for w in s.pool.members if w is not holder and size <= w.memory_limit]
    able = [w for w in able if w.memory + size <= w.memory_limit] or able
    able = [w for w in able if not _was_full(s, w)] or able
    return able[(holder.id + turn) % len(able)] if able else None


def _candidate(start: int, workers: int, step: int, count: int) -> int:
    """A position in the ring. With two backups, each pair of steps divides it into *copysets*.

    The three workers of a copyset back up each other. A wave loses a value only by taking a whole
    copyset, and there are a third as many of those as if each worker chose two buddies of its own.
    """
    third = workers // 3
    if count < 2 or not third:
        return (start + max(workers * (1 + step) // (BUDDIES + 1), 1)) % workers
    row, column = divmod(start % (3 * third), third)
    other = (row + 1 + step % 2) % 3
    return other * third + (column + (other - row) * (step // 2)) % third


def place_exposed(s: Cluster, g: Graph) -> None:
    tasks = commands.take_exposed(g)
    if len(s.accepting) < len(s.workers):
        leaving = view(s.leaving).take(view(g.holder).take(tasks)) != 0
        if leaving.any():
            s.pool.exposed[g.id] = None
        tasks = tasks[~leaving]
    if len(tasks):
        place(s, g, tasks)


def place(s: Cluster, g: Graph, tasks: Ints) -> None:
    values, turn = held(g, tasks), int(s.now / s.tick_seconds)
    back_up(s, g, values, 1, turn)
    if g.copies.awaited and (lag := _lag_of_takers(s, g, values)):
        awaited = held(g, columns.ints(sorted(g.copies.awaited))).tolist()
        stranding.save_meanwhile(s, g, awaited, lag)
    if len(s.accepting) < len(s.workers):
        _back_up_again(s, g, values, turn)
    tasks = tasks[(view(g.state).take(tasks) == RESTORING) & (backups(g, tasks) == 0)]
    if g.copies.missing or g.copies.offered_until:  # those wait for an offer
        waiting = [t for t, x in g.copies.missing.items() if x.is_awaited]
        waiting += [t for t, until in g.copies.offered_until.items() if s.now < until]
        tasks = tasks[~np.isin(tasks, waiting)]
    if len(tasks) and (workers := s.pool.members):
        targets = [_reader(s, g, task, workers) for task in tasks.tolist()]
        for target, part in columns.grouped(columns.ints(targets), tasks):
            _restore(s, g, s.accepting[target], columns.ints(part))


def _lag_of_takers(s: Cluster, g: Graph, tasks: Ints) -> float:
    coming = set((-view(g.copies.backups[0]).take(tasks)).tolist())
    return max([s.workers[x].lag for x in coming if x in s.workers], default=0.0)


def _reader(s: Cluster, g: Graph, task: int, workers: list[Worker]) -> int:
    """Who is to restore a value. After a failure each in turn, since one may lack the storage."""
    tries = g.attempts.bounces.get((task, -g.copies.saved[task]), 0)
    spread = workers[(task * len(workers) // len(g.state) + tries) % len(workers)].id
    if tries:
        return spread
    reader, size = s.workers[affinity.planned(s, g, task) or spread], g.size[task]
    if _room(s, reader) < size:
        others = (workers[(task + step) % len(workers)] for step in range(len(workers)))
        reader = next((w for w in others if size <= min(_room(s, w), w.memory_limit)), reader)
    s.pool.restoring[reader.id] = s.pool.restoring.get(reader.id, 0) + size
    return reader.id


def _room(s: Cluster, w: Worker) -> float:
    """What it can hold, and still run tasks."""
    if w.disk < 0:
        return NEVER
    return w.memory_limit // 2 - w.memory + w.disk - s.pool.restoring.get(w.id, 0)


def _restore(s: Cluster, g: Graph, target: Worker, tasks: Ints) -> None:
    if _was_full(s, target):  # it would drop a large order whole
        tasks = columns.ints([x for x in tasks.tolist() if not commands.is_only_kept(s, g, x)])
        sizes = view(g.size).take(tasks)
        tasks = tasks[sizes.cumsum() - sizes <= target.memory_limit // 10]
    fits = view(g.size).take(tasks) <= target.memory_limit
    if fits.any():
        commands.restore(s, g, target, tasks[fits])
    for task in tasks[~fits].tolist():
        if able := [w for w in s.pool.members if g.size[task] <= w.memory_limit]:
            commands.restore(s, g, able[task % len(able)], columns.ints([task]))
        elif all(g.size[task] > w.memory_limit for w in s.workers.values()):
            commands.await_larger_worker(s, g, task)


def _back_up_again(s: Cluster, g: Graph, tasks: Ints, turn: int) -> None:
    """Where one backup will not do: see ``keeping.may_leave``. Nor is a silent taker waited for."""
    leaving = view(s.leaving).take(view(g.holder).take(tasks)) != 0
    short = leaving & g.want_backups(tasks)
    for column in g.copies.backups:
        takers = view(column).take(tasks)
        short |= (view(s.responsive).take(abs(takers)) == 0) & (leaving | (takers < 0))
    workers = s.pool.members
    for holder, part in by_holder(s, g, tasks[short]):
        for step in range(min(3, len(workers))):  # some of them may have it
            if (target := workers[(holder.id + turn + step) % len(workers)]) is not holder:
                commands.back_up(s, g, holder, target, part)


def top_up(s: Cluster, g: Graph) -> None:
    """Once a tick, try again for whatever found no worker, or has lost its backup."""
    wanted = [columns.ints(sorted(g.copies.pinned))] if g.copies.pinned else []
    if g.copies.short and len(s.workers) > 1:
        wanted.append(commands.lacking_copies(g))
    if g.copies.saved:
        wanted.append((view(g.state) == RESTORING).nonzero()[0])
    if wanted and s.accepting:
        place(s, g, columns.distinct(np.concatenate(wanted)))
    if s.settings.storage and g.lending.importers and s.now >= g.cuts.publish_at:
        _save_published(s, g)
    if g.copies.backed_up and (s.silent or g.cuts.tripled):
        _outlast_silences(s, g)
    if g.copies.backed_up and g.cuts.spread != _layout(s, g):
        _spread_over_machines(s, g)


def _save_published(s: Cluster, g: Graph) -> None:
    """A dataset is kept for so long that its workers may well all go at once."""
    datasets = [x.submit.publication for x in g.lending.importers.values() if x.reported]
    if not (outputs := [columns.ints(x.outputs[g.id]) for x in datasets if x]):
        return
    tasks = held(g, columns.distinct(np.concatenate(outputs)))
    if g.copies.saved:
        stored = [pack for pack in g.copies.packs if commands.is_on_storage(s, g, pack)]
        tasks = tasks[~np.isin(view(g.copies.saved).take(tasks), stored)]
    tasks = tasks[commands.are_sound(s, view(g.holder).take(tasks))]
    if len(tasks) and not g.copies.saving:
        stranding.check_or_store(s, g, tasks.tolist())
        g.cuts.publish_at = s.now + s.settings.lease


def _outlast_silences(s: Cluster, g: Graph) -> None:
    """A silent worker has probably gone. Until that is known, its values have a third copy."""
    first, second = g.copies.backups
    for task in sorted(g.cuts.tripled):
        places = g.holder[task], first[task], second[task]
        if all(x in s.accepting for x in places) and not g.copies.kept[task]:
            commands.drop_third_copy(s, g, task, second[task])
        if not (first[task] and second[task]):
            g.cuts.tripled.remove(task)
    silent = [x for x in s.silent if s.workers[x].silent_ticks > SILENT_TICKS and x in g.loads]
    tasks = held(g, commands.irreplaceable(g)) if silent else columns.ints([])
    tasks = tasks[g.want_backups(tasks)]
    trios = [view(column).take(tasks) for column in (g.holder, first, second)]
    for task in tasks[np.isin(np.abs(trios), silent).sum(axis=0) == 2].tolist():
        if first[task] and second[task]:
            worker = next(x for x in (abs(first[task]), abs(second[task])) if x in silent)
            commands.stop_counting_on(s, g, task, worker)
    tasks = tasks[backups(g, tasks) == 1]
    pairs = view(g.holder).take(tasks), view(first).take(tasks) + view(second).take(tasks)
    is_lone = np.isin(pairs, silent).any(axis=0) & np.isin(pairs, [*s.accepting]).any(axis=0)
    if len(s.accepting) > 1 and len(tasks := tasks[is_lone]):
        for task in filter(lambda x: g.holder[x] in s.silent, tasks.tolist()):
            commands.rely_on_backup(s, g, task, first[task] + second[task])
        _copy_where_there_is_room(s, g, tasks, only_afar=False)
        g.cuts.tripled.update(tasks.tolist())


def _layout(s: Cluster, g: Graph) -> tuple[int, ...]:
    return s.roster, g.copies.moves, not g.tally.outputs_left


def _copy_where_there_is_room(s: Cluster, g: Graph, lone: Ints, only_afar: bool) -> None:
    """On another machine if possible, and the smallest first."""
    room = {w.id: _spare_memory(s, w) for w in s.pool.members} if len(lone) else {}
    for holder, part in by_holder(s, g, lone):
        part = part[view(g.size).take(part).argsort(kind="stable")]
        totals = view(g.size).take(part).cumsum()
        roomy = [w for w in s.pool.members if w is not holder and totals[0] <= room[w.id]]
        far = [w for w in roomy if w.peer.host != holder.peer.host]
        if able := far if far or only_afar else roomy:
            target = able[(holder.id + int(s.now / s.tick_seconds)) % len(able)]
            part = part[totals <= room[target.id]]
            room[target.id] -= int(totals[len(part) - 1])
            commands.back_up(s, g, holder, target, np.sort(part))


def _spread_over_machines(s: Cluster, g: Graph) -> None:
    """Drains, refusals and late joiners can leave both copies on one machine. Move the second.

    Only to where there is ample room: a worker that fills up loses its second copies.
    """
    hosts = view(s.pool.hosts)
    tasks = held(g, commands.irreplaceable(g)) if hosts.max() > 1 else columns.ints([])
    tasks = tasks[g.want_backups(tasks)]
    home = hosts.take(view(g.holder).take(tasks), mode="clip")
    first, second = (view(column).take(tasks) for column in g.copies.backups)
    near = [(x > 0) & (hosts.take(x, mode="clip") == home) & (home > 0) for x in (first, second)]
    lone = tasks[(near[0] & (second == NO_WORKER)) | (near[1] & (first == NO_WORKER))]
    lone = columns.ints([x for x in lone.tolist() if g.copies.refusals.get(x, 0) < MAX_STRIKES])
    _copy_where_there_is_room(s, g, lone, only_afar=True)
    for own, is_near, other in (first, near[0], second), (second, near[1], first):
        there = hosts.take(other, mode="clip")
        spare = is_near & (other > 0) & (there > 0) & (there != home)
        spare &= view(g.copies.kept).take(tasks) == 0  # a cut may want three
        rows = (column[spare].tolist() for column in (tasks, own, other))
        for task, worker, heir in zip(*rows, strict=True):
            w = s.workers[heir]
            if not _was_full(s, w) and w.memory + w.spilled <= w.memory_limit:
                commands.drop_third_copy(s, g, task, worker)
    if not (len(lone) or (first < 0).any() or (second < 0).any()):
        g.cuts.spread = _layout(s, g)
