"""What V418 leaves open, and the right programs that its rule for seeds refuses."""

import statistics
import subprocess

import numpy as np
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


@open_bug("N624: a draw counts unless its library is known to drop it")
def test_a_script_that_seeds_may_make_any_call_that_drops_what_it_draws(client):
    def fit(target):
        from sklearn.tree import DecisionTreeRegressor

        return DecisionTreeRegressor().fit([[0], [1]], [0, target]).predict([[1]])

    np.random.seed(0)
    try:
        client.gather(client.map(fit, [3, 4]))
    except TaskError as error:
        expect("give each task a seed" not in str(error), "they were refused")
        raise
