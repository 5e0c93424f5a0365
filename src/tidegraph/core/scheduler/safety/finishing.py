"""A batch of tasks has finished."""

from collections import Counter

from tidegraph.core.scheduler.model.cluster import Cluster
from tidegraph.core.scheduler.model.columns import ints, view
from tidegraph.core.scheduler.model.graph import Graph
from tidegraph.core.scheduler.model.results import Results
from tidegraph.core.scheduler.model.tasks import DONE, WAITING
from tidegraph.core.scheduler.safety import calls, copies, counting, doubling, imports, rollback
from tidegraph.core.scheduler.safety.moves import TO_ABSENT
from tidegraph.core.scheduler.tuning import RECEIPT_BYTES, TASK_MICROS
from tidegraph.protocol.jobs import Ending, GraphFailed
from tidegraph.protocol.names import (
    AT_MOST_ONCE,
    INLINE,
    INLINE_BYTES,
    NO_WORKER,
    NONE_SIZE,
    OUTPUT,
    WRITES,
)
from tidegraph.protocol.scheduler_io import FileDestroyed, FilesChanged


def on_finished(s: Cluster, g: Graph, results: Results) -> list[int]:
    """Gives the inner values that are lost, because a reader of each had been cancelled."""
    tasks, tally = results.tasks, g.tally
    if len(tasks) >= s.settings.bulk or not g.wide.isdisjoint(tasks):
        counted = counting.by_numpy(s, g, results)
    else:
        counted = counting.by_loop(s, g, results)
    _account(s, g, results, counted.caught_up)
    unneeded = counted.unneeded
    if counted.unusual:
        _see_to_unusual(s, g, results, counted.unusual, unneeded)
    if g.attempts.writers:
        _keep_writers_results(g, tasks)
        unneeded = [task for task in unneeded if not g.needed[task]]
    if g.lending.dropped:  # their readers may have been, while they ran
        unneeded = [task for task in dict.fromkeys(unneeded + tasks) if not g.needed[task]]
    for counts in (g.attempts.failures, g.attempts.crashes, g.attempts.no_room, g.copies.refusals):
        for task in filter(counts.__contains__, tasks) if counts else ():
            del counts[task]  # a recomputation has all its tries again
    if g.copies.doubled:
        doubling.on_finished(s, g, tasks)
    if g.submit.separate:
        calls.on_finished(s, g, tasks)
    if g.copies.pinned and (pinned := g.copies.pinned.intersection(tasks)):
        copies.expose(s, g, sorted(pinned))
    wanted = _forget_inner_values(s, g, results.passed_on) if results.passed_on else []
    if g.repairs.pending:
        # Losses that are yet to be looked at may need these. If they were released now, they and
        # all behind them could be remade for each loss in turn.
        g.repairs.unneeded += unneeded
    elif unneeded:
        copies.discard(s, g, unneeded)
    if g.lending.imports or g.lending.retired or g.lending.unwanted:
        imports.on_finished(s, g, tasks)
    s.stirred[g.id] = g
    assert tally.outputs_left >= 0 and tally.held_bytes >= 0 and 0 < tally.done <= len(g.state)
    return wanted


def on_files_changed(_: Cluster, g: Graph, news: FilesChanged) -> None:
    g.attempts.writers[news.task], g.attempts.has_written = news, True


def on_file_destroyed(_: Cluster, g: Graph, __: FileDestroyed) -> None:
    g.attempts.has_destroyed = True
    g.attempts.destroyers += 1


def _keep_writers_results(g: Graph, tasks: list[int]) -> None:
    """So that they need not run again. Large ones would fill the cluster, if undoing will do."""
    for task in [x for x in tasks if x in g.attempts.writers]:
        is_final = g.attempts.writers.pop(task).is_final
        g.attempts.destroyers += is_final and g.attempts.has_destroyed
        if g.holder[task] != NO_WORKER and task not in g.lending.dropped:
            g.attempts.losable_writes = True
            if is_final or g.size[task] <= RECEIPT_BYTES:
                copies.pin(g, task)


def _forget_inner_values(s: Cluster, g: Graph, passed_on: list[int]) -> list[int]:
    """They were never stored, so there is nothing to release. Gives those that are needed."""
    s.counters["inner values"] += len(passed_on)
    tasks, holder = ints(passed_on), view(g.holder)
    tasks = tasks[(view(g.state).take(tasks) == DONE) & (holder.take(tasks) != NO_WORKER)]
    needed = view(g.needed).take(tasks) != 0
    gone = tasks[~needed]
    holder[gone] = NO_WORKER
    g.tally.held_bytes -= int(view(g.size).take(gone).sum())
    g.state.move_all(gone, TO_ABSENT)
    wanted: list[int] = tasks[needed].tolist()
    return wanted


