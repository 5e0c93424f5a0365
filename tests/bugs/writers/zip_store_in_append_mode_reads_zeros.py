"""A ``ZipStore`` in mode ``a`` that is sent before its first write reads as zeros, and is damaged.

The analyst opens an archive to add to it, starts calls that read one of its arrays, and stores the
results in a new array as they come. The store was sent as its path and mode, so each executor opens
the archive to append. By then the client has written over its list of files, so a task finds none
and reads fill values. Its copy later writes an empty list into the middle of the client's data.
No fault is needed. ``--control`` makes the new array before it starts the calls.
"""

import os
import time
import zipfile

import dask.array as da
import numpy as np
import zarr
from kit import CONTROL
from kit.writers import Cluster, main
from zarr.storage import ZipStore

DATA = np.arange(4000.0)


def total(array, index):
    time.sleep(0.2)
    return array[index * 100 : index * 100 + 100].sum()


def slowly(block):
    time.sleep(0.05)
    return block


def opened(path):
    with ZipStore(path, mode="w") as store:
        zarr.open_group(store, mode="w").create_array("raw", data=DATA, chunks=(100,))
    return (store := ZipStore(path, mode="a")), zarr.open_group(store, mode="a")


def by_futures(client, path):
    store, group = opened(path)
    sums = group.create_array("sums", shape=(8,), dtype="f8", chunks=(1,)) if CONTROL else None
    futures = client.map(total, [group["raw"]] * 8, range(8))
    if sums is None:
        sums = group.create_array("sums", shape=(8,), dtype="f8", chunks=(1,))
    for index, future in enumerate(futures):
        sums[index] = future.result()
    found = sums[:]
    store.close()
    if not np.array_equal(found, DATA[:800].reshape(8, 100).sum(1)):
        yield f"the calls' sums are {found}"


def by_job(client, path):
    store, group = opened(path)
    raw = da.from_zarr(group["raw"])
    job = client.submit(raw.map_blocks(slowly, meta=raw._meta).sum())
    if CONTROL:
        job.result()
    group.create_array("other", data=np.arange(100_000.0))
    found = job.result()
    store.close()
    if found != DATA.sum():
        yield f"the job's sum is {found} and not {DATA.sum()}"
    del job
    time.sleep(2)
    da.ones(100, chunks=5).sum().compute()
    if damaged := zipfile.ZipFile(path).testzip():
        yield f"the closed archive's member {damaged} is damaged"


def check(folder):
    with Cluster(folder, slots=2) as cluster, cluster.client() as client:
        wrong = list(by_futures(client, os.path.join(folder, "a.zip")))
        wrong += by_job(client, os.path.join(folder, "b.zip"))
    return "; ".join(wrong)


main(check)
