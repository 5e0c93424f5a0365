"""What a write has put in place stays, through repeats, late runs and power cuts."""

import asyncio
import contextlib
import json
import os
import tempfile
import uuid
from pathlib import Path

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from dask._task_spec import Task, TaskRef, convert_legacy_graph

from tests.faults.rig import AMPLE, NO_SPARES, PATIENCE
from tests.faults.test_two_writers import SIZE, filled, frame
from tests.faults.test_writers import WRITERS, Sources
from tests.support import folders
from tests.support.tasks import waits_for
from tests.support.waiting import eventually
from tidegraph import TaskError
from tidegraph.filesystem import fencing
from tidegraph.integrations.writers import diverting, own_writes
from tidegraph.runtime.executor.files.recording import unrecorded
from tidegraph.writes import cleanup, fences, pieces, staging


@pytest.fixture
def out(tmp_path):
    (folder := tmp_path / "out").mkdir()
    return folder


def recording(log, fsync=os.fsync):
    """An ``fsync`` that notes what it has made durable: a file's state, or a folder's names."""

    def record(descriptor):
        fsync(descriptor)
        with unrecorded(), open(log, "ab", buffering=0) as file:  # one write, as several append
            file.write(json.dumps(state_of(descriptor)).encode() + b"\n")

    return record


def state_of(place):
    status = os.stat(place)
    try:
        return [[status.st_ino, name] for name in os.listdir(place)]
    except NotADirectoryError:
        return [[status.st_ino, status.st_size, status.st_mtime_ns]]


class Recorded(Sources):
    def _numbers(self, part):
        os.fsync = recording(self.trap)
        return Sources()._numbers(part)


@pytest.mark.parametrize(
    "name",
    [
        *("csv", "npy", "parquet", "parquet, partitioned with summary", "single csv", "hdf"),
        *("single csv, utf-16", "zarr, unaligned", "xarray", "zarr, made by a task"),
    ],
)
def test_every_file_and_name_is_synced_before_the_write_returns(client, out, monkeypatch, name):
    monkeypatch.setattr(os, "fsync", recording(log := str(out.parent / "log")))
    Path(log).touch()
    WRITERS[name][0](Recorded(log), out)
    synced = [state for line in Path(log).read_text().splitlines() for state in json.loads(line)]
    # An array that a task makes is there before that executor begins to record.
    for path in out.rglob("c/*" if "task" in name else "*"):
        assert [path.parent.stat().st_ino, path.name] in synced, path
        assert path.is_dir() or state_of(path)[0] in synced, path


def test_a_chunk_that_waits_for_its_files_one_writer_is_synced(out, monkeypatch):
    monkeypatch.setattr(os, "fsync", recording(log := out.parent / "log"))
    log.touch()
    name = pieces.save(str(out), np.arange(4))
    synced = list(map(json.loads, log.read_text().splitlines()))
    assert state_of(out / name) in synced and state_of(out) in synced


def test_workers_sync_icechunks_chunks(client, out):
    icechunk = pytest.importorskip("icechunk")
    from icechunk.dask import store_dask

    def values(block, log=str(out.parent / "log")):
        os.fsync = recording(log)
        return np.random.default_rng(0).random(block.shape)

    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(out)))
    fork = repository.writable_session("main").fork()
    target = zarr.create_array(fork.store, shape=4000, chunks=1000, dtype="f8")
    store_dask(
        sources=[da.ones(4000, chunks=1000).map_blocks(values, meta=np.ones(0))], targets=[target]
    )
    lines = (out.parent / "log").read_text().splitlines()
    synced = [state for line in lines for state in json.loads(line)]
    assert sum(state_of(path)[0] in synced for path in (out / "chunks").iterdir()) == 4


@pytest.mark.parametrize("how", ["commit", "flush", "flush_async"])
def test_an_icechunk_snapshot_is_synced_however_it_is_made(client, out, monkeypatch, how):
    icechunk = pytest.importorskip("icechunk")
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(out)))
    session = repository.writable_session("main")
    target = zarr.create_array(session.store, shape=4000, chunks=1000, dtype="f8")
    monkeypatch.setattr(os, "fsync", recording(log := out.parent / "log"))
    log.touch()
    da.store(da.random.default_rng(0).random(4000, chunks=1000), target)
    if not isinstance(snapshot := getattr(session, how)("saved"), str):
        asyncio.run(snapshot)
    synced = [state for line in log.read_text().splitlines() for state in json.loads(line)]
    for folder in ("chunks", "manifests", "snapshots"):
        assert {state_of(path)[0] in synced for path in (out / folder).iterdir()} == {True}


