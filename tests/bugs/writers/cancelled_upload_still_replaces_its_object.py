"""A cancelled task replaces a whole object with part of one, in two ways that T138's fix missed.

``open_files`` through a cache commits its files itself. And a Python program that the task runs is
interrupted too, without our hooks. The control uses ``fsspec.open`` in the task.
The upload must be whole, or with --force the old object must stay.
"""

import subprocess
import sys
from pathlib import Path

import s3fs
from kit import CONTROL, until, wait_until
from kit.writers import Cluster, main, s3_server

EXPORT = """
import fsspec, os, time
fsspec.filesystem("s3", **{options}).ls("bucket")
with {opening}:
    file.write(b"half")
    os.mkdir({midway!r})
    time.sleep({seconds})
    file.write(b" and the rest")
"""


def export(code, as_program):
    subprocess.run([sys.executable, "-c", code], check=True) if as_program else exec(code, {})


def check(folder):
    force = "--force" in sys.argv
    wanted, seconds = (b"old", 600) if force else (b"half and the rest", 4)

    def spoilt():
        return {way: held for way in ways if (held := files.cat(f"bucket/{way}")) != wanted}

    with s3_server() as options, Cluster(folder) as cluster, cluster.client() as client:
        files = s3fs.S3FileSystem(**options)
        for way in (ways := ("open_files", "program")):
            files.pipe(url := f"s3://bucket/{way}", b"old")
            opening = f"fsspec.open({url!r}, 'wb', **{options}) as file"
            if way == "open_files" and not CONTROL:
                opening = f"fsspec.open_files(['simplecache::{url}'], 'wb', s3={options}) as [file]"
            midway = f"{folder}/{way}"
            code = EXPORT.format(options=options, opening=opening, midway=midway, seconds=seconds)
            future = client.submit(export, code, way == "program" and not CONTROL)
            until(Path(folder, way).exists)
            future.cancel(force)
        return wait_until(spoilt, 3) and f"whole objects were replaced: {spoilt()}"


main(check)
