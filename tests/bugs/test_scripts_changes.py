"""What V418 leaves open, and the right programs that its rule for seeds refuses."""

import os
import random
import statistics
import subprocess
import sys
import time

import numpy as np
import pytest

from tests.bugs.marks import expect, open_bug
from tidegraph import Client, TaskError
from tidegraph.values import shared_seeds

pytestmark = pytest.mark.slow


@open_bug("V418: the script's own changes to a library are neither sent nor refused")
def test_the_scripts_change_to_a_library_reaches_a_task_or_it_raises(client, monkeypatch):
    monkeypatch.setattr(statistics, "mean", max)
    try:
        found = client.submit(lambda: statistics.mean([1, 3])).result()
    except TaskError:
        return
    expect(found == 3, "it has the library's own function")


def test_a_shell_script_has_the_scripts_variable_or_its_task_raises(rig, tmp_path):
    """No code may spell out the names, or they would be sent."""
    workers, scripts, empty = (f"OF_{x}_{len(tmp_path.name)}" for x in "ABC")
    for name in workers, scripts, empty:
        (tmp_path / f"{name[3]}.sh").write_text(f"{name}=${{{name}:-historical}}\necho ${name}")
    (tmp_path / "D.sh").write_text(f"{scripts}=its-own\necho ${scripts}")
    rig.start(0)
    rig.add_worker(within=("env", *(f"{x}=ssp585" for x in (workers, scripts, empty))))
    script = """
import os, subprocess, sys, tidegraph
client = tidegraph.Client(sys.argv[1])
def run(file): return subprocess.check_output(["sh", file], text=True)
def copied(file): return subprocess.check_output(f"sh {file}", shell=True, env={**os.environ})
def system(file): return os.system(f"sh {file} | grep -q ssp")
for way in run, copied, system:
    for file in "A.sh", "C.sh", "D.sh":
        assert client.submit(way, file).result() == way(file), (way, file)
    assert "was not sent" in str(client.submit(way, "B.sh").exception()), way
"""
    given = os.environ | {scripts: "ssp126", empty: ""}
    command = [sys.executable, "-c", script, rig.cluster_file]
    subprocess.run(command, check=True, cwd=tmp_path, env=given)


@open_bug("V418: a program has the worker's value of a variable that no text names")
def test_a_program_has_the_scripts_variable_or_its_task_raises(rig, tmp_path):
    name = "OF_A_WORKER_" + tmp_path.name[-1].upper()
    (program := tmp_path / "run.sh").write_text(f"printenv {name} || echo historical")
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


@open_bug("V695: draws are compared only among one client's tasks")
def test_a_second_client_does_not_repeat_the_seeds_numbers(rig):
    rig.start(1)
    np.random.seed(695)
    first = rig.client.submit(np.random.random).result()
    with Client(rig.cluster_file) as second:
        future = second.submit(np.random.random)
        expect(future.exception() or future.result() != first, "it drew the same number")


@open_bug("V695: a seeding hides the draws before it, unless the seed is the script's")
def test_tasks_that_draw_from_their_own_imports_seed_and_then_seed_differ(
    client, tmp_path, monkeypatch
):
    (code := tmp_path / "code").mkdir()
    (code / "seeded_695.py").write_text("import numpy\nnumpy.random.seed(0)")
    monkeypatch.syspath_prepend(code)

    def draw(member):
        (tmp_path / f"met-{member}").touch()
        while len(list(tmp_path.glob("met-*"))) < 2:
            time.sleep(0.01)
        __import__("seeded_695")
        return np.random.random(), np.random.seed(member)

    futures = client.map(draw, [1, 2])
    if not any(x.exception() for x in futures):
        expect(len(set(client.gather(futures))) == 2, "they drew the same number")


@open_bug("V695: the generator is run backwards only so far")
def test_a_seed_from_before_our_import_shows_after_many_draws():
    (generator := random.Random(0)).getrandbits(32 * 50_000)
    expect(shared_seeds._was_seeded(generator.getstate()[1]), "it was taken for chance")


@open_bug("V695: a state by chance is not sent, since libraries put such states back too")
def test_an_unseeded_state_that_is_put_back_repeats_its_numbers(client):
    state = np.random.get_state()
    first = client.submit(np.random.random).result()
    np.random.set_state(state)
    future = client.submit(np.random.random)
    expect(future.exception() or future.result() == first, "it drew another number")
