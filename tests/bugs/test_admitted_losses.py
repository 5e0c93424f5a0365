"""Losses of data that the documents admit."""

import contextlib
import os
import signal
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper
from zarr.storage import FsspecStore

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import BRIEF, PATIENCE
from tests.faults.test_doubts import silent_writers
from tests.faults.test_two_writers import SIZE, elsewhere, filled, frame, paused, wake
from tests.support import folders
from tests.support.stores import Bucket
from tests.support.waiting import eventually
from tidegraph import ClusterError, GraphError, TargetInDoubt, TaskError, wait
from tidegraph.runtime.executor.files.recording import unrecorded

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(
    "target",
    [
        "local",
        "computed",
        "remote",
        "remote, at its rename",
        "bucket",
    ],
)
def test_a_late_write_does_not_replace_a_newer_graphs(rig, target):
    """The first graph's worker freezes with its write under way, and wakes after the second."""
    (out := rig.folder / "out").mkdir()
    marker = rig.folder / "marker"
    store = str(out) if target in ("local", "computed") else elsewhere(out)
    if target == "bucket":
        store = FsspecStore(AsyncFileSystemWrapper(Bucket(str(out)), asynchronous=True), path="n")
    array = zarr.open_array(store, mode="a", shape=SIZE, chunks=SIZE, dtype=int)

    def hook(event, arguments):
        opens = target in ("remote", "bucket") and event == "open" and "w" in str(arguments[1])
        is_its = (opens or event == "os.rename") and folders.names_any_of(out, arguments)
        if is_its and not marker.exists():
            with unrecorded():
                marker.write_text(str(os.getpid()))
            signal.raise_signal(signal.SIGSTOP)  # in this thread, so that it goes no further

    rig.start(2, BRIEF)
    where = dask.delayed(zarr.open_array)(store) if target == "computed" else array
    with contextlib.suppress(GraphError):
        write = da.store(
            filled(1, lambda: sys.addaudithook(hook)), where, compute=False, lock=False
        )
        job = rig.client.submit(write)
        executor = paused(marker)
        with contextlib.suppress(TaskError, ClusterError):
            job.result(PATIENCE)
        if target == "bucket":  # which has neither a rename nor a condition
            with pytest.raises(TargetInDoubt, match="tidegraph release worker-"):
                da.store(filled(2), array, lock=False)
            assert set(array[:].tolist()) == {1}
            wake(executor)
            eventually(lambda: len(rig.client.status().cluster.workers) == 2, PATIENCE)
            da.store(filled(2), array, lock=False)
            assert not executor.is_running() and set(array[:].tolist()) == {2}
            return
        da.store(filled(2), array, lock=False)
        assert set(array[:].tolist()) == {2}
        wake(executor)
        expect(set(array[:].tolist()) == {2}, "the first graph's values are back")


@pytest.mark.parametrize("kept", ["persisted", "future"])
def test_a_random_value_that_nobody_has_read_survives_one_death(rig, kept):
    diary = rig.diary

    def draw():
        return diary.note(np.random.default_rng().random(10_000))

    rig.start(2)
    if kept == "future":
        wait(value := rig.client.submit(draw))
    else:
        value = dask.delayed(draw)().persist()
    (holder := rig.host_of(diary.runs()[-1])).kill()
    rig.await_state(holder, "gone")
    try:
        value.result(PATIENCE) if kept == "future" else value.compute()
    except TaskError as error:
        expect(False, str(error))


def test_a_call_reads_what_an_earlier_graph_writes(rig):
    rig.start(2)
    array = zarr.create_array(rig.folder / "out", shape=1, dtype=int)
    ones = da.from_delayed(dask.delayed(rig.diary.wait)("write", np.ones(1, int)), (1,), int)
    writing = rig.client.submit(da.store(ones, array, lock=False, compute=False))
    reading = rig.client.submit(lambda path: zarr.open_array(path)[0], str(rig.folder / "out"))
    with contextlib.suppress(TimeoutError):
        reading.result(10)
    rig.diary.open("write")
    writing.result(PATIENCE)
    expect(reading.result(PATIENCE) == 1, "it read the old value")


