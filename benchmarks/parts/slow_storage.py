"""Quadratic means from a store that answers at once or after 30 ms, with 1 to 4 slots a core.

A second slot is the most that any way of keeping an executor fed could gain. Executors read ahead
only in a store that is read-only, so a writable one shows what they would do without.
"""

# mypy: allow-untyped-calls

import asyncio
import os
import time
from typing import Any

import xarray as xr
from zarr.storage import LocalStore

from benchmarks.support.references import FULL_SIZE, require_same, stored
from benchmarks.workloads.inputs import Inputs
from tidegraph import Client, LocalCluster

_CORES = 4
_REPEATS = 3


class SlowStore(LocalStore):
    async def get(self, *arguments: Any, **options: Any) -> Any:
        await asyncio.sleep(0.03)
        return await super().get(*arguments, **options)


def _means(kind: type[LocalStore], read_only: bool = True, steps: int | None = None) -> Any:
    folder = stored(Inputs.sized(FULL_SIZE / 4, 10**6)).folder
    stores = {name: kind(f"{folder}/{name}.zarr", read_only=read_only) for name in "uv"}
    u, v = (
        xr.open_dataset(
            store, engine="zarr", chunks={}, mode="r" if read_only else "r+", consolidated=False
        )[name]
        for name, store in stores.items()
    )
    products = xr.Dataset({"uu": u * u, "vv": v * v, "uv": u * v})
    return products.isel(time=slice(steps)).mean("time")


def _report(label: str, means: Any, expected: Any, **options: Any) -> None:
    seconds = []
    for _ in range(_REPEATS):
        start = time.monotonic()
        answer = means.compute(**options)
        seconds.append(f"{time.monotonic() - start:.2f}")
        require_same(answer, expected)
    print(f"{label}:", *seconds, flush=True)


def main() -> None:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:_CORES])
    threads = {"scheduler": "threads", "num_workers": _CORES}
    expected = _means(LocalStore).compute(**threads)
    _report("Dask's threads, 30 ms", _means(SlowStore), expected, **threads)
    for slots in (1, 2, 4):
        with LocalCluster(_CORES, slots=slots) as cluster, Client(cluster, progress=False):
            _means(SlowStore, steps=64 * slots).compute()  # for the imports
            _report(f"{slots} a core, at once", _means(LocalStore), expected)
            _report(f"{slots} a core, 30 ms", _means(SlowStore), expected)
            _report(f"{slots} a core, 30 ms, no reading ahead", _means(SlowStore, False), expected)


if __name__ == "__main__":
    main()
