"""During a restart, a drain saves only the values that its worker made, and not those of which it has the second copy.

All settings are the defaults. Two workers have both copies of some futures. The scheduler's machine goes down with one of them
(here: one is killed, and the other frozen, so that its port is silent). The other gets SIGTERM and stays for its 30 s. The scheduler
is back after 15 s, and that worker returns to it with every value. But saves go only to a value's first holder.

With ``--control`` the lost worker is killed, so it is known to have gone.
"""

import os
import signal
import tempfile
import time
import zlib

from kit import CONTROL, HarnessError, kill, main, send
from kit.core import Cluster

import tidegraph


def make(_):
    return b"%9d" % os.getppid() + os.urandom(200_000)


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--checkpoint-dir", storage.name) as cluster:
        stays, goes = cluster.add_workers(2)
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        futures = client.map(make, range(16))
        expected = [zlib.crc32(x.result(30)) for x in futures]
        if len({x.result()[:9] for x in futures}) < 2:
            raise HarnessError("one worker made them all")
        time.sleep(2)
        kill(goes) if CONTROL else send(goes, signal.SIGSTOP)
        kill(cluster.scheduler)
        stays.terminate()
        time.sleep(15)
        cluster.start_scheduler()
        stays.wait(40)
        kill(goes)
        print({k: n for k, n in cluster.status()["counters"].items() if "packs" in k or "cuts" in k})
        cluster.spawn("worker", "--memory-limit", "1GB")
        lost = 0
        for future, check in zip(futures, expected):
            try:
                lost += client.submit(zlib.crc32, future).result(70) != check
            except tidegraph.TidegraphError as error:
                lost += 1
                last = error
        print(f"lost {lost} of {len(futures)}", repr(last)[:200] if lost else "")
        return lost


main(scenario)
