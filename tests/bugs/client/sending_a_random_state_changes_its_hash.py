"""Giving a ``RandomState`` to a task changes the caller's, so ``joblib.Memory`` misses its cache.

Its Dask token changes too. The task does not draw. With --control it is given a copy.
"""

import copy
import tempfile

from kit import CONTROL, main_with_exit_hooks

import dask
import joblib
import numpy as np

from tidegraph import Client


def describe(rng):
    return type(rng).__name__


def check():
    rng, problems = np.random.RandomState(0), []
    with tempfile.TemporaryDirectory() as folder, Client(n_workers=1, dashboard_address=None):
        cached, token = joblib.Memory(folder, verbose=0).cache(describe), dask.base.tokenize(rng)
        cached(rng)
        dask.delayed(describe)(copy.deepcopy(rng) if CONTROL else rng).compute()
        if not cached.check_call_in_cache(rng):
            problems.append("joblib.Memory no longer finds the call")
        if dask.base.tokenize(rng) != token:
            problems.append("its token has changed")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
