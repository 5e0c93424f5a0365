"""Note where each graph's time and bytes go on this worker, for its page and its report.

The scheduler must not pay for this by the task. So it is sent a sample, of a size and at a rate
that do not grow with the tasks, the graphs or the workers. It knows each task's operation.
"""

import random
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Final

from tidegraph.core.worker.state import (
    FETCHING,
    GATHERING,
    LOADING,
    NEVER,
    WANTED,
    Run,
    WorkerState,
)
from tidegraph.protocol.control import Failed, Finished, WorkerMessage
from tidegraph.protocol.wire import Activity, Printed, SampledRun
from tidegraph.runtime.sampling import weighted_sample

# What the scheduler is sent in a second, by all workers together.
_MESSAGES: Final = 50
_SAMPLES: Final = 1000

_SHORTEST_PERIOD: Final = 0.5
_MOST_UNSENT: Final = 1 << 17  # runs, which take memory until they are sampled
_LONGEST_TICK: Final = 0.5  # a longer gap means that this machine was frozen, or dozing


class _Ledger:
    """One graph's activity since it was last sent. The dictionaries are by task."""

    def __init__(self) -> None:
        self.tasks: list[int] = []
        self.micros: list[int] = []
        self.batch_ends: list[int] = []  # positions in those
        self.batch_times: list[float] = []
        self.moved: defaultdict[int, float] = defaultdict(float)
        self.spilled: defaultdict[int, float] = defaultdict(float)
        self.fetch_waits: defaultdict[int, float] = defaultdict(float)
        self.disk_waits: defaultdict[int, float] = defaultdict(float)

    def summary(self, graph: int, now: float, most: int) -> Activity:
        micros, runs = self.micros, []
        chosen = weighted_sample(micros, most)
        if len(chosen) < len(micros):
            chosen.setdefault(micros.index(max(micros)), 0.0)
        for position, weight in chosen.items():
            batch = bisect_right(self.batch_ends, position)
            # A batch's runs are taken to have been end to end, up to when it was reported.
            ended = self.batch_times[batch]
            began = ended - sum(micros[position : self.batch_ends[batch]]) / 1e6
            seconds = micros[position] / 1e6
            runs.append(SampledRun(self.tasks[position], now - began, seconds, weight / 1e6))
        amounts = self.moved, self.spilled, self.fetch_waits, self.disk_waits
        return Activity(graph, runs, *[_thinned(each, most) if each else {} for each in amounts])


def _thinned(amounts: dict[int, float], most: int) -> dict[int, float]:
    tasks = list(amounts)
    return {tasks[i]: weight for i, weight in weighted_sample([*amounts.values()], most).items()}


class ActivityRecorder:
    """Its driver tells it what the core has just done. It only reads the core."""

    def __init__(
        self,
        core: WorkerState,
        send: Callable[[list[Activity]], None],
        log: Callable[[Printed], None],
    ) -> None:
        self._core = core
        self._send = send
        self._log = log
        self._ledgers: defaultdict[int, _Ledger] = defaultdict(_Ledger)  # the oldest first
        self._due: set[int] = set()
        self._spilling: set[int] = set()  # graphs that have spilled here
        self._ticked_at = 0.0
        self._credit = random.random()  # or workers that join together would report together

    def reported(self, messages: Iterable[WorkerMessage]) -> None:
        for message in messages:
            if type(message) is Finished:
                ledger = self._ledgers[message.graph]
                ledger.tasks += message.tasks
                ledger.micros += message.micros
                ledger.batch_ends.append(len(ledger.tasks))
                ledger.batch_times.append(self._core.now)
            elif type(message) is Failed:
                how = message.failure.name.lower().replace("_", " ")
                self._log(Printed(message.graph, message.tasks[0], "worker", f"failed: {how}"))

    def fetched(self, names: Iterable[int]) -> None:
        """Bytes count against a task that reads them, or if they are a backup, their maker."""
        for value in filter(None, map(self._core.values.get, names)):
            if value.holder == self._core.settings.worker:
                continue  # a bundle of our own splits
            if run := next(iter(value.readers.values()), None):
                self._ledgers[run.lane.graph].moved[run.task] += value.size
            elif value.lane is not None:
                self._ledgers[value.lane.graph].moved[value.task] += value.size

    def spilled(self, names: Iterable[int]) -> None:
        """Bytes count against their maker, or if they were only fetched, a task that reads them."""
        for value in filter(None, map(self._core.values.get, names)):
            source = value if value.lane else next(iter(value.readers.values()), None)
            if source is not None and source.lane is not None:
                self._ledgers[source.lane.graph].spilled[source.task] += value.size
                self._spilling.add(source.lane.graph)

    def send_soon(self, graph: int) -> None:
        self._due.add(graph)

    def drop(self, graph: int) -> None:
        self._due.add(graph)
        self._spilling.discard(graph)

    def tick(self, now: float) -> None:
        elapsed, self._ticked_at = min(now - self._ticked_at, _LONGEST_TICK), now
        self._note_waits(elapsed)
        workers = len(self._core.peers) + 1
        period = max(_SHORTEST_PERIOD, workers / _MESSAGES)
        due, self._due, ledgers = self._due, set(), self._ledgers
        if ledgers:
            self._credit += elapsed / period
            if self._credit >= 1:
                self._credit -= 1
                due.add(next(iter(ledgers)))
        most = round(_SAMPLES * period / workers)
        due.update(graph for graph, each in ledgers.items() if len(each.tasks) > _MOST_UNSENT)
        if summaries := [ledgers.pop(g).summary(g, now, most) for g in due if g in ledgers]:
            self._send(summaries)

    def _note_waits(self, elapsed: float) -> None:
        """Put each idle slot down to a run that could have had it, but for its inputs or memory."""
        idle = sum([slot.free for slot in self._core.slots])
        for run in self._core.runs.values():
            if not idle:
                return
            if (on_disk := self._share_of_disk(run)) is not None:
                idle -= 1
                ledger = self._ledgers[run.lane.graph]
                ledger.disk_waits[run.task] += elapsed * on_disk
                ledger.fetch_waits[run.task] += elapsed * (1 - on_disk)

    def _share_of_disk(self, run: Run) -> float | None:
        """How much of a run's wait is for a disk and not the network. None if it is for neither."""
        core = self._core
        if core.throttled_since != NEVER:
            return 1.0
        states = {value.state for value in run.inputs} if run.state == GATHERING else set()
        if LOADING in states:
            return 1.0
        if WANTED not in states and FETCHING not in states:
            return None
        # A peer does not say that it is reading its disk, so it is taken to be as full as we are.
        spilled = core.spilled if run.lane.graph in self._spilling else 0
        return spilled / max(1, spilled + core.stored)
