"""A kept function answers wrongly, with no error, after a global that it names is bound again.

What stands for a global too large to send again passes ``isinstance`` and ``numpy.isscalar``
unnoticed. An h5py dataset has no digest, so the old one is still read.
With --control the functions are persisted after the change.
"""

import tempfile

from kit import CONTROL, main_with_exit_hooks

import dask
import h5py
import numpy as np

from tidegraph import Client

WEIGHTS = SOURCE = None


def make_mean():
    def mean(values):
        weights = WEIGHTS[: len(values)] if isinstance(WEIGHTS, np.ndarray) else None
        return float(np.average(values, weights=weights))

    return mean


def make_reader():
    return lambda values: int(SOURCE[0])


def check():
    global WEIGHTS, SOURCE
    makers = make_mean, make_reader
    with tempfile.TemporaryDirectory() as folder:
        with h5py.File(path := f"{folder}/years.h5", "w") as file:
            file["first"], file["second"] = [1], [2]
        with h5py.File(path) as file, Client(n_workers=1, dashboard_address=None):
            WEIGHTS, SOURCE = np.arange(300_000.0), file["first"]
            kept = [dask.delayed(make)().persist() for make in makers]
            WEIGHTS, SOURCE = np.arange(400_000.0), file["second"]
            if CONTROL:
                kept = [dask.delayed(make)().persist() for make in makers]
            problems = []
            for make, function in zip(makers, kept, strict=True):
                try:
                    got = function([1, 2, 6]).compute()
                except Exception as error:
                    if "has changed" not in str(error):
                        raise
                    continue
                if got != (serial := make()([1, 2, 6])):
                    problems.append(f"{make.__name__}: {got}, serially {serial}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
