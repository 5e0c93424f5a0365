"""Tasks that share a random generator never draw the same numbers in silence."""

import concurrent.futures
import contextlib
import copy
import functools
import pickle
import random
import threading
import time
import types

import dask
import dask.array as da
import dask.bag as db
import numpy as np
import pytest

from tests.graph.serial_runner import get
from tidegraph import TaskError, at_most_once, keep_files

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
        client.map(draw, range(3), [client.scatter(kind(0))] * 3),
        client.map(draw, range(3), generator=client.scatter(kind(0))),
    ):
        assert futures[0].result() == kind(0).random()
        with pytest.raises(TaskError, match="give each task a seed"):
            futures[2].result()
    assert client.compute(dask.delayed(draw)(0, scattered)) == (kind(0).random(),)
    with pytest.raises(TaskError, match="give each task a seed"):
        client.compute(dask.delayed(draw)(0, scattered))
    with pytest.raises(TaskError, match="give each task a seed"):
        client.compute(each(draw, client.scatter(kind(0))))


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


MAPS = {
    "closure": lambda c, gs: c.gather(c.map(lambda i: pick(i, gs), range(3))),
    "keyword": lambda c, gs: c.gather(c.map(pick, range(3), generators=gs)),
    "argument": lambda c, gs: c.gather(c.map(pick, range(3), [gs] * 3)),
    "scattered": lambda c, gs: c.gather(c.map(pick, range(3), generators=gs)),
    "scattered, in a graph": lambda c, gs: c.compute(each(pick, gs)),
}


@pytest.mark.parametrize("way", MAPS)
def test_so_may_each_call_of_a_map_once(client, way):
    generators = np.random.default_rng(0).spawn(3)
    serial = [generator.random() for generator in copy.deepcopy(generators)]
    given = client.scatter(generators) if "scattered" in way else generators
    assert MAPS[way](client, given) == serial
    with pytest.raises(TaskError, match="give each task a seed"):
        MAPS[way](client, given)


class Experiment(Model):
    def logged(method):
        return lambda *arguments: method(*arguments)

    @logged
    def load(self):
        return 1

    @logged
    def add_noise(self, data):
        return data + self.noise()

    def step(self, draws):
        return self.noise() if draws else 0


def made(kind=np.random.default_rng):
    return dask.delayed(kind)(0)


def peek(_, generator):
    state, drawn = generator.getstate(), generator.random()
    generator.setstate(state)
    return drawn


def peek_bits(_, generator):
    state, drawn = generator.bit_generator.state, generator.random()
    generator.bit_generator.state = state
    return drawn


ONE_DRAWS = {
    "decorated": lambda e: dask.delayed(e.add_noise)(dask.delayed(e.load)()),
    "partials": lambda e: [dask.delayed(functools.partial(e.step, x))() for x in (0, 1, 0)],
    "the last of a kind": lambda e: each(lambda i, given: given.step(i == 2), e),
    "a result": lambda _: each(lambda i, g: i == 1 and g.random(), made()),
    "a result, copied": lambda _: each(lambda _, g: copy.deepcopy(g).random(), made()),
    "a result, seeded": lambda _: each(reseeded, made(random.Random)),
    "a result, set": lambda _: each(restarted, made()),
    "a result, put back": lambda _: each(peek, made(random.Random)),
    "a result, its bits put back": lambda _: each(peek_bits, made()),
    "handed on": lambda _: dask.delayed(draw)(
        0, dask.delayed(lambda g: (g.random(), g))(made())[1]
    ),
}


@pytest.mark.parametrize("way", ONE_DRAWS)
def test_the_only_task_to_draw_from_a_state_may(client, way):
    serial, ours = (
        dask.compute(ONE_DRAWS[way](Experiment(np.random.default_rng(0))), scheduler=scheduler)
        for scheduler in ("sync", client.get)
    )
    assert ours == serial


def calling(methods):
    return each(lambda _, methods: methods[0](0, 1), methods)


