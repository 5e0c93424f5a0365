"""Each of Dask's and xarray's writers on an S3 server, with a death and without."""

import io
import os
import shutil
import signal
import subprocess
import sys
import time
import uuid
from pathlib import Path

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import fsspec
import numpy as np
import pandas as pd
import psutil
import pytest
import xarray as xr
import zarr

from tests.bugs.marks import expect
from tests.faults.rig import AMPLE, BRIEF, PATIENCE
from tests.faults.test_turns import elsewhere
from tests.faults.test_two_writers import SIZE, filled, frame, paused, slowly, wake
from tests.faults.test_writers import PARTS, ROWS, SCHEMA, Sources, _count_down, fused
from tests.support.s3 import Bucket, s3_server
from tests.support.waiting import eventually
from tidegraph import Client, GraphError, GraphLost, LocalCluster, TaskError
from tidegraph.runtime.executor.files.recording import unrecorded

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def server():
    with s3_server() as options:
        yield options


@pytest.fixture
def bucket(server):
    return Bucket(server)


@pytest.fixture(scope="module")
def victims():
    with LocalCluster(workers=2) as own:
        yield own


def around_changes(before=None, after=None):
    """In this process, call these around each request that changes an object."""
    from aiobotocore.client import AioBaseClient

    original = sys.__dict__.setdefault("api_call", AioBaseClient._make_api_call)

    async def call(self, method, *args, **named):
        is_change = method in ("PutObject", "DeleteObject", "DeleteObjects")
        if is_change and before:
            before()
        answer = await original(self, method, *args, **named)
        if is_change and after:
            after()
        return answer

    AioBaseClient._make_api_call = call


class Fatal(Sources):
    """The worker that stores the second object dies before it can say so."""

    def _numbers(self, part):
        trap = self.trap
        around_changes(after=lambda: Path(f"{trap}.armed").exists() and _count_down(trap))
        return Sources()._numbers(part)


def objects(bucket):
    return bucket.contents()


def records(bucket):
    import fastavro

    return {k: list(fastavro.reader(io.BytesIO(v))) for k, v in bucket.contents().items()}


def rows(bucket):
    return sorted(n for v in bucket.contents().values() for n in pd.read_parquet(io.BytesIO(v)).n)


def csv(name="*.csv", **options):
    return lambda s, b, **more: s.frame.to_csv(f"{b.url}/{name}", **b.options, **options, **more)


def parquet(**options):
    return lambda s, b, **more: s.frame.to_parquet(f"{b.url}/t", **b.options, **options, **more)


def to_zarr(source, bucket, **options):
    source.dataset.to_zarr(f"{bucket.url}/z", consolidated=False, **bucket.options, **options)


def twice(write, **second):
    def both(source, bucket):
        with dask.config.set(scheduler="sync"):
            write(Sources(), bucket)
        write(source, bucket, **second)

    return both


def unaligned(source, bucket):
    shape = {"shape": (ROWS * PARTS + 7,), "chunks": (1500,), "dtype": int}
    target = zarr.create_array(f"{bucket.url}/n", **shape, **bucket.options)
    da.store(source.array, target, regions=(slice(7, None),))


def zarr_in_place(source, bucket):
    with dask.config.set(scheduler="sync"):
        to_zarr(Sources(), bucket)
    old = xr.open_zarr(f"{bucket.url}/z", consolidated=False, **bucket.options)
    total = old + source.dataset
    total.to_zarr(f"{bucket.url}/z", mode="r+", consolidated=False, **bucket.options)


