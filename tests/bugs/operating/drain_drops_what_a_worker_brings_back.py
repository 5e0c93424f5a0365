"""Both holders of a future's random value are paused for over a lease. They are then sent SIGTERM
and SIGCONT, as a batch system does to end a suspended job. Each exits 0 at once, with the value in
its memory, though a third worker is idle and there is a --checkpoint-dir (B8).

In the control they are drained only once the value has been taken back.
"""

import os
import signal

from kit import CONTROL, PROMISE, main, say, send, until, wait_until, within
from kit.operating import Cluster

from tidegraph import Client


def check():
    with Cluster("--lease", "6") as cluster:
        cluster.options += ["--checkpoint-dir", cluster.folder / "shared" / "checkpoints"]
        cluster.start_scheduler()
        holders = cluster.start_workers(2, "--drain-grace", "20")
        with Client(cluster.file, progress=False) as client:

            def count(name):
                return client.status().cluster.counters.get(name, 0)

            future = client.submit(os.urandom, 1 << 20)
            right = client.submit(sum, future, pure=False).result()
            cluster.start_workers(1)
            for worker in holders:
                send(worker, signal.SIGSTOP)
            until(lambda: count("workers gone") >= 2, 60, "the leases to end")
            for worker in holders:
                if not CONTROL:
                    worker.terminate()
                send(worker, signal.SIGCONT)
            if CONTROL:
                until(lambda: count("values restored"), 60, "the value to be taken back")
                for worker in holders:
                    worker.terminate()
            say("the holders exit with", [worker.wait(60) for worker in holders])
            found = within(PROMISE, client.submit(sum, future, pure=False).result)
            if found != right:
                return f"its reader gave {found!r}, and not {right}"
        root = cluster.folder / "shared" / "checkpoints"
        if not wait_until(lambda: not list(root.glob("*/[0-9]*")), 20):
            return f"storage still has {list(root.glob('*/[0-9]*'))}"


main(check)
