"""Five rechunks on local processes, over sockets, calm and then with deaths that never stop.

python -m benchmarks.parts.exchange_deaths WORKERS CHUNKS SECONDS_A_TASK [GAP]

Chunks are of 4 MB, and a worker has 300 MB. Tasks sleep, so the workers need few cores.
"""

# mypy: allow-untyped-calls

import sys
import time
from functools import partial
from typing import Any

import dask.array as da
import numpy as np

from benchmarks.support.clusters import meanwhile, warm_cluster
from benchmarks.support.saboteur import Saboteur
from benchmarks.support.trials import deadline, require_right

_CHUNK_ITEMS = 500_000
_GIVE_UP = 4  # times the calm run


def step(block: Any, axis: int, seconds: float) -> Any:
    """It needs the whole of this axis."""
    time.sleep(seconds)
    return block.cumsum(axis) % 1009


def chain(chunks: int, seconds: float) -> Any:
    width = _CHUNK_ITEMS // chunks
    rows, columns = (1, chunks * width), (chunks, width)
    array = da.random.default_rng(0).integers(1009, size=(chunks, chunks * width), chunks=rows)
    for axis in (0, 1, 0, 1, 0):
        array = array.rechunk(rows if axis else columns)
        array = array.map_blocks(step, axis, seconds, meta=array._meta)
    return array.sum(0)


def expected(chunks: int) -> Any:
    size = chunks, _CHUNK_ITEMS // chunks * chunks
    array = da.random.default_rng(0).integers(1009, size=size, chunks=(1, size[1])).compute()
    for axis in (0, 1, 0, 1, 0):
        array = step(array, axis, 0)
    return array.sum(0)


def main(workers: int, chunks: int, seconds: float, gap: float = 10.0) -> None:
    right, limit = expected(chunks), 3600.0
    for stormy in (False, True):
        with warm_cluster(workers, memory_limit="300MB", share_memory=False) as (cluster, client):
            saboteur, began = Saboteur(cluster, 0), time.perf_counter()
            fault = partial(saboteur.drizzle, gap) if stormy else saboteur.none
            with meanwhile(saboteur.over, fault), deadline(limit):
                require_right(np.array_equal(chain(chunks, seconds).compute(), right))
                took = time.perf_counter() - began
            counters = client.status().cluster.counters
            print(f"{took:.0f} s, {saboteur.struck} killed", end="")
            for name in ("tasks recomputed", "backups ordered"):
                print(f", {counters.get(name, 0)} {name}", end="")
            print(flush=True)
            limit = _GIVE_UP * took


if __name__ == "__main__":
    main(*map(int, sys.argv[1:3]), *map(float, sys.argv[3:]))
