"""A loop that persists two arrays at each step is replayed from its start, despite --checkpoint-dir.

``u = persist(f(u, v)); v = persist(g(u, v))`` runs for 100 steps, and then both workers are replaced.
--control: both are persisted in one call.
"""

import os
import signal
import sys
import tempfile
import time

import dask.array as da
from kit import CONTROL, main, say
from kit.liveness import Cluster
from tidegraph.runtime.executor.files.recording import unrecorded

STEPS = 100


def scenario():
    def step(a, b, k, log):
        time.sleep(0.03)
        with unrecorded(), open(log, "a") as file:
            file.write(f"{k}\n")
        return (a + b) / 2 + 1

    with tempfile.TemporaryDirectory() as folder, Cluster("--checkpoint-dir", f"{folder}/saved") as cluster:
        os.mkdir(f"{folder}/log")
        log = f"{folder}/log/steps"
        workers = [cluster.worker() for _ in range(2)]
        cluster.await_workers(2)
        ada = cluster.client("ada")
        u, v = da.zeros(20_000, chunks=10_000), da.ones(20_000, chunks=10_000)
        for k in range(STEPS):
            u = da.map_blocks(step, u, v, k, log, meta=u._meta)
            if not CONTROL:
                u = ada.persist(u)
            v = da.map_blocks(step, v, u, k, log, meta=u._meta)
            if CONTROL:
                u, v = ada.persist(u, v)
            else:
                v = ada.persist(v)
        before = ada.submit((u + v).sum()).result(60)
        time.sleep(3)
        say(cluster.summary("packs saved", "generations insured")[-60:])
        open(log, "w").close()
        for worker in workers:
            os.killpg(worker.pid, signal.SIGKILL)
        for _ in range(2):
            cluster.worker()
        assert ada.submit((u + v).sum()).result(90) == before
        with open(log) as file:
            repeated = set(map(int, file))
        say(f"{len(repeated)} of {STEPS} steps were repeated")
        if len(repeated) > STEPS // 2:
            return f"the loop was replayed from step {min(repeated)}"


main(scenario)
