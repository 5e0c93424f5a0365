"""Graphs that hold enough to take turns, and exchanges that are spilled early and backed up."""

from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

import dask.array as da
import numpy as np

from chaos import tasks
from chaos.workloads import Accept, Effects, Graph, Workload, plain, serial
from tidegraph import Client

_WIDTH = 40_000  # above the scheduler's ``large_frontier``
_PARTS, _SIDE = 48, 6144  # 302 MB


def _wide(rng: Random, effects: Effects) -> Workload:
    """Each layer reads the one before all over, so the whole of that is held."""
    salt, graph = rng.getrandbits(40), Graph()
    for layer in range(4):
        for i in range(_WIDTH):
            reads = [("x", layer - 1, j) for j in (i, rng.randrange(_WIDTH), rng.randrange(_WIDTH))]
            graph["x", layer, i] = (tasks.mix, salt + i, 16, 0.0, *(reads if layer else ()))
    keys = list(graph)[-_WIDTH:]
    return plain(graph, keys, expected=tasks.digest(serial(graph, keys)).hex())


def _band(first: int | None, pause: float, block_id: tuple[int, int]) -> np.ndarray:
    tasks.rest(pause)
    value = np.random.default_rng().integers(1 << 40) if first is None else first + block_id[0]
    return np.full((_SIDE // _PARTS, _SIDE), value, dtype=np.int64)


def _extremes(pause: float, block: np.ndarray) -> np.ndarray:
    tasks.rest(pause)
    bands = block.reshape(_PARTS, -1)
    return np.stack([bands.min(axis=1), bands.max(axis=1)], axis=1)


def _exchange(rng: Random, effects: Effects, *, random: bool) -> Workload:
    """Every merge must see the one value that fills each band."""
    first, pause = None if random else rng.getrandbits(30), rng.uniform(0.1, 0.5)
    meta, chunks = np.empty((0, 0), np.int64), ((_SIDE // _PARTS,) * _PARTS, (_SIDE,))

    def run(client: Client, accept: Accept) -> Any:
        bands = da.map_blocks(_band, first, pause, chunks=chunks, meta=meta)  # type: ignore[no-untyped-call]
        columns = bands.rechunk((-1, _SIDE // _PARTS))
        ends = columns.map_blocks(partial(_extremes, pause), chunks=(_PARTS, 2), meta=meta)
        job = client.submit(ends)
        accept(job.id)
        seen = [set(row.tolist()) for row in job.result()]
        return [({f"draw-{i}": x for i, x in enumerate(seen)}, b"")] if random else seen

    claims: dict[str, Any] = {"draws": _PARTS}
    if first is not None:
        claims = {"expected": tasks.digest([{first + i} for i in range(_PARTS)]).hex()}
    return Workload(run, claims | {"work": 2 * _PARTS * pause})


# How often each kind is chosen, and what makes it.
KINDS: dict[str, tuple[float, Callable[[Random, Effects], Workload]]] = {
    "wide": (4, _wide),
    "large rechunk": (1, partial(_exchange, random=False)),
    "large random rechunk": (1, partial(_exchange, random=True)),
}
WRITERS = ()


def build(kind: str, seed: int, effects: Effects) -> Workload:
    return KINDS[kind][1](Random(seed), effects)
