"""The parent of a cluster object's processes, which outlives its owner just to clean up.

It imports the worker once and forks it, so that hundreds start in seconds. The owner calls the
methods of :class:`Supervisor` by name over a pipe. On SIGTERM, or when the owner is gone, every
descendant is killed, which works on a frozen one too, and the cluster's folder is removed.
"""

import asyncio
import contextlib
import dataclasses
import logging
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import AsyncIterator, Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Final

import psutil

from tidegraph.eventlog import LogSettings
from tidegraph.net.auth.clusterfile import private_folder
from tidegraph.protocol.begun import SetAside, Start
from tidegraph.protocol.scheduler_io import SchedulerSettings
from tidegraph.runtime.executor import libraries
from tidegraph.runtime.executor.files import half_files, holding
from tidegraph.runtime.scheduler import SchedulerConfig, run_scheduler
from tidegraph.runtime.scheduler.driver import Driver
from tidegraph.runtime.worker import launcher
from tidegraph.runtime.worker.child import adopt_orphans
from tidegraph.runtime.worker.config import WorkerConfig
from tidegraph.runtime.worker.executors import PRELOAD_FROM

_STOP_SIGNALS: Final = {signal.SIGTERM, signal.SIGINT, signal.SIGHUP}
_POLL_SECONDS: Final = 0.03
_KILL_SECONDS: Final = 30.0
_SETTING_ASIDE_SECONDS: Final = 2.0


Dashboard = Callable[[Any, str], Any]
"""Given a scheduler's driver and an address, a context in which its pages are served there."""


