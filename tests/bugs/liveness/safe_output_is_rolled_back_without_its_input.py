"""One death fails ``x = persist(x + noise)``, because the inputs of finished chunks have been let go.

``x`` is persisted, with two copies, and came from unseeded numbers. The next step adds an unseeded field to each row.
One of two workers is killed half way through a row. Its field is drawn again, so finished chunks are rolled back, but their inputs are gone.
--control: the client keeps its handle on the first ``x``.
"""

import collections
import os
import signal
import sys
import tempfile
import time

import dask
import dask.array as da
import numpy as np
from kit import CONTROL, main, say, until
from kit.liveness import Cluster

import tidegraph
from tidegraph.runtime.executor.files.recording import unrecorded

ROWS, N, SIZE = 8, 4, 10_000


def scenario():
    def draw(a):
        return np.random.default_rng().random(a.shape)

    def add(a, noise, folder, block_id=None):
        with unrecorded(), open(f"{folder}/steps", "a") as file:
            file.write(f"{os.getppid()} {block_id[0]}\n")
        time.sleep(0.5)
        return a + noise

    def victim(folder):
        """A worker that has begun the third chunk of a row of which no other has had any."""
        with open(f"{folder}/steps") as file:
            steps = [tuple(line.split()) for line in file]
        for (pid, row), count in collections.Counter(steps).items():
            if count == 3 == sum(step[1] == row for step in steps):
                return int(pid)

    with tempfile.TemporaryDirectory() as folder, Cluster() as cluster:
        open(f"{folder}/steps", "w").close()
        for _ in range(2):
            cluster.worker("--slots", "1")
        cluster.await_workers(2)
        ada = cluster.client("ada")
        x = ada.persist(da.zeros((ROWS, N, SIZE), chunks=(1, 1, SIZE)).map_blocks(draw, dtype=float))
        before, kept = ada.submit(x).result(30), x if CONTROL else None
        rows = [da.from_delayed(dask.delayed(draw)(np.zeros((1, 1, SIZE))), (1, 1, SIZE), float) for _ in range(ROWS)]
        noise = da.concatenate(rows)
        x = ada.persist(da.map_blocks(add, x, noise, folder, meta=x._meta), wait=False)
        until(lambda: victim(folder), 40, "some chunks")
        os.killpg(victim(folder), signal.SIGKILL)
        try:
            tidegraph.wait(x, timeout=60)
            change = ada.submit(x).result(60) - before
        except Exception as error:
            return f"one death: {type(error).__name__}: {str(error)[:300]}"
        finally:
            say(cluster.summary("retired outputs released", "tasks rolled back", "fingerprint mismatches")[-110:])
        if not np.allclose(change, change[:, :1]):
            return "wrong answer"


main(scenario)
