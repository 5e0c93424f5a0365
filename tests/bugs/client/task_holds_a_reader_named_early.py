"""A task fails with RecursionError if it holds a Dask reader that was named before the client.

Here it is in a table of readers, and the task uses only another entry. No fault is needed.
``--control`` makes the table after the client has opened.
"""

import tempfile

from kit import CONTROL, main_with_exit_hooks

import dask.dataframe as dd
import pandas as pd

from tidegraph import Client
from tidegraph.errors import TaskError

READERS = {"small": pd.read_parquet, "large": dd.read_parquet}


def total(path, size):
    return int(READERS[size](path)["a"].sum())


def check():
    with tempfile.TemporaryDirectory() as folder, Client(n_workers=1, progress=False) as client:
        if CONTROL:
            READERS["large"] = dd.read_parquet
        pd.DataFrame({"a": [1, 2]}).to_parquet(path := f"{folder}/a.parquet")
        try:
            got = client.submit(total, path, "small").result()
        except TaskError as error:
            return [str(error).splitlines()[0]]
    return [] if got == 3 else [f"{got}, and not 3"]


if __name__ == "__main__":
    main_with_exit_hooks(check)
