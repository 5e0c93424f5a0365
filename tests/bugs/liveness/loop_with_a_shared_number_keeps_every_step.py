"""A loop of ``persist(wait=False)`` keeps every step while one chunk is slow, if its chunks share a value.

An array of 20 MB goes through 30 steps. --control: no value is shared.
"""

import os
import sys
import time

import dask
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
            x = x.map_blocks(step, k == 0, meta=x._meta)
            if not CONTROL:
                x = x * da.from_delayed(dask.delayed(float)(1), (), float)  # one number, which all chunks read
            x = ada.persist(x, wait=False)
        call, peak = Background(lambda: ada.submit(x.sum()).result(60)), 0
        while True:
            peak = max(peak, sum(w.memory + w.spilled for w in cluster.status().workers))
            if call.wait(0.3):
                break
        say(call, f"; the workers held up to {peak // 10**6} MB, with their processes")
        if peak > 900e6:
            return "earlier steps were not freed"


main(scenario)
