"""One flipped bit in the scheduler's spool file gives a wrong answer, with no error.

Spill files, checkpoints, shelves, the state and links all have checksums. Spools have none, and they hold
clients' arrays, scattered data and every small result of a detached job.

A finished detached job has 400 small results. One bit of its spool is flipped on disk (the file is nameless,
so through /proc). Another client then collects the job, and gets another number.
With ``--input`` the bit is in an array that the client supplied, and the job waits for a worker meanwhile.
With ``--control`` the same byte is written back unchanged.
"""

import glob
import os
import sys
import time

import dask
import dask.array as da
import numpy as np
from kit import CONTROL, HarnessError, main
from kit.core import Cluster

import tidegraph

MARK = np.full(4, 1234.5).tobytes()


def damage(cluster):
    time.sleep(2)
    for path in glob.glob(f"/proc/{cluster.scheduler.pid}/fd/*"):
        if os.path.exists(path) and os.readlink(path).startswith(f"{cluster.folder}/spool"):
            with open(path, "r+b", buffering=0) as file:
                if (at := file.read().find(MARK)) >= 0:
                    file.seek(at + 6)
                    file.write(bytes([MARK[6] ^ (0 if CONTROL else 0x40)]))
                    return
    raise HarnessError("the data is in no spool file")


def scenario():
    cluster = Cluster()
    cluster.flags = "--spool-dir", f"{cluster.folder}/spool"
    with cluster:
        ada = cluster.user("ada")
        with tidegraph.Client(ada, progress=False) as client:
            if "--input" in sys.argv:
                data = np.full(400_000, 1234.5)
                data[::1000] = np.arange(400)
                job, expected = client.submit(da.from_array(data, chunks=100_000).sum(), detach=True), data.sum()
            else:
                cluster.add_workers(1)
                job = client.submit([dask.delayed(np.full)(300, 1234.5) for _ in range(400)], detach=True)
                expected = np.sum(job.result(60))
            name = job.id
        damage(cluster)
        cluster.add_workers(1)
        with tidegraph.Client(ada, progress=False) as client:
            try:
                got = np.sum(client.job(name).result(60))
            except tidegraph.TidegraphError as error:
                print(f"it was noticed: {error}")
                return False
        print(f"expected {expected}, got {got}")
        return got != expected


main(scenario)
