"""A lazy netCDF save pours its values into another analyst's finished file, and both calls return. No fault.

Ann builds `to_netcdf(compute=False)` for January. Bob, in another process, saves February to the same path, and returns.
Ann computes, and returns. The file has February's dates and attributes with January's values: it is neither's file.
With --lazy, bob's save is lazy too, and is computed first. The control has ann compute before bob calls.
With --abandon there is an old file, both build a lazy save, and neither computes it: ann's process ends, then bob's.
The old file is deleted, and ann's empty skeleton is left at the path. In that control, ann ends before bob starts.
"""

import os
import subprocess
import sys

import kit
from kit.writers import Cluster, main
import xarray as xr

MONTH = """
import dask.array as da, pandas as pd, xarray as xr
def month(n):
    days = pd.date_range(f"2026-0{n}-01", periods=20)
    return xr.Dataset({"v": ("time", da.full(20, float(n), chunks=5))}, {"time": days}, {"month": n})
"""
exec(MONTH)


def abandon(folder, path):
    old = month(3).compute(scheduler="sync")
    old.to_netcdf(path)
    with Cluster(folder, 1) as cluster:
        cluster.client().close()
        analysts = []
        for n in (1, 2):
            script = MONTH + f"import tidegraph; c = tidegraph.Client({cluster.file!r}, progress=False)\n"
            script += f"lazy = month({n}).to_netcdf({path!r}, compute=False); print(flush=True); open(0).read()"
            analysts.append(subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            analysts[-1].stdout.readline()
            if kit.CONTROL:
                analysts.pop().communicate(timeout=60)
        for analyst in analysts:
            analyst.communicate(timeout=60)
    got = xr.load_dataset(path)
    return not got.identical(old) and f"the old file is gone: the path has month {got.month}, with values {got.v.values[:3]}"


def check(folder):
    path = f"{folder}/latest.nc"
    if "--abandon" in sys.argv:
        return abandon(folder, path)
    with Cluster(folder, 2) as cluster, cluster.client(user="ann"):
        january = month(1).to_netcdf(path, compute=False)
        if kit.CONTROL:
            january.compute()
        bob = MONTH + f"import tidegraph; c = tidegraph.Client({cluster.file!r}, user='bob', progress=False)\n"
        bob += f"month(2).to_netcdf({path!r}" + (", compute=False).compute()" if "--lazy" in sys.argv else ")")
        done = subprocess.run([sys.executable, "-c", bob], capture_output=True, text=True, timeout=90)
        if done.returncode:
            if kit.CONTROL:
                raise kit.HarnessError(done.stderr)
            print("bob's call raised:", done.stderr.splitlines()[-1])
        if not kit.CONTROL:
            try:
                january.compute()
            except Exception as error:
                print("ann's call raised:", repr(error))
    got = xr.load_dataset(path)
    if not any(got.identical(month(n).compute(scheduler="sync")) for n in (1, 2)):
        return f"the file has the dates of month {got.time.dt.month.values[0]}, and the values of month {got.v.values[0]:.0f}"


if __name__ == "__main__":
    main(check)
