"""Which worker a ready task suits, and when it is worth moving to another."""

from heapq import heappush
from typing import Final

from tidegraph.core.scheduler import bands, imports, replicas
from tidegraph.core.scheduler.graph import (
    DONE,
    Graph,
)
from tidegraph.core.scheduler.state import SchedulerState, Worker
from tidegraph.protocol.names import NO_WORKER

# Bytes a microsecond, taken on the low side.
LOCAL_RATE: Final = 2000
NETWORK_RATE: Final = 200
_FEW_INPUTS: Final = 4
_PATIENCE_TASKS: Final = 8  # how much longer a queue must be for a busy worker to take from it


def inputs_to_weigh(s: SchedulerState, g: Graph, task: int) -> list[tuple[Graph, int]]:
    """A bounded sample for placement. A source that is still arriving has no columns to read."""
    inputs = [(g, x) for x in g.inputs_of(task)[-s.settings.wide :]]
    if g.imports:
        imported = imports.imported_inputs(g, task)[-s.settings.wide :]
        inputs += [(source, x) for source, x in imported if source.running]
    return inputs


def best_holder(s: SchedulerState, g: Graph, task: int, default: int) -> int:
    """The worker with the most bytes of a task's inputs, or its band, where that matters."""
    if not g.bulky:
        return bands.home_for(s, g, task, default) if bands.apply_to(g) else default
    if g.copies and (worker := _partners_holder(g, task)):
        return worker
    weights: dict[int, float] = {}
    for owner, x in inputs_to_weigh(s, g, task):
        if worker := owner.holder[x]:
            # A value that many tasks read will be copied about anyway.
            share = owner.size[x] / owner.needed[x] if x in owner.copies else owner.size[x]
            weights[worker] = weights.get(worker, 0.0) + share
    return max(weights, key=weights.__getitem__, default=default)


def _partners_holder(g: Graph, task: int) -> int:
    """For a task that reads only a hot value: where its result will meet a value as large.

    Such a task can run anywhere. Left with the hot value, all of them would queue at one worker,
    and each result would then have to move.
    """
    inputs = g.inputs_of(task)
    if len(inputs) != 1 or inputs[0] not in g.copies or g.reader_count(task) != 1:
        return NO_WORKER
    reader = g.readers[g.reader_start[task]]
    if g.input_start[reader + 1] - g.input_start[reader] > _FEW_INPUTS:
        return NO_WORKER
    partner = max(g.inputs_of(reader), key=g.size.__getitem__)
    large = g.state[partner] == DONE and 2 * g.size[partner] >= g.size[inputs[0]]
    return g.holder[partner] if large else NO_WORKER


def enqueue(s: SchedulerState, g: Graph, task: int, worker: int) -> None:
    """Queue a ``READY`` task, with first refusal for ``worker``."""
    if task in g.needs_memory:
        g.oversized.append(task)
    elif worker in s.accepting:
        heappush(g.local.setdefault(worker, []), task)
        s.touched[worker] = s.accepting[worker]
    else:
        heappush(g.shared, task)
    g.queued += 1
    s.runnable[g.id] = g


def worth_moving(s: SchedulerState, w: Worker, g: Graph, victim: int, heap: list[int]) -> bool:
    other = s.accepting.get(victim)
    if other is None:
        return True
    if victim in s.touched and s.has_room(other):
        return False  # its own turn comes in this step
    task = heap[0]
    queued = len(heap) * (g.estimates[g.group[task]] or g.typical) + other.load.micros
    wait = queued / other.slots + (s.now - other.progress_at) * 1e6
    if w.id not in s.idle:
        wait -= s.window(w) / w.slots + w.load.micros / w.slots
        if bands.apply_to(g):  # its own band will probably keep it busy
            wait -= _PATIENCE_TASKS * g.typical
    if wait < 0 or not g.bulky:
        return wait >= 0
    extra = sum(
        owner.size[x] * (replicas.is_at(owner, x, victim) - replicas.is_at(owner, x, w.id))
        for owner, x in inputs_to_weigh(s, g, task)
    )
    return wait >= extra / (LOCAL_RATE if other.peer.host == w.peer.host else NETWORK_RATE)
