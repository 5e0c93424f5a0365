"""Carol trains on one of two GPUs. Ada waits for both. Bob's abs(-1) then never gets the free GPU.

--control: Ada submits nothing."""

import os, sys, time
import dask
import numpy as np
from kit import CONTROL, Background, main, say
from kit.liveness import Cluster
WAIT = float(os.environ.get("WAIT", 65))

def scenario():
    with Cluster() as cluster:
        cluster.worker("--slots", 4, "--resources", "GPU=2")
        cluster.await_workers(1)
        carol, ada, bob = map(cluster.client, ("carol", "ada", "bob"))
        kept = [carol.submit(time.sleep, 3600, resources={"GPU": 1})]
        time.sleep(2)
        if not CONTROL:
            kept.append(ada.submit(abs, -2, resources={"GPU": 2}))
        time.sleep(12)
        call = Background(bob.submit(abs, -1, resources={"GPU": 1}).result)
        call.wait(WAIT, lambda: cluster.summary("preemptions"))
        say(call)
        if call.value != 1:
            return f"one GPU and three slots are idle, and Bob's abs(-1): {call}"


main(scenario)
