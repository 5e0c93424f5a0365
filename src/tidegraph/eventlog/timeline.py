"""Draw a graph's run as a trace for Perfetto: a track for each slot, with fetches and deaths.

An executor reports how long each run took, but not when it began. So the runs of one report
are drawn end to end, finishing when the report reached the worker. If a worker's log is not at
hand, its runs are drawn in the same way from the reports that reached the scheduler.
"""

from collections.abc import Hashable, Iterator
from typing import Any, BinaryIO, Final

import msgspec

from tidegraph.eventlog.frames import LogError
from tidegraph.eventlog.keys import KeyNames
from tidegraph.eventlog.reader import Log
from tidegraph.eventlog.replay import Replay, replay_graph
from tidegraph.protocol import control, jobs, scheduler_io, worker_io
from tidegraph.protocol.names import Record

_Event = dict[str, Any]
_SCHEDULER_TRACK: Final = 0  # workers are counted from 1


class Timeline:
    def __init__(self, logs: list[Log], scheduler: Log, graph: int, names: KeyNames) -> None:
        self.runs = 0
        self.notes: list[str] = []
        self._logs = {log.worker: log for log in logs if log.epoch == scheduler.origin}
        self._scheduler = scheduler
        self._replays = replay_graph(logs, scheduler, graph)
        self._graph = graph
        self._names = names
        self._origin: float | None = None
        self._workers: set[int] = set()
        self._busy_until: dict[int, list[int]] = {}  # each slot of the workers that have no log

    def write(self, file: BinaryIO) -> None:
        """In the Trace Event format, an event at a time, since there can be millions."""
        encode = msgspec.json.Encoder().encode
        file.write(b'{"traceEvents": [\n' + encode(_process(_SCHEDULER_TRACK, "scheduler")))
        for event in self._events():
            file.write(b",\n" + encode(event))
        file.write(b"\n]}\n")

    def _events(self) -> Iterator[_Event]:
        for replay in self._replays:
            yield from self._scheduler_events(replay)
        if self._origin is None:
            raise LogError(f"{self._scheduler.path} has nothing about graph {self._graph}")
        if absent := sorted(self._workers - self._logs.keys()):
            self.notes.append(
                f"{len(absent)} workers have no log here, such as {absent[0]}. Their runs are "
                "placed by when the scheduler heard of them, and their fetches are left out"
            )
        yield from (_process(worker, f"worker {worker}") for worker in absent)
        for worker in sorted(self._workers & self._logs.keys()):
            yield _process(worker, f"worker {worker}")
            try:
                for event in self._worker_events(self._logs[worker]):
                    yield event | {"pid": worker}
            except LogError as error:
                self.notes.append(f"worker {worker} is cut short: {error}")

    def _micros(self, wall: float) -> int:
        if self._origin is None:
            self._origin = wall
        return round((wall - self._origin) * 1e6)

    def _scheduler_events(self, replay: Replay) -> Iterator[_Event]:
        for step, wall, instructions in replay:
            for record in (*step.stimuli, *instructions):
                for name in self._milestones(record):
                    yield _instant(name, self._micros(wall)) | {"pid": _SCHEDULER_TRACK, "s": "g"}
                if isinstance(record, scheduler_io.FromWorker) and record.worker not in self._logs:
                    if (worker := replay.core.workers.get(record.worker)) is not None:
                        yield from self._reported_runs(record, worker.slots, wall)
                elif record == scheduler_io.ForgetGraph(self._graph):
                    return

    def _reported_runs(
        self, news: scheduler_io.FromWorker, slots: int, wall: float
    ) -> Iterator[_Event]:
        for report in news.messages:
            if isinstance(report, control.Finished) and report.graph == self._graph:
                busy_until = self._busy_until.setdefault(news.worker, [0] * slots)
                now = self._micros(wall)
                began = now - max(sum(report.micros) // slots, *report.micros)
                runs = zip(report.tasks, report.assignments, report.micros, strict=True)
                for task, run, micros in runs:
                    slot = busy_until.index(min(busy_until))
                    start = max(began, busy_until[slot])
                    busy_until[slot] = start + micros
                    yield self._run(task, run, start, micros) | {
                        "pid": news.worker,
                        "tid": slot + 1,
                    }

    def _milestones(self, record: Record) -> Iterator[str]:
        match record:
            case scheduler_io.ToWorker(worker, orders) if worker not in self._workers:
                if any(isinstance(o, control.Assign) and o.graph == self._graph for o in orders):
                    if self._origin is None:
                        yield "the log begins"
                    self._workers.add(worker)
            case scheduler_io.Dismiss(worker, reason) if worker in self._workers:
                yield f"worker {worker} is gone: {reason}"
            case scheduler_io.FromClient() | scheduler_io.ToClient():
                for message in record.messages:
                    match message:
                        case jobs.Submit(self._graph):
                            yield "submitted"
                        case jobs.Outputs(self._graph, offset=0):
                            yield "outputs announced"
                        case jobs.GraphFailed(self._graph, ending):
                            yield f"failed: {ending.name.lower()}"

    def _worker_events(self, log: Log) -> Iterator[_Event]:
        tasks: dict[int, int] = {}  # by assignment, for this graph's runs
        inputs: set[int] = set()
        fetches: dict[int, _Event] = {}
        busy_until: dict[int, int] = {}  # by slot
        for step, wall, instructions in Replay(log):
            now = self._micros(wall)
            for record in (*step.stimuli, *instructions):
                match record:
                    case worker_io.FromScheduler(orders):
                        for order in orders:
                            if isinstance(order, control.Assign) and order.graph == self._graph:
                                tasks.update(enumerate(order.tasks, order.first))
                                inputs.update(order.inputs)
                    case worker_io.Execute(slot=slot) if slot not in busy_until:
                        busy_until[slot] = now
                        yield _named("thread_name", f"slot {slot}") | {"tid": slot + 1}
                    case worker_io.Executed(slot=slot):
                        start = max(now - sum(record.micros), busy_until.get(slot, 0))
                        for run, micros in zip(record.assignments, record.micros, strict=True):
                            if run in tasks:
                                yield self._run(tasks[run], run, start, micros) | {"tid": slot + 1}
                            start += micros
                        busy_until[slot] = start
                        if record.raised in tasks:
                            key = self._names.key(tasks[record.raised])
                            yield _instant(f"{key!r} raised", now) | {"tid": slot + 1}
                    case worker_io.ExecutorDied(slot=slot) if record.culprit in tasks:
                        key = self._names.key(tasks[record.culprit])
                        yield _instant(f"{key!r} lost its executor", now) | {"tid": slot + 1}
                    case worker_io.Fetch(fetch, peer, values) if not inputs.isdisjoint(values):
                        span = {"name": "fetch", "cat": "fetch", "id2": {"local": fetch}}
                        fetches[fetch] = span
                        about = {"from": peer.worker, "values": len(values)}
                        yield span | {"ph": "b", "ts": now, "args": about}
                    case worker_io.Keep(fetch, kept) if fetch in fetches:
                        yield fetches.pop(fetch) | {
                            "ph": "e",
                            "ts": now,
                            "args": {"got": len(kept)},
                        }

    def _run(self, task: int, run: int, start: int, micros: int) -> _Event:
        self.runs += 1
        key = self._names.key(task)
        about = {"key": repr(key), "run": run}
        return {"ph": "X", "name": _family(key), "ts": start, "dur": micros, "args": about}


def _family(key: Hashable) -> str:
    """Perfetto colours and totals by name, so the chunks of one array should share theirs."""
    return str(key[0] if isinstance(key, tuple) and key else key)


def _instant(name: str, micros: int) -> _Event:
    return {"ph": "i", "name": name, "ts": micros, "tid": 0}


def _named(what: str, name: str) -> _Event:
    return {"ph": "M", "name": what, "args": {"name": name}}


def _process(track: int, name: str) -> _Event:
    return _named("process_name", name) | {"pid": track}
