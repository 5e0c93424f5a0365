"""A turn at writing lasts as long as its graph, whatever becomes of its client."""

import contextlib
import contextvars
import os
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor

import cloudpickle
import dask
import dask.array as da
import dask.dataframe as dd
import h5py
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from tests.faults.rig import AMPLE, BRIEF, NO_SPARES, NO_STATE, PATIENCE
from tests.faults.test_two_writers import SIZE, filled, frame, slowly
from tests.support import folders
from tests.support.tasks import waits_for
from tests.support.waiting import eventually
from tidegraph import Client, GraphError, GraphLost, LocalCluster, TaskError
from tidegraph.client.holding import holding
from tidegraph.writes import rivals, staging
from tidegraph.writes.claims import Claims, _held

APPEND = {"append": True, "ignore_divisions": True}
SCRIPT = """
import pickle, sys, tidegraph
with tidegraph.Client(sys.argv[1], progress=False) as client, open(sys.argv[2], "rb") as file:
    pickle.load(file)(client)
"""


@pytest.fixture
def out(tmp_path):
    (folder := tmp_path / "out").mkdir()
    return folder


def elsewhere(rig, work, *variables):
    """Call it with a client in a process of its own."""
    (path := rig.folder / f"work-{id(work)}").write_bytes(cloudpickle.dumps(work))
    command = sys.executable, "-c", SCRIPT, rig.cluster_file, path
    return rig.run_in_background("env", *variables, *command)


def await_queue(client, asked):
    """Until somebody has had to ask a second time for a turn, which is to wait for it."""
    eventually(lambda: client.status().driver.received.get("AskTurn", 0) >= asked + 2, PATIENCE)


def turns_asked(client):
    return client.status().driver.received.get("AskTurn", 0)


def table(path):
    with contextlib.closing(sqlite3.connect(path)) as connection:
        return [n for (n,) in connection.execute("select n from t")]


def replacing(path, value, before=int):
    return lambda _: frame(value, before).to_sql("t", f"sqlite:///{path}", if_exists="replace")


def days(folder):
    return pd.read_parquet(folder).n.value_counts().sort_index().to_dict()


# Appends to Parquet.


@pytest.mark.parametrize("spelt", ["{}", "file://{}", "{}-link/"])
def test_an_append_waits_for_a_detached_one(cluster, out, spelt):
    os.symlink(out, f"{out}-link")
    with Client(cluster) as first:
        frame(0).to_parquet(out)
        job = first.submit(frame(1, slowly).to_parquet(out, compute=False, **APPEND), detach=True)
    with Client(cluster) as second:
        frame(2).to_parquet(spelt.format(out), **APPEND)
        (again := second.job(job.id)).result(PATIENCE)
        again.cancel()
    assert days(out) == dict.fromkeys(range(3), SIZE)


def test_appends_that_were_built_together_are_numbered_in_their_turn(client, out):
    frame(0).to_parquet(out)
    appends = [frame(n, slowly).to_parquet(out, compute=False, **APPEND) for n in (1, 2)]
    for job in list(map(client.submit, appends)):
        job.result(PATIENCE)
    appends[1].compute()  # again, which adds nothing
    assert days(out) == dict.fromkeys(range(3), SIZE) and not list(out.glob(".*"))
    assert not folders.leftovers(out)


def test_an_append_whose_summary_is_out_of_date_is_refused(client, out):
    frame(0).to_parquet(out, write_metadata_file=True)
    stale = frame(1).to_parquet(out, compute=False, **APPEND)
    frame(2).to_parquet(out, **APPEND)
    with pytest.raises(GraphError, match="nothing was written"):
        stale.compute()
    assert days(out) == {0: SIZE, 2: SIZE}


def test_an_array_is_not_emptied_under_the_graph_that_is_filling_it(client, out):
    job = client.submit(filled(1, slowly).to_zarr(out, compute=False))
    filled(2).to_zarr(out, overwrite=True)
    job.result(PATIENCE)
    assert set(zarr.open_array(out)[:].tolist()) == {2}


# Files with one writer.


def variable(name, before=int):
    return xr.Dataset({name: ("t", filled(1, before))})


