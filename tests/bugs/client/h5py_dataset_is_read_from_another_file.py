"""An open h5py dataset is sent as a file name, so tasks silently read another file.

That happens if the name is relative and the client has changed folder since (%cd, os.chdir), or if
the file has been replaced since it was opened. With --control neither happens.
"""

import os
import tempfile

import dask.array as da
import h5py
import numpy as np
from kit import CONTROL, main_with_exit_hooks

from tidegraph import Client


def save(path, value):
    with h5py.File(path, "w") as file:
        file["x"] = np.full(8, value)


def load(path):
    return da.from_array(h5py.File(path, "r")["x"], chunks=4)


def check():
    problems = []

    def compare(name, array):
        serial, got = array.compute(scheduler="sync"), array.compute()
        if got != serial:
            problems.append(f"{name}: {got}, serially {serial}")

    with tempfile.TemporaryDirectory() as top, Client(n_workers=1, dashboard_address=None):
        runs = []
        for number in (1, 2):
            os.mkdir(folder := f"{top}/run{number}")
            os.chdir(folder)
            save("out.h5", 10.0 * number)
            runs.append(load(f"{folder}/out.h5" if CONTROL else "out.h5"))
        compare("run 2 minus run 1", (runs[1] - runs[0]).mean())

        save(path := f"{top}/latest.h5", 1.0)
        before = load(path)
        save(f"{top}/new.h5", 5.0)
        if not CONTROL:
            os.replace(f"{top}/new.h5", path)
        compare("a file that was replaced after it was opened", before.mean())
        os.chdir("/")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
