"""References that are corrected in memory, after a first graph has used them, are read as they were.

No fault is needed. ``--control`` corrects them before any graph.
"""

import json
import os

import dask
import fsspec
from kit import CONTROL
from kit.writers import Cluster, main


def read(references):
    return references.cat("scale")


def check(folder):
    with open(path := os.path.join(folder, "references.json"), "w") as file:
        json.dump({"scale": "1"}, file)
    with Cluster(folder, 1) as cluster, cluster.client():
        references = fsspec.filesystem("reference", fo=path)
        if not CONTROL:
            dask.delayed(read)(references).compute()
        references.pipe("scale", b"10")
        found = dask.delayed(read)(references).compute()
    return found != read(references) and f"a task read {found}, and the client {read(references)}"


main(check)
