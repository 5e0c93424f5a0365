"""A standby exits for good if the scheduler thaws in the 2 s after "taking over", so the next crash has no failover (D9).

--control thaws it before the lease is over.
"""

import os, shutil, signal, subprocess, sys, time
from pathlib import Path

from kit import CONTROL, TIDEGRAPH, HarnessError, main, say, until
from kit.operating import Cluster

import tidegraph


def shows_bug():
    from kit import free_port

    with Cluster("--lease", 4) as cluster:
        scheduler = cluster.start_scheduler()
        standby = cluster.launch_scheduler("--standby", port=free_port())
        until(lambda: "standing by" in standby.log.read_text(), 30, "the standby")
        scheduler.send_signal(signal.SIGSTOP)
        if not CONTROL:
            until(lambda: "taking over" in standby.log.read_text(), 30, "the takeover")
        time.sleep(0.5)
        scheduler.send_signal(signal.SIGCONT)
        time.sleep(3)
        scheduler.kill()
        time.sleep(5)
        say("the standby's last words:", standby.log.read_text().splitlines()[-1])
        return cluster.cli("status", check=False).returncode != 0


main(shows_bug)
