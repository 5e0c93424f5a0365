"""Replay each event log, and note what the promises need to know from it.

Promise 3 is tested by experiment. From the scheduler's *instructions* alone we know each task's
current assignment. A twin of its core is given the same stimuli with every stale report left out;
if stale reports change nothing, the twin decides exactly as the original did, for ever after.

A scheduler and those that resumed its state are one log here. One core is carried through them all,
so each must have recovered exactly the state that a replay from the beginning gives.
"""

import io
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from itertools import accumulate
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import msgspec

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.eventlog import flat_pickle
from tidegraph.eventlog.frames import LogError
from tidegraph.eventlog.reader import Log, find_logs
from tidegraph.eventlog.replay import Replay, Replayed
from tidegraph.protocol import control, scheduler_io, worker_io

_COLLECTING = 5.0  # seconds for which slots may be kept for a run that takes several
_NOTABLE_GAP = 0.02


@dataclass
class Audit:
    name: str
    origin: int
    worker: int  # 0 for a scheduler
    pid: int = 0
    steps: int = 0
    first: float = math.inf
    last: float = -math.inf
    unreplayable: list[str] = field(default_factory=list)
    raised: list[str] = field(default_factory=list)
    stale: Counter[str] = field(default_factory=Counter)  # by type
    heeded: list[str] = field(default_factory=list)  # stale messages that had an effect
    dismissals: list[tuple[float, int, str]] = field(default_factory=list)
    idle: list[tuple[float, float]] = field(default_factory=list)  # of any one slot
    stored: list[int] = field(default_factory=list)  # values, when the log ends


def audit_all(folders: list[Path], jobs: int) -> list[Audit]:
    """In fresh processes, whose hash seeds are not the cluster's."""
    lives: dict[tuple[int, int], list[Log]] = {}
    for log in sorted(find_logs(*folders), key=lambda log: log.worker):
        lives.setdefault((log.origin, log.worker), []).append(log)
    with ProcessPoolExecutor(jobs, get_context("spawn")) as pool:
        audits = [pool.submit(audit_log, *logs) for logs in lives.values()]
        return [audit.result() for audit in audits]


def _through(replay: Replay, successors: Iterable[Log]) -> Iterator[Replayed]:
    """Each log's steps, less those that its successor did not inherit, which are only replayed."""
    notes = replay.notes
    for log in successors:
        inherited = log.segments()[0].header.first_step
        wanted = inherited - replay.segments[0].header.first_step
        steps = iter(replay)
        for replayed in itertools.islice(steps, wanted):
            wanted -= 1
            yield replayed
        if wanted:
            raise LogError(f"{log.path.name} begins at step {inherited}, which was never reached")
        core, replay.core = replay.core, _copy_of(replay.core)
        for _ in steps:
            pass
        replay = Replay(log, core=core)
        replay.notes = notes
    yield from replay


def _copy_of(core: object) -> object:
    flat_pickle.dump(core, file := io.BytesIO())
    file.seek(0)
    return flat_pickle.load(file)


def audit_log(log: Log, *successors: Log) -> Audit:
    audit = Audit(log.path.name, log.origin, log.worker)
    try:
        replay = Replay(log)
        if replay.segments:
            header = replay.segments[0].header
            audit.pid = header.pid
            if header.first_step:
                raise LogError("its beginning was pruned; run with a larger --log-limit")
            examine(audit, header.settings, _through(replay, successors))
        audit.raised = [note for note in replay.notes if "raises" in note]
        audit.unreplayable += [n for n in replay.notes if "raises" not in n and "torn" not in n]
    except LogError as error:
        audit.unreplayable.append(str(error))
    return audit


def examine(audit: Audit, settings: Any, steps: Iterable[Replayed]) -> None:
    watcher = _Worker(audit, settings) if audit.worker else _Scheduler(audit, settings)
    for replayed in steps:
        audit.steps += 1
        audit.first, audit.last = min(audit.first, replayed.wall), replayed.wall
        watcher.see(replayed)
    if isinstance(watcher, _Worker):
        watcher.finish()


