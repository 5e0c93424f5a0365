"""Analyses that are nearly all exchange. ``median``, among the usual ones, is another."""

# mypy: allow-untyped-calls

import math
from dataclasses import replace
from typing import Any

import dask.array as da
import numpy as np

from benchmarks.workloads import climate
from benchmarks.workloads.analyses import Analysis
from benchmarks.workloads.inputs import Inputs


def skewed_join(inputs: Inputs) -> Any:
    """A join of the full size. At a thousand partitions, the largest has ten times the mean."""
    tables = climate.Tables.sized(0, inputs.total_bytes, inputs.chunk_bytes)
    return replace(tables, one_in=40).weighted_sum(str(inputs.reader))


def rechunk_chain(inputs: Inputs) -> Any:
    """Five rechunks, between maps and series. Each step needs the chunks that it is given."""
    tas = inputs.field("tas")
    side = max(1, math.isqrt(inputs.chunk_bytes // (4 * tas.sizes["time"])))
    series = {"time": -1, "lat": side, "lon": side}
    maps = {"time": inputs.chunk_steps, "lat": -1, "lon": -1}
    for _ in range(2):
        tas = tas.chunk(series)
        tas = tas.copy(data=tas.data.map_blocks(_from_first, 0)).chunk(maps)
        tas = tas.copy(data=tas.data.map_blocks(_from_first, 2))
    return abs(tas.chunk(series)).mean("time")


def _from_first(block: Any, axis: int) -> Any:
    return block - block.take([0], axis) / 2


def column_sums(inputs: Inputs) -> Any:
    """Rows of bytes become columns. Each is summed with weights, so that its order matters."""
    chunks = (1,) * inputs.steps, (inputs.rows,)
    rows = da.map_blocks(_row, inputs.rows, inputs.reader, chunks=chunks, meta=np.uint8([[]]))
    return rows.rechunk((-1, 1)).map_blocks(_weighted_sum, drop_axis=0, meta=np.int64([]))


def expected_column_sums(inputs: Inputs) -> Any:
    rows = (_row(inputs.rows, inputs.reader, (i, 0))[0] for i in range(inputs.steps))
    return sum(row.astype(np.int64) * i for i, row in enumerate(rows, 1))


def _row(length: int, seed: int, block_id: tuple[int, int]) -> Any:
    return np.random.default_rng((seed, block_id[0])).integers(0, 256, (1, length), np.uint8)


def _weighted_sum(column: Any) -> Any:
    return np.arange(1, len(column) + 1) @ column


EXCHANGES: dict[str, Analysis] = {"skewed-join": skewed_join, "rechunk-chain": rechunk_chain}
