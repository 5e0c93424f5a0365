"""Bounding what a death can cost.

Inputs are released as their readers finish, so losing a value late in a deep graph could mean
recomputing everything before it. A *checkpoint* is a value that is copied to another machine and
kept after its readers are done, so that recomputation stops there.

A value's *lineage* is the cost of remaking it from the nearest checkpoints. Inputs with one reader
add up. Shared inputs count only by the costliest, which makes a stencil's checkpoints line up in
a cut across every path; averaging them would scatter checkpoints that the walk simply goes around.
The column holds a shared value's lineage negated, so that the loop needs no second lookup.
"""

from collections.abc import Sequence
from typing import Final

from tidegraph.core.scheduler import replicas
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


def consider(s: SchedulerState, g: Graph, tasks: Sequence[int], micros: Sequence[int]) -> None:
    lineage, inputs, input_start = g.lineage, g.inputs, g.input_start
    reader_start, size, wide = g.reader_start, g.size, s.settings.wide
    threshold = int(s.settings.checkpoint_seconds * 1e6)
    nominal = threshold // TASKS_PER_CHECKPOINT
    for task, cost in zip(tasks, micros, strict=True):
        start, end = input_start[task], input_start[task + 1]
        shared = 0
        if end - start >= wide:
            cost += (end - start) * nominal
        else:
            for x in inputs[start:end]:
                part = lineage[x]
                if part > 0:
                    cost += part
                elif part < shared:
                    shared = part
        total = cost + nominal - shared
        if total >= threshold:
            if total >= threshold + size[task] // BYTES_PER_MICRO:
                _take(s, g, task)
                total = 0
            total = min(total, _LONGEST)
        lineage[task] = total if reader_start[task + 1] - reader_start[task] == 1 else -total


def _take(s: SchedulerState, g: Graph, task: int) -> None:
    # A value whose readers finished in the same batch is still here: releases come afterwards.
    if g.holder[task] == NO_WORKER or len(s.workers) < 2:
        return
    s.counters["checkpoints"] += 1
    replicas.protect(s, g, task)
    if task not in g.checkpoints:
        g.needed[task] += 1
        g.checkpoints[task] = g.size[task]
        g.checkpoint_bytes += g.size[task]
    expired = _superseded(s, g, task)
    while g.checkpoints and (
        len(g.checkpoints) > MAX_KEPT
        or 2 * g.checkpoint_bytes > MEMORY_SHARE * s.memory_limit / len(s.graphs)
    ):
        expired.append(next(iter(g.checkpoints)))
        _expire(g, expired[-1])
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
            if g.reader_count(x) == 1:
                if x in g.checkpoints:
                    nearest.append(x)
                elif g.lineage[x]:
                    pending.append(x)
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
