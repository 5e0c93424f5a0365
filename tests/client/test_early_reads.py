"""What reads the target of an unfinished write waits for it, or is refused."""

import asyncio
import contextlib
import glob
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import dask
import dask.array as da
import dask.dataframe as dd
import h5py
import netCDF4
import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest
import xarray as xr
import zarr

from tests.faults.rig import PATIENCE
from tests.faults.tasks import Diary
from tests.support.s3 import Bucket, s3_server
from tidegraph import TaskError


@pytest.fixture
def diary(tmp_path_factory):
    yield (own := Diary(tmp_path_factory.mktemp("diary")))
    own.open("write")


def held_ones(diary):
    return da.from_delayed(dask.delayed(diary.wait)("write", np.ones(1, int)), (1,), int)


def start_writing(client, diary, kind, path):
    """A one, in place of a zero or of nothing."""
    ones = held_ones(diary)
    rows = dd.from_dask_array(ones, columns=["n"])
    if kind == "zarr":
        write = da.store(ones, zarr.create_array(path, shape=1, dtype=int), compute=False)
    elif kind == "netcdf":
        xr.Dataset({"n": ("t", [0])}).to_netcdf(path)
        write = xr.Dataset({"n": ("t", ones)}).to_netcdf(path, compute=False)
    elif kind == "parquet":
        write = rows.to_parquet(path, compute=False)
    else:
        write = rows.to_csv(path, single_file=True, index=False, compute=False)
    return client.submit(write)


def by_xarray(path):
    with xr.open_dataset(path, engine="netcdf4") as opened:
        return opened.n.item()


def by_netcdf4(path):
    with netCDF4.Dataset(path) as opened:
        return opened["n"][0].item()


async def by_asynchronous_zarr(path):
    return await (await zarr.api.asynchronous.open_array(store=path)).getitem(0)


LIBRARIES = {
    "netCDF4": ("netcdf", by_netcdf4),
    "asynchronous zarr": ("zarr", lambda path: asyncio.run(by_asynchronous_zarr(path))),
    "zarr": ("zarr", lambda path: zarr.open_array(path)[0]),
    "xarray": ("netcdf", by_xarray),
    "h5py": ("netcdf", lambda path: h5py.File(path)["n"][0]),
    "read_csv": ("csv", lambda path: pd.read_csv(path).n.item()),
    "read_parquet": ("parquet", lambda path: len(pd.read_parquet(path))),
    "arrow": ("parquet", lambda path: len(pq.read_table(path))),
    "numpy": ("csv", lambda path: np.loadtxt(path, skiprows=1)),
}
READERS = LIBRARIES | {
    "open": ("csv", lambda path: int(Path(path).read_text().split()[1])),
    "exists": ("csv", lambda path: os.path.exists(path)),
    "pathlib": ("parquet", lambda path: len(list(Path(path).glob("*.parquet")))),
    "glob": ("parquet", lambda path: len(glob.glob(f"{path}/*.parquet"))),
    "program": ("csv", lambda path: int(subprocess.check_output(f"tail -1 {path}", shell=True))),
}


@pytest.mark.parametrize(("kind", "read"), LIBRARIES.values(), ids=LIBRARIES)
def test_a_read_that_is_no_graph_waits(client, diary, tmp_path, kind, read):
    writing = start_writing(client, diary, kind, path := str(tmp_path / "out"))
    with ThreadPoolExecutor() as threads:
        wait([reading := threads.submit(read, path)], timeout=0.3)
        diary.open("write")
    writing.result(PATIENCE)
    assert reading.result() == 1


@pytest.mark.parametrize(("kind", "read"), READERS.values(), ids=READERS)
def test_a_task_that_works_out_its_path_is_refused(client, diary, tmp_path, kind, read):
    def careless():
        with contextlib.suppress(Exception):
            return read(backwards[::-1])

    writing = start_writing(client, diary, kind, path := str(tmp_path / "out"))
    backwards = path[::-1]
    with pytest.raises(TaskError, match=f"still writing {path}"):
        client.submit(careless).result(PATIENCE)
    diary.open("write")
    writing.result(PATIENCE)
    assert client.submit(careless).result(PATIENCE) == 1


