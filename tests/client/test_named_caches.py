"""fsspec's caches with a named folder, which executors share."""

import gzip
import os

import fsspec
import pytest
from fsspec.implementations.local import LocalFileSystem

from tests.support.waiting import eventually
from tidegraph import TaskError

DATA = b"0123456789"


def by_open(cache, path):
    with cache.open(path) as file:
        return file.read()


def by_many(cache, path):
    with fsspec.core.OpenFiles([fsspec.core.OpenFile(cache, path)], fs=cache) as (file,):
        return file.read()


READERS = {
    "open": by_open,
    "open_many": by_many,
    "cat": lambda cache, path: cache.cat(path),
    "cat_ranges": lambda cache, path: cache.cat_ranges([path], [0], [len(DATA)])[0],
}


def read(how, folder, trouble, kind="simplecache", **options):
    """The fetch stops when it has half of the file."""

    class Source(LocalFileSystem):
        def get_file(self, path, copy, **_):
            with open(copy, "wb", buffering=0) as file:
                file.write(DATA[:5])
                trouble()
                file.write(DATA[5:])

    cache = fsspec.filesystem(kind, fs=Source(), cache_storage=f"{folder}/copies", **options)
    return READERS[how](cache, f"{folder}/file")


@pytest.mark.parametrize("how", READERS)
def test_a_copy_that_is_being_fetched_is_not_read(client, tmp_path, how):
    def hold():
        (tmp_path / "half").touch()
        eventually((tmp_path / "go").exists)

    (tmp_path / "file").write_bytes(DATA)
    first = client.submit(read, how, str(tmp_path), hold)
    eventually((tmp_path / "half").exists)
    try:
        assert read(how, str(tmp_path), lambda: None) == DATA
    finally:
        (tmp_path / "go").touch()
    assert first.result() == DATA
    assert len(os.listdir(tmp_path / "copies")) == 1


def test_a_fetch_that_was_killed_leaves_no_copy(client, tmp_path):
    (tmp_path / "file").write_bytes(DATA)
    with pytest.raises(TaskError):
        client.submit(read, "open", str(tmp_path), lambda: os._exit(1)).result()
    assert client.submit(read, "open", str(tmp_path), lambda: None).result() == DATA


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
def test_a_copy_that_could_not_be_decompressed_is_not_kept(client, tmp_path, kind):
    def unpack():
        return client.submit(read, "open", str(tmp_path), None, kind, compression="gzip").result()

    (path := tmp_path / "file").write_bytes(gzip.compress(DATA)[:-9])
    with pytest.raises(TaskError):
        unpack()
    path.write_bytes(gzip.compress(DATA))
    assert unpack() == DATA
