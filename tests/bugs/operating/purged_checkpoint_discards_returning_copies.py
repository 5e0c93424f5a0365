"""Workers that were only paused are told to drop a dataset whose checkpoint has gone (B6, B8, R11).

A purge takes the dataset's packs, which costs nothing while two workers hold it. Later both are
silent for over a lease. They return with every chunk, and offer it. The scheduler tries only the
packs, and so the dataset is lost for good. Without --checkpoint-dir it would have been taken back.

In the control the packs stay.
"""

import signal

from kit import CONTROL, PROMISE, main, say, send, until, within
from kit.operating import Cluster
from readings import digest, readings

from tidegraph import Client


def check():
    with Cluster() as cluster:
        storage = cluster.folder / "shared" / "checkpoints"
        cluster.options = ["--checkpoint-dir", storage, "--lease", "3"]
        cluster.start_scheduler()
        holders = cluster.start_workers(2)
        with Client(cluster.file, progress=False) as client:

            def count(name):
                return client.status().cluster.counters.get(name, 0)

            client.publish_dataset(readings=readings().persist())
            right = digest(client.get_dataset("readings"))
            until(lambda: count("packs saved"), 60, "the dataset to be saved")
            for worker in holders:
                send(worker, signal.SIGSTOP)
            for pack in [] if CONTROL else list(storage.rglob("*.pack")):
                pack.unlink()
            until(lambda: count("workers gone") >= 2, 60, "the leases to end")
            for worker in holders:
                send(worker, signal.SIGCONT)
            until(lambda: count("workers joined") >= 4, 60, "the workers to return")
            for _ in range(3):
                found = within(PROMISE, lambda: digest(client.get_dataset("readings")))
                if found == right:
                    return None
                say(repr(found))
            return "the dataset is lost, though both of its holders came back with it"


main(check)
