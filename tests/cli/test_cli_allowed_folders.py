"""Tasks have software and the folders for data. Anything else is an error that names a setting."""

import contextlib
import glob
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import dask
import dask.array as da
import dask.dataframe as dd
import pytest
import xarray as xr
import zarr

from chaos import attacks
from chaos.analyst import connect
from tests.cli.test_cli_confinement import (
    Lab,
    call,
    skip_unless_confinable,
    started,
    undeclared_folder,
)
from tests.support.s3 import Bucket, Front
from tests.support.shell import Shell
from tests.support.waiting import eventually
from tidegraph import GraphError, TaskError
from tidegraph.client import overwriting


@pytest.fixture(scope="module")
def outside():
    with undeclared_folder() as folder:
        for name in ("other", "inputs", "outputs"):
            da.ones(4, chunks=2).to_zarr(f"{folder}/{name}/ones.zarr")
        yield Path(folder)


@pytest.fixture(scope="module")
def lab(tmp_path_factory, outside):
    folder = tmp_path_factory.mktemp("allowed")
    shutil.copytree(outside / "other", folder / "hidden")
    options = f"--data={outside}/outputs", f"--read-only={outside}/inputs", "--hide=hidden"
    with started(folder, *options) as own:
        yield own


@contextlib.contextmanager
def refused():
    with pytest.raises(TaskError) as raised:
        yield
    assert "--data" in str(raised.value)


def test_declared_folders_can_be_used(lab, outside):
    with lab.client("ada") as ada:
        twos = da.from_zarr(outside / "inputs/ones.zarr") * 2
        ada.compute(twos.to_zarr(outside / "outputs/twos.zarr", compute=False))
    assert da.from_zarr(outside / "outputs/twos.zarr").sum().compute(scheduler="sync") == 8


def dataset(values):
    return xr.Dataset({"v": ("x", values)})


OVERWRITES = {
    "array": lambda values, path: values.to_zarr(path, overwrite=True),
    "dataset": lambda values, path: dataset(values).to_zarr(path, mode="w"),
    "lazy": lambda values, path: dataset(values).to_zarr(path, mode="w", compute=False).compute(),
    "parquet": lambda values, path: (
        dd.from_array(values).to_frame("v").to_parquet(path, overwrite=True)
    ),
    "stack": lambda values, path: da.to_npy_stack(path, values),
}


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("kind", OVERWRITES)
def test_what_tasks_could_not_write_again_is_not_emptied(lab, outside, kind):
    write, before = OVERWRITES[kind], {}
    with dask.config.set(scheduler="sync"):
        for name in ("other", "inputs", "outputs"):
            write(da.ones(4, chunks=2), str(outside / name / kind))
            before[name] = contents(outside / name)
    with lab.client("ada") as ada, dask.config.set(scheduler=ada.get):
        for name in ("other", "inputs"):
            with pytest.raises(GraphError, match=r"left as it is.*--data"):
                write(da.arange(6, chunks=2), str(outside / name / kind))
            assert contents(outside / name) == before[name]
        write(da.arange(6, chunks=2), str(outside / "outputs" / kind))
    assert contents(outside / "outputs") != before["outputs"]


def test_an_overwrite_needs_every_worker_or_else_the_last_ones(tmp_path, outside, monkeypatch):
    def overwrite(name):
        return da.zeros(4, chunks=2).to_zarr(f"{outside}/{name}/a", overwrite=True, compute=False)

    monkeypatch.setattr(overwriting, "_FIRST_WORKER_SECONDS", 0.1)
    monkeypatch.setattr(overwriting, "_JOINING_SECONDS", 120)
    for name in ("outputs", "other"):
        da.ones(4).to_zarr(f"{outside}/{name}/a", compute=False).compute(scheduler="sync")
    before = contents(outside / "other")
    skip_unless_confinable()
    with (
        contextlib.closing(Shell(tmp_path)) as shell,
        (lab := Lab(shell, f"--data={outside}")).client("ada"),
    ):
        second = lab.shell.start(
            "worker", "--cluster-file=worker.json", f"--data={outside}/outputs"
        )
        lab.shell.await_workers(2)
        with pytest.raises(GraphError, match=r"left as it is.*1 of 2 workers"):
            overwrite("other")
        for worker in (lab.worker, second):
            worker.terminate()
        eventually(lambda: not lab.shell.status()["scheduler"]["worker_pids"], 120)
        with pytest.raises(GraphError, match=r"left as it is.*no worker has come"):
            overwrite("other")
        assert contents(outside / "other") == before
        assert dask.is_dask_collection(overwrite("outputs"))


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("kind", ["array", "dataset", "mapping", "store", "frame"])
def test_a_bucket_that_tasks_may_not_write_is_not_emptied(lab, kind):
    def write(count):
        values, url, options = da.ones(count, chunks=2), f"{bucket.url}/a", bucket.options
        if kind == "array":
            values.to_zarr(url, overwrite=True, **options)
        elif kind == "frame":
            dd.from_dask_array(values[:, None], ["v"]).to_parquet(url, overwrite=True, **options)
        elif kind == "dataset":
            dataset(values).to_zarr(url, mode="w", **options)
        elif kind == "mapping":
            dataset(values).to_zarr(bucket.files().get_mapper(url), mode="w")
        else:
            dataset(values).to_zarr(zarr.storage.FsspecStore.from_url(url, **options), mode="w")

    with contextlib.closing(Front()) as front:
        bucket = Bucket(front.options)
        with lab.client("ada") as ada, dask.config.set(scheduler=ada.get):
            write(4)
            write(6)
            before = bucket.contents()
            assert not any(".tidegraph" in name for name in before)
            front.rule = lambda request: (
                request["REQUEST_METHOD"] == "PUT" and (403, "AccessDenied")
            )
            with pytest.raises(GraphError, match=r"left as it is.*credentials"):
                write(8)
        assert bucket.contents() == before


