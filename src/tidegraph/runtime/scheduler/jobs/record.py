"""All that is known of one job, from its submission until it goes into the archive."""

import heapq
import math
import time
from collections import deque
from functools import cached_property
from typing import Final

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.core.scheduler.views import GraphWatch
from tidegraph.protocol.control import Running
from tidegraph.protocol.job_ids import format_job_id
from tidegraph.protocol.reports import (
    JobReport,
    JobSummary,
    LogLine,
    LongRun,
    Profile,
    Span,
    WorkerStream,
)
from tidegraph.protocol.views import GraphView
from tidegraph.protocol.wire import Activity, Description, Printed, SampledRun
from tidegraph.runtime.scheduler.jobs.causes import Causes
from tidegraph.runtime.scheduler.jobs.operations import Operation, outlook
from tidegraph.runtime.scheduler.jobs.pacing import Pacer
from tidegraph.runtime.scheduler.jobs.stream import TaskStream, stretched
from tidegraph.runtime.scheduler.jobs.survey import MemoryHistory, Survey
from tidegraph.runtime.scheduler.storage.graphs import GraphData

_LONGEST_NAME: Final = 100
_LONG_RUNS: Final = 10
_LOG_LINES: Final = 200
_LONGEST_LINE: Final = 2000
_PACE_SECONDS: Final = 30.0
_MOST_UNREAD: Final = 64


def _is_sane(run: SampledRun) -> bool:
    return 0 <= run.seconds < math.inf and 0 <= run.weight < math.inf


def shown_name(description: Description) -> str:
    name = description.name[:_LONGEST_NAME]
    return name if name.isprintable() else repr(name)  # administrators' terminals show it


