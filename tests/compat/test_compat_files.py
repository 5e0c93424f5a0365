"""Climate and table workloads on real files, against the same code on Dask's serial scheduler."""

import gc
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import dask.dataframe as dd
import flox.xarray
import numpy as np
import pandas as pd
import psutil
import pytest
import xarray as xr
import zarr

from tests.support.tasks import Gate, count_run, runs
from tests.support.waiting import eventually, holds_nothing
from tidegraph import Client, LocalCluster

PLAIN = {"consolidated": False}


def weather(days=730):
    rng = np.random.default_rng(0)
    axes = {"time": pd.date_range("2001", periods=days), "lat": np.linspace(-60, 60, 6)}
    values = rng.normal(size=(2, days, 6, 8))
    values[0, ::17, 0] = np.nan
    fields = zip("tu", values, strict=True)
    return xr.Dataset({name: (("time", "lat", "lon"), field) for name, field in fields}, axes)


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    folder = tmp_path_factory.mktemp("weather")
    chunks = {name: {"chunks": (73, 3, 8)} for name in "tu"}
    weather().to_zarr(folder, encoding=chunks, **PLAIN)
    return folder


def anomaly(data):
    return data.groupby("time.month") - data.groupby("time.month").mean()


def by_band(data, method):
    bands = (data.lat > 0).rename("north")
    return flox.xarray.xarray_reduce(data, data.time.dt.month, bands, func="nanstd", method=method)


def smooth(data):
    def blur(block):
        return block + np.roll(block, 1, 0) + np.roll(block, -1, 1)

    return data.u.copy(data=data.u.data.map_overlap(blur, depth=1, boundary="reflect")).to_dataset()


ANALYSES = {
    "anomaly": anomaly,
    "flox map-reduce": lambda data: by_band(data, "map-reduce"),
    "flox cohorts": lambda data: by_band(data, "cohorts"),
    "resample": lambda data: data.resample(time="QS").max(),
    "rolling": lambda data: data.rolling(time=5, center=True).mean(),
    "weighted": lambda data: data.weighted(np.cos(np.deg2rad(data.lat))).mean(["lat", "lon"]),
    "map_blocks": lambda data: data.map_blocks(lambda block: block - block.mean("lon")),
    "map_overlap": smooth,
    "rechunk": lambda data: data.chunk(time=-1, lat=1, lon=4).quantile(0.9, "time"),
}


def write(data, path):
    data.drop_encoding().chunk(dict.fromkeys(data.dims, 100)).to_zarr(path, **PLAIN)


def contents(store):
    return {p.relative_to(store): p.read_bytes() for p in store.rglob("*") if p.is_file()}


@pytest.mark.parametrize("name", ANALYSES)
def test_zarr_to_zarr_equals_a_serial_run_byte_for_byte(client, archive, tmp_path, name):
    result = ANALYSES[name](xr.open_zarr(archive, **PLAIN))
    write(result, tmp_path / "cluster")
    with dask.config.set(scheduler="sync"):
        write(result, tmp_path / "serial")
    assert contents(tmp_path / "cluster") == contents(tmp_path / "serial")


@pytest.mark.parametrize("engine", ["h5netcdf", "scipy"])
@pytest.mark.parametrize("parallel", [False, True])
def test_open_mfdataset(client, tmp_path, engine, parallel):
    for quarter, data in weather().resample(time="QS"):
        data.to_netcdf(tmp_path / f"{str(quarter)[:7]}.nc", engine=engine)
    with xr.open_mfdataset(f"{tmp_path}/*.nc", engine=engine, parallel=parallel) as opened:
        xr.testing.assert_allclose(anomaly(opened).compute(), anomaly(weather()))


def test_parquet_join_set_index_and_parquet_again(client, tmp_path):
    rng = np.random.default_rng(0)
    readings = pd.DataFrame({"station": rng.zipf(1.5, 3000) % 40, "rain": rng.random(3000)})
    readings["serial"] = rng.permutation(3000)
    stations = pd.DataFrame({"station": range(35), "name": [f"s{n % 9}" for n in range(35)]})
    dd.from_pandas(readings, npartitions=7).to_parquet(tmp_path / "readings")
    dd.from_pandas(stations, npartitions=3).to_parquet(tmp_path / "stations")
    left, right = dd.read_parquet(tmp_path / "readings"), dd.read_parquet(tmp_path / "stations")

    for how, broadcast in [("inner", False), ("left", True), ("outer", False)]:
        joined = left.merge(right, on="station", how=how, broadcast=broadcast)
        joined.dropna(subset="serial").set_index("serial").to_parquet(tmp_path / how)
        expected = readings.merge(stations, on="station", how=how).dropna(subset="serial")
        written = dd.read_parquet(tmp_path / how)
        dd.assert_eq(written, expected.set_index("serial"), check_dtype=False, scheduler=client.get)
        assert written.compute().index.is_monotonic_increasing
    totals = written.groupby("name").rain.sum(split_out=3).compute().sort_index()
    np.testing.assert_allclose(totals, expected.groupby("name").rain.sum())


def kill(pids):
    for pid in pids:
        os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize("aligned", [True, False])
def test_a_store_written_under_a_wave_equals_the_serial_one(archive, tmp_path, aligned):
    def store(source, path):
        if aligned:
            source.to_zarr(path)
        else:
            da.store(source, zarr.zeros(source.shape, chunks=(50, 4, 5), store=path))

    source = anomaly(xr.open_zarr(archive, **PLAIN)).u.data.rechunk((20, 3, 8))
    with dask.config.set(scheduler="sync"):
        store(source, tmp_path / "serial")

    def hold_later_blocks(block):
        count_run(tally)
        return gate(block) if runs(tally) > 24 else block

    def wave():
        ancestors = {process.pid for process in psutil.Process(gate.executor()).parents()}
        (victim,) = ancestors.intersection(cluster.worker_pids)  # a quarter, and surely at work
        kill([victim])
        gate.open()

    gate, tally = Gate(tmp_path), tmp_path / "tally"
    with LocalCluster(workers=4) as cluster, Client(cluster), ThreadPoolExecutor() as threads:
        fault = threads.submit(wave)
        store(source.map_blocks(hold_later_blocks, meta=source._meta), tmp_path / "cluster")
        fault.result()
    assert contents(tmp_path / "cluster") == contents(tmp_path / "serial")


def test_persisted_files_outlive_their_workers_and_go_with_their_handles(archive):
    with LocalCluster(workers=2) as cluster, Client(cluster) as client:
        kept = anomaly(xr.open_zarr(archive, **PLAIN)).persist()
        squares = (kept**2).persist()
        del kept
        for _ in range(2):
            victims = cluster.worker_pids
            cluster.add_workers(2)
            kill(victims)
            xr.testing.assert_allclose(squares.compute(), anomaly(weather()) ** 2)
        del squares
        gc.collect()
        eventually(lambda: holds_nothing(client))