@pytest.mark.parametrize("how", ["create_tag", "create_branch_async", "reset_branch"])
def test_an_icechunk_branch_or_tag_is_synced(client, out, monkeypatch, how):
    icechunk = pytest.importorskip("icechunk")
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(out)))
    session = repository.writable_session("main")
    da.store(da.ones(4, chunks=2), zarr.create_array(session.store, shape=4, dtype="f8"))
    snapshot, name = session.flush("saved"), "main" if how == "reset_branch" else "new"
    monkeypatch.setattr(os, "fsync", recording(log := out.parent / "log"))
    log.touch()
    if pending := getattr(repository, how)(name, snapshot):
        asyncio.run(pending)
    synced = [state for line in log.read_text().splitlines() for state in json.loads(line)]
    [file] = [*out.glob(f"refs/*.{name}/ref.json"), *out.glob("repo")]  # Icechunk 1's, or 2's
    for place in {file, file.parent, file.parent.parent} - {out.parent}:
        assert all(state in synced for state in state_of(place))


def test_a_writer_that_finds_no_fence_suggests_a_missing_mount(out, monkeypatch):
    monkeypatch.setattr(fencing, "_fences", fencing.Fences({str(out): f"{out}/unseen"}, False))
    with pytest.raises(OSError, match="this worker lacks the mount"):
        fences.require_turn(f"{out}/a.csv")


@pytest.mark.filterwarnings("ignore:Consolidated")
@pytest.mark.parametrize("how", [{"append_dim": "t"}, {"region": {"t": slice(1, 3)}}])
def test_the_client_syncs_a_file_before_it_joins_earlier_data(client, out, monkeypatch, how):
    def replace(source, target, original=os.replace):
        if str(target).startswith(f"{out}/n/"):
            synced = [state for line in log.read_text().splitlines() for state in json.loads(line)]
            found.append(state_of(source)[0] in synced)
        original(source, target)

    xr.Dataset({"n": ("t", da.ones(4, chunks=4))}).to_zarr(out)
    (log := out.parent / "log").touch()
    found = []
    monkeypatch.setattr(os, "fsync", recording(log))
    monkeypatch.setattr(os, "replace", replace)
    xr.Dataset({"n": ("t", [2.0, 2.0])}).to_zarr(out, **how)
    assert set(found) == {True}
    assert not own_writes.is_adding.get()


def test_a_name_that_is_drawn_is_drawn_in_the_client(client, out):
    def name(number):
        return f"{os.getpid()}-{uuid.uuid4().hex}.parquet"

    frame(1).to_parquet(out, name_function=name)
    assert [path.name.partition("-")[0] for path in out.iterdir()] == [str(os.getpid())]


@pytest.mark.slow
@pytest.mark.parametrize("is_fused", [False, True])
def test_a_write_is_not_repeated_over_a_later_tasks_change(rig, out, is_fused):
    def add_footer(path):
        with open(path, "a") as file:
            file.write("footer\n")

    rig.start(1, AMPLE, NO_SPARES)
    (write,) = frame(1).to_csv(f"{out}/*.csv", compute=False)
    graph, name = convert_legacy_graph(dict(write.dask)), write.key
    if is_fused:
        reader = Task(name := "name", str, TaskRef(write.key))
        graph[name] = Task.fuse(graph.pop(write.key), reader, key=name)
    wait = waits_for(gate := rig.folder / "gate", started := rig.folder / "started")
    graph["footer"] = Task("footer", add_footer, TaskRef(name))
    graph["wait"] = Task("wait", wait, TaskRef("footer"))
    graph["end"] = Task("end", lambda path, _: path, TaskRef(name), TaskRef("wait"))
    job = rig.client.submit(graph, "end")
    eventually(started.exists, PATIENCE)
    eventually(lambda: job.progress().done == job.progress().total - 2, PATIENCE)
    rig.workers[0].kill()
    gate.touch()
    rig.add_worker()
    assert Path(job.result(PATIENCE)).read_text().endswith("1\nfooter\n")


@pytest.mark.slow
@pytest.mark.parametrize("is_random", [False, True])
def test_a_death_after_a_follower_has_begun_fails_only_a_write_that_changes(rig, out, is_random):
    rig.start(1, AMPLE, NO_SPARES)
    drawn = dask.delayed(lambda: np.random.default_rng(None if is_random else 0).random(SIZE))()
    target = zarr.create_array(out, shape=(SIZE,), chunks=(SIZE,), dtype=float)
    stored = da.store(da.from_delayed(drawn, (SIZE,), float), target, compute=False, lock=False)
    wait = waits_for(gate := rig.folder / "gate", started := rig.folder / "started")
    follower = dask.delayed(wait)(stored.to_delayed(optimize_graph=False).tolist())
    job = rig.client.submit(dask.delayed(lambda values, _: values)(drawn, follower))
    eventually(started.exists, PATIENCE)
    rig.workers[0].kill()
    gate.touch()
    rig.add_worker()
    try:
        assert (job.result(PATIENCE) == target[:]).all()
    except TaskError as error:
        assert is_random and "a fault has changed its data" in str(error)


