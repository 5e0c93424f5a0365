"""An ``at_most_once`` call is refused while the scheduler is paused, and so never starts.

Once the scheduler is back, its retry raises ``CannotRetry``, saying that it may have begun.
In the control the call has no mark.
"""

import signal
import tempfile
from pathlib import Path

from kit import CONTROL, HarnessError, main, send
from kit.core import Cluster

from tidegraph import CannotRetry, Client, SchedulerUnavailable, at_most_once
from tidegraph.runtime.executor.files.recording import unrecorded


def post(folder):
    with unrecorded():
        tempfile.mkdtemp(prefix="run-", dir=folder)
    return 7


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "1")
        client = Client(cluster.file)
        client.submit(abs, 1).result()
        send(cluster.scheduler, signal.SIGSTOP)
        try:
            call = client.submit(post if CONTROL else at_most_once(post), cluster.shared)
            error = call.exception(timeout=60)
        finally:
            send(cluster.scheduler, signal.SIGCONT)
        if not isinstance(error, SchedulerUnavailable):
            raise HarnessError(f"the call was not refused: {error!r}")
        cluster.await_scheduler()
        client.submit(abs, 2).result()
        if any(Path(cluster.shared).glob("run-*")):
            return "the refused call has started"
        try:
            call.retry()
        except CannotRetry as refusal:
            return f"the call was refused and never started, but: {refusal}"
        got = call.result(timeout=60), len(list(Path(cluster.shared).glob("run-*")))
        return None if got == (7, 1) else f"its value and its count of runs are {got}"


main(check)
