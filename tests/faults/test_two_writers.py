"""Two graphs write one target, at once or while a run of the first lives on a paused worker."""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import dask
import dask.array as da
import dask.dataframe as dd
import fsspec
import numpy as np
import pandas as pd
import psutil
import pytest
import xarray as xr
import zarr
from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper

from tests.faults.rig import AMPLE, BRIEF, PATIENCE
from tests.support import folders
from tests.support.tasks import waits_for
from tests.support.waiting import eventually, is_stopped
from tidegraph import Client, StillRunning, TaskError
from tidegraph.runtime.executor.files.recording import unrecorded

SIZE = 8


def filled(value, before=lambda: None, size=SIZE):
    def make():
        before()
        return np.full(size, value)

    return da.map_blocks(make, chunks=((size,),), meta=np.empty(0, int))


def frame(value, before=lambda: None):
    def make(_):
        before()
        return pd.DataFrame({"n": [value] * SIZE})

    return dd.from_map(make, [0], meta=pd.DataFrame({"n": [0]})[:0])


def slowly():
    time.sleep(0.7)


def in_zarr(store):
    def write(folder, value, before):
        target = zarr.open_array(store(folder), mode="a", shape=SIZE, chunks=SIZE, dtype=int)
        return da.store(filled(value, before), target, compute=False, lock=False)

    return write, lambda folder: set(zarr.open_array(store(folder))[:].tolist())


def elsewhere(folder):
    """A store that is not known to be a folder, as a bucket is not."""
    wrapped = fsspec.filesystem("dir", path=str(folder), target_options={"auto_mkdir": True})
    return zarr.storage.FsspecStore(AsyncFileSystemWrapper(wrapped, asynchronous=True), path="n")


WRITERS = {
    "zarr": in_zarr(str),
    "zarr, by fsspec": in_zarr(
        lambda folder: zarr.storage.FsspecStore.from_url(f"local://{folder}", {"auto_mkdir": True})
    ),
    "zarr, remote": in_zarr(elsewhere),
    "csv": (
        lambda to, value, before: frame(value, before).to_csv(f"{to}/*.csv", compute=False)[0],
        lambda folder: set(pd.read_csv(folder / "0.csv").n),
    ),
    "parquet": (
        lambda to, value, before: frame(value, before).to_parquet(to, compute=False),
        lambda folder: set(pd.read_parquet(folder).n),
    ),
}


@pytest.fixture
def out(tmp_path):
    (folder := tmp_path / "out").mkdir()
    return folder


@pytest.mark.parametrize("name", WRITERS)
def test_of_two_writes_submitted_without_waiting_the_second_prevails(client, out, name):
    write, read = WRITERS[name]
    jobs = [client.submit(write(out, 1, slowly)), client.submit(write(out, 2, int))]
    for job in jobs:
        job.result(PATIENCE)
    assert read(out) == {2} and not folders.leftovers(out)


def test_appends_to_parquet_without_waiting_keep_all_their_rows(client, out):
    frame(0).to_parquet(out)
    options = {"append": True, "ignore_divisions": True, "compute": False}
    jobs = [client.submit(frame(n, slowly).to_parquet(out, **options)) for n in (1, 2)]
    for job in jobs:
        job.result(PATIENCE)
    assert pd.read_parquet(out).n.tolist() == [0] * SIZE + [1] * SIZE + [2] * SIZE


def test_a_store_is_not_emptied_under_the_graph_that_is_filling_it(client, out):
    first = xr.Dataset({"n": ("x", filled(1, slowly))})
    job = client.submit(first.to_zarr(out, compute=False, consolidated=False))
    xr.Dataset({"n": ("x", filled(2))}).to_zarr(out, mode="w", consolidated=False)
    job.result(PATIENCE)
    assert set(zarr.open_array(out / "n")[:].tolist()) == {2}


@pytest.mark.parametrize(
    "named", [str, zarr.storage.LocalStore, lambda path: fsspec.get_mapper(path, auto_mkdir=True)]
)
@pytest.mark.parametrize("how", [{"mode": "w"}, {"mode": "r+"}, {"append_dim": "x"}], ids=str)
def test_values_in_memory_are_written_after_an_earlier_graphs(client, out, named, how):
    first = xr.Dataset({"n": ("x", filled(1, slowly))})
    options = {"encoding": {"n": {"chunks": 2 * SIZE}}, "safe_chunks": False, "compute": False}
    job = client.submit(first.to_zarr(out, consolidated=False, **options))
    xr.Dataset({"n": ("x", np.full(SIZE, 2))}).to_zarr(named(out), consolidated=False, **how)
    job.result(PATIENCE)
    assert zarr.open_array(out / "n")[:].tolist() == [1] * SIZE * ("mode" not in how) + [2] * SIZE


