"""Generated programs give the same fingerprints, however they are divided into units."""

import itertools
import operator
import os
import random
import sys

import cloudpickle
import numpy as np
import pytest

from tests.support.loops import on_loop
from tests.worker.rig import Bench
from tidegraph.graph.recipes.instructions import PRIVATE
from tidegraph.protocol.worker_io import Execute
from tidegraph.runtime.worker.slot import Slot

PROGRAMS = int(os.environ.get("FUZZ_EXAMPLES", 40))
SEED = int(os.environ.get("FUZZ_SEED", 0))


def source(rows, dtype):
    return np.arange(rows * 96).astype(dtype).reshape(rows, 96)


def array_in(value):
    while not isinstance(value, np.ndarray):
        value = value["data"] if type(value) is dict else value[0]
    return value


def apply(step, first, second):
    return step(first, array_in(first), second)


def in_place(value, array, _):
    if array.flags.writeable:
        array[0] = array[-1]
    return value


STEPS = [
    lambda v, a, w: v,
    lambda v, a, w: a.copy(),
    lambda v, a, w: a.T,
    lambda v, a, w: a[::2],
    lambda v, a, w: a[1:] if len(a) > 1 else a,
    lambda v, a, w: a[:, :16],
    lambda v, a, w: a[:1, ::2],
    lambda v, a, w: a[::-1, ::5],
    lambda v, a, w: a.reshape(1, -1),
    lambda v, a, w: a.view("i8"),
    lambda v, a, w: a.view("f8"),
    lambda v, a, w: np.broadcast_to(a[:1], (3, a.shape[1])),
    lambda v, a, w: np.ma.masked_array(a),
    in_place,
    lambda v, a, w: {"data": a.copy(), "units": "K"},
    lambda v, a, w: {"data": a.copy(), "units": "deg C", "source": v},
    lambda v, a, w: {"data": a, "fill": np.nan, "type": np.dtype("f8"), "shape": (1, "units")},
    lambda v, a, w: [v, w, "data", b"raw", (1, "units"), np.dtype("f8")],
    lambda v, a, w: (a[:2], a[1:], a.dtype, array_in(w).dtype, a.flat[0], float("nan")),
    lambda v, a, w: (a.copy(), a.strides, a.dtype.char, a.flags.owndata, a.flags.writeable),
]


def program(rng):
    def leaf():
        return source, rng.choice([4, 1024, 4096]), rng.choice(["f8", "f8", "q", "M8[s]", ">f8"])

    dsk = {"t0": leaf()}
    for number in range(1, rng.randint(4, 9)):
        first = f"t{number - 1}" if rng.random() < 0.7 else rng.choice(list(dsk))
        second = rng.choice(list(dsk)) if rng.random() < 0.2 else first
        dsk[f"t{number}"] = apply, rng.choice(STEPS), first, second
        if rng.random() < 0.1:
            dsk[f"t{number}"] = leaf()
        elif dsk[first][0] is source and rng.random() < 0.3:
            dsk[f"t{number}"] = operator.getitem, first, slice(None, None, rng.randint(1, 3))
    return dsk


async def fingerprints(bench, graph, cuts, attempt):
    """Run it with a batch beginning at each cut. Also gives how many values were inner."""
    keys = list(graph.tasks)
    names = [graph.names[key] + 100 * attempt for key in keys]
    inputs = [[name + 100 * attempt for name in graph.inputs[key]] for key in keys]
    recipes = {name + 100 * attempt: recipe for name, recipe in graph.recipes.items()}
    readers = {name: [i for i, read in enumerate(inputs) if name in read] for name in names}
    marks, passed = {}, 0
    while (start := len(marks)) < len(keys):
        part = slice(start, end := min(x for x in [*cuts, len(keys)] if x > start))
        inner = {x: readers[x][-1] - start for x in names[part] if max(readers[x] or [end]) < end}
        columns = list(range(start, end)), names[part], inputs[part]
        order = Execute(0, 0, graph.id, *columns, inner=inner, bulky=True, retried=attempt == 2)
        bench.news.clear()
        bench.slot.execute(order, recipes, graph.preamble)
        await bench.settled(end - start)
        assert not (bench.deaths() or bench.raised())
        marks |= zip(bench.reported("assignments"), bench.reported("fingerprints"), strict=True)
        passed += len(bench.reported("passed_on"))
    bench.store.delete([name for name in names if name in bench.store.memory])
    return [marks[name] for name in names], passed


@pytest.fixture
def by_value():
    """As a script's functions travel."""
    cloudpickle.register_pickle_by_value(sys.modules[__name__])
    yield
    cloudpickle.unregister_pickle_by_value(sys.modules[__name__])


def with_room(bench):
    bench.slot = Slot(0, bench.store, bench.executors, bench._post, 64 << 20)
    bench.slot.extend_lease(float("inf"))


@on_loop
@pytest.mark.parametrize("private", [False, True], ids=["as delayed calls", "as chunks"])
async def test_no_division_into_units_changes_a_fingerprint(by_value, private):
    passed = 0
    async with Bench() as bench:
        with_room(bench)
        for seed in range(SEED, SEED + PROGRAMS):
            graph = bench.load(program(rng := random.Random(seed)))
            read = list(itertools.chain(*graph.inputs.values()))
            for name, recipe in graph.recipes.items():
                if private and read.count(name) == 1:
                    graph.recipes[name] = bytes([recipe[0] | PRIVATE]) + recipe[1:]
            places = range(len(graph.tasks))
            stored, _ = await fingerprints(bench, graph, places, 0)
            for attempt, count in enumerate([0, 0, 1, 2], 1):
                marks, inner = await fingerprints(bench, graph, rng.sample(places, count), attempt)
                assert marks == stored, f"seed {seed}, division {attempt}"
                passed += inner
    assert passed > PROGRAMS


@on_loop
@pytest.mark.parametrize(
    "make",
    [
        lambda: np.frombuffer(os.urandom(1 << 20), "i8").copy(),
        lambda: {"data": np.zeros(1 << 17), "units": os.urandom(8).hex()},
    ],
)
async def test_a_real_change_shows_in_a_unit_too(by_value, make):
    async with Bench() as bench:
        with_room(bench)
        graph = bench.load({"made": (make,), "read": (lambda x: [x], "made")})
        runs = [(await fingerprints(bench, graph, [], attempt))[0] for attempt in (0, 1)]
        assert all(map(operator.ne, *runs))