REPEATED = {
    "csv": (csv(), objects),
    "json": (lambda s, b: s.frame.to_json(f"{b.url}/*.json", **b.options), objects),
    "text": (lambda s, b: s.bag.map(str).to_textfiles(f"{b.url}/*.txt", **b.options), objects),
    "avro": (
        lambda s, b: s.bag.map(lambda n: {"n": n}).to_avro(f"{b.url}/*.avro", SCHEMA, **b.options),
        records,
    ),
    "orc": (lambda s, b: s.frame.to_orc(f"{b.url}/t", **b.options), objects),
    "parquet": (parquet(), objects),
    "parquet, unique names": (parquet(name_function=lambda _: f"{uuid.uuid4()}.parquet"), rows),
    "parquet, append": (twice(parquet(write_metadata_file=True), append=True), objects),
    "parquet, overwrite": (twice(parquet(), overwrite=True), objects),
    "zarr": (lambda s, b: s.array.to_zarr(f"{b.url}/n", **b.options), objects),
    "zarr, unaligned": (unaligned, objects),
    "xarray": (to_zarr, objects),
    "xarray, append": (twice(to_zarr, append_dim="time"), objects),
    "xarray, region": (twice(to_zarr, region={"time": slice(0, ROWS * PARTS)}), objects),
}
ONCE = {
    "csv, again": (twice(csv()), objects),
    "csv, append": (twice(csv(), mode="a"), objects),
    "csv, fused with its reader": (lambda s, b: fused(csv(compute=False)(s, b)), objects),
    "single csv": (csv("a.csv", single_file=True), objects),
    "parquet, partitioned": (parquet(partition_on="kind"), objects),
    "xarray, in place": (zarr_in_place, objects),
}
WRITERS = REPEATED | ONCE


def serial(name, server):
    write, read = WRITERS[name]
    with dask.config.set(scheduler="sync"):
        write(Sources(), own := Bucket(server))
    return read(own)


def write_and_kill(victims, name, bucket, trap):
    Path(f"{trap}.armed").touch()
    try:
        with Client(victims):
            WRITERS[name][0](Fatal(str(trap)), bucket)
    finally:
        assert Path(f"{trap}.sprung").exists(), "nothing was killed"
        victims.add_workers(1)


@pytest.mark.parametrize("name", WRITERS)
def test_without_a_fault_every_writer_gives_the_serial_answer(client, server, bucket, name):
    write, read = WRITERS[name]
    write(Sources(), bucket)
    assert read(bucket) == serial(name, server)


@pytest.mark.parametrize("name", REPEATED)
def test_a_writer_that_is_killed_is_repeated(victims, server, bucket, tmp_path, name):
    write_and_kill(victims, name, bucket, tmp_path / "trap")
    assert WRITERS[name][1](bucket) == serial(name, server)


@pytest.mark.parametrize("name", ONCE)
def test_a_writer_that_cannot_be_repeated_fails_loudly(victims, bucket, tmp_path, name):
    with pytest.raises(TaskError, match="at_most_once"):
        write_and_kill(victims, name, bucket, tmp_path / "trap")


def test_the_client_sees_what_was_written(client, bucket):
    for day in range(3):
        frame(day).to_csv(f"{bucket.url}/{day}-*.csv", **bucket.options)
        read = dd.read_csv(f"{bucket.url}/*.csv", **bucket.options)
        assert len(read.compute(scheduler="sync")) == (day + 1) * SIZE


def test_a_client_that_collects_a_job_sees_what_it_wrote(cluster, bucket, tmp_path):
    shared = fsspec.filesystem("s3", **bucket.options["storage_options"])
    shared.touch(f"{bucket.name}/old")
    with Client(cluster) as first:
        write = frame(1, slowly).to_csv(f"{bucket.url}/*.csv", compute=False, **bucket.options)
        job = first.submit(write, detach=True)
    with Client(cluster) as second:
        shared.ls(bucket.name)
        (again := second.job(job.id)).result(PATIENCE)
        assert len(shared.ls(bucket.name)) == 2
        again.cancel()


def test_a_clients_copy_of_a_file_is_dropped(client, bucket, tmp_path):
    options = {"s3": bucket.options["storage_options"]}
    options["simplecache"] = {"cache_storage": str(tmp_path)}
    for value in range(2):
        url = f"simplecache::{bucket.url}/0.csv"
        frame(value).to_csv([url], storage_options=options)
        assert set(pd.read_csv(url, storage_options=options).n) == {value}


def test_tasks_see_what_an_earlier_graph_wrote(client, bucket):
    options = bucket.options["storage_options"]

    def listed(_):
        slowly()  # so that every worker has some
        return len(fsspec.filesystem("s3", **options).ls(bucket.name))

    for day in range(1, 4):
        frame(day).to_csv(f"{bucket.url}/{day}-*.csv", **bucket.options)
        assert set(db.range(4, 4).map(listed).compute()) == {day}


def test_an_append_does_not_trust_its_workers_listing(client, bucket):
    bucket.files().touch(f"{bucket.name}/old")
    options = bucket.options["storage_options"]

    def part(number):
        fsspec.filesystem("s3", **options).ls(bucket.name)
        slowly()
        return pd.DataFrame({"n": [number]})

    parts = dd.from_map(part, range(6), meta=pd.DataFrame({"n": [0]})[:0])
    parts.to_csv(f"{bucket.url}/all", single_file=True, index=False, **bucket.options)
    assert bucket.contents()["all"].split() == [b"n", *(b"%d" % n for n in range(6))]


