"""Requests to GCS and Azure that arrive late, and workers that fall silent while they write."""

import contextlib
import threading

import numpy as np
import pytest
import xarray as xr
from fsspec.asyn import sync

from tests.faults.rig import BRIEF, PATIENCE
from tests.faults.test_doubts import CALM, SILENT, silent_writers
from tests.support.clouds import Cloud
from tests.support.waiting import eventually
from tidegraph import TargetInDoubt
from tidegraph.integrations.writers.remote import uploads, versioned_objects
from tidegraph.integrations.writers.remote.conditions import Sender

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore:Consolidated")]


@pytest.fixture(scope="module", params=["gs", "abfs"])
def cloud(request, tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GCSFS_EXPERIMENTAL_ZB_HNS_SUPPORT", "false")  # which would dial Google
        with Cloud(request.param, tmp_path_factory.mktemp("cloud")) as own:
            yield own


def put(cloud, path, data, caution=CALM, check=lambda _: None):
    files = cloud.files()
    sync(files.loop, uploads.objects_on(files)(files, path).change, data, Sender(caution, check))


def stored(cloud, path):
    return cloud.files().cat_file(path) if cloud.files().exists(path) else None


@contextlib.contextmanager
def delaying(cloud, is_meant=lambda request: True):
    """The first such change arrives as the block ends, and must then be refused."""
    held, over = [], threading.Event()

    def before(request):
        if is_meant(request) and not held:
            held.append(request)
            over.wait()

    cloud.before = before
    try:
        yield lambda: eventually(lambda: held, PATIENCE)
    finally:
        over.set()
    [status] = eventually(lambda: [y for x, y in cloud.changes if x is held[0]], PATIENCE)
    assert status in (409, 412)


@pytest.mark.parametrize("late", [b"late", b"late, in several blocks", None])
@pytest.mark.parametrize("first", [None, b"same"])
def test_a_late_request_is_stopped_even_by_writing_what_was_there(cloud, monkeypatch, first, late):
    def check(_):
        if is_over.is_set():
            raise TimeoutError("its lease has ended")

    def send_late():
        with contextlib.suppress(TimeoutError):
            put(cloud, path, late, check=check)

    monkeypatch.setattr(versioned_objects, "_BLOCK", 5)
    path, is_over = f"{cloud.new_bucket()}/a/b", threading.Event()
    put(cloud, path, first)
    if first is late is None:
        assert not cloud.changes
        return
    with delaying(cloud) as await_request:
        (thread := threading.Thread(target=send_late)).start()
        await_request()
        is_over.set()
        put(cloud, path, b"same", SILENT._replace(silent=SILENT.silent * 2))
    thread.join()
    assert stored(cloud, path) == b"same"
    put(cloud, path, late)
    assert stored(cloud, path) == late


@pytest.mark.parametrize("size", [0, 65 << 20])
def test_a_file_of_any_size_is_written_whole(cloud, size):
    upload = uploads.Upload(cloud.files(), path := f"{cloud.new_bucket()}/a.csv")
    upload.file.write(data := np.random.default_rng(0).bytes(size))
    upload.commit()
    is_whole = stored(cloud, path) == data
    assert is_whole


@pytest.mark.parametrize("cloud", ["gs"], indirect=True)
def test_a_server_without_conditions_is_written_unless_a_writer_is_silent(cloud):
    bucket, cloud.has_conditions = cloud.new_bucket(), False
    for data in (b"1", b"2"):
        put(cloud, f"{bucket}/a", data)
    with pytest.raises(TargetInDoubt):
        put(cloud, f"{bucket}/a", b"3", SILENT)
    assert cloud.files().cat(bucket, recursive=True, on_error="omit") == {f"{bucket}/a": b"2"}


def test_a_store_is_rewritten_while_a_vanished_workers_request_is_on_its_way(rig, cloud):
    def save(value, **how):
        data = xr.Dataset({"v": ("t", np.full(4, value))}).chunk(t=2)
        return data.to_zarr(url, storage_options=cloud.options, **how)

    def is_chunk(request):
        return b"/c/" in request.path.encode() + request.body

    url = f"{cloud.scheme}://{cloud.new_bucket()}/z"
    rig.start(1, BRIEF)
    with delaying(cloud, is_chunk) as await_request:
        job = rig.client.submit(save(1.0, compute=False))
        await_request()
        rig.workers[0].freeze()
        rig.add_worker()
        job.result(PATIENCE)
        assert silent_writers(rig)
        save(np.nan, mode="w")
    rig.workers[0].thaw()
    eventually(lambda: not silent_writers(rig), PATIENCE)
    assert np.isnan(xr.open_zarr(url, storage_options=cloud.options).v.values).all()
