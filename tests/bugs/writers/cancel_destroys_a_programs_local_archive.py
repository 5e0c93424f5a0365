"""Cancelling a task destroys the local archive that its program was adding to.

The program has read a local Zarr array, so it has an event loop. It is taken for an uploader, and
killed where Ctrl-C would let it close the archive. The control's program reads no array.
"""

import subprocess
import sys
import zipfile
from pathlib import Path

import zarr
from kit import CONTROL, until
from kit.writers import Cluster, main

ADD = """
import os, time, zarr, zipfile
if {reads}:
    zarr.open_array("input")[:]
with zipfile.ZipFile("days.zip", "a") as archive:
    archive.writestr("today", os.urandom(100_000))
    os.mkdir("midway")
    time.sleep(6)
"""


def run(code, folder):
    program = subprocess.Popen([sys.executable, "-c", code], cwd=folder)
    try:
        program.wait()
    finally:
        program.wait()


def check(folder):
    zarr.create_array(f"{folder}/input", shape=1, dtype=int)
    with zipfile.ZipFile(path := Path(folder, "days.zip"), "w") as archive:
        archive.writestr("yesterday", b"old")
    with Cluster(folder, 1) as cluster, cluster.client() as client:
        future = client.submit(run, ADD.format(reads=not CONTROL), folder)
        until(Path(folder, "midway").exists)
        future.cancel()
        return not zipfile.is_zipfile(path) and "the archive is unreadable"


main(check)
