"""A cancelled run sends no half upload, and what is half written in a bucket is never a result."""

import multiprocessing
import subprocess
import sys
import time
import zipfile
from concurrent.futures import ProcessPoolExecutor

import dask
import dask.array as da
import pytest
import zarr

from tests.bugs.marks import expect, open_bug
from tests.faults.half_writers import for_ever
from tests.faults.rig import PATIENCE
from tests.faults.test_left_files import fails, remote_array, remote_text
from tests.support.s3 import Bucket, s3_server
from tests.support.waiting import eventually
from tidegraph import Client, TaskError

pytestmark = pytest.mark.slow

EXPORT = """
import fsspec, os, time, pyarrow as pa, pyarrow.fs, pyarrow.parquet as pq
url, options, folder = {given!r}
def arrow():
    endpoint = options.get("endpoint_url") or options["client_kwargs"]["endpoint_url"]
    keys = dict(access_key=options["key"], secret_key=options["secret"], region="us-east-1")
    return pa.fs.S3FileSystem(endpoint_override=endpoint, **keys)
try:
    with {opening}:
        os.mkdir(folder + "/midway")
        time.sleep({seconds})
        os.mkdir(folder + "/filled")
finally:
    os.mkdir(folder + "/ended")
"""
OPENINGS = {
    "fsspec": "fsspec.open(url, 'wb', **options) as file",
    "open_files": "fsspec.open_files(['simplecache::' + url], 'wb', s3=options) as files",
    "arrow": "pq.ParquetWriter(url[5:], pa.schema([]), filesystem=arrow()) as writer",
    "local": "pq.ParquetWriter(folder + '/own', pa.schema([])) as writer",
}


@pytest.fixture(scope="module")
def server():
    with s3_server() as options:
        yield options


def cancel_midway(client, folder, task, force=True):
    job = client.submit({"a": (task,)}, ["a"])
    eventually((folder / "midway").exists, PATIENCE)
    job.cancel(force)


@pytest.mark.parametrize("force", [False, True])
@pytest.mark.parametrize("way", OPENINGS)
@pytest.mark.parametrize("is_program", [False, True])
def test_an_upload_is_finished_or_never_sent(client, tmp_path, server, way, is_program, force):
    def export():
        subprocess.run([sys.executable, "-c", code]) if is_program else exec(code, {})

    (bucket := Bucket(server)).files().pipe(url := f"{bucket.url}/day", b"old")
    given = url, server, str(tmp_path)
    code = EXPORT.format(given=given, opening=OPENINGS[way], seconds=600 if force else 2)
    cancel_midway(client, tmp_path, export, force)
    assert (tmp_path / "filled").exists() == (tmp_path / "ended").exists() != force
    assert ((held := bucket.contents()["day"]) == b"old") == (force or way == "local")
    assert client.submit(read, url, server).result(PATIENCE) == held


@pytest.mark.parametrize("force", [False, True])
def test_so_is_one_that_connects_only_as_it_closes(client, tmp_path, force):
    code = f"""if True:
        import fsspec, os, time
        class Upload(fsspec.spec.AbstractBufferedFile):
            def _upload_chunk(self, final):
                os.mkdir(b"{tmp_path}/sent " + self.buffer.getvalue())
        with Upload(fsspec.AbstractFileSystem(), "day", "wb") as file:
            file.write(b"half")
            os.mkdir("{tmp_path}/midway")
            time.sleep({600 if force else 2})
            file.write(b" and the rest")
    """
    cancel_midway(client, tmp_path, lambda: subprocess.run([sys.executable, "-c", code]), force)
    sent = [path.name for path in tmp_path.glob("sent*")]
    assert sent == ([] if force else ["sent half and the rest"])


def read(url, options):
    with __import__("fsspec").open(url, **options) as file:
        return file.read()


def total(url, options):
    return zarr.open_array(url, mode="r", storage_options=options)[:].sum()


