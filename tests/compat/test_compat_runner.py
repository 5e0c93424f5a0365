"""The script that runs Dask's suites."""

from pathlib import Path

from tests.compat import dask_suites

SUITE = """
import os, signal, tidegraph, inherited
def test_checkout(): assert tidegraph.__file__.startswith({root!r})
def test_crash(): os.kill(os.getpid(), signal.SIGSEGV)
"""


def test_it_tests_this_checkout_and_a_crash_explains_itself(tmp_path, monkeypatch):
    (tmp_path / "inherited.py").touch()
    (tmp_path / "test_suite.py").write_text(SUITE.format(root=str(Path(__file__).parents[2])))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    outcomes = dask_suites.run(["test_suite"], 1)
    by_name = {case.partition("::")[2]: outcome for case, outcome in outcomes.items()}
    assert by_name["test_checkout"].kind == "passed"
    assert "status -11" in by_name["test_crash"].message
    assert "in test_crash" in by_name["test_crash"].message
