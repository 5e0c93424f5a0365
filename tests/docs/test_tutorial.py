"""The tutorial and the API reference say what is so."""

import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import tidegraph
import tidegraph.deploy
from tests.docs.pages import DOCS, blocks, files


def run(folder, *command):
    variables = {k: v for k, v in os.environ.items() if not k.startswith("TIDEGRAPH_")}
    variables["PATH"] = f"{Path(sys.executable).parent}:{variables['PATH']}"
    with (folder / "output").open("w") as output:
        process = subprocess.Popen(
            command, cwd=folder, env=variables, stdout=output, start_new_session=True
        )
    try:
        assert process.wait() == 0
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    return (folder / "output").read_text()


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