TWO_DRAW = {
    "a result": lambda _: each(draw, made()),
    "in a result": lambda _: each(lambda _, m: m.noise(), dask.delayed(Model)(made())),
    "passed on": lambda _: [draw(0, g := made()), draw(0, dask.delayed(lambda x: [x])(g)[0])],
    "in a delayed object": lambda m: each(lambda _, x: x.noise(), dask.delayed(m)),
    "through its bits": lambda _: each(lambda _, g: g.bit_generator.random_raw(), made()),
    "spawning": lambda _: each(lambda _, g: g._bit_generator.seed_seq.spawn(1), made()),
    "a kept method": lambda _: calling(dask.delayed(lambda: [np.random.default_rng(0).normal])()),
    "a kept method of Python's": lambda _: calling(
        dask.delayed(lambda: [random.Random(0).gauss])()
    ),
    "two kinds": lambda m: [dask.delayed(m.noise)(), dask.delayed(lambda x: x.noise())(m)],
    "one of a list": lambda m: each(lambda _, gs: pick(0, gs), [m.generator, m.spare]),
}


@pytest.mark.parametrize("way", TWO_DRAW)
def test_two_that_draw_from_one_state_do_not(client, way):
    with pytest.raises(TaskError, match="give each task a seed"):
        client.compute(TWO_DRAW[way](Model(np.random.default_rng(0))))


def test_nor_do_two_calls_of_a_map(client):
    model = Model(np.random.default_rng(0))
    for given in (client.scatter(model), client.submit(Model, np.random.default_rng(0))):
        assert client.submit(Model.noise, given).result() == np.random.default_rng(0).random()
        with pytest.raises(TaskError, match="give each task a seed"):
            client.gather(client.map(Model.noise, [given] * 2))
    with pytest.raises(TaskError, match="give each task a seed"):
        client.gather(client.map(pick, [0, 0], generators=[model.generator, model.spare]))


def test_the_client_gets_a_plain_generator(client):
    assert type(client.compute(made(), sync=True)) is np.random.Generator


@kinds
def test_nor_do_two_calls_that_are_submitted_singly(client, kind):
    generator = kind(0)
    assert client.submit(bool, generator).result()
    assert client.submit(draw, 0, generator).result() == kind(0).random()
    with pytest.raises(TaskError, match="give each task a seed"):
        client.submit(draw, 0, generator).result()
    generator.random()
    assert client.submit(draw, 0, generator).result() == generator.random()


def test_new_generators_with_one_seed_are_not_taken_for_one(client):
    futures = [client.submit(draw, 0, np.random.default_rng(0)) for _ in range(600)]
    assert len(set(client.gather(futures))) == 1


def test_a_call_that_is_run_again_may_draw_again(client, tmp_path):
    def flaky(generator):
        drawn = generator.random()
        if not (tmp_path / "ran").exists():
            (tmp_path / "ran").touch()
            keep_files()
            raise OSError
        return drawn

    assert client.submit(flaky, random.Random(0), retries=1).result() == random.Random(0).random()


@pytest.mark.parametrize("kind", [np.random.RandomState, random.Random])
def test_one_that_is_seeded_again_between_calls_is_not_refused(client, kind):
    generator = kind(0)
    get, put = ("getstate", "setstate") if kind is random.Random else ("get_state", "set_state")
    state = getattr(generator, get)()
    for reset, given in [("seed", 0), (put, state)] * 2:
        getattr(generator, reset)(given)
        assert client.submit(draw, 0, generator).result() == kind(0).random()
        with pytest.raises(TaskError, match="give each task a seed"):
            client.submit(draw, 0, generator).result()
    assert normal(0, generator) == normal(0, kind(0))


@pytest.mark.parametrize("kind", [random.Random, np.random.RandomState])
@pytest.mark.parametrize("draws", [0, 1, 2])
def test_sending_one_does_not_change_its_pickle(client, kind, draws):
    generator = kind(0)
    for _ in range(draws):  # after an odd number it has a spare
        normal(0, generator)
    before = pickle.dumps(generator), dask.base.tokenize(generator)
    client.submit(id, generator).result()
    assert (pickle.dumps(generator), dask.base.tokenize(generator)) == before


def normal(_, generator):
    return generator.gauss(0, 1) if isinstance(generator, random.Random) else generator.normal()


def forgiving(i, generator):
    with contextlib.suppress(Exception):
        return draw(i, generator)


