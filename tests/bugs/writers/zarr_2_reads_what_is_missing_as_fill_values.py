"""With Zarr 2, an array that has gone and a failed append both read as NaN. Needs Zarr 2.

The control's array stays where it is, and its append succeeds. With Zarr 3 the script passes.
"""

import contextlib
import os
import tempfile
import warnings

import kit
import numpy as np
import xarray as xr

from tidegraph import Client, GraphError, TaskError


def checked(block):
    if block[0] > 4:
        raise ValueError("a bad input")
    return block


def move(path, data):
    opened = xr.open_zarr(path)
    if not kit.CONTROL:
        os.rename(path, f"{path}-moved")
    return opened


def append(path, data):
    more = data.a.data if kit.CONTROL else data.a.data.map_blocks(checked, meta=np.empty(0))
    with contextlib.suppress(TaskError):
        xr.Dataset({"a": ("t", more)}, {"t": data.t + 8}).to_zarr(path, append_dim="t")
    return xr.open_zarr(path)


def check():
    warnings.simplefilter("ignore")
    data, wrong = xr.Dataset({"a": ("t", np.arange(1.0, 9))}, {"t": np.arange(8)}).chunk(t=2), []
    with (
        tempfile.TemporaryDirectory() as folder,
        Client(workers=1, dashboard_address=None, progress=False),
    ):
        for step in (move, append):
            with contextlib.suppress(*(() if kit.CONTROL else (GraphError, TaskError))):
                data.to_zarr(path := f"{folder}/{step.__name__}")
                if np.isnan(values := step(path, data).a.values).any():
                    wrong.append(f"after the {step.__name__}, tasks read {values}")
    return "; ".join(wrong)


if __name__ == "__main__":
    kit.main_with_exit_hooks(check)