@pytest.mark.parametrize("is_lazy", [True, False])
def test_an_append_to_netcdf_waits_for_a_detached_one(cluster, out, is_lazy):
    with Client(cluster) as first:
        variable("old").to_netcdf(path := out / "a.nc")
        write = variable("first", slowly).to_netcdf(path, mode="a", compute=False)
        job = first.submit(write, detach=True)
    with Client(cluster) as second:
        (variable("second") if is_lazy else variable("second").compute()).to_netcdf(path, mode="a")
        (again := second.job(job.id)).result(PATIENCE)
        again.cancel()
    assert {k: int(v.sum()) for k, v in xr.load_dataset(path).items()} == dict.fromkeys(
        ("old", "first", "second"), SIZE
    )


def test_an_append_fails_if_a_program_without_turns_has_changed_the_file(client, out, tmp_path):
    variable("old").to_netcdf(path := out / "a.nc")
    held = variable("ours", waits_for(gate := tmp_path / "gate"))
    job = client.submit(held.to_netcdf(path, mode="a", compute=False))
    with h5py.File(path, "a") as file:
        file["theirs"] = np.ones(1000)
    gate.touch()
    with pytest.raises(TaskError, match="changed by somebody else"):
        job.result(PATIENCE)
    with h5py.File(path) as file:
        assert "theirs" in file


@pytest.mark.slow
def test_a_file_that_another_program_is_writing_is_left_to_it(rig, out):
    rig.start(1)
    path, gate, started = out / "a.h5", out / "gate", out / "started"

    def log(_, wait=waits_for(gate, started)):  # noqa: B008
        with h5py.File(path, "a") as file:
            file["early"] = [1]
            file.flush()
            wait()
            file["late"] = [2]

    logger = elsewhere(rig, log)
    eventually(started.exists, PATIENCE)
    with pytest.raises(OSError, match="lock"):
        da.to_hdf5(path, "/ours", filled(1))
    gate.touch()
    assert logger.process.wait(PATIENCE) == 0
    with h5py.File(path) as file:
        assert set(file) == {"early", "late"}


# Clients that are killed, paused or apart.


@pytest.mark.slow
def test_a_killed_clients_rows_do_not_reach_the_next_table(rig, out):
    rig.start(2, 4 * BRIEF)  # for which its graph outlives it
    path, wait = out / "db", waits_for(gate := out / "gate", started := out / "started")
    first = elsewhere(rig, replacing(path, 1, wait))
    eventually(started.exists, PATIENCE)
    first.kill()
    replacing(path, 2)(rig.client)
    assert not [graph for graph in rig.client.status().cluster.graphs if graph.state == "running"]
    gate.touch()
    assert table(path) == [2] * SIZE


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_clients_with_their_own_temporary_folders_take_turns(rig, out, restarts):
    rig.start(2, AMPLE)
    path, wait = out / "db", waits_for(gate := out / "gate", started := out / "started")
    first = elsewhere(rig, replacing(path, 1, wait), f"TMPDIR={out}")
    eventually(started.exists, PATIENCE)
    if restarts:
        rig.restart()
        eventually(lambda: rig.client._connection._linked.is_set(), PATIENCE)
    asked = turns_asked(rig.client)
    with ThreadPoolExecutor() as threads:
        second = threads.submit(replacing(path, 2), rig.client)
        try:
            await_queue(rig.client, asked)
        finally:
            gate.touch()
        second.result(PATIENCE)
    assert first.process.wait(PATIENCE) == 0 and table(path) == [2] * SIZE


