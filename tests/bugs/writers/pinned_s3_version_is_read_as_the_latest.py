"""A netCDF file that was opened at one version of an S3 object is silently read at the latest.

Nothing changes while the program runs: both versions were there before. The open file's pickle has
its path and not its version. No fault is needed, and a refusal is fine.
``--control`` computes serially.
"""

import os

import numpy as np
import s3fs
import xarray as xr
from kit import CONTROL
from kit.writers import Cluster, main, s3_server

from tidegraph import GraphError


def check(folder):
    serial = {"scheduler": "sync"} if CONTROL else {}
    with s3_server() as options, Cluster(folder) as cluster, cluster.client():
        s3 = s3fs.S3FileSystem(version_aware=True, **options)
        s3.make_bucket_versioned("bucket")
        versions = []
        for release in (1.0, 2.0):
            xr.DataArray(np.full(100, release)).to_netcdf(local := os.path.join(folder, "a.nc"))
            s3.put(local, "bucket/a.nc")
            versions.append(s3.info("bucket/a.nc", refresh=True)["VersionId"])
        file = s3.open("bucket/a.nc", version_id=versions[0])
        first = xr.open_dataarray(file, engine="h5netcdf", chunks=50)
        try:
            mean = float(first.mean().compute(**serial))
        except GraphError:
            return None
    return mean != 1.0 and f"release 1 was opened, but the mean is {mean}"


main(check)
