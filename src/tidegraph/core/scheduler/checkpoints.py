"""Bounding what a death can cost.

Inputs are released as their readers finish, so losing a value late in a deep graph could mean
recomputing everything before it. A *checkpoint* is a value that is copied to another machine and
kept after its readers are done, so that recomputation stops there.

A value's *lineage* is the cost of remaking it from the nearest checkpoints. Inputs with one reader
add up. Shared inputs count only by the costliest, which makes a stencil's checkpoints line up in
a cut across every path; averaging them would scatter checkpoints that the walk simply goes around.
The column holds a shared value's lineage negated, so that the loop needs no second lookup.

The large pieces of a split value divide its lineage, since merging them adds it up again. Otherwise
each would seem worth a copy on the strength of the same work.

Keeping a large checkpoint costs memory, so it passes on a little lineage rather than none. In a
reduction, a few of them are then soon replaced by their sum.
"""

from typing import Final

import numpy as np

from tidegraph.core.scheduler import bulk, replicas
from tidegraph.core.scheduler.bulk import view
from tidegraph.core.scheduler.graph import Graph
from tidegraph.core.scheduler.state import SchedulerState
from tidegraph.protocol.names import NO_WORKER

# However quick its tasks are, a lineage this many tasks long is worth a checkpoint.
TASKS_PER_CHECKPOINT: Final = 32
# Far slower than a real copy, so that copying stays a small share of the work it insures.
BYTES_PER_MICRO: Final = 20
FULL_SCALE_SLOTS: Final = 1000
LEAST_SCALE: Final = 0.15
MEMORY_SHARE: Final = 0.1
MAX_KEPT: Final = 50_000
LARGE_BYTES: Final = 32 << 10
MANY_PIECES: Final = 8
MERGED_FROM: Final = 3  # this many large checkpoints give way to one value that is made from them
_LONGEST: Final = (1 << 31) - 1
_UNKNOWN: Final = -(1 << 31)


def consider(s: SchedulerState, g: Graph, tasks: list[int], micros: list[int]) -> None:
    """Work out the lineage of tasks that have just finished, and keep those that are worth it."""
    threshold = _threshold(s, g)
    nominal = threshold // TASKS_PER_CHECKPOINT
    if len(tasks) >= s.settings.bulk or not g.wide.isdisjoint(tasks):
        tasks, micros = _consider_in_bulk(s, g, tasks, micros, threshold, nominal)
    lineage, inputs, input_start = g.lineage, g.inputs, g.input_start
    for task, cost in zip(tasks, micros, strict=True):
        total, shared = cost + nominal, 0
        for x in inputs[input_start[task] : input_start[task + 1]]:
            part = lineage[x]
            if part > 0:
                total += part
            elif part < shared:
                shared = part
        if shared and g.size[task] >= LARGE_BYTES:
            shared //= _pieces(g, task)
        total -= shared
        total = min(total, _LONGEST)
        lineage[task] = total if g.reader_count(task) == 1 else -total
        if total >= threshold and total >= threshold + g.size[task] // BYTES_PER_MICRO:
            _take(s, g, task, threshold)


def _threshold(s: SchedulerState, g: Graph) -> int:
    """Copying a small value costs only the scheduler's time, which a small cluster has to spare."""
    scale = 1.0 if g.bulky else max(LEAST_SCALE, s.slots / FULL_SCALE_SLOTS)
    return int(s.settings.checkpoint_seconds * scale * 1e6)


def nominal_cost(s: SchedulerState, g: Graph) -> int:
    """What any task adds to a lineage, besides the time that it took."""
    return _threshold(s, g) // TASKS_PER_CHECKPOINT


def _pieces(g: Graph, task: int) -> int:
    """How many pieces its input is cut into, if it is one of them, and otherwise 1."""
    inputs = g.inputs_of(task)
    pieces = g.reader_count(inputs[0])
    return pieces if len(inputs) == g.reader_count(task) == 1 and pieces >= MANY_PIECES else 1


