"""After the script's ``seed``, a task that draws gets the serial numbers or raises."""

# ruff: noqa: F811

import contextlib
import random
import subprocess
import sys

import numpy as np
import pytest

from tests.client.test_module_values import load, lone  # noqa: F401
from tidegraph import Client, TaskError
from tidegraph.values import shared_seeds

SHARED = {"Python's": random, "NumPy's": np.random}


@pytest.fixture
def run(lone):
    with Client(lone) as client:
        yield lambda *call: client.submit(*call, pure=False).result()


def refused():
    return pytest.raises(TaskError, match="give each task a seed")


def serial(shared, seed):
    return (random.Random if shared is random else np.random.RandomState)(seed).random()


@pytest.mark.parametrize("shared", SHARED.values(), ids=SHARED)
def test_one_task_gets_the_serial_numbers_and_the_next_raises(run, shared):
    for _ in range(2):
        shared.seed(7)
        assert run(abs, -1) == 1
        assert run(shared.random) == serial(shared, 7)
        with refused():
            run(shared.random)
        shared.random()
        with refused():
            run(shared.random)


@pytest.mark.parametrize("shared", SHARED.values(), ids=SHARED)
def test_tasks_may_seed_for_themselves_or_fail(run, shared):
    def draw(seed):
        shared.seed(seed)
        return shared.random()

    shared.seed(7)
    assert [run(draw, x) for x in (7, 7, 8)] == [serial(shared, x) for x in (7, 7, 8)]
    with pytest.raises(ZeroDivisionError):
        run(lambda: shared.random() / 0)
    assert run(shared.random) == serial(shared, 7)


@pytest.mark.parametrize("shared", SHARED.values(), ids=SHARED)
@pytest.mark.parametrize("when", ["before", "after"])
def test_a_draw_counts_beside_a_helper_that_seeds(run, shared, when):
    def draw():
        get, put = ("getstate", "setstate") if shared is random else ("get_state", "set_state")
        first = when == "before" and shared.random()
        state = getattr(shared, get)()
        shared.seed(1), shared.random()
        return first or getattr(shared, put)(state) or shared.random()

    shared.seed(7)
    assert run(draw) == serial(shared, 7)
    with refused():
        run(draw)


def test_the_script_may_draw_between_graphs_but_a_long_loop_has_one_setting(run):
    np.random.seed(7)
    run(abs, np.random.random())
    np.random.random()
    assert run(np.random.random) == np.random.random()
    sent = [(np.random.random(), shared_seeds.read_numpy(np.random))[1] for _ in range(20)]
    assert sent[-1] == sent[-2]


@pytest.mark.parametrize("shared", SHARED.values(), ids=SHARED)
def test_a_seed_reaches_no_graph_that_has_none(run, shared):
    shared.seed(7)
    run(abs, -1)
    shared.seed()
    assert len({serial(shared, 7), run(shared.random), run(shared.random)}) == 3


@pytest.mark.parametrize("where", ["seed(1)", "def __tidegraph_setup__(): seed(1)"])
def test_the_scripts_seed_is_later_than_its_modules(run, load, where):
    helper = load(f"from numpy.random import seed, random\n{where}\ndef get(): return random()")
    run(helper.get)
    np.random.seed(7)
    assert run(helper.get) == serial(np.random, 7)


def test_a_seed_that_the_script_has_taken_back_is_none(run):
    state = random.getstate()
    random.seed(1)
    random.setstate(state)
    assert run(random.random) != run(random.random)


def test_a_seed_of_none_is_none_even_after_draws(run):
    np.random.seed(None)
    np.random.random(1000)
    assert run(np.random.random) != run(np.random.random)


@pytest.mark.parametrize("seeds", [False, True])
def test_so_is_a_state_by_chance_that_is_put_back(run, seeds):
    state = np.random.get_state()
    if seeds:
        np.random.seed(1)
    np.random.random(1000)
    np.random.set_state(state)
    assert run(np.random.random) != run(np.random.random)


def test_a_seeded_state_that_is_put_back_is_no_new_seed(run):
    np.random.seed(7)
    assert run(np.random.random) == serial(np.random, 7)
    state = np.random.get_state()
    np.random.seed(1)
    np.random.set_state(state)
    with refused():
        run(np.random.random)


def test_a_state_that_the_script_sets_is_a_seed(run):
    np.random.set_state(np.random.RandomState(690).get_state())
    assert run(np.random.random) == serial(np.random, 690)
    with refused():
        run(np.random.random)


