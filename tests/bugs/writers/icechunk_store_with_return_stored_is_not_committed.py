"""``da.store(..., return_stored=True)`` to Icechunk gives the new values, but the commit has none.

Workers write to their own copies of the forked session, and nothing merges those into the script's.
In a serial run the session has the chunks. The control leaves ``return_stored`` out.
"""

import os

import dask
import dask.array as da
import icechunk
import zarr
from kit import CONTROL, HarnessError, say
from kit.writers import Cluster, main

WANTED = [1, 2, 3, 4]


def committed(path):
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(path))
    session = repository.writable_session("main")
    fork = session.fork()
    array = zarr.create_array(fork.store, name="v", shape=(4,), chunks=(2,), dtype="i8")
    stored = da.store(da.arange(1, 5, chunks=2), array, lock=False, return_stored=not CONTROL)
    say("read back:", None if CONTROL else stored.compute())
    session.merge(fork)
    session.commit("four values")
    return zarr.open_array(repository.readonly_session("main").store, path="v", mode="r")[
        :
    ].tolist()


def check(folder):
    icechunk.set_logs_filter("error")
    with dask.config.set(scheduler="sync"):
        if committed(os.path.join(folder, "serial")) != WANTED:
            raise HarnessError("the serial run is wrong too")
    with Cluster(folder) as cluster, cluster.client():
        found = committed(os.path.join(folder, "repository"))
    return found != WANTED and f"the commit has {found}, not {WANTED}"


main(check)
