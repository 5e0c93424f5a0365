"""Dask's writers ignore fsspec's transactions, so one that is abandoned has replaced the old files.

In ``with file_system.transaction:`` a serial run's files appear only if the block succeeds. Workers
write through file systems of their own, which are in no transaction. No fault is needed, and a
refusal is fine. ``--control`` computes serially.
"""

import contextlib
import os

import dask
import dask.dataframe as dd
import fsspec
import pandas as pd
import s3fs
from kit import CONTROL
from kit.writers import Cluster, main, s3_server

from tidegraph import GraphError


class RejectedError(Exception):
    pass


def rows(label):
    return dd.from_pandas(pd.DataFrame({"label": [label] * 4}), 2)


def check(folder):
    wrong = []
    serial = {"scheduler": "sync"} if CONTROL else {}
    with s3_server() as options, Cluster(folder) as cluster, cluster.client():
        places = {
            os.path.join(folder, "rows"): fsspec.filesystem("file"),
            "bucket/rows": s3fs.S3FileSystem(**options),
        }
        for path, own in places.items():
            with dask.config.set(serial):
                rows("good").to_parquet(path, filesystem=own)
                with contextlib.suppress(RejectedError, GraphError), own.transaction:
                    rows("rejected").to_parquet(path, filesystem=own)
                    raise RejectedError  # as when the block's next write fails
            own.invalidate_cache()
            if (found := set(pd.read_parquet(path, filesystem=own).label)) != {"good"}:
                wrong.append(f"{type(own).__name__} has {found} after the rollback")
    return "; ".join(wrong)


main(check)
