"""Start a small shared cluster, and run three slow jobs on it. Find out why from their pages.

    python examples/slow_jobs.py [FOLDER]

It prints an analyst's link to the dashboard, runs the jobs one after another, writes each one's
report to the folder, and leaves the cluster up until it is interrupted. Reading on spoils the fun.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import xarray as xr

from tidegraph import Client

TIDEGRAPH = [sys.executable, "-m", "tidegraph"]


def temperatures(days: int, chunk: int) -> xr.DataArray:
    values = da.random.default_rng(0).normal(285, 10, (days, 180, 360), chunks=(chunk, -1, -1))
    return xr.DataArray(values, dims=("time", "lat", "lon"))


def heatwaves() -> object:
    field = temperatures(730, 10)
    windows = field.rolling(time=31, center=True).construct("day")
    return (field - windows.median("day", skipna=False)).max()


def share_above(block: np.ndarray, level: float) -> np.ndarray:
    return (block[:, 80:100] > level).mean(axis=(1, 2))


def hot_threshold() -> object:
    field, level = temperatures(7300, 40).data, da.asarray(285.0)
    for _ in range(20):
        shares = field.map_blocks(share_above, level, drop_axis=(1, 2), dtype=float)
        level = level + 40 * (shares.mean() - 0.1)
    return level


def spin_up(state: np.ndarray, forcing: np.ndarray) -> np.ndarray:
    for _ in range(1200):
        state = 0.99 * state + 0.01 * np.tanh(forcing[0] - state)
    return state


def soil_moisture() -> object:
    state = np.zeros((180, 360))
    for month in temperatures(3600, 30).data.to_delayed().flat:
        state = dask.delayed(spin_up)(state, month)
    return state


def main(folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    admin, analyst = folder / "cluster.json", folder / "ada.json"

    def command(*arguments: object) -> str:
        return subprocess.check_output([*TIDEGRAPH, *map(str, arguments)], text=True)

    up = ["up", "--workers=4", "--memory-limit=700MB", "--http=127.0.0.1:0"]
    up += [f"--cluster-file={admin}", "--message-level=error"]
    with subprocess.Popen([*TIDEGRAPH, *up]) as cluster:
        try:
            while not admin.exists() and cluster.poll() is None:
                time.sleep(0.1)
            command("user", "add", "ada", "--output", analyst, "--cluster-file", admin)
            print(f"Cluster file: {analyst}")
            print("Dashboard:", command("dashboard", "--cluster-file", analyst), end="", flush=True)
            with Client(analyst) as client:
                for analysis in (heatwaves, hot_threshold, soil_moisture):
                    job = client.submit(analysis(), name=analysis.__name__)
                    print(f"Running {analysis.__name__} as job {job.id}", flush=True)
                    job.wait()
                    print("Wrote", job.report(folder / f"{analysis.__name__}.html").path)
            print("Done. Ctrl-C stops the cluster.", flush=True)
            cluster.wait()
        except KeyboardInterrupt:
            pass
        finally:
            cluster.terminate()


if __name__ == "__main__":
    main(Path(sys.argv[1] if sys.argv[1:] else tempfile.mkdtemp(prefix="slow-jobs-")).absolute())