def writing(kind, bucket, value, before=int):
    if kind == "csv":
        return frame(value, before).to_csv(f"{bucket.url}/*.csv", compute=False, **bucket.options)
    shape = {"shape": SIZE, "chunks": SIZE, "dtype": int}
    target = zarr.open_array(bucket.url, mode="a", **shape, **bucket.options)
    return da.store(filled(value, before), target, compute=False, lock=False)


def stored(kind, bucket):
    if kind == "csv":
        return set(pd.read_csv(io.BytesIO(bucket.contents()["0.csv"])).n)
    return set(zarr.open_array(bucket.url, mode="r", **bucket.options)[:].tolist())


@pytest.mark.parametrize(("kind", "first"), [("csv", 1), ("zarr", 1), ("zarr", 0)])
def test_a_request_that_was_under_way_cannot_replace_a_newer_graphs(rig, bucket, kind, first):
    marker = rig.folder / "marker"

    def stop():
        if not marker.exists():
            with unrecorded():
                marker.write_text(str(os.getpid()))
            signal.raise_signal(signal.SIGSTOP)

    rig.start(2, BRIEF)
    if not first:  # Zarr deletes a chunk that holds only its fill value
        dask.compute(writing(kind, bucket, 3), scheduler="sync")
    job = rig.client.submit(writing(kind, bucket, first, lambda: around_changes(before=stop)))
    executor = paused(marker)
    job.result(PATIENCE)
    rig.client.compute(writing(kind, bucket, 2))
    wake(executor)
    assert stored(kind, bucket) == {2}


def test_a_request_that_was_under_way_cannot_replace_an_object_written_as_it_was(rig, bucket):
    marker = rig.folder / "marker"

    def stop():
        if not marker.exists():
            with unrecorded():
                marker.write_text(str(os.getpid()))
            signal.raise_signal(signal.SIGSTOP)

    rig.start(2, BRIEF)
    dask.compute(writing("zarr", bucket, 2), scheduler="sync")
    job = rig.client.submit(writing("zarr", bucket, 1, lambda: around_changes(before=stop)))
    executor = paused(marker)
    job.result(PATIENCE)
    rig.client.compute(writing("zarr", bucket, 2))
    wake(executor)
    expect(stored("zarr", bucket) == {2}, "the first graph's values are back")


@pytest.mark.parametrize("overwritten", [False, True])
def test_a_persisted_write_that_is_lost_does_not_undo_a_later_one(rig, bucket, overwritten):
    rig.start(1, AMPLE)
    target = zarr.create_array(bucket.url, shape=(SIZE,), dtype=int, **bucket.options)
    lazy = da.store(filled(1), target, compute=False, return_stored=True, lock=False)
    kept = rig.client.persist(lazy)
    if overwritten:
        target[:] = 2
    rig.workers[0].kill()
    rig.add_worker()
    if overwritten:
        with pytest.raises(TaskError, match="has ended"):
            rig.client.compute(kept)
    else:
        assert np.all(rig.client.compute(kept, sync=True) == 1)
    assert set(target[:].tolist()) == {1 + overwritten}


@pytest.mark.parametrize("scheme", ["s3", "s3a"])
def test_appends_take_turns_however_the_url_is_spelt(client, bucket, scheme):
    options = {"append": True, "ignore_divisions": True, **bucket.options}
    frame(0).to_parquet(f"{bucket.url}/t", **bucket.options)
    job = client.submit(frame(1, slowly).to_parquet(f"{bucket.url}/t", compute=False, **options))
    frame(2).to_parquet(f"{scheme}://{bucket.name}/t/", **options)
    job.result(PATIENCE)
    assert rows(bucket) == sorted([0, 1, 2] * SIZE)


