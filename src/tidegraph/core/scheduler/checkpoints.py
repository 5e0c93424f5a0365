"""Bounding what a death can cost.

Inputs are released as their readers finish, so losing a value late in a deep graph could mean
recomputing everything before it. A *checkpoint* is a value that is copied to another machine and
kept after its readers are done, so that recomputation stops there.

A value's *lineage* is the cost of remaking it from the nearest checkpoints. Inputs with one reader
add up. Shared inputs count only by the costliest, which makes a stencil's checkpoints line up in
a cut across every path; averaging them would scatter checkpoints that the walk simply goes around.
The column holds a shared value's lineage negated, so that the loop needs no second lookup.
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
MEMORY_SHARE: Final = 0.1
MAX_KEPT: Final = 50_000
_LONGEST: Final = (1 << 31) - 1
_UNKNOWN: Final = -(1 << 31)


def consider(s: SchedulerState, g: Graph, tasks: list[int], micros: list[int]) -> None:
    """Work out the lineage of tasks that have just finished, and keep those that are worth it."""
    threshold = int(s.settings.checkpoint_seconds * 1e6)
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
        total -= shared
        if total >= threshold and total >= threshold + g.size[task] // BYTES_PER_MICRO:
            _take(s, g, task)
        else:
            total = min(total, _LONGEST)
            lineage[task] = total if g.reader_count(task) == 1 else -total


def _consider_in_bulk(
    s: SchedulerState, g: Graph, tasks: list[int], micros: list[int], threshold: int, nominal: int
) -> tuple[list[int], list[int]]:
    """Returns what is left for the loop: tasks that read another task of the same batch."""
    index, costs, lineage = bulk.ints(tasks), bulk.ints(micros), view(g.lineage)
    inputs, counts = bulk.rows(g.input_start, g.inputs, index)
    lineage[index] = _UNKNOWN
    parts = lineage.take(inputs).astype(np.int64)
    owners = np.arange(len(index)).repeat(counts)
    totals, shared = costs + nominal, np.zeros(len(index), np.int64)
    np.add.at(totals, owners, np.maximum(parts, 0))
    np.minimum.at(shared, owners, parts)
    later = shared == _UNKNOWN
    totals = np.minimum(totals - shared, _LONGEST)
    offsets = view(g.reader_start)
    lineage[index] = np.where(offsets.take(index + 1) - offsets.take(index) == 1, totals, -totals)
    worth = totals >= threshold + view(g.size).take(index) // BYTES_PER_MICRO
    for task in index[worth & ~later].tolist():
        _take(s, g, task)
    return index[later].tolist(), costs[later].tolist()


def _take(s: SchedulerState, g: Graph, task: int) -> None:
    g.lineage[task] = 0
    # A value whose readers finished in the same batch is still here: releases come afterwards.
    if g.holder[task] == NO_WORKER or len(s.workers) < 2:
        return
    s.counters["checkpoints"] += 1
    replicas.protect(s, g, task)
    if task not in g.checkpoints:
        g.needed[task] += 1
        g.checkpoints[task] = g.size[task]
        g.checkpoint_bytes += g.size[task]
    # Only large ones are worth looking for. Small ones leave by age.
    expired = _superseded(s, g, task) if g.bulky else []
    while g.checkpoints and (
        len(g.checkpoints) > MAX_KEPT
        or 2 * g.checkpoint_bytes > MEMORY_SHARE * s.memory_limit / len(s.graphs)
    ):
        expired.append(next(iter(g.checkpoints)))
        _expire(g, expired[-1])
    if expired:
        replicas.discard(s, g, [x for x in expired if not g.needed[x]])


def _superseded(s: SchedulerState, g: Graph, task: int) -> list[int]:
    """Let go of earlier checkpoints that served only to remake this value.

    That is safe once this one has its second copy, which will take a moment. So the nearest are
    only noted now, and let go when this value is superseded in its turn.
    """
    nearest, pending = [], [task]
    while pending:
        inputs = g.inputs_of(pending.pop())
        for x in inputs if len(inputs) < s.settings.wide else ():
            if g.lineage[x] > 0:  # it has one reader, and is no checkpoint
                pending.append(x)
            elif x in g.checkpoints and g.reader_count(x) == 1:
                nearest.append(x)
    expired = [x for old in nearest for x in g.behind.pop(old, ()) if x in g.checkpoints]
    for x in expired:
        _expire(g, x)
    if nearest:
        g.behind[task] = nearest
    return expired


def _expire(g: Graph, task: int) -> None:
    g.checkpoint_bytes -= g.checkpoints.pop(task)
    g.behind.pop(task, None)
    g.needed[task] -= 1
