"""Letting a run clean up before its executor is killed, as Ctrl-C would in a serial run.

The run gets a ``KeyboardInterrupt``, and its subprocesses SIGINT. That can leave any lock or
library in any state, and the task may catch it and return half an answer. So however the run then
ends, the executor ends with it, and reports nothing. ``cut_uploads`` has what may not unwind.
"""

import contextlib
import ctypes
import os
import signal
import threading
from collections.abc import Callable
from typing import Final

from tidegraph.runtime.executor import cut_uploads

_SIGNAL: Final = signal.SIGRTMIN + 5  # ``os.system`` ignores SIGINT, and tasks use the usual ones

_has_begun = False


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
            raise Stopped

    signal.signal(_SIGNAL, begin)


def has_begun() -> bool:
    return _has_begun


def end_if_begun() -> None:
    if _has_begun:
        os.kill(os.getpid(), signal.SIGKILL)  # and the worker then kills its subprocesses
