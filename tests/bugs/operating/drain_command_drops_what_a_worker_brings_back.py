"""The holder of a random array is paused for over a lease. While it is bringing the chunks back, it
is given to ``tidegraph drain``. It exits 0 without the rest, though another worker is idle and
there is a ``--checkpoint-dir`` (B8).

In the control it gets SIGTERM instead.
"""

import os
import signal
import tempfile

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, HarnessError, main, say, send, until, within
from kit.liveness import Cluster

CHUNKS, CELLS = 60, 500_000


def draw(block):
    return block + int.from_bytes(os.urandom(4))


def check():
    with tempfile.TemporaryDirectory() as storage, Cluster("--checkpoint-dir", storage) as cluster:
        holder = cluster.worker("--drain-grace", "120", memory="400MB")
        cluster.await_workers(1)
        cluster.client("ada", default=True)
        zeros = da.zeros(CHUNKS * CELLS, chunks=CELLS, dtype="i8")
        draws = zeros.map_blocks(draw, meta=np.empty(0, "i8")).persist()

        def read():
            return draws[::CELLS].compute().tolist()

        def count(name):
            return cluster.status().counters.get(name, 0)

        first = read()
        send(holder, signal.SIGSTOP)
        cluster.worker()
        until(lambda: count("workers gone") and count("workers joined") == 2, 60, "the lease")
        send(holder, signal.SIGCONT)
        cluster.await_workers(2)
        if CONTROL:
            holder.terminate()
        else:
            newest = max(w.worker for w in cluster.status().workers)
            cluster.cli("drain", newest, "--drain-grace", "120")
        say("it exits with", holder.wait(130))
        say(count("values restored"), "restored of", count("values lost"))
        if count("values lost") < CHUNKS:
            raise HarnessError("the chunks had other copies")
        if (found := within(PROMISE, read)) != first:
            return f"the array gives {found!r}"


main(check)
