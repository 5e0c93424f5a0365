"""``to_zarr`` into a forked Icechunk session returns, and the commit succeeds with none of its chunks.

Writing to the session itself is refused, with advice to use ``Session.fork()``. Whoever follows it
gets this. With --control it writes with ``to_icechunk``. Needs icechunk.
"""

import tempfile

import dask
import dask.array as da
import icechunk
import xarray as xr
from kit import CONTROL, main_with_exit_hooks
from icechunk.xarray import to_icechunk

from tidegraph import Client


def values_committed(path):
    data = xr.Dataset({"a": ("x", da.arange(100.0, chunks=10) + 1)})
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(path))
    session = repository.writable_session("main")
    if CONTROL:
        to_icechunk(data, session)
    else:
        fork = session.fork()
        data.to_zarr(fork.store, consolidated=False)
        session.merge(fork)
    session.commit("the night's results")
    store = repository.readonly_session("main").store
    return int(xr.open_zarr(store, consolidated=False, chunks=None).a.count())


def check():
    icechunk.set_logs_filter("error")
    with tempfile.TemporaryDirectory() as top:
        with dask.config.set(scheduler="sync"):
            serial = values_committed(f"{top}/serial")
        with Client(n_workers=2, dashboard_address=None):
            try:
                got = values_committed(f"{top}/cluster")
            except Exception as error:
                if CONTROL:
                    raise
                print("it was refused, which is allowed:", error)
                return []
    return [] if got == serial else [f"the commit has {got} values, serially {serial}"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
