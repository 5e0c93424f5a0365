"""A file that a lost run had begun ends complete, or the graph fails and names it."""

import contextlib
import fcntl
import io
import os
import pickle
import tempfile
import time
import uuid

import numpy as np
import pytest

from tests.faults import half_writers
from tests.faults.half_writers import (
    begin,
    by_h5py,
    by_netcdf4,
    by_pandas,
    by_zarr,
    fill,
    for_ever,
    lazy_ones,
    mapped,
    slow,
    text,
    unless_there,
    values,
    xarray_netcdf,
    xarray_zarr,
)
from tests.faults.rig import AMPLE, PATIENCE
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster, TaskError
from tidegraph.protocol.begun import BegunFile, Place, Start
from tidegraph.runtime import half_files

crash = half_writers.crash


@pytest.mark.parametrize(
    "write", [text, by_netcdf4, *slow(by_pandas, xarray_netcdf, xarray_zarr, by_h5py)]
)
def test_a_new_file_is_written_again_by_a_task_that_would_skip_it(client, tmp_path, crash, write):
    client.submit(unless_there, write, path := tmp_path / "day", crash).result(PATIENCE)
    assert values(write, path) == [1, 1]
    assert os.listdir(tmp_path) == ["day"]


@pytest.mark.parametrize("write", [mapped, *slow(by_zarr)])
def test_skipping_a_file_whose_end_cannot_be_told_is_an_error(client, tmp_path, crash, write):
    with pytest.raises(TaskError, match=f"unless_there.*{tmp_path}/day.* may be half written"):
        client.submit(unless_there, write, tmp_path / "day", crash).result(PATIENCE)


@pytest.mark.slow
def test_a_new_file_that_is_open_for_adding_is_kept_and_named(client, tmp_path, crash):
    path = tmp_path / "day"
    with pytest.raises(TaskError, match=f"{path} may be half written"):
        client.submit(lambda: path.exists() or by_h5py(path, crash, "a")).result(PATIENCE)
    assert os.listdir(tmp_path) == ["day"]


def zarr_at_the_root(path, midway):
    import zarr

    fill(zarr.open(path, shape=2, chunks=(1,), dtype="f8"), midway)


def zarr_group_first(path, midway):
    import zarr

    group = zarr.open_group(path)
    midway()
    group["v"] = np.ones(2)


def xarray_group(path, midway):
    lazy_ones(midway).to_zarr(path, group="g", consolidated=False)


@pytest.mark.slow
@pytest.mark.parametrize("write", [zarr_at_the_root, zarr_group_first, xarray_group])
@pytest.mark.parametrize("skips", [False, True])
def test_a_store_is_begun_when_its_folder_is_made(client, tmp_path, crash, write, skips):
    task = (unless_there, write) if skips else (write,)
    error = client.submit(*task, tmp_path / "day", crash).exception(PATIENCE)
    assert "day may be half written" in str(error) if skips else error is None


@pytest.mark.slow
def test_a_store_whose_group_was_finished_may_be_skipped(client, tmp_path, crash):
    future = client.submit(lambda: (unless_there(xarray_group, tmp_path / "day", bool), crash()))
    assert future.exception(PATIENCE) is None


@pytest.mark.slow
def test_writing_one_array_does_not_excuse_another_in_a_new_store(client, tmp_path, crash):
    def both():
        import zarr

        group = zarr.open_group(tmp_path / "day")
        if "v" not in group:
            fill(group.create_array("v", shape=2, chunks=(1,), dtype="f8"), crash)
        group["w"] = np.ones(2)

    with pytest.raises(TaskError, match="day/v may be half written"):
        client.submit(both).result(PATIENCE)


@pytest.mark.slow
@pytest.mark.parametrize("version", [2, 3])
def test_neither_an_empty_folder_nor_new_attributes_excuse_an_array(
    client, tmp_path, crash, version
):
    def then_label():
        import zarr

        if not os.listdir(tmp_path):
            fill(zarr.open(tmp_path, shape=2, chunks=(1,), zarr_format=version), crash)
        zarr.open(tmp_path).attrs["units"] = "K"

    with pytest.raises(TaskError, match=f"{tmp_path} may be half written"):
        client.submit(then_label).result(PATIENCE)


