"""The holder of a random array is paused for over a lease. While it is bringing the chunks back, the
scheduler is killed, and the worker gets SIGTERM. It saves only those that were already taken back,
though there is a ``--checkpoint-dir`` (B8).

With ``--no-storage`` the scheduler stays up, and another worker must take them all over.
In the control all are taken back first.
"""

import os
import signal
import sys

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, HarnessError, main, say, send, until, within
from kit.operating import Cluster

from tidegraph import Client

CHUNKS, CELLS = 60, 500_000
HAS_STORAGE = "--no-storage" not in sys.argv


def draw(block):
    return block + int.from_bytes(os.urandom(4))


def check():
    with Cluster() as cluster:
        cluster.options += ["--checkpoint-dir", cluster.folder / "checkpoints"] * HAS_STORAGE
        cluster.start_scheduler()
        (holder,) = cluster.start_workers(1, "--drain-grace", "15", "--memory-limit", "400MB")
        with Client(cluster.file, progress=False) as client:
            zeros = da.zeros(CHUNKS * CELLS, chunks=CELLS, dtype="i8")
            draws = zeros.map_blocks(draw, meta=np.empty(0, "i8")).persist()

            def read():
                return draws[::CELLS].compute().tolist()

            def count(name):
                return client.status().cluster.counters.get(name, 0)

            first = read()
            send(holder, signal.SIGSTOP)
            cluster.start_workers(1)
            until(lambda: count("values lost") >= CHUNKS, 60, "the lease to end")
            send(holder, signal.SIGCONT)
            until(lambda: count("values restored") >= (CHUNKS if CONTROL else 1), 60, "its offers")
            if count("values restored") >= CHUNKS and not CONTROL:
                raise HarnessError("all were taken back at once")
            if HAS_STORAGE:
                cluster.stop_scheduler(signal.SIGKILL)
                holder.terminate()
            else:
                newest = max(w.worker for w in client.status().cluster.workers)
                cluster.cli("drain", newest, "--drain-grace", "120")
            say("it exits with", holder.wait(PROMISE))
            if HAS_STORAGE:
                cluster.start_scheduler()
            if (found := within(PROMISE, read)) != first:
                return f"the array gives {found!r}"


main(check)
