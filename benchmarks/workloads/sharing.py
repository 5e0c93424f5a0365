"""Four jobs on daily maps that the workers make, to be run as one user's or as many users'.

A map is one fixed pattern times that day's level. So the right answer is the same arithmetic on
the levels alone, times the pattern, and yet it depends on every chunk and on its place.
"""

# mypy: allow-untyped-calls

import math
from collections.abc import Callable
from typing import Any, NamedTuple

import dask.array as da
import numpy as np
import pandas as pd
import xarray as xr

Shape = tuple[int, int]

_FAN_IN = 4  # as in Dask's own sums


def shares(chunks: int, users: int) -> list[int]:
    """Divide the chunks as 1/rank. The first user has what rounding leaves."""
    first = chunks / sum(1 / rank for rank in range(1, users + 1))
    others = [max(1, round(first / rank)) for rank in range(2, users + 1)]
    return [chunks - sum(others), *others]


def _pattern(shape: Shape) -> Any:
    return np.add.outer(np.arange(1.0, shape[0] + 1), np.arange(shape[1]) % 7)


def _levels(chunk: int, steps: int, seed: int) -> Any:
    """Small whole numbers, whose sums are exact in doubles."""
    return np.random.default_rng([seed, chunk]).integers(1, 100, steps).astype(float)


def _series(chunks: int, steps: int, seed: int) -> Any:
    return np.concatenate([_levels(chunk, steps, seed) for chunk in range(chunks)])


def _chunk(shape: Shape, steps: int, seed: int, block_id: tuple[int, ...]) -> Any:
    return np.multiply.outer(_levels(block_id[0], steps, seed), _pattern(shape))


def _maps(chunks: int, shape: Shape, steps: int, seed: int) -> Any:
    sizes = ((steps,) * chunks, *((side,) for side in shape))
    return da.map_blocks(_chunk, shape, steps, seed, chunks=sizes, meta=np.empty((0, 0, 0)))


def _weigh_by_place(parts: Any, axis: object = 0, keepdims: bool = False) -> Any:
    total = np.einsum("t,t...->...", np.arange(1.0, len(parts) + 1), parts)
    return total[None] if keepdims else total


def _total(maps: Any) -> Any:
    """The graph of ``maps.sum(axis=0)``, but partial sums that change places change the answer."""
    meta = np.empty((0, 0))
    return da.reduction(maps, np.sum, _weigh_by_place, 0, False, float, _FAN_IN, meta=meta)


def _expected_total(series: Any, steps: int, shape: Shape) -> Any:
    parts = series.reshape(-1, steps).sum(axis=1)
    while len(parts) > 1:
        parts = [_weigh_by_place(parts[i : i + _FAN_IN]) for i in range(0, len(parts), _FAN_IN)]
    return parts[0] * _pattern(shape)


def _running_sum(days: Any) -> Any:
    """Of three days. Tomorrow is subtracted, so that the two neighbours are not alike."""
    total = days.copy()
    total[1:] += days[:-1]
    total[:-1] -= days[1:]
    return total


def _days(count: int) -> Any:
    return pd.date_range("1970-01-01", periods=count)


def reduction(chunks: int, shape: Shape, steps: int, seed: int = 0) -> Any:
    """A sum over time. Here and below, the seed changes every key and every value."""
    return _total(_maps(chunks, shape, steps, seed))


def overlap(chunks: int, shape: Shape, steps: int, seed: int = 0) -> Any:
    """A running sum over time, which needs a day of each neighbour, and then the same reduction."""
    maps, meta = _maps(chunks, shape, steps, seed), np.empty((0, 0, 0))
    return _total(maps.map_overlap(_running_sum, depth={0: 1}, boundary="none", meta=meta))


def anomaly(chunks: int, shape: Shape, steps: int, seed: int = 0) -> Any:
    """The variance about the monthly means. Every chunk is needed again after the means."""
    maps = _maps(chunks, shape, steps, seed)
    field = xr.DataArray(maps, {"time": _days(len(maps))}, ("time", "lat", "lon"))
    months = field.groupby("time.month")
    return ((months - months.mean()) ** 2).mean("time").data


def rechunk(chunks: int, shape: Shape, steps: int, seed: int = 0) -> Any:
    """Maps become as many tiles of whole time series, and each day is weighed by its place."""
    side = max(1, math.isqrt(math.prod(shape) // chunks))
    series = _maps(chunks, shape, steps, seed).rechunk((-1, side, side))
    return series.map_blocks(_weigh_by_place, drop_axis=0, meta=np.empty((0, 0)))


def _expected_rechunk(chunks: int, shape: Shape, steps: int, seed: int) -> Any:
    return _weigh_by_place(_series(chunks, steps, seed)) * _pattern(shape)


def _expected_reduction(chunks: int, shape: Shape, steps: int, seed: int) -> Any:
    return _expected_total(_series(chunks, steps, seed), steps, shape)


def _expected_overlap(chunks: int, shape: Shape, steps: int, seed: int) -> Any:
    return _expected_total(_running_sum(_series(chunks, steps, seed)), steps, shape)


def _expected_anomaly(chunks: int, shape: Shape, steps: int, seed: int) -> Any:
    series, months = _series(chunks, steps, seed), _days(chunks * steps).month.to_numpy()
    means = np.bincount(months, series) / np.maximum(1, np.bincount(months))
    return np.mean((series - means[months]) ** 2) * _pattern(shape) ** 2


class Job(NamedTuple):
    build: Callable[[int, Shape, int, int], Any]
    expected: Callable[[int, Shape, int, int], Any]
    tolerance: float  # relative


JOBS = {
    "reduction": Job(reduction, _expected_reduction, 0),
    "overlap": Job(overlap, _expected_overlap, 0),
    "anomaly": Job(anomaly, _expected_anomaly, 1e-11),
    "rechunk": Job(rechunk, _expected_rechunk, 0),
}
