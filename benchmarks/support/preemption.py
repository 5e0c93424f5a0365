"""The faults of a night on preemptible machines, at the same rate for any engine."""

import itertools
import signal
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from benchmarks.support.clusters import Workers, live_workers
from benchmarks.support.processes import signal_tree
from benchmarks.support.saboteur import FREEZE_SECONDS, NOTICE_SECONDS, Saboteur

_REPLACEMENT_SECONDS = 5
_PAUSE_SECONDS = 5  # shorter than a lease
_MOST_AT_ONCE = 64


def hold_memory(size: int) -> None:
    """A task that brings its worker to its memory limit, and keeps it there for a while."""
    ballast = b"\1" * size
    time.sleep(_PAUSE_SECONDS)
    del ballast


class Preemption(Saboteur):
    """Faults in a fixed rotation, which overlap. Only their victims are drawn."""

    def __init__(self, cluster: Workers, seed: int, squeeze: Callable[[], object]) -> None:
        """``squeeze`` runs ``hold_memory`` on the cluster."""
        super().__init__(cluster, seed)
        self.faults: Counter[str] = Counter()
        self._rotation = {
            "death": lambda: self._kill(0),
            "memory pressure": squeeze,
            "notice": self._give_notice,
            "pause": lambda: self._stop(_PAUSE_SECONDS),
            "wave": lambda: self._kill(0.2),
            "freeze": lambda: self._stop(FREEZE_SECONDS),
        }

    def run(self, gap: float) -> None:
        """Begin a fault every ``gap`` seconds until ``over`` is set."""
        begun: list[Future[object]] = []
        with ThreadPoolExecutor(_MOST_AT_ONCE) as pool:
            for name, fault in itertools.cycle(self._rotation.items()):
                if self.over.wait(gap):
                    break
                self.faults[name] += 1
                begun.append(pool.submit(fault))
        for future in begun:
            future.result()

    def _replace(self, count: int) -> None:
        if not self.over.wait(_REPLACEMENT_SECONDS):
            self.cluster.add_workers(count, wait=False)

    def _kill(self, share: float) -> None:
        self._replace(len(self._strike(signal.SIGKILL, share)))

    def _give_notice(self) -> None:
        """The worker is replaced when it has drained, or when its notice has run out."""
        victims = self._strike(signal.SIGTERM, 0)
        end = time.monotonic() + NOTICE_SECONDS
        while staying := set(victims) & set(self.cluster.worker_pids):
            if self.over.wait(0.2) or time.monotonic() > end:
                for pid in sorted(staying):
                    signal_tree(pid, signal.SIGKILL)
                break
        self._replace(len(victims))

    def _stop(self, seconds: float) -> None:
        victims = self._strike(signal.SIGSTOP, 0)
        self.over.wait(seconds)
        for pid in victims:
            signal_tree(pid, signal.SIGCONT)
        # A worker that was given up meanwhile may exit instead of rejoining.
        if not self.over.wait(1):
            self._replace(len(set(victims) - set(self.cluster.worker_pids)))

    def count_live(self, counts: list[int]) -> None:
        """Add the number of live workers to ``counts``, regularly, until ``over`` is set."""
        while not counts or not self.over.wait(0.25):
            counts.append(len(live_workers(self.cluster)))
