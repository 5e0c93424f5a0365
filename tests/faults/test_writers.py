"""Each of Dask's and xarray's writers, with its worker killed or frozen in the middle of a write.

An audit hook in the executor springs the fault, so that the writers themselves are Dask's own.
"""

import gzip
import os
import shutil
import signal
import sqlite3
import sys
import threading
import time
from contextlib import closing
from pathlib import Path

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import psutil
import pytest
import xarray as xr
import zarr
from dask._task_spec import List, Task, convert_legacy_graph

from tests.faults.rig import AMPLE, BRIEF, NO_SPARES, PATIENCE
from tests.support import folders
from tests.support.waiting import eventually, is_stopped
from tidegraph import Client, LocalCluster, TaskError
from tidegraph.runtime.executor.files.recording import unrecorded

ROWS, PARTS = 2000, 4
SCHEMA = {"name": "n", "doc": "", "type": "record", "fields": [{"name": "n", "type": "int"}]}


def arm(trap):
    """The second of the trap's events in the trap's folder kills the worker that makes it."""
    if hasattr(sys, "trap"):
        sys.trap = trap
        return
    sys.trap, busy = trap, threading.Lock()

    def hook(event, arguments):
        folder, moment = sys.trap
        is_its = event in moment and folders.names_any_of(folder, arguments[:2])
        if is_its and busy.acquire(blocking=False):
            try:
                if Path(f"{folder}.armed").exists() and (event != "open" or _is_write(arguments)):
                    _count_down(folder)
            finally:
                busy.release()

    def close(store, close=pd.HDFStore.close):  # PyTables opens its files in C, unaudited
        sys.audit("hdf", store.filename)
        close(store)

    sys.addaudithook(hook)
    pd.HDFStore.close = close


def _is_write(arguments):
    return arguments[2] & os.O_ACCMODE != os.O_RDONLY


def _count_down(folder):
    try:  # a trap that another worker has just sprung must not be armed again
        with unrecorded(), open(os.open(f"{folder}.armed", os.O_WRONLY | os.O_APPEND), "w") as file:
            file.write(".")
        if os.path.getsize(f"{folder}.armed") < 2:
            return
        with unrecorded():
            os.rename(f"{folder}.armed", f"{folder}.sprung")
    except FileNotFoundError:
        return
    die()


def die():
    os.kill(os.getppid(), signal.SIGKILL)
    os.kill(os.getpid(), signal.SIGKILL)


class Sources:
    """Collections whose tasks arm the executors that run them."""

    def __init__(self, trap=None):
        self.trap = trap

    def _numbers(self, part):
        if self.trap:
            arm(self.trap)
        return np.arange(part * ROWS, (part + 1) * ROWS)

    def _frame(self, part):
        numbers = self._numbers(part)
        return pd.DataFrame({"n": numbers, "kind": numbers % 3}, index=numbers)

    @property
    def frame(self):
        return dd.from_map(self._frame, range(PARTS), meta=Sources()._frame(0)[:0])

    @property
    def bag(self):
        return db.from_sequence(range(PARTS), 1).map(lambda i: self._numbers(i).tolist()).flatten()

    @property
    def array(self):
        return da.arange(PARTS, chunks=1).map_blocks(
            lambda part: self._numbers(part[0]), chunks=(ROWS,), meta=np.empty(0, int)
        )

    @property
    def dataset(self):
        return xr.Dataset({"n": ("time", self.array)})


def files(folder):
    """With any litter."""
    found = {str(p.relative_to(folder)): p.read_bytes() for p in folder.rglob("*") if p.is_file()}
    return {k: gzip.decompress(v) if k.endswith(".gz") else v for k, v in found.items()}


def records(folder):
    return db.read_avro(f"{folder}/*.avro").compute(scheduler="sync")


def values(folder):
    return zarr.open_array(folder / "n")[:].tolist()


def sql_rows(folder):
    with closing(sqlite3.connect(folder / "db")) as connection:
        return sorted(connection.execute("select * from t"))


