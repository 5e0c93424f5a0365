"""The order starts deep work first, and holds no more values as the data grows."""

import dask
import dask.array as da
import numpy as np
import pytest

from tests.graph.serial_runner import columns
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.graph.edges import Edges
from tidegraph.graph.order import repeating, streaming
from tidegraph.graph.order.streaming import peak_held
from tidegraph.integrations.dask.collections import Arguments


def held(*arrays):
    optimized = dask.optimize(*arrays)
    graph = {key: task for array in optimized for key, task in array.__dask_graph__().items()}
    edges, _, _ = columns(compile_graph(graph, [array.__dask_keys__() for array in optimized]))
    inputs = np.array([source for sources in edges for source in sources], int)
    return peak_held(Edges.from_counts(np.array(list(map(len, edges))), inputs))


@pytest.mark.parametrize(
    "outputs",
    [
        lambda u, v, w: [u.mean()],
        lambda u, v, w: [u.mean(), u.std(), u.max(axis=0)],
        lambda u, v, w: [(u * u).mean(), (v * v).mean(), (u * v).mean()],
        lambda u, v, w: [(u * v).mean(), (u * w).mean(), (v * w).mean()],
        lambda u, v, w: [(u - u.mean(axis=1, keepdims=True)).std()],
        lambda u, v, w: [(u[1:] - u[:-1]).sum(), u.sum()],
        lambda u, v, w: [(u * v[0, 0]).sum()],
    ],
)
def test_reductions_stream(outputs):
    def peak(chunks):
        generator = da.random.default_rng(0)
        return held(*outputs(*[generator.random((chunks, 2), chunks=1) for _ in range(3)]))

    # Ten times the data makes each tree of partial results two levels taller, and no more.
    assert peak(300) <= peak(30) + 30


REPEATING = {
    "each row by itself": lambda u, v, w: [(u - u.mean(1)[:, None]).std(1), (u * v).sum(1)],
    "three reductions": lambda u, v, w: [(u * u).mean(), (v * v).mean(), (u * v).mean()],
    "shared weights": lambda u, v, w: [(u * w[:1]).sum(1), (u * v).sum(1), v.max(1)],
}
UNREPEATING = {
    "a second pass": lambda u, v, w: [(u - u.mean()).max(), u.min()],
    "neighbours": lambda u, v, w: [(u[1:] - u[:-1]).sum(), u.sum()],
}


@pytest.mark.parametrize("name", REPEATING | UNREPEATING)
def test_walking_one_of_each_part_holds_what_walking_all_would(monkeypatch, name):
    fields = [da.full((4100, 2), n, chunks=1) for n in range(3)]
    graph, found = Arguments((REPEATING | UNREPEATING)[name](*fields), True).graph(), []
    monkeypatch.setattr(streaming, "_LONG_WALK", np.inf)
    whole = compile_graph(*graph)
    monkeypatch.setattr(streaming, "_LONG_WALK", 0)
    reorder = repeating.reorder
    monkeypatch.setattr(repeating, "reorder", lambda *x: found.append(reorder(*x)) or found[-1])
    columns(by_parts := compile_graph(*graph))
    assert (found[0] is not None) == (name in REPEATING)
    assert peak_held(by_parts._edges) <= peak_held(whole._edges) + 2
    if name == "each row by itself":
        assert by_parts._nodes.tolist() == whole._nodes.tolist()


def names(graph, keys):
    compiled = compile_graph(graph, keys)
    columns(compiled)
    return [compiled.key(task) for task in range(compiled.tasks)]


@pytest.mark.parametrize("joined", [False, True])
def test_a_deep_chain_starts_before_wide_work(joined):
    graph = {("wide", i): (int,) for i in range(50)}
    ends = [*graph, ("chain", 9)]
    chain = {("chain", i): (abs, ("chain", i - 1) if i else 0) for i in range(10)}
    graph |= chain | {"all": (sum, ends)}
    assert names(graph, "all" if joined else ends)[:10] == list(chain)


@pytest.mark.parametrize("width", [4, 20, 60])
def test_a_shuffles_splits_follow_their_input(width):
    parts = range(width)
    graph = {("in", i): (int,) for i in parts}
    graph |= {("split", i, j): (max, ("in", i), j) for i in parts for j in parts}
    graph |= {("merge", j): (sum, [("split", i, j) for i in parts]) for j in parts}
    order = names(graph, [("merge", j) for j in parts])
    assert {key[:2] for key in order[1 : width + 1]} == {("split", order[0][1])}


def test_each_groups_anomalies_follow_its_mean():
    groups, days = range(12), range(40)
    graph = {("day", g, d): (int,) for g in groups for d in days}
    for g in groups:
        graph["mean", g] = (sum, [("day", g, d) for d in days])
        graph |= {("spread", g, d): (max, ("mean", g), d) for d in days}
        graph |= {("anomaly", g, d): (max, ("day", g, d), ("spread", g, d)) for d in days}
    order = names(graph, [("anomaly", g, d) for d in days for g in groups])
    assert len({key[1] for key in order[: len(order) // len(groups)]}) == 1


@pytest.mark.parametrize("width", [12, 40])
def test_one_side_of_a_join_is_not_merged_before_the_other_is_split(width):
    parts = range(width)
    graph = {("join", j): (max, ("merge", 0, j), ("merge", 1, j)) for j in parts}
    for side in (0, 1):
        graph |= {("in", side, i): (int,) for i in parts}
        graph |= {("split", side, i, j): (max, ("in", side, i), j) for i in parts for j in parts}
        graph |= {("merge", side, j): (sum, [("split", side, i, j) for i in parts]) for j in parts}
    kinds = [key[0] for key in names(graph, [("join", j) for j in parts])]
    assert kinds[: kinds.index("join")].count("merge") == 2
