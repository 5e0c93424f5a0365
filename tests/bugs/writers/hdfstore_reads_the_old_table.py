"""``pandas.HDFStore`` does not wait for its process's earlier ``to_hdf``, and gives the old table.

The control reads with ``pandas.read_hdf``, which waits.
"""

import os
import time

import dask.dataframe as dd
import pandas as pd
from kit import CONTROL
from kit.writers import Cluster, main


def doubled(part):
    time.sleep(8)
    return part * 2


def check(folder):
    path, old = os.path.join(folder, "table.h5"), pd.DataFrame({"a": [1, 2]})
    old.to_hdf(path, key="k", format="table")
    with Cluster(folder, 1) as cluster, cluster.client() as client:
        new = dd.from_pandas(old, npartitions=1).map_partitions(doubled, meta=old[:0])
        job = client.submit(new.to_hdf(path, "k", compute=False))
        if CONTROL:
            found = pd.read_hdf(path, "k").a.tolist()
        else:
            with pd.HDFStore(path, "r") as store:
                found = store["k"].a.tolist()
        job.result(timeout=60)
    return found != [2, 4] and f"the table reads as {found}, not [2, 4]"


main(check)
