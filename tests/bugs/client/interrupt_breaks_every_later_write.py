"""One Ctrl-C at the end of a write makes every later write of that process fail.

It must land while the client waits for its cleanup helper to exit, as 3 of 220 random interrupts of
small writes did in a notebook. Here SIGINT is sent when SIGCHLD arrives. With --control it is not.
"""

from kit import CONTROL, main_with_exit_hooks

import os
import signal
import tempfile

import dask.array as da
import dask.dataframe as dd
import pandas as pd
import xarray as xr

from tidegraph import Client


def check():
    signal.signal(signal.SIGINT, signal.default_int_handler)
    data = xr.Dataset({"a": ("x", da.ones(20, chunks=10))})
    frame = dd.from_pandas(pd.DataFrame({"a": range(4)}), 2)
    problems = []
    with tempfile.TemporaryDirectory() as top, Client(n_workers=1, dashboard_address=None):
        data.to_netcdf(f"{top}/a.nc")
        if not CONTROL:
            signal.signal(signal.SIGCHLD, lambda *_: os.kill(os.getpid(), signal.SIGINT))
        try:
            data.to_netcdf(f"{top}/a.nc")
        except KeyboardInterrupt:
            pass
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        for name, write in {
            "to_netcdf": lambda: data.to_netcdf(f"{top}/b.nc"),
            "to_zarr": lambda: data.to_zarr(f"{top}/b.zarr", consolidated=False),
            "to_csv": lambda: frame.to_csv(f"{top}/b-*.csv"),
        }.items():
            try:
                write()
            except Exception as error:
                problems.append(f"{name} raised {error!r}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
