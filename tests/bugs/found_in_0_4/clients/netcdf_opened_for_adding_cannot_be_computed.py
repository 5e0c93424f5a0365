"""A netCDF file that is opened with mode="a" or "r+" and chunks cannot be computed at all.

That is how a variable is derived and added to its own file. It raises "cannot pickle
'_thread.lock' object".
Promise: P1, and from-dask.md's "most scripts need one change". The error is loud, but needless.
Cause: xarray does not know the scheduler, so get_write_lock gives the store a threading.Lock, which
every load then holds. Tidegraph replaces only the stores of a graph, not its loads.
Rule: send such a load with a lock that can travel, or say to open the file for reading.
Control: mode="r".
"""

import kit

SCRIPT = """
import dask, numpy as np, xarray as xr
if client is None:
    dask.config.set(scheduler="sync")
for mode in "a", "r+":
    xr.Dataset({"tas": ("time", np.arange(8.0))}).to_netcdf("tas.nc")
    with xr.open_dataset("tas.nc", mode="r" if CONTROL else mode, chunks={"time": 2}) as data:
        say(mode, lambda: float(data.tas.mean()))
"""

try:
    kit.compare({}, SCRIPT)
except SystemExit as end:
    print("BUG" if end.code == 1 else "")
    raise
