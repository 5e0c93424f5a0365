"""A batch of tasks has finished. This and ``assigning`` are the scheduler's hot loops."""

from heapq import heappush
from typing import Final

import numpy as np

from tidegraph.core.scheduler import checkpoints, fairness, repair, replicas
from tidegraph.core.scheduler.graph import AHEAD, ASSIGNED, DONE, READY, WAITING, Graph, view
from tidegraph.core.scheduler.replicas import HOT_READERS
from tidegraph.core.scheduler.state import SchedulerState, Worker
from tidegraph.protocol.control import Finished
from tidegraph.protocol.jobs import Ending
from tidegraph.protocol.names import (
    AT_MOST_ONCE,
    INLINE,
    INLINE_BYTES,
    NO_WORKER,
    NONE_SIZE,
    OUTPUT,
)

BULKY_BYTES: Final = 32 << 10
OVERHEAD_MICROS: Final = 20  # what a task costs its worker besides the user's function
LONGEST_MICROS: Final = 1 << 29
# After its first mismatch a value is pinned and replicated, so it takes this many losses of
# both copies to fail a graph.
MAX_MISMATCHES: Final = 8


def on_finished(s: SchedulerState, w: Worker, g: Graph, report: Finished) -> None:
    tasks, sizes = report.tasks, report.sizes
    state, flags, size, fingerprint = g.state, g.flags, g.size, g.fingerprint
    inputs, input_start, needed = g.inputs, g.input_start, g.needed
    readers, reader_start, missing = g.readers, g.reader_start, g.missing
    wide = s.settings.wide
    unneeded: list[int] = []
    ready: list[int] = []
    unusual: list[tuple[int, int]] = []
    ahead = 0

    for task, task_size, new_fingerprint in zip(tasks, sizes, report.fingerprints, strict=True):
        if state[task] == AHEAD:
            ahead += 1
        state[task] = DONE
        size[task] = task_size
        if flags[task] or fingerprint[task] or not task_size:
            unusual.append((task, fingerprint[task]))
        fingerprint[task] = new_fingerprint | 1

        start, end = input_start[task], input_start[task + 1]
        if end - start >= wide:
            _count_down_inputs(g, start, end, unneeded)
        elif start != end:
            for x in inputs[start:end]:
                needed[x] = left = needed[x] - 1
                if not left:
                    unneeded.append(x)

        start, end = reader_start[task], reader_start[task + 1]
        if end - start >= HOT_READERS and task_size:
            replicas.mark_hot(g, task)
        if end - start >= wide:
            _count_down_readers(s, g, start, end)
            continue
        for reader in readers[start:end]:
            missing[reader] = left = missing[reader] - 1
            if not left:
                if state[reader] == WAITING:
                    state[reader] = READY
                    ready.append(reader)
                elif state[reader] == AHEAD and g.holder[reader] == w.id:
                    state[reader] = ASSIGNED
                    ahead += 1

    _account(s, w, g, report, ahead)
    if unusual or g.pinned:
        _see_to_unusual(s, w, g, report, unusual)
    if s.now >= g.checkpoint_from:
        checkpoints.consider(s, g, tasks, report.micros)
    if s.leaving[w.id]:
        g.reviews.extend(tasks)
        s.repairing[g.id] = g
    if unneeded:
        replicas.discard(s, g, unneeded)
    if ready:
        _enqueue(s, w, g, ready)


def _count_down_inputs(g: Graph, start: int, end: int, unneeded: list[int]) -> None:
    inputs, needed = view(g.inputs)[start:end], view(g.needed)
    np.subtract.at(needed, inputs, np.int32(1))
    unneeded += inputs[(needed[inputs] == 0) & (view(g.holder)[inputs] != NO_WORKER)].tolist()


def _count_down_readers(s: SchedulerState, g: Graph, start: int, end: int) -> None:
    """Wake a crowd of readers through the sliced reviews, lowest first."""
    readers, missing = view(g.readers)[start:end], view(g.missing)
    np.subtract.at(missing, readers, np.int32(1))
    g.reviews.frombytes(readers[missing[readers] == 0][::-1].tobytes())
    s.repairing[g.id] = g


