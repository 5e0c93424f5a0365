"""Writes to a Zarr array behind a ``CacheStore`` miss the client's cache, and later updates undo them.

Three updates in place each add 1. Each returns, and the store on disk ends with only one of them.
With --control the store has no cache.
"""

import tempfile

import dask
import dask.array as da
import zarr
from zarr.experimental.cache_store import CacheStore
from kit import CONTROL, main_with_exit_hooks

from tidegraph import Client


def three_updates(path):
    store = zarr.storage.LocalStore(path)
    if not CONTROL:
        store = CacheStore(store, cache_store=zarr.storage.MemoryStore())
    array = zarr.create_array(store, shape=(20,), chunks=(10,), dtype="f8")
    array[:] = 10
    for _ in range(3):
        da.store(da.from_zarr(array) + 1, array)
    return {"read back": set(array[:].tolist()), "on disk": set(zarr.open(path)[:].tolist())}


def check():
    with tempfile.TemporaryDirectory() as top:
        with dask.config.set(scheduler="sync"):
            serial = three_updates(f"{top}/serial")
        with Client(n_workers=1, dashboard_address=None):
            got = three_updates(f"{top}/cluster")
    return [] if got == serial else [f"{got}, serially {serial}"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
