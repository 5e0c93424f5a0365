"""A drain saves a random array, and its checkpoint is then purged. Even after a read has failed,
publishing it is confirmed, and replaces a sound dataset of that name (B8).

In the control nothing is purged.
"""

import os

import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, HarnessError, main, say, within
from kit.operating import Cluster

from tidegraph import Client


def draw(block):
    return block + int.from_bytes(os.urandom(4))


def check():
    with Cluster() as cluster:
        storage = cluster.folder / "shared" / "checkpoints"
        cluster.start_scheduler("--checkpoint-dir", storage, "--lease", "6")
        (old,) = cluster.start_workers(1, "--drain-grace", "8")
        with Client(cluster.file, progress=False) as client:
            zeros = da.zeros(100_000, chunks=50_000, dtype="i8")
            draws = zeros.map_blocks(draw, meta=np.empty(0, "i8")).persist()
            old.terminate()
            old.wait(60)
            if not (packs := list(storage.rglob("*.pack"))):
                raise HarnessError("the drain saved nothing")
            for pack in () if CONTROL else packs:
                pack.unlink()
            cluster.start_workers(1)
            client.publish_dataset(latest=(zeros + 1).persist())
            say(f"a read gives {within(PROMISE, draws.compute)!r:.150}")
            refusal = within(PROMISE, lambda: client.publish_dataset(latest=draws, override=True))
            found = within(PROMISE, lambda: client.get_dataset("latest").compute()[0])
        say(f"publishing gives {refusal!r}, and reading {found!r:.150}")
        if isinstance(refusal, TimeoutError):
            return "publishing hangs"
        if isinstance(found, Exception):
            return "a sound dataset was replaced with one that could not be read"


main(check)
