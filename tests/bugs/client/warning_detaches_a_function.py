"""A script's function comes back with old globals if the task gave any warning.

With --control the task does not divide by zero.
"""

from kit import CONTROL, main_with_exit_hooks

import dask
import numpy as np

from tidegraph import Client

OFFSET = 1


def transform(x):
    return x + OFFSET


def fit(count):
    return np.float64(1) / count, transform


def check():
    global OFFSET
    with Client(n_workers=1, dashboard_address=None):
        _, function = dask.delayed(fit)(1 if CONTROL else 0).compute()
    OFFSET = 100
    if (got := function(0)) != 100:
        return [f"the function gave {got}, serially 100"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
