"""After open_mfdataset(parallel=True), a file that is replaced is read as the new one, silently.

The script converts a file to Celsius, renames that over the original, and goes on with the data
set that it has open. 280 K becomes -266.3 where a serial run gives 6.85.
Promises: P46, P1.
Cause: sources._reduce keeps a file as opened only if the client's own process holds its handle.
One that a task opened comes back as a path, and so does one that was pickled earlier by scatter.
Each carries the file's inode, size and time as its id (process_ids.with_version), but nobody
compares those on opening it.
Rule: a manager that meets another version than its id names raises, or the client opens the file
as the result arrives.
Control: parallel=False, and no scatter.
"""

import kit

SCRIPT = """
import os, dask, numpy as np, xarray as xr
if client is None:
    dask.config.set(scheduler="sync")

def make():
    for year in 2000, 2001:
        xr.Dataset({"tas": ("year", [280.0])}, {"year": [year]}).to_netcdf("new.nc")
        os.replace("new.nc", f"{year}.nc")

def convert_first_year(kelvin):
    (kelvin.sel(year=[2000]) - 273.15).to_netcdf("new.nc")
    os.replace("new.nc", "2000.nc")

def celsius(kelvin):
    return (kelvin.tas - 273.15).round(2).values.tolist()

make()
with xr.open_mfdataset(["2000.nc", "2001.nc"], parallel=not CONTROL) as kelvin:
    convert_first_year(kelvin)
    say("open_mfdataset", celsius, kelvin)

make()
with xr.open_dataset("2000.nc", cache=False) as kelvin:
    given = kelvin if CONTROL or client is None else client.scatter(kelvin)
    convert_first_year(kelvin)
    show("scatter", celsius, given)
"""

try:
    kit.compare({}, SCRIPT, allowed=lambda came: came.startswith("raised") and ".nc" in came)
except SystemExit as end:
    print("BUG" if end.code == 1 else "")
    raise
