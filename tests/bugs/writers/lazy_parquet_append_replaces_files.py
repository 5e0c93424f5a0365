"""A lazy Parquet append replaces another append's files, and both report success.

Either two are computed in one graph, or one fails and is computed again after another has returned.
A serial run loses rows too, but the guarantees say that an append replaces no file.
With --control they are computed one by one, and the failed one again before the other.
"""

import os
from pathlib import Path

import dask
import dask.dataframe as dd
import pandas as pd
from kit import CONTROL, HarnessError, say, within
from kit.writers import Cluster, main

from tidegraph import GraphError, TaskError


def rows(start):
    numbers = range(start, start + 4)
    return dd.from_pandas(pd.DataFrame({"v": numbers}, index=numbers), npartitions=2)


def together(path):
    both = [rows(start).to_parquet(path, append=True, compute=False) for start in (4, 8)]
    try:
        for some in both if CONTROL else [both]:
            dask.compute(some)
    except GraphError:  # a refusal is fine
        return [0, 1, 2, 3]
    return list(range(12))


def again(path):
    os.mkdir(f"{path}-flags")
    (outage := Path(f"{path}-flags", "outage")).touch()

    def load(part):
        if outage.exists():
            raise OSError("the archive is offline")
        return part

    frame = rows(8).map_partitions(load, meta={"v": int})
    append = frame.to_parquet(path, append=True, ignore_divisions=True, compute=False)
    if not isinstance(within(60, append.compute), TaskError):
        raise HarnessError("the append did not fail")
    outage.unlink()
    if CONTROL:
        append.compute()
    rows(4).to_parquet(path, append=True, ignore_divisions=True)
    try:
        append.compute()
    except GraphError:
        return list(range(12 if CONTROL else 8))
    return list(range(12))


def check(folder):
    wrong = []
    with Cluster(folder, 1) as cluster, cluster.client():
        for write in (together, again):
            rows(0).to_parquet(path := os.path.join(folder, write.__name__))
            expected = write(path)
            say(write.__name__, got := sorted(pd.read_parquet(path).v))
            wrong += [f"{write.__name__} left {got}, not {expected}"] * (got != expected)
    return "; ".join(wrong)


main(check)
