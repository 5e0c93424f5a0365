"""Letting a run clean up before its executor is killed, as Ctrl-C would in a serial run.

The run gets a ``KeyboardInterrupt``, and its subprocesses SIGINT. That can leave any lock or
library in any state, and the task may catch it and return half an answer. So however the run then
ends, the executor ends with it, and reports nothing. ``cut_uploads`` has what may not unwind.

A subprocess that is writing a local file is given a moment to close it, before anything kills it.
"""

import _thread
import contextlib
import ctypes
import functools
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from typing import Final

from tidegraph.runtime.executor import cut_uploads, open_files, programs

_SIGNAL: Final = signal.SIGRTMIN + 5  # ``os.system`` ignores SIGINT, and tasks use the usual ones
_CLOSING_SECONDS: Final = 3.0  # of the run's five, for its subprocesses to close their files
_FORK_SECONDS: Final = 1.0  # for a fork that has none

_has_begun = False
_writers: Final[dict[int, float]] = {}  # those subprocesses, and until when each is waited for


class Stopped(KeyboardInterrupt):
    """The task was cancelled, or has timed out."""


def request(executor: int) -> None:
    """For the worker. The executor is told first, or it could go on from a subprocess's end."""
    with cut_uploads.cutting_programs(executor):
        ctypes.CDLL(None).tgkill(executor, executor, int(_SIGNAL))  # to wake the main thread
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(executor, signal.SIGINT)


def begin_now() -> None:
    """For any thread of a run that has heard of its end before its worker could signal it."""
    main = threading.main_thread().ident
    assert main is not None
    with cut_uploads.cutting_programs(os.getpid()):
        signal.pthread_kill(main, _SIGNAL)


def install(beginning: Callable[[], None]) -> None:
    def begin(*_: object) -> None:
        global _has_begun
        if not _has_begun:
            _has_begun = True
            beginning()
            cut_uploads.cut_own(Stopped)
            _mind_children()
            raise Stopped

    signal.signal(_SIGNAL, begin)


def interrupt_fork(*_: object) -> None:
    """The handler of SIGINT in a task's forked child."""
    global _has_begun
    _has_begun = True
    cut_uploads.cut_own(KeyboardInterrupt)
    _spare_writers({program.pid for program in list(open_files.programs)})
    if pools := sys.modules.get("concurrent.futures.process"):  # whose worker would take more work
        vars(pools)["_sendback_result"] = lambda *_, **__: end_if_begun()
    raise KeyboardInterrupt


def _mind_children() -> None:
    if pools := sys.modules.get("multiprocessing.pool"):  # whose new workers would take more work
        pools.Pool._maintain_pool = staticmethod(lambda *_: time.sleep(0.01))
    _spare_writers(children := programs.of(os.getpid()))
    if forks := {pid for pid in children if programs.is_fork(pid, os.getpid())}:
        _thread.start_new_thread(_end_forks, (forks,))


def _spare_writers(children: set[int]) -> None:
    writers = filter(programs.writes_a_file, children)
    _writers.update(dict.fromkeys(writers, time.monotonic() + _CLOSING_SECONDS))
    vars(os)["kill"] = functools.partial(_kill, os.kill)


def _end_forks(forks: set[int]) -> None:
    """One in a long call of C code hears no signal, and the run may wait for it to clean up."""
    time.sleep(_FORK_SECONDS)
    for pid in sorted(forks, key=_writers.__contains__):
        programs.send({pid} & programs.of(os.getpid()), signal.SIGKILL)


def _kill(original: Callable[[int, int], None], pid: int, number: int) -> None:
    """``subprocess.run`` and a ``Pool`` end their processes as an exception passes."""
    if number in (signal.SIGTERM, signal.SIGKILL):
        _await_closing(pid)
    original(pid, number)


def _await_closing(pid: int) -> None:
    while time.monotonic() < _writers.get(pid, 0) and programs.writes_a_file(pid):
        time.sleep(0.01)


def has_begun() -> bool:
    return _has_begun


def end_if_begun() -> None:
    if _has_begun:
        for pid in list(_writers):
            _await_closing(pid)
        os.kill(os.getpid(), signal.SIGKILL)  # and the worker then kills its subprocesses