def hdf_rows(folder):
    found = {}
    for path in folder.iterdir():
        with pd.HDFStore(path, "r") as store:
            found |= {(path.name, key): store[key].n.tolist() for key in store}
    return found


def later(lazy):
    """Computed afterwards, beside a dataframe, which brings the expression optimiser in."""
    dask.compute(lazy, dd.from_pandas(pd.DataFrame({"a": [1, 2]}), 2).a.sum())


def fused(lazy):
    readers = [dask.delayed(str)(part) for part in lazy]
    graph = convert_legacy_graph({key: task for r in readers for key, task in r.dask.items()})
    for part, reader in zip(lazy, readers, strict=True):
        graph[reader.key] = Task.fuse(graph.pop(part.key), graph[reader.key], key=reader.key)
    dask.base.get_scheduler()(graph, [reader.key for reader in readers])


def nested(lazy):
    graph = convert_legacy_graph(dict(lazy[0].dask))
    graph = {key: Task(key, lambda one: one[0], List(task)) for key, task in graph.items()}
    dask.base.get_scheduler()(graph, lazy[0].key)


def twice(write, **second):
    def both(source, folder):
        with dask.config.set(scheduler="sync"):
            write(Sources(), folder)
        write(source, folder, **second)

    return both


def csv(name="*.csv", **options):
    return lambda s, to, **more: s.frame.to_csv(f"{to}/{name}", **options, **more)


def single_csv(name="a.csv", **options):
    return csv(name, single_file=True, **options)


def parquet(**options):
    return lambda s, to, **more: s.frame.to_parquet(to, **options, **more)


def to_zarr(source, folder, **options):
    source.dataset.to_zarr(folder, consolidated=False, **options)


def store(region, cells, **options):
    def write(source, folder):
        shape = (2 * ROWS * PARTS,)
        target = zarr.create_array(folder / "n", shape=shape, chunks=(cells,), dtype=int, **options)
        da.store(source.array, target, regions=(region,))

    return write


def parquet_in_place(source, folder):
    Sources().frame.to_parquet(folder, compute_kwargs={"scheduler": "sync"})
    old = dd.read_parquet(folder, split_row_groups=False)
    plus = old.map_partitions(lambda part: part + source._numbers(0)[1], meta=old._meta)
    plus.to_parquet(folder)


def zarr_in_place(source, folder, inline=False):
    target = zarr.create_array(folder / "n", data=np.arange(ROWS * PARTS), chunks=(ROWS,))
    da.store(da.from_zarr(target, inline_array=inline) + source.array, target)


def xarray_in_place(source, folder):
    with dask.config.set(scheduler="sync"):
        to_zarr(Sources(), folder)
    total = xr.open_zarr(folder, consolidated=False) + source.dataset
    total.to_zarr(folder, mode="r+", consolidated=False)


def zarr_made_by_a_task(source, folder):
    make = dask.delayed(zarr.create_array)
    target = make(folder / "n", shape=(ROWS * PARTS,), chunks=(3000,), dtype=int, overwrite=True)
    da.store(source.array, target, lock=False)