def test_a_paused_clients_request_cannot_replace_a_newer_calls(rig, bucket):
    def save(value, url=f"{bucket.url}/z", options=bucket.options):
        import xarray

        xarray.Dataset({"n": ("t", [value] * 4)}).to_zarr(url, mode="w", **options)

    def first(_, marker=rig.folder / "marker"):
        from aiobotocore.client import AioBaseClient

        async def call(self, method, given, original=AioBaseClient._make_api_call):
            if method == "PutObject" and given["Key"].endswith("c/0") and not marker.exists():
                marker.touch()
                signal.raise_signal(signal.SIGSTOP)
            return await original(self, method, given)

        AioBaseClient._make_api_call = call
        with pytest.raises(GraphLost):
            save(1)

    rig.start(1, BRIEF)
    script = elsewhere(rig, first)
    eventually(lambda: psutil.Process(script.process.pid).status() == "stopped", PATIENCE)
    save(2)
    written = bucket.contents()
    script.thaw()
    assert script.process.wait(PATIENCE) == 0 and bucket.contents() == written


@pytest.mark.parametrize("compared", ["n/c/0", "n/zarr.json"])
def test_a_paused_clients_deletion_spares_a_newer_calls_objects(rig, bucket, compared):
    def save(value, url=f"{bucket.url}/z", options=bucket.options):
        import xarray

        xarray.Dataset({"n": ("t", [value] * 4)}).to_zarr(url, mode="w", **options)

    def first(_, marker=rig.folder / "marker"):
        from aiobotocore.client import AioBaseClient

        async def call(self, method, given, original=AioBaseClient._make_api_call):
            if method == "DeleteObjects" and not marker.exists():
                marker.touch()
                signal.raise_signal(signal.SIGSTOP)
            return await original(self, method, given)

        AioBaseClient._make_api_call = call
        with pytest.raises(GraphLost):
            save(1)

    rig.start(1, BRIEF)
    save(3)
    script = elsewhere(rig, first)
    eventually(lambda: psutil.Process(script.process.pid).status() == "stopped", PATIENCE)
    save(2)
    script.thaw()
    assert script.process.wait(PATIENCE) == 0
    expect(any(name.endswith(compared) for name in bucket.contents()), "it has been deleted")


def test_a_task_lists_what_an_earlier_one_of_its_graph_wrote(rig, bucket):
    def count(*_, name=bucket.name, options=bucket.options["storage_options"]):
        return len(fsspec.filesystem("s3", **options).ls(name))

    def write(_, name=bucket.name, options=bucket.options["storage_options"]):
        fsspec.filesystem("s3", **options).pipe(f"{name}/b", b"b")

    bucket.files().pipe(f"{bucket.name}/a", b"a")
    rig.start(0, AMPLE)
    for resource in "xy":
        rig.add_worker(f"--resources={resource}=1")
    steps = None
    for function, resource in ((count, "x"), (write, "y"), (count, "x")):
        with dask.annotate(resources={resource: 1}):
            steps = dask.delayed(function)(steps)
    assert steps.compute(optimize_graph=False) == 2


@pytest.mark.parametrize("reader", ["task", "client"])
def test_a_cache_has_no_old_copy_after_a_tasks_own_write(rig, bucket, reader):
    url, options = f"simplecache::{bucket.url}/a", {"s3": bucket.options["storage_options"]}

    def use(mode, *data):
        with fsspec.open(url, mode, **options) as file:
            return file.write(*data) if data else file.read()

    def at(resource, *given):
        return rig.client.submit(use, *given, resources={resource: 1}).result(PATIENCE)

    rig.start(0, AMPLE)
    for resource in "xy":
        rig.add_worker(f"--resources={resource}=1")
    for day in (b"1", b"2"):
        at("x", "wb", day)
        expect((at("y", "rb") if reader == "task" else use("rb")) == day, "it read the old copy")


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
@pytest.mark.parametrize("is_named", [False, True])
def test_a_later_task_of_the_same_graph_reads_no_old_copy(rig, bucket, tmp_path, kind, is_named):
    def step(place, data, seen):
        options = {"s3": storage}
        if is_named:  # as if on each machine's own disk
            options[kind] = {"cache_storage": f"{tmp_path}/{place}"}
        with fsspec.open(url, "wb" if data else "rb", **options) as file:
            return seen if data and file.write(data) else [*seen, file.read()]

    url, storage = f"{kind}::{bucket.url}/a", bucket.options["storage_options"]
    rig.start(0, AMPLE)
    for resource in "xy":
        rig.add_worker(f"--resources={resource}=1")
    steps = []
    for place, data in zip("xyxyyxxy", [b"1", 0, b"2", 0, b"1", 0, b"3", 0], strict=True):
        with dask.annotate(resources={place: 1}):
            steps = dask.delayed(step)(place, data, steps)
    assert steps.compute(optimize_graph=False) == [b"1", b"2", b"1", b"3"]


