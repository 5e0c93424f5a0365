"""Where the copies of a value are, and making more of them.

The scheduler lists a copy from the moment it orders one, and sends a ``Release`` whenever it
takes one off the list. Orders and releases travel in one stream, so no crossing of messages can
leave a copy that nobody will release.
"""

from typing import Final

from tidegraph.core.scheduler import bulk
from tidegraph.core.scheduler.bulk import Ints, view
from tidegraph.core.scheduler.graph import ABSENT, DONE, Graph
from tidegraph.core.scheduler.state import SchedulerState, Worker
from tidegraph.protocol.names import NO_WORKER, OUTPUT

HOT_READERS: Final = 8  # with this many readers left, a fetched copy is worth keeping
SPREAD_BYTES: Final = 1 << 20
_TARGETS_TRIED: Final = 16
_BYTES_PER_TARGET: Final = 8 << 20  # small copies go to one worker together, to share a fetch
_LEAST_BYTES: Final = 8 << 10


def discard(s: SchedulerState, g: Graph, tasks: list[int]) -> None:
    """Release every copy of these values. Those that no worker holds are left as they are."""
    if g.copies:
        for task in [task for task in tasks if task in g.copies and g.state[task] == DONE]:
            g.spreading.discard(task)
            g.protected.discard(task)
            for worker in g.copies.pop(task):
                s.release(worker, g, [g.assignment[task]])
    if len(tasks) >= s.settings.bulk:
        index, holders = bulk.ints(tasks), view(g.holder)
        index = index[(holders.take(index) != NO_WORKER) & (view(g.state).take(index) == DONE)]
        for worker, names in bulk.grouped(holders.take(index), view(g.assignment).take(index)):
            s.release(worker, g, names)
        if g.backed_up:
            release_backups(s, g, index[view(g.backup).take(index) != 0])
        g.held_bytes -= int(view(g.size).take(index).sum())
        g.state.move_all(index, ABSENT)
        view(g.size)[index] = 0
        holders[index] = NO_WORKER
        return
    for task in tasks:
        if g.holder[task] != NO_WORKER and g.state[task] == DONE:
            s.release(g.holder[task], g, [g.assignment[task]])
            if g.backup[task]:
                s.release(abs(g.backup[task]), g, [g.assignment[task]])
            g.held_bytes -= g.size[task]
            g.state[task] = ABSENT
            g.holder[task] = g.backup[task] = g.size[task] = 0


def release_backups(s: SchedulerState, g: Graph, tasks: Ints) -> None:
    backup = view(g.backup)
    for worker, names in bulk.grouped(abs(backup.take(tasks)), view(g.assignment).take(tasks)):
        s.release(worker, g, names)
    backup[tasks] = 0


def list_backup(g: Graph, task: int) -> None:
    """Turn a backup into an ordinary copy, to be looked after one value at a time."""
    worker, g.backup[task] = g.backup[task], 0
    g.copies[task] = {abs(worker): worker > 0}
    g.protected.add(task)


def forget(s: SchedulerState, g: Graph, task: int) -> None:
    """Make a finished task ``ABSENT``, although it may still be needed."""
    if g.holder[task] == NO_WORKER:
        g.state[task] = ABSENT
    else:
        discard(s, g, [task])
    g.damaged = True
    if g.flags[task] & OUTPUT:
        g.outputs_left += 1
        g.announce = True


def mark_hot(s: SchedulerState, g: Graph, task: int) -> None:
    if not g.bulky and g.size[task] < _LEAST_BYTES and g.reader_count(task) < len(s.accepting):
        return  # few workers will read it twice, and listing a copy costs more than a fetch
    g.copies.setdefault(task, {})
    if g.size[task] >= SPREAD_BYTES:
        g.spreading.add(task)


def protect(s: SchedulerState, g: Graph, task: int) -> None:
    """Ask for a second copy, and for another whenever one of the two is lost."""
    if g.holder[task] != NO_WORKER:
        g.copies.setdefault(task, {})
        g.protected.add(task)
        s.schedule_review(g, task)


def pin(g: Graph, task: int) -> None:
    if task not in g.pinned:
        g.pinned.add(task)
        g.needed[task] += 1


def sources(s: SchedulerState, g: Graph, task: int) -> list[int]:
    """Workers that have the value and are answering."""
    responsive = s.responsive
    found = [g.holder[task]] if responsive[g.holder[task]] else []
    if copies := g.copies.get(task):
        found += [worker for worker, sure in copies.items() if sure and responsive[worker]]
    return found