REPEATED = {
    "csv": (csv(), files),
    "csv, gzip": (csv("*.csv.gz", compression="gzip"), files),
    "csv, fused with its reader": (lambda s, to: fused(csv(compute=False)(s, to)), files),
    "json": (lambda s, to: s.frame.to_json(f"{to}/*.json"), files),
    "text": (lambda s, to: s.bag.map(str).to_textfiles(f"{to}/*.txt"), files),
    "avro": (lambda s, to: s.bag.map(lambda n: {"n": n}).to_avro(f"{to}/*.avro", SCHEMA), records),
    "orc": (lambda s, to: s.frame.to_orc(to), files),
    "npy": (lambda s, to: da.to_npy_stack(to, s.array), files),
    "parquet": (parquet(), files),
    "parquet, later": (lambda s, to: later(parquet(compute=False)(s, to)), files),
    "parquet, append": (twice(parquet(write_metadata_file=True), append=True), files),
    "parquet, overwrite": (twice(parquet(), overwrite=True), files),
    "zarr": (lambda s, to: s.array.to_zarr(to / "n"), values),
    "zarr, unaligned": (store(slice(7, 7 + ROWS * PARTS), 1500), values),
    "zarr, strided": (store(slice(None, None, 2), 5000), values),
    "zarr, shards": (store(slice(ROWS * PARTS), 500, shards=(3000,)), values),
    "xarray": (to_zarr, values),
    "xarray, append": (twice(to_zarr, append_dim="time"), values),
    "xarray, region": (twice(to_zarr, region={"time": slice(0, ROWS * PARTS)}), values),
}
STAGED = {
    "csv, again": (twice(csv()), files),
    "csv, append": (twice(csv(), mode="a"), files),
    "csv, exclusive": (csv(mode="x"), files),
    "single csv": (single_csv(), files),
    "single csv, gzip": (single_csv("a.csv.gz", compression="gzip"), files),
    "single csv, append": (twice(single_csv(), mode="a"), files),
    "single csv, later": (lambda s, to: later(single_csv(compute=False)(s, to)), files),
    "text, again": (twice(REPEATED["text"][0]), files),
    "parquet, partitioned": (parquet(partition_on="kind"), files),
    "parquet, partitioned with summary": (
        parquet(partition_on="kind", write_metadata_file=True),
        files,
    ),
    "parquet, in place": (parquet_in_place, files),
}
ONCE = {
    "single csv, utf-16": (single_csv(encoding="utf-16"), files),
    "single csv, fused with its reader": (
        lambda s, to: fused(single_csv(compute=False)(s, to)),
        files,
    ),
    "single csv, wrapped": (
        lambda s, to: nested(single_csv(compute=False)(s, to)),
        files,
    ),
    "sql": (lambda s, to: s.frame.to_sql("t", f"sqlite:///{to}/db"), sql_rows),
    "sql, parallel": (
        lambda s, to: s.frame.to_sql("t", f"sqlite:///{to}/db", parallel=True),
        sql_rows,
    ),
    "hdf": (lambda s, to: s.frame.to_hdf(f"{to}/a.h5", "t"), hdf_rows),
    "hdf, many nodes": (lambda s, to: s.frame.to_hdf(f"{to}/a.h5", "t*", mode="w"), hdf_rows),
    "hdf, later": (
        lambda s, to: s.frame.to_hdf(f"{to}/a.h5", "t", compute=False).compute(),
        hdf_rows,
    ),
    "hdf, many files": (lambda s, to: s.frame.to_hdf(f"{to}/*.h5", "t"), hdf_rows),
    "zarr, in place": (zarr_in_place, values),
    "zarr, in place and inlined": (lambda s, to: zarr_in_place(s, to, inline=True), values),
    "xarray, in place": (xarray_in_place, values),
    "zarr, made by a task": (zarr_made_by_a_task, values),
}
WRITERS = REPEATED | STAGED | ONCE
LIBRARIES = {"avro": "fastavro", "hdf": "tables", "sql": "sqlalchemy"}


@pytest.fixture(autouse=True)
def _library(request):
    name = request.node.callspec.params.get("name", "") if "name" in request.fixturenames else ""
    if library := LIBRARIES.get(name.partition(",")[0]):
        pytest.importorskip(library)


@pytest.fixture(scope="module")
def victims():
    with LocalCluster(workers=2) as own:
        yield own


def serial(name, folder):
    write, read = WRITERS[name]
    folder.mkdir()
    with dask.config.set(scheduler="sync"):
        write(Sources(), folder)
    expected = read(folder)
    shutil.rmtree(folder)
    folder.mkdir()
    return expected


def write_and_kill(victims, name, folder, *moment):
    Path(f"{folder}.armed").touch()
    try:
        with Client(victims):
            WRITERS[name][0](Sources((str(folder), moment)), folder)
    finally:
        assert Path(f"{folder}.sprung").exists(), "nothing was killed"
        victims.add_workers(1)


