"""Start workers, forking them from one process that has already imported everything.

Call these from a process with a single thread and no event loop.
"""

import contextlib
import ctypes
import dataclasses
import gc
import logging
import os
import signal
from collections.abc import Callable
from typing import Final

from tidegraph.runtime.worker.config import WorkerConfig
from tidegraph.runtime.worker.memory import machine_memory
from tidegraph.runtime.worker.process import STOP_SIGNALS, run_worker
from tidegraph.runtime.worker.versions import library_versions

logger = logging.getLogger(__name__)

_SET_PARENT_DEATH_SIGNAL: Final = 1


def run_workers(config: WorkerConfig, count: int = 1) -> int:
    """Run ``count`` workers until all have ended, and give an exit status.

    One worker runs in this very process. Otherwise SIGTERM and SIGINT are passed on to them,
    and they die if this process does. A worker that ends is not replaced.
    """
    config = share_of_machine(config, count)
    if count == 1:
        return run_worker(config)
    awaited = {*STOP_SIGNALS, signal.SIGCHLD}
    signal.pthread_sigmask(signal.SIG_BLOCK, awaited)
    living = set(fork_workers(config, count))
    failed = False
    while living:
        if (received := signal.sigwait(awaited)) in STOP_SIGNALS:
            for pid in living:
                os.kill(pid, received)
        for pid, status in reap():
            living.discard(pid)
            if status:
                failed = True
                logger.warning("Worker process %d ended with status %d", pid, status)
    return int(failed)


def share_of_machine(config: WorkerConfig, count: int) -> WorkerConfig:
    """Fill in the default memory limit for one of ``count`` workers."""
    if config.memory_limit:
        return config
    return dataclasses.replace(config, memory_limit=machine_memory() // max(count, 1))


def fork_workers(config: WorkerConfig, count: int) -> list[int]:
    """Start workers as children that die with this process, and give their pids."""
    library_versions()  # cached, so that the children need not each look them up
    gc.freeze()  # or each child's first collection would copy every page that they share
    return [fork_child("worker", lambda: run_worker(config)) for _ in range(count)]


def reap() -> list[tuple[int, int]]:
    """The pid and exit status of each child that has ended."""
    ended = []
    with contextlib.suppress(ChildProcessError):
        while (child := os.waitpid(-1, os.WNOHANG))[0]:
            ended.append((child[0], os.waitstatus_to_exitcode(child[1])))
    return ended


def fork_child(role: str, run: Callable[[], int]) -> int:
    """Start a child that dies with this process, and exits with what ``run`` returns."""
    parent = os.getpid()
    if pid := os.fork():
        return pid
    status = 1
    try:
        ctypes.CDLL(None).prctl(_SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
        if os.getppid() == parent:
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_SETMASK, STOP_SIGNALS)
            status = run()
    except BaseException:
        logger.exception("The %s failed", role)
    finally:
        os._exit(status)
