"""A moment of fullness takes second copies away for good, so one death much later loses unseeded data.

Two workers of 1 GB, with small spill disks. Ada persists 80 MB of random numbers. Bob fills the workers
for a few seconds, and frees it all. 15 s later, one worker is killed.
--control: Bob does nothing."""

import os, sys, time
import dask
import numpy as np
from kit import CONTROL, Background, main, say
from kit.liveness import Cluster
WAIT = float(os.environ.get("WAIT", 65))

def scenario():
    def draw(i):
        return np.random.default_rng().random(10_000_000 // 8)

    def make(i):
        return np.full(50_000_000 // 8, i, "f8")

    def total(parts):
        return dask.delayed(lambda *x: sum(float(a.sum()) for a in x))(*parts)

    with Cluster() as cluster:
        workers = [cluster.worker(disk="10m") for _ in range(2)]
        cluster.await_workers(2)
        ada, bob = cluster.client("ada"), cluster.client("bob")
        held = ada.persist(*[dask.delayed(draw)(i) for i in range(8)])
        before = ada.compute(total(held), sync=True)
        say(cluster.summary("backups ordered"))
        if not CONTROL:
            bulk = bob.persist(*[dask.delayed(make)(i) for i in range(24)])
            time.sleep(4)
            say(cluster.summary("backups ordered"))
            bob.close()
        time.sleep(15)
        say(cluster.summary("backups ordered"))
        os.killpg(workers[0].pid, 9)
        time.sleep(2)
        call = Background(ada.compute, total(held), sync=True)
        call.wait(WAIT)
        say(call)
        if call.value != before:
            return f"one death on a nearly empty cluster: {call}"


main(scenario)
