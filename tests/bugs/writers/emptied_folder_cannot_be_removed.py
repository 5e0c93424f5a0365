"""A task moves away all that it lists in its graph's output folder, and then cannot remove that.

The graph's fence is left out of the listing, but ``os.rmdir`` still meets it. No fault is needed.
``--control`` computes serially.
"""

import os

import dask
import dask.dataframe as dd
import pandas as pd
from kit import CONTROL
from kit.writers import Cluster, main

from tidegraph import TaskError


def publish(_, draft, final):
    os.makedirs(final, exist_ok=True)
    for name in os.listdir(draft):
        os.rename(os.path.join(draft, name), os.path.join(final, name))
    os.rmdir(draft)


def check(folder):
    draft, final = os.path.join(folder, "draft"), os.path.join(folder, "final")
    serial = {"scheduler": "sync"} if CONTROL else {}
    with Cluster(folder, 1) as cluster, cluster.client(), dask.config.set(serial):
        rows = dd.from_pandas(pd.DataFrame({"x": range(6)}), 3)
        parts = rows.to_csv(f"{draft}/*.csv", compute=False)
        try:
            dask.delayed(publish)(parts, draft, final).compute()
        except TaskError as error:
            return str(error).splitlines()[0]
    return None


main(check)
