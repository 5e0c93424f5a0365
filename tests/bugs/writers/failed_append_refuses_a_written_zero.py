"""After a failed lazy append whose coordinate has a 0, not even the old steps can be read.

That coordinate was written whole, but each of its values is judged by itself, and 0 is its fill
value. The control's coordinate has no 0.
"""

import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, HarnessError, within
from kit.writers import Cluster, main


def bad_file(_):
    raise OSError("a bad file")


def check(folder):
    store, leads = f"{folder}/store", np.arange(-3, 1) + 10 * CONTROL
    with Cluster(folder, 1) as cluster, cluster.client():
        xr.Dataset({"v": ("lead", [1.0, 2.0])}, {"lead": leads[:2]}).to_zarr(store)
        failing = da.ones(2).map_blocks(bad_file, meta=np.ones(0))
        more = xr.Dataset({"v": ("lead", failing)}, {"lead": leads[2:]})
        error = within(60, more.to_zarr(store, append_dim="lead", compute=False).compute)
        if "a bad file" not in str(error):
            raise HarnessError(error)
        old = within(60, lambda: xr.open_zarr(store).v[:2].values.tolist())
        return old != [1, 2] and f"the old steps give {old!r}"


main(check)
