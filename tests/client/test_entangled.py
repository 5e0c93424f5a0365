"""What a call's function and arguments have in common, they still have when it runs."""

import functools
import operator
import types

import dask
import dask.array as da
import numpy as np
import pandas as pd
import pytest

from tidegraph import GraphError, TaskError
from tidegraph.graph.recipes import entangled
from tidegraph.graph.recipes.literals import LiteralPool

SCRIPT = """
history, count = [], 0

def note():
    history.append(1)

def noted(callback):
    history.clear()
    callback()
    return len(history)

def bump():
    global count
    count += 1

def bumped(callback):
    before = count
    callback()
    return count - before
"""


class Model:
    def __init__(self, size=3):
        self.weights, self.stopped = np.zeros(size), False

    def fit(self, callbacks):
        for callback in callbacks:
            callback()
        return self.stopped

    def stop(self):
        self.stopped = True

    def step(self, weights):
        weights += 1
        return self.weights.max()


def from_script(*names):
    exec(SCRIPT, space := {"__name__": "__main__"})
    return list(map(space.get, names))


def closures():
    count = 0

    def bump():
        nonlocal count
        count += 1

    return lambda callback: [count, callback()][0] + 1 == count, bump


def hidden(wrap, find):
    """A function that changes a model, and an argument from which ``find`` gets that model."""
    model = Model()
    return lambda given: [model.stop(), find(given.held).stopped][1], types.SimpleNamespace(
        held=wrap(model)
    )


CALLS = {
    "far in": lambda: hidden(lambda m: [*([n] for n in range(500)), m], lambda x: x[-1]),
    "in an array": lambda: hidden(lambda m: np.array([m]), lambda x: x[0]),
    "in a frame": lambda: hidden(lambda m: pd.DataFrame({"a": [m]}), lambda x: x.a[0]),
    "one object twice": lambda: (operator.is_, model := Model(), model),
    "one array twice": lambda: (operator.is_, array := np.ones((3, 3)), array),
    "a callback": lambda: ((model := Model()).fit, [functools.partial(Model.stop, model)]),
    "an attribute": lambda: ((model := Model()).step, model.weights),
    "a large attribute": lambda: ((model := Model(100_000)).step, model.weights),
    "a global": lambda: from_script("noted", "note"),
    "a global that is assigned to": lambda: from_script("bumped", "bump"),
    "a closure": closures,
}


def fused(client, function, *arguments):
    chunk = dask.delayed(np.atleast_1d)(dask.delayed(function)(*arguments))
    return (da.from_delayed(chunk, (1,), float) * 1).compute()[0]


