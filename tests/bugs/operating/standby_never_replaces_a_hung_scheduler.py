"""A standby never takes over from a scheduler that is frozen in a system call, as on a hung log disk or a stalled stderr (D9).

The pulse is written by a thread of its own, which goes on while the event loop is stuck. Here the scheduler's
standard error is a pipe that has filled (a stuck logger, or Ctrl-S). It answers nobody, and the standby waits for ever.

--control freezes it with SIGSTOP instead.
"""

import os, shutil, signal, subprocess, sys, time
from pathlib import Path

from kit import CONTROL, TIDEGRAPH, HarnessError, main, say, until, wait_until
from kit.operating import Cluster

import tidegraph


def shows_bug():
    import json

    from kit import free_port

    with Cluster("--lease", 5) as cluster:
        os.mkfifo(fifo := cluster.folder / "messages")
        pipe = os.open(fifo, os.O_RDWR | os.O_NONBLOCK)
        scheduler = cluster.launch_scheduler(prefix=["sh", "-c", f'exec "$@" 2>{fifo}', "sh"])
        until(cluster.file.exists, 30, "the scheduler")
        cluster.start_workers(1)
        standby = cluster.launch_scheduler("--standby", port=free_port())
        until(lambda: "standing by" in standby.log.read_text(), 30, "the standby")
        if CONTROL:
            scheduler.send_signal(signal.SIGSTOP)
        else:
            for size in (4096, 1):
                try:
                    while True:
                        os.write(pipe, bytes(size))
                except BlockingIOError:
                    pass
        cluster.start_worker()  # which the scheduler reports
        wait_until(lambda: cluster.is_up(standby), 25)
        say("within five leases the standby has taken over:", cluster.is_up(standby))
        status = cluster.cli("status", check=False)
        say("status:", status.stderr.strip() or "answers")
        return status.returncode != 0


main(shows_bug)
