"""A small from_pandas frame with text, merged with a persisted table of numbers, is divided otherwise.

A seeded sample then picks other rows than a serial run. With --control the table is not persisted.
"""

import os
import sys

from kit import CONTROL, main_with_exit_hooks

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd

from tidegraph import Client


def analysis():
    rng = np.random.default_rng(0)
    rows = pd.DataFrame({"k": rng.permutation(2000), "u": rng.random(2000), "city": "oslo"})
    table = dd.from_pandas(pd.DataFrame({"k": np.arange(2000), "w": rng.random(2000)}), 1)
    df = dd.from_pandas(rows, 4).merge(table if CONTROL else table.persist(), on="k").persist()
    sys.modules["dask.dataframe.dask_expr._shuffle"].divisions_lru.clear()
    return int(df.set_index("u").sample(frac=0.1, random_state=0).k.sum().compute())


def check():
    with dask.config.set({"scheduler": "sync", "dataframe.shuffle.method": "tasks"}):
        serial = analysis()
        assert serial == analysis()
    with Client(n_workers=2, dashboard_address=None):
        if (ours := analysis()) != serial:
            return [f"{ours}, and serially {serial}"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
