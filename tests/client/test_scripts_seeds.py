"""After the script's ``seed``, a task that draws gets the serial numbers or raises."""

# ruff: noqa: F811

import random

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
