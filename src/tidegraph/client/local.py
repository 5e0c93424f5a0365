"""A cluster on this machine, for a script, a notebook or a test."""

import contextlib
import os
import sys
import time
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Final

from dask.utils import parse_bytes, parse_timedelta

from tidegraph import unsupported
from tidegraph.client import notices
from tidegraph.client.cluster import Cluster, JobSize
from tidegraph.client.connection import Connection
from tidegraph.client.fleet import Fleet, Jobs, Queued
from tidegraph.client.supervisor import Supervisor
from tidegraph.errors import ClusterError, SchedulerUnavailable
from tidegraph.net import shape
from tidegraph.protocol.demand import Demand
from tidegraph.protocol.resources import checked_resources
from tidegraph.protocol.wire import StatusReport

# Shorter than for batch jobs, since a worker starts in a moment.
_TARGET_SECONDS: Final = 5.0
_IDLE_SECONDS: Final = 10.0
_POLL_SECONDS: Final = 0.5
_START_SECONDS: Final = 120.0
# Of Dask's ``LocalCluster``. Here they would change nothing that a script could rely on.
_HARMLESS_KEYWORDS: Final = frozenset({"name", "processes", "scheduler_port", "silence_logs"})


class LocalCluster(Cluster):
    """A scheduler and workers, each in a process of its own, talking over loopback.

    It returns once every worker has joined. Closing it, or the end of this process by any means,
    ends them all and removes their files. A worker that dies is replaced only after ``adapt``.

    Args:
        workers: how many; by default, enough for a slot on each core.
        slots: how many tasks each worker runs at once. By default two workers divide the cores,
            or more past 32 cores. It is 1 if ``workers``, ``memory_limit`` or ``resources`` is set.
        memory_limit: for each worker, as bytes or like ``"2GB"``; by default an equal share.
        lease: seconds for which a worker may be silent before it is given up.
        log_dir: a folder for the event logs, which then outlast the cluster.
        share_memory: False makes workers send values over their sockets, as between machines.
        checkpoint_dir: a folder for checkpoints, which then survive the loss of every worker.
        resources: what each worker has for the tasks that ask for it, such as ``{"GPU": 1}``.
        dashboard_address: where to serve the dashboard, like ``":8787"``; None for nowhere.
            By default, and if that port is taken, it is a free one on loopback.
        n_workers: Dask's name for ``workers``.
        threads_per_worker: Dask's name for ``slots``, although a slot is a process.
        keep_state: whether graphs survive ``restart_scheduler``, as they do on a shared cluster.
        share_libraries: import xarray and the like, if this process has, once for all the workers.
            That saves each up to 0.1 GB, but the cluster takes a few seconds longer to start.
    """

    def __init__(
        self,
        workers: int | None = None,
        *,
        slots: int | None = None,
        memory_limit: int | float | str | None = None,
        lease: float = 15.0,
        log_dir: str | os.PathLike[str] | None = None,
        share_memory: bool = True,
        checkpoint_dir: str | os.PathLike[str] | None = None,
        resources: Mapping[str, float] | None = None,
        dashboard_address: str | int | None = ":0",
        n_workers: int | None = None,
        threads_per_worker: int | None = None,
        # Graphs then survive a restart. Off, since it adds 2 ms to a round trip and this scheduler
        # ends with its owner. Turn it on to rehearse restarts. See journal/restart.md.
        keep_state: bool = False,
        # Saves 0.1 to 0.4 GB on four workers. Off, since the start then waits seconds for imports
        # that may go unused. Turn it on if memory is short. See journal/shared-libraries.md.
        share_libraries: bool = False,
        **ignored: Any,
    ) -> None:
        if why := unsupported.off_linux():
            raise ClusterError(why)
        if ignored.pop("asynchronous", False):
            raise TypeError("there is no asyncio cluster: use asyncio.to_thread")
        if names := sorted(ignored.keys() - _HARMLESS_KEYWORDS):
            notices.warn_ignored(f"LocalCluster ignores these keywords: {', '.join(names)}")
        workers = _either(workers, n_workers, "workers and n_workers")
        slots = _either(slots, threads_per_worker, "slots and threads_per_worker")
        limit = 0 if memory_limit == "auto" else parse_bytes(memory_limit or 0)
        self._dashboard_address = dashboard_address
        self._resources = checked_resources(resources or {})
        if (slots is not None and slots < 1) or lease <= 0 or limit < 0 or (workers or 0) < 0:
            raise ValueError("workers, slots, memory_limit and lease must be positive")
        workers, slots = shape.local_cluster(workers, slots, bool(limit or resources))
        self._share_libraries = share_libraries
        super().__init__()
        self._fleet: Fleet | None = None
        self._most_jobs = max(workers, shape.usable_cores() // slots, 1)
        try:
            self._supervisor.start()
            logs = None if log_dir is None else Path(log_dir).expanduser().absolute()
            packs = None if checkpoint_dir is None else Path(checkpoint_dir).expanduser().absolute()
            settings = workers, slots, limit, lease, logs, share_memory, packs, keep_state
            self.cluster_file, folder, limit = self._supervisor.ask("set_up", *settings)
            self._supervisor.cluster_file = self.cluster_file
            self.log_dir: Path = folder
            self._size = JobSize(1, slots, limit)
            self.restart_scheduler()
            self.add_workers(workers)
        except BaseException:
            self.close()
            raise

    def __repr__(self) -> str:
        return f"<LocalCluster of {len(self.worker_pids)} workers at {self.cluster_file}>"

    @property
    def worker_pids(self) -> list[int]:
        """The worker processes that have not exited, oldest first."""
        return list(self._supervisor.ask("workers")) if self._close.alive else []

    def wait_for_workers(self, n_workers: int, timeout: float | str | None = None) -> None:
        """Return once so many have joined, or raise ``TimeoutError``."""
        began, seconds = time.monotonic(), parse_timedelta(timeout)
        with contextlib.closing(Connection(self.cluster_file)) as connection:
            while (joined := len(connection.status().cluster.workers)) < n_workers:
                if seconds is not None and time.monotonic() - began > seconds:
                    raise TimeoutError(f"{joined} of {n_workers} workers joined in {seconds:g} s")
                time.sleep(0.1)

    def add_workers(
        self, count: int = 1, *, wait: bool = True, resources: Mapping[str, float] | None = None
    ) -> list[int]:
        """Start more workers and return their pids. By default they have the others' resources.

        With ``wait``, return when they have joined, or when the scheduler turns out to be away.
        """
        own = self._resources if resources is None else checked_resources(resources)
        modules = set(sys.modules if self._share_libraries else ())
        pids: list[int] = self._supervisor.ask("add_workers", count, own, modules)
        if wait:
            self._await_joining(pids)
        return pids

    def restart_scheduler(self) -> None:
        """Kill the scheduler if it is alive, and start another. Workers rejoin by themselves."""
        self.scheduler_pid: int = self._supervisor.start_scheduler(self._dashboard_address)

    def _scale(self, jobs: int) -> None:
        """It returns once the new workers have joined, or the newest have gone."""
        self._supervisor.end_workers()
        self._fleet = None
        staying: list[int] = self._supervisor.ask("staying", None)
        if jobs > len(staying):
            self.add_workers(jobs - len(staying))
        for pid in staying[jobs:]:
            self._supervisor.ask("drain", pid)
        while not set(staying[jobs:]).isdisjoint(self.worker_pids):
            time.sleep(0.02)

    def _fleet_to_adapt(self) -> Fleet:
        if self._fleet is None:
            demand = Demand(self._size.cores, self._size.memory, _TARGET_SECONDS, _IDLE_SECONDS)
            workers = _Workers(self._supervisor, self._resources)
            self._fleet = Fleet(self.cluster_file, workers, demand, _POLL_SECONDS)
            self._supervisor.end_workers = self._fleet.stop
        return self._fleet

    def _await_joining(self, pids: list[int]) -> None:
        deadline, waiting = time.monotonic() + _START_SECONDS, set(pids)
        connection = Connection(self.cluster_file)
        try:
            while waiting:
                waiting -= set(connection.status().driver.worker_pids.values())
                waiting &= set(self.worker_pids)  # one that is killed meanwhile is no error
                if self._supervisor.ask("failed", pids):
                    raise ClusterError("a worker could not start; it says why on standard error")
                if time.monotonic() > deadline:
                    raise ClusterError(f"{len(waiting)} of {len(pids)} workers did not join")
                time.sleep(0.005 + len(waiting) / 5000)
        except SchedulerUnavailable:
            pass  # they will join when it is back
        finally:
            connection.close()


def _either(ours: int | None, dasks: int | None, names: str) -> int | None:
    if None not in (ours, dasks):
        raise TypeError(f"{names} mean the same, so give only one")
    return dasks if ours is None else ours


class _Workers(Jobs):
    """The workers that ``adapt`` looks after, each as a job whose id is its pid."""

    def __init__(self, supervisor: Supervisor, resources: dict[str, float]) -> None:
        self._supervisor, self._resources = supervisor, resources

    def queued(self) -> list[Queued]:
        pids = self._supervisor.ask("staying", self._resources)
        return [Queued(str(pid), running=True) for pid in pids]

    def submit(self) -> str:
        return str(*self._supervisor.ask("add_workers", 1, self._resources, set()))

    def drain(self, job_id: str) -> None:
        self._supervisor.ask("drain", int(job_id))

    cancel = drain

    def job_of(self, report: StatusReport, job_ids: list[str]) -> dict[int, str]:
        pids = report.driver.worker_pids
        return {worker: str(pid) for worker, pid in pids.items() if str(pid) in job_ids}

    def last_words(self, job_id: str) -> str:
        return "it says why on standard error"
