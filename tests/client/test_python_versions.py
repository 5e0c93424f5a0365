"""Bytecode is never run by another version of Python. ``.ci/smoke`` tries two real ones."""

import pytest

from tests.support.tasks import count_run, runs
from tidegraph import PythonMismatch
from tidegraph.usercode import environment
from tidegraph.version import PYTHON


def test_a_worker_refuses_another_pythons_graph(client, monkeypatch, tmp_path):
    monkeypatch.setattr(environment, "PYTHON", "Python 3.99")
    with pytest.raises(PythonMismatch, match=f"Python 3.99.*{PYTHON}"):
        client.get({"x": (count_run, tmp_path / "tally")}, "x")
    assert not runs(tmp_path / "tally")


def test_a_client_refuses_another_pythons_detached_job(client, monkeypatch):
    job = client.submit({"x": 1}, "x", detach=True)
    job.wait(60)
    with monkeypatch.context() as patch:
        patch.setattr(environment, "PYTHON", "Python 3.99")
        with pytest.raises(PythonMismatch, match=f"{PYTHON}.*Python 3.99"):
            client.job(job.id)
    job.cancel()