def late_first(i, generator):
    time.sleep(0.2 * (i == 0))
    return draw(i, generator)


CALLS = {
    "draws": draw,
    "keeps a spare number": normal,
    "catches errors": forgiving,
    "the first is late": late_first,
    "some draw": lambda i, g: i % 4 == 1 and g.random(),
    "some copy": lambda i, g: (copy.deepcopy(g) if i % 2 else g).random(),
    "some seed": lambda i, g: (i % 3 or not hasattr(g, "seed") or g.seed(i), g.random()),
    "spawns": lambda _, g: (g.spawn(1)[0] if hasattr(g, "spawn") else g).random(),
    "fails on other numbers": lambda i, g: 1 / (g.random() != type_of(g)(0).random() or not i),
    "only holds": lambda i, _: i,
}


def type_of(generator):
    return np.random.default_rng if hasattr(generator, "spawn") else type(generator)


def through_joblib(backend, function, arguments):
    joblib = pytest.importorskip("joblib")
    with joblib.parallel_config(backend=backend, n_jobs=1 if backend == "sequential" else 3):
        return joblib.Parallel()(joblib.delayed(function)(*row) for row in arguments)


@kinds
@pytest.mark.parametrize("way", CALLS)
def test_joblibs_calls_get_the_serial_numbers(client, kind, way):
    def answers(backend):
        rows = [(i, generator) for generator in [kind(0)] for i in range(15)]
        return [through_joblib(backend, CALLS[way], rows) for _ in range(2)], normal(*rows[0])

    assert answers("tidegraph") == answers("sequential")


@pytest.mark.parametrize("way", ["holds", "picks", "seeds"])
def test_joblibs_calls_that_need_not_take_turns_run_once_and_together(client, tmp_path, way):
    def meet(i, generators):
        if way == "seeds":
            generators[0].seed(i)
        drawn = way != "holds" and generators[i * (way == "picks")].random()
        (tmp_path / str(i)).touch(exist_ok=False)
        while len(list(tmp_path.iterdir())) < 2:
            time.sleep(0.01)
        return drawn

    generators = [random.Random(0), random.Random(1)]
    drawn = through_joblib("tidegraph", meet, [(i, generators) for i in range(2)])
    assert drawn == [way != "holds" and random.Random(i).random() for i in range(2)]


def test_one_of_joblibs_calls_that_is_marked_is_not_run_again(client, tmp_path):
    @at_most_once
    def marked(i, generator):
        (tmp_path / str(i)).touch(exist_ok=False)
        drawn = generator.random()
        while not (tmp_path / "1").exists():
            time.sleep(0.01)
        return drawn

    with pytest.raises(RuntimeError, match="give each task a seed"):
        through_joblib("tidegraph", marked, enumerate([random.Random(0)] * 2))


def test_joblib_does_not_repeat_what_a_submitted_call_drew(client):
    client.submit(draw, 0, generator := random.Random(0)).result()
    with pytest.raises(RuntimeError, match="give each task a seed"):
        through_joblib("tidegraph", draw, enumerate([generator] * 3))


def test_nor_what_its_caller_draws_meanwhile(client, tmp_path):
    joblib, generator = pytest.importorskip("joblib"), random.Random(0)

    def gated():
        while not (tmp_path / "open").exists():
            time.sleep(0.01)
        return generator.random()

    with joblib.parallel_config(backend="tidegraph", n_jobs=2):
        results = joblib.Parallel(return_as="generator")([joblib.delayed(gated)()])
        generator.random()
        (tmp_path / "open").touch()
        with pytest.raises(RuntimeError, match="its caller was drawing"):
            list(results)


MODULE = """
import random, numpy as np
generator = {}(0)
FIRST = generator.random()
def reseeded(seed):
    if hasattr(generator, "seed"):
        generator.seed(seed)
    else:
        generator.bit_generator.state = np.random.PCG64(seed).state
    return generator.random()
"""


