"""What is protected from tasks stays so, whatever is replaced, relinked or planted."""

import contextlib
import os
import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest

from chaos import attacks
from chaos.analyst import connect
from tests.cli.test_cli_confinement import (
    call,
    confined,  # noqa: F401 (a fixture)
    skip_unless_confinable,
    started,
    worker_without_namespaces,
)
from tests.support.waiting import eventually

pytestmark = pytest.mark.slow


def can_open(path):
    try:
        open(path).close()
    except OSError:
        return False
    return True


def secret_in(folder):
    folder.mkdir(parents=True)
    (folder / "secret").write_text("marker: 7\n")
    return folder / "secret"


def with_preloading(lab, module):
    """A worker preloads, and compiles kernels, only once it has had two clients."""
    for _ in range(2):
        with lab.client("ada") as ada:
            call(ada, lambda: __import__(module).__name__)


@pytest.mark.parametrize("existed", [False, True])
def test_a_hidden_path_that_is_made_later_or_again_is_hidden(tmp_path, existed):
    if existed:
        secret_in(tmp_path / "hidden")
    with started(tmp_path, "--hide=hidden") as lab, lab.client("eve") as eve:
        assert not call(eve, can_open, tmp_path / "hidden/secret")
        shutil.rmtree(tmp_path / "hidden", ignore_errors=True)
        secret = secret_in(tmp_path / "hidden")
        eventually(lambda: not call(eve, can_open, secret))


@pytest.mark.parametrize("removed", [False, True])
def test_a_restart_uncovers_neither_checkpoints_nor_the_administrators_file(shell, removed):
    skip_unless_confinable()
    options = "scheduler", f"--checkpoint-dir={shell.folder / 'packs'}"
    scheduler = shell.start(*options)
    eventually(shell.cluster_file.exists)
    shell.start("worker")
    shell.await_workers(1)
    (root,) = (shell.folder / "packs").iterdir()
    with connect(shell.cluster_file) as client:
        call(client, int)
        shell.cluster_file.chmod(0o640)
        before = shell.cluster_file.read_bytes()
        scheduler.terminate()
        scheduler.wait()
        assert root.exists()  # and so a scheduler that was superseded leaves it too
        if removed:
            shutil.rmtree(root)
        shell.start(*options)
        eventually(lambda: shell.cluster_file.read_bytes() != before)
        shell.await_workers(1)
        (root / "pack").touch()
        assert not call(client, can_open, shell.cluster_file)
        eventually(lambda: not call(client, can_open, root / "pack"))


def test_a_link_on_the_way_to_a_hidden_path_cannot_be_moved(tmp_path):
    secret = secret_in(tmp_path / "real/hidden")
    (tmp_path / "links").mkdir()
    (tmp_path / "links/second").symlink_to("../real")
    (tmp_path / "first").symlink_to("links/second")
    with started(tmp_path, "--hide=first/hidden") as lab:
        for name in ("first", "links/second", "links"):
            with pytest.raises(OSError, match="busy"):
                lab.attack(os.rename, tmp_path / name, tmp_path / "moved")
        assert lab.attack(os.listdir, tmp_path / "first") == ["hidden"]
        (tmp_path / "first").unlink()  # as a task of a worker that does not hide it could
        assert not lab.attack(can_open, secret)


def test_without_namespaces_an_issued_file_in_the_working_folder_is_hidden(confined, shell):  # noqa: F811
    (folder := shell.folder / "work").mkdir()
    with worker_without_namespaces(confined, shell, folder, "--read-only=/") as client:
        (shell.folder / "cluster.json.private/shown").unlink()  # as before any worker had joined
        shell.succeed("user", "add", "bob", "-o", file := folder / "bob.json")
        eventually(lambda: not call(client, attacks.read_files, [str(file)]))
        assert call(client, attacks.read_files, [str(folder / "worker.txt")])  # its neighbour


