"""After a restart, a call that was queued takes its map's finished futures with it (B8, S2, C8).

A map over 100 MB of the client's arrays does not fit the state's disk. One of its calls has
finished, and others are queued on workers. The scheduler is stopped cleanly and started again, and
logs that the graph keeps its values. Then a queued call asks for its argument, and the whole graph
is failed, though both workers still hold that value.

Only the unfinished calls should fail. In the control all have finished before the restart.
Needs root and ``unshare``.
"""

import os
import subprocess
import sys
import time

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

import numpy as np
from kit import CONTROL, main, until, within
from kit.operating import Cluster

from tidegraph import Client, wait


def head(number, array, gate):
    while number > 0 and not gate.exists():
        time.sleep(0.05)
    return array[:100_000].copy()


def restart(cluster):
    cluster.start_scheduler()
    cluster.start_workers(2, "--slots", "1")
    parts = np.split(np.frombuffer(os.urandom(100 << 20), "u1"), 40)
    with Client(cluster.file, progress=False) as client:
        futures = client.map(head, range(40), parts, gate=(gate := cluster.work / "gate"))
        if CONTROL:
            gate.touch()
        wait(futures if CONTROL else futures[:1], 60)
        until(lambda: "no room" in cluster.status()["scheduler"]["state_error"], 60, "no room")
        cluster.stop_scheduler()
        cluster.start_scheduler()
        gate.touch()
        until(lambda: all(future.done() for future in futures), 90, "the calls to end")
        found = within(60, lambda: client.submit(np.sum, futures[0]).result())
        if isinstance(found, Exception) or found != parts[0][:100_000].sum():
            return f"a future that had finished gave {found!r}"


def check():
    with Cluster() as cluster:
        (disk := cluster.folder / "disk").mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "disk", disk], check=True)
        cluster.options = ["--state-dir", disk / "state"]
        try:
            return restart(cluster)
        finally:
            subprocess.run(["umount", "-l", disk], capture_output=True)


main(check)
