"""Daily sea temperatures that tasks make in one pass, and that compress about 1.6 times.

A day's map is a fixed climate, with NaN over land, plus a stretch of one long row of noise. The
noise lies on a ramp, so the stretch's place gives the day its season and its trend as well.
"""

# mypy: allow-untyped-calls

import functools
from collections.abc import Sequence
from typing import Any, NamedTuple

import dask.array as da
import numpy as np
import pandas as pd
import xarray as xr

Cells = tuple[Sequence[int], Sequence[int]]  # rows and columns, of which every pair is meant

_RAMP = 20  # degrees over one map's length of the noise
_COAST = 0.4  # leaves about three tenths of the cells on land


def _axes(rows: int) -> tuple[Any, Any]:
    return (np.arange(rows) + 0.5) * 180 / rows - 90, np.arange(2 * rows) * 180 / rows


def land(rows: int) -> Any:
    lat, lon = np.ix_(*map(np.deg2rad, _axes(rows)))
    return np.sin(2 * lon) * np.cos(3 * lat) + 0.6 * np.cos(3 * lon + 1) * np.sin(2 * lat) > _COAST


@functools.cache
def _terms(rows: int, dtype: str) -> tuple[Any, Any]:
    """The climate and the noise, both flat."""
    cells = 2 * rows**2
    ramp = np.arange(2 * cells) * (_RAMP / cells)
    climate = np.where(land(rows), np.nan, 24 * np.cos(np.deg2rad(_axes(rows)[0]))[:, None] - 10)
    noise = 2 * np.random.default_rng(0).standard_normal(2 * cells) + ramp
    return (climate.ravel() - ramp[:cells]).astype(dtype), noise.astype(dtype)


def maps(seed: int, dtype: str, rows: int, steps: int, block: int, cells: Cells | None) -> Any:
    """One chunk, or only these cells of it."""
    climate, noise = _terms(rows, dtype)
    years = (block * steps + np.arange(steps)) / 365.25
    weather = np.random.default_rng([seed, block]).random(steps)
    warmth = 0.3 + 0.3 * np.sin(2 * np.pi * years) + 0.2 * years / (years + 30) + 0.2 * weather
    starts = (warmth * len(climate)).astype(int)
    if cells is not None:
        places = np.add.outer(2 * rows * np.array(cells[0]), cells[1])
        return climate[places] + noise[np.add.outer(starts, places)]
    chunk = np.empty((steps, len(climate)), dtype)
    for day, start in zip(chunk, starts, strict=True):
        np.add(climate, noise[start : start + len(climate)], out=day)
    return chunk.reshape(steps, rows, 2 * rows)


def _chunk(*field: Any, blocks: Sequence[int], cells: Cells | None, block_id: Any) -> Any:
    return maps(*field, blocks[block_id[0]], cells)


class Field(NamedTuple):
    """``chunks`` chunks of ``steps`` maps, each with twice as many columns as ``rows``."""

    seed: int
    dtype: str
    rows: int
    steps: int
    chunks: int

    @property
    def nbytes(self) -> int:
        return self.chunks * self.steps * 2 * self.rows**2 * np.dtype(self.dtype).itemsize

    def array(self, blocks: Sequence[int] | None = None, cells: Cells | None = None) -> Any:
        """The whole field, or only some of its chunks or cells, with their own coordinates."""
        blocks = blocks or range(self.chunks)
        lat, lon = _axes(self.rows)
        if cells is not None:
            lat, lon = lat[list(cells[0])], lon[list(cells[1])]
        days = np.add.outer(self.steps * np.array(blocks), np.arange(self.steps)).ravel()
        time = pd.date_range("1970-01-01", periods=self.chunks * self.steps, unit="s")[days]
        data = da.map_blocks(
            _chunk,
            *self[:4],
            blocks=blocks,
            cells=cells,
            chunks=((self.steps,) * len(blocks), (len(lat),), (len(lon),)),
            meta=np.empty((0, 0, 0), self.dtype),
        )
        return xr.DataArray(data, {"time": time, "lat": lat, "lon": lon}, name="sst")
