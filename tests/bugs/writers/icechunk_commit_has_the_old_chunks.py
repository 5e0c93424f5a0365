"""`store_dask` to two Icechunk arrays returns, and the commit holds one array's OLD values.

Array `a` has been written before in this forked session, so the client makes its stores. `b` has not, so
workers make those, each with a copy of the session that still has `a`'s old chunks. Merging the copies
puts the old chunks back over the new. No fault is needed. The control leaves out the earlier write.
"""

import sys

import dask
import dask.array as da
import icechunk
import numpy as np
import kit
from kit.writers import Cluster, main
import zarr
from icechunk.dask import store_dask

VALUES = np.arange(1.0, 41.0)


def write(path):
    repo = icechunk.Repository.create(icechunk.local_filesystem_storage(path))
    group = zarr.group((session := repo.writable_session("main")).store)
    for name in "ab":
        group.create_array(name, shape=40, chunks=10, dtype="f8")
    session.commit("layout")
    fork = (session := repo.writable_session("main")).fork()
    a, b = (zarr.open_array(fork.store, path=name) for name in "ab")
    if not kit.CONTROL:
        store_dask(sources=[da.full(40, -1.0, chunks=10)], targets=[a])  # or: a[:] = -1
    x = da.from_array(VALUES, chunks=10)
    session.merge(store_dask(sources=[x, x * 2], targets=[a, b]))
    session.commit("data")
    return zarr.open_array(repo.readonly_session("main").store, path="a", mode="r")[:]


def check(folder):
    icechunk.set_logs_filter("error")
    with dask.config.set(scheduler="synchronous"):
        if not np.array_equal(write(f"{folder}/serial"), VALUES):
            raise kit.HarnessError("the serial run is wrong")
    with Cluster(folder, 2) as cluster, cluster.client():
        if not np.array_equal(found := write(f"{folder}/cluster-repo"), VALUES):
            return f"the commit has {found[:3].tolist()}..., and a serial run's has [1, 2, 3]..."


main(check)
