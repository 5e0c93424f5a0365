"""A Zarr array is the client's own array, wherever it lives, or using it is an error."""

import contextlib
import functools
import http.server
import operator
import os
import shutil
import sys
import threading
import uuid
import warnings

import dask
import dask.array as da
import h5py
import icechunk
import icechunk.dask
import icechunk.xarray
import numpy as np
import pytest
import xarray as xr
import zarr
from zarr.experimental.cache_store import CacheStore
from zarr.storage import FsspecStore, LocalStore, MemoryStore, WrapperStore

from tidegraph.client import environment
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.integrations.writers.zarr.zarr_identity import address

VALUES = np.arange(1.0, 13.0)
UNSEEN = "cannot see the Zarr array"


def opened(path):
    is_url = path.startswith("file://")
    return FsspecStore.from_url(path, storage_options={"auto_mkdir": True}) if is_url else path


def test_tasks_run_in_the_clients_folder_off_loopback_too():
    assert environment.describe("10.0.0.1:8786", b"").cwd == os.getcwd()


def test_relative_paths_fail_on_a_worker_that_cannot_see_the_clients_folder(
    client, tmp_path, monkeypatch
):
    theirs = client.submit(os.listdir, ".").result()
    monkeypatch.setattr(os, "getcwd", lambda: str(tmp_path / "on-a-laptop"))
    assert not set(theirs) & set(client.submit(os.listdir, ".").result())
    with pytest.raises(FileNotFoundError, match="on-a-laptop"):
        client.submit(os.mkdir, "made-by-a-task").result()


@pytest.mark.parametrize("layout", [{}, {"zarr_format": 2}, {"shards": (6,)}])
@pytest.mark.parametrize("name", [None, "a", "0"])
@pytest.mark.parametrize("scheme", ["", "file://"])
def test_an_array_that_a_worker_cannot_see_is_an_error(client, tmp_path, scheme, name, layout):
    store = opened(f"{scheme}{tmp_path}/mount")
    array = zarr.create_array(store, name=name, shape=12, chunks=(3,), dtype="f8", **layout)
    array[:3] = 1
    assert da.from_zarr(array).sum().compute() == 3  # chunks that were never written are no error
    shutil.rmtree(tmp_path / "mount" / (name or ""))
    with pytest.raises(OSError, match=UNSEEN):
        da.from_zarr(array).sum().compute()
    with pytest.raises(OSError, match=UNSEEN):
        client.submit(operator.setitem, array, ..., 1).result()
    assert not (tmp_path / "mount" / (name or "")).exists()


def test_a_store_in_memory_is_read_back(client):
    url = f"memory://{uuid.uuid4().hex}"
    xr.Dataset({"a": ("t", da.from_array(VALUES, 4))}).to_zarr(url, consolidated=False)
    np.testing.assert_array_equal(xr.open_zarr(url, consolidated=False).a, VALUES)
    array = zarr.open_array(url, path="a")
    da.store(da.from_zarr(array) + 1, array)
    np.testing.assert_array_equal(da.from_zarr(array).compute(), VALUES + 1)
    assert client.submit(operator.getitem, client.scatter(array), 0).result() == 2


def test_a_store_in_memory_is_filled_through_an_object_that_holds_it(client):
    class Holder:
        array = None

        def __setitem__(self, index, values):
            self.array[index] = values

    (holder := Holder()).array = zarr.zeros(12, chunks=4)
    da.store(da.from_array(VALUES, 4), holder, lock=False)
    np.testing.assert_array_equal(holder.array[:], VALUES)


def test_a_cache_is_not_stale_after_a_write_through_it(client, tmp_path):
    store = CacheStore(LocalStore(tmp_path), cache_store=MemoryStore())
    array = zarr.create_array(store, data=-VALUES, chunks=(4,))
    da.store(da.from_array(VALUES, 3), array, lock=False)
    np.testing.assert_array_equal(array[:], VALUES)
    np.testing.assert_array_equal(da.from_zarr(array).compute(), VALUES)
    assert sorted(os.listdir(tmp_path)) == ["c", "zarr.json"]


@pytest.mark.parametrize("start", ["", "file://", "relative"])
def test_a_path_is_followed_through_a_link(client, tmp_path, monkeypatch, start):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "far" / "inputs").mkdir(parents=True)
    (tmp_path / "link").symlink_to("far/inputs")
    other = zarr.create_array(tmp_path / "a", data=-VALUES, chunks=(4,))
    path = "link/../a" if start == "relative" else f"{start}{tmp_path}/link/../a"
    target = zarr.create_array(opened(path), shape=12, chunks=4, dtype="f8")
    da.store(da.from_array(VALUES, 3), target)
    np.testing.assert_array_equal(target[:], VALUES)
    np.testing.assert_array_equal(other[:], -VALUES)


