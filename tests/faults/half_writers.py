"""Ways for a task to write a file, and to be cut short."""

import os
import re
import signal
import subprocess
import time

import numpy as np
import pytest

from tests.faults.rig import PATIENCE
from tests.support.waiting import eventually
from tidegraph import keep_files
from tidegraph.runtime.executor.files.recording import unrecorded

# Each writer stores two ones, and calls ``midway`` between them.


def text(path, midway):
    with open(path, "w") as file:
        print(1, file=file, flush=True)
        midway()
        print(1, file=file)


def by_a_program(path, midway):
    subprocess.run(["sh", "-c", 'echo 1 >"$0"', path], check=True)
    midway()
    subprocess.run(["sh", "-c", 'echo 1 >>"$0"', path], check=True)


def by_pandas(path, midway):
    import pandas as pd

    pd.Series([1.0, 2.0]).to_csv(
        path, header=False, index=False, float_format=lambda x: (x == 2 and midway()) or "1"
    )


def lazy_ones(midway):
    import dask.array as da
    import xarray as xr

    def one(block):
        return np.ones(1) + bool(block[0] and midway())

    return xr.Dataset({"v": ("t", da.arange(2, chunks=1).map_blocks(one, meta=np.empty(0)))})


def xarray_netcdf(path, midway):
    lazy_ones(midway).to_netcdf(path)


def xarray_zarr(path, midway):
    lazy_ones(midway).to_zarr(path, consolidated=False)


def fill(array, midway):
    array[0] = 1
    midway()
    array[1] = 1


def by_netcdf4(path, midway):
    import netCDF4

    with netCDF4.Dataset(path, "w") as file:
        fill(file.createVariable("v", "f8", [file.createDimension("t", 2)]), midway)


def by_h5py(path, midway, mode="w"):
    import h5py

    with h5py.File(path, mode) as file:
        fill(file.create_dataset("v", (2,), "f8"), midway)


def by_zarr(path, midway):
    import zarr

    fill(
        zarr.create_array(path, name="v", shape=2, chunks=(1,), dtype="f8", overwrite=True), midway
    )


def mapped(path, midway):
    fill(np.memmap(path, "f8", "w+", shape=2), midway)


def values(write, path):
    import h5py
    import zarr

    if write in (text, by_pandas, mapped):
        return np.fromfile(path, sep="" if write is mapped else "\n").tolist()
    return list((zarr.open if path.is_dir() else h5py.File)(path)["v"][:])


def tree(folder):
    return {str(x.relative_to(folder)): x.is_dir() or x.read_bytes() for x in folder.rglob("*")}


def is_named(path, error):
    return bool(re.search(f"{path}(, .*)? may be half written", str(error)))


def unless_there(write, path, midway):
    if not path.exists():
        write(path, midway)


@pytest.fixture
def crash(tmp_path_factory):
    """Kills the executor that first calls it."""
    marker = tmp_path_factory.mktemp("crash") / "marker"

    def once():
        if not marker.exists():
            marker.touch()
            keep_files(marker)
            os.kill(os.getpid(), signal.SIGKILL)

    yield once
    assert marker.exists()


@pytest.fixture
def not_undone(tmp_path_factory):
    """Gives a task that first makes a file which somebody else adds to, so it is never undone."""
    path = tmp_path_factory.mktemp("shared") / "notes"

    def first_sharing(task, *arguments):
        path.write_text("own")
        with unrecorded(), path.open("a") as file:
            file.write(" theirs")
        return task(*arguments)

    return first_sharing


def once_raising(marker):
    def fail():
        if not marker.exists():
            marker.touch()
            keep_files(marker)
            raise ValueError

    return fail


def slow(*cases):
    return [pytest.param(case, marks=pytest.mark.slow) for case in cases]


def for_ever():
    time.sleep(PATIENCE)


def begin(client, path, midway=for_ever):
    future = client.submit(unless_there, text, path, midway)
    eventually(lambda: path.exists() and path.read_text())
    return future
