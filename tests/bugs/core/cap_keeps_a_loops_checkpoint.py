"""A loop's checkpoint keeps its user over a memory cap for good, so all their new graphs fail.

Checkpoints count against a cap, "but are given up first, after 5 s". The earlier step that a loop of
persists keeps as its checkpoint is not. Here the user's only data is an array of 16 MB, under a cap of
28 MB. A few seconds after the loop has ended, they cannot persist one row of it, and never can again.

With ``--control`` the same array is made by one persist.
"""

import time

import dask.array as da
from kit import CONTROL, HarnessError, main, wait_until
from kit.core import Cluster

import tidegraph


def step(block):
    time.sleep(0.1)
    return block + 1


def scenario():
    with Cluster() as cluster:
        cluster.add_workers(2)
        file = cluster.user("ada")
        cluster.command("user", "cap", "ada", "--memory", "28MB")
        client = tidegraph.Client(file, progress=False)

        def held():
            return sum(user.held_bytes for user in client.status().cluster.users)

        x = da.random.default_rng(0).random((4000, 500), chunks=(1000, 500)).persist()
        for count in range(0 if CONTROL else 14):
            x = x.map_blocks(step, dtype=float).persist()
            time.sleep(0.2)
            if count > 3 and held() > 1.5 * x.nbytes:
                break  # the last step is not itself the checkpoint
        if not CONTROL and count == 13:
            raise HarnessError("the loop was never checkpointed")
        wait_until(lambda: held() < 1.1 * x.nbytes, 15)
        print(f"the array has {x.nbytes / 1e6:.0f} MB, and its user holds {held() / 1e6:.0f} MB")
        try:
            (x[0] + 1).persist()
        except tidegraph.ClusterError as error:
            print(f"persisting 4 kB failed: {error!r}")
            return True
        return False


main(scenario)