@pytest.mark.parametrize("name", WRITERS)
def test_without_a_fault_every_writer_gives_the_serial_answer(client, tmp_path, name):
    write, read = WRITERS[name]
    expected = serial(name, folder := tmp_path / "out")
    write(Sources(), folder)
    assert read(folder) == expected
    assert not list(folder.rglob(".*")) + folders.leftovers(folder)


@pytest.mark.parametrize("name", REPEATED | STAGED)
def test_a_writer_that_is_killed_is_repeated(victims, tmp_path, name):
    expected = serial(name, folder := tmp_path / "out")
    write_and_kill(victims, name, folder, "os.rename")  # its bytes are written, but not in place
    assert WRITERS[name][1](folder) == expected


@pytest.mark.parametrize("name", [name for name in REPEATED if name.startswith(("zarr", "xarray"))])
def test_a_zarr_writer_that_is_killed_leaves_no_temporary_file(victims, tmp_path, name):
    (folder := tmp_path / "out").mkdir()
    write_and_kill(victims, name, folder, "os.rename")
    assert not list(folder.rglob("*.partial")) and not list(folder.rglob(".*"))
    assert not folders.leftovers(folder)


@pytest.mark.parametrize(("version", "others"), [(3, ["c/1/1", "c/2/0"]), (2, ["1", "2"])])
def test_the_temporary_files_of_other_regions_are_left(client, tmp_path, version, others):
    target = zarr.create_array(tmp_path, data=np.ones((3, 2)), chunks=(1, 1), zarr_format=version)
    paths = [tmp_path / f"{name}.{'0' * 32}.partial" for name in others]
    for path in paths:
        path.touch()
    sources = [da.full((1, 2), 2.0, chunks=1), da.full((1, 1), 3.0)]
    da.store(sources, [target] * 2, regions=[np.s_[:1, :], np.s_[1:2, :1]])
    assert all(path.exists() for path in paths)


@pytest.mark.parametrize("name", ONCE)
def test_a_writer_that_cannot_be_repeated_fails_loudly(victims, tmp_path, name):
    (folder := tmp_path / "out").mkdir()
    with pytest.raises(TaskError, match="at_most_once"):
        write_and_kill(victims, name, folder, "open", "sqlite3.connect", "os.rename", "hdf")


class Mine:
    """A cell of a table, which goes off the first time that it is written."""

    def __init__(self, marker, action):
        self.marker, self.action = marker, action

    def __str__(self):
        if not self.marker.exists():
            with unrecorded():
                self.marker.write_text(str(os.getpid()))
            self.action()
        return "mine"


def target(folder, options):
    folder.mkdir()
    for number in range(3) if options.get("mode") == "a" else ():
        (folder / f"{number}.csv").write_text("old\n")  # Dask appends only to files that it finds
    return folder / ("a.csv" if options.get("single_file") else "*.csv")


def mined_frame(marker, action):
    def part(number):
        frame = pd.DataFrame({"n": np.arange(5000).astype(object)})
        if number == 1:
            frame.loc[4000, "n"] = Mine(marker, action)
        return frame

    with dask.config.set({"dataframe.convert-string": False}):
        return dd.from_map(part, range(3), meta=part(0)[:0])


@pytest.mark.parametrize("options", [{"single_file": True}, {"mode": "a"}], ids=str)
def test_a_kill_between_two_rows_adds_none(victims, tmp_path, options):
    frame = mined_frame(tmp_path / "marker", die)
    with Client(victims):
        frame.to_csv(target(tmp_path / "out", options), chunksize=100, **options)
    victims.add_workers(1)
    assert (tmp_path / "marker").exists()
    with dask.config.set(scheduler="sync"):
        frame.to_csv(target(tmp_path / "serial", options), chunksize=100, **options)
    assert files(tmp_path / "out") == files(tmp_path / "serial")


