"""After its checkpoint is purged, a reader of part of a repeatable dataset hangs (B4, R11).

Its chunks are cut from one loaded record, which also notes when it was loaded. The one chunk that
is wanted is made again, and comes out the same. But since the record differs, it is lent to nobody
until every chunk exists, and the others wait for their packs for as long as nobody asks for them.

The chunk should be read. In the control the whole dataset is read.
"""

import time

import dask
import dask.array as da
import numpy as np
from kit import CONTROL, PROMISE, HarnessError, main, within
from kit.operating import Cluster

from tidegraph import Client

SIZE = 100_000


def load():
    return {"data": np.arange(SIZE), "loaded": 0 if CONTROL else time.time()}


def part(record, number):
    return record["data"] + number


def check():
    with Cluster() as cluster:
        storage = cluster.folder / "shared" / "checkpoints"
        cluster.start_scheduler("--checkpoint-dir", storage, "--lease", "6")
        (old,) = cluster.start_workers(1, "--drain-grace", "8")
        with Client(cluster.file, progress=False) as client:
            record = dask.delayed(load)()
            parts = [da.from_delayed(dask.delayed(part)(record, n), (SIZE,), int) for n in range(4)]
            client.publish_dataset(field=da.concatenate(parts).persist())
            total = client.get_dataset("field")[: None if CONTROL else SIZE].sum()
            right = total.compute()
            old.terminate()
            old.wait(60)
            if not (packs := [x for x in storage.glob("tidegraph-*/[0-9]*/*") if x.is_file()]):
                raise HarnessError("the drain saved nothing")
            for pack in packs:
                pack.unlink()
            cluster.start_workers(1)
            found = within(PROMISE, total.compute)
        if isinstance(found, Exception) or found != right:
            return f"the dataset gave {found!r}, and not {right}"


main(check)
