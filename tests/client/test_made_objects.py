"""What a task makes keeps its identity, and the analyst's units and modules their meaning."""

import dataclasses
import enum
import importlib
import subprocess
import sys

import dask
import pytest

from tidegraph.values import encode, makers


def test_sentinels_that_tasks_make_are_each_one_object(client):
    one, other = (dask.delayed(lambda: [object(), object()])() for _ in range(2))
    first, boxed, second = client.compute(one, dask.delayed(tuple)(one), other)
    assert first == list(boxed)
    assert len({*first, *second}) == 4


def test_each_run_of_a_task_gives_its_classes_the_same_ids(monkeypatch):
    def make():
        @dataclasses.dataclass
        class Local:
            number: int

        return Local(1), object()

    def run(number):
        monkeypatch.setattr(makers, "running", lambda: ("task", number))
        return bytes(encode(make()))

    assert run(1) == run(2)


def test_a_task_may_write_a_module_and_import_it_again(client, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)

    def generate():
        for text in ("1", "20"):
            (tmp_path / "generated.py").write_text(f"VALUE = {text}")
            importlib.invalidate_caches()
            sys.modules.pop("generated", None)
            yield importlib.import_module("generated").VALUE

    assert client.submit(lambda: list(generate())).result() == [1, 20]


@pytest.mark.slow
def test_tasks_have_the_application_registry_of_their_graph(client):
    pint = pytest.importorskip("pint")
    before = pint.get_application_registry().get()
    own = pint.UnitRegistry(on_redefinition="ignore", system="cgs")
    own.define("year = 365 * day = a = yr")
    own.define("dog_year = 52 * day")

    def convert(days):
        return days.to("year").m, pint.Quantity(1, "km").to_base_units().m

    try:
        for registry in (own, before, own):
            pint.set_application_registry(registry)
            days = registry.Quantity(365, "day")
            assert client.submit(convert, days).result() == convert(days)
        assert client.submit(lambda: pint.Quantity(52, "day").to("dog_year")).result().m == 1
    finally:
        pint.set_application_registry(before)


SCRIPT = """
import sys, types, dask, tidegraph
SCALE, SETTINGS, MODEL = 1, {"shift": 0}, types.SimpleNamespace(weight=0)

def scaled(x):
    return x * SCALE + SETTINGS["shift"]

def fit():
    MODEL.weight = 7
    return lambda: MODEL.weight

def rebind():
    global SCALE
    SCALE = 9
    return lambda: SCALE

with tidegraph.Client(sys.argv[1]) as client:
    held = [scaled, lambda x: x * SCALE]
    back = client.submit(list, held).result()
    persisted = dask.delayed(list)(held).persist()
    kept = [persisted, *client.scatter([held]), client.submit(list, held)]
    assert back[0] is scaled
    SCALE, SETTINGS["shift"] = 2, 10
    use = lambda functions: [function(1) for function in functions]
    assert use(back) == [12, 2]
    assert [dask.delayed(use)(each).compute() for each in kept] == [[12, 2]] * 3
    assert client.gather(client.map(use, kept[1:])) == [[12, 2]] * 2
    assert client.submit(fit).result()() == 7
    assert client.submit(rebind).result()() == 9
"""


def test_a_scripts_function_in_a_value_has_its_globals_as_they_are(cluster):
    subprocess.run([sys.executable, "-c", SCRIPT, cluster.cluster_file], check=True, timeout=240)


def test_slots_and_an_enumerations_attributes_travel(client):
    @dataclasses.dataclass(slots=True)
    class Point:
        x: int = 1

    class Planet(enum.Enum):
        EARTH = 6, 1

        def __init__(self, mass, moons):
            self.mass, self.moons = mass, moons

    made = client.submit(lambda: (Point(Planet.EARTH.mass), Planet.EARTH))
    assert made.result() == (Point(6), Planet.EARTH)


RELABELLED = """
import sys, tidegraph

def model(x: list[int] | None = None):
    return 1

def outer():
    return model.__name__

def change(function, name, value):
    setattr(function, name, value)
    return function

model.__doc__ = "long" * 5000
with tidegraph.Client(sys.argv[1]) as client:
    assert client.submit(lambda: model).result() is model
    for name in "__name__", "__qualname__", "__doc__", "__module__":
        assert getattr(client.submit(change, model, name, "new").result(), name) == "new", name
    assert client.submit(change, model, "__code__", (lambda x: 2).__code__).result()() == 2
    noted = client.submit(lambda: model.__annotations__.update(x=int) or model).result()
    assert noted.__annotations__ == {"x": int}
    assert client.submit(lambda: change(model, "__name__", "new") and outer).result()() == "new"
"""


