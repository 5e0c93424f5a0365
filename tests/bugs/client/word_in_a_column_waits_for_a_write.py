"""A graph that reads no file waits for an unrelated write, because of a word in its data.

A store is being written in the folder ``results``, and a column has the value "results". Text that
no path can hold is refused meanwhile. With ``--folder`` the word does mean that folder, and its
reader does not wait. ``--surrogate`` tries only that text.
No fault is needed. ``--control`` has other words, or a slash with the folder.
"""

import os
import sys
import tempfile
import threading
import time

from kit import CONTROL, main_with_exit_hooks

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import zarr

from tidegraph import Client


def held_back(block, gate):
    while not os.path.exists(gate):
        time.sleep(0.05)
    return block


def total(folders):
    return zarr.open_array(os.path.join(folders[0], "a.zarr"))[:].sum()


def words(is_open):
    sections = pd.DataFrame({"section": ["methods", "findings" if CONTROL else "results"], "n": 1})
    assert dd.from_pandas(sections, npartitions=1).groupby("section").n.sum().sum().compute() == 2
    if is_open():
        return ["a sum of two rows waited for the write"]
    return surrogate(is_open)


def surrogate(_):
    try:
        dask.delayed(len)(np.array(["other" if CONTROL else "\ud800/results"])).compute()
    except UnicodeEncodeError as error:
        return [f"an array of text was refused: {error.reason}"]
    return []


def a_folder(_):
    got = dask.delayed(total)(np.array(["./results" if CONTROL else "results"])).compute()
    return [] if got == 4 else [f"{got}, and not 4"]


def check():
    chosen = surrogate if "--surrogate" in sys.argv else words
    seconds = 3 if CONTROL and "--folder" in sys.argv else 60  # unless the reader ends first
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory() as gate:
        os.chdir(folder)
        gate = os.path.join(gate, "open")
        opener = threading.Timer(seconds, os.makedirs, [gate, 0o777, True])
        with Client(n_workers=2, progress=False) as client:
            target = zarr.create_array(f"{folder}/results/a.zarr", shape=(4,), dtype="f8")
            source = da.ones(4).map_blocks(held_back, gate, meta=np.ones(0))
            write = client.submit(da.store(source, target, compute=False, lock=False))
            opener.start()
            try:
                return (a_folder if "--folder" in sys.argv else chosen)(lambda: os.path.exists(gate))
            finally:
                opener.cancel()
                os.makedirs(gate, exist_ok=True)
                write.result()


if __name__ == "__main__":
    main_with_exit_hooks(check)
