"""What an append under af1c33f2 left unfilled is read as fill values after the upgrade (B1).

That release kept an append's record in the folder of one array, the last by name. A reader now
looks only in its own array's folder, for a copy that no such store has. This script fails a lazy
append, and leaves its record as that release wrote it.

A task's read of the unfilled part should raise. In the control the record is left alone.
"""

import shutil

import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, HarnessError, main, say
from kit.operating import Cluster

from tidegraph import Client

RECORD = (
    '{"dimension":"time","length":4,"stretches":{"rain":[0,4],"time":[0,4]},"labels":["4","7"]}'
)


def unreadable(block):
    raise ValueError("the input is broken")


def fail_an_append(store):
    rain = da.ones(4, chunks=2)
    xr.Dataset({"rain": ("time", rain)}, {"time": np.arange(4)}).to_zarr(store)
    rain = rain.map_blocks(unreadable, meta=np.empty(0))
    later = xr.Dataset({"rain": ("time", rain)}, {"time": np.arange(4, 8)})
    try:
        later.to_zarr(store, append_dim="time", compute=False).compute()
    except ValueError as error:
        if "the input is broken" in str(error):
            return
    raise HarnessError("the append did not fail as it was meant to")


def check():
    with Cluster() as cluster:
        cluster.start_scheduler()
        cluster.start_workers(1)
        store = cluster.work / "rain.zarr"
        with Client(cluster.file, progress=False):
            fail_an_append(store)
        if not CONTROL:
            for folder in list(store.rglob(".unfinished-appends")):
                shutil.rmtree(folder)
            (folder := store / "time" / ".unfinished-appends").mkdir()
            (folder / "0-4.json").write_text(RECORD)
        with Client(cluster.file, progress=False):
            try:
                found = xr.open_zarr(store).rain.compute().values
            except Exception as error:
                if "did not finish" not in str(error):
                    raise
                return say("the read was refused")
        if np.isnan(found).any():
            return f"tasks read {found}, with no error"


main(check)
