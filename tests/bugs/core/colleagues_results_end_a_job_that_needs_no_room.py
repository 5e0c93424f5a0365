"""Bob's job is one long task, which is running, holds nothing and returns a number. Ada maps a function
whose results fill the cluster, so her remaining calls fail, and she keeps the finished ones.

Bob's job needs no room, and ending it frees none. But 10 s later it is failed too, with "no room
for" all of Ada's bytes, which the error calls his job's. Its task is left to finish, in vain.

With --future his task is a future's call, which is also interrupted in mid-write.
With --control Ada's results fit.
"""

import sys
import time

import dask
import numpy as np
from kit import CONTROL, main, say, until, wait_until, within
from kit.liveness import Cluster


def simulate(path):
    with open(path, "w") as file:
        file.write("begun ")
        while not path.with_name("gate").exists():
            time.sleep(0.05)
        file.write("ended")
    return 42


def check():
    with Cluster() as cluster:
        cluster.worker("--slots", "2", disk="100M")
        cluster.await_workers(1)
        ada, bob, path = cluster.client("ada"), cluster.client("bob"), cluster.root / "run.txt"
        if "--future" in sys.argv:
            job = bob.submit(simulate, path)
        else:
            job = bob.submit(dask.delayed(simulate)(path))
        until(path.exists, 60, "Bob's task")
        hers = ada.map(lambda n: np.full(2_000_000, float(n)), range(10 if CONTROL else 100))
        until(lambda: all(future.done() for future in hers), 120, "Ada's calls to end")
        wait_until(job.done, 20)  # a full cluster ends a job every 10 s
        say(cluster.summary())
        path.with_name("gate").touch()
        if (got := within(60, job.result)) != 42:
            return f"Bob got {got!r}, and his file has {path.read_text()!r}"


main(check)
