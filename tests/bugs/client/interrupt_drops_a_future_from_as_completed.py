"""Ctrl-C while ``as_completed`` fetches a value drops that future, so going on leaves it out.

A paused worker draws the fetch out. In the control there is no Ctrl-C.
"""

import contextlib
import os
import signal
import time

from kit import CONTROL, Background, family, main, send
from kit.core import Cluster

from tidegraph import Client, as_completed, wait


def interrupt(paused):
    time.sleep(2)
    if not CONTROL:
        os.kill(os.getpid(), signal.SIGINT)
    time.sleep(0.5)
    send(paused, signal.SIGCONT)


def check():
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with Cluster() as cluster:
        (worker,) = cluster.add_workers(1, "--slots", "2")
        futures = Client(cluster.file).map(bytes, [1_000_000] * 4)
        wait(futures)
        completed, given = as_completed(futures, with_results=True), []
        send(paused := family(worker.pid), signal.SIGSTOP)
        Background(interrupt, paused)
        with contextlib.suppress(KeyboardInterrupt):
            given.extend(completed)
        given.extend(completed)
        return len(given) != 4 and f"it ended after {len(given)} of 4 futures"


main(check)