class JobRecord:
    """A client may submit thousands of jobs a second, so one costs little until it is looked at."""

    def __init__(
        self, core: SchedulerCore, origin: int, data: GraphData, description: Description
    ) -> None:
        self._core = core
        self._origin = origin
        self._description = description
        self._watch: GraphWatch | None = GraphWatch(core, core.graphs[data.id])
        self._group = self._watch.group
        self.data = data
        self.name = shown_name(description)
        self.graph = self._watch.view()  # as it was when last looked at
        self._earlier = GraphView(data.id, "", "", 0)  # what was done under earlier schedulers
        self.ending = ""
        self.began = self.seen_at = time.monotonic()
        self.pacer, self.save_at = Pacer(), 0.0  # for the registry
        self.wanted = False  # somebody has asked for its report
        self.profile: Profile | None = None
        self.fraction: float | None = None
        self.seconds_left: float | None = None
        self._unread: list[tuple[int, float, Activity]] = []
        self._running: list[tuple[int, Running]] = []  # with their workers
        self._longest: list[tuple[float, int, int]] = []  # a heap of seconds, task and worker
        self._losses = self.unmeasured = 0

    @cached_property
    def _operations(self) -> list[Operation]:
        pairs = zip(self._description.operations, self._description.counts, strict=True)
        return [Operation(name[:_LONGEST_NAME], tasks) for name, tasks in pairs]

    @cached_property
    def _causes(self) -> Causes:
        return Causes(self._description.compile_seconds)

    @cached_property
    def _memory(self) -> MemoryHistory:
        return MemoryHistory(self.began)

    @cached_property
    def _stream(self) -> TaskStream:
        return TaskStream()

    @cached_property
    def _log(self) -> deque[tuple[float, int, int, str, str]]:
        return deque(maxlen=_LOG_LINES)

    @cached_property
    def _pace(self) -> deque[tuple[float, float]]:
        """Recent times, each with the slot time that had been used by then."""
        return deque([(self.began, self._earlier.busy_seconds)])

    @cached_property
    def _keys(self) -> dict[int, str]:
        return {}

    def resume(self, event: str) -> None:
        """Earlier samples have been lost, so time is divided up only from now on."""
        self._earlier = self.graph
        self._causes = Causes(0.0)
        since = f"{event}. Charts, times and bytes are since then."
        self.add_line(0, Printed(self.data.id, -1, "scheduler", since))

    # News from workers.

    def add_activity(self, worker: int, activity: Activity) -> None:
        self._unread.append((worker, time.monotonic(), activity))
        if len(self._unread) > _MOST_UNREAD:
            self._read_activity()

    def add_line(self, worker: int, line: Printed) -> None:
        since = time.monotonic() - self.began
        self._log.append((since, worker, line.task, line.stream[:16], line.text[:_LONGEST_LINE]))

    def _read_activity(self) -> None:
        unread, self._unread = self._unread, []
        operations, group, longest = self._operations, self._group, self._longest
        known = range(len(group))
        for worker, arrived, activity in unread:
            runs = [run for run in activity.runs if run.task in known and _is_sane(run)]
            for task, _, seconds, weight in runs:
                operations[group[task]].add_run(seconds, weight)
                if len(longest) < _LONG_RUNS:
                    heapq.heappush(longest, (seconds, task, worker))
                elif seconds > longest[0][0]:
                    heapq.heapreplace(longest, (seconds, task, worker))
            for field in ("moved", "spilled", "fetch_waits", "disk_waits"):
                for task, amount in getattr(activity, field).items():
                    if task in known and math.isfinite(amount):
                        operation = operations[group[task]]
                        setattr(operation, field, getattr(operation, field) + amount)
            if self._stream.follows(worker, self._core.workers):
                since = arrived - self.began
                spans = [
                    stretched(Span(since - age, seconds, group[task]), weight)
                    for task, age, seconds, weight in runs
                    if weight
                ]
                self._stream.add(worker, spans)

    # Looking at the core.

    def has_ended(self) -> bool:
        return self._watch is None or bool(self._watch.ending())

    def look(self, survey: Survey) -> None:
        """Bring the figures up to date, and account for the time since the last look."""
        if (watch := self._watch) is None:
            return
        now, graph = time.monotonic(), watch.view()
        if self.ending:  # the time since the last look did not all go to collecting
            graph.announced = self.graph.announced
        elapsed, self.seen_at, self.graph = now - self.seen_at, now, graph
        self._read_activity()
        self._note_losses(watch)
        self._memory.add(survey)
        before = [operation.done for operation in self._operations]
        self._count(watch)
        narrow = self._causes.observe(elapsed, graph, watch, survey)
        running = survey.running.get(graph.graph, [])
        self._running = [(worker, run) for worker, run in running if watch.is_running(run)]
        for _, run in self._running:
            operation = self._operations[self._group[run.task]]
            operation.running += 1
            operation.running_seconds += run.seconds
        self._share_out(narrow, elapsed, before)
        self._estimate(now)

    def _share_out(self, narrow: float, elapsed: float, before: list[int]) -> None:
        """Among the operations that ran since the last look. Pings may all fall between runs."""
        weights = [
            max(0, x.done - done) * min(x.each, elapsed) + x.running * elapsed
            for x, done in zip(self._operations, before, strict=True)
        ]
        total = sum(weights) or 1.0
        for operation, weight in zip(self._operations, weights, strict=True):
            operation.narrow += narrow * weight / total

    def end(self, survey: Survey, ending: str = "") -> None:
        """Take a last look, and let go of the graph's columns. Workers may still have news."""
        assert self._watch is not None
        self.ending = ending or self._watch.ending()
        if self.pacer.due_at or self.ending != "done":
            self.look(survey)
        else:  # it was too quick to be looked at even once
            self.seen_at, self.graph = time.monotonic(), self._watch.view()
        self._watch, self._running, self.seconds_left = None, [], None

    def _count(self, watch: GraphWatch) -> None:
        columns = zip(self._operations, *watch.count(), watch.estimates(), strict=True)
        for operation, done, held, estimate in columns:
            operation.done, operation.held, operation.estimate = done, held, estimate
            operation.most_held = max(operation.most_held, held)
            operation.running, operation.running_seconds = 0, 0.0

    def _note_losses(self, watch: GraphWatch) -> None:
        if self._losses < (losses := watch.losses()):
            for death in list(self._core.deaths.values())[self._losses - losses :]:
                line = Printed(self.data.id, -1, "worker", f"the worker is gone: {death.reason}")
                self.add_line(death.worker, line)
            self._losses = losses

    def _busy(self) -> float:
        return self.graph.busy_seconds + sum([run.seconds for _, run in self._running])

    def _estimate(self, now: float) -> None:
        """The slot time that is left, at the rate at which the job has lately been given it.

        An operation that has yet to finish a task may take any time, as when a last task compresses
        all that the others made. So the time left leaves it out, and is then only a lower bound.
        """
        busy, pace = self._busy(), self._pace
        if not busy:
            pace[0] = now, 0.0
            return
        pace.append((now, busy))
        while pace[1][0] < now - _PACE_SECONDS:
            pace.popleft()
        left = outlook(self._operations)
        slots = (busy - pace[0][1]) / max(now - pace[0][0], 1e-3)
        self.fraction, self.unmeasured = busy / (busy + left.slot_seconds), left.unmeasured
        known = left.slot_seconds - left.guessed
        telling = slots > 0 and (left.longest > 0 or not left.unmeasured)
        self.seconds_left = max(known / slots, left.longest) if telling else None

    # For people.

    @property
    def seconds(self) -> float:
        return self._age_at(self.seen_at if self.ending else time.monotonic())

    def _age_at(self, when: float) -> float:
        return self._description.compile_seconds + self._earlier.age + when - self.began

    def summary(self) -> JobSummary:
        return JobSummary(
            format_job_id(self._origin, self.data.id),
            self.name,
            self.data.user,
            self.ending or self.graph.state,
            time.time() - self._age_at(time.monotonic()),
            self.seconds,
            self.graph.tasks,
            self._busy(),
        )

    def report(self) -> JobReport:
        self._read_activity()
        graph, operations, summary = self.graph, self._operations, self.summary()
        if self.ending == "done":
            for operation in operations:
                operation.done = operation.tasks
        sampled = sum([operation.seconds for operation in operations])
        earlier = self._earlier
        scale = max(1.0, (graph.busy_seconds - earlier.busy_seconds) / sampled) if sampled else 1.0
        busy = self._busy() - earlier.busy_seconds
        recomputed = graph.recomputed_seconds - earlier.recomputed_seconds
        causes = self._causes.divide(busy, recomputed, operations, scale)
        summary.limit, verdict = self._causes.verdict(causes, graph, operations, self._losses)
        return JobReport(
            summary,
            self.data.owner.id,
            verdict,
            causes,
            1.0 if self.ending == "done" else self.fraction or 0.0,
            self.seconds_left,
            self.unmeasured,
            [operation.view(scale) for operation in operations],
            self._stream_so_far(),
            self._memory.chart(),
            *self._with_keys(),
            self.profile,
        )

    def _stream_so_far(self) -> list[WorkerStream]:
        """With the runs in progress, of which workers will say nothing until they end."""
        unfinished: dict[int, list[Span]] = {}
        for worker, run in self._running:
            if self._stream.follows(worker, self._core.workers):
                start = self.seen_at - self.began - run.seconds
                span = Span(start, run.seconds, self._group[run.task])
                unfinished.setdefault(worker, []).append(span)
        return [
            WorkerStream(worker, row.slots, row.spans + unfinished.get(worker, []))
            for worker, row in sorted(self._stream.rows.items())
        ]

    def _with_keys(self) -> tuple[list[LongRun], list[LogLine]]:
        runs = [(*run, False) for run in self._longest]
        runs += [(run.seconds, run.task, worker, True) for worker, run in self._running]
        runs = heapq.nlargest(_LONG_RUNS, runs)
        # Finding a key means reading the spool, so those that are still shown are remembered.
        tasks = {run[1] for run in runs} | {line[2] for line in self._log}
        keys = self._keys = {
            task: self._keys.get(task) or self.data.key(task) for task in tasks if task >= 0
        }
        longest = [
            LongRun(keys[task], task, self._group[task], worker, seconds, running)
            for seconds, task, worker, running in runs
        ]
        log = [
            LogLine(since, worker, keys.get(task, ""), stream, text)
            for since, worker, task, stream, text in self._log
        ]
        return longest, log
