"""A batch of tasks has finished. This and ``assigning`` are the scheduler's hot loops."""

from collections import Counter
from heapq import heappush
from itertools import filterfalse
from typing import Final

from tidegraph.core.scheduler import (
    bands,
    checkpoints,
    counting,
    fairness,
    imports,
    placement,
    replicas,
)
from tidegraph.core.scheduler.graph import Graph
from tidegraph.core.scheduler.results import Results
from tidegraph.core.scheduler.state import SchedulerState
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
QUICK_MICROS: Final = 500  # for slower tasks, a round trip matters less than an even spread
LONGEST_MICROS: Final = 1 << 29
# After its first mismatch a value is pinned and replicated, so it takes this many losses of
# both copies to fail a graph.
MAX_MISMATCHES: Final = 8
_SAMPLES: Final = 48


def on_finished(s: SchedulerState, g: Graph, results: Results) -> None:
    tasks = results.tasks
    if len(tasks) >= s.settings.bulk or not g.wide.isdisjoint(tasks):
        counted = counting.by_numpy(s, g, results)
    else:
        counted = counting.by_loop(s, g, results)
    _account(s, g, results, counted.caught_up)
    if counted.unusual or g.pinned:
        _see_to_unusual(s, g, results, counted.unusual)
    if s.now >= g.checkpoint_from:
        checkpoints.consider(s, g, tasks, results.micros)
        g.newer.fromlist(tasks)
    unneeded = counted.unneeded
    if g.checkpoints or g.pinned:
        # A value whose readers finished in this same batch may just have been chosen for keeping.
        unneeded = list(filterfalse(g.needed.__getitem__, unneeded))
    if unneeded:
        replicas.discard(s, g, unneeded)
    for worker, ready in counted.ready.items():
        _enqueue(s, g, worker, ready)


def _account(s: SchedulerState, g: Graph, results: Results, caught_up: list[int]) -> None:
    tasks, micros, charge_of = results.tasks, results.micros, g.charged.__getitem__
    charged = 0
    for w, start, end in results.spans:
        estimate = sum(map(charge_of, tasks[start:end]))
        charged += estimate
        s.charge(w, g, start - end, 0, -estimate)
        w.finished += end - start
        w.progress_at = s.now
        if s.leaving[w.id]:
            g.reviews.extend(tasks[start:end])
            s.repairing[g.id] = g
    if caught_up:
        for worker, count in Counter(caught_up).items():
            if worker in s.workers:
                s.charge(s.workers[worker], g, 0, -count, 0)

    count, spent = len(tasks), sum(micros)
    fairness.correct(s, g, spent + count * OVERHEAD_MICROS - charged)
    s.finished += count
    g.done += count
    g.busy_micros += spent
    g.user.busy_micros += spent
    g.held_bytes += sum(results.sizes)
    g.bulky = g.bulky or max(results.sizes) >= BULKY_BYTES

    # A few samples are enough: a wrong estimate is put right by retraction, for a round trip.
    # The stride only skips groups of quick tasks, since slow ones come in small batches.
    estimates, group = g.estimates, g.group
    for index in range(count - 1, -1, -1 - count // _SAMPLES):
        cost = min(micros[index] + OVERHEAD_MICROS, LONGEST_MICROS)
        kind = group[tasks[index]]
        g.typical = estimates[kind] = (cost + (estimates[kind] or cost)) >> 1
    g.quick = not g.bulky and g.typical <= QUICK_MICROS
    if g.home is None and not (g.quick or g.bulky):
        bands.cut(s, g)


def _see_to_unusual(
    s: SchedulerState, g: Graph, results: Results, unusual: list[tuple[int, int]]
) -> None:
    """Handle outputs, ``None`` results, recomputations and values that must be kept safe."""
    repeated = set()
    for task, old_fingerprint in unusual:
        flags, size = g.flags[task], g.size[task]
        if size == NONE_SIZE or (flags & INLINE and size <= INLINE_BYTES):
            # No worker's death can lose it now, so a finished write is never redone.
            s.release(g.holder[task], g, [g.assignment[task]])
            g.holder[task] = NO_WORKER
            g.held_bytes -= size
        if flags & AT_MOST_ONCE:
            g.granted.discard(task)
            replicas.pin(g, task)
        if old_fingerprint:
            repeated.add(task)
            if (g.lapsed or g.reviews) and g.reader_count(task) > 1:
                # Losses that are yet to be looked at may need it too. If it were released, it
                # and all behind it could be remade for each of them in turn.
                checkpoints.retain(s, g, task)
            if old_fingerprint != g.fingerprint[task]:
                _on_changed_value(s, g, task)
        if flags & OUTPUT:
            _on_output(s, g, task)
    if repeated:
        s.counters["tasks recomputed"] += len(repeated)
        g.recomputed += len(repeated)
        pairs = zip(results.tasks, results.micros, strict=True)
        g.recomputed_micros += sum([micros for task, micros in pairs if task in repeated])
    if g.pinned:
        for task in results.tasks:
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
            imports.wake_watchers(s, g, list(g.watchers))
    if g.watchers:
        imports.wake_watchers(s, g, [task])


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


def _enqueue(s: SchedulerState, g: Graph, worker: int, ready: list[int]) -> None:
    if g.bulky or bands.apply_to(g) or g.needs_memory or worker not in s.accepting:
        for task in ready:
            placement.enqueue(s, g, task, placement.best_holder(s, g, task, worker))
        return
    # With small values, any holder of an input is as good as another.
    heap = g.local.setdefault(worker, [])
    for task in ready:
        heappush(heap, task)
    g.queued += len(ready)
    s.runnable[g.id] = g