def test_a_restart_does_not_hide_a_write_through_a_cache(rig, bucket):
    def use(mode, *data):
        with fsspec.open(url, mode, **options) as file:
            return file.write(*data) if data else file.read()

    def at(resource, *given):
        return rig.client.submit(use, *given, resources={resource: 1}).result(PATIENCE)

    url, options = f"simplecache::{bucket.url}/a", {"s3": bucket.options["storage_options"]}
    rig.start(0, AMPLE)
    for resource in "xy":
        rig.add_worker(f"--resources={resource}=1")
    use("wb", b"1")
    assert at("y", "rb") == b"1"
    at("x", "wb", b"2")
    rig.restart()
    assert at("y", "rb") == use("rb") == b"2"


@pytest.mark.parametrize("kind", ["simplecache", "filecache", "blockcache", "zarr"])
def test_an_old_copy_on_a_workers_own_disk_is_refused_until_cleared(rig, bucket, tmp_path, kind):
    def read():
        if is_zarr:  # which reads from within an event loop
            return int(zarr.open_array(url, mode="r", storage_options=options)[0])
        with fsspec.open(url, **options) as file:
            return int(file.read())

    def write(day):
        if is_zarr:
            array = zarr.open_array(f"{bucket.url}/a", mode="a", shape=1, **bucket.options)
            array[0] = day
        else:
            bucket.files().pipe(f"{bucket.name}/a", b"%d" % day)

    kind = "simplecache" if (is_zarr := kind == "zarr") else kind
    url, folder = f"{kind}::{bucket.url}/a", tmp_path / "far"
    options = {"s3": bucket.options["storage_options"], kind: {"cache_storage": str(folder)}}
    rig.start(1)
    write(1)
    assert [rig.connect().submit(read).result(PATIENCE) for _ in range(2)] == [1, 1]
    write(2)
    with pytest.raises(GraphError, match="has changed since an earlier task"):
        rig.client.submit(read).result(PATIENCE)
    folder.rename(tmp_path / "out of the client's reach")
    fsspec.url_to_fs(url, **options)[0].clear_cache()
    shutil.rmtree(folder, ignore_errors=True)
    (tmp_path / "out of the client's reach").rename(folder)
    assert rig.client.submit(read).result(PATIENCE) == 2


@pytest.mark.parametrize("change", ["written", "removed"])
def test_an_old_chunk_that_another_program_left_is_refused(cluster, bucket, tmp_path, change):
    """Zarr reads from within an event loop, and takes a chunk that it cannot have for fill."""
    named = {"cache_storage": str(tmp_path / "far")}
    options = {"s3": bucket.options["storage_options"], "simplecache": named}
    opening = f"open_array('simplecache::{bucket.url}/a', mode='r', storage_options={options})"
    read = f"int(__import__('zarr').{opening}[0])"
    array = zarr.create_array(f"{bucket.url}/a", data=np.array([1]), **bucket.options)
    subprocess.run([sys.executable, "-c", read], check=True)
    with Client(cluster) as client:
        assert client.submit(eval, read, {}).result(PATIENCE) == 1
    array[0] = 2 * (change == "written")
    with Client(cluster) as client, pytest.raises(GraphError, match="pop_from_cache"):
        client.submit(eval, read, {}).result(PATIENCE)


def test_a_named_cache_that_the_client_uses_too_keeps_its_copies(rig, tmp_path):
    def read(name):
        with fsspec.open(f"simplecache::{tmp_path / name}", simplecache=named) as file:
            return file.read()

    named = {"cache_storage": str(tmp_path / "cache")}
    rig.start(1)
    for content in (b"old", b"newer"):
        for name in "ab":
            (tmp_path / name).write_bytes(content)
        assert read("a") == rig.connect().submit(read, "b").result(PATIENCE) == b"old"


def test_a_clock_that_is_ahead_hides_no_write_through_a_cache(
    client, bucket, tmp_path, monkeypatch
):
    def use(place, *data):
        options = {"s3": storage, "simplecache": {"cache_storage": f"{tmp_path}/{place}"}}
        with fsspec.open(url, "wb" if data else "rb", **options) as file:
            return file.write(*data) if data else file.read()

    url, storage = f"simplecache::{bucket.url}/a", bucket.options["storage_options"]
    monkeypatch.setattr(os, "utime", lambda x, real=os.utime: real(x, (0, time.time() - 1000)))
    for day in (b"1", b"2"):
        use("near", day)
        assert client.submit(use, "far").result(PATIENCE) == day