@pytest.mark.slow
@pytest.mark.parametrize("is_midway", [False, True])
def test_each_variable_that_is_added_to_a_new_store_counts(client, tmp_path, crash, is_midway):
    def one_at_a_time():
        for name in "uvw":
            if not (tmp_path / "day" / name).exists():
                ones = lazy_ones(crash if is_midway and name == "v" else bool).rename(v=name)
                ones.to_zarr(tmp_path / "day", mode="a", consolidated=False)
            if name == "v":
                crash()

    error = client.submit(one_at_a_time).exception(PATIENCE)
    assert "day/v may be half written" in str(error) if is_midway else error is None


@pytest.mark.slow
def test_a_group_with_no_arrays_may_be_made_again(client, tmp_path, crash):
    future = client.submit(
        lambda: (__import__("zarr").open_group(tmp_path / "day", mode="w"), crash())
    )
    assert future.exception(PATIENCE) is None


@pytest.mark.parametrize("write", [text, mapped, *slow(by_zarr, xarray_netcdf)])
def test_a_task_that_writes_its_file_again_succeeds(client, tmp_path, crash, write):
    write(path := tmp_path / "day", bool)
    client.submit(write, path, crash).result(PATIENCE)
    assert values(write, path) == [1, 1]


@pytest.mark.parametrize("write", [text, mapped])
@pytest.mark.parametrize("kind", ["mkstemp", "mkdtemp", "uuid"])
def test_a_task_with_a_temporary_file_succeeds(client, tmp_path, crash, kind, write):
    def by_way_of_another(path):
        if kind == "mkstemp":
            _, own = tempfile.mkstemp(dir=tmp_path)
        else:
            own = (
                f"{path}.{uuid.uuid4()}"
                if kind == "uuid"
                else tempfile.mkdtemp(dir=tmp_path) + "/a"
            )
        write(own, crash)
        os.replace(own, path)

    client.submit(by_way_of_another, tmp_path / "day").result(PATIENCE)
    assert values(write, tmp_path / "day") == [1, 1]


def test_a_file_that_was_there_before_is_named_and_not_removed(client, tmp_path, crash):
    (path := tmp_path / "day").write_text("stale")
    with pytest.raises(TaskError, match=f"{path} may be half written"):
        client.submit(lambda: path.stat().st_size == 5 and text(path, crash)).result(PATIENCE)
    assert path.read_text() == "1\n"


def test_a_rerun_may_not_build_on_what_it_had_emptied(client, tmp_path, crash):
    def extend():
        old = ""
        with contextlib.suppress(Exception):
            old = path.read_text()
        with open(path, "w") as file:
            crash()
            file.write(f"{old} new")

    (path := tmp_path / "list").write_text("old")
    with pytest.raises(TaskError, match=f"{path} may be half written"):
        client.submit(extend).result(PATIENCE)


def test_files_that_a_lost_run_had_finished_stay(client, tmp_path, crash):
    def days():
        if not (tmp_path / "first").exists():
            open(tmp_path / "first", "w").write(str(os.getpid()))  # noqa: SIM115
        unless_there(text, tmp_path / "second", crash)
        return str(os.getpid())

    assert client.submit(days).result(PATIENCE) != (tmp_path / "first").read_text() != ""


def test_a_retry_does_not_skip_what_an_exception_cut_short(client, tmp_path):
    def fail_once():
        if not (tmp_path / "failed").exists():
            (tmp_path / "failed").touch()
            raise ValueError

    client.get({"a": (unless_there, text, tmp_path / "day", fail_once)}, "a", retries=1)
    assert values(text, tmp_path / "day") == [1, 1]


@pytest.mark.parametrize("keep_going", [False, True])
def test_nor_does_a_failed_jobs_retry(client, tmp_path, keep_going):
    task = unless_there, text, tmp_path / "day", (tmp_path / "mended").rmdir
    job = client.submit({"a": task}, "a", keep_going=keep_going)
    with pytest.raises(FileNotFoundError):
        job.result(PATIENCE)
    assert client.submit(values, text, tmp_path / "day").result(PATIENCE) == [1]
    (tmp_path / "mended").mkdir()
    job.retry().result(PATIENCE)
    assert values(text, tmp_path / "day") == [1, 1]


@pytest.mark.parametrize("suffix", [".lock", ""])
def test_a_rerun_may_take_another_lock(client, tmp_path, crash, suffix):
    def on_a_free_gpu():
        with open(locks[(tmp_path / "busy").exists()], "wb") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            (tmp_path / "busy").mkdir(exist_ok=True)
            crash()

    for path in (locks := [tmp_path / f"gpu-{number}{suffix}" for number in range(2)]):
        path.touch()
    assert client.submit(on_a_free_gpu).exception(PATIENCE) is None


