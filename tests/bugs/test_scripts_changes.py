"""V418: what the script changes in a library, and its variables as programs read them."""

import statistics
import subprocess

import pytest

from tests.bugs.marks import expect, open_bug
from tidegraph import TaskError

pytestmark = pytest.mark.slow


@open_bug("V418: the script's own changes to a library are neither sent nor refused")
def test_the_scripts_change_to_a_library_reaches_a_task_or_it_raises(client, monkeypatch):
    monkeypatch.setattr(statistics, "mean", max)
    try:
        found = client.submit(lambda: statistics.mean([1, 3])).result()
    except TaskError:
        return
    expect(found == 3, "it has the library's own function")


@open_bug("V418: a program has the worker's value of a variable that no code names")
def test_a_program_has_the_scripts_variable_or_its_task_raises(rig, tmp_path):
    name = "OF_A_WORKER_" + tmp_path.name[-1].upper()
    (program := tmp_path / "run.sh").write_text(f"echo ${{{name}:-historical}}")
    rig.start(0)
    rig.add_worker(within=("env", f"{name}=ssp585"))
    try:
        found = rig.client.submit(subprocess.check_output, ["sh", program]).result()
    except TaskError:
        return
    expect(found == subprocess.check_output(["sh", program]), "it has the worker's")
