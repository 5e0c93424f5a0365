"""A lab's night: twelve kinds of analysis, written as analysts write them, and dealt by a seed."""

# mypy: allow-untyped-calls

import math
import random
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from benchmarks.workloads.fields import Field

_TILE_BYTES = 32_000_000
_SMALL_EVERY = 3  # of the users, one in this many has the small chunks
_FEWEST_DAYS = 8  # enough for every window


def anomaly(sst: Any) -> Any:
    months = sst.groupby("time.month")
    return ((months - months.mean()) ** 2).drop_vars("month")


def variance(sst: Any) -> Any:
    return sst.var("time")


def trend(sst: Any) -> Any:
    """The slope of a least-squares line, in degrees a year."""
    years = (sst.time - sst.time[0]) / np.timedelta64(365, "D")
    years -= years.mean()
    return (sst * years).sum("time", min_count=1) / (years**2).sum()


def deviation(sst: Any) -> Any:
    return abs(sst - sst.mean("time"))


def index(sst: Any) -> Any:
    """Heat stress: a formula of ten operations, which applies above a threshold."""
    fahrenheit = sst * 1.8 + 32
    felt = 0.5 * (fahrenheit + 61 + (fahrenheit - 68) * 1.2)
    return xr.where(sst > 20, felt, fahrenheit)


def change(sst: Any) -> Any:
    return abs(sst - sst.shift(time=1))


def rolling(sst: Any) -> Any:
    return sst.rolling(time=5, center=True).mean()


def monthly(sst: Any) -> Any:
    return sst.resample(time="MS").max()


def fronts(sst: Any) -> Any:
    """The gradient's size, by centred differences with longitude wrapped round."""
    return np.hypot(sst.roll(lon=-1) - sst.roll(lon=1), sst.shift(lat=-1) - sst.shift(lat=1))


def weighted(sst: Any) -> Any:
    return sst.weighted(np.cos(np.deg2rad(sst.lat))).mean(("lat", "lon"))


def _series(sst: Any) -> Any:
    side = max(1, math.isqrt(_TILE_BYTES // (sst.sizes["time"] * sst.dtype.itemsize)))
    return sst.chunk(time=-1, lat=side, lon=side)


def quantiles(sst: Any) -> Any:
    return _series(sst).quantile([0.1, 0.5, 0.9], "time")


def _count_spells(series: Any) -> Any:
    warm = series > series.mean(axis=-1, keepdims=True) + 4
    return (warm[..., 1:] & ~warm[..., :-1]).sum(axis=-1)


def spells(sst: Any) -> Any:
    """An analyst's own function, which needs each cell's whole series."""
    return xr.apply_ufunc(
        _count_spells,
        _series(sst),
        input_core_dims=[["time"]],
        dask="parallelized",
        output_dtypes=[int],
    )


class Kind(NamedTuple):
    product: Callable[[Any], Any]
    passes: int = 1  # over the data, at the least
    rechunks: bool = False
    reach: int | None = 0  # how many neighbouring cells a result needs; None for the whole map


KINDS = {
    kind.product.__name__: kind
    for kind in (
        Kind(anomaly, passes=2),
        Kind(variance),
        Kind(trend),
        Kind(deviation, passes=2),
        Kind(index),
        Kind(change),
        Kind(rolling),
        Kind(monthly),
        Kind(fronts, reach=1),
        Kind(weighted, reach=None),
        Kind(quantiles, rechunks=True),
        Kind(spells, rechunks=True),
    )
}
_WRITTEN = ("anomaly", "index", "change", "rolling", "fronts")  # their products are whole fields


class Job(NamedTuple):
    rank: int
    kind: str
    field: Field
    reads: bool = False  # its field from Zarr
    writes: bool = False  # its product to Zarr

    @property
    def name(self) -> str:
        field, stores = self.field, "<" * self.reads + ">" * self.writes
        return f"{self.rank}:{self.kind}{stores} {field.dtype}x{field.steps}"

    def result(self, sst: Any) -> Any:
        """A product that is a field is written, or else averaged over time."""
        product = KINDS[self.kind].product(sst).rename("product")
        if self.writes:
            return product.drop_encoding().chunk(time=self.field.steps, lat=-1, lon=-1)
        return product.mean("time") if {"time", "lat"} <= set(product.dims) else product

    def miniature(self, chunks: int) -> "Job":
        """Enough for workers to make its imports and compile its kernels."""
        field = self.field._replace(rows=6, steps=_FEWEST_DAYS, chunks=chunks)
        return Job(self.rank, self.kind, field)


def deal(
    users: int, total: int, chunks: list[int], rows: int, kinds: list[str], seed: int, zarr: bool
) -> list[Job]:
    """Sizes fall as 1/rank. ``chunks`` is the usual size of chunk, and then the small one.

    Each kind comes once in every round of ranks, and has float32 and float64 in turn. With
    ``zarr``, every fifth user reads a store, and every other one whose product is a field writes.
    """
    draw, first = random.Random(seed), total / sum(1 / (1 + n) for n in range(users))
    order = [kind for _ in range(users) for kind in draw.sample(kinds, len(kinds))]
    turns = {kind: draw.randrange(4) for kind in kinds}
    jobs = []
    for rank, kind in enumerate(order[:users], 1):
        turns[kind] += 1
        one_map = Field(seed * users + rank, ("f4", "f8")[turns[kind] % 2], rows, 1, 1)
        steps = math.ceil(chunks[0 if rank % _SMALL_EVERY else -1] / one_map.nbytes)
        count = max(math.ceil(_FEWEST_DAYS / steps), round(first / rank / steps / one_map.nbytes))
        # The four largest do not write, so that the bytes written differ little between seeds.
        writes = zarr and rank > 4 and kind in _WRITTEN and turns[kind] % 4 < 2
        field = one_map._replace(steps=steps, chunks=count)
        jobs.append(Job(rank, kind, field, zarr and rank % 5 == 0, writes))
    return jobs
