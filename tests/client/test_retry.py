"""After a failure, a job goes on from where it was, and its failed task can be run here."""

import concurrent.futures
import gc
import glob
import logging
import os
import pickle
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from tests.support import folders
from tests.support.waiting import eventually
from tidegraph import CannotRetry, GraphError, TaskError, at_most_once, wait
from tidegraph.runtime.executor.files.recording import unrecorded
from tidegraph.writes import marks

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


@pytest.fixture
def source(tmp_path):
    class Source:
        """Numbered files. One that is bad raises, but only once ``after`` others have been read."""

        def __init__(self, folder):
            self.folder = folder
            folder.mkdir()
            (folder / "runs").touch()

        def spoil(self, *numbers, after=0):
            for number in numbers:
                (self.folder / f"bad-{number}").write_text(str(after))

        def mend(self):
            for bad in self.folder.glob("bad-*"):
                bad.unlink()
            return self.runs()

        def runs(self):
            return len((self.folder / "runs").read_text().split())

        def load(self, number):
            if (bad := self.folder / f"bad-{number}").exists():
                while self.runs() < int(bad.read_text()):
                    time.sleep(0.01)
                time.sleep(0.3 * (self.runs() > 9))  # for their results to be reported
                raise OSError(f"bad file {number}")
            with unrecorded(), open(self.folder / "runs", "a") as runs:
                runs.write(f"{number}\n")
            return np.full(1000, number + 1.0)

        def parts(self, count):
            return [dask.delayed(self.load)(i, dask_key_name=f"load-{i}") for i in range(count)]

        def array(self, count):
            return da.stack([da.from_delayed(x, (1000,), float) for x in self.parts(count)])

        def dataset(self, count, start=0):
            time = np.arange(start, start + count)
            return xr.Dataset({"x": (("time", "y"), self.array(count))}, {"time": time})

    return Source(tmp_path / "source")


def expected(count):
    return np.arange(1.0, count + 1).repeat(1000).reshape(count, -1)


def failure_of(call, *arguments, **keywords):
    with pytest.raises(TaskError) as caught:
        call(*arguments, **keywords)
    return caught.value


def test_a_reduction_redoes_at_most_a_tenth(client, source):
    source.spoil(57, after=95)
    job = client.submit(source.array(100).sum())
    assert isinstance(failure_of(job.result), OSError)
    (view,) = client.status().cluster.failed
    assert (view.state, view.failed_tasks) == ("failed", 1) and view.retry_seconds > 0
    assert "bad file 57" in str(failure_of(job.retry().result))
    before = source.mend()
    assert job.retry().result() == expected(100).sum()
    assert source.runs() - before <= 10
    assert job.retry() is job and not client.status().cluster.failed
    assert "done" in str(client._connection.report(job.id).summary.state)


def test_nothing_is_reused_unasked_and_a_dropped_job_is_freed(client, source):
    source.spoil(3, after=7)
    total = source.array(8).sum()
    job = client.submit(total)
    failure_of(job.result)
    before = source.mend()
    assert total.compute() == expected(8).sum() and source.runs() == before + 8
    del job
    gc.collect()
    eventually(lambda: not client.status().cluster.failed)


def test_finished_chunks_can_be_read_and_a_reader_retries_its_source(client, source):
    source.spoil(4)
    kept = client.persist(*source.parts(6), wait=False, keep_going=True)
    early = client.submit(kept[4].sum())
    failure_of(wait, kept)
    assert kept[2].mean().compute() == 3
    assert "bad file 4" in str(failure_of(early.result))
    assert "bad file 4" in str(failure_of(kept[4].sum().compute))
    source.mend()
    assert early.retry().result() == 5000
    assert dask.delayed(np.sum)(list(kept)).compute() == expected(6).sum()
    assert source.runs() == 6


@pytest.mark.parametrize("call", ["compute", "persist"])
def test_an_error_stands_for_the_call_that_raised_it(client, source, call):
    source.spoil(1)
    error = failure_of(getattr(client, call), source.array(5), keep_going=True)
    error = failure_of(client.retry, error)
    source.mend()
    assert (np.asarray(client.gather(client.retry(error))) == expected(5)).all()
    assert source.runs() == 5


def frame_of(source, count):
    return dd.from_dask_array(source.array(count)[:, :1], columns=["a"])


