"""What went wrong with newer releases of libraries. CI runs these with the older ones too."""

import asyncio
import gzip
import os
import signal
import sys
from pathlib import Path

import dask
import dask.array as da
import dask.dataframe as dd
import fsspec
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper

from tidegraph import Client, GraphError, LocalCluster, TaskError, keep_files
from tidegraph.integrations.fsspec import cached_copies


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz", "*.csv"])
def test_text_has_the_byte_order_marks_of_a_serial_run(client, tmp_path, encoding, name):
    """Older releases of fsspec give each appended partition one, and newer ones only the first."""

    def saved(folder):
        frame = dd.from_pandas(pd.DataFrame({"a": range(3)}), 3)
        for mode in "wa":
            options = {"single_file": "*" not in name, "encoding": encoding, "mode": mode}
            frame.to_csv(folder / name, compression="infer", **options)
        paths = sorted(folder.iterdir())
        return [(gzip.decompress if name.endswith("gz") else bytes)(x.read_bytes()) for x in paths]

    with dask.config.set(scheduler="sync"):
        expected = saved(tmp_path / "serial")
    assert saved(tmp_path / "ours") == expected


@pytest.mark.parametrize("version", [2, 3])
def test_a_half_filled_array_does_not_pass_for_whole(client, tmp_path, version):
    """Zarr 3.5 makes an array by other functions than 3.1 does."""
    zarr.create_group(path := tmp_path / "days.zarr", zarr_format=version)

    def cached_total():
        group = zarr.open_group(path, mode="a")
        if "monday" not in group:
            array = group.create_array("monday", shape=(10,), chunks=(1,), dtype="f8")
            for step in range(10):
                array[step] = 1
                if step == 3 and not (marker := tmp_path / "killed").exists():
                    marker.mkdir()
                    keep_files(marker)
                    os.kill(os.getpid(), signal.SIGKILL)
        return group["monday"][:].sum()

    try:
        assert dask.delayed(cached_total)().compute() == 10
    except TaskError as error:
        assert "monday may be half written" in str(error)
    assert (tmp_path / "killed").exists()


def test_two_lazy_appends_may_share_a_chunk(client, tmp_path):
    """A handle of Zarr 3.5 keeps a grid beside its shape, and both must grow."""
    data = xr.Dataset({"t": ("time", np.arange(30.0))})
    options = {"store": tmp_path, "consolidated": False, "safe_chunks": False}
    data.isel(time=slice(10)).chunk(8).to_zarr(**options)
    parts = [data.isel(time=slice(at, at + 10)).chunk(3) for at in (10, 20)]
    dask.compute([part.to_zarr(**options, append_dim="time", compute=False) for part in parts])
    assert np.array_equal(zarr.open_array(tmp_path / "t")[:], data.t)


@pytest.mark.parametrize("in_task", [False, True])
def test_an_asynchronous_read_does_not_take_a_failed_append_for_data(client, tmp_path, in_task):
    """Since Zarr 3.1.6 these reads no longer pass through the method that the others do."""
    xr.Dataset({"v": ("time", da.ones(4, chunks=2))}).to_zarr(tmp_path, consolidated=False)
    broken = da.ones(4, chunks=2).map_blocks(lambda _: 1 / 0, dtype=float)
    options = {"append_dim": "time", "consolidated": False, "compute": False}
    with pytest.raises(ZeroDivisionError):
        xr.Dataset({"v": ("time", broken)}).to_zarr(tmp_path, **options).compute()

    def read(steps):
        stored = xr.open_zarr(tmp_path, chunks=None, consolidated=False).v[steps]
        return asyncio.run(stored.load_async()).values.tolist()

    run = (lambda steps: client.submit(read, steps).result()) if in_task else read
    assert run(slice(4)) == [1] * 4
    for steps in (slice(None), [0, 5], xr.DataArray([0, 5], dims="point")):
        with pytest.raises(GraphError, match="did not finish"):
            run(steps)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_a_file_that_was_closed_and_replaced_is_not_read_by_an_old_handle(tmp_path, engine):
    """xarray 2026.12 shares handles by name, and an executor may still have the earlier graph's."""

    def opened(value):
        xr.Dataset({"v": ("x", np.full(4, value))}).to_netcdf(tmp_path / "new", engine=engine)
        (tmp_path / "new").replace(tmp_path / "a.nc")
        return xr.open_dataset(tmp_path / "a.nc", engine=engine, cache=False)

    def remember(dataset):
        sys.last_read = dataset  # as a cache or a traceback would
        return float(dataset.v.mean())

    with LocalCluster(workers=1, slots=1) as cluster, Client(cluster) as client:
        with opened(1.0) as old:
            assert client.submit(remember, old.v.to_dataset()).result() == 1
        with opened(2.0) as new:
            assert new.v.chunk().mean().compute() == 2


@pytest.mark.parametrize("kind", ["filecache", "simplecache"])
@pytest.mark.parametrize("way", ["open", "cat", "_cat_file", "_cat_ranges"])
def test_each_fetch_into_a_cache_is_seen_under_its_final_name(
    client, monkeypatch, tmp_path, kind, way
):
    """fsspec 2027.1 fetches to names of its own, and has a new method for asynchronous fetches."""
    Path(path := str(tmp_path / "a")).write_bytes(b"data")
    source = AsyncFileSystemWrapper(fsspec.filesystem("file"))
    cache = fsspec.filesystem(kind, fs=source, cache_storage=str(tmp_path / "cache"))
    seen, fetched = [], cached_copies.fetched
    monkeypatch.setattr(cached_copies, "fetched", lambda *x: seen.extend(x[2]) or fetched(*x))
    reads = {
        "open": lambda: cache.open(path).read(),
        "cat": lambda: cache.cat(path),
        "_cat_file": lambda: asyncio.run(cache._cat_file(path)),
        "_cat_ranges": lambda: asyncio.run(cache._cat_ranges([path], [0], [4]))[0],
    }
    assert reads[way]() == b"data"
    assert [Path(copy).read_bytes() for copy in seen] == [b"data"]
