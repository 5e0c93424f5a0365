"""Analyses of records too long for a serial run of Dask, with answers from plain NumPy.

Each answer takes one pass over the chunks and holds only a few maps. The data are sixteenths, so
sums of doubles are exact in any order. Every cell is checked.
"""

# mypy: allow-untyped-calls

import math
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np

from benchmarks.workloads.analyses import Analysis, anomaly
from benchmarks.workloads.inputs import Inputs, _weather
from benchmarks.workloads.tasks import weigh_by_day


def rechunk(inputs: Inputs) -> Any:
    """Maps become series, which are summed with weights, so that a piece out of place shows."""
    tas = inputs.field("tas")
    side = max(1, math.isqrt(inputs.chunk_bytes // (4 * tas.sizes["time"])))
    series = tas.chunk(time=-1, lat=side, lon=side).data
    return series.map_blocks(weigh_by_day, drop_axis=0, meta=np.empty((0, 0)))


def _days(inputs: Inputs) -> Iterator[Any]:
    shape = (inputs.chunk_steps, inputs.rows, 2 * inputs.rows)
    for chunk in range(inputs.total_bytes // inputs.chunk_bytes):
        for day in _weather("tas", shape, (chunk,)):
            yield day.astype(np.float64)


def _expected_rechunk(inputs: Inputs) -> Any:
    total = np.zeros((inputs.rows, 2 * inputs.rows))
    for weight, day in enumerate(_days(inputs), 1):
        day *= weight
        total += day
    return total


def _expected_anomaly(inputs: Inputs) -> Any:
    """The squares about each month's mean are its squares, less its sum squared over its count."""
    months = inputs.field("tas").time.dt.month.to_numpy() - 1
    squares = np.zeros((inputs.rows, 2 * inputs.rows))
    sums = np.zeros((12, *squares.shape))
    for month, day in zip(months, _days(inputs), strict=True):
        sums[month] += day
        squares += np.square(day, out=day)
    counts = np.maximum(1, np.bincount(months, minlength=12))[:, None, None]
    return (squares - (sums**2 / counts).sum(0)) / len(months)


class LongRecord(NamedTuple):
    analysis: Analysis
    expected: Callable[[Inputs], Any]
    tolerance: float  # relative


LONG_RECORDS = {
    # Dask adds up in single precision. One wrong chunk in 10,000 would move most cells further.
    "anomaly": LongRecord(anomaly, _expected_anomaly, 1e-5),
    "rechunk": LongRecord(rechunk, _expected_rechunk, 0),
}