WAYS = {
    "delayed": lambda client, function, *given: dask.delayed(function)(*given).compute(),
    "fused": fused,
    "plain graph": lambda client, *call: client.get({("call", 0): call}, ("call", 0)),
    "submit": lambda client, *call: client.submit(*call).result(),
    "map": lambda client, function, *given: client.map(function, *zip(given, given, strict=True))[
        1
    ].result(),
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("call", CALLS)
def test_a_change_through_one_shows_in_the_other(client, call, way):
    function, *arguments = CALLS[call]()
    assert function(*arguments) == 1
    assert WAYS[way](client, *CALLS[call]()) == 1


def test_keywords_too(client):
    model = Model()
    assert dask.delayed(model.fit)(callbacks=[model.stop]).compute()
    assert client.submit(model.fit, callbacks=[model.stop]).result()
    assert client.gather(client.map(Model.fit, [model, Model()], callbacks=[model.stop])) == [1, 0]


def test_each_task_still_has_its_own_copy(client):
    model = Model()
    calls = [dask.delayed(model.step)(model.weights) for _ in range(10)]
    assert client.compute(*calls) == (1,) * 10


def test_a_large_object_is_not_repeated_without_end(client, monkeypatch):
    monkeypatch.setattr(entangled, "_MOST_REPEATED", 1000)
    model = Model()
    model.notes = list(range(20_000))
    rows = [[functools.partial(Model.stop, model)] for _ in range(5)]
    with pytest.raises(GraphError, match="in common"):
        client.compute(*map(dask.delayed(model.fit), rows))
    with pytest.raises(GraphError, match="in common"):
        client.map(model.fit, rows)


def test_what_is_not_repeated_is_not_refused(client, monkeypatch):
    monkeypatch.setattr(entangled, "_MOST_REPEATED", 1000)
    models = [Model() for _ in range(5)]
    for model in models:
        model.notes = list(range(20_000))
    assert all(client.compute(*[dask.delayed(model.fit)([model.stop]) for model in models]))
    model = Model(100_000)  # a large array is sent once, whatever refers to it
    rows = [[functools.partial(Model.stop, model)] for _ in range(5)]
    assert all(client.compute(*map(dask.delayed(model.fit), rows)))


@pytest.mark.parametrize("chunks", [3, 1500])
@pytest.mark.parametrize("call", ["a callback", "an attribute", "a global", "a closure", "far in"])
def test_an_argument_of_map_blocks(client, call, chunks):
    function, argument = CALLS[call]()
    holder = types.SimpleNamespace(argument=argument)  # which Dask does not take apart
    blocks = da.ones(chunks, chunks=1).map_blocks(
        lambda block, given: block * function(given.argument), holder, meta=np.ones(0)
    )
    assert (blocks + 1).compute().min() == 2


@pytest.mark.parametrize("chunks", [1, 3, 1500])
@pytest.mark.parametrize("size", [3, 200_000])
def test_an_argument_that_dask_makes_a_node_of_the_graph(client, chunks, size):
    model = Model(size)
    weights = model.weights if size > 3 else dask.delayed(model.weights)
    blocks = da.ones(chunks, chunks=1).map_blocks(
        lambda block, given: block * model.step(given), weights, meta=np.ones(0)
    )
    assert (blocks + 1).compute().min() == 2


def test_a_future_is_not_taken_for_a_task_of_its_name(client):
    future = client.submit(np.ones, 2, key="namesake")
    task = dask.delayed(np.zeros)(2, dask_key_name="namesake")
    graph = {"namesake": (np.zeros, 2), "sum": (operator.add, "namesake", future)}
    with pytest.raises(GraphError, match="both a future and a task"):
        client.get(graph, "sum")
    both = dask.delayed(operator.add)(task, future)
    for lazy in (both, da.from_delayed(both, (2,), float) + 1):
        with pytest.raises(GraphError, match="both a future and a task"):
            lazy.compute()
    assert task.compute().sum() == 0
    assert dask.delayed(np.sum)(dask.delayed(future)).compute() == 2
    assert (da.from_delayed(future, (2,), float) + 1).sum().compute() == 4


def test_map_takes_each_item_as_it_is_drawn(client):
    def refilled():
        buffer = np.zeros(3)
        for number in range(4):
            buffer[:] = number
            yield buffer

    assert client.gather(client.map(np.sum, refilled())) == list(map(np.sum, refilled()))
    assert [x[0] for x in client.gather(client.scatter(refilled()))] == [0, 1, 2, 3]
    for count in (3, 5):
        with pytest.raises(ValueError, match=f"{count} keys for 4 calls"):
            client.map(np.sum, refilled(), key=range(count))


def test_a_write_to_a_copy_of_a_mapped_file_fails(client, tmp_path):
    mapped = np.memmap(tmp_path / "raw", float, "w+", shape=4)
    for target in (mapped, mapped[1:], client.scatter(mapped)):
        with pytest.raises(TaskError, match="read-only"):
            dask.delayed(operator.setitem)(target, 0, 1).compute()
    assert dask.delayed(operator.iadd)(mapped.copy(), 1).compute().sum() == 4
    assert (da.from_array(mapped, 2) + 1).sum().compute() == 4


VIEWS = {
    "a part": lambda x: (x, x[:5000]),
    "a small part": lambda x: (x, x[5:9]),
    "overlapping": lambda x: (x[:-1], x[5:]),
    "in columns": lambda x: (x.reshape(100, -1).T, x[::7]),
}


@pytest.mark.parametrize("way", VIEWS)
def test_large_views_in_one_argument_stay_together(client, way):
    def step(_, model):
        model.views[0][...] += 1
        return model.views[1].tolist()

    def model():
        return types.SimpleNamespace(views=VIEWS[way](np.arange(10_000.0)))

    given = model()
    steps = [dask.delayed(step)(i, given) for i in range(3)]
    assert client.compute(*steps) == (step(0, model()),) * 3


@pytest.mark.parametrize("way", VIEWS)
def test_their_memory_is_sent_once_for_many_objects(way):
    memory, pool = np.arange(100_000.0), LiteralPool()
    views = VIEWS[way](memory)
    for number in range(20):
        pool.literal(types.SimpleNamespace(views=views, number=number))
    assert pool.pending_bytes < 3 * memory.nbytes
