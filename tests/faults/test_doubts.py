"""Requests that arrive late, and writers that fall silent, where no fence can stop them."""

import contextlib
import os
import signal
import subprocess
import sys
import threading

import cloudpickle
import dask
import dask.array as da
import numpy as np
import pandas as pd
import psutil
import pytest
import xarray as xr
import zarr
from fsspec.asyn import sync

from tests.faults.rig import BRIEF, PATIENCE, is_served
from tests.faults.test_interrupted_calls import dataset, in_bucket
from tests.faults.test_remote_writers import around_changes
from tests.faults.test_turns import elsewhere
from tests.faults.test_two_writers import SIZE, filled, frame, paused, wake
from tests.support.s3 import Bucket, Front
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster, TargetInDoubt
from tidegraph.integrations.writers.remote import uploads
from tidegraph.integrations.writers.remote.conditions import Sender
from tidegraph.integrations.writers.remote.s3_objects import S3Object
from tidegraph.protocol.turns import Caution, Writer
from tidegraph.protocol.wire import AskRelease
from tidegraph.runtime.executor.files.recording import unrecorded

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore:Consolidated")]
cloudpickle.register_pickle_by_value(sys.modules[__name__])

CALM, WARY = Caution(), Caution(True)
SILENT = Caution(True, (Writer("worker-1", "a", "a:1", 1),))


def silent_writers(rig):
    return [x.name for x in rig.client._connection.ask(AskRelease, []).result.caution.silent]


@pytest.fixture(scope="module")
def front():
    pytest.importorskip("moto")
    with contextlib.closing(Front()) as own:
        yield own


@pytest.fixture
def bucket(front):
    front.rule = lambda _: None
    made = Bucket(front.options)
    front.answered.clear()
    return made


def put(bucket, data, caution=CALM):
    files, sender = bucket.files(), Sender(caution, lambda _: None)
    files.retries = 1
    sync(files.loop, S3Object(files, f"{bucket.name}/a").change, data, sender)


def conditions(front):
    return [request["condition"] for request in front.answered if request["changes"]]


@contextlib.contextmanager
def delaying(front, is_meant):
    """The first such change arrives as the block ends. Gives what waits for it to be sent."""
    held, over = [], threading.Event()

    def rule(request):
        if request["changes"] and is_meant(request) and not held:
            request["is_late"] = True
            held.append(request)
            over.wait()

    front.rule = rule
    try:
        yield lambda: eventually(lambda: held, PATIENCE)
    finally:
        over.set()
    eventually(lambda: any("is_late" in request for request in front.answered), PATIENCE)


@pytest.mark.parametrize("size", [0, 101 << 20])
def test_the_request_that_makes_an_object_of_any_size_has_a_condition(front, bucket, size):
    upload = uploads.Upload(bucket.files(), f"{bucket.name}/a")
    upload.file.write(data := np.random.default_rng(0).bytes(size))
    upload.commit()
    assert conditions(front) == ["*"] and bucket.contents() == {"a": data}


def test_throttling_delays_a_write_and_keeps_its_condition(front, bucket):
    answers = [(503, "SlowDown")] * 3
    front.rule = lambda request: request["condition"] and answers and answers.pop()
    put(bucket, b"1")
    assert conditions(front) == ["*"] and bucket.contents() == {"a": b"1"}


def test_another_failure_does_not_drop_the_condition(front, bucket):
    front.rule = lambda request: request["condition"] and (500, "InternalError")
    with dask.config.set({"tidegraph.storage-wait": 1}), pytest.raises(OSError, match="No"):
        put(bucket, b"1")
    assert not bucket.contents()


@pytest.mark.parametrize("answer", [(501, "NotImplemented"), (412, "PreconditionFailed"), None])
def test_a_server_without_conditions_is_written_unless_a_writer_is_silent(front, bucket, answer):
    front.rule = lambda request: request.pop("HTTP_IF_MATCH", None) and answer
    for data in (b"1", b"2"):
        put(bucket, data)
    with pytest.raises(TargetInDoubt):
        put(bucket, b"3", SILENT)
    assert bucket.contents() == {"a": b"2"}


@pytest.mark.parametrize("size", [10, 7 << 20])
@pytest.mark.parametrize("first", [CALM, WARY])
def test_a_wary_writer_stops_a_late_request_by_writing_just_what_was_there(
    front, bucket, size, first
):
    def check(_):
        if is_over.is_set():
            raise RuntimeError("its lease has ended")

    def late():
        sender = Sender(CALM, check)
        with contextlib.suppress(RuntimeError):
            sync(files.loop, S3Object(files, f"{bucket.name}/a").change, b"late", sender)

    files, is_over = bucket.files(), threading.Event()
    put(bucket, data := bytes(size), first)
    with delaying(front, lambda request: request["CONTENT_LENGTH"] == "4") as await_request:
        (thread := threading.Thread(target=late)).start()
        await_request()
        is_over.set()
        put(bucket, data, WARY)
    thread.join()
    assert bucket.contents() == {"a": data}


