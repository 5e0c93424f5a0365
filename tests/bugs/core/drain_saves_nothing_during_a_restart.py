"""A drain saves nothing while a restarted scheduler waits for another worker, though the two are in touch and the storage works.

All settings are the defaults. The scheduler's machine goes down, with a worker that was on it (here: one is killed, and the other frozen, so that its port is silent).
Another worker gets SIGTERM. It holds a confirmed job's ``at_most_once`` result and a future, and stays for its 30 s. The scheduler is back after 15 s, and that worker
returns to it. But nothing is ordered until the silent one's lease is out, and by then the drain is over.

With ``--control`` there is no silent worker, and the same outage loses nothing.
"""

import os
import signal
import tempfile
import time
import zlib

import dask
from kit import CONTROL, kill, main, send, until
from kit.core import Cluster

import tidegraph

OUTAGE = 15


@tidegraph.at_most_once
def measure():
    return b"x" * 100_000


def use(value, folder):
    open(f"{folder}/begun", "w").close()
    while not os.path.exists(f"{folder}/go"):
        time.sleep(0.05)
    return zlib.crc32(value)


def scenario():
    storage = tempfile.TemporaryDirectory()
    with storage, Cluster("--checkpoint-dir", storage.name) as cluster:
        (holder,) = cluster.add_workers(1)
        client = tidegraph.Client(cluster.user("ada"), progress=False)
        future = client.submit(os.urandom, 100_000)
        expected = zlib.crc32(future.result(30))
        job = client.submit(dask.delayed(use)(dask.delayed(measure)(), cluster.shared), detach=True)
        until(lambda: os.path.exists(f"{cluster.shared}/begun"), 30, "the reader")
        if not CONTROL:
            send(*cluster.add_workers(1), signal.SIGSTOP)
        kill(cluster.scheduler)
        holder.terminate()
        began = time.monotonic()
        time.sleep(OUTAGE)
        cluster.start_scheduler()
        holder.wait(40)
        print(f"{time.monotonic() - began:.0f} s", {k: n for k, n in cluster.status()["counters"].items() if "packs" in k or "returned" in k})
        open(f"{cluster.shared}/go", "w").close()
        cluster.spawn("worker", "--memory-limit", "1GB")
        try:
            return (job.result(40), client.submit(zlib.crc32, future).result(20)) != (zlib.crc32(b"x" * 100_000), expected)
        except tidegraph.TidegraphError as error:
            print(f"LOST: {error!r}"[:200])
            return True


main(scenario)
