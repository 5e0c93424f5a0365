"""The parent of a ``LocalCluster``'s processes, which outlives its owner just to clean up.

It imports the worker once and forks it, so that hundreds start in seconds. The owner calls the
methods of :class:`Supervisor` by name over a pipe. On SIGTERM, or when the owner is gone, every
descendant is killed, which works on a frozen one too, and the cluster's folder is removed.
"""

import contextlib
import ctypes
import logging
import os
import shutil
import signal
import sys
import tempfile
import time
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Final

import psutil

from tidegraph.eventlog import LogSettings
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.runtime.scheduler import SchedulerConfig, run_scheduler
from tidegraph.runtime.worker import launcher
from tidegraph.runtime.worker.config import WorkerConfig

_STOP_SIGNALS: Final = {signal.SIGTERM, signal.SIGINT, signal.SIGHUP}
_SET_CHILD_SUBREAPER: Final = 36
_POLL_SECONDS: Final = 0.03
_KILL_SECONDS: Final = 30.0


class Supervisor:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._cluster_file = folder / "cluster.json"
        self._scheduler = 0
        self._workers: dict[int, None] = {}  # living, oldest first
        self._failed: set[int] = set()

    def set_up(
        self,
        workers: int,
        slots: int,
        memory_limit: int,
        lease: float,
        log_dir: Path | None,
        share_memory: bool,
    ) -> tuple[Path, Path]:
        """Returns the cluster file and the log folder."""
        log = LogSettings(log_dir or self._folder / "logs")
        assert log.folder is not None
        self._scheduler_config = SchedulerConfig(
            self._cluster_file,
            settings=SchedulerSettings(lease=lease),
            log=log,
            spool_dir=self._folder,
        )
        config = WorkerConfig(
            self._cluster_file,
            slots,
            memory_limit,
            spill_dir=self._folder,
            share_memory=share_memory,
            log=log,
        )
        self._worker_config = launcher.share_of_machine(config, workers)
        return self._cluster_file, log.folder

    def start_scheduler(self) -> int:
        """Returns its pid once it has written the cluster file."""
        if self._scheduler:
            os.kill(self._scheduler, signal.SIGKILL)
            os.waitpid(self._scheduler, 0)
        before = self._file_content()
        config = self._scheduler_config
        pid = self._scheduler = launcher.fork_child("scheduler", lambda: _be_scheduler(config))
        while self._file_content() == before and not _told_to_stop():
            time.sleep(0.002)
            self.reap()
            if not self._scheduler:
                raise OSError("its scheduler could not start, and says why on standard error")
        return pid

    def add_workers(self, count: int) -> list[int]:
        pids = launcher.fork_workers(self._worker_config, count)
        self._workers.update(dict.fromkeys(pids))
        return pids

    def workers(self) -> list[int]:
        return list(self._workers)

    def failed(self, pids: list[int]) -> bool:
        """Whether any of these workers gave up, as opposed to being killed."""
        return not self._failed.isdisjoint(pids)

    def reap(self) -> None:
        for pid, status in launcher.reap():
            if pid == self._scheduler:
                self._scheduler = 0
            elif pid in self._workers:
                del self._workers[pid]
                if status > 0:
                    self._failed.add(pid)

    def _file_content(self) -> bytes:
        return self._cluster_file.read_bytes() if self._cluster_file.exists() else b""


def main() -> None:
    pipe, owner = Connection(int(sys.argv[1])), int(sys.argv[2])
    signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    # Orphans become ours: the executors of a killed worker, and whatever their tasks started.
    ctypes.CDLL(None).prctl(_SET_CHILD_SUBREAPER, 1)
    os.register_at_fork(after_in_child=pipe.close)
    logging.basicConfig(level=logging.ERROR, format="tidegraph[%(process)d]: %(message)s")
    folder = Path(tempfile.mkdtemp(prefix="tidegraph-"))
    try:
        with contextlib.suppress(EOFError, ConnectionError):
            _serve(Supervisor(folder), pipe, owner)
    finally:
        _kill_descendants()
        shutil.rmtree(folder, ignore_errors=True)


def _serve(supervisor: Supervisor, pipe: Connection, owner: int) -> None:
    # The pipe alone would not tell of the owner's death, because its forks hold the other end.
    while os.getppid() == owner and not _told_to_stop():
        asked = pipe.poll(_POLL_SECONDS)
        supervisor.reap()
        if asked:
            number, method, arguments = pipe.recv()
            try:
                result = getattr(supervisor, method)(*arguments)
            except OSError as error:
                result = error
            pipe.send((number, result))


def _told_to_stop() -> bool:
    return not _STOP_SIGNALS.isdisjoint(signal.sigpending())


def _be_scheduler(config: SchedulerConfig) -> int:
    # Linux shares processors among sessions first. In its workers' session, the scheduler
    # would be one of hundreds, and lose its processor to each that it wrote to.
    os.setsid()
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOP_SIGNALS)
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # it imports numpy, but multiplies no matrices
    run_scheduler(config)
    return 0


def _kill_descendants() -> None:
    """Each round's victims leave their own children to us, for the next round."""
    deadline = time.monotonic() + _KILL_SECONDS
    while (children := psutil.Process().children()) and time.monotonic() < deadline:
        for child in children:
            with contextlib.suppress(psutil.Error):
                child.kill()
        time.sleep(0.005)
        launcher.reap()
