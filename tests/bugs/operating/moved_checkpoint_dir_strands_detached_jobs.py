"""Moving --checkpoint-dir makes every finished detached job uncollectable.

A deterministic job is done, and its workers have gone. The operator stops the scheduler, moves the
checkpoint folder with all that is in it, and starts again with the new path. The state has each shelf's
absolute path, so the results are not found in the new folder, and are not made again either (D5, B12).

--control restarts with the folder where it was.
"""

import sys

import dask
from kit import CONTROL, main, say
from kit.operating import Cluster

import tidegraph


def shows_bug():
    with Cluster() as cluster:
        folder = cluster.folder / "old"
        cluster.start_scheduler("--checkpoint-dir", folder)
        (worker,) = cluster.start_workers(1)
        with tidegraph.Client(cluster.file, progress=False) as client:
            job = client.submit(dask.delayed(bytes)(1 << 20), detach=True)
            value = job.result(30)
        worker.kill()
        cluster.stop_scheduler()
        if not CONTROL:
            folder = folder.rename(cluster.folder / "new")
        cluster.start_scheduler("--checkpoint-dir", folder)
        cluster.start_workers(1)
        with tidegraph.Client(cluster.file, progress=False) as client:
            try:
                return client.job(job.id).result(60) != value
            except tidegraph.ClusterError as error:
                say(repr(error))
                return True


main(shows_bug)
