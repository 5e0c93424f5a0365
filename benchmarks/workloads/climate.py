"""Array and dataframe workloads, written as an analyst would, with answers from plain NumPy.

Inputs are small whole numbers held as floats, so sums are exact in any order.
"""

# mypy: allow-untyped-calls

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property, reduce
from pathlib import Path
from typing import Any, Protocol

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import numpy.typing as npt
import pandas as pd
import xarray as xr
import zarr

Array = npt.NDArray[Any]
_MONTHS = 12


@dataclass(frozen=True)
class Weather:
    """A daily field of about ``total`` bytes, chunked along time."""

    seed: int
    total: int
    chunk: int

    @cached_property
    def grid(self) -> tuple[int, int]:
        points = max(1, min(self.chunk, 1_000_000) // 8)
        rows = max(1, math.isqrt(points // 2))
        return rows, points // rows

    @cached_property
    def chunk_days(self) -> int:
        return max(1, round(self.chunk / (8 * math.prod(self.grid))))

    @cached_property
    def days(self) -> int:
        return max(1, self.total // self.chunk) * self.chunk_days

    def dates(self) -> Any:
        return pd.date_range("1900-01-01", periods=self.days, unit="s")

    def day(self, day: int) -> Array:
        draw = np.random.default_rng((self.seed, day))
        return draw.integers(0, 256, self.grid, np.uint8).astype(np.float64)

    def block(self, block_id: tuple[int, ...]) -> Array:
        first = block_id[0] * self.chunk_days
        return np.stack([self.day(first + i) for i in range(self.chunk_days)])

    def array(self) -> Any:
        chunks = ((self.chunk_days,) * (self.days // self.chunk_days), *((n,) for n in self.grid))
        return da.map_blocks(self.block, chunks=chunks, meta=np.empty((0, 0, 0)))

    def labelled(self) -> xr.DataArray:
        return xr.DataArray(self.array(), {"time": self.dates()}, ("time", "lat", "lon"), "heat")

    def serial_anomalies(self) -> Iterator[Array]:
        months = self.dates().month.to_numpy() - 1
        sums = np.zeros((_MONTHS, *self.grid))
        for day, month in enumerate(months):
            sums[month] += self.day(day)
        means = sums / np.maximum(np.bincount(months, minlength=_MONTHS), 1)[:, None, None]
        return (self.day(day) - means[month] for day, month in enumerate(months))


def anomaly(heat: xr.DataArray) -> xr.DataArray:
    by_month = heat.groupby("time.month")
    return by_month - by_month.mean()


class Workload(Protocol):
    """Constructing one writes its inputs under ``folder`` and finds the serial answer."""

    def compute(self) -> Any:
        """Build the collection and compute it on Dask's default scheduler."""

    def is_right(self, answer: Any) -> bool: ...


class AnomalyVariance:
    """The variance of the monthly anomaly at each point. No files: mostly scheduling."""

    def __init__(self, weather: Weather) -> None:
        self._weather = weather
        self._expected = sum(day**2 for day in weather.serial_anomalies()) / weather.days

    def collection(self) -> xr.DataArray:
        return (anomaly(self._weather.labelled()) ** 2).mean("time")

    def is_right(self, answer: Any) -> bool:
        return bool(np.allclose(answer, self._expected, rtol=1e-9, atol=1e-9))


class Climatology:
    """Monthly climatology and anomaly, from one uncompressed Zarr store to another."""

    def __init__(self, weather: Weather, folder: Path) -> None:
        self._weather = weather
        self._source, self._target = folder / "input.zarr", folder / "output" / "anomaly.zarr"
        with dask.config.set(scheduler="threads"):
            self._write(weather.labelled(), self._source)

    def _write(self, heat: xr.DataArray, store: Path) -> None:
        dataset = heat.chunk(time=self._weather.chunk_days).to_dataset(name="heat")
        dataset.to_zarr(store, consolidated=False, encoding={"heat": {"compressors": None}})

    def compute(self) -> None:
        heat = xr.open_zarr(self._source, consolidated=False)["heat"]
        self._write(anomaly(heat).drop_vars("month"), self._target)

    def is_right(self, answer: None) -> bool:
        written = zarr.open_array(self._target / "heat", mode="r")
        step = self._weather.chunk_days
        blocks = (np.asarray(written[i : i + step]) for i in range(0, written.shape[0], step))
        days = (day for block in blocks for day in block)
        pairs = zip(days, self._weather.serial_anomalies(), strict=True)
        return all(np.abs(day - expected).max() < 1e-9 for day, expected in pairs)


def _weigh_by_day(series: Array) -> Array:
    """Needs a point's whole history, in order."""
    return np.einsum("t,tyx->yx", np.arange(1.0, len(series) + 1), series)  # type: ignore[no-any-return]


class Rechunk:
    """From chunks that hold all of space to equally large ones that hold all of time."""

    def __init__(self, weather: Weather, folder: Path) -> None:
        self._weather = weather
        self._expected = sum((day + 1) * weather.day(day) for day in range(weather.days))

    def compute(self) -> Any:
        array = self._weather.array()
        chunks = da.core.normalize_chunks(
            (-1, "auto", "auto"), array.shape, self._weather.chunk, array.dtype
        )
        series = array.rechunk(chunks)
        return series.map_blocks(_weigh_by_day, drop_axis=0, meta=np.empty((0, 0))).compute()

    def is_right(self, answer: Any) -> bool:
        return np.array_equal(answer, self._expected)


class Reduction:
    """A sum and a maximum over time, which need only a few chunks in memory at once."""

    def __init__(self, weather: Weather, folder: Path) -> None:
        self._weather = weather
        days = range(weather.days)
        self._expected = sum(map(weather.day, days)) + reduce(np.maximum, map(weather.day, days))

    def compute(self) -> Any:
        # Two readers of each chunk stop Dask from fusing it into the task that shrinks it.
        array = self._weather.array()
        return (array.sum(axis=0) + array.max(axis=0)).compute()

    def is_right(self, answer: Any) -> bool:
        return np.array_equal(answer, self._expected)


@dataclass(frozen=True)
class Tables:
    """Readings, many of them from eight stations, and stations: too many to broadcast."""

    seed: int
    rows: int  # in a partition of either table
    partitions: tuple[int, int]  # of readings, and of stations
    one_in: int = 10  # readings is from the eight busy stations

    @classmethod
    def sized(cls, seed: int, total: int, chunk: int) -> "Tables":
        both = max(2, total // chunk)
        right = max(1, both // 4)
        return cls(seed, chunk // 16, (both - right, right))

    def weighted_sum(self, label: str = "") -> Any:
        """The join, not yet computed. ``label`` goes into its keys."""
        empty = Tables(0, 0, (0, 0))
        left, right = map(range, self.partitions)
        readings = dd.from_map(self.readings, left, meta=empty.readings(0), label=f"read{label}")
        weights = dd.from_map(self.weights, right, meta=empty.weights(0), label=f"weigh{label}")
        joined = readings.merge(weights, on="station")
        return (joined["value"] * joined["weight"]).sum()

    def readings(self, partition: int) -> pd.DataFrame:
        draw = np.random.default_rng((self.seed, partition))
        station = draw.integers(0, self.rows * self.partitions[1], self.rows)
        odds = 1 / np.arange(1, 9)
        busy = station[:: self.one_in]
        busy[:] = draw.choice(len(odds), len(busy), p=odds / odds.sum())
        return pd.DataFrame({"station": station, "value": draw.integers(0, 256, self.rows)})

    def weights(self, partition: int) -> pd.DataFrame:
        station = np.arange(partition * self.rows, (partition + 1) * self.rows)
        return pd.DataFrame({"station": station, "weight": self.weight(station)})

    def weight(self, station: Any) -> Any:
        return (station * 31 + self.seed) % 251 + 1


class SkewedJoin:
    """Join readings to their stations and add up the weighted values."""

    def __init__(self, weather: Weather, folder: Path) -> None:
        self._tables = tables = Tables.sized(weather.seed, weather.total, weather.chunk)
        parts = map(tables.readings, range(tables.partitions[0]))
        self._expected = sum(int((p["value"] * tables.weight(p["station"])).sum()) for p in parts)

    def compute(self) -> Any:
        return self._tables.weighted_sum().compute()

    def is_right(self, answer: Any) -> bool:
        return bool(answer == self._expected)


WORKLOADS: dict[str, Callable[[Weather, Path], Workload]] = {
    "climatology": Climatology,
    "rechunk": Rechunk,
    "join": SkewedJoin,
    "reduction": Reduction,
}
