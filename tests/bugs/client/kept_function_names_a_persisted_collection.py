"""A kept function raises "Missing dependency" once a collection that it names has been persisted.

Serially it then reads the persisted chunks, and not the file that they came from. With --large the
array has 8 MB. With --control nothing is persisted, and the file stays as it is.
"""

import sys
import tempfile

from kit import CONTROL, main_with_exit_hooks

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import xarray as xr

from tidegraph import Client, TaskError

DATA = None


def total():
    return int(DATA.sum().compute())


def use(held):
    return held[0]()


def collections(path):
    if "--large" in sys.argv:
        return [da.arange(1_000_000)]
    loaded = dask.delayed(np.load)(path)
    array = da.from_delayed(loaded, (8,), int).rechunk(4)
    frame = dd.from_map(lambda name: pd.DataFrame({"n": np.load(name)}), [path])
    return [array, xr.DataArray(array), frame.n, db.from_delayed([loaded.tolist()]), loaded]


def check():
    global DATA
    problems = []
    with tempfile.TemporaryDirectory() as folder, Client(n_workers=1) as client:
        np.save(path := f"{folder}/numbers.npy", np.ones(8, int))
        for DATA in collections(path):
            np.save(path, np.ones(8, int))
            wanted = total()
            kept = dask.delayed(list)([total]).persist(), client.submit(list, [total])
            kept[1].result()
            if not CONTROL:
                DATA = DATA.persist()
                np.save(path, np.zeros(8, int))
            try:
                got = dask.delayed(use)(kept[0]).compute(), client.submit(use, kept[1]).result()
            except TaskError as error:
                got = str(error)
            if got != (wanted, wanted):
                problems.append(f"{type(DATA).__name__}: {got}, and not {wanted}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
