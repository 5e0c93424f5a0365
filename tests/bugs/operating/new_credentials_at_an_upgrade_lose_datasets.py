"""Replacing the credentials during an upgrade from af1c33f2 loses every dataset and job (B8).

The changelog's steps say that deleting the cluster file only replaces the credentials. That relies
on ``seals.json``, which af1c33f2 never wrote. So a first start with no cluster file takes the state
for another cluster's. This script removes that note, to leave the folder as that release would.

The dataset should be read, or the start refused. In the control the note stays.
"""

import dask.array as da
from kit import CONTROL, PROMISE, main, say, within
from kit.operating import Cluster

from tidegraph import Client


def check():
    with Cluster() as cluster:
        cluster.start_scheduler()
        (worker,) = cluster.start_workers(1, "--drain-grace", "2")
        with Client(cluster.file, progress=False) as client:
            client.publish_dataset(counts=da.arange(10, chunks=5).persist())
        worker.terminate()
        worker.wait(60)
        cluster.stop_scheduler()
        if not CONTROL:
            (cluster.state.parent / "seals.json").unlink()
        cluster.file.unlink()
        cluster.worker_file.unlink()
        if cluster.start_scheduler(must=False).poll() is not None:
            return say("the start was refused")
        cluster.start_workers(1)
        with Client(cluster.file, progress=False) as client:
            found = within(PROMISE, lambda: int(client.get_dataset("counts").sum().compute()))
        if found != 45:
            return f"the dataset gave {found!r}"


main(check)
