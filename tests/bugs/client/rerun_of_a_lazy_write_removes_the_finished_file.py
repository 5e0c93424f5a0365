"""Computing a ``to_netcdf(compute=False)`` again, and pressing Ctrl-C, leaves no file at the path.

The first run finished. The second takes the finished file for a skeleton, and renames it
``NAME.incomplete``. With --control the second run is not interrupted.
"""

from kit import CONTROL, main_with_exit_hooks

import os
import signal
import tempfile
import threading
import time

import dask.array as da
import numpy as np
import xarray as xr

from tidegraph import Client


def slow(block):
    time.sleep(2)
    return block


def check():
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with tempfile.TemporaryDirectory() as top, Client(n_workers=2, dashboard_address=None):
        values = da.ones(20, chunks=10).map_blocks(slow, meta=np.array([]))
        write = xr.Dataset({"a": ("x", values)}).to_netcdf(path := f"{top}/out.nc", compute=False)
        write.compute()
        if xr.load_dataset(path).a.sum() != 20:
            raise RuntimeError("the first write went wrong")
        timer = threading.Timer(1, os.kill, (os.getpid(), signal.SIGINT))
        try:
            if not CONTROL:
                timer.start()
            write.compute()  # the cell is run again
        except KeyboardInterrupt:
            pass
        except Exception as error:
            timer.cancel()
            print("it was refused, which is allowed:", error)
        if not os.path.exists(path):
            return [f"the finished file is gone: the folder holds {os.listdir(top)}"]
        return [] if xr.load_dataset(path).a.sum() == 20 else ["the file is damaged"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
