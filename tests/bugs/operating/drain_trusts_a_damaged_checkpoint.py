"""A drain relies on an old checkpoint without reading it, and drops the sound copies (O3, B8, A3).

One drain saves a dataset, and the next workers restore it. A bit of its pack then goes bad, while
both workers have sound copies. Their own drain checks only the pack's index, and saves nothing.

The dataset should be read unchanged. It is in the control, where the pack is deleted instead.
"""

import os
import time

import dask
from kit import CONTROL, HarnessError, main, within
from kit.operating import Cluster

from tidegraph import Client


def drain(workers):
    for worker in workers:
        worker.terminate()
    for worker in workers:
        worker.wait(60)


def check():
    with Cluster() as cluster:
        storage = cluster.folder / "checkpoints"
        cluster.start_scheduler("--checkpoint-dir", storage, "--lease", "5")
        workers = cluster.start_workers(2, "--drain-grace", "6")
        with Client(cluster.file, progress=False) as client:

            def read():
                return within(60, lambda: client.get_dataset("readings").compute())

            client.publish_dataset(readings=dask.delayed(os.urandom)(1 << 20).persist())
            right = read()
            drain(workers)
            workers = cluster.start_workers(2, "--drain-grace", "6")
            if read() != right:
                raise HarnessError("the first drain lost it")
            time.sleep(3)
            for pack in list(storage.rglob("*.pack")):
                data = bytearray(pack.read_bytes())
                data[1000] ^= 1
                pack.unlink() if CONTROL else pack.write_bytes(data)
            drain(workers)
            cluster.start_workers(2)
            if (found := read()) != right:
                return f"the dataset gave {found!r:.300}"


main(check)
