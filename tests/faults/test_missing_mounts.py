"""One worker has an empty folder where the others have the data."""

import errno
import os
import sys
import time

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

from tests.faults.network import require_namespaces
from tests.faults.rig import AMPLE, PATIENCE
from tests.support.waiting import eventually
from tidegraph import at_most_once, keep_files
from tidegraph.protocol.control import Unseen
from tidegraph.runtime.executor.files.recording import unrecorded
from tidegraph.runtime.executor.paths import mounts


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


def start_without(rig, data):
    require_namespaces()
    rig.start(0, AMPLE, "--no-compare-mounts")
    hide = "unshare", "-rm", "sh", "-c", f'mount -t tmpfs none {data} && exec "$@"', "-"
    return rig.add_worker(within=hide)


def add_with(rig, data):
    show = "unshare", "-rm", "sh", "-c", f'mount --bind {data} {data} && exec "$@"', "-"
    return rig.add_worker(within=show)


@pytest.mark.parametrize(
    "read",
    [by_a_function]
    + [
        pytest.param(x, marks=pytest.mark.slow)
        for x in (from_zarr, from_netcdf, from_parquet, from_csv)
    ],
)
def test_reads_go_elsewhere_and_the_worker_is_named(rig, read):
    (data := rig.folder / "data").mkdir()
    total = read(data)
    sick, sound = start_without(rig, data), add_with(rig, data)
    assert rig.client.submit(total, retries=int(read is by_a_function)).result(PATIENCE) == 40
    assert (rig.view(sick).state, rig.view(sound).state) == ("blind", "active")
    assert rig.count("workers found blind") == 1


def start_on_a_blind_worker(rig, work, name):
    """Gives the job, and a file with a byte for each run, whose writing no executor sees."""

    def prelude(source):
        with unrecorded():
            os.write(file := os.open(runs, os.O_WRONLY | os.O_APPEND | os.O_CREAT), b".")
        os.close(file)
        while not os.access(gate, os.F_OK):
            time.sleep(0.01)
        return source

    runs, gate = rig.folder / "starts", rig.folder / "gate"
    (data := rig.folder / "data").mkdir()
    (data / "text").write_text("found")
    start_without(rig, data)
    job = rig.client.submit({"task": (work, (prelude, data / name))}, "task", speculate=False)
    eventually(runs.exists, PATIENCE)
    rig.add_worker()
    gate.touch()
    return job, runs


@pytest.mark.slow
@pytest.mark.parametrize(("name", "once"), [("text", False), ("text", True), ("absent", False)])
def test_own_code_runs_once_and_its_worker_is_named_if_another_has_the_file(rig, name, once):
    wrap = at_most_once if once else lambda x: x
    job, runs = start_on_a_blind_worker(rig, wrap(lambda path: path.read_text()), name)
    with pytest.raises(FileNotFoundError):
        job.result(PATIENCE)
    assert (len(runs.read_bytes()), rig.count("workers found blind")) == (1, name == "text")


@pytest.mark.slow
@pytest.mark.parametrize("by_path", [False, True])
def test_a_read_that_is_fused_with_a_write_goes_elsewhere(rig, by_path):
    (data := rig.folder / "data").mkdir()
    source = zarr.create_array(data / "a", data=np.ones(40), chunks=(2,))
    start_without(rig, data)
    add_with(rig, data)
    write = (da.from_zarr(str(data / "a") if by_path else source) + 1).to_zarr(
        rig.folder / "out", compute=False
    )
    rig.client.submit(write).result(PATIENCE)
    assert (zarr.open_array(rig.folder / "out")[:] == 2).all()


@pytest.mark.slow
def test_what_nobody_has_fails_though_every_other_slot_is_taken(rig):
    rig.start(2, AMPLE)
    busy = rig.client.submit({"gate": (rig.diary.wait, "open", 7)}, "gate")
    rig.started("gate")
    with pytest.raises(FileNotFoundError):
        rig.client.submit(lambda path: path.read_text(), rig.folder / "no/folder").result(PATIENCE)
    rig.diary.open("open")
    assert (busy.result(PATIENCE), rig.count("workers found blind")) == (7, 0)


@pytest.mark.slow
@pytest.mark.parametrize(("others", "is_killed"), [(1, True), (1, False), (2, False)])
def test_an_error_does_not_wait_for_a_witness_that_is_lost(rig, others, is_killed):
    def read(diary, path):
        diary.wait("open")
        return path.read_text()

    patient = "import runpy, sys, tidegraph.runtime.worker.looks as looks; del sys.argv[1:4]; "
    patient += "looks.LOOK_SECONDS = 1e4; runpy.run_module('tidegraph', run_name='__main__')"
    rig.start()
    rig.add_worker(within=(sys.executable, "-P", "-c", patient))
    job = rig.client.submit({"read": (read, rig.diary, rig.folder / "no/folder")}, "read")
    rig.started("read")
    lost, *_ = rig.add_workers(others)
    lost.freeze()
    rig.diary.open("open")
    eventually(lambda: "Look" in rig.client.status().driver.received, PATIENCE)
    if is_killed:
        lost.kill()
    with pytest.raises(FileNotFoundError):
        job.result(PATIENCE)
    lost.kill()
    rig.await_state(lost, "gone")


def wrapped(path):
    try:
        np.load(path)
    except OSError as error:
        raise ValueError("a bad day") from error


@pytest.mark.parametrize(
    "read",
    [
        open,
        np.loadtxt,
        pd.read_csv,
        pq.read_table,
        pq.ParquetFile,
        h5py.File,
        netCDF4.Dataset,
        xr.open_dataset,
        xr.open_zarr,
        wrapped,
    ],
)
def test_others_are_asked_for_the_path_that_a_library_has_missed(tmp_path, read):
    path = str(tmp_path / "data" / "a.nc")
    with pytest.raises((OSError, ValueError)) as raised:
        read(path)
    assert mounts.ask(raised.value, "", path.encode().__eq__, False) == Unseen.ONLY_HERE_MIDWAY
    assert mounts.ask(raised.value, "", lambda _: False, False) == Unseen.NO


def test_a_relative_path_starts_in_the_folder_that_the_worker_lacks(tmp_path):
    error, cwd = FileNotFoundError(errno.ENOENT, "", "a.nc"), str(tmp_path / "data")
    assert mounts.ask(error, cwd, f"{cwd}/a.nc".encode().__eq__, False) == Unseen.ONLY_HERE_MIDWAY


def test_a_file_that_has_come_meanwhile_is_no_sign_of_a_missing_mount(tmp_path):
    error = FileNotFoundError(errno.ENOENT, "", str(path := tmp_path / "late"))
    assert mounts.ask(error, "", lambda _: not path.touch(), False) == Unseen.NO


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
        keep_files()
        return path.read_text()

    rig.start(2, 2)
    call = rig.client.submit(read, rig.folder / "tried", rig.folder / "data" / "text", retries=1)
    assert call.result(PATIENCE) == "mounted"
    (sick,) = [worker for worker in rig.workers if rig.view(worker).state == "blind"]
    rig.await_state(sick, "active")