def test_a_kill_while_rows_are_appended_fails_loudly(victims, tmp_path):
    (folder := tmp_path / "out").mkdir()
    Path(f"{folder}.armed").touch()
    path = str(folder / "a.csv")
    source = Sources((str(folder), ("append",)))

    def announce_appends(frame):
        def hook(event, arguments):
            if event == "open" and arguments[0] == path:
                sys.audit("append", path)

        sys.addaudithook(hook)
        return frame

    with Client(victims), pytest.raises(TaskError, match=r"commit-.*may be incomplete"):
        frame = source.frame.map_partitions(announce_appends, meta=source.frame._meta)
        frame.to_csv(path, single_file=True, mode="a")
    victims.add_workers(1)


@pytest.mark.slow
@pytest.mark.parametrize("options", [{"single_file": True}, {"mode": "a"}, {}], ids=str)
def test_a_writer_that_wakes_after_its_replacement_changes_nothing(rig, options):
    marker, out = rig.folder / "marker", rig.folder / "out"

    def freeze():
        os.kill(os.getpid(), signal.SIGSTOP)  # a confined task may not signal its worker

    frame = mined_frame(marker, freeze)
    frame["run"] = frame.map_partitions(
        lambda part: part.n.map(lambda _: os.getpid()), meta=(None, int)
    )
    rig.start(2, BRIEF)
    lazy = frame.to_csv(target(out, options), chunksize=100, compute=False, **options)
    job = rig.client.submit(dask.delayed(lazy))
    eventually(lambda: marker.exists() and marker.read_text(), PATIENCE)
    executor = psutil.Process(int(marker.read_text()))
    eventually(lambda: is_stopped(executor))
    executor.parent().suspend()
    job.result(PATIENCE)
    before = files(out)
    assert is_stopped(executor) and rig.deaths()
    executor.resume()
    eventually(lambda: executor.status() == "sleeping" and not writes_in(executor, out))
    executor.parent().resume()
    assert files(out) == before


def writes_in(process, folder):
    return [file for file in process.open_files() if file.path.startswith(str(folder))]


@pytest.mark.parametrize("options", [{"single_file": True}, {"mode": "a"}, {}], ids=str)
def test_a_failed_graph_leaves_no_staging_folder(client, tmp_path, options):
    """One write is under way, and is killed, when another task fails."""
    marker, out = tmp_path / "marker", tmp_path / "out"

    def fail():
        eventually(marker.exists)
        raise ValueError("too late")

    frame = mined_frame(marker, lambda: time.sleep(PATIENCE))
    lazy = frame.to_csv(target(out, options), compute=False, **options)
    with pytest.raises(ValueError, match="too late"):
        dask.compute(lazy, dask.delayed(fail)())
    assert not list(out.glob(".*")) + folders.leftovers(out)


@pytest.mark.parametrize("committed", [False, True])
def test_a_rollback_reaches_a_staged_write(rig, committed):
    """A random value is written, then lost with its worker, and then read again."""
    (out := rig.folder / "out").mkdir()
    path, diary, meta = out / "a.csv", rig.diary, pd.DataFrame({"n": [0]})[:0]

    def draw():
        return pd.DataFrame({"n": np.random.default_rng().integers(1 << 60, size=50_000)})

    rig.start(2, AMPLE, NO_SPARES)
    drawn, held = dask.delayed(draw)(), dask.delayed(diary.wait)("go", meta)
    frame = dd.from_delayed([drawn, dask.delayed(meta) if committed else held], meta)
    write = frame.to_csv(path, single_file=True, index=False, compute=False)
    job = rig.client.submit(write, dask.delayed(lambda part, _: part)(drawn, held))
    eventually(
        lambda: (
            path.exists()
            if committed
            else [x for own in folders.kept_for(out) for x in own.glob("0")]
        )
    )
    eventually(lambda: sum(w.assigned for w in rig.client.status().cluster.workers) <= 2)
    for worker in rig.workers:
        worker.kill()
    diary.open("go")
    rig.add_worker()
    if committed:
        with pytest.raises(TaskError, match="at_most_once"):
            job.result(PATIENCE)
    else:
        assert job.result(PATIENCE)[1].equals(pd.read_csv(path))
        assert rig.count("tasks rolled back")
    assert os.listdir(out) == ["a.csv"]
