"""Tasks that share a random generator never draw the same numbers in silence."""

import copy
import functools
import random
import types

import dask
import dask.array as da
import dask.bag as db
import numpy as np
import pytest

from tests.graph.serial_runner import get
from tidegraph import TaskError

kinds = pytest.mark.parametrize(
    "kind", [np.random.default_rng, np.random.RandomState, random.Random]
)


def draw(_, generator):
    return generator.random()


def each(function, *arguments):
    return [dask.delayed(function)(i, *arguments) for i in range(3)]


class Model:
    def __init__(self, generator):
        self.generator, self.spare = generator, random.Random(1)

    def noise(self):
        return self.generator.random()


WAYS = {
    "argument": lambda g: each(draw, g),
    "delayed": lambda g: each(draw, dask.delayed(g)),
    "closure": lambda g: each(lambda _: g.random()),
    "global": lambda g: each(eval("lambda _: g.random()", {"__name__": "__main__", "g": g})),
    "partial": lambda g: each(functools.partial(draw, generator=g)),
    "method": lambda g: [dask.delayed(g.random)() for _ in range(2)],
    "attribute": lambda g: each(lambda _, model: model.g.random(), types.SimpleNamespace(g=g)),
    "bound methods": lambda g: [dask.delayed(m.noise)() for m in [Model(g)] * 2],
    "a model with two": lambda g: each(lambda _, m: m.noise(), Model(g)),
    "two functions": lambda g: [dask.delayed(draw)(0, g), dask.delayed(lambda: g.random())()],
    "blocks": lambda g: da.ones(3, chunks=1).map_blocks(lambda x: x * g.random(), dtype=float),
    "many blocks": lambda g: da.ones(1200, chunks=1).map_blocks(draw, generator=g, meta=np.ones(0)),
}


@kinds
@pytest.mark.parametrize("way", WAYS)
def test_a_second_task_that_draws_raises(kind, way):
    with pytest.raises(RuntimeError, match="give each task a seed"):
        dask.compute(WAYS[way](kind(0)), scheduler=get)


def test_so_does_one_of_a_plain_graph():
    generator = np.random.default_rng(0)
    graph = dict.fromkeys("abc", (lambda: generator.random(),))
    with pytest.raises(RuntimeError, match="give each task a seed"):
        get(graph, list(graph))


def test_so_does_a_later_call_of_a_map(client):
    futures = client.map(draw, range(3), generator=np.random.default_rng(0))
    assert futures[0].result() == np.random.default_rng(0).random()
    with pytest.raises(TaskError, match="give each task a seed"):
        futures[2].result()


@kinds
def test_so_do_the_later_readers_of_a_scattered_one(client, kind):
    scattered = client.scatter(kind(0))
    for futures in (
        client.map(draw, range(3), [scattered] * 3),
        client.map(draw, range(3), generator=scattered),
    ):
        assert futures[0].result() == kind(0).random()
        with pytest.raises(TaskError, match="give each task a seed"):
            futures[2].result()
    assert client.compute(dask.delayed(draw)(0, scattered)) == (kind(0).random(),)
    with pytest.raises(TaskError, match="give each task a seed"):
        client.compute(each(draw, scattered))


def restarted(_, generator):
    generator.bit_generator.state = np.random.default_rng(0).bit_generator.state
    return generator.random(), copy.deepcopy(generator).spawn(1)[0].random()


def reseeded(seed, generator):
    generator.seed(seed)
    return generator.random()


RIGHT = {
    "one task": lambda: dask.delayed(draw)(0, np.random.default_rng(0)),
    "spawned": lambda: [dask.delayed(draw)(0, g) for g in np.random.default_rng(0).spawn(3)],
    "copied": lambda: each(lambda _, g: copy.deepcopy(g).random(), np.random.RandomState(0)),
    "copied too": lambda: each(lambda _, g: copy.deepcopy(g).random(), random.Random(0)),
    "seeded again": lambda: each(reseeded, np.random.RandomState(1)),
    "state set": lambda: each(restarted, np.random.default_rng(0)),
    "delayed, and seeded": lambda: each(reseeded, dask.delayed(random.Random(1))),
    "only held": lambda: each(lambda i, g: isinstance(g, random.Random), random.Random(0)),
    "one of two draws": lambda: dask.delayed(lambda _, settings: settings.g.random())(
        dask.delayed(bool)(settings := types.SimpleNamespace(g=random.Random(0))), settings
    ),
    "dask's": lambda: da.random.default_rng(0).random(6, chunks=2).sum(),
    "dask's older": lambda: da.random.RandomState(0).choice(9, 6, chunks=2).sum(),
}


@pytest.mark.parametrize("name", RIGHT)
def test_code_that_is_right_is_not_refused(name):
    serial = dask.compute(RIGHT[name](), scheduler="sync")
    assert dask.compute(RIGHT[name](), scheduler=get) == serial


def pick(i, generators):
    return generators[i].random()


def pick_block(block, generators, block_id=None):
    return block + pick(block_id[0], generators)


def zeros():
    return da.zeros(3, chunks=1)


CHOICES = {
    "closure": lambda gs: each(lambda i: pick(i, gs)),
    "argument": lambda gs: each(pick, gs),
    "dictionary": lambda gs: each(pick, dict(enumerate(gs))),
    "delayed items": lambda gs: each(pick, list(map(dask.delayed, gs))),
    "delayed list": lambda gs: each(pick, dask.delayed(gs)),
    "members": lambda gs: each(lambda i, models: models[i].noise(), list(map(Model, gs))),
    "blocks": lambda gs: zeros().map_blocks(pick_block, gs, meta=np.ones(0)).sum(),
    "keyword": lambda gs: zeros().map_blocks(pick_block, generators=gs, meta=np.ones(0)).sum(),
    "bag": lambda gs: db.from_sequence(range(3), npartitions=3).map(pick, gs),
    "partitions": lambda gs: db.from_sequence(range(3), npartitions=3).map_partitions(
        lambda part, gs: [pick(i, gs) for i in part], gs
    ),
}


@pytest.mark.parametrize("way", CHOICES)
def test_each_task_may_choose_its_own_from_a_collection(way):
    serial, ours = (
        dask.compute(CHOICES[way](np.random.default_rng(0).spawn(3)), scheduler=scheduler)
        for scheduler in ("sync", get)
    )
    assert ours == serial


def test_so_may_each_call_of_a_map(client):
    generators = np.random.default_rng(0).spawn(3)
    serial = [generator.random() for generator in copy.deepcopy(generators)]
    scattered = client.scatter(generators)
    for futures in (
        client.map(lambda i: pick(i, generators), range(3)),
        client.map(pick, range(3), generators=generators),
        client.map(pick, range(3), [generators] * 3),
        client.map(pick, range(3), generators=scattered),
    ):
        assert client.gather(futures) == serial
    assert client.compute(each(pick, scattered)) == serial
