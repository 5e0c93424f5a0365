"""A loop of tiny persists writes an unrelated persisted array to checkpoint storage, again and again, and fills it.

Storage has 64 MB (a tmpfs in a mount namespace of this script's own). The array has 96 MB, and each step of the loop 16 kB.
--control: the array is dropped before the loop.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

if "--inside" not in sys.argv:
    flags = "-m" if os.geteuid() == 0 else "-Urm"
    os.execvp("unshare", ["unshare", flags, sys.executable, *sys.argv, "--inside"])
import dask.array as da
from kit import CONTROL, main, say
from kit.liveness import Cluster
from tidegraph.runtime.executor.files.recording import unrecorded

STEPS = 60


def scenario(folder):
    def step(a, k, log):
        time.sleep(0.1)
        with unrecorded(), open(log, "a") as file:
            file.write(f"{k}\n")
        return a + 1

    with Cluster("--checkpoint-dir", f"{folder}/saved") as cluster:
        log = f"{folder}/steps"
        workers = [cluster.worker() for _ in range(2)]
        cluster.await_workers(2)
        ada = cluster.client("ada")
        big = ada.persist(da.random.default_rng(0).random(12_000_000, chunks=1_000_000))
        for _ in range(2):
            big = ada.persist(big + 1)
        if CONTROL:
            del big
        u = da.zeros(2000, chunks=1000)
        for k in range(STEPS):
            u = ada.persist(u.map_blocks(step, k, log, meta=u._meta))
        time.sleep(2)
        used = shutil.disk_usage(f"{folder}/saved").used >> 20
        say(f"{used} MB used", cluster.summary("packs saved", "packs not saved").rpartition("]")[2])
        failed = cluster.status().counters.get("packs not saved", 0)
        open(log, "w").close()
        for worker in workers:
            os.killpg(worker.pid, signal.SIGKILL)
        for _ in range(2):
            cluster.worker()
        assert ada.submit(u.mean()).result(90) == STEPS
        with open(log) as file:
            say(repeated := len(set(file)), "steps were repeated")
        if failed > 5:
            return "the other array is written again and again, until the storage is full"


def on_small_storage():
    with tempfile.TemporaryDirectory() as folder:
        os.mkdir(saved := f"{folder}/saved")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", saved], check=True)
        try:
            return scenario(folder)
        finally:
            subprocess.run(["umount", "-l", saved])


main(on_small_storage)
