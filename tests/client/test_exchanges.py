"""Hand-written exchanges on a sound cluster, and graphs that only look like them."""

import dask
import numpy as np
import pytest

from tests.support.exchanges import Exchange, cut, digest
from tidegraph import TaskError
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.graph.exchange.pieces import barrier, take


def barriers_completed(client) -> int:
    return client.status().cluster.counters.get("barriers completed", 0)


@pytest.mark.parametrize("largest", [3, 5000, 1_500_000])
def test_each_merge_gets_its_part_of_every_split(client, largest):
    work = Exchange(np.random.default_rng(0).choice([-1, 0, 1, largest], (7, 12)).tolist())
    before = barriers_completed(client)
    assert client.get(work.graph, work.outputs) == work.expected()
    assert barriers_completed(client) == before + 1


def test_a_merge_may_read_two_barriers_and_other_values(client):
    graph = Exchange([[10, 20, 30]] * 3).graph
    graph["other"] = (barrier, [("split", 2), ("split", 0)])
    graph["join"] = (
        list,
        [(digest, (take, "other", 1)), ("merge", 0), (digest, (take, "barrier", 2))],
    )
    assert len(compile_graph(graph, "join").exchanges) == 2
    splits = [cut(i, [10, 20, 30]) for i in range(3)]
    wanted = [take(splits[::-2], 1), take(splits, 0), take(splits, 2)]
    assert client.get(graph, "join") == list(map(digest, wanted))


@pytest.mark.parametrize(
    "reader",
    [
        (len, "barrier"),
        (max, (len, "barrier"), (len, (digest, (take, "barrier", 0)))),
        (max, (digest, (take, "barrier", 0)), (digest, (take, "barrier", 1))),
        (digest, (take, "barrier", (abs, -1))),
    ],
)
def test_a_barrier_that_is_read_in_any_other_way_runs_as_a_task(client, reader):
    work = Exchange([[10, 20]] * 3)
    graph, keys = work.graph | {"reader": reader}, ["reader", *work.outputs]
    assert not compile_graph(graph, keys).exchanges
    assert client.get(graph, keys) == dask.get(graph, keys)


@pytest.mark.parametrize("wrong", [(bytes, 100), (print,)])
def test_a_split_that_is_not_pieces_fails_the_graph(client, wrong):
    work = Exchange([[10, 20]] * 3)
    with pytest.raises(TaskError, match="must be Pieces"):
        client.get(work.graph | {("split", 1): wrong}, work.outputs)
