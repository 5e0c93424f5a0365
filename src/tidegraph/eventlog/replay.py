"""Feed a log to a new core, and check that it decides as the logged one did."""

import os
import reprlib
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from multiprocessing import get_context
from typing import Any, NamedTuple

from tidegraph.core.files import FilesCore
from tidegraph.core.worker import WorkerCore
from tidegraph.eventlog import snapshots
from tidegraph.eventlog.frames import LogError
from tidegraph.eventlog.layout import RAISED
from tidegraph.eventlog.reader import Log, Segment, Step
from tidegraph.eventlog.writer import digest
from tidegraph.protocol.begun import FileSettings
from tidegraph.protocol.worker_io import WorkerSettings
from tidegraph.version import VERSION


class Replayed(NamedTuple):
    step: Step
    wall: float  # Unix time
    instructions: list[Any]


class Diverged(LogError):
    """The core did not do what the log says that it did."""

    def __init__(self, segment: Segment, step: Step, outcome: str, now_gives: object) -> None:
        written_by = segment.header.version
        aside = "" if written_by == VERSION else f" (the log is from release {written_by})"
        super().__init__(
            f"{segment.frames.path}: step {step.number}, at time {step.now:.6f}, {outcome}{aside}"
        )
        self.step = step
        self.now_gives = now_gives

    def details(self) -> list[str]:
        shorten = reprlib.Repr()
        shorten.maxlist, shorten.maxother = 12, 400
        return [
            f"stimuli: {shorten.repr(self.step.stimuli)}",
            f"now gives: {shorten.repr(self.now_gives)}",
        ]


class Replay:
    """Iterate to get each step with its instructions, checked against the logged digest.

    Meanwhile ``core`` is the core as that step left it, and ``notes`` gathers what is worth
    knowing but is no fault of the log: a torn tail, missing steps, an exception that recurred.

    One core is carried through consecutive segments. With ``from_snapshots`` every segment that
    has a snapshot starts from it instead, which checks the snapshots too. Segments before
    number ``since`` are skipped as far as the snapshots allow. A resumed scheduler's log may be
    given the ``core`` that it inherited.
    """

    def __init__(
        self, log: Log, *, from_snapshots: bool = False, since: int = 0, core: Any = None
    ) -> None:
        self.log = log
        self.core = core
        self.notes: list[str] = []
        segments = log.segments()
        starts = [s for s in segments if s.number <= since and s.stands_alone]
        self.segments = [s for s in segments if not starts or s.number >= starts[-1].number]
        self._first_step = starts[-1].header.first_step if starts else 0
        if core is not None and segments:
            self._first_step = segments[0].header.first_step
        elif self.segments and self.segments[0].number == 1 and self.segments[0].header.origin:
            self._first_step = self.segments[0].header.first_step  # the rest are a predecessor's
        self._from_snapshots = from_snapshots

    def __iter__(self) -> Iterator[Replayed]:
        expected = self._first_step  # the step that ``core`` is ready for
        previous = None
        for segment in self.segments:
            header = segment.header
            follows = previous is not None and previous.number + 1 == segment.number
            if follows and expected + header.unlogged != header.first_step:
                assert previous is not None
                raise LogError(
                    f"{previous.frames.path} ends before step {expected}, but was written up to "
                    f"step {header.first_step - header.unlogged}"
                )
            continues = self.core is not None and header.first_step == expected
            if segment.stands_alone and (self._from_snapshots or not continues):
                self.core = _initial_core(segment)
            elif not continues:
                self.notes.append(f"segment {segment.number} has no snapshot to start from")
                previous = None
                continue
            if header.first_step != expected:
                why = "were not written" if header.unlogged else "are no longer kept"
                self.notes.append(f"steps {expected} to {header.first_step - 1} {why}")
            expected = header.first_step
            for step in segment.steps():
                yield Replayed(step, step.now + header.wall_offset, self._redo(segment, step))
                expected += 1
            if segment.frames.torn:
                self.notes.append(
                    f"segment {segment.number} has a torn tail of {segment.frames.torn} bytes"
                )
            previous = segment
        # One that was resumed has no first segment, and may be killed before its first snapshot.
        if self.segments and self.core is None and not self.segments[0].header.origin:
            raise LogError(f"{self.log.path} has neither its first segment nor a snapshot")

    def _redo(self, segment: Segment, step: Step) -> list[Any]:
        try:
            instructions: list[Any] = self.core.step(step.now, step.stimuli)
            found = digest(instructions)
        except Exception as error:
            if step.digest != RAISED:
                raise Diverged(segment, step, "now raises", error) from error
            self.notes.append(f"step {step.number} raises, as it did when logged: {error!r}")
            return []
        if found != step.digest:
            outcome = "no longer raises" if step.digest == RAISED else "now decides differently"
            raise Diverged(segment, step, outcome, instructions)
        return instructions


def replay_graph(logs: list[Log], latest: Log, graph: int) -> list[Replay]:
    """Replay from shortly before a graph was submitted, which is just before its names came.

    There is one for each scheduler that had the graph, of which ``latest`` was the last.
    """
    earlier = [x for x in logs if not x.worker and x.origin == latest.origin and x < latest]
    starts = {log: log.first_names_segment(graph) for log in earlier}
    starts[latest] = latest.first_names_segment(graph) or 0
    return [Replay(log, since=max(n - 1, 0)) for log, n in starts.items() if n is not None]


@dataclass
class Verdict:
    log: Log
    steps: int = 0
    notes: list[str] = field(default_factory=list)
    error: str = ""


def check(log: Log, from_snapshots: bool = False) -> Verdict:
    """Replay a whole log, and say how it went."""
    verdict = Verdict(log)
    try:
        replay = Replay(log, from_snapshots=from_snapshots)
        verdict.notes = replay.notes
        for _ in replay:
            verdict.steps += 1
    except (LogError, OSError) as error:
        verdict.error = str(error)
        if isinstance(error, Diverged):
            verdict.notes += error.details()
    return verdict


def check_afresh(logs: list[Log], jobs: int, from_snapshots: bool = False) -> Iterator[Verdict]:
    """Check logs in new processes with a new hash seed, so that hash order cannot hide."""
    inherited = os.environ.pop("PYTHONHASHSEED", None)
    try:
        with ProcessPoolExecutor(min(jobs, len(logs)), get_context("spawn")) as pool:
            yield from pool.map(partial(check, from_snapshots=from_snapshots), logs)
    finally:
        if inherited is not None:
            os.environ["PYTHONHASHSEED"] = inherited


def _initial_core(segment: Segment) -> Any:
    if segment.header.first_step:
        return snapshots.load(segment.snapshot)
    settings = segment.header.settings
    if isinstance(settings, WorkerSettings):
        return WorkerCore(settings)
    if isinstance(settings, FileSettings):
        return FilesCore(settings)
    from tidegraph.core.scheduler import SchedulerCore  # most logs can do without its numpy

    return SchedulerCore(settings)
