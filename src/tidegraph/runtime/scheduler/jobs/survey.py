"""A look at all the workers, which every job shares."""

from collections import defaultdict
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.protocol.control import Running, Status
from tidegraph.protocol.reports import MemoryChart

_CHARTED_WORKERS: Final = 12
_MOST_READINGS: Final = 120


class _Reading(NamedTuple):
    time: float
    workers: NDArray[np.int64]
    percents: NDArray[np.int64]  # of their memory limits
    median: int
    spilled: int


class Survey:
    """As of the workers' last answers to a ping."""

    def __init__(self, core: SchedulerCore, now: float) -> None:
        workers = list(core.workers.values())
        self.slots = sum([w.slots for w in workers])
        self.paused = sum([w.slots for w in workers if w.status in (Status.PAUSED, Status.FULL)])
        self.running: defaultdict[int, list[tuple[int, Running]]] = defaultdict(list)  # by graph
        since_ping = max(0.0, now - (core.tick_at - core.tick_seconds))
        for w in workers:
            for run in w.running:
                aged = Running(run.graph, run.task, run.assignment, run.seconds + since_ping)
                self.running[run.graph].append((w.id, aged))
        self.busy = sum(map(len, self.running.values()))
        self.assigned = sum([w.load.runs - w.load.ahead for w in workers])
        percents = [min(100 * w.memory // w.memory_limit, 999) for w in workers]
        self.reading = _Reading(
            now,
            np.array([w.id for w in workers], np.int64),
            np.array(percents, np.int64),
            sorted(percents)[len(percents) // 2] if percents else -1,
            sum([w.spilled for w in workers]),
        )


class MemoryHistory:
    """Readings from the whole of one job. They are further apart, the longer it has lasted."""

    def __init__(self, began: float) -> None:
        self._began = began
        self._readings: list[_Reading] = []

    def add(self, survey: Survey) -> None:
        readings, reading = self._readings, survey.reading
        gap = (reading.time - self._began) / _MOST_READINGS
        if reading.time > (readings[-1].time + gap if readings else self._began):
            readings.append(reading)
            if len(readings) > _MOST_READINGS:  # drop one from where they are closest
                times = np.array([each.time for each in readings])
                del readings[1 + int((times[2:] - times[:-2]).argmin())]

    def chart(self) -> MemoryChart:
        readings = self._readings
        if not any(len(each.workers) for each in readings):
            return MemoryChart()
        workers = np.concatenate([each.workers for each in readings])
        percents = np.concatenate([each.percents for each in readings])
        columns = np.repeat(np.arange(len(readings)), [len(each.workers) for each in readings])
        peaks = np.full(workers.max() + 1, -1)
        np.maximum.at(peaks, workers, percents)
        fullest = {}
        for worker in np.sort(np.argsort(peaks)[-_CHARTED_WORKERS:]).tolist():
            if peaks[worker] >= 0:
                line, its = np.full(len(readings), -1), np.flatnonzero(workers == worker)
                line[columns[its]] = percents[its]
                fullest[worker] = line.tolist()
        return MemoryChart(
            [round(each.time - self._began, 2) for each in readings],
            fullest,
            [each.median for each in readings],
            [each.spilled for each in readings],
            int((peaks >= 0).sum()),
        )
