"""A worker that was given up saves nothing if it is drained while the scheduler is down (B8, O3).

Both holders of a future's random value are silent for over a lease, and the scheduler is stopped.
They have read that they were given up, and keep the value to offer it. On SIGTERM they exit 0
without saving it in --checkpoint-dir, as any other worker would without a scheduler.

In the control the scheduler is stopped before their leases end.
"""

import os
import zlib

from kit import CONTROL, PROMISE, main, say, until, within
from kit.operating import Cluster
from kit.proxies import GatedProxy

from tidegraph import Client


def check():
    with Cluster() as cluster:
        storage = cluster.folder / "shared" / "checkpoints"
        cluster.options = [
            "--checkpoint-dir",
            storage,
            "--checkpoint-seconds",
            "3600",
            "--lease",
            "5",
        ]
        cluster.start_scheduler()
        cluster.cli("worker-file", "-o", file := cluster.file.with_name("gated.json"))
        link = GatedProxy(file)
        holders = cluster.start_workers(2, "--drain-grace", "8", file=file)
        with Client(cluster.file, progress=False) as client:
            future = client.submit(os.urandom, 100_000)
            right = client.submit(zlib.crc32, future).result()
            link.requests_pass.clear()
            for worker in [] if CONTROL else holders:
                until(lambda x=worker: " is over" in x.log.read_text(), 60, "a lease to end")
            cluster.stop_scheduler()
            for worker in holders:
                worker.terminate()
            say("the holders exit with", [worker.wait(60) for worker in holders])
            say(len(list(storage.rglob("*.pack"))), "packs are on storage")
            cluster.start_scheduler()
            cluster.start_workers(2)
            for _ in range(2):
                found = within(PROMISE, lambda: client.submit(zlib.crc32, future).result())
                if found == right:
                    return None
            return f"its reader gave {found!r}, and not {right}"


main(check)