@pytest.mark.parametrize("is_lazy", [True, False])
def test_a_cancelled_graphs_request_cannot_make_a_chunk_that_is_now_fill(front, bucket, is_lazy):
    def save(values, **more):
        return xr.Dataset({"v": ("t", values)}).to_zarr(url, mode="w", **bucket.options, **more)

    url = f"{bucket.url}/z"
    with LocalCluster(1, lease=BRIEF) as cluster, Client(cluster) as client:
        with delaying(front, lambda request: "/c/" in request["PATH_INFO"]) as await_request:
            job = client.submit(save(da.ones(4), compute=False))
            await_request()
            job.cancel(force=True)
            save((da if is_lazy else np).full(4, np.nan))
        assert np.isnan(zarr.open_array(f"{url}/v", mode="r", **bucket.options)[:]).all()


def stop_once(marker):
    def stop():
        if not marker.exists():
            with unrecorded():
                marker.write_text(str(os.getpid()))
            signal.raise_signal(signal.SIGSTOP)

    return stop


def at_a_chunk(action):
    def hook(event, given):
        if event == "open" and "/c/" in str(given[0]) and "w" in str(given[1]):
            action()

    return lambda: sys.addaudithook(hook)


def test_an_overwrite_on_s3_is_refused_only_if_it_leaves_a_silent_writers_file_absent(rig, bucket):
    def save(rows, **more):
        rows.to_parquet(f"{bucket.url}/t", overwrite=True, **bucket.options, **more)

    rig.start(2, BRIEF)
    stop = stop_once(marker := rig.folder / "marker")
    rows = frame(1, lambda: around_changes(before=stop))
    job = rig.client.submit(rows.to_parquet(f"{bucket.url}/t", compute=False, **bucket.options))
    executor = paused(marker)
    job.result(PATIENCE)
    before = bucket.contents()
    with pytest.raises(TargetInDoubt):
        save(frame(2), name_function="{}.parquet".format)
    assert bucket.contents() == before
    save(frame(2))
    wake(executor)
    assert pd.read_parquet(f"{bucket.name}/t", filesystem=bucket.files()).n.tolist() == [2] * SIZE


@pytest.mark.parametrize("ending", ["killed", "killed after a restart", "released"])
def test_a_silent_worker_locks_what_it_was_writing_and_no_more(rig, ending):
    def append(values, **more):
        data = xr.Dataset({"n": ("t", values)})
        return data.to_zarr(in_bucket(out), append_dim="t", consolidated=False, **more)

    def release(*names):
        command = [sys.executable, "-m", "tidegraph", "release", *names]
        command.append(f"--cluster-file={rig.cluster_file}")
        return subprocess.run(command, capture_output=True, text=True)

    rig.start(2, BRIEF)
    (out := rig.folder / "out" / "a").mkdir(parents=True)
    xr.Dataset({"n": ("t", np.full(SIZE, 5))}).to_zarr(in_bucket(out), consolidated=False)
    stop = at_a_chunk(stop_once(marker := rig.folder / "marker"))
    job = rig.client.submit(append(filled(1, stop), compute=False))
    executor = paused(marker)
    job.result(PATIENCE)
    append(filled(2))
    if ending != "killed":
        rig.restart()
        eventually(lambda: is_served(rig.client), PATIENCE)
    with pytest.raises(TargetInDoubt):
        dataset(3).to_zarr(in_bucket(out), mode="w")
    assert zarr.open_array(out / "n")[::SIZE].tolist() == [5, 1, 2]
    if ending == "released":
        assert "none of your writes" in release("worker-9").stderr
        assert release(release().stdout.split()[0]).returncode == 0
    else:
        executor.parent().kill()
        eventually(lambda: not silent_writers(rig), PATIENCE)
    dataset(3).to_zarr(in_bucket(out), mode="w")
    assert zarr.open_array(out / "n")[:].tolist() == [3] * 4


@pytest.mark.parametrize("victim", ["worker", "client", "client that waits for its graph"])
def test_one_that_is_dead_or_has_no_request_under_way_locks_nothing(rig, victim):
    def linger():
        if not marker.exists():
            with unrecorded():
                marker.write_text(str(os.getpid()))
            eventually(marker.with_suffix(".over").exists, PATIENCE)

    def first(_):
        before = at_a_chunk(linger)
        if victim == "client":
            before()
        data = xr.Dataset({"n": ("t", filled(1, before))}, {"t": np.arange(SIZE)})
        data.to_zarr(in_bucket(out), mode="w")

    rig.start(2, BRIEF)
    (out := rig.folder / "out" / "a").mkdir(parents=True)
    marker = rig.folder / "marker"
    script = elsewhere(rig, first)
    pid = int(eventually(lambda: marker.exists() and marker.read_text(), PATIENCE))
    if victim == "worker":
        psutil.Process(pid).parent().kill()
    else:
        script.signal(signal.SIGKILL if victim == "client" else signal.SIGSTOP)
    marker.with_suffix(".over").touch()
    dataset(3).to_zarr(in_bucket(out), mode="w")
    assert zarr.open_array(out / "n")[:].tolist() == [3] * 4
    script.kill()


@pytest.mark.parametrize("data", [b"new", None])
def test_two_silent_writers_are_not_outwitted(bucket, data):
    """One may be rewriting an object plainly, and so restore the ETag that the other names."""
    put(bucket, b"old", WARY)
    both = Caution(True, (*SILENT.silent, Writer("worker-2", "a", "a:2", 2)))
    with pytest.raises(TargetInDoubt, match="release worker-1 worker-2"):
        put(bucket, data, both)
    assert bucket.files().cat(f"{bucket.name}/a") == b"old"