def test_an_open_hdf5_file_is_not_taken_for_another_of_its_name(client, tmp_path, monkeypatch):
    with contextlib.ExitStack() as files:
        arrays = []
        for number in range(2):
            (folder := tmp_path / str(number)).mkdir()
            monkeypatch.chdir(folder)
            with h5py.File("a.h5", "w") as file:
                file["x"] = VALUES * number
            arrays.append(da.from_array(files.enter_context(h5py.File("a.h5"))["x"], 4))
        np.testing.assert_array_equal((arrays[1] - arrays[0]).compute(), VALUES)
        os.replace(tmp_path / "1/a.h5", tmp_path / "0/a.h5")
        np.testing.assert_array_equal(arrays[1].compute(), VALUES)
        assert not arrays[0].compute().any()


def by_store_dask(session, source):
    target = zarr.open_array(session.fork().store, path="a")
    session.merge(icechunk.dask.store_dask(sources=[source], targets=[target]))


def by_store_dask_in_place(session, source):
    fork = session.fork()
    icechunk.dask.store_dask(sources=[source], targets=[zarr.open_array(fork.store, path="a")])
    session.merge(fork)


def by_store_dask_over_changes(session, source):
    (target := zarr.open_array(session.fork().store, path="a"))[:] = -1
    session.merge(icechunk.dask.store_dask(sources=[source], targets=[target]))


def by_plain_store(session, source):
    fork = session.fork()
    da.store(source, zarr.open_array(fork.store, path="a"))
    session.merge(fork)


def by_xarray(session, source):
    data = xr.Dataset({"a": ("t", source)})
    icechunk.xarray.to_icechunk(data, session, region={"t": slice(12)}, safe_chunks=False)


def by_xarray_with_no_fork(session, source):
    options = {"mode": "r+", "safe_chunks": False, "consolidated": False}
    xr.Dataset({"a": ("t", source)}).to_zarr(session.store, **options)


@pytest.mark.parametrize("chunks", [4, 3, ((4, 3, 5),)])
@pytest.mark.parametrize(
    "write",
    [
        by_store_dask,
        by_store_dask_in_place,
        by_store_dask_over_changes,
        by_plain_store,
        by_xarray,
        by_xarray_with_no_fork,
    ],
)
def test_an_icechunk_commit_has_every_chunk(client, tmp_path, write, chunks):
    icechunk.set_logs_filter("error")
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path)))
    session = repository.writable_session("main")
    zarr.create_array(session.store, name="a", shape=12, chunks=4, dtype="f8", dimension_names="t")
    session.commit("the array")
    session = repository.writable_session("main")
    write(session, da.from_array(VALUES, chunks))
    session.commit("its values")
    stored = zarr.open_array(repository.readonly_session("main").store, path="a", mode="r")
    np.testing.assert_array_equal(da.from_zarr(stored).compute(), VALUES)


class Disguise(WrapperStore):
    pass


def remote(url, path="", read_only=False, wrap=lambda store: store, size=12):
    """A handle that is never used, so there need be no server."""
    metadata = zarr.zeros(size, chunks=4).metadata
    with warnings.catch_warnings(action="ignore"):
        store = FsspecStore.from_url(url, read_only=read_only)
    return zarr.Array(zarr.AsyncArray(metadata, zarr.storage.StorePath(wrap(store), path)))


def is_repeatable(source, target):
    stored = da.store(source + 1, target, compute=False)
    expression = dask.base.collections_to_expr([stored])
    return not compile_graph(expression, stored.__dask_keys__()).at_most_once


@pytest.mark.parametrize(
    ("source", "is_the_target"),
    [
        (("s3://bucket/d.zarr/a", "", True), True),
        (("s3a://bucket/d.zarr/", "a"), True),
        (("s3://bucket", "d.zarr/a"), True),
        (("simplecache::s3://bucket/d.zarr/a",), True),
        (("https://bucket.example.com/d.zarr/a",), True),
        (("s3://bucket/d.zarr", "", False, Disguise), True),
        (("s3://bucket/d.zarr/b",), False),
        (("s3://other/d.zarr/a",), False),
        (("https://example.com/e.zarr/a",), False),
    ],
)
def test_an_update_in_place_is_noticed_by_any_address(source, is_the_target):
    loaded = da.from_zarr(remote(*source))
    assert is_repeatable(loaded, remote("s3://bucket/d.zarr/a")) != is_the_target


def test_a_remote_array_has_one_address():
    assert address(remote("s3://bucket/d.zarr/a")) == address(remote("s3a://bucket/d.zarr/", "a"))


