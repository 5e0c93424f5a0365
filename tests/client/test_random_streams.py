"""No second task goes on from one state of a random stream, wherever that stream is held."""

import time
import types

import dask
import dask.array as da
import numpy as np
import pytest

from tidegraph import TaskError

BARE = {
    "bits": (np.random.PCG64, lambda bits: np.random.Generator(bits).random()),
    "older bits": (np.random.MT19937, lambda bits: bits.random_raw()),
    "counting bits": (np.random.Philox, lambda bits: np.random.RandomState(bits).rand()),
    "a sequence": (np.random.SeedSequence, lambda seeds: seeds.spawn(1)[0].spawn_key),
    "an object": (
        lambda seed: types.SimpleNamespace(generator=np.random.default_rng(seed)),
        lambda model: model.generator.random(),
    ),
}

WAYS = {
    "a graph": lambda c, use, make: c.compute([dask.delayed(use)(x) for x in [make(0)] * 2]),
    "a node": lambda c, use, make: c.compute(
        [dask.delayed(use)(x) for x in [dask.delayed(make(0))] * 2]
    ),
    "a result": lambda c, use, make: c.compute(
        [dask.delayed(use)(x) for x in [dask.delayed(make)(0)] * 2]
    ),
    "a loop": lambda _, use, make: [
        dask.delayed(str)(dask.delayed(use)(x)).compute() for x in [make(0)] * 2
    ],
    "a map": lambda c, use, make: c.gather(c.map(use, [make(0)] * 2)),
    "scattered": lambda c, use, make: c.gather(c.map(use, [c.scatter(make(0))] * 2)),
}


def refused():
    return pytest.raises(TaskError, match="give each task a seed")


@pytest.mark.parametrize("kind", BARE)
@pytest.mark.parametrize("way", WAYS)
def test_a_second_task_is_refused(client, kind, way):
    make, use = BARE[kind]
    with refused():
        WAYS[way](client, use, make)


@pytest.mark.parametrize("kind", BARE)
def test_but_one_call_may_be_computed_again(client, kind):
    make, use = BARE[kind]
    drawn, held = dask.delayed(use)(shared := make(0)), dask.delayed(bool)(shared)
    assert dask.compute(held, drawn) == (True, use(make(0)))
    assert dask.delayed(str)(drawn).compute() == str(drawn.compute()) == str(use(make(0)))


def test_tasks_may_share_what_they_do_not_move(client):
    def draw(i, seeds, bits):
        own = np.random.Generator(bits.jumped(i))
        bits.state = np.random.PCG64(0).state
        return np.random.default_rng(seeds).random(), own.random(), bits.random_raw(), seeds

    def given():
        return np.random.SeedSequence(0), np.random.PCG64(0)

    drawn = client.compute([dask.delayed(draw)(i, *x) for i, x in enumerate([given()] * 3)])
    assert [x[:3] for x in drawn] == [draw(i, *given())[:3] for i in range(3)]
    assert type(drawn[0][3]) is np.random.SeedSequence


def test_dasks_own_random_arrays_may_be_looked_at_twice(client):
    generator = da.random.default_rng(0)
    for array in generator.choice(9, 6, chunks=2), generator.choice(9, 6), generator.random(6):
        assert array.compute().sum() == array.sum().compute()


def test_any_number_of_generators_are_watched(client):
    generators = np.random.default_rng(0).spawn(100)
    client.gather(client.map(lambda x: x.random(), generators))
    with refused():
        client.submit(generators[-1].random).result()


MODULES = {
    "a model's": """
class Model: own = np.random.RandomState(0)
seed, draw = Model.own.seed, Model.own.rand
""",
    "behind a table": """
TABLE, held = [[n] for n in range(30_000)], [[random.Random(0)]]
def draw(): return held[0][0].random()
def seed(n): held[0][0].seed(n)
""",
    "aliased": "own = random.Random(0); seed, draw = own.seed, own.random",
    "NumPy's own": "from numpy.random import seed, rand as draw; seed(0)",
    "Python's own": "from random import seed, random as draw; seed(0)",
    "a subclass": "class R(random.Random): pass\nown = R(0)\n"
    "seed, draw = lambda n: own.seed(n), own.random",
    "a default": """
def draw(own=np.random.default_rng(7)): return own.random()
def seed(n): draw.__defaults__[0].bit_generator.state = np.random.PCG64(n).state
""",
}


@pytest.mark.parametrize("kind", MODULES)
@pytest.mark.parametrize("way", ["draws", "seeds", "imports"])
def test_whatever_a_module_seeds_is_watched(client, tmp_path, monkeypatch, kind, way):
    (code := tmp_path / "code").mkdir()
    (code / "seeding.py").write_text(f"import random, numpy as np\n{MODULES[kind]}\nFIRST = draw()")
    monkeypatch.syspath_prepend(code)

    def use(i):
        (tmp_path / f"met-{i}").touch()
        while not (tmp_path / f"met-{1 - i}").exists():
            time.sleep(0.01)
        seeding = __import__("seeding")
        if way == "seeds":
            seeding.seed(0)
            seeding.draw()
        return seeding.FIRST if way == "imports" else seeding.draw()

    futures = client.map(use, range(2))
    if way == "draws":
        with refused():
            client.gather(futures)
    else:
        assert len(set(client.gather(futures))) == 1


@pytest.mark.parametrize("way", ["unused", "used", "used first", "one process"])
def test_only_a_seed_that_goes_unused_may_be_repeated(client, tmp_path, monkeypatch, way):
    pytest.importorskip("sklearn")
    (code := tmp_path / "code").mkdir()
    (code / "fitting.py").write_text(f"import numpy\nnumpy.random.seed({1000 + len(way)})")
    monkeypatch.syspath_prepend(code)

    def fit(i, count, draws=False):
        from sklearn.linear_model import Lasso
        from sklearn.svm import SVC

        (tmp_path / f"met-{i}").touch()
        while len(list(tmp_path.glob("met-*"))) < count:
            time.sleep(0.01)
        __import__("fitting")
        Lasso(0.01, selection="random" if way == "used" else "cyclic").fit([[0], [1]], [0, 1])
        model = SVC().fit([[0], [1]], [0, 1])
        return np.random.rand() if draws else model.predict([[1]])[0]

    if way == "one process":
        (serial := np.random.RandomState(1000 + len(way))).randint(2**31 - 1, size=2)
        assert client.submit(fit, 0, 1, draws=True).result() == serial.rand()
    elif way == "unused":
        assert client.gather(client.map(fit, range(6), count=2)) == [1] * 6
        with refused():
            client.submit(fit, 0, 1, draws=True).result()
    else:
        with refused():
            client.gather(client.map(fit, range(2), [2, 2], [way == "used first", False]))
