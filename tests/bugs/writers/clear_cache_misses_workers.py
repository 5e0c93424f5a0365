"""Workers read old copies after ``clear_cache``, or after an eviction from a block cache.

An object changes each day, and the analyst empties the cache that reads it. A serial run then
gives each day's number. No fault is needed. ``--control`` runs the same program serially.
"""

import os

import dask
import fsspec
import pandas as pd
import s3fs
from kit import CONTROL
from kit.writers import Cluster, main, s3_server

CASES = [
    ("simplecache", "clear_cache", False),
    ("filecache", "clear_cache", False),
    ("blockcache", "clear_cache", False),
    ("blockcache", "pop_from_cache", False),
    ("blockcache", "pop_from_cache", True),
]


def read(cache, path):
    with cache.open(path) as file:
        return int(pd.read_csv(file).day.sum())


def check(folder):
    wrong = []
    serial = {"scheduler": "sync"} if CONTROL else {}
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client():
        s3 = s3fs.S3FileSystem(**options)
        for kind, how, is_named in CASES:
            named = {"cache_storage": os.path.join(folder, "copies")} if is_named else {}
            cache = fsspec.filesystem(kind, target_protocol="s3", target_options=options, **named)
            path, days = f"bucket/{kind}-{how}-{is_named}.csv", []
            for day in (1, 2, 3):
                s3.pipe(path, f"day\n{day}\n".encode())
                days.append(dask.delayed(read)(cache, path).compute(**serial))
                if how == "pop_from_cache":
                    cache.pop_from_cache(path)
                else:
                    os.makedirs(cache.storage[-1], exist_ok=True)
                    cache.clear_cache()
            if days != [1, 2, 3]:
                wrong.append(f"{'named ' * is_named}{kind} with {how}: days {days}")
    return "; ".join(wrong)


main(check)
