"""A group in a closed ``ZipStore`` has no members once it has been sent to a task, or back.

A closed archive still knows its list of files, and Zarr lists from that without opening it. The
copy has an empty list, so a sum over the group's arrays is 0. No fault is needed.
``--control`` runs the same graphs serially.
"""

import os

import dask
import numpy as np
import zarr
from kit import CONTROL
from kit.writers import Cluster, main
from zarr.storage import ZipStore


def save(path):
    with ZipStore(path, mode="a") as store:
        group = zarr.open_group(store, mode="a")
        group.create_array("t", data=np.arange(10.0))
    return group


def total(group):
    return sum(float(array[:].sum()) for _, array in group.arrays())


def check(folder):
    wrong = []
    serial = {"scheduler": "sync"} if CONTROL else {}
    with Cluster(folder, 1) as cluster, cluster.client():
        sent = save(os.path.join(folder, "sent.zip"))
        if (found := dask.delayed(total)(sent).compute(**serial)) != 45:
            wrong.append(f"a task summed the group to {found}, not 45")
        returned = dask.delayed(save)(os.path.join(folder, "returned.zip")).compute(**serial)
        if (names := list(returned.array_keys())) != ["t"]:
            wrong.append(f"a task's group lists {names}, not ['t']")
    return "; ".join(wrong)


main(check)
