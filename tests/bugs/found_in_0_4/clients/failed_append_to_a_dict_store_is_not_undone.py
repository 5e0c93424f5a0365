"""A failed append to a Zarr store that is a dict leaves the longer arrays, which read as NaN.

With a MemoryStore or a folder, the lengths are restored.
Promise: P43. A failed append restores the lengths, or reading the unfilled part raises.
Cause: file_savers._to_zarr returns early for a dict, before zarr_appends.watching.
Rule: watch that append too.
Control: the store is a MemoryStore.
"""

import sys

import kit

SCRIPT = """
import dask.array as da, numpy as np, xarray as xr, zarr

def unreadable(block):
    raise ValueError("a bad input")

def days(values, first):
    return xr.Dataset({"tas": ("day", values)}, {"day": [first, first + 1]})

store = zarr.storage.MemoryStore() if CONTROL else {}
days(da.ones(2), 0).to_zarr(store)
try:
    days(da.ones(2).map_blocks(unreadable, meta=np.empty(0)), 2).to_zarr(store, append_dim="day")
except ValueError:
    say("tas", lambda: xr.open_zarr(store).tas.values.tolist())
"""

came = kit.shown({}, SCRIPT, "cluster").get("tas", "")
is_right = came == "[1.0, 1.0]" or "Unfilled" in came
print(came, "\nBUG" if "nan" in came else "\nok" if is_right else "\ncould not tell")
sys.exit(0 if is_right else 1 if "nan" in came else 2)
