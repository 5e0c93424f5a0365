"""``wait`` returns at once for a dataframe or a bag of futures, though it waits for an array of them.

The analyst takes the files to have been loaded, and reuses them, so the frame silently has the
next batch's rows. No fault is needed. ``--control`` waits for the futures themselves.
"""

import os
import tempfile
import time

import dask.bag as db
import dask.dataframe as dd
import pandas as pd
from kit import CONTROL, main_with_exit_hooks

from tidegraph import Client, wait


def save(path, batch):
    pd.DataFrame({"batch": [batch]}).to_csv(path, index=False)


def load(path):
    time.sleep(1)
    return pd.read_csv(path)


def frame_of(client, path):
    futures = client.map(load, [path])
    return futures, dd.from_delayed(futures, meta={"batch": "int64"}).batch


def bag_of(client, path):
    futures = client.map(lambda path: list(load(path).batch), [path])
    return futures, db.from_delayed(futures)


def check():
    problems = []
    with tempfile.TemporaryDirectory() as folder, Client(n_workers=1, progress=False) as client:
        for make in (frame_of, bag_of):
            save(path := os.path.join(folder, "incoming.csv"), 1)
            futures, collection = make(client, path)
            waited = wait(futures if CONTROL else collection)
            save(path, 2)
            if (found := list(collection.compute())) != [1]:
                problems.append(f"{make.__name__}: batch 1 is {found}, after {waited}")
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)