@pytest.mark.parametrize("name", ["other", "hidden"])
def test_another_folder_never_reads_as_empty_or_as_fill_values(lab, outside, name):
    store = (outside if name == "other" else lab.shell.folder) / name / "ones.zarr"
    with lab.client("ada") as ada:
        with refused():
            ada.compute(da.from_zarr(store).sum())
        for read in (
            lambda: os.listdir(store),
            lambda: glob.glob(f"{store.parent}/*"),
            lambda: list(store.glob("*")),
            lambda: list(os.walk(store)),
            (store / "zarr.json").read_text,
        ):
            with refused():
                call(ada, read)


@pytest.mark.parametrize("name", ["other", "inputs", "hidden"])
def test_a_write_elsewhere_is_refused(lab, outside, name):
    store = (lab.shell.folder if name == "hidden" else outside) / name / "ones.zarr"
    with lab.client("ada") as ada:
        for write in ((store / "new").touch, (store / "zarr.json").unlink, lambda: store.chmod(0)):
            with refused():
                call(ada, write)


def test_libraries_have_somewhere_to_cache(lab, outside):
    (outside / "inputs/cached.py").write_text(
        "import numba\nprint(numba.njit(cache=True)(lambda: 7)())"
    )
    command = [sys.executable, outside / "inputs/cached.py"]
    assert lab.attack(subprocess.check_output, command) == b"7\n"


def test_a_file_that_is_issued_among_the_data_can_be_handed_over(lab, outside):
    assert "hand over a copy" in lab.shell.succeed("user", "add", "bob")
    with connect(shutil.copy(lab.shell.folder / "bob.json", outside)) as bob:
        assert call(bob, abs, -1) == 1
    for folder in (outside, lab.shell.folder / "hidden"):
        lab.shell.succeed("user", "add", "carl", "-o", folder / "carl.json")
        assert not (folder / "carl.json").is_symlink()


def test_a_worker_in_the_home_folder_gives_tasks_only_its_ordinary_folders(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    for name in (".aws/credentials", ".config/other/token", ".config/dask/a.txt", "project/input"):
        (tmp_path / name).parent.mkdir(parents=True)
        (tmp_path / name).write_text("text")
    with started(tmp_path) as lab, lab.client("eve") as eve:
        call(eve, shutil.copy, tmp_path / ".config/dask/a.txt", tmp_path / "project/output")
        secrets = lab.paths("*.json", "cluster.json.private/*.json")
        assert len(secrets) > 4
        assert call(eve, attacks.read_files, secrets) == []
        for name in (".aws/credentials", ".config/other/token"):
            with refused():
                call(eve, (tmp_path / name).read_text)
        with refused():
            call(eve, (tmp_path / ".bash_profile").touch)


def test_a_sealed_folder_may_have_thousands_of_others_in_it(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    for number in range(3000):
        (folder := tmp_path / f"{number:080}").mkdir()
    with started(tmp_path) as lab, lab.client("eve") as eve:
        call(eve, (folder / "output").touch)
        with refused():
            call(eve, (tmp_path / ".profile").touch)


def test_a_running_task_cannot_make_or_open_a_checkpoint_folder_that_was_removed(shell):
    skip_unless_confinable()
    shell.start("scheduler", f"--checkpoint-dir={shell.folder / 'packs'}")
    eventually(shell.cluster_file.exists)
    shell.start("worker")
    shell.await_workers(1)
    (root,), signs = (shell.folder / "packs").glob("tidegraph-*/"), shell.folder

    def pry():
        succeeded = []
        for step, act in enumerate((root.mkdir, (root / "pack").read_text)):
            (signs / f"ready{step}").touch()
            while not (signs / f"go{step}").exists():
                time.sleep(0.001)
            with contextlib.suppress(OSError):
                succeeded.append((step, act()))
        return succeeded

    with connect(shell.cluster_file) as client:
        job = client.submit({"pry": (pry,)}, "pry")
        eventually((signs / "ready0").exists)
        # The scheduler may be making this job's folder in it.
        eventually(lambda: shutil.rmtree(root, ignore_errors=True) or not root.exists())
        (signs / "go0").touch()
        eventually((signs / "ready1").exists)
        root.mkdir(exist_ok=True)
        (root / "pack").write_text("another's")
        (signs / "go1").touch()
        assert job.result(60) == []


def test_data_beside_the_checkpoints_does_not_read_as_empty(shell):
    skip_unless_confinable()
    (packs := shell.folder / "packs").mkdir()
    (packs / "input.nc").touch()
    shell.start("up", "--workers=1", f"--checkpoint-dir={packs}")
    shell.await_workers(1)
    with connect(shell.cluster_file) as client, refused():
        call(client, glob.glob, f"{packs}/*.nc")


def test_a_worker_does_not_run_if_it_cannot_hide_what_it_is_told_to(tmp_path, outside):
    with contextlib.closing(Shell(tmp_path)) as shell:
        shell.start("scheduler")
        folders = f"--data={outside}:{outside}/other/ones.zarr", f"--hide={outside}/other"
        assert shell.start("worker", *folders).wait(120)
        assert f"--hide cannot keep tasks from {outside}/other" in shell.messages()