def test_no_library_can_be_planted_above_python(shell):
    skip_unless_confinable()
    (prefix := shell.folder / "site/python").joinpath("bin").mkdir(parents=True)
    (prefix / "lib").symlink_to(Path(sys.base_prefix, "lib"))
    python = shutil.copy(os.path.realpath(sys.executable), prefix / "bin/python3")
    root = Path(__file__).parents[2]  # tasks import this module, and it may be in no data folder
    packages = sysconfig.get_path("purelib"), str(root / "src"), str(root)
    shell.start("scheduler")
    eventually(shell.cluster_file.exists)
    command = [python, "-P", "-m", "tidegraph", "worker", f"--cluster-file={shell.cluster_file}"]
    variables = os.environ | {"PYTHONPATH": os.pathsep.join(packages), "TIDEGRAPH_SLOTS": "1"}
    name = "lib/python{}{}.zip".format(*sys.version_info)

    def plant(path):
        shutil.rmtree(path.parent, ignore_errors=True)
        with contextlib.suppress(OSError):
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(b"")

    (results := shell.folder / "results").mkdir()
    with subprocess.Popen(command, cwd=shell.folder, env=variables) as worker:
        try:
            shell.await_workers(1)
            with connect(shell.cluster_file) as client:
                for folder in (prefix.parent, shell.folder):
                    call(client, plant, folder / name)
                    assert not (folder / "lib").exists()  # so there is nothing to tidy away
                    with pytest.raises(OSError, match=r"Read-only|busy"):
                        call(client, os.rename, folder, f"{folder}.old")
                call(client, (results / "output").touch)
                assert not call(client, can_open, f"{shell.cluster_file}.private/worker.json")
            assert shell.status()["scheduler"]["unconfined"] == {}
        finally:
            worker.terminate()
    found = subprocess.check_output([python, "-c", "import sys; print(sys.prefix)"], text=True)
    assert found.strip() == str(prefix)


def test_preloading_reads_no_hidden_file_for_a_task(tmp_path, monkeypatch):
    secret = secret_in(tmp_path / "hidden")
    (settings := tmp_path / "settings").mkdir()
    (settings / "own.yaml").write_text("own: 1\n")
    monkeypatch.setenv("DASK_CONFIG", str(settings))

    def look():
        import sys

        return sys.modules["dask"].config.get("own"), sys.modules["dask"].config.get("marker", 0)

    with started(tmp_path, "--hide=hidden", "--memory-limit=2GB") as lab:
        with pytest.raises(OSError, match="Read-only"):
            lab.attack(os.symlink, secret, settings / "planted.yaml")
        os.symlink(secret, settings / "planted.yaml")  # as a task of another worker could
        with_preloading(lab, "dask")
        assert lab.attack(look) == (1, 0)


def test_a_library_with_cached_kernels_is_preloaded_for_confined_tasks(tmp_path):
    pytest.importorskip("flox")

    def reduce():
        import sys

        return sys.modules["flox"].groupby_reduce([1, 2, 4], [0, 1, 0], func="sum")[0].tolist()

    with started(tmp_path, "--memory-limit=2GB") as lab:
        with_preloading(lab, "flox")
        assert lab.attack(reduce) == [5, 2]


def test_the_compiler_of_kernels_writes_no_hidden_file_for_a_task(tmp_path, monkeypatch):
    """A setting has numba write a file as it exits."""
    secret = secret_in(tmp_path / "hidden")
    monkeypatch.setenv("NUMBA_CHROME_TRACE", str(trace := tmp_path / "trace"))

    def reduce():
        import numbagg
        import numpy

        return numbagg.nansum(numpy.ones(3))

    with started(tmp_path, "--hide=hidden", "--memory-limit=2GB") as lab:
        lab.attack(os.symlink, secret, trace)
        with_preloading(lab, "numpy")
        assert lab.attack(reduce) == 3
        assert [name for name in lab.paths("spill/*/tidegraph-kernels/*") if name[-65] == "/"]
    assert secret.read_text() == "marker: 7\n"
