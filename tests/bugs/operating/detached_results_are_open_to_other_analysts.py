"""After a restart that cannot reach --checkpoint-dir, tasks can read and change everyone's saved results.

Ada's detached job is done, and saved in the checkpoint folder. The scheduler is restarted with the same
command while that storage is away (here its folder is renamed), and the storage comes back a moment later.
The scheduler still serves results from it, but tells workers of no folder, so they stop hiding it, and
`status` shows no gap. Bob's task reads Ada's result, and rewrites it. Ada collects Bob's value (S5, S6, A3).

--changed restarts with another --checkpoint-dir instead. --control restarts with the storage there.
"""

import os
import sys
import time

from kit import CONTROL, HarnessError, main, say
from kit.operating import Cluster

import tidegraph


def result():
    return b"ada's " + b"secret" * 20_000


def tamper(store):
    import glob
    import struct

    from xxhash import xxh3_64_intdigest

    for path in glob.glob(f"{store}/*/*/results-*"):
        with open(path, "r+b") as file:
            length, seed = struct.unpack("<QQ", file.read(16))
            file.seek(16 + length + 8)
            block = file.read()
            seen = block[block.index(b"ada's") :][:18]
            block = block.replace(b"ada's", b"bob's")
            file.seek(16 + length)
            file.write(struct.pack("<Q", xxh3_64_intdigest(block, seed)) + block)
            return seen


def shows_bug():
    with Cluster() as cluster:
        store = cluster.folder / "store"
        cluster.start_scheduler("--checkpoint-dir", store)
        workers = cluster.start_workers(2)
        ada, bob = (cluster.file.with_name(f"{name}.json") for name in ("ada", "bob"))
        cluster.cli("user", "add", "ada", "-o", ada)
        cluster.cli("user", "add", "bob", "-o", bob)
        with tidegraph.Client(ada, progress=False) as client:
            value = (job := client.submit(result, detach=True)).result(30)
        with tidegraph.Client(bob, progress=False) as client:
            if client.submit(tamper, store).result(30):
                raise HarnessError("the folder is not hidden to begin with")
        cluster.stop_scheduler()
        if "--changed" in sys.argv and not CONTROL:
            cluster.start_scheduler("--checkpoint-dir", cluster.folder / "new")
        else:
            (root,) = store.iterdir()
            if not CONTROL:
                root.rename(cluster.folder / "away")
            cluster.start_scheduler("--checkpoint-dir", store)
            if not CONTROL:
                (cluster.folder / "away").rename(root)
        time.sleep(3)
        with tidegraph.Client(bob, progress=False) as client:
            say("Bob's task read:", seen := client.submit(tamper, store).result(30))
        say("gaps in status:", cluster.status()["scheduler"]["unconfined"])
        for worker in workers:  # so that the result comes from the disk
            worker.kill()
        time.sleep(1)
        with tidegraph.Client(ada, progress=False) as client:
            say("Ada collects:", (again := client.job(job.id).result(30))[:18])
        return bool(seen) or again != value


main(shows_bug)
