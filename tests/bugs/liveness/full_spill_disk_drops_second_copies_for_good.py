"""One worker's spill disk is full for a few seconds, and one death long after loses persisted data.

Three workers of 400 MB, each with 1.5 GB for spilling. Ada persists 600 MB of unseeded numbers, which
is on two workers each. Some other program fills one worker's disk, while Bob persists a little.
Then the disk is emptied again, and Bob leaves. The full worker gave up its second copies, and they
are never made again, although every disk is nearly empty. 20 s later *another* worker is killed.
--control: the disk is not filled.
"""

import os
import sys
import time

import dask
import numpy as np
from kit import CONTROL, Background, main, say
from kit.liveness import Cluster

CALM = float(os.environ.get("CALM", 20))


def scenario():
    def draw(i):
        return np.random.default_rng().random(10_000_000 // 8)

    def make(i):
        return np.full(10_000_000 // 8, i, "f8")

    def totals(parts):
        return [dask.delayed(lambda a: float(a.sum()))(x) for x in parts]

    with Cluster() as cluster:
        workers = [cluster.worker("--no-share-memory", memory="400MB", disk="1500m") for _ in range(3)]
        cluster.await_workers(3)
        ada, bob = cluster.client("ada"), cluster.client("bob")
        held = ada.persist(*[dask.delayed(draw)(i) for i in range(60)])
        before = ada.compute(totals(held), sync=True)
        say("persisted:", cluster.summary("backups ordered"))
        arguments = workers[0].args
        junk = f"/proc/{workers[0].pid}/root{arguments[arguments.index('--spill-dir') + 1]}/junk"
        if not CONTROL:
            os.system(f"cat /dev/zero > {junk} 2>/dev/null")
        bulk = Background(bob.persist, *[dask.delayed(make)(i) for i in range(30)])
        time.sleep(8)
        say("during:   ", cluster.summary("backups ordered"))
        if not CONTROL:
            os.remove(junk)
        bulk.wait(30)
        bob.close()
        time.sleep(CALM)
        say("mended:   ", cluster.summary("backups ordered"))
        # Whichever of the others is killed, a part of the data was only there.
        os.killpg(workers[int(os.environ.get("VICTIM", 2))].pid, 9)
        time.sleep(2)
        call = Background(ada.compute, totals(held), sync=True)
        call.wait(65)
        if call.value != before:
            return f"one death, with every disk nearly empty: {call}"


main(scenario)