@pytest.mark.slow
def test_a_detached_job_keeps_its_turn_across_a_restart(rig, out):
    rig.start(2, AMPLE)
    held = frame(1, waits_for(gate := rig.folder / "gate"))
    with rig.connect() as first:
        job = first.submit(held.to_csv(f"{out}/*.csv", compute=False), detach=True)
    rig.restart()
    with rig.connect() as second, ThreadPoolExecutor() as threads:
        write = threads.submit(second.compute, frame(2).to_csv(f"{out}/*.csv", compute=False))
        try:
            await_queue(second, 0)
        finally:
            gate.touch()
        write.result(PATIENCE)
        (again := second.job(job.id)).result(PATIENCE)
        again.cancel()
    assert set(pd.read_csv(out / "0.csv").n) == {2}


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["csv", "netcdf"])
def test_a_paused_client_keeps_nobody_waiting(rig, out, kind):
    def write(value, before=int):
        if kind == "csv":
            frame(value, before).to_csv(f"{out}/*.csv")
        else:
            xr.Dataset({"n": ("t", filled(value, before))}).to_netcdf(out / "a.nc")

    rig.start(2, BRIEF)
    wait = waits_for(gate := rig.folder / "gate", started := rig.folder / "started")
    first = elsewhere(rig, lambda _: write(1, wait))
    eventually(started.exists, PATIENCE)
    first.freeze()
    gate.touch()
    with ThreadPoolExecutor() as threads:
        try:
            threads.submit(write, 2).result(PATIENCE)
        finally:
            first.kill()
    read = pd.read_csv(out / "0.csv") if kind == "csv" else xr.load_dataset(out / "a.nc")
    assert set(read.n.to_numpy().tolist()) == {2}


@pytest.mark.slow
@pytest.mark.parametrize("is_lazy", [True, False])
def test_a_call_that_was_paused_while_another_wrote_its_target_raises(rig, out, is_lazy):
    path, gate, started = out / "a.zarr", rig.folder / "gate", rig.folder / "started"
    wait = waits_for(gate, started)

    def write(value):
        values = da.full(4, value, chunks=2) if is_lazy else np.full(4, value)
        xr.Dataset({"n": ("t", values)}, {"t": np.full(4, value)}).to_zarr(path, mode="w")

    def paused(_):
        from xarray.backends.common import ArrayWriter

        sync = ArrayWriter.sync
        ArrayWriter.sync = lambda *args, **named: (wait(), sync(*args, **named))[1]
        with pytest.raises(GraphLost, match="lost its turn"):
            write(1)

    rig.start(1, BRIEF)
    first = elsewhere(rig, paused)
    eventually(started.exists, PATIENCE)
    first.freeze()
    write(2)
    gate.touch()
    first.thaw()
    assert first.process.wait(PATIENCE) == 0
    assert xr.open_zarr(path, chunks=None).n.values.tolist() == [2] * 4


def test_a_thread_that_outlives_a_call_that_lost_its_turn_writes_nothing(client, out):
    """Zarr makes several writes at once, and raises as soon as the first one does."""
    with pytest.raises(GraphLost), holding(trees=[f"{out}/a"], store=f"{out}/a"):
        group, late = zarr.open_group(out / "a", mode="w"), contextvars.copy_context()
        (fence,) = folders.kept_for(out)
        staging.discard(str(fence))
        group.attrs["first"] = 1
    with pytest.raises(GraphLost):
        late.run(group.attrs.update, second=2)
    assert not zarr.open_group(out / "a").attrs
    zarr.open_group(out / "a").attrs["third"] = 3  # the script's own writes are not refused
    assert dict(zarr.open_group(out / "a").attrs) == {"third": 3}


def test_a_call_is_not_kept_waiting_by_one_who_waits_for_it(out):
    call, graph, rival = Claims(), Claims(), Claims()
    for claims in call, graph, rival:
        claims.add(str(out), "a")
    call.take(None)
    older = rivals.Owner("another cluster", 1.0)

    def nested():
        with call.enclosing():
            graph.take(None)

    with ThreadPoolExecutor() as threads:
        try:
            waiting = threads.submit(rival._outlast_rivals, older, bool, [])
            eventually(lambda: rivals.claim_in(rival.fences[0]), PATIENCE)
            threads.submit(nested).result(PATIENCE)
            assert not waiting.done()
        finally:
            for claims in graph, call:
                claims.release()
                claims.let_go()
            waiting.result(PATIENCE)
            rival.release()
            rival.let_go()


@pytest.mark.parametrize("step", ["release", "_leave_turn", "_unlock"])
def test_an_interrupt_while_a_call_lets_go_keeps_no_later_write_waiting(out, monkeypatch, step):
    def interrupted(*_):
        monkeypatch.undo()
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt), holding([str(out / "a")]):
        monkeypatch.setattr(Claims, step, interrupted)
    assert not any(str(out / "a") in claims.addresses for claims in _held)
    assert not os.listdir(out)


