"""A dataset is not saved in ``--checkpoint-dir``, so pausing its workers loses it (B6, B8).

That option is the advice for J105, J109 and J110. But unless its last workers drain, a dataset is
only held twice in memory. Here both workers are paused for a lease, and then go on.

The dataset should be read unchanged. In the control the workers have been drained and replaced
once before, which does save it, and their successors have the same pause.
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
        say("on storage:", wait_until(lambda: list(storage.rglob("*.pack")), 10))
        for worker in workers:
            send(worker, signal.SIGSTOP)
        until(lambda: not cluster.status()["workers"], 90, "the leases to end")
        for worker in workers:
            send(worker, signal.SIGCONT)
        with Client(cluster.file, progress=False) as client:
            found = within(PROMISE, lambda: digest(client.get_dataset("readings")))
        if found != right:
            return f"the dataset gave {found!r}, and not {right}"


main(check)
