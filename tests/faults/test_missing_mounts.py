"""One worker has an empty folder where the others have the data."""

import contextlib
import errno
import os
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
from tidegraph import at_most_once
from tidegraph.protocol.control import Unseen
from tidegraph.runtime.executor import mounts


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
    rig.start()
    hide = "unshare", "-rm", "sh", "-c", f'mount -t tmpfs none {data} && exec "$@"', "-"
    return rig.add_worker(within=hide)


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
    sick, sound = start_without(rig, data), rig.add_worker()
    assert rig.client.submit(total).result(PATIENCE) == 40
    assert (rig.view(sick).state, rig.view(sound).state) == ("blind", "active")
    assert rig.count("workers found blind") == 1


def start_on_a_blind_worker(rig, work, name="text", wrap=lambda x: x):
    """Gives the job, and a file with a byte for each run, whose writing no executor sees."""

    def prelude(source):
        os.write(file := os.open(runs, os.O_WRONLY | os.O_APPEND | os.O_CREAT), b".")
        os.close(file)
        while not os.access(gate, os.F_OK):
            time.sleep(0.01)
        return source

    runs, gate = rig.folder / "starts", rig.folder / "gate"
    (data := rig.folder / "data").mkdir()
    (data / "text").write_text("found")
    start_without(rig, data)
    job = rig.client.submit({"task": (wrap(work), (prelude, data / name))}, "task", speculate=False)
    eventually(runs.exists, PATIENCE)
    rig.add_worker()
    gate.touch()
    return job, runs


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "once", "times"), [("text", False, 2), ("text", True, 1), ("absent", False, 1)]
)
def test_own_code_is_repeated_only_if_it_may_be_and_another_has_its_file(rig, name, once, times):
    wrap = at_most_once if once else lambda x: x
    job, runs = start_on_a_blind_worker(rig, lambda path: path.read_text(), name, wrap)
    with pytest.raises(FileNotFoundError) if times == 1 else contextlib.nullcontext():
        assert job.result(PATIENCE) == "found"
    assert len(runs.read_bytes()) == times
    assert rig.count("workers found blind") == (name == "text")


def write_within(source, out):
    with open(out, "w") as file:
        file.write("head")
        file.write(source.read_text())


def write_unclosed(source, out):
    out.open("w").write(source.read_text())


def write_in_two(source, out):
    out.write_text("head")
    out.write_text("head" + source.read_text())


@pytest.mark.slow
@pytest.mark.parametrize("write", [write_within, write_unclosed, write_in_two])
def test_no_rerun_skips_the_file_that_a_blind_run_had_begun(rig, write):
    out = rig.folder / "out"
    job, runs = start_on_a_blind_worker(rig, lambda source: out.exists() or write(source, out))
    with pytest.raises(FileNotFoundError):
        job.result(PATIENCE)
    assert (len(runs.read_bytes()), rig.count("workers found blind")) == (1, 1)


def read_first(source, out):
    if not out.exists():
        loaded = np.load(source)
        np.save(out, loaded)


def read_in_a_helper(source, out):
    read_first(source, out)


def make_a_folder(source, out):
    out.mkdir()
    np.load(source)


def append(source, out):
    with open(out, "a") as file:
        print("head", file=file)
        np.load(source)


def make_it_in_a_helper(source, out, load=os.mkdir):
    load(out)
    np.load(source)


def write_in_a_loop(source, out):
    for path in __file__, source:
        with open(path):
            out.touch()


@pytest.mark.parametrize(
    "work",
    [read_first, read_in_a_helper, make_a_folder, append, make_it_in_a_helper, write_in_a_loop],
)
def test_a_rerun_is_free_only_for_code_that_had_only_read(tmp_path, work):
    with pytest.raises(FileNotFoundError) as raised:
        work(tmp_path / "data" / "a.npy", tmp_path / "out")
    verdict = mounts.ask(raised.value.with_traceback(raised.tb.tb_next), "", bool, False)
    is_free = work in (read_first, read_in_a_helper)
    assert verdict == (Unseen.ONLY_HERE if is_free else Unseen.ONLY_HERE_MIDWAY)


@pytest.mark.slow
def test_what_nobody_has_fails_though_every_other_slot_is_taken(rig):
    rig.start(2, AMPLE)
    busy = rig.client.submit({"gate": (rig.diary.wait, "open", 7)}, "gate")
    rig.started("gate")
    with pytest.raises(FileNotFoundError):
        rig.client.submit(lambda path: path.read_text(), rig.folder / "no/folder").result(PATIENCE)
    rig.diary.open("open")
    assert (busy.result(PATIENCE), rig.count("workers found blind")) == (7, 0)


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
    assert mounts.ask(raised.value, "", path.encode().__eq__, False) >= Unseen.ONLY_HERE
    assert mounts.ask(raised.value, "", lambda _: False, False) == Unseen.NO


def test_a_relative_path_starts_in_the_folder_that_the_worker_lacks(tmp_path):
    error, cwd = FileNotFoundError(errno.ENOENT, "", "a.nc"), str(tmp_path / "data")
    assert mounts.ask(error, cwd, f"{cwd}/a.nc".encode().__eq__, False) == Unseen.ONLY_HERE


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
        return path.read_text()

    rig.start(2, 2)
    call = rig.client.submit(read, rig.folder / "tried", rig.folder / "data" / "text", retries=1)
    assert call.result(PATIENCE) == "mounted"
    (sick,) = [worker for worker in rig.workers if rig.view(worker).state == "blind"]
    rig.await_state(sick, "active")
