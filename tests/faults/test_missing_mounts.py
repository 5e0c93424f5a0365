"""One worker has an empty folder where the others have the data."""

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from tests.faults.network import require_namespaces
from tests.faults.rig import PATIENCE


def from_zarr(data):
    array = zarr.create_array(data / "a", data=np.ones(40), chunks=(2,))
    return da.from_zarr(array).map_blocks(lambda x: x).sum()


def from_netcdf(data):
    xr.Dataset({"v": ("t", np.ones(40))}).to_netcdf(data / "a.nc")
    return xr.open_dataset(data / "a.nc", chunks=2).v.data.sum()


def from_parquet(data):
    for number in range(20):
        pd.DataFrame({"v": [1, 1]}).to_parquet(data / f"{number}.parquet")
    return dd.read_parquet(data).v.sum()


def from_csv(data):
    for number in range(20):
        (data / f"{number}.csv").write_text("v\n1\n1\n")
    return dd.read_csv(data / "*.csv").v.sum()


def by_a_function(data):
    (data / "text").write_text("2")
    return dask.delayed(sum)(
        [dask.delayed(lambda: int((data / "text").read_text()))() for _ in range(20)]
    )


@pytest.mark.parametrize(
    "read",
    [by_a_function]
    + [
        pytest.param(x, marks=pytest.mark.slow)
        for x in (from_zarr, from_netcdf, from_parquet, from_csv)
    ],
)
def test_reads_go_elsewhere_and_the_worker_is_named(rig, read):
    require_namespaces()
    (data := rig.folder / "data").mkdir()
    total = read(data)
    rig.start()
    hide = "unshare", "-rm", "sh", "-c", f'mount -t tmpfs none {data} && exec "$@"', "-"
    sick, sound = rig.add_worker(within=hide), rig.add_worker()
    assert rig.client.submit(total, retries=int(read is by_a_function)).result(PATIENCE) == 40
    assert (rig.view(sick).state, rig.view(sound).state) == ("blind", "active")
    assert rig.count("workers found blind") == 1


@pytest.mark.parametrize(
    ("name", "options", "runs"),
    [
        ("absent", {"side_effects": False}, 1),
        ("no/folder", {"side_effects": False}, 2),
        ("no/folder", {}, 1),
        ("no/folder", {"retries": 1}, 2),
    ],
)
def test_what_nobody_has_fails_and_leaves_no_worker_aside(rig, name, options, runs):
    def read(diary, path):
        diary.note()
        return path.read_text()

    rig.start(2)
    with pytest.raises(FileNotFoundError):
        rig.client.submit({"read": (read, rig.diary, rig.folder / name)}, "read", **options).result(
            PATIENCE
        )
    assert len(rig.diary.runs("read")) == runs
    assert [rig.view(worker).state for worker in rig.workers] == ["active"] * 2


@pytest.mark.slow
def test_a_blind_worker_is_tried_again(rig):
    def read(tried, path):
        if tried.exists():
            return "mounted"
        tried.mkdir()
        return path.read_text()

    rig.start(2, 2)
    call = rig.client.submit(read, rig.folder / "tried", rig.folder / "data" / "text", retries=1)
    assert call.result(PATIENCE) == "mounted"
    (sick,) = [worker for worker in rig.workers if rig.view(worker).state == "blind"]
    rig.await_state(sick, "active")