@pytest.mark.slow
def test_a_store_is_not_repeated_over_a_later_tasks_change(rig, out):
    rig.start(1, AMPLE, NO_SPARES)
    target = zarr.create_array(out, shape=(SIZE,), chunks=(SIZE,), dtype=int)
    stored = da.store(filled(1), target, compute=False, return_stored=True, lock=False)
    (block,) = stored.to_delayed()
    change = dask.delayed(lambda _: zarr.open_array(out).__setitem__(0, 2))(block)
    wait = waits_for(gate := rig.folder / "gate", started := rig.folder / "started")
    both = dask.delayed(lambda *_: None)(block, dask.delayed(wait)(change))
    job = rig.client.submit(both, retries=1)  # or the change would not be made again
    eventually(started.exists, PATIENCE)
    eventually(lambda: job.progress().done == job.progress().total - 2, PATIENCE)
    rig.workers[0].kill()
    gate.touch()
    rig.add_worker()
    job.result(PATIENCE)
    assert target[:2].tolist() == [2, 1]


@pytest.mark.slow
@pytest.mark.parametrize("link", ["symbolic", "hard"])
def test_a_repeat_of_a_finished_write_is_not_led_astray_by_links(rig, out, link):
    rig.start(1, AMPLE, NO_SPARES)
    for name in ("one", "two"):
        (out / name).mkdir()
    (latest := out / "latest").symlink_to("one")
    (write,) = frame(1).to_csv(f"{latest}/*.csv", compute=False)
    graph = convert_legacy_graph(dict(write.dask))
    reader = Task("name", str, TaskRef(write.key))  # fused, so that it is the write that is lost
    graph["name"] = Task.fuse(graph.pop(write.key), reader, key="name")
    kept = rig.client.persist(type(write)("name", graph))
    if link == "symbolic":
        latest.unlink()
        latest.symlink_to("two")
    pd.DataFrame({"n": [2]}).to_csv(latest / "0.csv")
    if link == "hard":
        os.link(latest / "0.csv", out / "backup")
    rig.workers[0].kill()
    rig.add_worker()
    with contextlib.suppress(TaskError):
        rig.client.compute(dask.delayed(len)(kept))
    assert set(pd.read_csv(latest / "0.csv").n) == {2}


def test_a_staged_write_does_not_make_its_folder_again(client, out, tmp_path):
    frame(0).repartition(npartitions=2).to_parquet(out)
    held = frame(1, waits_for(gate := tmp_path / "gate")).repartition(npartitions=2)
    job = client.submit(held.to_parquet(out, write_metadata_file=True, compute=False))
    names = folders.kept_for(out)
    assert len(names) == 2  # its fence, and its staging folder
    for name in names:
        staging.discard(str(name))
    gate.touch()
    with pytest.raises(TaskError):
        job.result(PATIENCE)
    assert set(pd.read_parquet(out).n) == {0}


def test_a_run_that_was_given_up_cannot_replace_a_listing(out, monkeypatch):
    """Its replacement runs between any two of its checks of the lease."""

    class GivenUp(Exception):
        pass

    def run(folder, data):
        route = diverting.Route(str(out), {}, returns=False)
        diverting.stage(route, f"{folder}/0", np.save, str(out / "a.npy"), data)

    for survived in range(3):
        (folder := out / f"staging-{survived}").mkdir()
        checks = []

        def check(checks=checks, survived=survived, folder=folder):
            checks.append(None)
            if len(checks) > survived + 1:
                raise GivenUp
            if len(checks) == survived + 1:  # frozen just after this one
                monkeypatch.setattr(fencing, "_await_lease", None)
                run(folder, [2])
                monkeypatch.setattr(fencing, "_await_lease", check)

        monkeypatch.setattr(fencing, "_await_lease", check)
        with contextlib.suppress(GivenUp, OSError):
            run(folder, [1])
        assert checks
        if len(checks) > survived:
            assert np.load(diverting.assemble(str(folder), None)[0].file).tolist() == [2]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16"])  # staged, and not
def test_a_file_that_the_client_has_open_is_written_where_it_stands(client, out, encoding):
    both = dd.concat([frame(1), frame(2)])
    with tempfile.NamedTemporaryFile(dir=out) as file:
        both.to_csv(file.name, single_file=True, encoding=encoding)
        assert len(file.read().decode(encoding).splitlines()) == 1 + 2 * SIZE


def test_an_interrupt_while_the_helper_ends_spoils_no_later_write(out, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr(cleanup, "_folders", set())
    monkeypatch.setattr(cleanup, "_child", None)
    cleanup.watch(folder := str(out / "staging"))
    child = cleanup._child
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(child, "wait", interrupt)
        cleanup.forget(folder)
    child.wait()
    cleanup.watch(folder)
    cleanup.forget(folder)
