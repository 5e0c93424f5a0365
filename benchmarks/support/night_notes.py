"""One night's notes from all machines, put on a common grid of moments."""

import json
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple, Self

import numpy as np

from benchmarks.support.gauges import PERIOD
from benchmarks.support.report import Row

_TOTALS = ("worker", "executors", "elsewhere", "stolen", "disk", "sent", "received", "written")


class Stack(NamedTuple):
    time: float
    job: str
    activity: str
    function: str
    user: float
    kernel: float

    @property
    def seconds(self) -> float:
        return self.user + self.kernel


class Machine:
    """``used`` has the amount of each total between one moment and the next."""

    def __init__(self, about: Row, ticks: list[Row], began: float, moments: Any) -> None:
        self.name, self.slots, self.rates = about["name"], about["slots"], about["rates"]
        self.alone, self._pid, self._addresses = about["alone"], about["pid"], about["addresses"]
        times = np.array([tick["time"] - began for tick in ticks])

        def column(name: str) -> Any:
            return np.interp(moments, times, [tick.get(name, 0) for tick in ticks])

        self.used = {name: np.diff(column(name)) for name in _TOTALS}
        self.used["disk"] += column("blocked")[1:] * np.diff(moments)
        self.peak = column("memory").max()
        # An executor serves one client, though it does not know which at first.
        jobs = {pid: job for tick in ticks for pid, job, *_ in tick["stacks"] if job}
        self.stacks = [
            Stack(time, job or jobs.get(pid, ""), *rest)
            for time, tick in zip(times, ticks, strict=True)
            if 0 < time <= moments[-1] + PERIOD
            for pid, job, *rest in tick["stacks"]
        ]

    def is_at(self, address: str, pid: int) -> bool:
        return address in self._addresses and (self.alone or pid == self._pid)


@dataclass
class Night:
    """Times are seconds since the signal."""

    start: Row
    jobs: list[Row]  # in the order of their answers
    moments: Any
    workers: list[Machine]
    scheduler: Machine | None
    statuses: list[Row]
    small_graphs: list[float | None]  # None for one that was refused
    link: float | None  # bytes a second, if they were measured apart

    @property
    def seconds(self) -> float:
        return float(self.moments[-1])

    @classmethod
    def read(cls, files: Iterable[Path], link: float | None = None) -> Self:
        notes, ticks = defaultdict(list), defaultdict(list)
        for file in files:
            # The last line has no end if its machine was still writing it.
            for line in map(json.loads, file.read_text().split("\n")[:-1]):
                (ticks[line["name"]] if line["is"] == "tick" else notes[line["is"]]).append(line)
        began = min(start["time"] for start in notes["start"])
        for line in [*notes["job"], *notes["status"]]:
            line |= {
                key: line[key] - began for key in ("time", "submitted", "answered") if key in line
            }
        jobs = sorted(notes["job"], key=lambda job: job["answered"])
        seconds = jobs[-1]["answered"]
        moments = np.append(np.arange(0, seconds, PERIOD), seconds)
        machines = [Machine(m, ticks[m["name"]], began, moments) for m in notes["machine"]]
        waits = (wait for line in notes["small graphs"] for wait in line["waits"])
        return cls(
            notes["start"][0],
            jobs,
            moments,
            [machine for machine in machines if machine.slots],
            next((machine for machine in machines if not machine.slots), None),
            notes["status"],
            [wait for at, wait in waits if at - began < seconds],
            link,
        )
