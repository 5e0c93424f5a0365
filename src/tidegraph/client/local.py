"""A cluster on this machine, for a script, a notebook or a test."""

import contextlib
import math
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
import weakref
from collections.abc import Mapping
from multiprocessing.connection import Pipe
from pathlib import Path
from typing import TYPE_CHECKING, Any, Final, Self

from dask.utils import parse_bytes

from tidegraph import unsupported
from tidegraph.client import finishing, notices
from tidegraph.client.connection import Connection
from tidegraph.client.display import ShownCluster
from tidegraph.errors import ClusterError, SchedulerUnavailable
from tidegraph.net import shape
from tidegraph.net.sockets import join_address
from tidegraph.net.spawn import python_command
from tidegraph.protocol.resources import checked_resources

_START_SECONDS: Final = 120.0
# Of Dask's ``LocalCluster``. Here they would change nothing that a script could rely on.
_HARMLESS_KEYWORDS: Final = frozenset({"name", "processes", "scheduler_port", "silence_logs"})


class LocalCluster(ShownCluster):
    """A scheduler and workers, each in a process of its own, talking over loopback.

    It returns once every worker has joined. Closing it, or the end of this process by any means,
    ends them all and removes their files. A worker that dies is not replaced.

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
        self._supervisor = _Supervisor()
        self._close = weakref.finalize(self, _close_unasked, self._supervisor)
        try:
            logs = None if log_dir is None else Path(log_dir).expanduser().absolute()
            packs = None if checkpoint_dir is None else Path(checkpoint_dir).expanduser().absolute()
            settings = workers, slots, limit, lease, logs, share_memory, packs, keep_state
            paths = self._supervisor.ask("set_up", *settings)
            self._supervisor.folder, self._supervisor.cluster_file = paths[0].parent, paths[0]
            self.cluster_file: Path = paths[0]
            self.log_dir: Path = paths[1]
            self.restart_scheduler()
            self.add_workers(workers)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"<LocalCluster of {len(self.worker_pids)} workers at {self.cluster_file}>"

    @property
    def worker_pids(self) -> list[int]:
        """The worker processes that have not exited, oldest first."""
        return list(self._supervisor.ask("workers")) if self._close.alive else []

    @property
    def dashboard_link(self) -> str:
        """See ``Client.dashboard_link``."""
        with contextlib.closing(Connection(self.cluster_file)) as connection:
            return connection.dashboard_link()

    if not TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any:
            raise unsupported.missing(self, name)

    def scale(self, count: int) -> None:
        """Add workers until there are this many."""
        if (more := count - len(self.worker_pids)) < 0:
            raise ValueError("scale only adds workers: `tidegraph drain` removes them")
        self.add_workers(more)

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
        http = _free_address(self._dashboard_address)
        self.scheduler_pid: int = self._supervisor.ask("start_scheduler", http)

    def close(self, timeout: float | None = None, *, force: bool = False) -> None:
        """First cancel the jobs of this process's clients, and wait as ``Client.close`` does."""
        if self._close.detach():
            _close(self._supervisor, force, math.inf if timeout is None else timeout)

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


def _close(supervisor: "_Supervisor", force: bool, timeout: float) -> None:
    try:
        if supervisor.cluster_file is not None:
            finishing.before_closing_cluster(supervisor.cluster_file, force=force, timeout=timeout)
    finally:
        supervisor.stop()


def _close_unasked(supervisor: "_Supervisor") -> None:
    with finishing.unasked() as timeout:
        _close(supervisor, False, timeout)


def _either(ours: int | None, dasks: int | None, names: str) -> int | None:
    if None not in (ours, dasks):
        raise TypeError(f"{names} mean the same, so give only one")
    return dasks if ours is None else ours


def _free_address(wanted: str | int | None) -> str | None:
    if wanted is None:
        return None
    host, _, port = str(wanted).rpartition(":")
    host = host.strip("[]") or "127.0.0.1"
    try:
        socket.create_server((host, int(port))).close()
    except OSError:
        port = "0"
    return join_address(host, int(port))


class _Supervisor:
    """The process that forks the others and cleans up after them; see ``runtime.supervisor``."""

    def __init__(self) -> None:
        self.folder: Path | None = None
        self.cluster_file: Path | None = None
        self._pid = os.getpid()
        self._lock = threading.Lock()
        self._asked = 0
        self._pipe, theirs = Pipe()
        with theirs:
            self._process = subprocess.Popen(
                python_command("tidegraph.local_program", theirs.fileno(), self._pid),
                pass_fds=[theirs.fileno()],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                start_new_session=True,  # out of reach of the terminal's Ctrl-C
            )

    def ask(self, method: str, *arguments: Any) -> Any:
        with self._lock:
            self._asked += 1
            try:
                self._pipe.send((self._asked, method, arguments))
                number = 0
                while number != self._asked:  # Ctrl-C may have left an earlier reply unread
                    number, result = self._pipe.recv()
            except (EOFError, OSError):
                raise ClusterError("the local cluster is not running") from None
        if isinstance(result, Exception):
            raise ClusterError(f"the local cluster failed: {result}")
        return result

    def stop(self) -> None:
        if os.getpid() != self._pid:  # a forked child's exit is not ours
            return
        self._process.terminate()
        self._process.wait()
        self._pipe.close()
        if self.folder is not None:  # in case the supervisor was killed
            shutil.rmtree(self.folder, ignore_errors=True)
