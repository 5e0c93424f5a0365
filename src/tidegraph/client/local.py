"""A cluster on this machine, for a script, a notebook or a test."""

import os
import shutil
import subprocess
import sys
import threading
import time
import weakref
from multiprocessing.connection import Pipe
from pathlib import Path
from typing import Any, Final, Self

from dask.utils import parse_bytes

from tidegraph.client.connection import Connection
from tidegraph.errors import ClusterError, SchedulerUnavailable

_START_SECONDS: Final = 120.0

# A fresh interpreter, so that neither the caller's threads nor its main module are inherited.
_BOOT: Final = f"""
import sys
root = {str(Path(__file__).parents[2])!r}
if root not in sys.path: sys.path.insert(0, root)
from tidegraph.runtime.supervisor import main
main()
"""


class LocalCluster:
    """A scheduler and workers, each in a process of its own, talking over loopback.

    It returns once every worker has joined. Closing it, or the end of this process by any means,
    ends them all and removes their files. A worker that dies is not replaced.

    Args:
        workers: how many; by default, enough for a slot on each core.
        slots: how many tasks each worker runs at once.
        memory_limit: for each worker, as bytes or like ``"2GB"``; by default an equal share.
        lease: seconds for which a worker may be silent before it is given up.
        log_dir: a folder for the event logs, which then outlast the cluster.
        share_memory: False makes workers send values over their sockets, as between machines.
    """

    def __init__(
        self,
        workers: int | None = None,
        *,
        slots: int = 1,
        memory_limit: int | float | str | None = None,
        lease: float = 15.0,
        log_dir: str | os.PathLike[str] | None = None,
        share_memory: bool = True,
    ) -> None:
        limit = parse_bytes(memory_limit or 0)
        if slots < 1 or lease <= 0 or limit < 0 or (workers or 0) < 0:
            raise ValueError("workers, slots, memory_limit and lease must be positive")
        if workers is None:
            workers = max(1, len(os.sched_getaffinity(0)) // slots)
        self._supervisor = _Supervisor()
        self._close = weakref.finalize(self, self._supervisor.stop)
        try:
            logs = None if log_dir is None else Path(log_dir).absolute()
            paths = self._supervisor.ask("set_up", workers, slots, limit, lease, logs, share_memory)
            self._supervisor.folder = paths[0].parent
            self.cluster_file: Path = paths[0]
            self.log_dir: Path = paths[1]
            self.scheduler_pid: int = self._supervisor.ask("start_scheduler")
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

    def add_workers(self, count: int = 1, *, wait: bool = True) -> list[int]:
        """Start more workers and return their pids.

        With ``wait``, return when they have joined, or when the scheduler turns out to be away.
        """
        pids: list[int] = self._supervisor.ask("add_workers", count)
        if wait:
            self._await_joining(pids)
        return pids

    def restart_scheduler(self) -> None:
        """Kill the scheduler if it is alive, and start another. Workers rejoin by themselves."""
        self.scheduler_pid = self._supervisor.ask("start_scheduler")

    def close(self) -> None:
        self._close()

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


class _Supervisor:
    """The process that forks the others and cleans up after them; see ``runtime.supervisor``."""

    def __init__(self) -> None:
        self.folder: Path | None = None
        self._pid = os.getpid()
        self._lock = threading.Lock()
        self._asked = 0
        self._pipe, theirs = Pipe()
        with theirs:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-c", _BOOT, str(theirs.fileno()), str(self._pid)],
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
