"""Tasks that read through ``blockcache::`` get zeros once their executor has dropped a copy.

A block cache's copy is a sparse file, and its index says which blocks have been fetched. The copy
is removed and the index is not, so fsspec makes an empty file and trusts the old list of blocks.
That follows when the object is uploaded again, or when the client evicts any other file. No fault
is needed. ``--control`` does neither.
"""

import dask
import fsspec
import numpy as np
import s3fs
from kit import CONTROL
from kit.writers import Cluster, main, s3_server

COUNT = 100_000


def total(cache, path):
    with cache.open(path, "rb", block_size=65536) as file:
        return int(np.frombuffer(file.read(8 * COUNT // 2), "i8").sum())


def check(folder):
    wrong = []
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client():
        s3 = s3fs.S3FileSystem(**options)
        cache = fsspec.filesystem("blockcache", target_protocol="s3", target_options=options)
        triggers = {
            "replaced": lambda path: s3.pipe(path, np.full(COUNT, 2, "i8").tobytes()),
            "another-evicted": lambda path: cache.pop_from_cache("bucket/other"),
        }
        s3.pipe("bucket/other", b"other")
        for name, trigger in triggers.items():
            s3.pipe(path := f"bucket/{name}", np.ones(COUNT, "i8").tobytes())
            sums = [dask.delayed(total)(cache, path).compute()]
            if not CONTROL:
                trigger(path)
            sums += [dask.delayed(total)(cache, path).compute() for _ in range(2)]
            allowed = {COUNT // 2, COUNT} if name == "replaced" else {COUNT // 2}
            if not allowed.issuperset(sums):
                wrong.append(f"{name}: sums of {sums}, where {sorted(allowed)} are possible")
    return "; ".join(wrong)


main(check)
