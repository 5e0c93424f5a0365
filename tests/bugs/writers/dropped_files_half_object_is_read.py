"""Half an object that a cancelled task left on S3 is read with no error.

An exception that the task catches drops an unclosed file, whose finalizer completes the upload.
The control's file is closed by ``with`` as the exception passes, and its object is refused.
"""

import contextlib
import gc
import time
from pathlib import Path

import s3fs
from kit import CONTROL, until
from kit.writers import Cluster, main, s3_server

from tidegraph import TaskError

URL = "s3://bucket/export"


def fill(file):
    file.write(b"half")
    raise ValueError("the rest is unavailable")


def export(options, midway, closes):
    store = s3fs.S3FileSystem(**options)
    with contextlib.suppress(ValueError):
        if closes:
            with store.open(URL, "wb") as file:
                fill(file)
        else:
            fill(store.open(URL, "wb"))
    gc.collect()
    midway.mkdir()
    time.sleep(600)


def read(options):
    with s3fs.S3FileSystem(**options).open(URL) as file:
        return file.read()


def check(folder):
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client() as client:
        s3fs.S3FileSystem(**options).pipe(URL, b"old")
        future = client.submit(export, options, midway := Path(folder, "midway"), CONTROL)
        until(midway.exists)
        future.cancel(force=True)
        try:
            found = client.submit(read, options).result()
        except TaskError as error:
            if "UnfinishedFile" not in str(error):
                raise
            return None
        return found != b"old" and f"a later task read {found!r}"


main(check)