CALLS = {
    "array": lambda source: source.array(3).compute(),
    "several": lambda source: dask.compute({"x": source.array(3).sum()}, 7),
    "persist": lambda source: source.array(3).persist(),
    "dataset": lambda source: source.dataset(3).compute(),
    "loaded": lambda source: source.dataset(3).x.load(),
    "variable": lambda source: source.dataset(3).x.variable.compute(),
    "tree": lambda source: xr.DataTree.from_dict({"a": source.dataset(3)}).compute(),
    "xarray's persist": lambda source: source.dataset(3).x.persist(),
    "values": lambda source: source.dataset(3).x.values,
    "frame": lambda source: frame_of(source, 3).compute(),
    "length": lambda source: len(frame_of(source, 3).query("a > 1")),
}


@pytest.mark.parametrize("call", CALLS)
def test_a_retry_gives_what_a_librarys_call_would_have(client, source, call, monkeypatch):
    monkeypatch.setattr(client, "keep_going", True)
    source.spoil(1)
    error = failure_of(client.retry, failure_of(CALLS[call], source))
    source.mend()
    got = client.retry(error)
    assert dask.is_dask_collection(got) == ("persist" in call)
    (value,), runs = dask.compute(got), source.runs()
    (wanted,) = dask.compute(CALLS[call](source))
    assert type(value) is type(wanted) and repr(value) == repr(wanted) and runs == 3


@pytest.mark.filterwarnings("ignore:variable None has data in the form of a dask array")
@pytest.mark.parametrize("call", ["divisions", "sorted", "objects", "publish"])
def test_a_call_that_had_more_to_do_is_not_passed_off_as_done(client, source, tmp_path, call):
    source.spoil(1)
    error = failure_of(
        {
            "divisions": lambda: frame_of(source, 3).set_index("a").to_parquet(tmp_path / "out"),
            "sorted": lambda: frame_of(source, 3).set_index("a").compute(),
            "objects": lambda: source.dataset(3).astype(object).to_zarr(tmp_path / "out"),
            "publish": lambda: client.publish_dataset(
                x=client.persist(source.array(3), wait=False)[1:]
            ),
        }[call]
    )
    source.mend()
    with pytest.raises(CannotRetry, match="only one step"):
        client.retry(error)


def test_keep_going_reports_every_failure(client, source):
    source.spoil(0, 7, 29)
    job = client.submit(source.array(30).sum(), keep_going=True)
    error = failure_of(job.result)
    assert sorted(each.key for each in error.failures) == ["load-0", "load-29", "load-7"]
    assert all(f"bad file {n}" in str(error) for n in (0, 7, 29)) and isinstance(error, OSError)
    assert source.mend() == 27
    client.retry(job)
    assert job.result() == expected(30).sum() and source.runs() == 30


def test_an_at_most_once_task_never_starts_twice(client, source):
    once = [dask.delayed(at_most_once(source.load))(i) for i in range(2)]
    source.spoil(2)
    job = client.submit(dask.delayed(lambda x: x.sum() + source.load(2).sum())(once[0]))
    failure_of(job.result)
    source.mend()
    assert job.retry().result() == 4000 and source.runs() == 2
    source.spoil(1)
    handles = client.submit(once[1]), client.submit(at_most_once(source.load), 1)
    assert all("bad file 1" in str(failure_of(handle.result)) for handle in handles)
    source.mend()
    for handle in handles:
        with pytest.raises(CannotRetry, match="at_most_once"):
            handle.retry()
        with pytest.raises(GraphError, match="at_most_once"):
            client.recreate_error_locally(handle)
    assert source.runs() == 2


@pytest.mark.parametrize("which", ["first", "last"])
def test_futures_are_retried_with_their_inputs_and_readers(client, source, which):
    source.spoil(2)
    loads = client.map(source.load, range(5))
    total = client.submit(np.sum, client.map(np.negative, loads))
    wait([*loads, total])
    assert total.status == "error"
    source.mend()
    (loads[2] if which == "first" else total).retry()
    assert total.result() == -expected(5).sum() and loads[2].result()[0] == 3
    assert source.runs() == 5


def test_bad_input_changes_nothing(client):
    with pytest.raises(TypeError):
        client.retry("7.1")
    with pytest.raises(CannotRetry):
        client.retry(ValueError())
    with pytest.raises(ValueError, match="failed"):
        client.recreate_error_locally(client.submit(abs, 1))
    job = client.submit(dask.delayed(divmod)(1, 0))
    failure_of(job.result)
    job.cancel()
    with pytest.raises(CannotRetry):
        job.retry()
    assert isinstance(failure_of(job.result), ZeroDivisionError)


