"""A copy that tasks made in a cache's named folder stays there when their client evicts it.

The next day's client reads the old rows through ``filecache``, and old rows beside new ones
through ``blockcache``. No fault is needed. ``--control`` uses ``clear_cache`` instead.
"""

import json
import os
import subprocess
import sys

import s3fs
from kit import CONTROL
from kit.writers import Cluster, main, s3_server

BLOCK = 65536
ONE_DAY = f"""
import json, sys, dask, fsspec, tidegraph
file, kind, options, blocks, clears = json.loads(sys.argv[1])

def read(cache, block):
    with cache.open("bucket/a", block_size={BLOCK}) as file:
        file.seek(block * {BLOCK})
        return file.read(1)[0]

with tidegraph.Client(file, progress=False):
    cache = fsspec.filesystem(kind, target_protocol="s3", **options)
    print(json.dumps(dask.compute(*(dask.delayed(read)(cache, n) for n in range(blocks)))))
    cache.clear_cache() if clears else cache.pop_from_cache("bucket/a")
"""


def check(folder):
    wrong = []
    with s3_server() as options, Cluster(folder, 1) as cluster:
        for kind in ("filecache", "blockcache"):
            named = {"target_options": options, "cache_storage": os.path.join(folder, kind)}
            for day in (1, 2):
                s3fs.S3FileSystem(**options).pipe("bucket/a", bytes([day]) * 8 * BLOCK)
                given = json.dumps([cluster.file, kind, named, 2 * day, CONTROL])
                found = json.loads(subprocess.check_output([sys.executable, "-c", ONE_DAY, given]))
                if set(found) != {day}:
                    wrong.append(f"{kind} gave {found} on day {day}")
    return "; ".join(wrong)


main(check)
