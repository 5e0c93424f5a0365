"""Missing storage is taken for empty, though a drain saved a dataset there (S12, B8, C12).

The workers drain, the scheduler stops, and the storage's folder is moved away for maintenance. The
cluster is started before it is back. The scheduler makes an empty one with no warning, and after
two leases gives up the dataset, which nobody asked for. Bringing the folder back does not help.

The dataset should wait for the next restart. It does in the control, where the storage also has a
detached job's results.
"""

import os
import shutil
import time

import dask
from kit import CONTROL, kill, main, say, within
from kit.operating import Cluster

from tidegraph import Client


def check():
    with Cluster() as cluster:
        storage, away = cluster.folder / "checkpoints", cluster.folder / "away"
        cluster.options = ["--checkpoint-dir", storage, "--lease", "5"]
        cluster.start_scheduler()
        workers = cluster.start_workers(2, "--drain-grace", "6")
        with Client(cluster.file, progress=False) as client:
            client.publish_dataset(readings=dask.delayed(os.urandom)(1 << 20).persist())
            right = client.get_dataset("readings").compute()
            if CONTROL:
                client.submit(os.urandom, 1 << 20, detach=True).wait(60)
        for worker in workers:
            worker.terminate()
        for worker in workers:
            worker.wait(60)
        cluster.stop_scheduler()

        storage.rename(away)
        if (early := cluster.start_scheduler(must=False)).poll() is None:
            workers = cluster.start_workers(2)
            time.sleep(20)
            cluster.stop_scheduler()
            kill(*workers)
        say("it said:", [x for x in early.log.read_text().splitlines() if " INFO " not in x])
        shutil.rmtree(storage, ignore_errors=True)
        away.rename(storage)

        cluster.start_scheduler()
        cluster.start_workers(1)
        with Client(cluster.file, progress=False) as client:
            found = within(60, lambda: client.get_dataset("readings").compute())
        say("packs on storage:", len(list(storage.rglob("*.pack"))))
        if found != right:
            return f"the dataset gave {found!r:.300}"


main(check)