@pytest.mark.parametrize("how", ["job", "detached", "call"])
def test_only_the_unwritten_chunks_are_written(client, source, tmp_path, how):
    source.spoil(11, after=19)
    data, path = source.dataset(20), tmp_path / "out.zarr"
    if how == "call":
        failed = failure_of(data.to_zarr, path)
    else:
        failed = client.submit(data.to_zarr(path, compute=False), detach=how == "detached")
        failure_of(failed.result)
    assert not folders.leftovers(tmp_path)
    before = source.mend()
    client.retry(failed)
    if how != "call":
        failed.result()
        failed.cancel()
    assert (xr.open_zarr(path).x.values == expected(20)).all()
    assert source.runs() - before <= 2 and not folders.leftovers(tmp_path)


@pytest.mark.parametrize("detach", [False, True])
@pytest.mark.parametrize("writer", ["cluster", "chunk", "erasure", "removal"])
def test_a_target_that_has_been_written_since_is_refused(client, source, tmp_path, writer, detach):
    source.spoil(2)
    store = source.array(4).to_zarr(path := tmp_path / "out.zarr", compute=False)
    job = client.submit(store, detach=detach, keep_going=True)
    failure_of(job.result)
    before, target = source.mend(), zarr.open_array(path)
    if writer == "cluster":
        da.store(da.ones((4, 1000), chunks=(1, 1000)), target)
    elif writer == "removal":
        os.rename(path, tmp_path / "elsewhere")
    else:
        target[0] = writer == "chunk"
    with pytest.raises(CannotRetry, match="written since"):
        job.retry()
    assert source.runs() == before and not folders.leftovers(tmp_path)
    assert "bad file 2" in str(failure_of(job.result))
    job.cancel()


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_an_undone_append_is_redone_whole(client, source, tmp_path, is_overtaken):
    source.dataset(2).to_zarr(path := tmp_path / "out.zarr")
    source.spoil(2, after=4)
    error = failure_of(source.dataset(3, start=2).to_zarr, path, append_dim="time")
    assert xr.open_zarr(path).sizes["time"] == 2
    source.mend()
    if is_overtaken:
        source.dataset(3, start=2).to_zarr(path, append_dim="time")
    else:
        client.retry(error)
    with pytest.raises(CannotRetry):
        client.retry(error)
    assert (xr.open_zarr(path).x.values == np.concatenate([expected(2), expected(3)])).all()


def test_a_run_that_has_yet_to_stop_does_not_spoil_a_retry(client, source, tmp_path, monkeypatch):
    def after_a_late_run(claims, own, look=marks.first_change):
        for folder, fence in error._attempt.job._plan.claims.by_folder.items():
            if os.path.isdir(fence):
                Path(fence, "chunk").touch()
                Path(fence, "chunk").rename(Path(folder, "c", "99"))
        return look(claims, own)

    source.dataset(2).to_zarr(path := tmp_path / "out.zarr")
    source.spoil(2, after=4)
    error = failure_of(source.dataset(3, start=2).to_zarr, path, append_dim="time")
    source.mend()
    monkeypatch.setattr(marks, "first_change", after_a_late_run)
    client.retry(error)
    assert (xr.open_zarr(path).x.values == np.concatenate([expected(2), expected(3)])).all()


def test_new_files_go_on_and_a_netcdf_file_is_refused(client, source, tmp_path):
    source.spoil(1)
    (folder := tmp_path / "text").mkdir()
    lines = db.from_sequence(range(3), 1).map(lambda n: str(source.load(n)[0]))
    text = client.submit(lines.to_textfiles(f"{folder}/*.txt", compute=False), keep_going=True)
    failure_of(text.result)
    single = client.submit(source.dataset(2).to_netcdf(tmp_path / "out.nc", compute=False))
    failure_of(single.result)
    source.mend()
    text.retry().result()
    assert [Path(x).read_text() for x in sorted(folder.iterdir())] == ["1.0", "2.0", "3.0"]
    with pytest.raises(CannotRetry, match="undone"):
        single.retry()


def fit(block):
    if block.max() >= 1_599_999:
        raise ValueError("no fit")
    return block


def block_at_fault(client, failed):
    with pytest.raises(ValueError, match="no fit") as caught:
        client.recreate_error_locally(failed)
    assert not isinstance(caught.value, TaskError)
    return list(traceback.walk_tb(caught.value.__traceback__))[-1][0].f_locals["block"]


