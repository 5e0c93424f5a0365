"""Compute a climatology with xarray on a local cluster, and kill a worker midway.

The temperatures are simulated, so nothing is downloaded. The answer is checked against the same
computation on Dask's serial scheduler, and the run's event logs are then replayed.
"""

import os
import signal
import subprocess
import sys
import time

import dask.array as da
import numpy as np
import pandas as pd
import xarray as xr

from tidegraph import Client, Job, LocalCluster

WORKERS = 4
YEARS = 30
DAYS_PER_CHUNK = 365


def daily_temperature() -> xr.DataArray:
    """Seasons, a warming of 0.2 K a decade, and weather, on a three-degree grid."""
    days = pd.date_range("1991-01-01", f"{1990 + YEARS}-12-31")
    grid = {"time": days, "lat": np.arange(-88.5, 90, 3), "lon": np.arange(0.0, 360, 3)}
    shape = tuple(map(len, grid.values()))
    noise = da.random.default_rng(0).normal(0, 3, shape, chunks=(DAYS_PER_CHUNK, -1, -1))
    weather = xr.DataArray(noise, grid)
    years = xr.DataArray(np.arange(len(days)) / 365.25, {"time": days}).chunk(DAYS_PER_CHUNK)
    latitude = np.deg2rad(weather.lat)
    seasons = -15 * np.sin(latitude) * np.cos(2 * np.pi * years)
    return weather + seasons + 0.02 * years + 250 + 50 * np.cos(latitude)


def analyse(temperature: xr.DataArray) -> xr.Dataset:
    """Each month's normal temperature, and each day's global departure from it."""
    normals = temperature.groupby("time.month").mean()
    anomaly = temperature.groupby("time.month") - normals
    by_area = anomaly.weighted(np.cos(np.deg2rad(anomaly.lat)))
    return xr.Dataset({"normals": normals, "anomaly": by_area.mean(["lat", "lon"])})


def kill_midway(cluster: LocalCluster, job: Job) -> None:
    while (progress := job.progress()).fraction < 0.4:
        if job.done():
            job.result()  # raises its error
        time.sleep(0.01)
    victim = cluster.worker_pids[0]
    os.kill(victim, signal.SIGKILL)
    print(f"After {progress}, killed worker process {victim} with SIGKILL.")


def main() -> None:
    temperature = daily_temperature()
    analysis = analyse(temperature)
    gigabytes = temperature.nbytes / 1e9
    print(f"Made up {YEARS} years of daily temperatures for the globe: {gigabytes:.1f} GB.")

    with LocalCluster(WORKERS) as cluster, Client(cluster) as client:
        print(f"Started a scheduler and {WORKERS} workers. Computing normals and anomalies.")
        began = time.perf_counter()
        job = client.submit(analysis)
        kill_midway(cluster, job)
        answer = job.result()
        print(f"The answer came after {time.perf_counter() - began:.1f} s.")
        for death in client.status().cluster.deaths:
            print(
                f"The death cost {death.lost_values:,} stored results and {death.lost_runs:,} "
                "assigned tasks, which the other workers made up for."
            )

        print("Replaying every process's event log, the dead worker's included:", flush=True)
        subprocess.run([sys.executable, "-m", "tidegraph", "replay", cluster.log_dir], check=True)

    print("Checking against Dask's serial scheduler.")
    xr.testing.assert_identical(answer, analysis.compute(scheduler="sync"))
    per_decade = 3652.5 * np.polyfit(np.arange(answer.sizes["time"]), answer.anomaly, 1)[0]
    print(f"The answer is right, bit for bit: the globe warmed by {per_decade:.2f} K a decade.")


if __name__ == "__main__":
    main()