@pytest.mark.parametrize(
    "mending", ["afresh", "filled", "by a task", "to_zarr", "store", "vouched for"]
)
def test_a_half_array_is_refused_until_it_is_mended(cluster, client, tmp_path, server, mending):
    def midway():
        (tmp_path / "midway").mkdir()
        for_ever()

    url = f"{(bucket := Bucket(server)).url}/day"
    cancel_midway(client, tmp_path, lambda: remote_array(url, server, midway))
    array = zarr.open_array(url, storage_options=server)
    with Client(cluster, user="another") as other:
        for reader in () if mending in ("to_zarr", "store") else (other, client, other):
            with pytest.raises(TaskError, match="day may be half written"):
                reader.submit(total, url, server, retries=1).result(PATIENCE)
            array.attrs["looked at"] = True
    if mending == "afresh":
        time.sleep(1)  # S3's dates are in whole seconds
        remote_array(url, server, bool)
    elif mending == "filled":
        array[1] = 1
    elif mending == "to_zarr":
        time.sleep(1)
        with dask.config.set(scheduler=client):
            da.ones(2, chunks=1).to_zarr(url, storage_options=server, overwrite=True)
    elif mending == "store":
        client.compute(da.store(da.ones(2, chunks=1), array, lock=False, compute=False))
    elif mending == "vouched for":
        array[:] = [2, 0]
        bucket.files().touch(f"{bucket.url}/.day.whole")
    else:
        client.submit(remote_array, url, server, bool).result(PATIENCE)
    assert client.submit(total, url, server).result(PATIENCE) == 2


def test_so_is_one_with_half_a_shard(client, tmp_path, server):
    def write():
        named = {"shape": 5, "chunks": (1,), "shards": (3,), "dtype": "f8"}
        zarr.create_array(url, storage_options=server, **named)[0] = 1
        (tmp_path / "midway").mkdir()
        for_ever()

    url = f"{Bucket(server).url}/day"
    cancel_midway(client, tmp_path, write)
    fails(client, "day", total, url, server)
    (array := zarr.open_array(url, storage_options=server))[3:] = 1
    fails(client, "day", total, url, server)
    array[1:3] = 1
    assert client.submit(total, url, server).result(PATIENCE) == 5


def test_so_is_an_object_that_an_exception_closed(client, tmp_path, server):
    def export():
        try:
            remote_text(url, server, lambda: 1 / 0)
        except ZeroDivisionError:
            (tmp_path / "midway").mkdir()
            for_ever()

    url = f"{(bucket := Bucket(server)).url}/day"
    cancel_midway(client, tmp_path, export)
    for _ in range(2):
        fails(client, "day", read, url, server)
    bucket.files().pipe(url, b"whole")
    assert client.submit(read, url, server).result(PATIENCE) == b"whole"


@open_bug("N127: no task saw it half written, so none can tell that it has been mended")
def test_what_a_script_writes_again_at_once_is_read(client, tmp_path, server):
    def midway():
        (tmp_path / "midway").mkdir()
        for_ever()

    url = f"{Bucket(server).url}/day"
    cancel_midway(client, tmp_path, lambda: remote_array(url, server, midway))
    remote_array(url, server, bool)
    expect(not client.submit(total, url, server).exception(PATIENCE), "it was refused")


@open_bug("N130: a chunk of fill values is not stored, so looks unwritten")
def test_and_so_is_what_it_fills_in_place(client, tmp_path, server):
    def midway():
        (tmp_path / "midway").mkdir()
        for_ever()

    url = f"{Bucket(server).url}/day"
    cancel_midway(client, tmp_path, lambda: remote_array(url, server, midway))
    fails(client, "day", total, url, server)
    zarr.open_array(url, storage_options=server)[:] = [2, 0]
    expect(not client.submit(total, url, server).exception(PATIENCE), "it was refused")


def test_a_retry_does_not_skip_half_of_what_open_files_sent(client, server):
    def export():
        import fsspec

        if not fsspec.filesystem("s3", skip_instance_cache=True, **server).exists(url):
            with fsspec.open_files([f"simplecache::{url}"], "wb", s3=server) as [file]:
                file.write(b"half")
                raise OSError("a bad file")

    url = f"{Bucket(server).url}/day"
    assert "may be half written" in str(client.submit(export, retries=1).exception(PATIENCE))


