"""The benchmarks' night of sixty users, at a small size. Every cell is held to a serial run's."""

import os
import subprocess
import sys

from tests.outside.cluster import ROOT
from tests.outside.workloads import workload

USERS, TOTAL, CHUNKS, ROWS, SEED = 60, 2_000_000_000, [4_000_000, 1_000_000], 90, 26


def prepare() -> None:
    """The serial answers are made in processes that have no client."""
    sizes = ["--users", USERS, "--total", f"{TOTAL}B", "--rows", ROWS, "--seed", SEED]
    sizes += ["--chunks", ",".join(f"{size}B" for size in CHUNKS)]
    command = [sys.executable, "-m", "benchmarks", "lab-night", "--prepare", "--whole", *sizes]
    subprocess.run(list(map(str, command)), cwd=ROOT, check=True)


@workload(1)
def night(op):
    import xarray as xr

    from benchmarks.support import analysts
    from benchmarks.support.cache import cache_folder
    from benchmarks.workloads.lab import KINDS, deal

    number = int(op.name.split(".")[0][1:]) % USERS
    job = deal(USERS, TOTAL, CHUNKS, ROWS, list(KINDS), SEED, True)[number]
    op.note("deals", job=job.name)
    if job.reads:
        sst = xr.open_zarr(analysts.stored(job, cache_folder()), consolidated=False)["sst"]
    else:
        sst = job.field.array()
    result = job.result(sst)
    if job.writes:
        path = op.path("product.zarr")
        op.insist(lambda: result.to_zarr(path, mode="w", consolidated=False))
        answer = xr.load_dataset(path, engine="zarr", consolidated=False)["product"]
        subprocess.run(["rm", "-r", os.path.dirname(path)], check=True)
    else:
        answer = op.insist(result.compute)
    op.answer("the serial answer", analysts.is_right(job, answer, whole=True), True)
    op.rest(20)
