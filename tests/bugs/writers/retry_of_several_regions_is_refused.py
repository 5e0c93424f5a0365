"""Jobs that write disjoint regions fail in one outage, and only the first can be retried.

The second waits for the first, and then takes its chunks for somebody else's later write.
With --control each job has a store of its own.
"""

import os
from pathlib import Path

import dask.array as da
import numpy as np
import xarray as xr
from kit import CONTROL, HarnessError, main, within
from kit.core import Cluster

from tidegraph import CannotRetry, Client, TaskError


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "4", "--memory-limit", "2GB")
        os.chdir(cluster.shared)
        os.mkdir("flags")
        outage = Path("flags/outage").absolute()

        def load(block):
            if outage.exists():
                raise OSError("the archive is offline")
            return block

        def days(start, stop):
            values = da.arange(float(start), stop, chunks=2).map_blocks(load, meta=np.empty(0))
            return xr.Dataset({"v": ("t", values)}, coords={"t": np.arange(start, stop)})

        with Client(cluster.file) as client:
            paths = {start: f"{start * CONTROL}.zarr" for start in (0, 2, 4)}
            for path in set(paths.values()):
                days(0, 6).to_zarr(path, compute=False)
            outage.touch()
            jobs = [
                client.submit(days(start, start + 2).to_zarr(path, region="auto", compute=False))
                for start, path in paths.items()
            ]
            if not all(isinstance(within(60, job.result), TaskError) for job in jobs):
                raise HarnessError("the jobs did not fail")
            outage.unlink()
            try:
                client.retry(jobs)
            except CannotRetry as error:
                return str(error)
            for job in jobs:
                job.result(60)
            got = [float(xr.open_zarr(path).v[start + 1]) for start, path in paths.items()]
            if got != [1, 3, 5]:
                return f"the regions end with {got}"


main(check)
