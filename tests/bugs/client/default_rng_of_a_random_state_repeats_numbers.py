"""Calls that pass a shared ``RandomState`` to ``default_rng``, as SciPy's ``rng=`` does, repeat numbers.

``default_rng`` takes its bit generator, and nothing notices the draws. A refusal would be right.
With --control the shared generator is a ``Generator``.
"""

from kit import CONTROL, main_with_exit_hooks

import dask
import joblib
import numpy as np
import scipy.stats

from tidegraph import Client


def error_of_mean(rng):
    found = scipy.stats.bootstrap([np.arange(20.0)], np.mean, n_resamples=50, rng=rng)
    return round(float(found.standard_error), 4)


def by_joblib(rng):
    with joblib.parallel_config(backend="tidegraph", n_jobs=2):
        return joblib.Parallel()(joblib.delayed(error_of_mean)(rng) for _ in range(6))


def by_dask(rng):
    return list(dask.compute(*[dask.delayed(error_of_mean)(rng) for _ in range(6)]))


def check():
    make = np.random.default_rng if CONTROL else np.random.RandomState
    rng, problems = make(0), []
    serial = [error_of_mean(rng) for _ in range(6)]
    with Client(n_workers=2, dashboard_address=None):
        for case in by_joblib, by_dask:
            try:
                got = case(make(0))
            except Exception as error:
                if "random generator" not in str(error):
                    raise
                continue
            if sorted(got) != sorted(serial):
                problems.append(f"{case.__name__}: {got}, serially {serial}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
