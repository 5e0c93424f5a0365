"""Workers that differ in their libraries or their Python, as during an upgrade."""

import importlib.metadata
import os
import signal
import subprocess
import sys
import time

import pytest

from tests.faults.rig import PATIENCE, ROOT, Stencil
from tidegraph import ClusterError, PythonMismatch, TaskError
from tidegraph.version import PYTHON

pytestmark = pytest.mark.filterwarnings("ignore:a worker differs")


def surroundings(folder, files):
    """A command under which a worker finds these files ahead of its libraries."""
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    return "env", f"PYTHONPATH={folder}{os.pathsep}{ROOT}"


@pytest.fixture
def upgraded(tmp_path):
    metadata = {"dask-9999.dist-info/METADATA": "Name: dask\nVersion: 9999\n"}
    return surroundings(tmp_path / "upgraded", metadata)


@pytest.fixture
def odd_python(tmp_path):
    """It only claims to be another. ``.ci/smoke`` tries two real ones."""
    claim = "import platform\nplatform.python_version = lambda: '3.99.0'\n"
    return surroundings(tmp_path / "odd", {"sitecustomize.py": claim})


def hosts(diary):
    return {run.worker for run in diary.runs()}


def test_a_graph_survives_a_rolling_upgrade_and_never_runs_on_both_kinds(rig, diary, upgraded):
    rig.start(2)
    old, new = list(rig.workers), []
    work = Stencil(rig, side_effects=False)
    for layer, worker in zip((4, 8), old, strict=True):
        new.append(rig.add_worker(within=upgraded))
        work.reach(layer)
        assert hosts(diary) <= {x.pid for x in old}
        os.kill(worker.pid, signal.SIGTERM)
        work.allow(layer + 1)
        assert worker.process.wait(PATIENCE) == 0
    work.finish()
    is_new = [run.worker in {x.pid for x in new} for run in diary.runs()]
    assert is_new == sorted(is_new) and is_new[-1]
    by_new = {run.key for run in diary.runs() if run.worker in {x.pid for x in new}}
    assert by_new == {run.key for run in diary.runs()}, "nothing that the old ones made is used"
    by_old = {run.key for run in diary.runs()[: is_new.index(True)]}
    assert len(diary.runs()) == len(by_old) + len(by_new), "the old workers hand their values over"
    assert rig.client.get({"x": (importlib.metadata.version, "dask")}, "x") == "9999"


@pytest.mark.slow
def test_the_last_old_worker_stays_for_a_graph_that_may_have_had_effects(rig, diary, upgraded):
    rig.start(1, 6.0)
    (old,), work = rig.workers, Stencil(rig, depth=4)
    work.reach(2)
    rig.add_worker(within=upgraded)
    time.sleep(2)  # five ticks, in two of which it hears that it is needed
    os.kill(old.pid, signal.SIGTERM)
    time.sleep(1)
    work.finish()
    assert old.process.wait(PATIENCE) == 0
    assert hosts(diary) == {old.pid} and not diary.repeats()


@pytest.mark.slow
def test_such_a_graph_fails_if_only_other_libraries_are_left(rig, diary, upgraded):
    rig.start(1)
    (old,), work = rig.workers, Stencil(rig, depth=4)
    work.reach(2)
    rig.add_worker(within=upgraded)
    old.kill()
    with pytest.raises(ClusterError, match="other libraries"):
        work.finish()
    assert hosts(diary) == {old.pid}


def library(name, version):
    code = f"import time\ndef version(_):\n    time.sleep(0.1)\n    return {version}\n"
    return {f"{name}.py": code, f"py_{name}-{version}.dist-info/RECORD": f"{name}.py,,\n"}


@pytest.mark.slow
@pytest.mark.parametrize("is_needed", [False, True])
def test_a_retry_takes_an_added_library_only_if_its_user_says_so(rig, tmp_path, is_needed):
    """V75 and V123. Why it failed says nothing of what its finished tasks would now give."""

    def last(_):
        return __import__("science").version(None) if is_needed else int(path.read_text())

    rig.start(1)
    path, new = tmp_path / "mended", surroundings(tmp_path / "new", library("science", 1))
    job = rig.client.submit({"first": (rig.diary.note,), "x": (last, "first")}, "x")
    with pytest.raises(TaskError):
        job.result(PATIENCE)
    path.write_text("1")
    rig.add_worker(within=new)
    os.kill(rig.workers[0].pid, signal.SIGTERM)
    rig.workers[0].process.wait(PATIENCE)
    for _ in range(2):
        with pytest.raises(ClusterError, match=r"gained libraries since 'first' ran"):
            job.retry().result(PATIENCE)
    assert job.retry(mix_libraries=True).result(PATIENCE) == 1
    assert len(rig.diary.runs()) == 1


ANALYST = """
import os, sys, time, dask, onlymine, tidegraph
def lazily(n):
    import science
    return science.version(n)
def machine(n):
    time.sleep(0.1)
    return os.environ["PYTHONPATH"]
with tidegraph.Client(sys.argv[1]) as client:
    for f in lazily, onlymine.version, machine:
        found = set(dask.compute(*map(dask.delayed(f), range(20))))
        found.update(client.gather(client.map(f, range(20))))
        print(len(found) if f is machine else found)
"""


@pytest.mark.slow
def test_a_graph_has_its_clients_libraries_and_every_worker_that_agrees_with_them(rig, tmp_path):
    mine = surroundings(tmp_path / "mine", library("science", 2) | library("onlymine", 5))
    rig.start(0)
    rig.add_worker("--slots=3", within=surroundings(tmp_path / "old", library("science", 1)))
    rig.add_worker(within=surroundings(tmp_path / "lean", library("science", 2)))
    rig.add_worker(within=mine)
    twin = surroundings(tmp_path / "twin", library("science", 2) | library("onlymine", 5))
    rig.add_worker(within=twin)  # this shares a graph with the last, and the lean one does not
    command = [*mine, sys.executable, "-c", ANALYST, rig.cluster_file]
    assert subprocess.check_output(command, text=True).split() == ["{2}", "{5}", "2"]


@pytest.mark.slow
def test_an_edit_under_a_worker_reaches_the_next_graph_and_never_half_of_one(rig, diary, tmp_path):
    def version(*_):
        return __import__("science").version(None)

    rig.start(0)
    rig.add_worker(within=surroundings(tmp_path / "code", library("science", 1)))
    job = rig.client.submit(
        {"first": (diary.wait, "gate", 1), "x": (version, "first")}, "x", retries=1
    )
    rig.started("first")
    surroundings(tmp_path / "code", library("science", 20))
    diary.open("gate")
    with pytest.raises(TaskError, match=r"science\.py has changed"):
        job.result(PATIENCE)
    assert rig.client.get({"x": (version,)}, "x") == 20
    surroundings(tmp_path / "code", library("science", 300))
    assert rig.client.get({"x": (version,)}, "x") == 300


def test_one_worker_of_another_python_is_left_out(rig, diary, odd_python):
    rig.start(0, 6.0)
    odd, usual = rig.add_worker("--slots=4", within=odd_python), rig.add_worker()
    Stencil(rig).finish()
    assert hosts(diary) == {usual.pid}
    usual.kill()
    with pytest.raises(PythonMismatch, match=f"{PYTHON}.*Python 3.99"):
        rig.client.submit({"x": (diary.note,)}, "x").result(PATIENCE)
    assert odd.pid not in hosts(diary)
