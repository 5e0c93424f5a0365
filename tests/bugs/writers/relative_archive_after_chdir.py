"""An archive that was opened by a relative name is read from the folder where the client ends up.

A loop enters each year's folder and opens its ``data.zip`` or ``data.tar``. The graph is computed
afterwards, and every year silently has the last one's numbers. No fault is needed. ``--control``
opens them by absolute paths.
"""

import os
import tarfile
import zipfile

import dask
import fsspec
from kit import CONTROL
from kit.writers import Cluster, main

YEARS = [2001, 2002, 2003]


def read(archive):
    with archive.open("year.txt") as file:
        return int(file.read())


def check(folder):
    calls = {"zip": [], "tar": []}
    with Cluster(folder, 1) as cluster, cluster.client():
        for year in YEARS:
            os.mkdir(place := os.path.join(folder, str(year)))
            os.chdir(place)
            with open("year.txt", "w") as file:
                file.write(str(year))
            with zipfile.ZipFile("data.zip", "w") as zipped, tarfile.open("data.tar", "w") as tar:
                zipped.write("year.txt")
                tar.add("year.txt")
            for kind, own in calls.items():
                name = os.path.abspath(f"data.{kind}") if CONTROL else f"data.{kind}"
                own.append(dask.delayed(read)(fsspec.filesystem(kind, fo=name)))
        assert dask.compute(calls, scheduler="sync")[0] == dict.fromkeys(calls, YEARS)
        (found,) = dask.compute(calls)
    return "; ".join(f"{kind}: {years}" for kind, years in found.items() if years != YEARS)


main(check)