@pytest.mark.parametrize("source_of", ["plain", "overlap", "rechunk", "persisted", "random"])
def test_the_failed_task_raises_here_with_its_inputs(client, source_of):
    whole = np.arange(1_600_000.0).reshape(1600, 1000)
    x, block = da.from_array(whole, (40, 1000)), whole[-40:]
    if source_of == "overlap":
        x = x.map_overlap(np.copy, depth={0: 1}, boundary="none")
    elif source_of == "rechunk":
        x, block = x.rechunk((1600, 25)), whole[:, -25:]
    elif source_of == "persisted":
        x = client.persist(x)
    elif source_of == "random":
        x = x + da.random.default_rng(1).random(x.shape, chunks=x.chunks) // 1
    failed = failure_of(x.map_blocks(fit, meta=x._meta).sum().compute)
    assert (block_at_fault(client, failed) == block).all()


def test_a_future_raises_here(client):
    block = client.submit(np.arange, 1_600_000)
    failed = client.submit(len, client.submit(fit, block))
    assert len(block_at_fault(client, failed)) == 1_600_000


def test_a_task_that_passes_here_does_not_write(client, source, tmp_path):
    source.spoil(0)
    x = da.zeros(3, chunks=3).map_blocks(lambda _: source.load(0)[:3], meta=np.empty(0))
    job = client.submit(x.to_zarr(path := tmp_path / "out.zarr", compute=False))
    failure_of(job.result)
    source.mend()
    try:
        client.recreate_error_locally(job)
    except GraphError as error:
        assert "write" in str(error)
    assert source.runs() == 1 and not zarr.open_array(path)[:].any()
    job.retry().result()
    assert zarr.open_array(path)[:].all()


def test_log_records_come_at_the_levels_that_are_set_here(client, caplog):
    def chatter(number):
        logging.getLogger("pipe.fit").debug("unwanted")
        logging.getLogger("pipe.fit").info("%d%% done", number)
        logging.getLogger("other").warning("unasked")

    caplog.set_level(logging.INFO, "pipe")
    client.forward_logging("pipe")
    client.forward_logging("pipe.fit")
    dask.delayed(chatter)(1).compute()
    client.submit(chatter, 2).result()
    client.forward_logging("pipe", "ERROR")
    client.unforward_logging("pipe.fit")
    client.submit(chatter, 3).result()
    seen = [(x.name, x.levelname, x.funcName, x.getMessage()) for x in caplog.records]
    assert seen == [("pipe.fit", "INFO", "chatter", f"{n}% done") for n in (1, 2)]


def compute_and_save(x, target):
    target[:] = x.compute()


def compute_and_return(x):
    value = x.compute()
    return value


@pytest.mark.parametrize(
    "call", ["zarr", "numpy", "dtype", "series", "own", "generator", "map", "extend", "script"]
)
def test_only_calls_that_are_known_to_be_complete_are_retried(client, source, tmp_path, call):
    source.spoil(1)
    x = source.array(3)
    stored = zarr.create_array(tmp_path / "out.zarr", shape=x.shape, chunks=(1, 1000), dtype="f8")
    error = failure_of(
        {
            "zarr": lambda: stored.__setitem__(slice(None), x),
            "numpy": lambda: np.empty(x.shape).__setitem__(slice(None), x),
            "dtype": lambda: np.asarray(x, dtype="int16"),
            "series": lambda: pd.Series(x[:, 0]),
            "own": lambda: compute_and_save(x, stored),
            "map": lambda: list(map(compute_and_return, x)),
            "extend": lambda: [].extend(map(client.compute, x)),
            "script": lambda: exec("x.compute()", {"__name__": "__main__", "x": x}),
            "generator": lambda: sum(part.compute() for part in x),
        }[call]
    )
    source.mend()
    with pytest.raises(CannotRetry, match="only one step"):
        client.retry(error)


@pytest.mark.parametrize("call", ["function", "thread", "cell"])
def test_callers_with_nothing_left_to_do_are_no_obstacle(client, source, call, monkeypatch):
    source.spoil(1)
    x = source.array(3)
    with ThreadPoolExecutor(1) as pool:
        error = failure_of(
            {
                "function": lambda: compute_and_return(x),
                "thread": lambda: pool.submit(x.compute).result(),
                "cell": lambda: [exec("y = x.compute()", {"__name__": "__main__", "x": x})],
            }[call]
        )
    source.mend()
    monkeypatch.setattr("sys.last_value", error if call == "cell" else None, raising=False)
    assert (client.retry(error) == expected(3)).all()


