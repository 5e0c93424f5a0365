"""A graph does not succeed without its earlier files, unless its own tasks have taken them."""

import os
import shutil
import subprocess

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from tests.faults.rig import PATIENCE
from tests.support.folders import kept_for
from tests.support.tasks import waits_for
from tests.support.waiting import eventually
from tidegraph import CannotRetry, Client, LocalCluster

pytestmark = pytest.mark.filterwarnings("ignore::tidegraph.UnsavedResultsWarning")


@pytest.fixture(scope="module")
def client():
    with LocalCluster(1, slots=2) as cluster, Client(cluster, set_as_default=False) as own:
        yield own


def table(*befores):
    parts = [dask.delayed(lambda _: pd.DataFrame({"n": [1]}))(x) for x in befores]
    return dd.from_delayed(parts, meta={"n": int}, verify_meta=False)


def empty_once_written(folder, gate):
    eventually(lambda: any((x / "witness").exists() for x in kept_for(folder)), PATIENCE)
    for parent, _, names in os.walk(folder):
        for name in set(names) - {"zarr.json"}:
            os.remove(f"{parent}/{name}")
    gate.touch()


@pytest.mark.parametrize("how", ["csv", "parquet", "logged", "detached"])
def test_a_job_whose_folder_is_emptied_fails_for_good(client, tmp_path, how):
    (out := tmp_path / "out").mkdir()
    frame = table(0, dask.delayed(waits_for(gate := tmp_path / "gate"))())
    if how == "parquet":
        write = frame.to_parquet(out, compute=False)
    else:
        write = frame.to_csv(out / "*.csv", compute=False)
    if how == "logged":
        write = [dask.delayed(lambda x: (tmp_path / "log").touch())(x) for x in write]
    job = client.submit(write, **{"detach": True} if how == "detached" else {})
    empty_once_written(out, gate)
    with pytest.raises(OSError, match="has gone since this job wrote it"):
        job.result(PATIENCE)
    with pytest.raises(CannotRetry):
        job.retry()


def test_so_does_one_whose_next_array_had_not_begun(client, tmp_path):
    out, wait = tmp_path / "out", waits_for(gate := tmp_path / "gate")
    late = da.from_delayed(dask.delayed(lambda: (wait(), np.ones(1, int))[1])(), (1,), int)
    data = xr.Dataset({"a": ("t", da.ones(1)), "b": ("t", late)})
    job = client.submit(data.to_zarr(out, compute=False, consolidated=False))
    empty_once_written(out, gate)
    with pytest.raises(OSError, match="has gone since this job wrote it"):
        job.result(PATIENCE)


@pytest.mark.parametrize(
    "take",
    [
        os.remove,
        lambda x: shutil.move(x, f"{x}.sent"),
        lambda x: subprocess.check_call(["gzip", os.path.basename(x)], cwd=os.path.dirname(x)),
    ],
    ids=["removed", "renamed", "by a program"],
)
def test_its_own_tasks_may_take_each_file_away(client, tmp_path, take):
    (tmp_path / "real").mkdir()
    (out := tmp_path / "out").symlink_to("real")
    taken = None
    for number in range(3):
        (written,) = table(taken).to_csv(out / f"{number}-*.csv", compute=False)
        taken = dask.delayed(take)(written)
    client.submit(taken).result(PATIENCE)
    assert not list(out.glob("*.csv"))


def test_and_may_put_a_chunk_back_to_its_fill_value(client, tmp_path):
    def clear(_):
        target[0] = 0
        return np.ones(1, int)

    target = zarr.create_array(tmp_path / "out", shape=2, chunks=1, dtype=int)
    first = da.store(da.ones(1, dtype=int), target, regions=(slice(0, 1),), compute=False)
    second = da.from_delayed(dask.delayed(clear)(first), (1,), int)
    client.submit(da.store(second, target, regions=(slice(1, 2),), compute=False)).result(PATIENCE)
    assert target[:].tolist() == [0, 1]
