"""While a client is open, map_partitions, apply and map copy every dict and list that they are given.

So a table that is filled before compute() is still empty in the tasks, and an argument is no longer
the object that the function closes over. With --control the table is an OrderedDict, which is not copied.
"""

import sys

from kit import CONTROL, main_with_exit_hooks

from collections import OrderedDict

import dask.dataframe as dd
import pandas as pd

from tidegraph import Client


def answers():
    kind = OrderedDict if CONTROL else dict
    stations = dd.from_pandas(pd.Series([1, 2, 3, 4]), 2)
    heights = kind({1: 10.0})
    lazy = stations.map(heights, meta=(None, float))
    heights[2] = 20.0  # before anything is computed
    default = kind(scale=1)

    def is_default(part, options):
        return part * 0 + (options is default)

    same = stations.map_partitions(is_default, default, meta=(None, int))
    return {"filled later": lazy.sum().compute(), "identity": same.sum().compute()}


def check():
    import dask

    with dask.config.set(scheduler="sync"):
        serial = answers()
    with Client(n_workers=1, dashboard_address=None):
        got = answers()
    return [f"{k}: {got[k]}, serially {serial[k]}" for k in serial if got[k] != serial[k]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