@pytest.mark.parametrize(("first", "second"), [("client", "x"), ("x", "y"), ("x", "client")])
def test_no_two_processes_read_two_versions_through_a_temporary_cache(rig, tmp_path, first, second):
    def read(where):
        if where == "client":
            return cache.cat(str(path))
        reading = rig.client.submit(lambda own: own.cat(str(path)), cache, resources={where: 1})
        return reading.result(PATIENCE)

    rig.start(0, AMPLE)
    for resource in "xy":
        rig.add_worker(f"--resources={resource}=1")
    cache = fsspec.filesystem("simplecache", target_protocol="file", skip_instance_cache=True)
    (path := tmp_path / "a").write_bytes(b"old")
    assert read(first) == b"old"
    path.write_bytes(b"new")
    for _ in range(2):
        with pytest.raises(GraphError, match="has changed since another process"):
            read(second)
    assert read(first) == b"old"
    cache.clear_cache()
    assert read(first) == read(second) == b"new"


def test_a_write_through_a_cache_spares_other_copies_and_its_own(rig, bucket, tmp_path):
    def use(name, *data, **more):
        with fsspec.open(f"{url}/{name}", "wb" if data else "rb", **options, **more) as file:
            return file.write(*data) if data else file.read()

    def at(resource, *given, **more):
        return rig.client.submit(use, *given, **more, resources={resource: 1}).result(PATIENCE)

    url, options = f"simplecache::{bucket.url}", {"s3": bucket.options["storage_options"]}
    shared = {"simplecache": {"cache_storage": str(tmp_path / "cache")}}
    rig.start(0, AMPLE)
    for resource in "xy":
        rig.add_worker(f"--resources={resource}=1")
    bucket.files().pipe(f"{bucket.name}/input", b"0")
    assert at("y", "input") == use("input") == b"0"
    at("x", "own", b"1")
    at("x", "shared", b"2", **shared)
    bucket.files().rm([f"{bucket.name}/{name}" for name in ("input", "own", "shared")])
    assert at("y", "input") == use("input") == b"0"
    assert at("x", "own") == b"1"
    assert at("y", "shared", **shared) == use("shared", **shared) == b"2"


def test_an_open_object_that_has_been_replaced_is_not_read_in_its_place(client, bucket):
    (files := bucket.files()).pipe(path := f"{bucket.name}/a", b"old")
    with files.open(path) as file:
        assert client.submit(lambda own: own.read(), file).result() == b"old"
        files.pipe(path, b"new")
        with pytest.raises(TaskError, match="no longer exists"):
            client.submit(lambda own: own.read(), file).result()


@pytest.mark.filterwarnings("ignore:Consolidated")
@pytest.mark.parametrize("consolidated", [False, True])
@pytest.mark.parametrize("version", [2, 3])
def test_a_removed_array_is_not_read_as_fill(client, bucket, consolidated, version):
    options = {"consolidated": consolidated, "zarr_format": version, **bucket.options}
    xr.Dataset({"v": ("t", [1, np.nan])}).chunk(1).to_zarr(f"{bucket.url}/z", **options)
    lazy = xr.open_zarr(f"{bucket.url}/z", **options).v
    if consolidated:  # which is all that some published stores have
        bucket.files().rm(f"{bucket.name}/z/v/{'.zarray' if version == 2 else 'zarr.json'}")
    assert lazy.sum().compute() == 1
    bucket.files().rm(f"{bucket.name}/z/v", recursive=True)
    with pytest.raises(OSError, match="cannot see the Zarr array"):
        lazy.sum().compute()


def test_an_array_that_is_removed_between_two_reads_is_not_read_as_fill(client, bucket):
    def read(array, url=f"{bucket.url}/z", options=bucket.options["storage_options"]):
        assert array[0] == 0
        fsspec.filesystem("s3", **options).rm(url, recursive=True)
        return array[1]

    made = zarr.create_array(f"{bucket.url}/z", data=np.arange(2), chunks=(1,), **bucket.options)
    with pytest.raises(OSError, match="cannot see the Zarr array"):
        client.submit(read, made).result(PATIENCE)