class _Scheduler:
    def __init__(self, audit: Audit, settings: scheduler_io.SchedulerSettings) -> None:
        self._audit = audit
        self._twin = SchedulerCore(settings)
        self._current: dict[int, dict[int, int]] = {}  # graph, then task
        self._cancelled: dict[int, set[int]] = {}
        self._dismissed: set[int] = set()
        self._latest = "nothing"

    def see(self, replayed: Replayed) -> None:
        step = replayed.step
        if not self._audit.heeded:  # once they have parted, there is nothing more to learn
            stimuli = [s for s in map(self._without_stale, step.stimuli) if s is not None]
            try:
                decided: object = self._twin.step(step.now, stimuli)
            except Exception as error:
                decided = error
            if decided != replayed.instructions:
                self._audit.heeded.append(
                    f"step {step.number} goes differently without the stale reports, the last "
                    f"of which was {self._latest}"
                )
        for instruction in replayed.instructions:
            self._learn(replayed.wall, instruction)

    def _learn(self, wall: float, instruction: Any) -> None:
        match instruction:
            case scheduler_io.ToWorker(_, messages):
                for message in messages:
                    if isinstance(message, control.Assign):
                        given = {task: message.first + i for i, task in enumerate(message.tasks)}
                        self._current.setdefault(message.graph, {}).update(given)
                    elif isinstance(message, control.Cancel):
                        self._cancelled.setdefault(message.graph, set()).update(message.assignments)
            case scheduler_io.Dismiss(worker, reason):
                self._dismissed.add(worker)
                self._audit.dismissals.append((wall, worker, reason))
            case scheduler_io.ForgetGraph(graph):
                self._current.pop(graph, None)
                self._cancelled.pop(graph, None)

    def _without_stale(self, stimulus: Any) -> Any:
        if not isinstance(stimulus, scheduler_io.FromWorker):
            return stimulus
        if stimulus.worker in self._dismissed:
            self._audit.stale["messages from dismissed workers"] += len(stimulus.messages)
            return None
        messages = []
        for message in stimulus.messages:
            if isinstance(message, control.Unreachable):
                returned = list(filter(None, map(self._fresh_part, message.returned)))
                message = control.Unreachable(message.peers, returned)
            elif isinstance(message, control.TaskReport):
                message = self._fresh_part(message)
            if message is not None:
                messages.append(message)
        return scheduler_io.FromWorker(stimulus.worker, messages)

    def _fresh_part(self, report: Any) -> Any:
        current = self._current.get(report.graph, {})
        cancelled = self._cancelled.get(report.graph, ())
        fresh = [
            assignment >= current.get(task, math.inf) and assignment not in cancelled
            for task, assignment in zip(report.tasks, report.assignments, strict=True)
        ]
        if all(fresh):
            return report
        why = "superseded" if current else "of ended graphs"
        self._audit.stale[f"{type(report).__name__} {why}"] += fresh.count(False)
        self._latest = f"{report!r:.200} in step {self._audit.steps - 1}"
        columns = {
            name: [item for item, keep in zip(column, fresh, strict=True) if keep]
            for name, column in msgspec.structs.asdict(report).items()
            if isinstance(column, list)
        }
        return msgspec.structs.replace(report, **columns) if any(fresh) else None


def unexcused(
    idle: list[tuple[float, float]], taken: list[tuple[float, float, int]]
) -> list[tuple[float, float]]:
    """The parts of slots' idle spells in which more were idle than wide runs had taken."""
    changes = Counter[float]()
    for start, end, count in [*taken, *((start, end, -1) for start, end in idle)]:
        changes.update({start: count})
        changes.update({end: -count})
    times = sorted(changes)
    spans = zip(times, times[1:], accumulate(changes[x] for x in times), strict=False)
    excess: list[tuple[float, float]] = []
    for start, end, spare in spans:
        if spare < 0:
            excess.append((excess.pop()[0] if excess and excess[-1][1] == start else start, end))
    parts = ((max(a, c), min(b, d)) for a, b in idle for c, d in excess)
    return [(start, end) for start, end in parts if start < end]


