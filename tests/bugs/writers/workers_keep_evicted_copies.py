"""Through fsspec's caches, graphs silently read old copies that a serial run no longer has.

Each executor has a temporary cache of its own. It hears neither of the analyst's
``pop_from_cache`` after an object has changed, nor of what another task wrote through the cache.
No fault is needed. ``--control`` computes serially.
"""

import dask
import dask.dataframe as dd
import fsspec
import pandas as pd
import s3fs
from kit import CONTROL
from kit.writers import Cluster, main, s3_server

DAYS = list(range(5))  # more than there are executors


def evicted(day, options):
    rows = pd.DataFrame({"a": [day]}).to_parquet()
    s3fs.S3FileSystem(**options).pipe(path := "bucket/today.parquet", rows)
    cache = fsspec.filesystem("filecache", target_protocol="s3", target_options=options)
    if day:
        cache.pop_from_cache(path)
    return dd.read_parquet(path, filesystem=cache)


def written_by_a_task(day, options):
    url, options = "simplecache::s3://bucket/today.csv", {"s3": options}
    dask.delayed(lambda: pd.DataFrame({"a": [day]}).to_csv(url, storage_options=options))().compute()
    s3fs.S3FileSystem(**options["s3"]).invalidate_cache()  # old listings are another matter
    return dd.read_csv(url, storage_options=options, blocksize=None)


def check(folder):
    wrong = []
    serial = {"scheduler": "sync"} if CONTROL else {}
    with s3_server() as options, Cluster(folder) as cluster, cluster.client():
        for read in (evicted, written_by_a_task):
            with dask.config.set(serial):
                frames = (read(day, options) for day in DAYS)
                # Several readers, so that each executor comes to have a copy.
                found = [{int(frame.compute().a[0]) for _ in range(6)} for frame in frames]
            if found != [{day} for day in DAYS]:
                wrong.append(f"{read.__name__}: days {DAYS} were read as {found}")
    return "; ".join(wrong)


main(check)