def test_a_scripts_function_comes_back_as_a_task_has_labelled_it(cluster):
    command = [sys.executable, "-c", RELABELLED, cluster.cluster_file]
    subprocess.run(command, check=True, timeout=240)


NOT_PLAIN = """
import sys, types, dask, numpy as np, pandas as pd, tidegraph
WEIGHTS, TABLE = np.ones(3), pd.DataFrame({"x": [1], "name": ["a"]})
MODEL, LARGE = types.SimpleNamespace(weights=np.ones(1)), np.ones(1_000_000)

def helper():
    return 1

def weigh(extra=np.zeros(1)):
    return WEIGHTS[0] + extra[0]

def large():
    return LARGE[0]

def fit():
    MODEL.weights[0] = 7
    return [lambda: MODEL.weights[0], predict, lambda: predict()]

def predict():
    return MODEL.weights[0]

def use(functions):
    return [function() for function in functions]

with tidegraph.Client(sys.argv[1]) as client:
    held = [weigh, lambda: TABLE.x[0], lambda: predict(), lambda: helper()]
    back = dask.delayed(list)(held).compute()
    persisted = dask.delayed(list)(held).persist()
    kept = [persisted, *client.scatter([held]), client.submit(list, held)]
    fitted, old = client.submit(fit), client.submit(lambda: [large])
    assert back[0] is weigh and old.result() == [large]

    WEIGHTS = WEIGHTS * 2
    TABLE.loc[0, "x"], MODEL.weights[0], LARGE[0] = 3, 4, 6
    def helper():
        return 5

    assert use(back) == [2, 3, 4, 5]
    assert [dask.delayed(use)(each).compute() for each in kept] == [[2, 3, 4, 5]] * 3
    assert client.gather(client.map(use, kept[1:])) == [[2, 3, 4, 5]] * 2
    assert use(client.submit(list, kept[2]).result()) == [2, 3, 4, 5]
    assert use(fitted.result()) == client.submit(use, fitted).result() == [7] * 3

    assert "LARGE has changed" in str(client.submit(use, old).exception())
    assert client.submit(len, client.submit(list, old)).result() == 1
    assert client.submit(use, client.submit(lambda: [large])).result() == [6]

    class Unloadable:
        def __reduce__(self):
            return int, ("no number",)
    TABLE = Unloadable()
    assert client.submit(len, kept[2]).result() == 4
    assert "TABLE has changed" in str(client.submit(use, kept[2]).exception())

    RNG = np.random.default_rng(0)
    draws = client.submit(lambda: [lambda: RNG.random()])
    RNG.random()
    assert client.submit(use, draws).result() == np.random.default_rng(0).random(2)[1]
    assert "random generator" in str(client.submit(use, draws).exception())

    model, function = client.submit(lambda: (MODEL, predict)).result()
    model.weights[0] = 8
    assert function() == 8
"""


def test_so_it_has_those_that_are_arrays_models_or_functions(cluster):
    subprocess.run([sys.executable, "-c", NOT_PLAIN, cluster.cluster_file], check=True, timeout=240)


EVICTED = """
import functools, sys, numpy as np, tidegraph
OFFSET = 0

@functools.lru_cache(1)
def grid(year):
    return np.full(400_000, year + OFFSET)

with tidegraph.Client(sys.argv[1]) as client:
    grid(1)
    kept = client.scatter(lambda year: grid(year)[0])
    grid(2)
    OFFSET = 10
    assert client.submit(lambda function: function(1), kept).result() == 11
    error = client.submit(lambda function: function(2), kept).exception()
    assert "too large to send" in str(error), error
    grid.cache_clear()
    assert client.submit(lambda function: function(2), kept).result() == 12
"""


def test_a_large_cache_that_has_changed_refuses_only_what_it_holds(cluster):
    subprocess.run([sys.executable, "-c", EVICTED, cluster.cluster_file], check=True, timeout=240)
