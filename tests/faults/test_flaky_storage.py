"""Storage's passing errors are waited out, and its lasting ones are not."""

import contextlib
import http.server
import socket
import struct
import threading
from collections import Counter

import dask
import dask.array as da
import dask.dataframe as dd
import fsspec
import pandas as pd
import pytest
import zarr

from tests.support.s3 import Bucket, Front
from tidegraph import Client, LocalCluster, TaskError

PATIENCE = 60.0  # far less than storage is waited for


@pytest.fixture(scope="module")
def front():
    pytest.importorskip("moto")
    with contextlib.closing(Front()) as own:
        yield own


@pytest.fixture
def bucket(front):
    front.rule = lambda _: None
    return Bucket(front.options)


@pytest.fixture(scope="module")
def client():
    def try_once():
        import s3fs

        s3fs.S3FileSystem.retries = 1

    with LocalCluster(1) as cluster, Client(cluster, progress=False) as own:
        own.submit(try_once).result()
        yield own


def fail_at_first(front, answer, is_meant):
    """Each such request fails twice. Gives how often each was made."""
    made = Counter()

    def rule(request):
        if not is_meant(request):
            return None
        made[key := (request["REQUEST_METHOD"], request["PATH_INFO"])] += 1
        return made[key] <= 2 and answer

    front.answered.clear()
    front.rule = rule
    return made


def is_chunk(request):
    return "/c/" in request["PATH_INFO"] and request["REQUEST_METHOD"] != "HEAD"


@pytest.mark.parametrize("answer", [(503, "SlowDown"), (500, "InternalError"), (403, "SlowDown")])
def test_zarr_outlasts_errors_and_keeps_its_conditions(front, bucket, client, capsys, answer):
    z = zarr.create_array(f"{bucket.url}/z", shape=(4,), dtype="i4", **bucket.options)
    made = fail_at_first(front, answer, is_chunk)
    da.store(da.full(4, 7), z, lock=False)
    assert da.from_zarr(z).sum().compute() == 28
    assert sorted(made.values()) == [3, 3]
    assert [x["condition"] for x in front.answered if x["changes"] and is_chunk(x)] == ["*"]
    why = f"300 s for storage that is busy or away ({answer[0]} {answer[1]})"
    assert why in capsys.readouterr().err


@pytest.mark.parametrize(("code", "exists"), [("SlowDown", True), ("AccessDenied", False)])
def test_a_refusal_to_describe_an_object_drops_no_condition(front, bucket, client, code, exists):
    z = zarr.create_array(f"{bucket.url}/z", shape=(4,), dtype="i4", **bucket.options)
    z[:] = exists
    fail_at_first(front, (403, code), lambda x: "/c/" in x["PATH_INFO"] and not x["changes"])
    da.store(da.full(4, 7), z, lock=False)
    front.rule = lambda _: None
    (condition,) = (x["condition"] for x in front.answered if x["changes"] and is_chunk(x))
    assert condition and z[:].tolist() == [7] * 4


def test_tables_outlast_errors(front, bucket, client):
    frame = pd.DataFrame({"a": range(5)})
    fail_at_first(front, (502, "BadGateway"), lambda request: request["changes"])
    dd.from_pandas(frame, 1).to_csv(f"{bucket.url}/*.csv", index=False, **bucket.options)
    fail_at_first(front, (504, "Timeout"), lambda request: request["REQUEST_METHOD"] == "GET")
    read = client.submit(pd.read_csv, f"{bucket.url}/0.csv", **bucket.options)
    assert read.result(PATIENCE).equals(frame)


@pytest.mark.parametrize("answer", [(404, "NoSuchKey"), (403, "InvalidAccessKeyId")])
def test_a_lasting_error_is_raised_at_once(front, bucket, client, answer):
    front.rule = lambda _: answer
    with pytest.raises((FileNotFoundError, PermissionError)):
        client.submit(bucket.files().cat_file, f"{bucket.name}/a").result(PATIENCE)


def test_a_plain_write_is_repeated_only_if_it_was_turned_away(front, bucket, client):
    write = bucket.files().pipe_file
    fail_at_first(front, (503, "SlowDown"), lambda request: request["changes"])
    client.submit(write, f"{bucket.name}/a", b"1").result(PATIENCE)
    made = fail_at_first(front, (504, "Timeout"), lambda request: request["changes"])
    with pytest.raises(TaskError):
        client.submit(write, f"{bucket.name}/a", b"2").result(PATIENCE)
    assert made.total() == 1 and bucket.contents() == {"a": b"1"}


def test_the_wait_ends(front, bucket, client):
    front.rule = lambda _: (500, "InternalError")
    with dask.config.set({"tidegraph.storage-wait": "500ms"}):
        read = client.submit(bucket.files().cat_file, f"{bucket.name}/a")
    with pytest.raises(TaskError, match=r"storage has failed for 0\.5 s"):
        read.result(PATIENCE)


class Resetting(http.server.BaseHTTPRequestHandler):
    left = 0

    def do_HEAD(self):
        self.send_response(200)
        self.send_header("Content-Length", "4")
        self.end_headers()

    def do_GET(self):
        if Resetting.left:
            Resetting.left -= 1
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.connection.close()
        else:
            self.do_HEAD()
            self.wfile.write(b"data")


def test_resets_are_waited_out_but_not_a_server_that_never_answered(client):
    def read(url):
        with fsspec.open(url) as file:
            return file.read(3)

    Resetting.left = 3
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Resetting) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}/a"
        assert client.submit(read, url).result(PATIENCE) == b"dat" and not Resetting.left
        server.shutdown()
    with socket.socket() as deaf, pytest.raises(FileNotFoundError):
        deaf.bind(("127.0.0.1", 0))
        client.submit(read, f"http://127.0.0.1:{deaf.getsockname()[1]}/a").result(PATIENCE)


class Throttling(Resetting):
    def do_GET(self):
        if Resetting.left:
            Resetting.left -= 1
            self.send_error(503)
        else:
            super().do_GET()


@pytest.mark.parametrize("way", ["whole", "stream", "cached", "exists"])
def test_every_way_of_reading_the_web_waits_out_throttling(client, tmp_path, way):
    def read(url):
        if way == "exists":
            return fsspec.filesystem("http").exists(url) and b"data"
        if way == "cached":
            url, options = f"simplecache::{url}", {"simplecache": {"cache_storage": str(tmp_path)}}
        else:
            options = {"block_size": int(way == "whole")}
        with fsspec.open(url, **options) as file:
            return file.read()

    Resetting.left = 2
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Throttling) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}/a"
        assert client.submit(read, url).result(PATIENCE) == b"data" and not Resetting.left
        server.shutdown()


@pytest.mark.parametrize("heard_by", ["client", "task"])
def test_a_server_is_known_by_its_endpoint_whoever_has_heard_from_it(client, heard_by):
    def look(**more):
        return fsspec.filesystem("s3", **options, **more).exists("absent/a")

    with contextlib.closing(front := Front()):
        options = front.options
        look() if heard_by == "client" else client.submit(look).result(PATIENCE)
    front._server.server_close()
    briefly = dask.config.set({"tidegraph.storage-wait": "500ms"})
    with briefly, pytest.raises(TaskError, match=r"storage has failed for 0\.5 s"):
        dask.delayed(look)(default_block_size=2**23).compute()
