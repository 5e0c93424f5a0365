"""Results in a lost ``--checkpoint-dir`` are never made again, even after ``give-up`` (B9, S7).

The workers have been replaced, so only that folder had the results of a deterministic job. The new,
empty folder is taken for a bare mount point, though the operator has said that the old one is gone.

In the control the folder is emptied, and not replaced.
"""

import shutil

import dask.array as da
from kit import CONTROL, PROMISE, kill, main, say, within
from kit.operating import Cluster

from tidegraph import Client


def check():
    with Cluster() as cluster:
        storage = cluster.folder / "shared" / "checkpoints"
        cluster.options = ["--checkpoint-dir", storage, "--lease", "8"]
        cluster.start_scheduler()
        old = cluster.start_workers(2)
        with Client(cluster.file, progress=False) as client:
            job = client.submit(da.arange(100_000, chunks=50_000) + 1, detach=True)
            name, right = job.id, job.result().sum()
        cluster.stop_scheduler()
        kill(*old)
        for folder in list(storage.iterdir()) if CONTROL else [storage]:
            shutil.rmtree(folder)
        say(cluster.cli("give-up", storage).stdout)
        scheduler = cluster.start_scheduler()
        cluster.start_workers(2)
        with Client(cluster.file, progress=False) as client:
            found = within(PROMISE, lambda: client.job(name).result().sum())
        if found != right:
            say(*[x for x in scheduler.log.read_text().splitlines() if "ERROR" in x][-1:])
            return f"the job gave {found!r}"


main(check)
