"""Start workers, forking them from one process that has already imported everything.

Call these from a process with a single thread and no event loop.
"""

import contextlib
import ctypes
import dataclasses
import gc
import logging
import os
import pickle
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from typing import Final

from tidegraph.net.spawn import python_command
from tidegraph.runtime.executor import common_start
from tidegraph.runtime.worker import forking
from tidegraph.runtime.worker.config import WorkerConfig
from tidegraph.runtime.worker.memory import machine_memory
from tidegraph.runtime.worker.process import GAVE_UP, STOP_SIGNALS, run_worker
from tidegraph.version import installed

logger = logging.getLogger(__name__)

_SET_PARENT_DEATH_SIGNAL: Final = 1
_REPLACE_SECONDS: Final = 1.0  # so that workers which keep crashing do not keep a processor busy
_TRY_AGAIN_SECONDS: Final = 30.0


def run_workers(config: WorkerConfig, count: int | None = None) -> int:
    """Run ``count`` workers until all have ended, and give an exit status.

    With no count, one worker runs in this very process. Otherwise SIGTERM and
    SIGINT are passed on to them, and they die if this process does. One that a signal kills is
    replaced, unless they have been told to stop, and so is one that gave up, after a while. One
    that was drained or refused has ended for a reason, and is not.
    """
    config = share_of_machine(config, count or 1).anchored()
    if count is None:
        return run_worker(config)
    awaited = {*STOP_SIGNALS, signal.SIGCHLD}
    signal.pthread_sigmask(signal.SIG_BLOCK, awaited)
    living = set(fork_workers(config, count))
    failed = stopping = False
    replace_at: list[float] = []
    while living or replace_at:
        if replace_at:
            received = signal.sigtimedwait(awaited, max(replace_at[0] - time.monotonic(), 0))
        else:
            received = signal.sigwaitinfo(awaited)
        if received is None:
            del replace_at[0]
            try:
                living.update(fork_workers(config, 1))
            except OSError as error:
                logger.warning("Cannot replace a worker yet: %s", error)
                replace_at.append(time.monotonic() + _REPLACE_SECONDS)
        elif received.si_signo in STOP_SIGNALS:
            stopping = True
            replace_at.clear()
            for pid in living:
                os.kill(pid, received.si_signo)
        for pid, status in reap():
            living.discard(pid)
            if status < 0 and not stopping:
                logger.warning("Worker process %d got signal %d, and is replaced", pid, -status)
                replace_at.append(time.monotonic() + _REPLACE_SECONDS)
            elif status == GAVE_UP and not stopping:
                logger.warning("Worker process %d could run nothing, and will be replaced", pid)
                replace_at.append(time.monotonic() + _TRY_AGAIN_SECONDS)
            elif status:
                failed = True
                if count > 1 or status != 1:  # or else it has just said why
                    logger.warning("Worker process %d ended with status %d", pid, status)
        replace_at.sort()
    return int(failed)


def share_of_machine(config: WorkerConfig, count: int) -> WorkerConfig:
    """Fill in the default memory limit for one of ``count`` workers, or else what is spare."""
    if config.memory_limit:
        spare = machine_memory() - count * config.memory_limit
        return dataclasses.replace(config, spare_memory=max(spare, 0))
    return dataclasses.replace(config, memory_limit=machine_memory() // max(count, 1))


def fork_workers(config: WorkerConfig, count: int) -> list[int]:
    """Start workers as children that die with this process, and give their pids."""
    installed.cache_clear()  # a replacement runs what is installed now
    installed()  # cached, so that the children need not each look them up
    gc.freeze()  # or each child's first collection would copy every page that they share
    return [fork_child("worker", lambda: run_worker(config)) for _ in range(count)]


def start_sharing(config: WorkerConfig, count: int, libraries: frozenset[str]) -> list[int]:
    """Like ``fork_workers``, but their executors share one copy of these libraries.

    This waits for the imports, and the caller must adopt orphans.
    """
    command = python_command(__name__, pickle.dumps(config).hex())
    order = common_start.Order(count, libraries, command, dict(os.environ))
    reading, writing = os.pipe()
    with open(reading, "rb") as answer:
        with open(writing, "wb"):
            subprocess.run(
                python_command(common_start.__name__, writing),
                input=pickle.dumps(order),
                pass_fds=[writing],
                env=forking.executor_environment(),
                check=False,
            )
        pids = list(map(int, answer.read().split()))
    return pids + fork_workers(config, count - len(pids))  # if an import crashed, say


def main() -> None:
    """One of the workers that ``start_sharing`` starts."""
    _, config, server, fd = sys.argv
    signal.pthread_sigmask(signal.SIG_SETMASK, STOP_SIGNALS)
    logging.basicConfig(level=logging.ERROR, format="tidegraph[%(process)d]: %(message)s")
    forking.inherit_server(int(server), int(fd))
    os._exit(run_worker(pickle.loads(bytes.fromhex(config))))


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