def test_clients_whose_regions_share_a_chunk_lose_nothing(cluster, out):
    parts, size = 12, 400_000
    target = zarr.create_array(out, shape=(parts * size,), chunks=(parts * size,), dtype=int)

    def fill(client, part):
        region = (slice(part * size, (part + 1) * size),)
        client.compute(da.store(filled(part + 1, size=size), target, regions=region, compute=False))

    with Client(cluster) as one, Client(cluster) as other, ThreadPoolExecutor(4) as threads:
        list(threads.map(fill, [one, other] * (parts // 2), range(parts)))
    assert target[::size].tolist() == list(range(1, parts + 1))


def test_regions_that_share_no_chunk_are_written_at_once(client, out, tmp_path):
    target = zarr.create_array(out, shape=(2 * SIZE,), chunks=(SIZE,), dtype=int)
    held = filled(1, waits_for(gate := tmp_path / "gate"))
    job = client.submit(da.store(held, target, regions=np.s_[:SIZE,], compute=False))
    da.store(filled(2), target, regions=np.s_[SIZE:,])
    gate.touch()
    job.result(PATIENCE)
    assert target[::SIZE].tolist() == [1, 2]


@pytest.mark.parametrize("collected", [False, True])
def test_a_detached_job_keeps_its_turn_when_its_client_has_gone(cluster, out, collected):
    write, read = WRITERS["zarr"]
    with Client(cluster) as first:
        job = first.submit(write(out, 1, slowly), detach=True)
    with Client(cluster) as second:
        if not collected:
            second.compute(write(out, 2, int))
        (again := second.job(job.id)).result(PATIENCE)
        assert read(out) == {1 if collected else 2} and not folders.leftovers(out)
        again.cancel()


def stopping_once(marker: Path, renames_in: Path | None):
    """Stops the executor at once, or just as it comes to change a file in a folder."""

    def stop():
        if not marker.exists():
            with unrecorded():
                marker.write_text(str(os.getpid()))
            os.kill(os.getpid(), signal.SIGSTOP)

    def hook(event, arguments):
        if event in ("os.rename", "os.remove") and folders.names_any_of(renames_in, arguments):
            stop()

    return (lambda: sys.addaudithook(hook)) if renames_in else stop


def paused(marker: Path) -> psutil.Process:
    """The executor that stopped itself, with its worker stopped too."""
    eventually(lambda: marker.exists() and marker.read_text(), PATIENCE)
    executor = psutil.Process(int(marker.read_text()))
    eventually(lambda: is_stopped(executor))
    executor.parent().suspend()
    return executor


def wake(executor: psutil.Process) -> None:
    """It gets ample time to write before its worker can end it."""
    executor.resume()
    time.sleep(1)
    executor.parent().resume()


@pytest.mark.slow
@pytest.mark.parametrize("ending", ["cancelled", "finished"])
@pytest.mark.parametrize("name", WRITERS)
@pytest.mark.parametrize("second", [0, 2])  # Zarr deletes a chunk that holds only its fill value
def test_a_run_that_outlives_its_graph_changes_nothing(rig, out, name, ending, second):
    write, read = WRITERS[name]
    rig.start(2, AMPLE if ending == "cancelled" and "remote" not in name else BRIEF)
    stop = stopping_once(rig.folder / "marker", None if "remote" in name else out)
    job = rig.client.submit(write(out, 2 - second, stop))
    executor = paused(rig.folder / "marker")
    if ending == "cancelled":
        with pytest.raises(StillRunning, match="its worker cannot be heard"):
            job.cancel()
        eventually(
            lambda: (
                any(w.state == "silent" for w in rig.client.status().cluster.workers)
                or rig.deaths()
            )
        )
    else:
        job.result(PATIENCE)
    rig.client.compute(write(out, second, int))
    wake(executor)
    assert read(out) == {second}


@pytest.mark.slow
@pytest.mark.parametrize("overwritten", [False, True])
def test_a_persisted_write_that_is_lost_does_not_undo_a_later_one(rig, out, overwritten):
    rig.start(1, AMPLE)
    target = zarr.create_array(out, shape=(SIZE,), chunks=(SIZE,), dtype=int)
    with dask.config.set(scheduler=rig.client.get):
        lazy = da.store(filled(1), target, compute=False, return_stored=True, lock=False)
        kept = rig.client.persist(lazy)
        if overwritten:
            da.store(filled(2), target)
        rig.workers[0].kill()
        rig.add_worker()
        if overwritten:
            with pytest.raises(TaskError, match="has ended"):
                kept.compute()
        else:
            assert set(kept.compute().tolist()) == {1}
    assert set(target[:].tolist()) == {1 + overwritten}
