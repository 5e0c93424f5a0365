"""What climate analysts compute, written as they would write it.

The list follows the cases that Pangeo and ``coiled/benchmarks`` found hard. Each function builds a
collection and computes nothing. Each ends in a reduction, so that its answer is small.
"""

# mypy: allow-untyped-calls

import math
from collections.abc import Callable
from typing import Any

import dask
import numpy as np
import scipy.sparse
import xarray as xr

from benchmarks.workloads import climate
from benchmarks.workloads.inputs import Inputs


def rolling_climatology(inputs: Inputs) -> Any:
    """The annual range of a smoothed day-of-year climatology: overlaps, then 366 groups."""
    smooth = inputs.field("tas", 0.5).rolling(time=15, center=True, min_periods=1).mean()
    normal = smooth.groupby("time.dayofyear").mean()
    return normal.max("dayofyear") - normal.min("dayofyear")


def anomaly(inputs: Inputs) -> Any:
    """The variance about the monthly means. Every chunk is needed again after the means."""
    return (climate.anomaly(inputs.field("tas")) ** 2).mean("time")


def quadratic_means(inputs: Inputs) -> Any:
    """Three reductions that share two inputs, which pile up if one runs ahead."""
    u, v = inputs.field("u", 0.5), inputs.field("v", 0.5)
    return xr.Dataset({"uu": u * u, "vv": v * v, "uv": u * v}).mean("time")


def vorticity(inputs: Inputs) -> Any:
    """Mean enstrophy, by centred differences with longitude wrapped round."""
    u, v = inputs.field("u", 0.5), inputs.field("v", 0.5)
    curl = (v.roll(lon=-1) - v.roll(lon=1)) / 2 - u.differentiate("lat")
    return (curl**2).mean("time")


def quantiles(inputs: Inputs) -> Any:
    """Deciles of each map: much arithmetic, and nothing shared."""
    return inputs.field("tas").quantile([0.1, 0.5, 0.9], ("lat", "lon"))


def regional_means(inputs: Inputs) -> Any:
    """A flox groupby over a mask of 72 regions, and then over seasons."""
    tas = inputs.field("tas")
    region = ((tas.lat + 90) // 30 * 12 + tas.lon // 30).astype(int).rename("region")
    return tas.groupby(region).mean().groupby("time.season").std()


def resample(inputs: Inputs) -> Any:
    """The mean of the monthly maxima, by flox. Months do not line up with chunks."""
    return inputs.field("tas").resample(time="MS").max().mean("time")


def regrid(inputs: Inputs) -> Any:
    """Bilinear regridding by a sparse matrix, which every task reads."""
    tas = inputs.field("tas")
    rows = inputs.rows * 2 // 3
    weights = dask.delayed(_bilinear_weights, pure=True)(inputs.rows, rows)
    chunks = (tas.data.chunks[0], rows, 2 * rows)
    coarse = tas.data.map_blocks(_apply_weights, weights, rows, chunks=chunks, meta=tas.data._meta)
    return xr.DataArray(coarse, {"time": tas.time}, tas.dims).std("time")


def _bilinear_weights(old_rows: int, new_rows: int) -> Any:
    def along(old: int, new: int) -> Any:
        distances = np.abs(np.linspace(0, old - 1, new)[:, None] - np.arange(old))
        return scipy.sparse.csr_array(np.maximum(0, 1 - distances).astype(np.float32))

    return scipy.sparse.kron(along(old_rows, new_rows), along(2 * old_rows, 2 * new_rows), "csr")


def _apply_weights(maps: Any, weights: Any, rows: int) -> Any:
    return (weights @ maps.reshape(len(maps), -1).T).T.reshape(len(maps), rows, 2 * rows)


def hot_spells(inputs: Inputs) -> Any:
    """An xclim index: each year's longest run of hot days."""
    import xclim  # slow to import, and needed by nothing else

    with xclim.set_options(cf_compliance="log", data_validation="log", check_missing="skip"):
        longest = xclim.atmos.hot_spell_max_length(inputs.field("tas", 0.25), thresh="292 K")
    return longest.mean("time")


def netcdf_files(inputs: Inputs) -> Any:
    """An area-weighted global mean, from a compressed netCDF file for each chunk."""
    tas = inputs.from_netcdf()
    return tas.weighted(np.cos(np.deg2rad(tas.lat))).mean(("lat", "lon"))


def median(inputs: Inputs) -> Any:
    """A median over time, after a rechunk in which every output needs every input."""
    tas = inputs.field("tas")
    side = max(1, math.isqrt(inputs.chunk_bytes // (4 * tas.sizes["time"])))
    return tas.chunk(time=-1, lat=side, lon=side).median("time")


def join(inputs: Inputs) -> Any:
    """A skewed join of two dataframes, which tasks generate."""
    tables = climate.Tables.sized(0, inputs.total_bytes // 4, inputs.chunk_bytes)
    return tables.weighted_sum(str(inputs.reader))


def eddy_fluxes(inputs: Inputs) -> Any:
    """Daily zonal means and eddy fluxes of four variables: many tasks for each chunk."""
    state = xr.Dataset({name: inputs.field(name) for name in ("u", "v", "w", "tas")})
    zonal = state.mean("lon")
    eddy = state - zonal
    pairs = [("u", "v"), ("v", "tas"), ("u", "w")]
    fluxes = {f"{a}_{b}": (eddy[a] * eddy[b]).mean("lon") for a, b in pairs}
    return zonal.assign(fluxes).resample(time="D").mean()


Analysis = Callable[[Inputs], Any]
ANALYSES: dict[str, Analysis] = {
    analysis.__name__.replace("_", "-"): analysis
    for analysis in (
        rolling_climatology,
        anomaly,
        quadratic_means,
        vorticity,
        quantiles,
        regional_means,
        resample,
        regrid,
        hot_spells,
        netcdf_files,
        median,
        join,
    )
}