def _account(s: Cluster, g: Graph, results: Results, caught_up: list[int]) -> None:
    tasks = results.tasks
    if len(tasks) >= s.settings.bulk:
        charges = view(g.charged).take(results.index).tolist()
    else:
        charges = list(map(g.charged.__getitem__, tasks))
    for w, start, end in results.spans:
        estimate = sum(charges[start:end])
        g.tally.unbilled -= estimate
        s.charge(w, g, start - end, 0, -estimate)
        w.finished += end - start
        w.progress_at = s.now
        if s.leaving[w.id]:
            g.repairs.reviews.extend(tasks[start:end])
            s.repairing[g.id] = g
    if caught_up:
        for worker, count in Counter(caught_up).items():
            if worker in s.workers:
                s.charge(s.workers[worker], g, 0, -count, 0)
    bill(g, sum(results.micros), len(tasks))
    s.finished += len(tasks)
    g.user.progress_at = s.now
    g.tally.done += len(tasks)
    g.tally.held_bytes += sum(results.sizes)


def bill(g: Graph, micros: int, runs: int = 1) -> None:
    """Count slot time that a graph has used."""
    g.user.busy_micros += micros
    g.tally.busy_micros += micros
    g.tally.work += micros + runs * TASK_MICROS
    g.tally.unbilled += micros + runs * TASK_MICROS


def _see_to_unusual(
    s: Cluster, g: Graph, results: Results, unusual: list[tuple[int, int]], unneeded: list[int]
) -> None:
    """Handle outputs, ``None`` results, recomputations and values that must be kept safe."""
    repeated = set()
    for task, old_fingerprint in unusual:
        flags, size = g.flags[task], g.size[task]
        if size == NONE_SIZE or (flags & INLINE and size <= INLINE_BYTES):
            # No worker's death can lose it now, so a finished write is never redone.
            s.release(g.holder[task], g, [g.assignment[task]])
            g.holder[task] = NO_WORKER
            g.tally.held_bytes -= size
        elif flags & WRITES:
            g.attempts.losable_writes = True
        if flags & AT_MOST_ONCE:
            g.attempts.granted.discard(task)
            copies.pin(g, task)
        elif flags & OUTPUT and g.holder[task] != NO_WORKER and g.submit.keep_seconds:
            copies.pin(g, task)  # it is collected hours later, when it may not be made the same
        if old_fingerprint:
            repeated.add(task)
            would_undo = g.trial.unread and g.is_shared(task) and not g.is_persisted
            is_tried = would_undo or (g.trial.unread and task in g.lending.sealed)
            if is_tried and g.fingerprint[task] != old_fingerprint:  # nothing else must go for it
                g.fingerprint[task] = old_fingerprint
                g.trial.changed.append(task)
                s.fail(g, Ending.UNSTABLE, task)
            writer = g.attempts.writers.get(task)
            is_bound = g.attempts.has_destroyed or (writer and writer.is_replay)
            if old_fingerprint != g.fingerprint[task] and is_bound:  # it may have missed a file
                s.fail(g, Ending.UNSTABLE, task)
            elif old_fingerprint != g.fingerprint[task]:
                rollback.on_changed_value(s, g, task)
            if task not in g.lending.dropped and g.trial.failure is None:
                g.copies.missing.pop(task, None)
            unneeded.append(task)  # if the readers that asked for it have done without it
        if flags & OUTPUT:
            on_output(s, g, task)
    unneeded[:] = [task for task in dict.fromkeys(unneeded) if not g.needed[task]]
    if repeated:
        s.counters["tasks recomputed"] += len(repeated)
        g.tally.recomputed += len(repeated)
        pairs = zip(results.tasks, results.micros, strict=True)
        g.tally.recomputed_micros += sum([micros for task, micros in pairs if task in repeated])


def on_output(s: Cluster, g: Graph, task: int) -> None:
    lending = g.lending
    g.tally.outputs_left -= 1
    if lending.changed:
        lending.remade.append(task)
    if not g.tally.outputs_left:
        s.changed[g.id] = g
    if task in lending.doubted:
        fingerprint, origin = lending.doubted.pop(task)
        if fingerprint != g.fingerprint[task]:
            s.fail(g, Ending.UNSTABLE, task, cause=GraphFailed(g.id, Ending.UNSTABLE, origin))
        if not lending.doubted:
            imports.wake_watchers(s, g, list(lending.watchers))
    if lending.watchers:
        imports.wake_watchers(s, g, [task])


def wake_readers(s: Cluster, g: Graph, task: int) -> None:
    """A value is back without a run. Those that wait for nothing else will be found ready."""
    for reader in g.readers_of(task):
        if g.state[reader] == WAITING:
            g.missing[reader] -= 1
            if not g.missing[reader]:
                s.schedule_review(g, reader)
