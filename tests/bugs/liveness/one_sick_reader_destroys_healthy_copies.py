"""One worker that cannot take in a value makes the scheduler destroy both healthy copies of it.

An unseeded future of 200 MB is on two healthy workers. A third has a limit on its address space
(``ulimit -v``, as SGE's h_vmem and Slurm's VSizeFactor set) that leaves it 150 MB, so its fetches fail
at its own end. A task that needs its GPU reads the future. The holders are blamed, their copies
are written off one after the other, and the future is lost for good.
--seeded: the value can be made again. It then is, again and again, and the call never ends.
--control: no limit.
"""

import os
import resource
import sys
import time

import numpy as np
from kit import CONTROL, Background, main, say
from kit.liveness import Cluster

SEED = 1 if "--seeded" in sys.argv else None


def scenario():
    def draw():
        return np.random.default_rng(SEED).random(200_000_000 // 8)

    def total(x):
        return float(x.sum())

    with Cluster() as cluster:
        for n in range(2):
            cluster.worker("--no-share-memory", "--machine", f"m{n}")
        cluster.await_workers(2)
        ada = cluster.client("ada")
        data = ada.submit(draw)
        before = ada.submit(total, data).result(60)
        sick = cluster.worker("--no-share-memory", "--machine", "gpu", "--resources", "GPU=1")
        cluster.await_workers(3)
        ada.submit(abs, 1, resources={"GPU": 1}).result(60)
        if not CONTROL:
            with open(f"/proc/{sick.pid}/statm") as file:
                most = int(file.read().split()[0]) * 4096 + 150_000_000
            resource.prlimit(sick.pid, resource.RLIMIT_AS, (most, most))
        reader = ada.submit(total, data, resources={"GPU": 1})
        call = Background(reader.result)
        stuck = not call.wait(65)
        say("the reader:", call)
        say(cluster.summary("copies written off", "values lost", "workers gone", "tasks recomputed"))
        reader.cancel()
        after = Background(lambda: ada.submit(total, data).result())
        after.wait(30)
        if after.value != before:
            return f"nobody died, and the future is gone: {after}"
        if stuck:
            return "the reader neither ran nor failed in 65 s"


main(scenario)
