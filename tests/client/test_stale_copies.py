"""No task reads a copy in a named fsspec cache that is not its file's, whoever made the copy."""

import errno
import gzip
import multiprocessing
import os
import subprocess
import sys

import fsspec
import pytest
from fsspec.implementations.local import LocalFileSystem

from tidegraph import Client, GraphError

pytestmark = pytest.mark.slow

BLOCK = 4096
WAYS = {
    "whole": ("simplecache", {}),
    "listed": ("filecache", {}),
    "checked": ("filecache", {"check_files": True}),
    "unpacked": ("simplecache", {"compression": "gzip"}),
    "partial": ("blockcache", {}),
    "in an earlier folder": ("simplecache", {}),
}


def read(top, way, has_attributes=True):
    """From storage that tells nothing of a file but its size. Gives its first byte."""

    def unsupported(*_):
        raise OSError(errno.ENOTSUP, "Operation not supported")

    class Plain(fsspec.AbstractFileSystem):
        def info(self, path, **_):
            return {"name": path, "type": "file", "size": os.path.getsize(path)}

        def _open(self, path, mode="rb", **named):
            return File(self, path, mode, BLOCK, cache_type="none")

    class File(fsspec.spec.AbstractBufferedFile):
        def _fetch_range(self, start, end):
            with open(self.path, "rb") as file:
                return os.pread(file.fileno(), end - start, start)

    kind, options = WAYS[way]
    folders = [f"{top}/copies"] + [f"{top}/own"] * (
        "earlier" in way and os.path.exists(f"{top}/copies")
    )
    cache = fsspec.filesystem(kind, fs=Plain(), cache_storage=folders, **options)
    with pytest.MonkeyPatch.context() as patch:
        for name in () if has_attributes else ("getxattr", "setxattr"):
            patch.setattr(os, name, unsupported)
        with cache.open(f"{top}/file") as file:
            return file.read(1)


def write(top, way, letter):
    data = letter * 4 * BLOCK
    (top / "file").write_bytes(gzip.compress(data, mtime=0) if way == "unpacked" else data)
    os.utime(top / "file", (1, 1))


def read_elsewhere(top, way, prelude=""):
    script = (
        f"{prelude}\nfrom tests.client.test_stale_copies import read; read({str(top)!r}, {way!r})"
    )
    subprocess.run([sys.executable, "-c", script], check=True)


def in_a_task(cluster, *arguments):
    """Of a new client, and so in a new executor."""
    with Client(cluster) as client:
        return client.submit(*arguments).result()


@pytest.mark.parametrize("has_attributes", [True, False])
@pytest.mark.parametrize("maker", ["task", "program"])
@pytest.mark.parametrize("way", WAYS)
def test_a_copy_is_read_only_while_it_is_its_files(cluster, tmp_path, way, maker, has_attributes):
    reading = read, str(tmp_path), way, has_attributes
    write(tmp_path, way, b"a")
    in_a_task(cluster, *reading) if maker == "task" else read_elsewhere(tmp_path, way)
    write(tmp_path, way, b"a")
    assert in_a_task(cluster, *reading) == b"a"
    write(tmp_path, way, b"b")
    with pytest.raises(GraphError, match="has changed since an earlier task or program"):
        in_a_task(cluster, *reading)


def test_nor_once_its_file_has_gone(cluster, tmp_path):
    write(tmp_path, "whole", b"a")
    in_a_task(cluster, read, str(tmp_path), "whole")
    (tmp_path / "file").unlink()
    with pytest.raises(GraphError, match="cannot be compared with its copy"):
        in_a_task(cluster, read, str(tmp_path), "whole")


def test_another_programs_client_does_not_make_a_folder_the_one_that_a_serial_run_reads(
    cluster, tmp_path
):
    write(tmp_path, "whole", b"a")
    read_elsewhere(
        tmp_path, "whole", f"import tidegraph; c = tidegraph.Client({str(cluster.cluster_file)!r})"
    )
    write(tmp_path, "whole", b"b")
    with pytest.raises(GraphError, match="has changed"):
        in_a_task(cluster, read, str(tmp_path), "whole")


@pytest.mark.parametrize("has_attributes", [True, False])
def test_the_clients_own_folder_is_read_as_it_is_serially(client, tmp_path, has_attributes):
    reading = str(tmp_path), "whole", has_attributes
    write(tmp_path, "whole", b"a")
    assert read(*reading) == b"a"
    (tmp_path / "file").unlink()
    assert client.submit(read, *reading).result() == b"a"


def test_a_process_that_a_task_forks_trusts_no_old_copy(cluster, tmp_path):
    def in_a_child(top):
        child = multiprocessing.get_context("fork").Process(target=read, args=(top, "whole"))
        child.start()
        child.join()
        return child.exitcode

    write(tmp_path, "whole", b"a")
    assert in_a_task(cluster, in_a_child, str(tmp_path)) == 0
    write(tmp_path, "whole", b"b")
    assert in_a_task(cluster, in_a_child, str(tmp_path)) == 1


def test_a_copy_whose_file_has_its_noted_version_is_not_fetched_again(cluster, tmp_path):
    def fetches(top):
        class Counting(LocalFileSystem):
            def get_file(self, path, copy, **named):
                fetched.append(path)
                super().get_file(path, copy, **named)

        fetched = []
        cache = fsspec.filesystem("simplecache", fs=Counting(), cache_storage=f"{top}/copies")
        return cache.open(f"{top}/file").read(1), len(fetched)

    write(tmp_path, "whole", b"a")
    assert [in_a_task(cluster, fetches, str(tmp_path)) for _ in range(2)] == [(b"a", 1), (b"a", 0)]
