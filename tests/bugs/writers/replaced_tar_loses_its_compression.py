"""A ``.tar.bz2`` or ``.tar.xz`` that was replaced after it was opened cannot be read by tasks.

The copy that they are given has lost the extension that tells its compression. ``--control`` uses gzip.
"""

import io
import os
import sys
import tarfile
import tempfile
import traceback

import dask
import fsspec

from tidegraph import Client

CONTROL = "--control" in sys.argv

KIND = "gz" if CONTROL else "bz2"


def download(path):
    with tarfile.open(f"{path}.part", f"w:{KIND}") as archive:
        entry = tarfile.TarInfo("x")
        entry.size = 1
        archive.addfile(entry, io.BytesIO(b"1"))
    os.replace(f"{path}.part", path)


def check():
    with tempfile.TemporaryDirectory() as folder, Client(n_workers=1, progress=False):
        download(path := f"{folder}/data.tar.{KIND}")
        archive, name = fsspec.core.url_to_fs(f"simplecache::tar://x::{path}")
        download(path)
        try:
            got = dask.delayed(lambda: archive.cat(name))().compute()
        except Exception as error:
            return [f"the task failed: {str(error)[:200]}"]
    return [] if got == b"1" else [f"the task read {got}"]


if __name__ == "__main__":
    try:
        problems = check()
    except BaseException:
        traceback.print_exc()
        sys.exit(2)
    print("\n".join(f"BUG: {x}" for x in problems) or "ok")
    sys.exit(1 if problems else 0)
