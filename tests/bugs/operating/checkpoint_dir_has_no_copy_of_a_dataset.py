"""A dataset is not saved in ``--checkpoint-dir``, so killing its workers loses it (B6, B8).

Unless its last workers drain, a dataset is only held twice in memory. Here both are killed.

The dataset should be read unchanged. In the control the workers have been drained and replaced
once before, which does save it, and their successors are killed.
"""

import signal

from kit import CONTROL, PROMISE, main, say, send, until, wait_until, within
from kit.operating import Cluster
from readings import digest, readings

from tidegraph import Client


def check():
    with Cluster() as cluster:
        storage = cluster.folder / "shared" / "checkpoints"
        cluster.options = ["--checkpoint-dir", storage, "--lease", "8"]
        cluster.start_scheduler()
        workers = cluster.start_workers(2, "--drain-grace", "8")
        with Client(cluster.file, progress=False) as client:
            client.publish_dataset(readings=readings().persist())
            right = digest(client.get_dataset("readings"))
        if CONTROL:
            for worker in workers:
                worker.terminate()
            say("the workers exit with", [worker.wait(60) for worker in workers])
            workers = cluster.start_workers(2)
        packs = lambda: cluster.status()["counters"].get("packs saved", 0)
        wait_until(lambda: packs() >= len(workers), 20)
        say("packs saved:", packs())
        for worker in workers:
            send(worker, signal.SIGKILL)
        until(lambda: not cluster.status()["workers"], 90, "the workers to go")
        cluster.start_workers(1)
        with Client(cluster.file, progress=False) as client:
            found = within(PROMISE, lambda: digest(client.get_dataset("readings")))
        if found != right:
            return f"the dataset gave {found!r}, and not {right}"


main(check)
