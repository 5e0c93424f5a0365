"""Dask's writers, given fsspec's ``zip`` file system, return and leave an archive without the rows.

Each worker unpickles a file system of its own, which opens the archive again for writing and is
never closed. An archive that was being added to loses its old members too. No fault is needed.
A refusal that leaves the old members readable is fine. ``--control`` writes serially.
"""

import gc
import os
import zipfile

import dask
import dask.dataframe as dd
import fsspec
import pandas as pd
from kit import CONTROL
from kit.writers import Cluster, main

from tidegraph import GraphError


def parquet(frame, path, mode):
    archive = fsspec.filesystem("zip", fo=path, mode=mode)
    try:
        frame.to_parquet("rows", filesystem=archive)
    finally:
        archive.close()


def csv(frame, path, mode):
    frame.to_csv(f"zip://rows-*.csv::{path}", storage_options={"zip": {"mode": mode}})
    gc.collect()  # which closes the archive


def members(path):
    try:
        with zipfile.ZipFile(path) as archive:
            return [name for name in archive.namelist() if archive.read(name)]
    except (zipfile.BadZipFile, FileNotFoundError) as error:
        return [f"unreadable: {error}"]


def check(folder):
    wrong = []
    frame = dd.from_pandas(pd.DataFrame({"x": range(100)}), 4)
    serial = {"scheduler": "sync"} if CONTROL else {}
    with Cluster(folder) as cluster, cluster.client(), dask.config.set(serial):
        for write, mode in ((parquet, "w"), (parquet, "a"), (csv, "w"), (csv, "a")):
            path = os.path.join(folder, f"{write.__name__}-{mode}.zip")
            old = ["old.txt"] * (mode == "a")
            with zipfile.ZipFile(path, "w") as archive:
                archive.writestr("old.txt", "the only copy")
            try:
                write(frame, path, mode)
                count = len(old) + 4
            except GraphError:
                count = len(old)
            found = members(path)
            if count and (len(found) != count or not set(old) <= set(found)):
                wrong.append(f"{write.__name__}, mode {mode!r}: {count} members due, found {found}")
    return "; ".join(wrong)


main(check)
