"""A retried job copies old values from a region that its process is still writing.

It writes another region of that array, and its task opens the array by its path. With --control
the job is submitted again, and so waits.
"""

import time
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import zarr
from kit import CONTROL, HarnessError, main, within
from kit.core import Cluster

from tidegraph import CannotRetry, Client, TaskError


def first_half(path, outage, flag):
    if outage.exists():
        raise OSError("the archive is offline")
    values = zarr.open(path)[:2]
    flag.touch()
    return values


def slowly(outage, flag):
    if outage.exists():
        raise OSError("the archive is offline")
    deadline = time.monotonic() + 10
    while not flag.exists() and time.monotonic() < deadline:
        time.sleep(0.1)
    return np.ones(2)


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2")
        (flags := Path(cluster.shared, "flags")).mkdir()
        outage, flag, path = flags / "outage", flags / "read", f"{cluster.shared}/out/a.zarr"
        target = zarr.create_array(path, shape=(4,), chunks=(2,), dtype="f8")
        target[:] = -1

        def write(start, *call):
            values = da.from_delayed(dask.delayed(call[0])(*call[1:], outage, flag), (2,), float)
            return values.to_zarr(target, region=(slice(start, start + 2),), compute=False)

        with Client(cluster.file) as client:
            writes = [write(0, slowly), write(2, first_half, path)]
            outage.touch()
            jobs = [client.submit(x) for x in writes]
            if not all(isinstance(within(60, job.result), TaskError) for job in jobs):
                raise HarnessError("the jobs did not fail")
            outage.unlink()
            for number, x in enumerate(writes):
                try:
                    jobs[number] = client.submit(x) if CONTROL else jobs[number].retry()
                except CannotRetry:
                    jobs[number] = client.submit(x)
            if any(isinstance(within(60, job.result), TaskError) for job in jobs):
                return None  # which is no silent loss
            if (got := target[:].tolist()) != [1, 1, 1, 1]:
                return f"both jobs succeeded, and the array holds {got}, not four ones"


main(check)