def test_a_seed_from_before_our_import_goes_on_as_it_would(lone, load):
    script = f"""
import numpy as np
np.random.seed(7), np.random.normal()
import tidegraph
serial = np.random.RandomState(7).normal(size=3)
with tidegraph.Client({str(lone.cluster_file)!r}) as client:
    assert list(client.submit(np.random.normal, size=2).result()) == list(serial[1:])
assert list(np.random.normal(size=2)) == list(serial[1:])
"""
    subprocess.run([sys.executable, "-c", script], check=True)


def test_a_spare_normal_number_is_a_draw_too(run):
    np.random.seed(7)
    np.random.normal()
    assert run(np.random.normal) == np.random.RandomState(7).normal(size=2)[1]
    with refused():
        run(np.random.normal)


DROPPING = """
import numpy, scipy.interpolate, scipy.linalg
from sklearn import covariance, ensemble, linear_model, svm
X = numpy.random.default_rng(0).normal(size=(60, 3))
Y = X[:, 0] + X[:, 1] ** 2
def call(text, draws):
    return eval(text), draws and numpy.random.random()
"""
UNUSED = [
    "linear_model.LassoCV(cv=2, alphas=5).fit(X, Y).coef_",
    "linear_model.ElasticNetCV(cv=3, alphas=5, n_jobs=3).fit(X, Y).coef_",
    "linear_model.MultiTaskLasso().fit(X, X).coef_",
    "covariance.GraphicalLasso().fit(X).precision_",
    "svm.LinearSVC().fit(X, Y > 1).coef_",
    "ensemble.HistGradientBoostingRegressor(max_iter=2).fit(X, Y).predict(X)",
]
USED = [
    "scipy.linalg.logm(X.T @ X)",
    "scipy.interpolate.BarycentricInterpolator(X[:5, 0], Y[:5])(0)",
    "linear_model.LassoCV(cv=2, alphas=5, selection='random').fit(X, Y).coef_",
    "svm.LinearSVC(dual=True, C=0.01).fit(X, Y > 1).coef_",
    "ensemble.HistGradientBoostingRegressor(max_iter=2, early_stopping=True).fit(X, Y).predict(X)",
    "ensemble.HistGradientBoostingRegressor(max_iter=2, max_features=0.5).fit(X, Y).predict(X)",
]


@pytest.mark.slow
@pytest.mark.parametrize("call", UNUSED + USED)
def test_any_number_of_tasks_may_draw_a_seed_that_they_do_not_use(run, load, call):
    helper = load(DROPPING)
    np.random.seed(7)
    answer, number = helper.call(call, True)
    np.random.seed(7)
    np.testing.assert_equal(run(helper.call, call, True), (answer, number))
    with refused() if call in USED else contextlib.nullcontext():
        np.testing.assert_equal(run(helper.call, call, False)[0], answer)


@pytest.mark.slow
def test_a_draw_is_not_excused_by_an_earlier_tasks_unused_one(run, load):
    helper = load(DROPPING)
    np.random.seed(7)
    run(helper.call, "svm.SVC().fit(X, Y > 1).n_iter_", False)
    with refused():
        run(np.random.randint, 8)


def test_a_pause_before_a_retry_is_no_draw(run):
    def pause():
        from botocore import retryhandler
        from botocore.retries import standard

        retryhandler.delay_exponential("rand", 2, 1)
        return standard.ExponentialBackoff()._random()

    random.seed(7)
    assert run(pause) != run(pause)


@pytest.mark.parametrize("draws", [0, 1, 5000])
@pytest.mark.parametrize("seed", [0, 2**70, "a text", None])
def test_a_seed_from_before_our_import_shows_in_the_state(seed, draws):
    (generator := random.Random(seed)).getrandbits(32 * draws)
    assert shared_seeds._was_seeded(generator.getstate()[1]) == (seed is not None)


@pytest.mark.parametrize("kind", ["Sobol", "Halton"])
def test_a_sampler_that_goes_on_by_a_count_is_a_generator_too(run, load, kind):
    helper = load(f"from scipy.stats import qmc\nK = qmc.{kind}\nS = K(1, seed=0)")
    sampler, first = helper.K(1, seed=0), helper.K(1, seed=0).random().item()
    for _ in range(2):
        assert run(lambda x: x.reset().random().item(), sampler) == first
    for call in (lambda x: x.random().item(), sampler), (lambda: helper.S.random().item(),):
        assert run(*call) == first
        helper.COUNT = len(call)  # so that the next task has a new copy of the module
        with refused():
            run(*call)
