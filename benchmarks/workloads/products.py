"""Jobs whose result is a whole field, which is written to storage and not sent to the client."""

from typing import Any

import numpy as np

from benchmarks.workloads import climate
from benchmarks.workloads.analyses import Analysis
from benchmarks.workloads.inputs import Inputs


def wind_speed(inputs: Inputs) -> Any:
    """Two chunks are read for each that is written."""
    return np.hypot(inputs.field("u", 0.5), inputs.field("v", 0.5))


def daily_anomalies(inputs: Inputs) -> Any:
    """In a chunk for each day, much as xarray leaves them, so the writes are many and small."""
    return climate.anomaly(inputs.field("tas", 0.25)).chunk(time=1)


def time_series(inputs: Inputs) -> Any:
    """Maps become 32 tiles of whole series."""
    side = -(-inputs.rows // 4)
    return inputs.field("tas", 0.5).chunk(time=-1, lat=side, lon=side)


def monthly_means(inputs: Inputs) -> Any:
    return inputs.field("tas").resample(time="MS").mean()


FORMATS: dict[Analysis, str] = {
    wind_speed: "zarr",
    daily_anomalies: "zarr",
    time_series: "zarr",
    monthly_means: "nc",
}
