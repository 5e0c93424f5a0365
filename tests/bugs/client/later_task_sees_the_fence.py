"""A task that follows a write sees Tidegraph's hidden folder among the files, and publishes it too.

With --control that step is a graph of its own.
"""

import os
import sys
import tempfile

from kit import CONTROL, main_with_exit_hooks

import dask
import dask.dataframe as dd
import pandas as pd

from tidegraph import Client


def then(function, writes):
    return dask.delayed(function)(dask.compute(writes) if CONTROL else writes).compute()


def answers():
    frame = dd.from_pandas(pd.DataFrame({"v": range(40)}), npartitions=4)
    with tempfile.TemporaryDirectory() as top:
        count = then(lambda _: len(os.listdir(f"{top}/a")), frame.to_csv(f"{top}/a/*.csv", compute=False))
        then(lambda _: os.rename(f"{top}/b", f"{top}/final"), frame.to_parquet(f"{top}/b", compute=False))
        return {"files counted": count, "published": sorted(x[:11] for x in os.listdir(f"{top}/final"))}


def check():
    with dask.config.set(scheduler="sync"):
        serial = answers()
    with Client(n_workers=2, dashboard_address=None):
        got = answers()
    return [f"{name}: {got[name]!r}, serially {serial[name]!r}" for name in got if got[name] != serial[name]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
