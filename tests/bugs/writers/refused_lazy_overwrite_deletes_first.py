"""``to_parquet(overwrite=True, compute=False)`` deletes a data set, and its graph is then refused.

That is in a transaction, or in memory. A serial run leaves the new data set, and here there is
neither. No fault is needed. ``--control`` runs the same program serially.
"""

import contextlib

import dask
import dask.dataframe as dd
import fsspec
import pandas as pd
from kit import CONTROL
from kit.writers import Cluster, main

from tidegraph import GraphError


def check(folder):
    wrong, serial = [], {"scheduler": "sync"} if CONTROL else {}
    with Cluster(folder, 1) as cluster, cluster.client(), dask.config.set(serial):
        frame = dd.from_pandas(pd.DataFrame({"x": range(10)}), 2)
        for path in (f"{folder}/table", "memory://table"):
            files = fsspec.core.url_to_fs(path)[0]
            frame.to_parquet(path, overwrite=True, compute=False).compute(scheduler="sync")
            with contextlib.suppress(GraphError), files.transaction:
                (frame + 1).to_parquet(path, overwrite=True, compute=False).compute()
            if len(found := files.glob(f"{path}/*.parquet")) != 2:
                wrong.append(f"{path} has {len(found)} of its 2 files")
    return "; ".join(wrong)


main(check)
