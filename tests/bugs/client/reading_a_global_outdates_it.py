"""Merely reading a global of a few MB makes a kept function that names it raise "has changed".

The analyst selects a day of a series, or takes the maximum of a sparse matrix. Each fills a cache
that shows in its pickle. For an xarray ``Dataset`` our own first digest is enough.
With --control each is read and pickled before the function is kept.
"""

import pickle

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np
import pandas as pd
import scipy.sparse
import xarray as xr

from tidegraph import Client

SIZE = 400_000
REFERENCE = None
CASES = {
    "xarray": (lambda: xr.Dataset({"a": ("x", np.ones(SIZE))}), lambda x: None),
    "pandas": (
        lambda: pd.Series(1.0, pd.date_range("2000", periods=SIZE, freq="min")),
        lambda x: (x.resample("D").mean(), x["2000-01-02"], x.index.is_unique),
    ),
    "sparse": (lambda: scipy.sparse.csr_array(np.ones((800, 500))), lambda x: x.max()),
}


def make_model():
    return lambda: float(getattr(REFERENCE, "a", REFERENCE).sum())


def check():
    global REFERENCE
    problems = []
    with Client(n_workers=1, dashboard_address=None):
        for name, (make, read) in CASES.items():
            REFERENCE = make()
            if CONTROL:
                read(REFERENCE)
                pickle.dumps(REFERENCE)
            model = dask.delayed(make_model)().persist()
            read(REFERENCE)
            try:
                assert model().compute() == SIZE
            except Exception as error:
                if "has changed" not in str(error):
                    raise
                problems.append(f"{name}: {str(error)[:160]}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
