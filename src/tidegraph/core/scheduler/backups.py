"""Second copies of small values, made and mended in bulk.

Checkpoints bound how deep a recomputation goes, but not how wide. A graph whose readers are far
from their inputs holds hundreds of thousands of values, each made from many released ones. Losing
them a worker's share at a time, it can spend longer recomputing than computing.

So a value that is still held a tick or two after it was made gets a *backup*, unless it would be
about as cheap to remake. A small checkpoint gets one at once. The ``backup`` column names the
worker, negated until it has confirmed. That is all the bookkeeping, so that a death promotes a
hundred thousand in a few numpy calls.

A value has a backup or an entry in ``copies``, never both. Whatever is not routine, such as reading
from the backup while the holder is silent, begins by turning it into the latter.
"""

from array import array
from typing import Final

import numpy as np

from tidegraph.core.scheduler import bulk, checkpoints, replicas
from tidegraph.core.scheduler.bulk import Ints, view
from tidegraph.core.scheduler.graph import DONE, Graph
from tidegraph.core.scheduler.state import SchedulerState, Worker
from tidegraph.protocol.control import Replicate
from tidegraph.protocol.names import NO_WORKER

# A backup costs a fraction of a task, but again for each death, while a lost value is remade once.
WORTH_TASKS: Final = 3
MEMORY_SHARE: Final = 0.3  # doubled, this much in use would be about to spill
_ORDERS_PER_BULK: Final = 8  # a message is worth sending for this fraction of ``bulk`` values
_BOOKKEEPING_BYTES: Final = 512  # what a worker spends on any value, besides its size
_VALUES_PER_UNIT: Final = 4
_MESSAGE_UNITS: Final = 8


def age(s: SchedulerState, g: Graph) -> None:
    """A tick has passed. Choose among the values that were already here at the last one."""
    tasks = _unbacked(g, g.older)
    g.older, g.newer = g.newer, array("i")
    lineage = abs(view(g.lineage).take(tasks))  # 0 for a checkpoint
    costly = (lineage == 0) | (lineage >= WORTH_TASKS * checkpoints.nominal_cost(s, g))
    tasks = tasks[costly & (view(g.size).take(tasks) < checkpoints.LARGE_BYTES)]

    if g.recomputed:  # what is kept only in case of further repairs is not worth insuring
        kept = np.fromiter(map(g.checkpoints.__contains__, tasks.tolist()), bool, len(tasks))
        tasks = tasks[(view(g.needed).take(tasks) > kept) | (view(g.lineage).take(tasks) == 0)]

    holders = view(g.holder).take(tasks)
    few = np.bincount(holders).take(holders) < s.settings.bulk // _ORDERS_PER_BULK
    g.older.fromlist(tasks[few].tolist())  # they wait for company
    for holder, batch in bulk.grouped(holders[~few], tasks[~few]):
        w = s.workers.get(holder)
        if w is not None and w.memory <= MEMORY_SHARE * w.memory_limit:
            g.exposed.fromlist(batch)
            s.repairing[g.id] = g


def _unbacked(g: Graph, candidates: "array[int]") -> Ints:
    tasks: Ints = np.array(candidates, np.intp)
    tasks = tasks[view(g.state).take(tasks) == DONE]
    held = view(g.holder).take(tasks) != NO_WORKER
    unbacked: Ints = tasks[held & (view(g.backup).take(tasks) == 0)]
    return unbacked


def order_some(s: SchedulerState, g: Graph, budget: int) -> int:
    """Order backups of exposed values. Returns the budget spent."""
    count = min(len(g.exposed), budget * _VALUES_PER_UNIT)
    tasks = bulk.distinct(_unbacked(g, g.exposed[-count:]))
    del g.exposed[-count:]
    spent = 1 + count // _VALUES_PER_UNIT
    for holder, batch in bulk.grouped(view(g.holder).take(tasks), tasks):
        if not s.leaving[holder]:
            _order(s, g, s.workers[holder], batch)
            spent += _MESSAGE_UNITS
    return spent


def _order(s: SchedulerState, g: Graph, holder: Worker, tasks: list[int]) -> None:
    if listed := g.copies.keys() & tasks:
        for task in sorted(listed - g.protected):
            replicas.protect(s, g, task)
        tasks = [task for task in tasks if task not in listed]
        if not tasks:
            return
    index = bulk.ints(tasks)
    sizes, names = (view(column).take(index).tolist() for column in (g.size, g.assignment))
    target = replicas.choose_target(s, holder, sum(sizes) + _BOOKKEEPING_BYTES * len(tasks))
    if target is None:
        g.newer.fromlist(tasks)
        return
    view(g.backup)[index] = -target.id
    g.backed_up = True
    s.counters["backups ordered"] += len(tasks)
    s.introduce(target, g)
    s.outbox(target.id).append(
        Replicate(g.id, tasks, names, [holder.id] * len(tasks), sizes, False)
    )


def mend(s: SchedulerState, g: Graph, start: int, stop: int) -> int:
    """Where one of a value's two workers is leaving, make the other its holder, and start again.

    Returns how many values of this stretch of the graph that was.
    """
    backup, holder, leaving = view(g.backup), view(g.holder), view(s.leaving)
    tasks = (backup[start:stop] != 0).nonzero()[0] + start
    backups = backup.take(tasks)
    holder_leaving, backup_leaving = leaving.take(holder.take(tasks)), leaving.take(abs(backups))
    bereft = tasks[backup_leaving > holder_leaving]
    promoted = tasks[(holder_leaving > backup_leaving) & (backups > 0)]
    if not len(bereft) + len(promoted):
        return 0

    s.counters["backups promoted"] += len(promoted)
    replicas.release_backups(s, g, bereft)
    for worker, names in bulk.grouped(holder.take(promoted), view(g.assignment).take(promoted)):
        s.release(worker, g, names)
    holder[promoted] = backup.take(promoted)
    backup[promoted] = 0
    g.exposed.fromlist(bereft.tolist() + promoted.tolist())
    return len(bereft) + len(promoted)