@pytest.mark.parametrize("size", [12, 8000])
@pytest.mark.parametrize("inline", [False, True])
@pytest.mark.parametrize("getitem", [operator.getitem, lambda array, index: array[index]])
def test_an_update_in_place_is_noticed_with_any_getter(tmp_path, getitem, inline, size):
    array, other = (zarr.zeros(size, chunks=4, store=tmp_path / name) for name in "ab")
    loaded = da.from_array(array, 4, getitem=getitem, inline_array=inline)
    assert not is_repeatable(loaded, array) and is_repeatable(loaded, other)


@pytest.mark.parametrize("size", [12, 8000])
def test_an_update_in_place_is_noticed_in_a_function_that_has_the_array(tmp_path, size):
    array, other = (zarr.zeros(size, chunks=4, store=tmp_path / name) for name in "ab")
    numbers = da.arange(size, chunks=4)
    for loaded in (
        numbers.map_blocks(lambda at: array[at], meta=VALUES[:0]),
        numbers.map_blocks(lambda at, source: source[at], source=array, meta=VALUES[:0]),
    ):
        assert not is_repeatable(loaded, array) and is_repeatable(loaded, other)


@pytest.mark.parametrize(("version", "name"), [(2, ".zarray"), (3, "zarr.json")])
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_metadata_may_be_only_consolidated(client, tmp_path, version, name):
    sparse = xr.Dataset({"v": ("x", [np.nan, np.nan, 1, 2])}).chunk(2)
    sparse.to_zarr(tmp_path / "a", zarr_format=version)
    os.unlink(tmp_path / "a" / "v" / name)
    assert xr.open_zarr(tmp_path / "a", consolidated=True).v.sum() == 3


class Unlisted(http.server.SimpleHTTPRequestHandler):
    def list_directory(self, path):
        self.send_error(404)


@pytest.mark.parametrize(("version", "name"), [(2, ".zarray"), (3, "zarr.json")])
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_an_array_that_is_gone_from_a_web_server_is_not_fill(client, tmp_path, version, name):
    sparse = xr.Dataset({"v": ("x", [np.nan, np.nan, 1, 2])}).chunk(2)
    sparse.to_zarr(tmp_path / "a", zarr_format=version)
    os.unlink(tmp_path / "a" / "v" / name)
    handler = functools.partial(Unlisted, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            lazy = xr.open_zarr(f"http://127.0.0.1:{server.server_port}/a", consolidated=True).v
            assert lazy.sum().compute() == 3
            shutil.rmtree(tmp_path / "a" / "v")
            with pytest.raises(OSError, match=UNSEEN):
                lazy.sum().compute()
        finally:
            server.shutdown()


def test_a_zip_store_is_read_while_it_is_open_to_write(client, tmp_path):
    def spoil(array):
        array[0] = -1

    for mode in "wa":
        with zarr.storage.ZipStore(path := tmp_path / f"{mode}.zip", mode=mode) as store:
            array = zarr.create_array(store, name="a", data=VALUES, chunks=(4,))
            lazy = da.from_array(array, chunks=4, name=False)
            np.testing.assert_array_equal(lazy.compute(), VALUES)
            with pytest.raises(ValueError, match="read-only"):
                client.submit(spoil, array).result()
            zarr.create_array(store, name="b", data=VALUES)
        with zarr.storage.ZipStore(path) as store:
            for name in "ab":
                np.testing.assert_array_equal(zarr.open_array(store, path=name, mode="r"), VALUES)


def test_an_absence_that_the_file_system_remembers_is_no_fill_value(client, tmp_path):
    class Remembering(LocalStore):
        """Like NFS, it takes a chunk to be absent until its folder is opened."""

        async def get(self, key, *args, **named):
            if key.startswith("c/") and str(self.root / "c") not in self.opened:
                return None
            return await super().get(key, *args, **named)

    def read():
        (store := Remembering(tmp_path)).opened = set()
        sys.addaudithook(lambda event, given: event == "open" and store.opened.add(given[0]))
        return zarr.open_array(store)[:]

    zarr.create_array(tmp_path, data=VALUES, chunks=(3,))
    assert (client.submit(read).result() == VALUES).all()


def test_an_absence_in_an_old_listing_is_no_fill_value(client, tmp_path):
    def read():
        from fsspec import AbstractFileSystem
        from fsspec.implementations.asyn_wrapper import AsyncFileSystemWrapper

        class Listing(AbstractFileSystem):
            def cat_file(self, path, **_):
                self._ls_from_cache(path)  # raises if its folder is listed without it
                return (tmp_path / path).read_bytes()

        (files := Listing()).dircache["a/c"] = [{"name": "a/c/other", "type": "file"}]
        store = FsspecStore(AsyncFileSystemWrapper(files, asynchronous=True), True, "a")
        return zarr.open_array(store, mode="r")[:]

    zarr.create_array(tmp_path / "a", data=VALUES, chunks=(3,))
    assert (client.submit(read).result() == VALUES).all()