WRITERS = {
    "array": lambda source, path: source.array(3).to_zarr(path),
    "variable": lambda source, path: source.dataset(3).x.to_zarr(path),
    "tree": lambda source, path: xr.DataTree.from_dict({"a": source.dataset(3)}).to_zarr(path),
    "stack": lambda source, path: da.to_npy_stack(path, source.array(3)),
    "parquet": lambda source, path: frame_of(source, 3).to_parquet(path),
    "csv": lambda source, path: frame_of(source, 3).to_csv(f"{path}/*.csv"),
    "json": lambda source, path: frame_of(source, 3).to_json(f"{path}/*.json"),
    "text": lambda source, path: db.from_delayed(source.parts(3)).map(str).to_textfiles(path),
}


@pytest.mark.parametrize("writer", WRITERS)
def test_a_retried_writer_leaves_what_an_unbroken_one_does(client, source, tmp_path, writer):
    def sizes(folder):
        return {x.relative_to(folder): x.stat().st_size for x in folder.rglob("*") if x.is_file()}

    source.spoil(1)
    error = failure_of(WRITERS[writer], source, str(tmp_path / "retried"))
    source.mend()
    assert client.retry(error) is None
    WRITERS[writer](source, str(tmp_path / "unbroken"))
    assert sizes(tmp_path / "retried") == sizes(tmp_path / "unbroken") != {}


def test_two_readers_of_failed_data_each_get_their_own_answer(client, source):
    source.spoil(1)
    kept = client.persist(source.array(3), wait=False)
    errors = [failure_of(reader.compute) for reader in (kept.sum(), kept.max())]
    source.mend()
    assert all(isinstance(error, OSError) for error in errors)
    assert list(map(client.retry, errors)) == [6000, 3]


@pytest.mark.parametrize("kind", ["job", "future", "call"])
def test_a_retry_waits_for_a_write_that_was_submitted_since(client, tmp_path, kind):
    def held_up(block):
        while not (tmp_path / "go").exists():
            time.sleep(0.01)
        return block

    def total():
        (tmp_path / "mended").read_text()
        return zarr.open_array(path)[:].sum()

    def retry():
        value = client.retry(failed)
        return value if kind == "call" else failed.result()

    path = tmp_path / "out.zarr"
    if kind == "call":
        failed = failure_of(dask.delayed(total)().compute)
    else:
        failed = client.submit(total if kind == "future" else dask.delayed(total)())
        failure_of(failed.result)
    (tmp_path / "mended").touch()
    write = client.submit(
        da.ones(4).map_blocks(held_up, meta=np.empty(0)).to_zarr(path, compute=False)
    )
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(retry)
        concurrent.futures.wait([answer], timeout=1)  # for a wrong one to come
        (tmp_path / "go").touch()
        assert answer.result() == 4
    write.result()


def test_regions_of_one_array_are_retried_together(client, tmp_path):
    def load(block):
        (tmp_path / "mended").read_text()
        eventually((tmp_path / "go").exists, 120)
        return block

    target = zarr.create_array(tmp_path / "out" / "a.zarr", shape=(2,), chunks=(1,), dtype="f8")
    x = da.ones(1).map_blocks(load, meta=np.empty(0))
    writes = [x.to_zarr(target, region=(slice(n, n + 1),), compute=False) for n in range(2)]
    jobs = list(map(client.submit, writes))
    for job in jobs:
        failure_of(job.result)
    (tmp_path / "mended").touch()
    client.retry(jobs)
    (tmp_path / "go").touch()
    wait(jobs)
    assert target[:].tolist() == [1, 1]


@pytest.mark.parametrize("as_job", [False, True])
def test_a_retry_does_not_wait_for_an_unrelated_write(client, source, tmp_path, as_job):
    source.spoil(0)
    failed = client.submit(*[dask.delayed(source.load)(0)] if as_job else [source.load, 0])
    failure_of(failed.result)
    source.mend()
    write = da.ones(4).to_zarr(tmp_path / "nightly" / "model.zarr", compute=False)
    with dask.annotate(resources={"GPU": 1}):
        job = client.submit(write)
    failed.retry()
    assert failed.result(120)[0] == 1
    job.cancel()