@pytest.mark.slow
def test_saving_many_files_takes_no_turn_for_each(rig, out):
    rig.start(1, AMPLE)
    sets = [xr.Dataset({"n": ("t", da.full(2, n))}) for n in range(8)]
    xr.save_mfdataset(sets, [out / f"{n}.nc" for n in range(8)])
    assert turns_asked(rig.client) == 2  # the call's and its graph's


@pytest.mark.slow
def test_those_who_wait_are_served_in_order(rig, out):
    rig.start(1, AMPLE)
    path, gate = out / "a.csv", out / "gate"

    def append(value, before=int):
        options = {"single_file": True, "mode": "a", "header": False, "index": False}
        return lambda _: frame(value, before).to_csv(path, **options)

    scripts = [elsewhere(rig, append(0, waits_for(gate, started := out / "started")))]
    eventually(started.exists, PATIENCE)
    for value in (1, 2, 3):
        asked = turns_asked(rig.client)
        scripts.append(elsewhere(rig, append(value)))
        await_queue(rig.client, asked)
    gate.touch()
    assert not any(script.process.wait(PATIENCE) for script in scripts)
    assert path.read_text().split()[::SIZE] == ["0", "1", "2", "3"]


@pytest.mark.slow
def test_clients_of_two_clusters_take_turns(rig, out):
    rig.start(1, AMPLE)
    wait = waits_for(gate := rig.folder / "gate", started := rig.folder / "started")
    first = elsewhere(rig, lambda _: frame(1, wait).to_csv(f"{out}/*.csv"))
    eventually(started.exists, PATIENCE)
    with LocalCluster(workers=1) as other, Client(other) as client, ThreadPoolExecutor() as threads:
        second = threads.submit(client.compute, frame(2).to_csv(f"{out}/*.csv", compute=False))
        eventually(lambda: turns_asked(client))
        slowly()
        gate.touch()
        second.result(PATIENCE)
    assert first.process.wait(PATIENCE) == 0 and set(pd.read_csv(out / "0.csv").n) == {2}


@pytest.mark.slow
def test_a_job_that_ended_unwatched_writes_no_more(rig, out):
    rig.start(1, AMPLE, NO_SPARES, NO_STATE)
    target = zarr.create_array(out, shape=(1 << 16,), chunks=(1 << 16,), dtype=int)
    held = filled(1, waits_for(gate := rig.folder / "gate"), 1 << 16)
    with rig.connect() as first:
        write = da.store(held, target, compute=False, return_stored=True, lock=False)
        job = first.submit(write, detach=True)
    gate.touch()
    eventually(lambda: [g.state for g in rig.client.status().cluster.graphs] == ["done"], PATIENCE)
    target[:] = 2
    rig.workers[0].kill()
    rig.add_worker()
    with contextlib.suppress(TaskError):
        (again := rig.client.job(job.id)).result(PATIENCE)
    again.cancel()
    assert set(target[:].tolist()) == {2}


# Readers.


def test_a_graph_that_reads_waits_for_its_clients_write_to_zarr(client, out):
    target = zarr.create_array(out, shape=(SIZE,), chunks=(SIZE,), dtype=int)
    reader = da.from_zarr(target)
    client.submit(da.store(filled(1, slowly), target, compute=False))
    assert reader.sum().compute() == SIZE


READERS = {
    "csv": (
        lambda to, value: frame(value, slowly).to_csv(f"{to}/*.csv", compute=False),
        lambda to: dd.read_csv(f"{to}/*.csv").n.sum(),
    ),
    "a function's own": (
        lambda to, value: frame(value, slowly).to_csv(f"{to}/*.csv", compute=False),
        lambda to: dask.delayed(pd.read_csv)(to / "0.csv").n.sum(),
    ),
    "parquet": (
        lambda to, value: frame(value, slowly).to_parquet(to, compute=False),
        lambda to: dd.read_parquet(to).n.sum(),
    ),
    "one partition": (
        lambda to, value: (
            frame(value, slowly).assign(p=1).to_parquet(to, partition_on=["p"], compute=False)
        ),
        lambda to: dd.read_parquet(to / "p=1").n.sum(),
    ),
    "one partition, by a function": (
        lambda to, value: (
            frame(value, slowly).assign(p=1).to_parquet(to, partition_on=["p"], compute=False)
        ),
        lambda to: dask.delayed(pd.read_parquet)(to / "p=1").n.sum(),
    ),
    "xarray": (
        lambda to, value: xr.Dataset({"n": ("t", filled(value, slowly))}).to_zarr(
            to, compute=False, consolidated=False
        ),
        lambda to: xr.open_zarr(to, consolidated=False).n.data.sum(),
    ),
    "netcdf": (
        lambda to, value: xr.Dataset({"n": ("t", filled(value, slowly))}).to_netcdf(
            to / "a.nc", compute=False
        ),
        lambda to: xr.open_dataset(to / "a.nc", chunks={}).n.data.sum(),
    ),
}


