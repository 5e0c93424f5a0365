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
    is_named,
    lazy_ones,
    mapped,
    once_raising,
    slow,
    text,
    tree,
    unless_there,
    values,
    xarray_netcdf,
    xarray_zarr,
)
from tests.faults.rig import AMPLE, PATIENCE
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster, TaskError, keep_files
from tidegraph.protocol.begun import BegunFile, Place, SetAside, Start
from tidegraph.runtime.executor.files import half_files

crash, not_undone = half_writers.crash, half_writers.not_undone
LARGE = "old" * (2 << 20)  # of which no copy is kept


@pytest.mark.parametrize(
    "write",
    [text, by_netcdf4, mapped, *slow(by_pandas, xarray_netcdf, xarray_zarr, by_h5py, by_zarr)],
)
def test_a_new_file_is_written_again_by_a_task_that_would_skip_it(client, tmp_path, crash, write):
    client.submit(unless_there, write, path := tmp_path / "day", crash).result(PATIENCE)
    assert values(write, path) == [1, 1]
    assert os.listdir(tmp_path) == ["day"]


@pytest.mark.parametrize("write", slow(by_zarr, xarray_zarr))
def test_skipping_a_store_that_cannot_be_undone_is_an_error(
    client, tmp_path, crash, not_undone, write
):
    with pytest.raises(TaskError, match=f"{tmp_path}/day.* may be half written"):
        client.submit(not_undone, unless_there, write, tmp_path / "day", crash).result(PATIENCE)


@pytest.mark.slow
def test_a_new_file_that_is_open_for_adding_is_written_again(client, tmp_path, tmp_path_factory):
    def crash():
        with contextlib.suppress(FileExistsError):
            os.mkfifo(marker)  # which is not recorded, and is no news from outside
            os._exit(1)

    path, marker = tmp_path / "day", tmp_path_factory.mktemp("crash") / "marker"
    client.submit(lambda: path.exists() or by_h5py(path, crash, "a")).result(PATIENCE)
    assert values(by_h5py, path) == [1, 1] and os.listdir(tmp_path) == ["day"] and marker.exists()


@pytest.mark.parametrize("write", [text, mapped])
def test_so_is_the_last_file_of_a_run_that_cannot_be_undone(
    client, tmp_path, crash, not_undone, write
):
    client.submit(not_undone, unless_there, write, path := tmp_path / "day", crash).result(PATIENCE)
    assert values(write, path) == [1, 1]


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
def test_a_store_is_begun_when_its_folder_is_made(
    client, tmp_path, crash, not_undone, write, skips
):
    task = (not_undone, unless_there, write) if skips else (write,)
    error = client.submit(*task, tmp_path / "day", crash).exception(PATIENCE)
    assert is_named("/day", error) if skips else error is None


@pytest.mark.slow
@pytest.mark.parametrize("write", [zarr_at_the_root, zarr_group_first, xarray_group])
def test_a_store_that_is_undone_is_as_a_serial_run_leaves_it(client, tmp_path, crash, write):
    write(tmp_path / "serial", bool)
    client.submit(unless_there, write, tmp_path / "day", crash).result(PATIENCE)
    assert tree(tmp_path / "day") == tree(tmp_path / "serial")


@pytest.mark.slow
def test_a_store_whose_group_was_finished_may_be_skipped(client, tmp_path, crash):
    future = client.submit(lambda: (unless_there(xarray_group, tmp_path / "day", bool), crash()))
    assert future.exception(PATIENCE) is None


@pytest.mark.slow
def test_writing_one_array_does_not_excuse_another_in_a_new_store(
    client, tmp_path, crash, not_undone
):
    def both():
        import zarr

        group = zarr.open_group(tmp_path / "day")
        if "v" not in group:
            fill(group.create_array("v", shape=2, chunks=(1,), dtype="f8"), crash)
        group["w"] = np.ones(2)

    assert is_named("/day/v", client.submit(not_undone, both, retries=1).exception(PATIENCE))


@pytest.mark.slow
@pytest.mark.parametrize("version", [2, 3])
def test_neither_an_empty_folder_nor_new_attributes_excuse_an_array(
    client, tmp_path, crash, not_undone, version
):
    def then_label():
        import zarr

        if not os.listdir(tmp_path):
            fill(zarr.open(tmp_path, shape=2, chunks=(1,), zarr_format=version), crash)
        zarr.open(tmp_path).attrs["units"] = "K"

    assert is_named(tmp_path, client.submit(not_undone, then_label, retries=1).exception(PATIENCE))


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

    client.submit(one_at_a_time).result(PATIENCE)
    store = __import__("zarr").open(tmp_path / "day")
    assert [list(store[name][:]) for name in "uvw"] == [[1, 1]] * 3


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


