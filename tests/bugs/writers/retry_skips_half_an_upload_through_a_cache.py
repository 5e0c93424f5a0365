"""A retry skips the half object that its first run uploaded through ``simplecache``, and succeeds.

The first run raised inside ``fsspec.open``. The control uses no cache, and its retry is refused.
"""

from pathlib import Path

import fsspec
import s3fs
from kit import CONTROL, HarnessError, within
from kit.writers import Cluster, main, s3_server

from tidegraph import keep_files

URL = "s3://bucket/day"


def export(options, failed, is_cached):
    if s3fs.S3FileSystem(**options).exists(URL):
        return
    url, given = (f"simplecache::{URL}", {"s3": options}) if is_cached else (URL, options)
    with fsspec.open(url, "wb", **given) as file:
        file.write(b"half")
        if not failed.exists():
            failed.mkdir()
            keep_files(failed)
            raise OSError("the input is away")
        file.write(b" and half")


def check(folder):
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client() as client:
        future = client.submit(export, options, Path(folder, "failed"), not CONTROL, retries=1)
        if (error := within(60, future.result)) is None:
            held = s3fs.S3FileSystem(**options).cat(URL)
            return held != b"half and half" and f"the task succeeded, and left {held}"
        if "half written" not in str(error):
            raise HarnessError(error)
    return None


main(check)