@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_dropped_upload_is_half_written_until_its_run_returns(client, tmp_path, server, mode):
    def export():
        files = __import__("fsspec").filesystem("s3", **server)
        files.open(url, mode).write(b"half" if "b" in mode else "half")

    def read_many():
        with __import__("fsspec").open_files([f"simplecache::{url}"], s3=server) as [file]:
            return file.read()

    url = f"{Bucket(server).url}/day"
    cancel_midway(client, tmp_path, lambda: (export(), (tmp_path / "midway").mkdir(), for_ever()))
    fails(client, "day", read, url, server)
    fails(client, "day", read_many)
    client.submit(export).result(PATIENCE)
    assert client.submit(read, url, server).result(PATIENCE) == b"half"


@pytest.mark.parametrize("is_remote", [False, True])
def test_a_file_that_is_let_go_in_a_cycle_is_saved_as_serially(client, tmp_path, server, is_remote):
    class Log:
        def __init__(self):
            self.itself = self
            self.file = bucket.files().open(url, "wb") if is_remote else path.open("wb")

        def __del__(self):
            self.file.close()

    url, path = f"{(bucket := Bucket(server)).url}/day", tmp_path / "day"
    client.submit(lambda: Log().file.write(b"whole")).result(PATIENCE)
    assert (bucket.contents().get("day") if is_remote else path.read_bytes()) == b"whole"


ADD = """
import contextlib, fsspec, os, time, zipfile
with zipfile.ZipFile("{folder}/a.zip", "a") as archive:
    archive.writestr(f"new {{len(archive.namelist())}}", bytes(100_000))
    try:
        with {upload} as file:
            os.makedirs("{folder}/midway", exist_ok=True)
            time.sleep(2)
            file and file.write(b"whole")
    finally:
        time.sleep(0.5)
"""


def run_code(code):
    exec(code, {})


@pytest.mark.parametrize("uploads", [False, True])
@pytest.mark.parametrize("way", ["process", "pool", "futures", "program", "shell"])
def test_a_child_finishes_its_archive_and_its_upload(client, tmp_path, server, way, uploads):
    def add():
        forks = multiprocessing.get_context("fork")
        if way == "process":
            (child := forks.Process(target=run_code, args=[code])).start()
            child.join()
        elif way in ("pool", "futures"):
            with forks.Pool(1) if way == "pool" else ProcessPoolExecutor(1, forks) as pool:
                list(pool.map(run_code, [code] * (1 if way == "pool" else 2)))
        else:
            shell = ["bash", "-c", '"$@"; "$@"', "-"] * (way == "shell")
            subprocess.run([*shell, sys.executable, "-c", code])

    (bucket := Bucket(server)).files().pipe(url := f"{bucket.url}/day", b"old")
    with zipfile.ZipFile(tmp_path / "a.zip", "w") as archive:
        archive.writestr("old", b"")
    upload = f"fsspec.open({url!r}, 'wb', **{server})" if uploads else "contextlib.nullcontext()"
    code = ADD.format(folder=tmp_path, upload=upload)
    cancel_midway(client, tmp_path, add, force=False)
    assert bucket.contents() == {"day": b"whole" if uploads else b"old"}
    with zipfile.ZipFile(tmp_path / "a.zip") as archive:
        assert archive.namelist() == ["old", "new 1", *["new 2"] * (way in ("futures", "shell"))]


@pytest.mark.parametrize("child", ["deaf", "with a handler"])
def test_a_fork_spoils_neither_its_parents_archive_nor_an_object(client, tmp_path, server, child):
    def add():
        forks = multiprocessing.get_context("fork")
        with zipfile.ZipFile(path, "a") as archive:
            archive.writestr("new", bytes(100_000))
            (process := forks.Process(target=run_code, args=[code])).start()
            process.join()

    (bucket := Bucket(server)).files().pipe(url := f"{bucket.url}/day", b"old")
    zipfile.ZipFile(path := tmp_path / "a.zip", "w").close()
    code = f"import os; os.mkdir('{tmp_path}/midway'); sum(range(10**8))"
    if child != "deaf":
        code = "import signal, sys; signal.signal(signal.SIGINT, lambda *_: sys.exit())"
        code += EXPORT.format(
            given=(url, server, str(tmp_path)), opening=OPENINGS["fsspec"], seconds=2
        )
    cancel_midway(client, tmp_path, add, force=False)
    assert zipfile.is_zipfile(path)
    assert bucket.contents() == {"day": b"old" if child == "deaf" else b""}
    assert (tmp_path / "filled").exists() == (child != "deaf")