def _consider_in_bulk(
    s: SchedulerState, g: Graph, tasks: list[int], micros: list[int], threshold: int, nominal: int
) -> tuple[list[int], list[int]]:
    """Returns what is left for the loop: large pieces, and readers of others in the batch."""
    index, costs, lineage = bulk.ints(tasks), bulk.ints(micros), view(g.lineage)
    inputs, counts = bulk.rows(g.input_start, g.inputs, index)
    lineage[index] = _UNKNOWN
    parts = lineage.take(inputs).astype(np.int64)
    owners = np.arange(len(index)).repeat(counts)
    totals, shared = costs + nominal, np.zeros(len(index), np.int64)
    np.add.at(totals, owners, np.maximum(parts, 0))
    np.minimum.at(shared, owners, parts)
    later = shared == _UNKNOWN
    if g.bulky:
        later |= (counts == 1) & (view(g.size).take(index) >= LARGE_BYTES)
    totals = np.minimum(totals - shared, _LONGEST)
    offsets = view(g.reader_start)
    lineage[index] = np.where(offsets.take(index + 1) - offsets.take(index) == 1, totals, -totals)
    worth = totals >= threshold + view(g.size).take(index) // BYTES_PER_MICRO
    for task in index[worth & ~later].tolist():
        _take(s, g, task, threshold)
    return index[later].tolist(), costs[later].tolist()


def _take(s: SchedulerState, g: Graph, task: int, threshold: int) -> None:
    size, large = g.size[task], g.size[task] >= LARGE_BYTES
    g.lineage[task] = 0
    # A value whose readers finished in the same batch is still here: releases come afterwards.
    if g.holder[task] == NO_WORKER:
        if g.bulky and g.checkpoints:  # no death can lose it, so it needs no copy to wait for
            _let_go(s, g, _superseded(s, g, task))
        return
    if len(s.workers) < 2:
        return
    room = _room(s)
    if large and g.checkpoint_bytes + size > room:
        # Each new one now pushes out another, and many may be insuring the same work.
        if g.churned_bytes + size > g.busy_micros * BYTES_PER_MICRO or size > room:
            return
        g.churned_bytes += size
    s.counters["checkpoints"] += 1
    if g.bulky:
        replicas.protect(s, g, task)
    else:
        g.exposed.append(task)
        s.repairing[g.id] = g
    # Only large ones are worth looking for. Small ones leave by age.
    if g.bulky and (nearest := _superseded(s, g, task)):
        g.behind[task] = nearest
    if large and g.reader_count(task) == 1:
        g.lineage[task] = min((threshold + size // BYTES_PER_MICRO) // MERGED_FROM, _LONGEST)
    retain(s, g, task)


def _room(s: SchedulerState) -> float:
    return MEMORY_SHARE * s.memory_limit / len(s.graphs) / 2


def retain(s: SchedulerState, g: Graph, task: int) -> None:
    """Keep a value after its readers are done, until newer ones push it out."""
    if task not in g.checkpoints and g.holder[task] != NO_WORKER:
        g.needed[task] += 1
        g.checkpoints[task] = g.size[task]
        g.checkpoint_bytes += g.size[task]
    expired, room = [], _room(s)
    if g.lapsed and g.checkpoint_bytes > room:
        # There is no room to keep what lapsed values are made from, so remake them all together.
        g.reviews += g.lapsed
        del g.lapsed[:]
        s.repairing[g.id] = g
    while g.checkpoints and (len(g.checkpoints) > MAX_KEPT or g.checkpoint_bytes > room):
        expired.append(next(iter(g.checkpoints)))
        _expire(g, expired[-1])
    if expired:
        replicas.discard(s, g, [x for x in expired if not g.needed[x]])


def _superseded(s: SchedulerState, g: Graph, task: int) -> list[int]:
    """The nearest earlier checkpoints that serve only to remake this value."""
    nearest, pending = [], [task]
    while pending:
        inputs = g.inputs_of(pending.pop())
        for x in inputs if len(inputs) < s.settings.wide else ():
            if x in g.checkpoints:
                if g.reader_count(x) == 1:
                    nearest.append(x)
            elif g.lineage[x] > 0:  # it has one reader, and never was a checkpoint
                pending.append(x)
    return nearest


def on_copied(s: SchedulerState, g: Graph, tasks: list[int]) -> None:
    """A checkpoint that has its second copy makes those behind it unnecessary."""
    _let_go(s, g, [x for task in tasks for x in g.behind.pop(task, ())])


def _let_go(s: SchedulerState, g: Graph, pending: list[int]) -> None:
    expired = []
    for x in pending:
        if x in g.checkpoints:
            pending += g.behind.get(x, ())
            _expire(g, x)
            expired.append(x)
    replicas.discard(s, g, [x for x in expired if not g.needed[x]])


def _expire(g: Graph, task: int) -> None:
    g.checkpoint_bytes -= g.checkpoints.pop(task)
    g.behind.pop(task, None)
    g.needed[task] -= 1
    g.lineage[task] = 0