class Supervisor:
    def __init__(self, folder: Path, dashboard: Dashboard) -> None:
        self._dashboard = dashboard
        self.own_folders = [folder]  # to be removed at the end
        self._folder = folder
        self._cluster_file = folder / "cluster.json"
        self._scheduler = 0
        self._workers: dict[int, dict[str, float]] = {}  # the living, oldest first: resources
        self._draining: set[int] = set()
        self._farewell: tuple[str, dict[str, str]] | None = None
        self._failed: set[int] = set()

    def set_up(
        self,
        workers: int,
        slots: int,
        memory_limit: int,
        lease: float,
        log_dir: Path | None,
        share_memory: bool,
        checkpoint_dir: Path | None,
        keep_state: bool,
    ) -> tuple[Path, Path, int]:
        """Returns the cluster file, the log folder and each worker's memory limit."""
        log = LogSettings(log_dir or self._folder / "logs")
        assert log.folder is not None
        if checkpoint_dir is not None:  # the scheduler will be killed, and cannot clean up
            checkpoint_dir.mkdir(parents=True, exist_ok=True)
            checkpoint_dir = Path(tempfile.mkdtemp(prefix="local-", dir=checkpoint_dir))
            self.own_folders.append(checkpoint_dir)
        self._scheduler_config = SchedulerConfig(
            self._cluster_file,
            settings=SchedulerSettings(lease=lease),
            log=log,
            spool_dir=self._folder,
            checkpoint_dir=checkpoint_dir,
            state_dir=self._folder / "state" if keep_state else None,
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
        return self._cluster_file, log.folder, self._worker_config.memory_limit

    def set_up_for_jobs(self, checkpoint_dir: Path | None, settings: dict[str, Any]) -> Path:
        """For workers on other machines. The state is kept, so that the last can drain into it."""
        self.set_up(0, 1, 0, SchedulerSettings().lease, None, True, checkpoint_dir, True)
        self._scheduler_config = dataclasses.replace(
            self._scheduler_config,
            spool_dir=None,
            state_dir=private_folder(self._cluster_file) / "state",
            **settings,
        )
        return self._cluster_file

    def run_at_the_end(self, line: str, environment: dict[str, str]) -> None:
        """Keep a line for ``sh``, since the owner may be killed before it can run that."""
        self._farewell = line, environment

    def start_scheduler(self, http: str | None) -> int:
        """Returns its pid once it has written the cluster file. ``http`` is for its dashboard."""
        if self._scheduler:
            os.kill(self._scheduler, signal.SIGKILL)
            os.waitpid(self._scheduler, 0)
        before = self._file_content()
        config = self._scheduler_config
        services = [lambda driver: self._dashboard(driver, http)] if http else []
        pid = launcher.fork_child("scheduler", lambda: _be_scheduler(config, services))
        self._scheduler = pid
        while self._file_content() == before and not _told_to_stop():
            time.sleep(0.002)
            self.reap()
            if not self._scheduler:
                raise OSError("its scheduler could not start, and says why on standard error")
        return pid

    def add_workers(self, count: int, resources: dict[str, float], modules: set[str]) -> list[int]:
        """The libraries among ``modules`` are imported once for all of them."""
        config = dataclasses.replace(self._worker_config, resources=resources)
        shared = libraries.expected(modules)
        if shared and count > 1 and config.memory_limit >= PRELOAD_FROM:
            pids = launcher.start_sharing(config, count, shared)
        else:
            pids = launcher.fork_workers(config, count)
        self._workers.update(dict.fromkeys(pids, resources))
        return pids

    def workers(self) -> list[int]:
        return list(self._workers)

    def staying(self, resources: dict[str, float] | None) -> list[int]:
        """Those that we have not drained, and that have these resources if any are named."""
        alike = (pid for pid, own in self._workers.items() if resources in (None, own))
        return [pid for pid in alike if pid not in self._draining]

    def drain(self, pid: int) -> None:
        if pid in self._workers:
            self._draining.add(pid)
            os.kill(pid, signal.SIGTERM)

    def say_farewell(self) -> None:
        if self._farewell is not None:
            line, environment = self._farewell
            with contextlib.suppress(OSError, subprocess.TimeoutExpired):
                subprocess.run(["sh", "-c", line], env=environment, timeout=_KILL_SECONDS)

    def failed(self, pids: list[int]) -> bool:
        """Whether any of these workers gave up, as opposed to being killed."""
        return not self._failed.isdisjoint(pids)

    def reap(self) -> None:
        for pid, status in launcher.reap():
            if pid == self._scheduler:
                self._scheduler = 0
            elif pid in self._workers:
                del self._workers[pid]
                self._draining.discard(pid)
                if status > 0:
                    self._failed.add(pid)

    def end_runs(self) -> None:
        """Kill the workers, and let the scheduler set aside the files that they had begun."""
        if scheduler := self._scheduler:
            os.kill(scheduler, signal.SIGSTOP)
            _kill_descendants(sparing=scheduler)
            with contextlib.suppress(OSError, psutil.Error):
                os.kill(scheduler, signal.SIGUSR1)
                os.kill(scheduler, signal.SIGCONT)
                psutil.Process(scheduler).wait(_SETTING_ASIDE_SECONDS)

    def _file_content(self) -> bytes:
        return self._cluster_file.read_bytes() if self._cluster_file.exists() else b""


def main(dashboard: Dashboard) -> None:
    pipe, owner = Connection(int(sys.argv[1])), int(sys.argv[2])
    signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    # Orphans become ours: the executors of a killed worker, and whatever their tasks started.
    adopt_orphans()
    os.register_at_fork(after_in_child=pipe.close)
    logging.basicConfig(level=logging.ERROR, format="tidegraph[%(process)d]: %(message)s")
    folder = tempfile.mkdtemp(prefix="tidegraph-", dir=sys.argv[3] or None)
    supervisor = Supervisor(Path(folder), dashboard)
    try:
        with contextlib.suppress(EOFError, ConnectionError):
            _serve(supervisor, pipe, owner)
    finally:
        supervisor.say_farewell()
        supervisor.end_runs()
        _kill_descendants()
        for own in supervisor.own_folders:
            shutil.rmtree(own, ignore_errors=True)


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


def _be_scheduler(config: SchedulerConfig, services: list[Any]) -> int:
    # Linux shares processors among sessions first. In its workers' session, the scheduler
    # would be one of hundreds, and lose its processor to each that it wrote to.
    os.setsid()
    signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOP_SIGNALS)
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # it imports numpy, but multiplies no matrices
    run_scheduler(config, [_setting_aside_at_the_end, *services])
    return 0


@contextlib.asynccontextmanager
async def _setting_aside_at_the_end(driver: Driver) -> AsyncIterator[None]:
    """A local cluster's tasks have all its scheduler's rights, so no executor is needed."""

    def end() -> None:
        report = half_files.visit(SetAside(0, [*driver.files.left_by_all()]))
        for file in filter(None, [*report.files, *(file for _, file in report.within)]):
            path = os.fsdecode(file.path)
            if file.start is Start.MADE and half_files.set_aside(file):
                path += ", which is now hidden beside it as .NAME.incomplete,"
            logging.getLogger(__name__).error("a stopped task may have left %s half written", path)
        holding.discard(driver.files.kept_by_all())
        os._exit(0)

    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, end)
    yield


def _kill_descendants(sparing: int = 0) -> None:
    """Each round's victims leave their own children to us, for the next round."""
    deadline = time.monotonic() + _KILL_SECONDS
    while time.monotonic() < deadline:
        if not (children := [x for x in psutil.Process().children() if x.pid != sparing]):
            return
        for child in children:
            with contextlib.suppress(psutil.Error):
                child.kill()
        time.sleep(0.005)
        launcher.reap()
