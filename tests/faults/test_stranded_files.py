"""No task does without a file that an earlier one has left on another machine's own disk."""

import glob
import os
import shutil
import subprocess
import tempfile
import uuid
from pathlib import Path

import dask
import pandas as pd
import pytest

from tests.bugs.marks import expect, open_bug
from tests.faults.rig import PATIENCE
from tests.faults.test_compared_mounts import mounting

pytestmark = pytest.mark.slow


@pytest.fixture
def local(rig):
    """Machines A and B each have their own."""
    (local := rig.folder / "local").mkdir()
    (kernel := rig.folder / "kernel").write_text(str(uuid.uuid4()))
    elsewhere = f"mount --bind {kernel} /proc/sys/kernel/random/boot_id"
    rig.start()
    rig.add_worker("--resources=A=1", within=mounting(f"-t tmpfs none {local} && {elsewhere}"))
    rig.add_worker("--resources=B=1")
    return local


def on(rig, machine, *call):
    return rig.client.submit(*call, pure=False, resources={machine: 1}).result(PATIENCE)


def test_whatever_looks_for_one_raises(rig, local):
    def write(name):
        (local / "table").mkdir(exist_ok=True)
        pd.DataFrame({"v": [1]}).to_parquet(local / "table" / name)
        (local / f"part-{name}").write_text("1")
        (draft := Path(tempfile.mkdtemp(dir=local)) / "day").touch()
        return draft.parent.rename(local / f"batch-{name}")

    def tried():
        try:
            return (local / "part-a").read_text()
        except OSError:
            return ""

    batch, _ = on(rig, "A", write, "a"), on(rig, "B", write, "b")
    rig.restart()
    for missed, look in (
        ("part-a", lambda: glob.glob(f"{local}/part-*")),
        ("part-a", lambda: os.listdir(local)),
        ("part-a", lambda: (local / "part-a").exists()),
        ("part-a", tried),
        ("part-a", lambda: subprocess.getoutput(f"cat {local}/part-*")),
        ("batch-a", lambda: [*batch.glob("*")]),
        ("batch-a/day", lambda: (batch.mkdir(), os.listdir(batch), batch.rmdir())),
        ("batch-a/day", lambda: os.path.isfile(batch / "day")),
        ("table/a", lambda: pd.read_parquet(local / "table")),
        ("table/a", lambda: subprocess.getoutput(f"ls {local}/table")),
    ):
        with pytest.raises(RuntimeError, match=f"went on without .*{local}/{missed}"):
            on(rig, "B", look)
    assert on(rig, "A", (local / "part-a").read_text) == "1"
    on(rig, "A", shutil.rmtree, batch)
    assert not on(rig, "B", (batch / "day").exists)


def test_so_does_a_later_task_of_one_graph(rig, local):
    with dask.annotate(resources={"B": 1}):
        before = dask.delayed(os.listdir)(local)  # so that B has met the graph already
    with dask.annotate(resources={"A": 1}):
        written = dask.delayed(lambda _: (local / "part").write_text("1"))(before)
    with dask.annotate(resources={"B": 1}):
        found = dask.delayed(lambda _: os.listdir(local))(written)
    with pytest.raises(RuntimeError, match=f"went on without {local}/part"):
        rig.client.submit(found).result(PATIENCE)


def test_but_each_machine_may_have_its_cache_and_its_leftovers(rig, local):
    def cached():
        if not (cache := local / "cache").exists():
            cache.mkdir()
            (cache / "weights").write_text("1")
        return os.listdir(cache), subprocess.getoutput(f"cat {cache}/*"), (cache / "aux").exists()

    def untidy(name):
        (local / "work").mkdir(exist_ok=True)
        (own := local / "work" / name).write_text(name)
        tempfile.mkdtemp(dir=local), (local / f".{name}").touch()
        with tempfile.TemporaryDirectory(dir=local / "work") as folder:
            shutil.copy(own, folder)
        found = glob.glob(f"{local}/work/{name}*"), subprocess.getoutput(f"cat {own}*")
        return found == ([str(own)], name) and "cache" in os.listdir(local)

    def afresh(name):
        shutil.rmtree(folder := local / "scratch", ignore_errors=True)
        folder.mkdir(), (folder / name).touch()
        return os.listdir(folder) == [name] == subprocess.getoutput(f"ls {folder}").split()

    for machine in "ABAB":
        assert on(rig, machine, afresh, machine)
        assert on(rig, machine, cached) == (["weights"], "1", False)
        assert on(rig, machine, untidy, machine)
    on(rig, "B", shutil.rmtree, local / "work")


@open_bug("T311: nothing sees the script's own looks")
def test_nor_does_the_script(rig, local):
    on(rig, "A", (local / "part").write_text, "1")
    expect((local / "part").exists(), "it finds nothing")


@open_bug("N710: a look that rightly does without is like one that does not")
def test_but_a_task_might_clear_away_whatever_is_there(rig, local):
    on(rig, "A", (part := local / "part").write_text, "1")
    future = rig.client.submit(lambda: part.exists() and part.unlink(), resources={"B": 1})
    expect(not (error := future.exception(PATIENCE)), str(error))
