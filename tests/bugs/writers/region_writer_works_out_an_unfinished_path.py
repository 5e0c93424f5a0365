"""A job that writes one region works out the array's path, and reads another that is unfinished.

Its task is given the run's folder, and opens the array in it. It neither waits for its process's
earlier write nor fails, and stores fill values. With --control the job writes another array.
"""

import os
import time
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import zarr
from kit import CONTROL, main, within
from kit.core import Cluster

from tidegraph import Client, TaskError


def first_step(flag):
    deadline = time.monotonic() + 10
    while not flag.exists() and time.monotonic() < deadline:
        time.sleep(0.1)
    return np.ones(2)


def next_step(folder, flag):
    try:
        return zarr.open(os.path.join(folder, "state.zarr"), mode="r")[:2] + 1
    finally:
        flag.touch()


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        run, flag = os.path.join(cluster.shared, "run"), Path(cluster.shared, "read")
        state, other = (
            zarr.create_array(os.path.join(run, name), shape=(4,), chunks=(2,), dtype="f8")
            for name in ("state.zarr", "other.zarr")
        )
        with Client(cluster.file) as client:

            def write(step, target, start):
                values, region = da.from_delayed(step, (2,), float), (slice(start, start + 2),)
                return client.submit(values.to_zarr(target, region=region, compute=False))

            target = other if CONTROL else state
            first = write(dask.delayed(first_step)(flag), state, 0)
            second = write(dask.delayed(next_step)(run, flag), target, 2)
            outcome = within(60, second.result)
            first.result(60)
            if not isinstance(outcome, TaskError) and (got := target[2:].tolist()) != [2, 2]:
                return f"both jobs succeeded, and the second wrote {got}, not [2, 2]"


main(check)
