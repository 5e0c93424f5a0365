"""Watch a cluster from a process of its own, through nothing but its status reports."""

import socket
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.synchronize import Event

import psutil

from benchmarks.support.processes import SPAWN, Child
from benchmarks.support.report import Row
from tidegraph import Client
from tidegraph.protocol.wire import StatusReport


@contextmanager
def lookout(cluster_file: str, row: Row) -> Iterator[None]:
    """Add to ``row`` what happened during the block: a timeline, deaths and counters."""
    stop = SPAWN.Event()
    with Child(_watch, cluster_file, stop) as child:
        child.receive()
        try:
            yield
        finally:
            stop.set()
            row |= child.receive(60)


def _scheduler_here(status: StatusReport) -> psutil.Process | None:
    host = status.driver.address.rpartition(":")[0]
    with socket.socket() as probe:
        try:
            probe.bind((host, 0))
        except OSError:
            return None
    return psutil.Process(status.driver.pid)


def _switchboard_seconds(status: StatusReport) -> dict[int, float]:
    """The processor time of the scheduler's second process, by pid, since it may be replaced."""
    pid = getattr(status.driver, "switchboard_pid", 0)  # older commits have none
    try:
        return {pid: sum(psutil.Process(pid).cpu_times()[:2])} if pid else {}
    except psutil.NoSuchProcess:
        return {}


def _totals(status: StatusReport) -> Counter[str]:
    counts = Counter(status.cluster.counters)
    counts.update({f"received {kind}": n for kind, n in status.driver.received.items()})
    counts.update({k: n for k, n in status.driver.worker_counters.items() if "bytes" in k})
    return counts


def _watch(cluster_file: str, stop: Event) -> Iterator[Row]:
    with Client(cluster_file) as client:
        first = client.status()
        scheduler, began = _scheduler_here(first), time.time()
        yield {}
        samples: list[dict[str, float]] = []
        deaths: dict[int, tuple[float, str, str]] = {}
        switchboards: dict[int, float] = {}
        stall, memory, over = 0.0, 0, False
        while not over:
            over = stop.wait(1)
            status = client.status()
            view, now = status.cluster, time.time()
            states = Counter(worker.state for worker in view.workers)
            sample = {
                "time": round(now, 2),
                "finished": view.counters["tasks finished"]
                - first.cluster.counters["tasks finished"],
                "done": sum(graph.done for graph in view.graphs),
                "active": states["active"],
                "silent": states["silent"],
            }
            if scheduler:
                sample["scheduler_cpu"] = round(sum(scheduler.cpu_times()[:2]), 2)
                switchboards |= _switchboard_seconds(status)
                sample["switchboard_cpu"] = round(sum(switchboards.values()), 2)
            samples.append(sample)
            for death in view.deaths:
                if death.time > first.cluster.now:
                    when = round(now - view.now + death.time, 2)
                    deaths.setdefault(death.worker, (when, death.address, death.reason))
            stall, memory = (
                max(stall, status.driver.recent_stall),
                max(memory, status.driver.memory),
            )
    row: Row = {
        "longest_stall_ms": round(1000 * stall, 1),
        "scheduler_bytes": memory,
        "counters": dict(_totals(status) - _totals(first)),
        "deaths": list(deaths.values()),
        "timeline": {column: [sample[column] for sample in samples] for column in samples[0]},
    }
    if scheduler:
        for process in ("scheduler", "switchboard"):
            used = samples[-1][f"{process}_cpu"] - samples[0][f"{process}_cpu"]
            row[f"{process}_core_used"] = used / max(1.0, now - began - 1)
    yield row