def test_a_task_that_raises_leaves_its_file_as_a_serial_run_would(client, tmp_path):
    with pytest.raises(ZeroDivisionError):
        client.submit(text, tmp_path / "day", lambda: 1 / 0).result(PATIENCE)
    assert client.submit(values, text, tmp_path / "day").result(PATIENCE) == [1]


def test_the_next_graph_does_not_skip_a_cancelled_runs_file(client, tmp_path):
    begin(client, path := tmp_path / "day").cancel()
    client.submit(unless_there, text, path, bool).result(PATIENCE)
    assert values(text, path) == [1, 1]


def test_a_file_is_set_aside_when_its_run_times_out(client, tmp_path):
    with pytest.raises(TaskError):
        client.get({"a": (text, tmp_path / "day", for_ever)}, "a", timeout=2)
    eventually(lambda: os.listdir(tmp_path) == [".day.incomplete"])


def test_a_file_that_another_task_has_added_to_is_not_set_aside(client, tmp_path):
    future = begin(client, path := tmp_path / "day")
    client.submit(lambda: print(2, file=path.open("a"))).result(PATIENCE)
    future.cancel()
    with pytest.raises(TaskError, match=f"{path} may be half written"):
        client.submit(values, text, path).result(PATIENCE)
    assert values(text, path) == [1, 2]


def test_a_local_cluster_sets_files_aside_as_it_closes(tmp_path):
    with LocalCluster(workers=1) as cluster, Client(cluster) as client:
        _kept = begin(client, tmp_path / "day")
    assert os.listdir(tmp_path) == [".day.incomplete"]


def test_neither_a_later_file_nor_another_machines_is_set_aside(tmp_path, monkeypatch):
    monkeypatch.setattr(half_files, "place_of", lambda _: Place("here", "1"))
    (path := tmp_path / "day").touch()
    file = BegunFile(bytes(path), Place("here", "1"), Start.NEW, time.time())
    assert not half_files.set_aside(file._replace(time=time.time() - 60))
    assert not half_files.set_aside(file._replace(place=Place("there", "2")))
    assert half_files.set_aside(file)


def test_what_is_watched_passes_for_the_original(client, tmp_path):
    def look():
        import netCDF4

        class Holder:
            opener = open

        Holder().opener(tmp_path / "a", "w").close()
        with netCDF4.Dataset(tmp_path / "b", "w") as file:
            is_dataset = isinstance(file.createGroup("g"), netCDF4.Dataset)
            is_plain = type(file) is netCDF4.Dataset and not file.ncattrs()
        return is_dataset, is_plain, pickle.loads(pickle.dumps(open)) is io.open, open

    assert client.submit(look).result(PATIENCE) == (True, True, True, open)


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["death", "death and restart", "drain", "silence"])
def test_a_file_ends_complete_whatever_becomes_of_its_worker(rig, diary, fault):
    rig.start(1, 4 if fault == "silence" else AMPLE)
    path = rig.folder / "day"
    future = begin(rig.client, path, lambda: diary.wait("gate"))
    (first,) = rig.workers
    rig.add_worker()
    if fault == "death and restart":
        rig.scheduler.kill()
    if fault == "drain":
        rig.command("drain", rig.view(first).worker, "--grace=0.1")
    else:
        first.freeze() if fault == "silence" else first.kill()
    if fault == "death and restart":
        rig.start_scheduler()
    eventually(lambda: len(diary.runs()) > 1 or future.done(), PATIENCE)
    diary.open("gate")
    future.result(PATIENCE)
    assert values(text, path) == [1, 1]
    first.kill()


@pytest.mark.slow
def test_a_file_ends_complete_when_its_run_is_stopped_for_memory(rig, diary):
    def swell():
        diary.wait("gate")
        _held = np.ones(700_000_000, "u1")
        time.sleep(PATIENCE * (len(diary.runs()) == 1))

    rig.start()
    rig.add_worker("--memory-limit=500MB")
    future = begin(rig.client, path := rig.folder / "day", swell)
    rig.add_worker("--memory-limit=2GB")
    diary.open("gate")
    future.result(PATIENCE)
    assert values(text, path) == [1, 1] and len(diary.runs()) > 1
