"""A writer or reader that the script named before it opened its client has no protection.

After ``from xarray import save_mfdataset as save_all``, or in a ``partial`` or a table of functions,
a failed save destroys the old file, an append overwrites the rows of an earlier one though both
succeed, and a reader misses an earlier append.
No fault is needed. ``--control`` makes the same names after the client has opened.
"""

import functools
import os
import time

import kit
from kit.writers import Cluster, main

import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import xarray as xr


def helpers():
    from xarray import save_mfdataset as save_all

    append = functools.partial(dd.to_parquet, append=True, ignore_divisions=True)
    return save_all, append, {"parquet": dd.read_parquet}


def slowly(part):
    time.sleep(0.7)
    return part


def fail(block):
    raise ValueError("a bad record")


def rows(value):
    frame = dd.from_pandas(pd.DataFrame({"a": [value] * 4}), 2)
    return frame.map_partitions(slowly, meta={"a": "i8"})


def check(folder):
    wrong, early = [], helpers()
    with Cluster(folder, 2) as cluster, cluster.client() as client:
        save_all, append, readers = helpers() if kit.CONTROL else early

        xr.Dataset({"a": ("x", [1, 1])}).to_netcdf(path := os.path.join(folder, "a.nc"))
        failing = da.ones(2, chunks=1).map_blocks(fail, meta=np.empty(0))
        try:
            save_all([xr.Dataset({"a": ("x", failing)})], [path])
        except ValueError:
            if (left := xr.load_dataset(path).a.values.tolist()) != [1, 1]:
                wrong.append(f"a failed save left {left} for [1, 1]")

        lazily = {"append": True, "ignore_divisions": True, "compute": False}
        rows(1).to_parquet(path := os.path.join(folder, "appended"))
        job = client.submit(rows(2).to_parquet(path, **lazily))
        append(rows(3), path)
        job.result()
        if (found := sorted(set(pd.read_parquet(path).a))) != [1, 2, 3]:
            wrong.append(f"both appends succeeded, and the data set has only {found}")

        rows(1).to_parquet(path := os.path.join(folder, "read"))
        job = client.submit(rows(2).to_parquet(path, **lazily))
        if (total := readers["parquet"](path).a.sum().compute()) != 12:
            wrong.append(f"a read after an append gave {total} for 12")
        job.result()
    return "; ".join(wrong)


if __name__ == "__main__":
    main(check)
