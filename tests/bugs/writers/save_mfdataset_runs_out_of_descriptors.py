"""`save_mfdataset` of 1,000 files (three years of days) fails at the usual limit of 1,024 descriptors.

Each file now has a `holding()` of its own, with an open lock file and a thread. No fault is needed, and
it works at b0425c1. The control keeps a high limit.
"""

import os
import resource

import dask.array as da
import kit
from kit.writers import Cluster, main
import xarray as xr

FILES = 1000


def check(folder):
    with Cluster(folder, 2) as cluster, cluster.client():
        before = resource.getrlimit(resource.RLIMIT_NOFILE)
        os.mkdir(out := os.path.join(folder, "out"))
        sets = [xr.Dataset({"a": ("x", da.full(3, day))}) for day in range(FILES)]
        resource.setrlimit(resource.RLIMIT_NOFILE, (before[1] if kit.CONTROL else 1024, before[1]))
        try:
            xr.save_mfdataset(sets, [f"{out}/{day}.nc" for day in range(FILES)])
        except OSError as error:
            return f"save_mfdataset raised {error!r}"
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, before)


if __name__ == "__main__":
    main(check)