def test_late_rows_do_not_reach_a_newer_graphs_table(rig):
    """The first graph's worker freezes as it connects, just after a look at its lease."""
    path, marker = rig.folder / "db", rig.folder / "marker"

    def hook(event, _):
        if event == "sqlite3.connect" and not marker.exists():
            with unrecorded():
                marker.write_text(str(os.getpid()))
            signal.raise_signal(signal.SIGSTOP)

    rig.start(2, BRIEF)
    frame(0).to_sql("t", uri := f"sqlite:///{path}")
    rows = frame(1, lambda: sys.addaudithook(hook))
    job = rig.client.submit(rows.to_sql("t", uri, if_exists="append", compute=False))
    executor = paused(marker)
    with contextlib.suppress(TaskError, ClusterError):
        job.result(PATIENCE)
    frame(2).to_sql("t", uri, if_exists="replace")
    wake(executor)
    with contextlib.closing(sqlite3.connect(path)) as connection:
        assert connection.execute("select distinct n from t").fetchall() == [(2,)]


def stopping(marker, where):
    """Make an executor stop itself, after a look at its lease and just before it writes."""

    def stop():
        if not marker.exists():
            with unrecorded():
                marker.write_text(str(os.getpid()))
            signal.raise_signal(signal.SIGSTOP)

    def profile(frame, event, function):
        name = function.__qualname__ if event == "c_call" else frame.f_code.co_qualname
        if event in ("call", "c_call") and where(name, frame.f_locals):
            stop()

    return lambda: sys.setprofile(profile)


def frozen_write(rig, write):
    """On a cluster of one worker, so that all of it runs where ``stopping`` has."""
    job = rig.client.submit(write)
    executor = paused(rig.folder / "marker")
    rig.add_worker()
    with contextlib.suppress(TaskError, ClusterError):
        job.result(PATIENCE)
    return executor


@pytest.mark.filterwarnings("ignore:serializing objects")
@pytest.mark.parametrize("mode", ["w", "a"])
def test_a_late_to_hdf_does_not_open_a_newer_graphs_file(rig, mode):
    rig.start(1, BRIEF)
    stop = stopping(rig.folder / "marker", lambda name, _: name == "HDFStore.open")
    path = str(rig.folder / "a.h5")
    executor = frozen_write(rig, frame(1, stop).to_hdf(path, "t", mode=mode, compute=False))
    frame(2).to_hdf(path, "t", mode="w")
    wake(executor)
    assert pd.read_hdf(path, "t").n.tolist() == [2] * SIZE


def test_a_late_statement_does_not_drop_a_newer_graphs_table(rig):
    def drops(name, known):
        return name.endswith(".do_execute") and "DROP" in known["statement"]

    rig.start(1, BRIEF)
    frame(0).to_sql("t", uri := f"sqlite:///{rig.folder / 'db'}")
    write = frame(1).to_sql("t", uri, if_exists="replace", compute=False)
    rig.client.submit(stopping(rig.folder / "marker", drops)).result(PATIENCE)
    executor = frozen_write(rig, write)
    try:
        frame(2).to_sql("t", uri, if_exists="replace")
    except TaskError as error:
        assert "locked" in str(error)
        return
    wake(executor)
    assert pd.read_sql("select n from t", uri).n.tolist() == [2] * SIZE


@pytest.mark.parametrize(
    "driver",
    [
        "pysqlite",
        "another",
    ],
)
def test_a_late_statement_that_commits_itself_drops_no_newer_table(rig, driver):
    def drops(name, known):
        return name.endswith(".do_execute") and "DROP" in known["statement"]

    def disguise():
        from sqlalchemy.dialects.sqlite.pysqlite import dialect

        dialect.driver = driver

    rig.start(1, BRIEF)
    frame(0).to_sql("t", uri := f"sqlite:///{rig.folder / 'db'}")
    options = {"if_exists": "replace", "engine_kwargs": {"isolation_level": "AUTOCOMMIT"}}
    write = frame(1).to_sql("t", uri, compute=False, **options)
    rig.client.submit(disguise).result(PATIENCE)
    rig.client.submit(stopping(rig.folder / "marker", drops)).result(PATIENCE)
    executor = frozen_write(rig, write)
    try:
        frame(2).to_sql("t", uri, **options)
    except TaskError as error:
        assert "locked" in str(error)
        return
    wake(executor)
    with contextlib.closing(sqlite3.connect(rig.folder / "db")) as connection:
        expect(connection.execute("select * from sqlite_master").fetchall(), "it has been dropped")


