"""Four slots. Ada runs three long at_most_once tasks. Bob's tiny to_zarr never starts in the fourth.

--control: Ada runs two."""

import os, sys, time
import dask
import numpy as np
from kit import CONTROL, Background, main, say, until
from kit.liveness import Cluster
WAIT = float(os.environ.get("WAIT", 65))

def scenario():
    import dask.array as da
    import tidegraph

    def train(i):
        time.sleep(3600)

    with Cluster() as cluster:
        cluster.worker("--slots", 4)
        cluster.await_workers(1)
        ada, bob = cluster.client("ada"), cluster.client("bob", default=True)
        kept = ada.map(tidegraph.at_most_once(train), range(2 if CONTROL else 3))
        until(lambda: len(ada.status().cluster.running) == len(kept), 60, "Ada's tasks")
        import tempfile
        with tempfile.TemporaryDirectory() as folder:
            call = Background(da.ones(10, chunks=5).to_zarr, folder + "/a.zarr")
            ended = call.wait(WAIT, lambda: cluster.summary("preemptions"))
        say(call)
        if not ended:
            return f"a slot is idle, and Bob's write of ten numbers: {call}"


main(scenario)
