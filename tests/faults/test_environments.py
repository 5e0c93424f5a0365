"""Workers that differ in their libraries or their Python, as during an upgrade."""

import importlib.metadata
import os
import signal

import pytest

from tests.faults.rig import PATIENCE, ROOT, Stencil
from tidegraph import PythonMismatch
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
    work = Stencil(rig)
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


def test_one_worker_of_another_python_is_left_out(rig, diary, odd_python):
    rig.start(0, 6.0)
    odd, usual = rig.add_worker("--slots=4", within=odd_python), rig.add_worker()
    Stencil(rig).finish()
    assert hosts(diary) == {usual.pid}
    usual.kill()
    with pytest.raises(PythonMismatch, match=f"{PYTHON}.*Python 3.99"):
        rig.client.submit({"x": (diary.note,)}, "x").result(PATIENCE)
    assert odd.pid not in hosts(diary)