@pytest.mark.parametrize("is_there", [False, True])
def test_so_is_a_program_that_finds_it_by_a_pattern(client, diary, tmp_path, is_there):
    def run(command):
        return client.submit(lambda: subprocess.getoutput(command[::-1])).exception(PATIENCE)

    for name in ["in.txt", "out.csv"][: 1 + is_there]:
        (tmp_path / name).write_text("0")
    start_writing(client, diary, "csv", path := str(tmp_path / "out.csv"))
    assert f"still writing {path}" in str(run(f"cat {tmp_path}/*.csv"[::-1]))
    assert run(f"cat {tmp_path}/*.txt; ls {tmp_path}"[::-1]) is None


def test_a_path_in_a_long_array_is_refused(client, diary, tmp_path):
    start_writing(client, diary, "zarr", path := str(tmp_path / "out"))
    paths = da.from_array(np.array([path] * 10_001), chunks=-1)
    with pytest.raises(TaskError, match=f"still writing {path}"):
        paths.map_blocks(lambda own: zarr.open_array(own[0])[:], meta=np.empty(0)).compute()


@pytest.mark.slow
def test_a_remote_array_is_refused_too(client, diary):
    with s3_server() as options:
        url = f"{Bucket(options).url}/out"
        array = zarr.create_array(url, shape=1, dtype=int, storage_options=options)
        writing = client.submit(da.store(held_ones(diary), array, compute=False))
        reading = client.submit(lambda x: zarr.open(x[::-1], storage_options=options)[0], url[::-1])
        assert "still writing s3:" in str(reading.exception(PATIENCE))
        diary.open("write")
        writing.result(PATIENCE)


def test_a_task_may_read_other_files_in_that_folder(client, diary, tmp_path):
    (tmp_path / "in.txt").write_text("1")
    start_writing(client, diary, "csv", str(tmp_path / "out"))
    backwards = str(tmp_path)[::-1]
    reading = client.submit(lambda: [x.read_text() for x in Path(backwards[::-1]).glob("*.txt")])
    assert reading.result(PATIENCE) == ["1"]


@pytest.mark.parametrize(("cell", "is_refused"), [(0, True), (1, True), (2, False)])
def test_a_region_is_refused_only_the_unfinished_regions(client, tmp_path, cell, is_refused):
    def start(values, at):
        return client.submit(da.store(values, target, regions=(slice(at, at + 1),), compute=False))

    def read(backwards):
        return zarr.open_array(backwards[::-1])[2 * cell : 2 * cell + 1] + 1

    path = str(tmp_path / "run" / "state.zarr")
    target = zarr.create_array(path, shape=8, chunks=(2,), dtype=int)
    with dask.annotate(resources={"GPU": 1}):
        earlier = [start(da.ones(1, dtype=int), at) for at in (0, 2)]
    job = start(da.from_delayed(dask.delayed(read)(path[::-1]), (1,), int), 6)
    refusal = pytest.raises(TaskError, match="still writing")
    with refusal if is_refused else contextlib.nullcontext():
        job.result(PATIENCE)
    client.cancel(earlier)
    assert target[::2].tolist() == [0, 0, 0, not is_refused]


def test_a_word_in_a_column_is_a_path_only_to_code_that_may_open_it(
    client, diary, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    write = start_writing(client, diary, "csv", "sales")
    words = dd.from_pandas(pd.Series(["sales"]), npartitions=1)
    tables = words.map(pd.read_csv, meta=(None, object))
    with ThreadPoolExecutor(1) as pool:
        try:
            assert pool.submit(words.nunique().compute).result(PATIENCE) == 1
            assert not wait([read := pool.submit(tables.compute)], 2).done and not write.done()
        finally:
            diary.open("write")
        assert read.result()[0].n.item() == 1