def reachable(s: SchedulerState, g: Graph, task: int) -> bool:
    return g.state[task] == DONE and bool(s.responsive[g.holder[task]] or sources(s, g, task))


def is_at(g: Graph, task: int, worker: int) -> bool:
    """Whether the worker has the value, or has been told to get it."""
    return worker in (g.holder[task], abs(g.backup[task])) or worker in g.copies.get(task, ())


def source_for(s: SchedulerState, g: Graph, task: int, w: Worker) -> int:
    """Choose where a worker gets a value that has, or deserves, several copies."""
    copies = g.copies[task]
    if g.holder[task] == w.id or copies.get(w.id):
        return w.id
    candidates = sources(s, g, task)
    if g.size[task] >= SPREAD_BYTES:
        host = w.peer.host
        candidates = [c for c in candidates if s.workers[c].peer.host == host] or candidates
    source = candidates[len(copies) % len(candidates)]
    if w.id not in copies and g.needed[task] >= HOT_READERS:
        copies[w.id] = False
        s.replicate(w, g, task, source, surplus=True)
    return source


def must_wait_to_spread(s: SchedulerState, g: Graph, task: int, w: Worker) -> bool:
    """Holders of a large, hot value serve two newcomers each, so holders triple every round."""
    if is_at(g, task, w.id):
        return False
    copies = g.copies[task]
    pending = sum([not sure and s.responsive[worker] for worker, sure in copies.items()])
    return pending >= 2 * len(sources(s, g, task))


def tend(s: SchedulerState, g: Graph, task: int) -> bool:
    """Bring a finished task's copies in line with who is alive. False if none is left."""
    holder = g.holder[task]
    if g.backup[task] and s.leaving[holder]:
        list_backup(g, task)
    copies = g.copies.get(task)
    if copies is None:
        if not s.leaving[holder]:
            return True
        if holder not in s.workers:
            return False
        copies = g.copies[task] = {}
    if s.leaving[holder]:
        heirs = [worker for worker, sure in copies.items() if sure and worker in s.workers]
        heir = min(heirs, key=s.leaving.__getitem__, default=NO_WORKER)
        if heir and not (s.leaving[heir] and holder in s.workers):
            s.counters["copies promoted"] += 1
            s.release(holder, g, [g.assignment[task]])
            del copies[heir]
            holder = g.holder[task] = heir
            s.replicate(s.workers[heir], g, task, heir, surplus=False)
        elif holder not in s.workers:
            return False
    for worker in [worker for worker in copies if s.leaving[worker]]:
        del copies[worker]
        s.release(worker, g, [g.assignment[task]])
    if not copies and (s.leaving[holder] or task in g.protected):
        _order_copy(s, g, task)
    return True


def _order_copy(s: SchedulerState, g: Graph, task: int) -> None:
    holder = s.workers[g.holder[task]]
    target = choose_target(s, holder, g.size[task])
    if target is None:
        g.unprotected.append(task)
        return
    s.counters["copies ordered"] += 1
    g.copies[task][target.id] = False
    s.replicate(target, g, task, holder.id, surplus=False)


def choose_target(s: SchedulerState, holder: Worker, size: int) -> Worker | None:
    """Go round the workers, preferring another machine and then memory to spare."""
    if not s.responsive[holder.id]:
        return None
    holder.buddy_bytes -= max(size, _LEAST_BYTES)
    if holder.buddy_bytes >= 0 and holder.buddy in s.accepting:
        return s.accepting[holder.buddy]
    if s.targets is None:
        s.targets = list(s.accepting.values())
    targets = s.targets
    start = s.replica_cursor = s.replica_cursor + 1
    best, best_rank = None, -1
    for turn in range(min(len(targets), _TARGETS_TRIED)):
        # Workers that join together tend to share a machine, so take long strides.
        w = targets[(start + turn * max(1, len(targets) // _TARGETS_TRIED)) % len(targets)]
        rank = 2 * (w.peer.host != holder.peer.host) + (w.memory + size < w.memory_limit // 2)
        if w is not holder and rank > best_rank:
            best, best_rank = w, rank
            if rank == 3:
                break
    holder.buddy, holder.buddy_bytes = best.id if best else NO_WORKER, _BYTES_PER_TARGET - size
    return best