@pytest.mark.parametrize("detach", [False, True])
def test_a_retry_is_refused_a_new_writes_path_that_it_works_out(client, tmp_path, detach):
    def total(backwards):
        (tmp_path / "mended").read_text()
        return zarr.open_array(backwards[::-1])[:].sum()

    def held_up(block):
        eventually((tmp_path / "go").exists, 120)
        return block

    path = str(tmp_path / "nightly" / "model.zarr")
    job = client.submit(dask.delayed(total)(path[::-1]), detach=detach)
    failure_of(job.result)
    (tmp_path / "mended").touch()
    client.submit(da.ones(4).map_blocks(held_up, meta=np.empty(0)).to_zarr(path, compute=False))
    with pytest.raises(TaskError, match="still writing"):
        job.retry().result()
    (tmp_path / "go").touch()
    assert job.retry().result() == 4


@pytest.mark.parametrize("is_future", [False, True])
@pytest.mark.parametrize("way", ["link", "Path", "pattern"])
def test_a_retry_waits_for_a_write_that_it_names_indirectly(client, tmp_path, way, is_future):
    def total(where):
        (tmp_path / "mended").read_text()
        return sum(zarr.open_array(x)[:].sum() for x in glob.glob(str(where)))

    def held_up(block):
        eventually((tmp_path / "go").exists, 120)
        return block

    (link := tmp_path / "latest").symlink_to(path := tmp_path / "nightly" / "model.zarr")
    where = {"link": str(link), "Path": link, "pattern": f"{path.parent}/mod*.zarr"}[way]
    failed = client.submit(total, where) if is_future else client.submit(dask.delayed(total)(where))
    failure_of(failed.result)
    (tmp_path / "mended").touch()
    ones = da.ones(4).map_blocks(held_up, meta=np.empty(0))
    client.submit(ones.to_zarr(str(path), compute=False))
    threading.Timer(1.5, (tmp_path / "go").touch).start()
    failed.retry()
    assert failed.result() == 4


def test_a_retry_finds_a_linked_path_among_many_arguments(client, tmp_path):
    def total(_, where):
        (tmp_path / "mended").read_text()
        return zarr.open_array(where)[:].sum()

    def held_up(block):
        eventually((tmp_path / "go").exists, 120)
        return block

    (link := tmp_path / "latest").symlink_to(path := tmp_path / "nightly" / "model.zarr")
    failed = client.submit(total, [pickle.dumps(str(n), 5) for n in range(6000)], link)
    failure_of(failed.result)
    (tmp_path / "mended").touch()
    ones = da.ones(4).map_blocks(held_up, meta=np.empty(0))
    client.submit(ones.to_zarr(str(path), compute=False))
    threading.Timer(3, (tmp_path / "go").touch).start()
    failed.retry()
    assert failed.result() == 4


def test_a_retried_region_waits_for_another_that_it_reads_by_path(client, tmp_path):
    def first(block):
        (tmp_path / "mended").read_text()
        time.sleep(1)  # for the other to overtake
        return block

    def second(_):
        (tmp_path / "mended").read_text()
        return zarr.open_array(path)[:1]

    path = str(tmp_path / "out" / "a.zarr")
    target, jobs = zarr.create_array(path, shape=(2,), chunks=(1,), dtype="f8"), []
    for n, function in enumerate((first, second)):
        x = da.ones(1).map_blocks(function, meta=np.empty(0))
        jobs.append(client.submit(x.to_zarr(target, region=(slice(n, n + 1),), compute=False)))
        failure_of(jobs[-1].result)
    (tmp_path / "mended").touch()
    client.retry(jobs)
    assert jobs[0].done()
    wait(jobs)
    assert target[:].tolist() == [1, 1]


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize(("row", "value"), [(0, 0), (0, 7), (1, 7), (2, 7), (3, 0)])
def test_a_regions_retry_minds_only_its_own_chunks(client, source, tmp_path, version, row, value):
    layout = {"shape": (4, 1000), "chunks": (1, 1000), "zarr_format": version}
    target = zarr.create_array(tmp_path / "out" / "a.zarr", dtype="f8", **layout)
    target[0] = target[3] = 5
    source.spoil(1)
    job = client.submit(da.store(source.array(2), target, regions=(slice(0, 2),), compute=False))
    failure_of(job.result)
    source.mend()
    target[row] = value  # a zero deletes the chunk
    if row < 2:
        with pytest.raises(CannotRetry, match="written since"):
            job.retry()
    else:
        job.retry().result()
        assert (target[:2] == expected(2)).all() and (target[row] == value).all()
