"""Futures that a graph has waited for are silently loaded again from what that graph has overwritten.

Calls load an array's chunks, and a graph of their futures writes them back in reverse order. The
graph starts only once every call has finished, so this is sound. Then the workers are lost. A value
whose reader had not yet been assigned is not sealed, and is made again from the new chunks.
An error is fine, and may come by luck, so there are several tries. ``--control`` kills nobody.
"""

import os
import time

import dask.array as da
import numpy as np
import zarr
from kit import CONTROL, until
from kit.writers import Cluster, main

from tidegraph import ClusterError, TaskError

CHUNKS, SIZE, TRIES = 100, 10_000, 4


def load(number, path):
    return zarr.open_array(path, mode="r").blocks[number]


def slowly(chunk):
    time.sleep(0.05)
    return chunk


def count_wrong(cluster, client, path):
    before = np.arange(1.0, CHUNKS + 1).repeat(SIZE)
    array = zarr.create_array(path, data=before, chunks=(SIZE,))
    loads = client.map(load, range(CHUNKS), path=path)
    backwards = da.concatenate([da.from_delayed(x, (SIZE,), float) for x in loads[::-1]])
    job = client.submit(backwards.map_blocks(slowly, dtype=float).store(array, compute=False))
    until(lambda: (array[::SIZE] != before[::SIZE]).any(), what="a chunk to be written")
    if not CONTROL:
        cluster.kill(cluster.workers[0])
        cluster.add_worker()
    try:
        job.result(timeout=90)
    except (TaskError, ClusterError):
        return 0
    return int((array[::SIZE] != before[::-SIZE]).sum())


def check(folder):
    with Cluster(folder, workers=1) as cluster, cluster.client() as client:
        for number in range(TRIES):
            if wrong := count_wrong(cluster, client, os.path.join(folder, f"{number}.zarr")):
                return f"try {number}: the job succeeded, but {wrong} of {CHUNKS} chunks are wrong"
    return None


main(check)
