"""Kill, drain and freeze the workers of a local cluster."""

import os
import random
import signal
import threading

from benchmarks.support.clusters import live_workers
from benchmarks.support.processes import signal_tree
from tidegraph import LocalCluster

NOTICE_SECONDS = 30
FREEZE_SECONDS = 20  # longer than a lease
DRIZZLE_SECONDS = 3


class Saboteur:
    """The standard faults. Each lasts at most until ``over`` is set."""

    def __init__(self, cluster: LocalCluster, seed: int) -> None:
        self.cluster = cluster
        self.draw = random.Random(seed)
        self.over = threading.Event()
        self.struck = 0

    def _strike(self, number: signal.Signals, share: float) -> list[int]:
        live = live_workers(self.cluster)
        victims = self.draw.sample(live, min(len(live) - 1, max(1, round(share * len(live)))))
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
        for pid in set(victims) & set(live_workers(self.cluster)):
            signal_tree(pid, signal.SIGKILL)

    def freeze(self) -> None:
        victims = self._strike(signal.SIGSTOP, 0.1)
        self.over.wait(FREEZE_SECONDS)
        for pid in victims:
            signal_tree(pid, signal.SIGCONT)

    def drizzle(self, gap: float = DRIZZLE_SECONDS) -> None:
        while not self.over.wait(gap):
            self.one()
            self.cluster.add_workers(1)
