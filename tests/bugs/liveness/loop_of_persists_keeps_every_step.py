"""A loop of ``persist(wait=False)`` keeps every step, twice over, for as long as one chunk is slow. No fault.

An array of 20 MB goes through 30 steps. One of its ten chunks takes 12 s in the first step.
--control: no chunk is slow.
"""

import os
import sys
import time

import dask.array as da
from kit import CONTROL, Background, main, say
from kit.liveness import Cluster


def scenario():
    def step(block, slow, block_id=None):
        time.sleep(12 * (slow and block_id == (0,)))
        return block + 1

    with Cluster() as cluster:
        for _ in range(2):
            cluster.worker("--slots", "2")
        cluster.await_workers(2)
        ada = cluster.client("ada")
        x = ada.persist(da.zeros(2_500_000, chunks=250_000) + 0)
        for k in range(30):
            x = ada.persist(x.map_blocks(step, k == 0 and not CONTROL, meta=x._meta), wait=False)
        call, peak = Background(lambda: ada.submit(x.sum()).result(60)), 0
        while True:
            peak = max(peak, sum(w.memory + w.spilled for w in cluster.status().workers))
            if call.wait(0.3):
                break
        say(call, f"; the workers held up to {peak // 10**6} MB, with their processes")
        if peak > 900e6:
            return "earlier steps were not freed"


main(scenario)
