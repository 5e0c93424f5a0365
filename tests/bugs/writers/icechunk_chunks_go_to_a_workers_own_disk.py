"""A worker that lacks a mount writes Icechunk's chunks to its own disk, and the commit succeeds. Needs root.

The control's worker has the mount.
"""

import os
import subprocess
import sys

import dask.array as da
import icechunk
import numpy as np
import kit
from kit.writers import Cluster, main
import xarray as xr
import zarr
from icechunk.xarray import to_icechunk

from tidegraph import TaskError


def check(folder):
    icechunk.set_logs_filter("error")
    os.mkdir(data := f"{folder}/data")
    values = np.arange(1.0, 6001)
    os.environ["TIDEGRAPH_COMPARE_MOUNTS"] = "0"  # or no task would start
    with Cluster(folder, 0) as cluster:
        hide = "true" if kit.CONTROL else f"mount -t tmpfs none {data}"
        command = f'{hide} && exec "$0" -m tidegraph worker --slots 1 --cluster-file {cluster.file}'
        worker = subprocess.Popen(["unshare", "--mount", "sh", "-c", command, sys.executable], cwd=folder)
        try:
            with cluster.client(1):
                repository = icechunk.Repository.create(icechunk.local_filesystem_storage(f"{data}/ice"))
                session = repository.writable_session("main")
                try:
                    to_icechunk(xr.Dataset({"v": ("t", da.from_array(values, 1000))}), session)
                except TaskError as error:
                    if kit.CONTROL or "cannot see" not in str(error):
                        raise
                    return None
                session.commit("values")
        finally:
            cluster.kill(worker)
    try:
        stored = zarr.open_array(repository.readonly_session("main").store, path="v", mode="r")[:]
    except icechunk.IcechunkError as error:
        return f"the commit succeeded, but cannot be read: {error!r:.200}"
    return not np.array_equal(stored, values) and "the commit has other values"


if __name__ == "__main__":
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        sys.exit(2)
    main(check)
