"""Tidegraph clusters, driven through the public interface, and observed from outside."""

import json
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any, Protocol

import psutil

from benchmarks.support.trials import deadline, timed_get, warm_up
from benchmarks.workloads.graphs import Graph
from tidegraph import Client, LocalCluster

_NOT_WORKING = (psutil.STATUS_ZOMBIE, psutil.STATUS_DEAD, psutil.STATUS_STOPPED)


class Workers(Protocol):
    """Worker processes on this machine, of any engine. SIGTERM gives one notice."""

    @property
    def worker_pids(self) -> list[int]: ...

    def add_workers(self, count: int = 1, *, wait: bool = True) -> list[int]: ...


@contextmanager
def connect(
    cluster_file: str | None, workers: int, memory: int | None = None, **options: Any
) -> Iterator[Client]:
    """A client of the given cluster, or else of a new one."""
    with ExitStack() as stack:
        cluster = cluster_file or stack.enter_context(
            LocalCluster(workers, memory_limit=memory, **options)
        )
        yield stack.enter_context(Client(cluster))


@contextmanager
def warm_cluster(workers: int, **settings: Any) -> Iterator[tuple[LocalCluster, Client]]:
    with LocalCluster(workers, **settings) as cluster, Client(cluster) as client:
        warm_up(client.get, workers)
        yield cluster, client


def await_workers(client: Client, workers: int) -> None:
    while sum(w.state == "active" for w in client.status().cluster.workers) < workers:
        time.sleep(0.25)


def run(client: Client, graph: Graph, timeout: float, expected: list[bytes] | None = None) -> float:
    with deadline(timeout):
        return timed_get(client.get, graph, expected)


def live_workers(cluster: Workers) -> list[int]:
    """The worker processes that are neither dead nor frozen."""
    live = []
    for pid in cluster.worker_pids:
        with suppress(psutil.NoSuchProcess):
            if psutil.Process(pid).status() not in _NOT_WORKING:
                live.append(pid)
    return live


def resident_bytes(pid: int) -> tuple[int, int]:
    """A process's memory now, and the most it has ever been."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    sizes = {line.split(":")[0]: 1024 * int(line.split()[1]) for line in lines if line[:2] == "Vm"}
    return sizes["VmRSS"], sizes["VmHWM"]


def command(*arguments: object) -> str:
    """Run the ``tidegraph`` command, and return what it prints."""
    program = [sys.executable, "-m", "tidegraph"]
    return subprocess.check_output([*program, *map(str, arguments)], text=True)


def add_user(cluster_file: object, folder: Path, name: str, weight: float = 1) -> str:
    """Return the new analyst's own cluster file."""
    theirs = str(folder / f"{name}.json")
    command("user", "add", name, f"--weight={weight}", "-o", theirs, "--cluster-file", cluster_file)
    return theirs


def status(cluster_file: object) -> Any:
    return json.loads(command("status", "--json", "--cluster-file", cluster_file))


def longest_stall_ms(cluster_file: object) -> float:
    """By the scheduler's own account, since it started."""
    return 1000 * float(status(cluster_file)["scheduler"]["longest_stall"])


@contextmanager
def meanwhile(over: threading.Event, *actions: Callable[[], object]) -> Iterator[None]:
    """Run each action in a thread. When the block ends, set ``over`` and raise their errors."""
    with ThreadPoolExecutor(len(actions)) as pool:
        futures = [pool.submit(action) for action in actions]
        try:
            yield
        finally:
            over.set()
        for future in futures:
            future.result()