def test_a_late_append_without_locks_does_not_reach_a_newer_graphs_file(rig):
    def appends(name, known):
        return name == "BufferedWriter.write" and "piece" in known

    stop = stopping(rig.folder / "marker", appends)

    def without_locks():
        from tidegraph.writes import in_place

        in_place._lock = lambda *_: None
        stop()

    rig.start(1, BRIEF)
    options = {"single_file": True, "header": False, "index": False}
    frame(0).to_csv(path := rig.folder / "a.csv", **options)
    os.link(path, rig.folder / "other name")
    write = frame(1, without_locks).to_csv(path, mode="a", compute=False, **options)
    executor = frozen_write(rig, write)
    with pytest.raises(TargetInDoubt, match="tidegraph release worker-1"):
        frame(2).to_csv(path, **options)
    assert path.read_text() == "0\n" * SIZE
    wake(executor)
    eventually(lambda: len(rig.client.status().cluster.workers) == 2, PATIENCE)
    frame(2).to_csv(path, **options)
    expect(path.read_text() == "2\n" * SIZE, "it has the first graph's rows too")


def test_a_read_that_is_no_graph_gives_what_an_earlier_graph_writes(rig):
    rig.start(1)
    xr.Dataset({"n": ("t", [0])}).to_netcdf(path := rig.folder / "a.nc")
    ones = da.from_delayed(dask.delayed(rig.diary.wait)("write", np.ones(1, int)), (1,), int)
    writing = rig.client.submit(xr.Dataset({"n": ("t", ones)}).to_netcdf(path, compute=False))
    with ThreadPoolExecutor() as threads:
        reading = threads.submit(xr.load_dataset, path)
        with contextlib.suppress(TimeoutError):  # with a fix, it would be waiting
            reading.result(PATIENCE)
        rig.diary.open("write")
    writing.result(PATIENCE)
    expect(reading.result().n[0] == 1, "it read the old value")


def test_a_file_that_is_opened_without_chunks_has_what_an_earlier_graph_writes(rig):
    rig.start(1)
    xr.Dataset({"n": ("t", [0])}).to_netcdf(path := rig.folder / "a.nc")
    ones = da.from_delayed(dask.delayed(rig.diary.wait)("write", np.ones(1, int)), (1,), int)
    writing = rig.client.submit(xr.Dataset({"n": ("t", ones)}).to_netcdf(path, compute=False))
    with ThreadPoolExecutor() as threads:
        reading = threads.submit(xr.open_dataset, path)
        with contextlib.suppress(TimeoutError):  # with a fix, it would be waiting
            reading.result(PATIENCE)
        rig.diary.open("write")
    writing.result(PATIENCE)
    with reading.result() as opened:
        expect(opened.n[0] == 1, "it read the old value")


@pytest.mark.parametrize("newer", ["w", "a"])
def test_a_late_append_does_not_reach_a_newer_graphs_file(rig, newer):
    def appends(name, known):
        return name == "BufferedWriter.write" and "piece" in known

    rig.start(1, BRIEF)
    options = {"single_file": True, "header": False, "index": False}
    frame(0).to_csv(path := rig.folder / "a.csv", **options)
    os.link(path, rig.folder / "other name")  # so that it is overwritten in place
    stop = stopping(rig.folder / "marker", appends)
    executor = frozen_write(rig, frame(1, stop).to_csv(path, mode="a", compute=False, **options))
    try:
        frame(2).to_csv(path, mode=newer, **options)
    except TaskError as error:
        assert "end that worker" in str(error)
        executor.parent().kill()
        eventually(lambda: not silent_writers(rig), PATIENCE)
        frame(2).to_csv(path, mode=newer, **options)
    else:
        wake(executor)
    assert path.read_text() == "0\n" * SIZE * (newer == "a") + "2\n" * SIZE


@open_bug("N19: a memory:// array is read-only outside the process that made it")
def test_an_array_in_memory_can_be_filled_after_a_visit_to_the_client(rig):
    rig.start(1)
    made = rig.client.submit(lambda: zarr.create_array("memory://a", shape=3, dtype=int)).result()
    filling = rig.client.submit(lambda array: array.__setitem__(0, 1), made)
    expect(filling.exception(PATIENCE) is None, "it is read-only")
