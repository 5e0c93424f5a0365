"""Under annotate(at_most_once=True), every callable ARGUMENT of a dataframe's function is replaced by a wrapper.

With --control there is no annotation.
"""

import sys

from kit import CONTROL, main_with_exit_hooks

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd

from tidegraph import Client


def summarise(part, how):
    return part * 0 + (part.mean() if how is np.mean else part.max())


def slope(part, curve):
    return part * curve.deriv()(1.0)


def answers():
    values, found = dd.from_pandas(pd.Series(np.arange(8.0)), 2), {}
    for function, argument in (summarise, np.mean), (slope, np.poly1d([2, 0, 0])):
        with dask.annotate(**({} if CONTROL else {"at_most_once": True})):
            lazy = values.map_partitions(function, argument, meta=(None, float))
        try:
            found[function.__name__] = np.sum(lazy.sum().compute())
        except Exception as error:
            found[function.__name__] = str(error)
    return found


def check():
    with dask.config.set(scheduler="sync"):
        serial = answers()
    with Client(n_workers=1, dashboard_address=None):
        got = answers()
    return [f"{k}: {got[k]}, serially {serial[k]}" for k in serial if got[k] != serial[k]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