@pytest.mark.parametrize(
    "kind",
    ["np.random.default_rng", "np.random.RandomState", "random.Random", "held = random.Random"],
)
@pytest.mark.parametrize("way", ["draws", "seeds", "imports"])
def test_a_modules_generator_is_watched_once_it_has_been_imported(
    client, tmp_path, monkeypatch, kind, way
):
    (code := tmp_path / "code").mkdir()
    (code / "seeded.py").write_text(MODULE.format(kind))
    (code / "table.py").write_text("from seeded import generator; SECOND = generator.random()")
    monkeypatch.syspath_prepend(code)

    def use(i):
        (tmp_path / f"met-{i}").touch()
        while not (tmp_path / f"met-{1 - i}").exists():
            time.sleep(0.01)
        seeded, table = __import__("seeded"), __import__("table")
        if way == "imports":
            return [seeded.FIRST, table.SECOND]
        return seeded.reseeded(i) if way == "seeds" else seeded.generator.random()

    futures = client.map(use, range(2))
    if way == "draws":
        with pytest.raises(TaskError, match="give each task a seed"):
            client.gather(futures)
    else:
        first = (make := eval(kind.split()[-1]))(0)
        expected = [[first.random(), first.random()]] * 2
        serial = expected if way == "imports" else [make(i).random() for i in range(2)]
        assert client.gather(futures) == serial


def test_the_threads_of_one_task_may_share_a_watched_generator(client):
    def draw_at_once(generator):
        barrier = threading.Barrier(4)
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            return sorted(pool.map(lambda _: draw(barrier.wait(), generator), range(4)))

    drawn = client.submit(draw_at_once, np.random.default_rng(0)).result()
    assert drawn == sorted(np.random.default_rng(0).random(4))


AGAIN = {
    "argument": lambda _, g: dask.delayed(draw)(0, g).compute(),
    "closure": lambda _, g: dask.delayed(lambda: g.random())().compute(),
    "map": lambda client, g: client.gather(client.map(lambda i: i or g.random(), range(2)))[0],
    "submit": lambda client, g: client.submit(draw, 0, g).result(),
}


@kinds
@pytest.mark.parametrize("first", AGAIN)
def test_a_later_graph_or_map_does_not_repeat_the_numbers_of_a_generator(client, kind, first):
    generator = kind(0)
    assert dask.delayed(bool)(generator).compute()
    assert AGAIN[first](client, generator) == kind(0).random()
    for way in AGAIN.values():
        with pytest.raises(TaskError, match="give each task a seed"):
            way(client, generator)
    if hasattr(generator, "seed"):
        generator.seed(0)
        assert AGAIN[first](client, generator) == kind(0).random()


def test_but_one_collection_may_be_computed_again(client):
    drawn = dask.delayed(draw)(0, np.random.default_rng(0))
    assert drawn.compute() == (drawn + 0).compute() == drawn.persist().compute()


LOOPS = {
    "named": lambda i, g: dask.delayed(draw)(i, g, dask_key_name=f"draw-{i}").compute(),
    "by a tuple": lambda i, g: dask.delayed(draw)(i, g, dask_key_name=("draw", i)).compute(),
    "pure": lambda i, g: dask.delayed(draw, pure=True)(i, g).compute(),
    "plain": lambda i, g: dask.base.get_scheduler()({f"x{i}": (draw, i, g)}, f"x{i}"),
}


@pytest.mark.parametrize("way", LOOPS)
def test_a_loop_of_calls_is_watched_whatever_their_keys(client, way):
    generator = np.random.default_rng(0)
    assert LOOPS[way](0, generator) == np.random.default_rng(0).random()
    with pytest.raises(TaskError, match="give each task a seed"):
        LOOPS[way](1, generator)


def test_a_modules_generator_may_be_seeded_through_an_alias(client, tmp_path, monkeypatch):
    (code := tmp_path / "code").mkdir()
    source = "import random; own = random.Random(0); seed, choice = own.seed, own.choice"
    (code / "aliased.py").write_text(source)
    monkeypatch.syspath_prepend(code)

    def use(i):
        (tmp_path / f"met-{i}").touch()
        while not (tmp_path / f"met-{1 - i}").exists():
            time.sleep(0.01)
        __import__("aliased").seed(0)
        return __import__("aliased").choice(range(999))

    assert client.gather(client.map(use, range(2))) == [random.Random(0).choice(range(999))] * 2
