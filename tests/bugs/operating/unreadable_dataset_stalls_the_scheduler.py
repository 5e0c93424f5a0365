"""A dataset of many chunks whose checkpoint cannot be read stops the scheduler for everyone (B4).

Nobody reads it. After two leases, each failed try at a chunk has the scheduler search the list of
all the dataset's chunks, and each is tried at every tick, for ever. With 30,000 chunks a tick
takes many seconds, so other users' submissions are refused.

Small calls should go on being answered. In the control the data is persisted but not published.
"""

import time

import dask.array as da
from kit import CONTROL, HarnessError, main, within
from kit.operating import Cluster

from tidegraph import Client


def check():
    with Cluster() as cluster:
        storage = cluster.folder / "shared" / "checkpoints"
        cluster.start_scheduler("--checkpoint-dir", storage)
        (old,) = cluster.start_workers(1, "--drain-grace", "25")
        client = Client(cluster.file, progress=False)
        field = da.arange(300_000, chunks=10).persist()
        if not CONTROL:
            client.publish_dataset(field=field)
        old.terminate()
        old.wait(60)
        if not (packs := [x for x in storage.glob("tidegraph-*/[0-9]*/*") if x.is_file()]):
            raise HarnessError("the drain saved nothing")
        for pack in packs:
            pack.unlink()
        cluster.start_workers(1)
        began, failures = time.monotonic(), 0
        while failures or time.monotonic() < began + 45:
            answer = within(5, lambda: client.submit(abs, -1).result())
            failures = failures + 1 if answer != 1 else 0
            if failures == 3:
                return f"three small calls in a row failed, the last with {answer!r}"
            time.sleep(1)


main(check)
