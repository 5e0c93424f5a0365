"""The scheduler's machine is cut off from both holders of a future's random value, which still
reach --checkpoint-dir. After it has given them up, they are drained, and save the value there.

A third worker stays, and so the scheduler never looks for their notes. The value is lost (B8).

In the control they are drained within their leases.
"""

import os

from kit import CONTROL, PROMISE, main, say, until, wait_until, within
from kit.operating import Cluster
from kit.proxies import SlowProxy

from tidegraph import Client


def check():
    with Cluster() as cluster:
        storage = cluster.folder / "shared" / "checkpoints"
        cluster.options = ["--checkpoint-dir", storage]
        cluster.start_scheduler()
        link = SlowProxy(cluster.port)
        holders = cluster.start_workers(2, "--drain-grace", "8", file=link.cluster_file(cluster))
        with Client(cluster.file, progress=False) as client:

            def are_given_up():
                return client.status().cluster.counters.get("workers gone", 0) >= 2

            future = client.submit(os.urandom, 1 << 20)
            right = client.submit(sum, future, pure=False).result()
            cluster.start_workers(1)
            link.blackhole = True
            until(lambda: CONTROL or are_given_up(), 60, "the leases to end")
            for worker in holders:
                worker.terminate()
            say("the holders exit with", [worker.wait(60) for worker in holders])
            until(are_given_up, 60, "the holders to go")
            wait_until(lambda: not list(storage.glob("*/*.left")), 10)
            say(len(list(storage.glob("*/*.left"))), "notes are unread")
            found = within(PROMISE, client.submit(sum, future, pure=False).result)
            if found != right:
                return f"its reader gave {found!r}, and not {right}"


main(check)
