"""Which graphs are known to have no side effects, so that their runs may be stopped."""

import functools
import operator
import os
import subprocess

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from tidegraph.client.compile.compiler import compile_graph
from tidegraph.integrations.dask.collections import Arguments


def is_harmless(collection):
    return all(x.harmless for x in compile_graph(*Arguments([collection], True).graph()).recipes())


def mine(block):
    return block


class Mine:
    def __call__(self, block):
        return block


def field(days=730):
    data = da.random.default_rng(1).random((days, 8, 8), chunks=(5, 4, 4))
    time = pd.date_range("2000", periods=days)
    return xr.DataArray(data, {"time": time}, ("time", "y", "x"))


KNOWN = {
    "reduction": lambda x: (x * 2).std("time"),
    "anomaly": lambda x: (x.groupby("time.month") - x.groupby("time.month").mean()).max(),
    "rechunk": lambda x: x.chunk(time=-1, y=1).median("time"),
    "rolling": lambda x: x.rolling(time=3).mean().sum(),
    "product": lambda x: x.data[:, 0].T @ x.data[:, 1],
}
UNKNOWN = {
    "function": lambda x: x.data.map_blocks(mine).sum(),
    "lambda": lambda x: xr.apply_ufunc(lambda y: y, x, dask="parallelized").sum(),
    "wrapper": lambda x: x.data.map_blocks(functools.wraps(np.copy)(lambda y: y)),
    "object": lambda x: x.data.map_blocks(Mine(), dtype=float),
    "partial": lambda x: x.data.map_blocks(functools.partial(mine), dtype=float),
    "vectorized": lambda x: x.data.map_blocks(np.vectorize(mine, [float]), dtype=float),
    "overlap": lambda x: x.data.map_overlap(mine, 1, boundary="none"),
    "in a reduction": lambda x: da.reduction(x.data, np.sum, lambda y, **_: y.sum(), dtype=float),
    "xarray's blocks": lambda x: x.map_blocks(mine),
    "save": lambda x: dask.delayed(np.save)("a", x.data),
    "method": lambda x: dask.delayed(x).to_netcdf("a"),
    "unbound method": lambda x: dask.delayed(xr.DataArray.to_netcdf)(x, "a"),
    "bound method": lambda x: dask.delayed(np.ones(2).tofile)("a"),
    "by name": lambda x: dask.delayed(operator.methodcaller("tofile", "a"))(x.data),
    "frame": lambda x: dd.from_dask_array(x.data[0]).map_partitions(pd.DataFrame.to_csv, meta=str),
    "open": lambda x: dask.delayed(open)("a", "w"),
    "remove": lambda x: dask.delayed(os.remove)("a"),
    "program": lambda x: dask.delayed(subprocess.Popen)(["true"]),
}


@pytest.mark.parametrize("name", KNOWN)
def test_array_arithmetic_is_harmless(name):
    assert is_harmless(KNOWN[name](field()))


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_reading_zarr_is_harmless(tmp_path):
    field(10).compute(scheduler="sync").to_dataset(name="v").to_zarr(tmp_path / "in")
    assert is_harmless(xr.open_zarr(tmp_path / "in").v.mean("time"))


@pytest.mark.parametrize("name", UNKNOWN)
def test_other_code_may_have_effects(name):
    assert not is_harmless(UNKNOWN[name](field(10)))
