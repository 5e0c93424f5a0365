"""An executor's start: ``python -c 'main()' SOCKET JOURNAL LIFELINE WORKER_PID EPOCH``."""

import contextlib
import faulthandler
import gc
import os
import signal
import sys
import threading
import traceback
from typing import Final, NoReturn

from tidegraph.graph import once
from tidegraph.runtime.executor import current
from tidegraph.runtime.executor.channel import Channel
from tidegraph.runtime.executor.journal import Journal
from tidegraph.runtime.executor.runner import Runner

_WORKERS_SIGNALS: Final = (signal.SIGHUP, signal.SIGINT, signal.SIGTERM)


def main() -> NoReturn:
    try:
        _serve(*map(int, sys.argv[1:]))
    except BaseException:
        os.write(2, traceback.format_exc().encode())
    finally:
        os._exit(1)


def _serve(socket: int, journal: int, lifeline: int, worker: int, epoch: int) -> None:
    # A notice of preemption reaches the whole job, and what to do about it is the worker's
    # business. These are handlers because a task's subprocesses would inherit SIG_IGN.
    # A stopped executor gets SIGHUP as its worker dies, and must keep the lifeline open until
    # that has killed the whole group.
    for number in _WORKERS_SIGNALS:
        signal.signal(number, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    del sys.argv[1:]
    os.set_inheritable(journal, False)
    os.set_inheritable(lifeline, False)
    with contextlib.suppress(OSError), open("/proc/self/oom_score_adj", "w") as score:
        score.write("500")  # if the kernel must kill, an executor's death loses no data
    faulthandler.enable(2)

    channel = Channel(socket)
    runner = Runner(channel, Journal(journal), worker, epoch)
    current.describe = runner.describe
    once.forbid()

    def disown() -> None:
        """A task has forked, and the child is not an executor."""
        runner.chatter.stop()
        channel.close()
        current.describe = None
        for number in _WORKERS_SIGNALS:
            signal.signal(number, signal.SIG_DFL)

    os.register_at_fork(after_in_child=disown)
    _hold_signals_across_forks()
    gc.freeze()
    runner.serve()


def _hold_signals_across_forks() -> None:
    """Until a child has dropped our handlers, they would swallow a signal meant to end it."""
    forking = threading.local()

    def hold() -> None:
        forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, _WORKERS_SIGNALS)

    def release() -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, forking.mask)

    os.register_at_fork(before=hold, after_in_parent=release, after_in_child=release)
