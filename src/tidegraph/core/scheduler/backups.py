"""Second copies of small values that wait long for their readers, made and mended in bulk.

Checkpoints bound how deep a recomputation goes, but not how wide. A graph whose readers are far
from their inputs holds hundreds of thousands of values, each made from many released ones. Losing
them a worker's share at a time, it can spend longer recomputing than computing.

So a value that is still held a tick or two after it was made gets a *backup*, unless it would be
about as cheap to remake. The ``backup`` column names the worker, negated until it has confirmed.
That is all the bookkeeping, so that a death promotes a hundred thousand in a few numpy calls.

A backup is only insurance. It is never read, and its worker may drop it for want of memory. A value
has either a backup or an entry in ``copies``: whatever is not routine here, ``replicas.tend`` turns
into the latter.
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
BOOKKEEPING_BYTES: Final = 512  # what a worker spends on any value, besides its size
_BATCHES_PER_BULK: Final = 8  # an order has at least ``bulk`` over this many values
_EXAMINED_PER_UNIT: Final = 8
_ORDERED_PER_UNIT: Final = 4
_MESSAGE_UNITS: Final = 8


def age(s: SchedulerState, g: Graph) -> None:
    """A tick has passed. Values that were already here at the last one are due a look."""
    if g.older:
        g.exposed += g.older
        s.repairing[g.id] = g
    g.older, g.newer = g.newer, array("i")


def order_some(s: SchedulerState, g: Graph, budget: int) -> int:
    """Back up those of the exposed values that deserve it. Returns the budget spent."""
    count = min(len(g.exposed), budget * _EXAMINED_PER_UNIT)
    tasks = _deserving(s, g, np.array(g.exposed[-count:], np.intp))
    del g.exposed[-count:]
    spent = 1 + count // _EXAMINED_PER_UNIT + len(tasks) // _ORDERED_PER_UNIT

    # A message for a value or two would cost more than they are worth: wait for company.
    holders = view(g.holder).take(tasks)
    few = np.bincount(holders).take(holders) < s.settings.bulk // _BATCHES_PER_BULK
    g.newer.fromlist(tasks[few].tolist())
    for holder, batch in bulk.grouped(holders[~few], tasks[~few]):
        if holder in s.accepting:
            _order(s, g, s.accepting[holder], batch)
            spent += _MESSAGE_UNITS
    return spent


def _deserving(s: SchedulerState, g: Graph, tasks: Ints) -> Ints:
    tasks = tasks[view(g.state).take(tasks) == DONE]
    wanted = (view(g.holder).take(tasks) != NO_WORKER) & (view(g.backup).take(tasks) == 0)
    wanted &= view(g.size).take(tasks) < checkpoints.LARGE_BYTES
    wanted &= abs(view(g.lineage).take(tasks)) >= WORTH_TASKS * checkpoints.nominal_cost(s, g)
    tasks = bulk.distinct(tasks[wanted])
    if g.copies:
        listed = np.fromiter(map(g.copies.__contains__, tasks.tolist()), bool, len(tasks))
        for task in tasks[listed].tolist():
            replicas.protect(s, g, task)
        tasks = tasks[~listed]
    return tasks


def _order(s: SchedulerState, g: Graph, holder: Worker, tasks: list[int]) -> None:
    index = bulk.ints(tasks)
    size = int(view(g.size).take(index).sum()) + BOOKKEEPING_BYTES * len(tasks)
    target = replicas.choose_target(s, holder, size)
    if target is None or target.memory + size > target.memory_limit // 2:
        return
    target.memory += size  # until it next tells us
    view(g.backup)[index] = -target.id
    g.backed_up = True
    s.counters["backups ordered"] += len(tasks)
    _replicate(s, g, target, tasks, holder.id, surplus=True)


def _replicate(
    s: SchedulerState, g: Graph, w: Worker, tasks: list[int], source: int, surplus: bool
) -> None:
    index = bulk.ints(tasks)
    names, sizes = (view(column).take(index).tolist() for column in (g.assignment, g.size))
    s.introduce(w, g)
    s.outbox(w.id).append(Replicate(g.id, tasks, names, [source] * len(tasks), sizes, surplus))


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

    replicas.release_backups(s, g, bereft)
    for worker, names in bulk.grouped(holder.take(promoted), view(g.assignment).take(promoted)):
        s.release(worker, g, names)
    holder[promoted] = backup.take(promoted)
    backup[promoted] = 0
    for worker, batch in bulk.grouped(holder.take(promoted), promoted):
        _replicate(s, g, s.workers[worker], batch, worker, surplus=False)
        s.counters["backups promoted"] += len(batch)
    g.exposed.fromlist(bereft.tolist() + promoted.tolist())
    return len(bereft) + len(promoted)
