"""``to_parquet(overwrite=True)`` in a transaction deletes the old data set, and is then refused.

A serial run of the block leaves the new data set. Here the folder is left with neither.
No fault is needed. ``--control`` runs the same program serially.
"""

import glob
import os

import dask
import dask.dataframe as dd
import fsspec
import pandas as pd
from kit import CONTROL
from kit.writers import Cluster, main

from tidegraph import GraphError


def check(folder):
    serial = {"scheduler": "sync"} if CONTROL else {}
    path = os.path.join(folder, "table")
    with Cluster(folder, 1) as cluster, cluster.client(), dask.config.set(serial):
        frame = dd.from_pandas(pd.DataFrame({"x": range(10)}), 2)
        frame.to_parquet(path)
        try:
            with fsspec.filesystem("file").transaction:
                (frame + 1).to_parquet(path, overwrite=True)
        except GraphError:
            pass
    if len(found := glob.glob(f"{path}/*.parquet")) != 2:
        return f"the write was refused, and the data set has {len(found)} of its 2 files"


main(check)
