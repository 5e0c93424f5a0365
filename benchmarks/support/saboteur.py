"""Kill, drain and freeze the workers of a local cluster."""

import os
import random
import signal
import threading
from dataclasses import dataclass
from itertools import pairwise

from benchmarks.support.clusters import Workers, live_workers
from benchmarks.support.processes import signal_tree, signal_trees

NOTICE_SECONDS = 30
FREEZE_SECONDS = 20  # longer than a lease
DRIZZLE_SECONDS = 3


@dataclass(frozen=True)
class Outcome:
    seconds: float
    work: float  # seconds inside tasks, as they timed themselves
    recomputed: float  # finished runs beyond one for each task, as a share of tasks
    struck: int
    slots: list[tuple[float, int]]  # (seconds since the call, live slots)

    def time_for(self, work: float) -> float:
        """When the slots that were alive, never idle, would have finished ``work``."""
        for (start, slots), (end, _) in pairwise(self.slots):
            if slots * (end - start) >= work:
                return start + work / slots
            work -= slots * (end - start)
        start, slots = self.slots[-1]
        return start + work / slots


class Saboteur:
    """The standard faults. Each lasts at most until ``over`` is set."""

    def __init__(self, cluster: Workers, seed: int) -> None:
        self.cluster = cluster
        self.draw = random.Random(seed)
        self.over = threading.Event()
        self.struck = 0

    def _strike(self, number: signal.Signals, share: float) -> list[int]:
        live = live_workers(self.cluster)
        spare = max(0, len(live) - 1)
        victims = self.draw.sample(live, min(spare, max(1, round(share * len(live)))))
        for pid in victims:
            if number == signal.SIGTERM:
                os.kill(pid, number)  # notice is for the worker, not for its executors
            else:
                signal_tree(pid, number)
        self.struck += len(victims)
        return victims

    def none(self) -> None:
        pass

    def one(self) -> None:
        self._strike(signal.SIGKILL, 0)

    def all_but_one(self) -> None:
        self._strike(signal.SIGKILL, 1)

    def wave(self) -> None:
        self._strike(signal.SIGKILL, 0.25)

    def wave_with_notice(self) -> None:
        victims = self._strike(signal.SIGTERM, 0.25)
        self.over.wait(NOTICE_SECONDS)
        for pid in sorted(set(victims) & set(live_workers(self.cluster))):
            signal_tree(pid, signal.SIGKILL)

    def freeze(self) -> None:
        victims = self._strike(signal.SIGSTOP, 0.1)
        self.over.wait(FREEZE_SECONDS)
        for pid in victims:
            signal_tree(pid, signal.SIGCONT)

    def _strike_at_once(self, number: signal.Signals, share: float) -> int:
        live = live_workers(self.cluster)
        victims = self.draw.sample(live, max(1, round(share * len(live))))
        signal_trees(victims, number)
        self.struck += len(victims)
        return len(victims)

    def silence_tenth(self, of: float = 1.0) -> None:
        """Freeze a tenth of the first workers for good, when the share ``of`` them is left."""
        self._strike_at_once(signal.SIGSTOP, 0.1 / of)

    def replace_at_once(self, share: float) -> None:
        self.cluster.add_workers(self._strike_at_once(signal.SIGKILL, share), wait=False)

    def drizzle(self, gap: float = DRIZZLE_SECONDS) -> None:
        while not self.over.wait(gap):
            self.one()
            self.cluster.add_workers(1)
