"""A graph that reads a target does not wait for its client's earlier write, though it names it.

The path is given whole, and no task works it out: through a link of another name, such as
``latest``, or in a pandas column or a NumPy array of paths. The graph silently reads the old rows.
No fault is needed. ``--control`` waits for each write first.
"""

import os
import time

import kit
from kit.writers import Cluster, main

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd


def slowly(part):
    time.sleep(1.5 if part.a.iloc[0] > 1 else 0)
    return part


def rows(value):
    frame = dd.from_pandas(pd.DataFrame({"a": [value] * 4}), 1)
    return frame.map_partitions(slowly, meta={"a": "i8"})


def read_all(paths):
    return pd.concat([pd.read_parquet(str(path)) for path in paths])


def through_a_link(path):
    os.symlink(path, link := os.path.join(os.path.dirname(path), "latest"))
    return dask.delayed(pd.read_parquet)(link)


def from_a_column(path):
    return dd.from_pandas(pd.Series([path]), 1).map_partitions(read_all, meta={"a": "i8"})


def from_an_array(path):
    return dask.delayed(read_all)(np.array([path]))


def check(folder):
    wrong = []
    with Cluster(folder, 2) as cluster, cluster.client() as client:
        for read in (through_a_link, from_a_column, from_an_array):
            rows(1).to_parquet(path := os.path.join(folder, read.__name__))
            job = client.submit(rows(2).to_parquet(path, compute=False))
            if kit.CONTROL:
                job.result()
            if (total := read(path).a.sum().compute()) != 8:
                wrong.append(f"{read.__name__} gave {total} for 8")
            job.result()
    return "; ".join(wrong)


if __name__ == "__main__":
    main(check)
