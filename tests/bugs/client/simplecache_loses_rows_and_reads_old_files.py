"""Through ``simplecache::s3://``, a single CSV file silently lacks rows, and a read after a write is stale.

Each executor has a cache of its own, which nobody drops when another one writes. No fault is needed.
With --control the URL is plain ``s3://``.
"""

import os

from kit import CONTROL, main_with_exit_hooks
from kit.writers import s3_server

import dask
import dask.dataframe as dd
import pandas as pd
import s3fs

from tidegraph import Client


COUNT = 4  # the loss of rows needs an executor to return to a file, so it shows in about 1 of 6


def frame(value):
    return dd.from_pandas(pd.DataFrame({"v": [value] * 240}), npartitions=24)


def answers(options, folder):
    root = f"{'' if CONTROL else 'simplecache::'}s3://bucket/{folder}"
    given = {"storage_options": options if CONTROL else {"s3": options}}
    direct = s3fs.S3FileSystem(skip_instance_cache=True, use_listings_cache=False, **options)
    rows, sums = [], []
    for number in range(COUNT):
        frame(number).to_csv(f"{root}/{number}.csv", single_file=True, **given)
        rows.append(len(direct.cat(f"bucket/{folder}/{number}.csv").splitlines()) - 1)
    for value in (1, 2, 3):
        frame(value).to_parquet(f"{root}/table", **given)
        sums.append(int(dd.read_parquet(f"{root}/table", **given).v.sum().compute()))
    return {"rows in each single CSV file": rows, "sums after each to_parquet": sums}


def check():
    with s3_server() as options:
        with dask.config.set(scheduler="sync"):
            serial = answers(options, "serial")
        assert list(serial.values()) == [[240] * COUNT, [240, 480, 720]], serial
        with Client(n_workers=3, dashboard_address=None):
            got = answers(options, "cluster")
    return [f"{name}: {got[name]}, serially {serial[name]}" for name in got if got[name] != serial[name]]


if __name__ == "__main__":
    main_with_exit_hooks(check)
