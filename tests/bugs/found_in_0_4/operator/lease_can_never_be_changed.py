"""Once a scheduler has run, --lease is ignored at every later start, even with nobody left.

Breaks P120, since the flag is neither obeyed nor refused. The log says that the lease stays "since
workers still count on it", though the state has no worker, client or graph. ``process.scheduler``
takes the recovered lease whatever the state holds, so the only remedy is to delete the state.

A paused worker should be given up after the new lease of 3 s. --control leaves out the first start.
"""

import signal
import time

from kit import CONTROL, Cluster, send, until, verdict


def main():
    with Cluster() as cluster:
        if not CONTROL:
            cluster.start_scheduler()
            cluster.stop_scheduler()
        started = cluster.start_scheduler("--lease", "3", must=False)
        if started.poll() is not None:
            return "lease" in started.log.read_text()
        (worker,) = cluster.start_workers(1)
        send(worker, signal.SIGSTOP)
        began = time.monotonic()
        until(lambda: "lease expired" in started.log.read_text(), 60, "the worker to be given up")
        print(f"given up after {(seconds := time.monotonic() - began):.1f} s")
        print(*(x for x in started.log.read_text().splitlines() if "WARNING" in x), sep="\n")
    if seconds > 10:
        print("BUG: --lease 3 was ignored")
    return seconds <= 10


verdict(main)
