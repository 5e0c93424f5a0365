"""``load_dataset`` gives the old file if it was imported under another name before the client began.

The write is held up for three seconds after the read has begun.
No fault is needed. ``--control`` calls it by its own name.
"""

import tempfile
import threading
import time
from pathlib import Path

from kit import CONTROL, main_with_exit_hooks

import dask
import dask.array as da
import numpy as np
import xarray as xr
from dask.dataframe import read_table as read_rows
from xarray import load_dataset as load

from tidegraph import Client


def ones_after(gate):
    while not gate.exists():
        time.sleep(0.05)
    return np.ones(1, int)


def check():
    with tempfile.TemporaryDirectory() as folder, Client(n_workers=1, progress=False) as client:
        path, gate = Path(folder, "a.nc"), Path(folder, "gate")
        xr.Dataset({"n": ("t", [0])}).to_netcdf(path)
        ones = da.from_delayed(dask.delayed(ones_after)(gate), (1,), int)
        writing = client.submit(xr.Dataset({"n": ("t", ones)}).to_netcdf(path, compute=False))
        read = xr.load_dataset if CONTROL else load
        (opener := threading.Timer(3, gate.touch)).start()
        got = read(path).n.item()
        opener.join()
        writing.result()
        assert client.submit(lambda: (load(path).n.item(), callable(read_rows))).result() == (1, True)
    return [] if got == 1 else ["it read the old value"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
