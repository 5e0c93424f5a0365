"""Checkpoint storage that is emptied with ``rm -rf DIR/*`` still blocks a finished detached job for ever.

The job is deterministic, and could be made again. ``--checkpoint-dir`` is the very folder that it was, which
proves that the storage is mounted. But that proof is looked at only if somebody has made the cluster's
own folder in it again, and the scheduler will not. With --restart the scheduler is restarted as well.
With --slow one chunk takes long enough for the other to have a checkpoint there too.
--control: the operator makes the cluster's folder again.
"""

import shutil
import sys
import time

import dask.array as da
from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        storage = cluster.folder / "storage"
        cluster.options = ["--checkpoint-dir", storage, "--lease", "5"]
        cluster.start_scheduler()
        workers = cluster.start_workers(2)
        with tidegraph.Client(cluster.file, progress=False) as client:
            array = da.arange(100_000, chunks=50_000) + 1
            if "--slow" in sys.argv:
                array = array.map_blocks(lambda x: time.sleep(3 * (x[0] == 1)) or x, dtype=int)
            job = client.submit(array, detach=True)
            name, total = job.id, job.result(60).sum()
        for worker in workers:
            worker.kill()
        (root,) = storage.iterdir()
        while root.exists():  # the scheduler may be adding to its mirror there
            shutil.rmtree(root, ignore_errors=True)
        if CONTROL:
            root.mkdir(0o700)
        if "--restart" in sys.argv:
            cluster.stop_scheduler()
            cluster.start_scheduler()
        cluster.start_workers(2)
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            with tidegraph.Client(cluster.file, progress=False) as client:
                try:
                    return client.job(name).result(25).sum() != total
                except (tidegraph.TidegraphError, TimeoutError) as error:
                    say(repr(error))
                    time.sleep(3)
        say(cluster.scheduler.log.read_text()[-700:])
        return True


main(shows_bug)
