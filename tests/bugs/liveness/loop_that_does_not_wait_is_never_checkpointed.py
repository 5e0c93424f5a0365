"""A loop of ``persist(..., wait=False)`` is neither backed up nor saved until its last step, despite --checkpoint-dir.

Both workers are replaced once step 30 of 60 is complete, and the loop is replayed from its start.
--control: each persist waits.
"""

import os
import signal
import sys
import tempfile
import time

import dask.array as da
from kit import CONTROL, Background, main, say, until
from kit.liveness import Cluster
from tidegraph.runtime.executor.files.recording import unrecorded

STEPS, KILL_AT = 60, 30


def scenario():
    def step(a, k, log):
        time.sleep(0.03)
        with unrecorded(), open(log, "a") as file:
            file.write(f"{k}\n")
        return a + 1

    with tempfile.TemporaryDirectory() as folder, Cluster("--checkpoint-dir", f"{folder}/saved") as cluster:
        os.mkdir(f"{folder}/log")
        open(log := f"{folder}/log/steps", "w").close()
        workers = [cluster.worker() for _ in range(2)]
        cluster.await_workers(2)
        ada = cluster.client("ada")

        def steps():
            with open(log) as file:
                return list(map(int, file))

        def loop():
            u = da.zeros(160_000, chunks=10_000)
            for k in range(STEPS):
                u = ada.persist(da.map_blocks(step, u, k, log, meta=u._meta), wait=CONTROL)
            return ada.submit(u.mean()).result(120)

        running = Background(loop)
        until(lambda: steps().count(KILL_AT) >= 16, 60, "most of the loop")
        say(cluster.summary("packs saved", "generations insured").rpartition("]")[2])
        for worker in workers:
            os.killpg(worker.pid, signal.SIGKILL)
        open(log, "w").close()
        for _ in range(2):
            cluster.worker()
        running.wait(120)
        assert running.value == STEPS, running
        say("the loop went on from step", first := min(steps()))
        if first < KILL_AT // 2:
            return f"the loop was replayed from step {first}"


main(scenario)
