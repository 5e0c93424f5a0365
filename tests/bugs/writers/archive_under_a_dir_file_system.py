"""An archive that is opened through fsspec's ``dir`` file system cannot be read in a task.

Its name is relative to that file system's folder. It is sent as an absolute path, which is then put
below that folder again. No fault is needed. ``--control`` runs the same graphs serially.
"""

import os
import zipfile

import dask.dataframe as dd
from kit import CONTROL
from kit.writers import Cluster, main

from tidegraph.errors import TaskError


def check(folder):
    with zipfile.ZipFile(os.path.join(folder, "data.zip"), "w") as archive:
        archive.writestr("a.csv", "a\n1\n2\n")
    serial = {"scheduler": "sync"} if CONTROL else {}
    with Cluster(folder, 1) as cluster, cluster.client():
        frame = dd.read_csv(f"zip://a.csv::dir://data.zip::file://{folder}")
        try:
            total = frame.a.sum().compute(**serial)
        except TaskError as error:
            return str(error).splitlines()[0]
    return total != 3 and f"the sum is {total}"


main(check)
