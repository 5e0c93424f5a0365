"""A write through a temporary fsspec cache deletes the cached inputs, and files being written, of that cache.

With --control the write goes round the cache.
"""

import os
import sys

from kit import CONTROL, main_with_exit_hooks

import tempfile

import dask
import dask.dataframe as dd
import fsspec
import pandas as pd

from tidegraph import Client


def attempt(step):
    try:
        return step()
    except Exception as error:
        return type(error).__name__


def answers():
    with tempfile.TemporaryDirectory() as top:
        pd.DataFrame({"a": [1, 2]}).to_csv(f"{top}/in.csv")
        cache = fsspec.filesystem("simplecache", target_protocol="file", skip_instance_cache=True)
        with cache.open(f"{top}/in.csv") as file:
            frame = dd.read_csv(file.name)  # the local copy, as ``fsspec.open_local`` gives
        frame.to_parquet(f"{top}/out", filesystem=None if CONTROL else cache)
        found = {"rows of the input": attempt(lambda: len(frame.compute()))}

        def logged():
            with cache.open(f"{top}/log.txt", "wb") as log:
                log.write(b"began\n")
                other = dd.from_pandas(pd.DataFrame({"a": [1]}))
                other.to_parquet(f"{top}/other", filesystem=None if CONTROL else cache)
            return open(f"{top}/log.txt").read()

        return found | {"the log": attempt(logged)}


def check():
    with dask.config.set(scheduler="sync"):
        serial = answers()
    with Client(n_workers=2, dashboard_address=None):
        got = answers()
    return [f"{name}: {got[name]!r}, serially {serial[name]!r}" for name in got if got[name] != serial[name]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