@pytest.mark.parametrize("name", READERS)
def test_what_is_read_after_a_submission_is_what_that_writes(client, out, name):
    write, read = READERS[name]
    client.submit(write(out, 3))
    assert read(out).compute() == 3 * SIZE


def test_a_graph_that_reads_something_else_does_not_wait(client, out, tmp_path):
    held = frame(1, waits_for(gate := tmp_path / "gate"))
    frame(2).to_csv(f"{out}/other.txt", single_file=True)
    job = client.submit(held.to_csv(f"{out}/*.csv", compute=False))
    assert dd.read_csv(out / "other.txt").n.sum().compute() == 2 * SIZE
    gate.touch()
    job.result(PATIENCE)


def test_a_call_waits_for_the_write_of_what_it_reads_and_holds_up_no_other(client, out, tmp_path):
    held = frame(1, waits_for(gate := tmp_path / "gate"))
    job = client.submit(held.to_csv(f"{out}/*.csv", compute=False))
    reading = client.submit(pd.read_csv, out / "0.csv")
    cancelled = client.submit(os.unlink, out / "0.csv")
    total = client.submit(lambda rows: rows.n.sum(), reading)
    assert client.submit(abs, -1).result(PATIENCE) == 1 and not reading.done()
    cancelled.cancel()
    gate.touch()
    assert total.result(PATIENCE) == SIZE
    job.result(PATIENCE)
    assert (out / "0.csv").exists()


@pytest.mark.parametrize("first", ["whole", "part"])
def test_other_clusters_see_a_data_set_and_its_partitions_meet(out, first):
    (part := out / "p=1" / "q=2").mkdir(parents=True)
    both = {"whole": Claims(), "part": Claims()}
    both["whole"].add_data_set(str(out))
    both["part"].add(str(part), "part.0.parquet")
    earlier, later = both.pop(first), *both.values()
    earlier._outlast_rivals(rivals.Owner("one", 1.0), bool, [])
    earlier._lock.close()  # so it is taken to have died
    later.take(None)
    later.close()
    is_fenced = not any(map(os.path.exists, earlier.fences))
    earlier.close()
    assert is_fenced


def test_a_file_that_is_opened_during_its_write_is_the_new_one(client, out):
    xr.Dataset({"n": ("t", filled(1))}).to_netcdf(path := out / "a.nc")
    client.submit(xr.Dataset({"n": ("t", filled(3, slowly))}).to_netcdf(path, compute=False))
    early = xr.open_dataset(xr.backends.NetCDF4DataStore.open(path)).chunk()
    assert early.n.sum().compute() == 3 * SIZE


def test_a_writer_that_falls_silent_in_its_upload_is_told_that_it_lost_its_turn(rig, out):
    def silent(_):
        from tidegraph.client.turns import SessionTurns
        from tidegraph.client.upload import Upload

        async def keep(*_):
            pass

        SessionTurns._keep, Upload.first_frame, Upload.pump = keep, lambda _: [], lambda _: None
        with contextlib.suppress(GraphLost):
            da.store(da.ones(4, chunks=2), zarr.open_array(path, mode="r+"))
            raise SystemExit("it returned")

    array = zarr.create_array(path := str(out / "a"), shape=4, chunks=2, dtype=float)
    rig.start(1, 4 * BRIEF)
    first = elsewhere(rig, silent)
    eventually(lambda: rig.client.status().cluster.graphs, PATIENCE)
    da.store(da.full(4, 2.0, chunks=2), array)
    assert first.process.wait(PATIENCE) == 0
    assert array[:].tolist() == [2] * 4
