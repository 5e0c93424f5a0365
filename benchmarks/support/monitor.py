"""Watch a cluster from a process of its own, through nothing but its status reports."""

import signal
import socket
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.synchronize import Event

import psutil

from benchmarks.support.processes import SPAWN, Child
from benchmarks.support.report import Row
from tidegraph import Client, SchedulerUnavailable
from tidegraph.protocol.wire import StatusReport


@contextmanager
def monitor(cluster_file: str, row: Row, kill_at: float | None = None) -> Iterator[None]:
    """Add to ``row`` what happened during the block: a timeline, deaths, outages and counters.

    The scheduler, which must be on this machine, is killed once ``kill_at`` of a graph is done.
    """
    stop = SPAWN.Event()
    with Child(_watch, cluster_file, stop, kill_at) as child:
        child.receive()
        try:
            yield
        finally:
            stop.set()
            row |= child.receive(60)


def _is_here(status: StatusReport) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((status.driver.address.rpartition(":")[0], 0))
        except OSError:
            return False
    return True


def _processor_seconds(pid: int) -> dict[int, float]:
    """By pid, since the scheduler's processes may be replaced."""
    try:
        return {pid: sum(psutil.Process(pid).cpu_times()[:2])} if pid else {}
    except psutil.NoSuchProcess:
        return {}


def _totals(status: StatusReport) -> Counter[str]:
    counts = Counter(status.cluster.counters)
    counts.update({f"received {kind}": n for kind, n in status.driver.received.items()})
    counts.update({k: n for k, n in status.driver.worker_counters.items() if "bytes" in k})
    return counts


class _Story:
    """Successive status reports, boiled down."""

    def __init__(self, first: StatusReport) -> None:
        self._first = self._last = first
        self._began = self._heard = time.time()
        self._samples: list[dict[str, float]] = []
        self._deaths: dict[int, tuple[float, str, str]] = {}
        self._outages: list[dict[str, float]] = []
        self._cpu: dict[str, dict[int, float]] = {}
        self._stall, self._memory = 0.0, 0
        if _is_here(first):
            self._cpu = {"scheduler": {}, "multiplexer": {}}

    def add(self, status: StatusReport) -> None:
        view, driver, now = status.cluster, status.driver, round(time.time(), 2)
        states = Counter(worker.state for worker in view.workers)
        before = self._first.cluster
        sample = {
            "time": now,
            "finished": view.counters["tasks finished"] - before.counters["tasks finished"],
            "done": sum(graph.done for graph in view.graphs),
            "active": states["active"],
            "silent": states["silent"],
            "isolated": states["isolated"],
        }
        # Older commits have no multiplexer.
        pids = {"scheduler": driver.pid, "multiplexer": getattr(driver, "multiplexer_pid", 0)}
        for process, used in self._cpu.items():
            used |= _processor_seconds(pids[process])
            sample[f"{process}_cpu"] = round(sum(used.values()), 2)
        self._samples.append(sample)
        for death in view.deaths:
            if death.time > before.now:
                when = round(now - view.now + death.time, 2)
                self._deaths.setdefault(death.worker, (when, death.address, death.reason))
        if driver.epoch != self._last.driver.epoch:
            self._outages.append({"last_answer": self._heard, "first_answer": now})
        if self._outages and driver.sent.get("Assign"):
            self._outages[-1].setdefault("resumed", now)
        self._stall = max(self._stall, driver.recent_stall)
        self._memory = max(self._memory, driver.memory)
        self._last, self._heard = status, now

    def row(self) -> Row:
        samples = self._samples
        row: Row = {
            "longest_stall_ms": round(1000 * self._stall, 1),
            "scheduler_bytes": self._memory,
            "counters": dict(_totals(self._last) - _totals(self._first)),
            "deaths": list(self._deaths.values()),
            "timeline": {column: [each[column] for each in samples] for column in samples[0]},
        }
        if self._outages:
            row["outages"] = self._outages
        for process in self._cpu:
            used = samples[-1][f"{process}_cpu"] - samples[0][f"{process}_cpu"]
            row[f"{process}_core_used"] = used / max(1.0, self._heard - self._began - 1)
        return row


def _watch(cluster_file: str, stop: Event, kill_at: float | None) -> Iterator[Row]:
    with Client(cluster_file) as client:
        first = client.status()
        story, over = _Story(first), False
        if kill_at is not None and not _is_here(first):
            raise ValueError("the scheduler is on another machine")
        yield {}
        while not over:
            over = stop.wait(1)
            with suppress(SchedulerUnavailable):
                status = client.status()
                story.add(status)
                graphs = status.cluster.graphs
                if kill_at is not None and any(g.done > kill_at * g.tasks for g in graphs):
                    psutil.Process(status.driver.pid).send_signal(signal.SIGKILL)
                    kill_at = None
    yield story.row()
