"""Confirmed values that never reached the state's disk are lost (B8, S2, S6).

By default, a persisted array is made from 100 MB of the client's data, and the state's disk has
80 MB. ``persist`` returns with no warning. The scheduler is then stopped cleanly and started again.
Both workers still hold every chunk, but the array is failed and they are told to drop it.

With ``--results``, a detached job is called done, with a warning, though no disk took its results.
The workers are then drained with SIGTERM, and the results are lost.

In the control the disk has 600 MB. Needs root and ``unshare``.
"""

import os
import subprocess
import sys
import warnings

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--inside"])

import dask.array as da
import numpy as np
from kit import CONTROL, main, say, within
from kit.operating import Cluster

import tidegraph


def persisted(cluster):
    data = np.frombuffer(os.urandom(100 << 20), "u1")
    cluster.options += ["--checkpoint-dir", cluster.folder / "checkpoints"]
    cluster.start_scheduler()
    cluster.start_workers(2)
    with tidegraph.Client(cluster.file, progress=False) as client:
        with warnings.catch_warnings(record=True) as caught:
            try:
                kept = client.persist(da.from_array(data, chunks=10 << 20) // 2)
            except tidegraph.TidegraphError as error:
                return say("it was refused, as it may be:", error)
        say("warnings:", [str(x.message) for x in caught])
        cluster.stop_scheduler()
        cluster.start_scheduler()
        if (found := within(60, kept.sum().compute)) != (data // 2).sum():
            return f"the persisted array gave {found!r}"


def results(cluster):
    cluster.start_scheduler()
    workers = cluster.start_workers(2, "--drain-grace", "5")
    with tidegraph.Client(cluster.file, progress=False) as client:
        job = client.submit(tidegraph.at_most_once(os.urandom), 70 << 20, detach=True)
        if error := within(20, job.wait):
            return say("it was not called done:", repr(error))
    say(cluster.cli("jobs").stdout)
    for worker in workers:
        worker.terminate()
    for worker in workers:
        worker.wait(60)
    cluster.start_workers(2)
    with tidegraph.Client(cluster.file, progress=False) as client:
        if (found := within(60, lambda: len(client.job(job.id).result()))) != 70 << 20:
            return f"the job that was done gave {found!r}"


def check():
    with Cluster() as cluster:
        (disk := cluster.folder / "disk").mkdir()
        size = "size=600m" if CONTROL else "size=80m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", size, "disk", disk], check=True)
        cluster.options = ["--state-dir", disk / "state"]
        try:
            return results(cluster) if "--results" in sys.argv else persisted(cluster)
        finally:
            subprocess.run(["umount", "-l", disk], capture_output=True)


main(check)
