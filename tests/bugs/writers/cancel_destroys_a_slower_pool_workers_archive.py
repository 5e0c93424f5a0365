"""Cancelling a task destroys the archive that the slower of its pool's two workers was adding to.

In the control both close their archives at once.
"""

import time
import zipfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from kit import CONTROL, until
from kit.writers import Cluster, main


def add(path, delay):
    with zipfile.ZipFile(path, "a") as archive:
        archive.writestr("today", bytes(100_000))
        try:
            path.with_suffix("").mkdir()
            time.sleep(4)
        finally:
            time.sleep(delay)


def run(paths, delays):
    with ProcessPoolExecutor(2) as pool:
        list(pool.map(add, paths, delays))


def check(folder):
    paths = [Path(folder, f"{name}.zip") for name in "abcd"]
    for path in paths:
        with zipfile.ZipFile(path, "w") as archive:
            archive.writestr("yesterday", b"old")
    with Cluster(folder, 1) as cluster, cluster.client() as client:
        future = client.submit(run, paths, [0 if CONTROL else 1, 0, 0, 0])
        until(lambda: all(path.with_suffix("").exists() for path in paths[:2]))
        future.cancel()
        return not all(map(zipfile.is_zipfile, paths)) and "an archive is unreadable"


main(check)
