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


@open_bug("N636: after a draw, NumPy's state does not show that its seed was by chance")
def test_tasks_may_draw_after_a_seed_of_none(client):
    np.random.seed(None)
    np.random.random()
    try:
        client.gather([client.submit(np.random.random, pure=False) for _ in range(2)])
    except TaskError as error:
        expect("give each task a seed" not in str(error), "they were refused")
        raise


@open_bug("N624: any draw counts, though the answer does not depend on it")
def test_a_script_that_seeds_may_fit_models_that_are_not_random(client):
    def fit(target):
        from sklearn.linear_model import LassoCV

        return LassoCV(cv=2).fit(np.eye(4), [0, 1, 2, target]).alpha_

    np.random.seed(0)
    try:
        client.gather(client.map(fit, [3, 4]))
    except TaskError as error:
        expect("give each task a seed" not in str(error), "they were refused")
        raise


@open_bug("V418: NumPy's generator does not show that its state was set")
def test_a_state_that_the_script_sets_reaches_a_task_or_it_raises(client):
    np.random.set_state(np.random.RandomState(0).get_state())
    try:
        found = client.submit(np.random.random, pure=False).result()
    except TaskError:
        return
    expect(found == np.random.RandomState(0).random(), "it drew other numbers")
