"""The tutorial and the API reference say what is so."""

import sys

import pytest

import tidegraph
import tidegraph.deploy
from tests.docs.pages import DOCS, blocks, files, run


@pytest.mark.slow
def test_the_tutorial_on_one_machine(tmp_path):
    printed = run(tmp_path, sys.executable, "-c", "".join(blocks("tutorial.md", "python")))
    assert "task 'parse-reading' raised ValueError: could not convert" in printed


@pytest.mark.slow
def test_the_tutorial_on_a_shared_cluster(tmp_path):
    for name, text in files("tutorial.md").items():
        (tmp_path / name).write_text(text)
    printed = run(tmp_path, "bash", "-euc", "".join(blocks("tutorial.md", "sh")))
    assert "Total rain: 3650.0" in printed
    assert "parse-reading" in printed
    assert "Draining worker 1." in printed


@pytest.mark.parametrize("package", [tidegraph, tidegraph.deploy])
def test_the_reference_has_every_public_name(package):
    reference = (DOCS / "api.md").read_text()
    names = set(package.__all__) - {"__version__"}
    assert {name for name in names if f"::: {package.__name__}.{name}\n" not in reference} == set()
