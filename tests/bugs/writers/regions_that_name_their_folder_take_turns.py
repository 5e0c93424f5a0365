"""Jobs that write disjoint regions run one at a time if their tasks name the array's parent folder.

Each loads an input from that folder, and none reads the array. Here a task waits for the other to
begin, so no clock judges them. With --control the inputs are in another folder.
"""

import os
import time
from pathlib import Path

import dask.array as da
import numpy as np
import zarr
from kit import CONTROL, main
from kit.core import Cluster

from tidegraph import Client


def load(block, folder, number, flags):
    Path(flags, str(number)).touch()
    deadline = time.monotonic() + 25
    while len(os.listdir(flags)) < 2 and time.monotonic() < deadline:
        time.sleep(0.1)
    return np.load(os.path.join(folder, "input.npy")) * len(os.listdir(flags))


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        flags, run, other = (os.path.join(cluster.shared, x) for x in ("flags", "run", "other"))
        for folder in flags, run, other:
            os.mkdir(folder)
        folder = other if CONTROL else run
        np.save(os.path.join(folder, "input.npy"), np.ones(1))
        target = zarr.create_array(f"{run}/out.zarr", shape=(2,), chunks=(1,), dtype="f8")
        with Client(cluster.file) as client:
            jobs = []
            for number in range(2):
                x = da.ones(1).map_blocks(load, folder, number, flags, meta=np.empty(0))
                write = x.to_zarr(target, region=(slice(number, number + 1),), compute=False)
                jobs.append(client.submit(write))
            for job in jobs:
                job.result(60)
            if target[0] != 2:
                return "the second region did not begin in 25 s, beside an idle slot"


main(check)