def _account(s: SchedulerState, w: Worker, g: Graph, report: Finished, ahead: int) -> None:
    tasks, micros = report.tasks, report.micros
    count, spent = len(tasks), sum(micros)
    charged = sum(map(g.charged.__getitem__, tasks))
    s.charge(w, g, -count, -ahead, -charged)
    fairness.correct(g, spent + count * OVERHEAD_MICROS - charged)
    w.finished += count
    w.progress_at = s.now
    s.finished += count
    g.done += count
    g.busy_micros += spent
    g.user.busy_micros += spent
    g.held_bytes += sum(report.sizes)
    g.bulky = g.bulky or max(report.sizes) >= BULKY_BYTES

    # One sample for each group in the batch is enough: a wrong estimate is put right by
    # retraction, at the price of a round trip.
    estimates = g.estimates
    for group, sample in dict(zip(map(g.group.__getitem__, tasks), micros, strict=True)).items():
        cost = min(sample + OVERHEAD_MICROS, LONGEST_MICROS)
        g.typical = estimates[group] = (cost + (estimates[group] or cost)) >> 1


def _see_to_unusual(
    s: SchedulerState, w: Worker, g: Graph, report: Finished, unusual: list[tuple[int, int]]
) -> None:
    """Handle outputs, ``None`` results, recomputations and values that must be kept safe."""
    kept_here = []
    repeated = set()
    for task, old_fingerprint in unusual:
        flags, size = g.flags[task], g.size[task]
        if size == NONE_SIZE or (flags & INLINE and size <= INLINE_BYTES):
            # No worker's death can lose it now, so a finished write is never redone.
            g.holder[task] = NO_WORKER
            g.held_bytes -= size
            kept_here.append(g.assignment[task])
        if flags & AT_MOST_ONCE:
            g.granted.discard(task)
            replicas.pin(g, task)
        if old_fingerprint:
            repeated.add(task)
            if old_fingerprint != g.fingerprint[task]:
                _on_changed_value(s, g, task)
        if flags & OUTPUT:
            _on_output(s, g, task)
    if kept_here:
        s.release(w.id, g, kept_here)
    if repeated:
        s.counters["tasks recomputed"] += len(repeated)
        g.recomputed += len(repeated)
        pairs = zip(report.tasks, report.micros, strict=True)
        g.recomputed_micros += sum([micros for task, micros in pairs if task in repeated])
    if g.pinned:
        for task in report.tasks:
            if task in g.pinned:
                replicas.protect(s, g, task)


def _on_output(s: SchedulerState, g: Graph, task: int) -> None:
    g.outputs_left -= 1
    if not g.outputs_left:
        s.changed[g.id] = g
    if task in g.doubted:
        if g.doubted.pop(task) != g.fingerprint[task]:
            s.fail(g, Ending.UNSTABLE, task)
        elif not g.doubted:
            repair.wake_watchers(s, g, list(g.watchers))
    if g.watchers:
        repair.wake_watchers(s, g, [task])


def is_shared(g: Graph, task: int) -> bool:
    """Could two parties see different generations of this value?"""
    return g.reader_count(task) + (g.flags[task] & OUTPUT) > 1


def _on_changed_value(s: SchedulerState, g: Graph, task: int) -> None:
    if task in g.sealed:
        s.fail(g, Ending.UNSTABLE, task)
    elif is_shared(g, task):
        s.counters["fingerprint mismatches"] += 1
        g.mismatches[task] = g.mismatches.get(task, 0) + 1
        if g.mismatches[task] > MAX_MISMATCHES:
            s.fail(g, Ending.UNSTABLE, task)
        # Undoing its readers may call for other released values, which may differ in turn. That
        # ends because each is pinned the first time, and so is never recomputed without a fault.
        replicas.pin(g, task)
        g.damaged = True
        g.rollback += g.readers_of(task)
        s.repairing[g.id] = g


def _enqueue(s: SchedulerState, w: Worker, g: Graph, ready: list[int]) -> None:
    if g.bulky or g.needs_memory or w.id not in s.accepting:
        for task in ready:
            repair.enqueue(s, g, task, repair.best_holder(s, g, task, w.id))
        return
    # With small values, any holder of an input is as good as another.
    heap = g.local.setdefault(w.id, [])
    for task in ready:
        heappush(heap, task)
    g.queued += len(ready)
    s.runnable[g.id] = g