class _Worker:
    """Once a run is cancelled, no late news of it or of its inputs may start it or report it."""

    def __init__(self, audit: Audit, settings: worker_io.WorkerSettings) -> None:
        self._audit = audit
        self._cancelled: set[int] = set()
        self._dropped: set[int] = set()
        self._stored: set[int] = set()
        self._slots = settings.slots  # any beyond these are extra, and need not be kept busy
        self._running: defaultdict[int, set[int]] = defaultdict(set)
        self._graphs: defaultdict[int, int] = defaultdict(int)
        self._idle_since: dict[int, float] = dict.fromkeys(range(settings.slots), -math.inf)
        self._wide_since: dict[int, tuple[float, int]] = {}  # by slot, with the run's cores
        self._taken: list[tuple[float, float, int]] = []  # so many slots, for such runs

    def see(self, replayed: Replayed) -> None:
        for stimulus in replayed.step.stimuli:
            if isinstance(stimulus, worker_io.Executed):
                self._executed(stimulus)
            elif isinstance(stimulus, worker_io.ExecutorDied):
                self._running[stimulus.slot].clear()
        for slot, running in self._running.items():
            if not running:
                if slot < self._slots:
                    self._idle_since.setdefault(slot, replayed.wall)
                if slot in self._wide_since:
                    since, cores = self._wide_since.pop(slot)
                    self._taken.append((since - _COLLECTING, since, cores))
                    self._taken.append((since, replayed.wall, cores - 1))
        for instruction in replayed.instructions:
            self._learn(replayed, instruction)
        # What a step decides may come of stimuli that were ahead of a cancellation in its batch.
        for stimulus in replayed.step.stimuli:
            for message in getattr(stimulus, "messages", ()):
                if isinstance(message, control.Cancel):
                    self._cancelled.update(message.assignments)
                elif isinstance(message, control.DropGraph):
                    self._dropped.add(message.graph)

    def finish(self) -> None:
        self._audit.idle += [(since, math.inf) for since in self._idle_since.values()]
        if self._taken:
            self._audit.idle = unexcused(self._audit.idle, self._taken)
        self._audit.stored = sorted(self._stored)

    def _executed(self, news: worker_io.Executed) -> None:
        ran = [*news.assignments, *[news.raised] * bool(news.raised)]
        self._running[news.slot].difference_update(ran, news.skipped)
        self._stored.update(a for a, size in zip(news.assignments, news.sizes, strict=True) if size)
        self._stored.update(ran[len(news.assignments) :])
        if late := self._stale(self._graphs[news.slot], ran):
            self._audit.stale["results of cancelled runs, on workers"] += len(late)

    def _learn(self, replayed: Replayed, instruction: Any) -> None:
        acts: list[Any] = []
        match instruction:
            case worker_io.Execute(slot=slot):
                acts = [instruction]
                self._running[slot].update(instruction.assignments)
                self._graphs[slot] = instruction.graph
                if instruction.cores > 1:
                    self._wide_since[slot] = replayed.wall, instruction.cores
                since = self._idle_since.pop(slot, replayed.wall)
                if replayed.wall - since > _NOTABLE_GAP:
                    self._audit.idle.append((since, replayed.wall))
            case worker_io.Report(messages):
                acts = [m for m in messages if isinstance(m, control.Finished | control.Failed)]
            case worker_io.Keep(_, values):
                self._stored.update(values)
            case worker_io.Delete(assignments):
                self._stored.difference_update(assignments)
        for act in acts:
            if late := self._stale(act.graph, act.assignments):
                how = f"step {replayed.step.number}: {type(act).__name__} of cancelled {late[:5]}"
                self._audit.heeded.append(how)

    def _stale(self, graph: int, assignments: list[int]) -> list[int]:
        return [a for a in assignments if graph in self._dropped or a in self._cancelled]