def test_a_file_that_was_there_before_is_put_back(client, tmp_path, crash):
    (path := tmp_path / "day").write_text("stale")
    client.submit(lambda: path.stat().st_size == 5 and text(path, crash)).result(PATIENCE)
    assert path.read_text() == "1\n1\n"


def test_or_else_it_is_named_and_not_removed(client, tmp_path, crash):
    (path := tmp_path / "day").write_text(LARGE)
    with pytest.raises(TaskError, match=f"{path} may be half written"):
        client.submit(lambda: path.stat().st_size > 4 and text(path, crash)).result(PATIENCE)
    assert path.read_text() == "1\n"


@pytest.mark.parametrize("is_large", [False, True])
def test_a_rerun_may_not_build_on_what_it_had_emptied(client, tmp_path, crash, is_large):
    def extend():
        old = ""
        with contextlib.suppress(Exception):
            old = path.read_text()
        with open(path, "w") as file:
            crash()
            file.write(f"{old} new")

    (path := tmp_path / "list").write_text(LARGE if is_large else "old")
    error = client.submit(extend).exception(PATIENCE)
    assert is_named(path, error) if is_large else (error, path.read_text()) == (None, "old new")


@pytest.mark.parametrize("keeps", [False, True])
def test_finished_files_stay_only_if_the_lost_run_had_kept_them(client, tmp_path, crash, keeps):
    def days():
        if not (tmp_path / "first").exists():
            open(tmp_path / "first", "w").write(str(os.getpid()))  # noqa: SIM115
        if keeps:
            keep_files()
        unless_there(text, tmp_path / "second", crash)
        return str(os.getpid())

    last = client.submit(days).result(PATIENCE)
    assert (first := (tmp_path / "first").read_text()) and (first != last) == keeps
    assert values(text, tmp_path / "second") == [1, 1]


def test_a_retry_does_not_skip_what_an_exception_cut_short(client, tmp_path):
    fail_once = once_raising(tmp_path / "failed")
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
            keep_files(tmp_path / "busy")
            crash()

    for path in (locks := [tmp_path / f"gpu-{number}{suffix}" for number in range(2)]):
        path.touch()
    assert client.submit(on_a_free_gpu).exception(PATIENCE) is None


def test_a_task_that_raises_leaves_its_file_as_a_serial_run_would(client, tmp_path):
    with pytest.raises(ZeroDivisionError):
        client.submit(text, tmp_path / "day", lambda: 1 / 0).result(PATIENCE)
    assert client.submit(values, text, tmp_path / "day").result(PATIENCE) == [1]


def test_the_next_graph_does_not_skip_a_cancelled_runs_file(client, tmp_path):
    begin(client, path := tmp_path / "day").cancel(force=True)
    assert is_named(path, client.submit(unless_there, text, path, bool).exception(PATIENCE))
    assert values(text, path) == [1]


def test_a_run_that_times_out_keeps_its_files_and_they_are_named(client, tmp_path):
    def both():
        text(tmp_path / "first", bool)
        text(tmp_path / "day", for_ever)

    with pytest.raises(TaskError, match=f"timed out.*{tmp_path}/day, {tmp_path}/first"):
        client.get({"a": (both,)}, "a", timeout=5)
    assert client.submit(values, text, tmp_path / "first").result(PATIENCE) == [1, 1]
    assert is_named("/day", client.submit(values, text, tmp_path / "day").exception(PATIENCE))
    assert values(text, tmp_path / "day") == [1]


def test_a_file_that_another_task_has_added_to_is_not_set_aside(client, tmp_path):
    future = begin(client, path := tmp_path / "day")
    client.submit(lambda: print(2, file=path.open("a"))).result(PATIENCE)
    future.cancel(force=True)
    with pytest.raises(TaskError, match=f"{path} may be half written"):
        client.submit(values, text, path).result(PATIENCE)
    assert values(text, path) == [1, 2]


def test_a_local_cluster_sets_files_aside_as_it_closes(tmp_path):
    with LocalCluster(workers=1) as cluster, Client(cluster) as client:
        _kept = begin(client, tmp_path / "day")
        client.close(force=True)
    assert os.listdir(tmp_path) == [".day.incomplete"]


def test_neither_a_later_file_nor_another_machines_is_set_aside(tmp_path, monkeypatch):
    monkeypatch.setattr(half_files, "place_of", lambda _: Place("here", "1"))
    (path := tmp_path / "day").touch()
    file = BegunFile(bytes(path), Place("here", "1"), Start.NEW, time.time())
    others = file._replace(time=time.time() - 60), file._replace(place=Place("there", "2"))
    assert all(half_files.visit(SetAside(0, [*others])).files) and path.exists()
    assert half_files.visit(SetAside(0, [file])).files == [None]
    assert os.listdir(tmp_path) == [".day.incomplete"]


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
