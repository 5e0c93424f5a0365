"""A cancelled run's clean-up deletes what its user writes after the cancellation has returned.

The task removes its output folder as it ends, which takes it three seconds. Its user
cancels it, and writes that folder with ``to_zarr`` instead, or with ``--script`` from the script.
The write returns, and is then deleted. The control waits for the clean-up before it writes.
"""

import shutil
import sys
import time
from pathlib import Path

import dask
import dask.array as da
from kit import CONTROL, main, until
from kit.core import Cluster

from tidegraph import Client


def convert(out):
    try:
        out.mkdir()
        time.sleep(2)
    finally:
        time.sleep(3)
        shutil.rmtree(out)


def check():
    with Cluster() as cluster:
        cluster.add_workers(1, "--slots", "2", "--memory-limit", "2GB")
        out = Path(cluster.shared) / "out"
        with Client(cluster.file) as client:
            array = da.ones(64, chunks=2)
            for number in range(3):  # so that both executors have imported Zarr
                array.to_zarr(f"{out}-{number}")
            job = client.submit(dask.delayed(convert)(out))
            until(out.exists)
            job.cancel()
            time.sleep(7 if CONTROL else 0)
            if "--script" in sys.argv:
                out.mkdir(exist_ok=True)
                (out / "zarr.json").write_text("{}")
            else:
                array.to_zarr(str(out), mode="w")
            time.sleep(7)
            return not (out / "zarr.json").exists() and "a write that had returned is gone"


main(check)
