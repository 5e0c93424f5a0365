"""A user whose graph ends in a write gets one slot of six, beside an equal user's long tasks.

Users with work are promised their weighted shares over any 30 s, to within one machine, and one who stays
further short for 10 s is given others' slots. That is not done for a graph with any write in it, though
all its ready tasks are plain ones. Here the second user's long tasks are summed and saved with ``to_zarr``.

With ``--control`` the sum is returned instead.
"""

import os
import time

import dask.array as da
import numpy as np
from kit import CONTROL, main
from kit.core import Cluster

import tidegraph


def work(block):
    time.sleep(200)
    return block


def total():
    x = da.ones((60, 4), chunks=(1, 4), name=f"ones-{os.urandom(4).hex()}")
    return x.map_blocks(work, meta=np.empty((0, 0))).sum(axis=0)


def scenario():
    with Cluster() as cluster:
        for name in "abcdef":
            cluster.add_workers(1, "--machine", name)
        ada, bob = (tidegraph.Client(cluster.user(name), progress=False) for name in ("ada", "bob"))
        first = ada.submit(total())  # noqa: F841
        time.sleep(4)
        wanted = total()
        if not CONTROL:
            wanted = wanted.to_zarr(os.path.join(cluster.shared, "total.zarr"), compute=False)
        second = bob.submit(wanted)  # noqa: F841
        time.sleep(30)
        samples = []
        for _ in range(30):
            time.sleep(1)
            samples += [user.running for user in bob.status().cluster.users if user.user == "bob"]
        slots = sum(samples) / len(samples)
        print(f"from 30 s to 60 s after it arrived, the second user had {slots:.1f} slots of 6")
        return slots < 1.5


main(scenario)
