"""What went wrong with newer releases of libraries. CI runs these with the older ones too."""

import asyncio
import gzip
import os
import signal

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from tidegraph import GraphError, TaskError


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
