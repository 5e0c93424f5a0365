"""A merge in pieces, into files, gives what pandas gives for the whole."""

import mmap
import time

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.tokenize import tokenize

from tests.rewrites.comparing import exchanging
from tidegraph import Client, LocalCluster, TaskError
from tidegraph.integrations.dask.chains import fuse_chains
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.integrations.dask.scan import Scan
from tidegraph.integrations.in_executor import large_merges
from tidegraph.values import hot_keys

KEYS = {
    "integers": lambda x: x,
    "floats with NaN": lambda x: np.where(x == 3, np.nan, x),
    "text": lambda x: pd.array(x.astype(str), "str"),
    "categories": lambda x: pd.Categorical(x, range(12)),
}


@pytest.fixture
def rooms(monkeypatch):
    """The sizes of the arrays that were made outside NumPy's own memory."""

    def room(size):
        sizes.append(size)
        return memoryview(mmap.mmap(-1, size)) if size else None

    sizes = []
    monkeypatch.setattr(large_merges, "PIECE_ROWS", 16)
    monkeypatch.setattr(hot_keys, "room_on_disk", room)
    return sizes


def table(random, keys, kind, name):
    rows = len(keys)
    numbers = pd.DataFrame(random.random((rows, 2)), columns=[f"{name}1", f"{name}2"])
    others = {"k": KEYS[kind](keys), "j": keys % 2, "v": np.arange(rows), name: keys > 4}
    others[f"{name}3"] = pd.array(keys.astype(str), "str")
    others[f"{name}5"] = keys.astype("M8[s]")
    others[f"{name}4"] = pd.array(np.arange(rows), "Int32")
    return pd.concat([pd.DataFrame(others), numbers], axis=1)


def assert_same_in_pieces(left, right, **options):
    whole = left.merge(right, **options)
    with large_merges.in_pieces():
        ours = left.merge(right, **options)
    pd.testing.assert_frame_equal(ours, whole, check_exact=True, check_index_type=True)
    assert tokenize(ours) == tokenize(whole)  # which covers its blocks and their layout


@pytest.mark.parametrize("kind", KEYS)
@pytest.mark.parametrize("how", ["inner", "left", "right", "outer"])
def test_it_is_the_whole_merge(rooms, how, kind):
    random = np.random.default_rng(0)
    hot = np.where(random.random(100) < 0.5, 3, random.integers(0, 10, 100))
    for small in (np.arange(10), random.permutation(12)[:7], random.integers(0, 12, 12)):
        for large in (hot, np.sort(hot)):
            sides = table(random, large, kind, "a"), table(random, small, kind, "b")
            for on in ("k", ["k", "j"])[: 2 if kind == "integers" else 1]:
                assert_same_in_pieces(*sides, how=how, on=on)
                assert_same_in_pieces(*sides[::-1], how=how, on=on, indicator=True)
    assert rooms


def test_so_it_is_where_pandas_takes_a_short_cut(rooms):
    """An inner merge with as many rows as its left side, though not one for each."""
    random = np.random.default_rng(0)
    for count in (4, 8, 20):
        left = table(random, random.permutation([0, 1] * count + [0, 1] * 8), "integers", "a")
        assert_same_in_pieces(left, table(random, np.array([1, 5, 1]), "integers", "b"), on="k")


def joined(rows, parts, others=8):
    def readings(part):
        i = np.arange(part * rows, (part + 1) * rows)
        columns = {"k": np.where(i % 10 < 8, 0, i % 1000), "v": i % 7}
        return pd.DataFrame(columns | dict.fromkeys("abc", i * 1.0))

    stations = dd.from_pandas(pd.DataFrame({"k": range(1000), "w": 1}), others)
    return dd.from_map(readings, range(parts)).merge(stations, on="k")


@pytest.mark.parametrize("parts", [8, 40])
def test_a_join_is_one_task_with_its_part_of_both_shuffles(parts):
    with exchanging():
        expression, keys = Arguments([joined(2, parts, parts)], True).graph()
        scan = Scan(graph := dict(expression.__dask_graph__()))
    fused = fuse_chains(graph, scan, scan.find(keys))
    joins = [tasks[key] for key, tasks in fused.items() if "merge" in key[0]]
    assert [sum("barrier" in x[0] for x in join.dependencies) for join in joins] == [2] * parts


def test_a_shuffle_joins_its_pieces_there_too(rooms):
    with exchanging(False):
        serial = joined(300, 8).compute()
    with exchanging():
        pd.testing.assert_frame_equal(joined(300, 8).compute(), serial)
    assert rooms


@pytest.mark.slow
def test_a_hot_key_fails_no_join_unless_the_analysts_code_outgrows_memory():
    def copied(part):
        copies = [part.copy() for _ in range(6)]
        time.sleep(30 * (len(part) > 10**6))  # for the worker to see it
        return len(copies)

    with LocalCluster(2, memory_limit="500MB") as cluster, Client(cluster, progress=False):
        rows = joined(250_000, 24)
        sums = rows.map_partitions(lambda x: pd.Series([x.w.sum() + x.a.sum()]), meta=(0, float))
        assert sums.sum().compute() == 6e6 + 6e6 * (6e6 - 1) / 2
        with pytest.raises(TaskError, match=r"memory.*key k=0 is hot.*about 4,[78]00,000"):
            rows.map_partitions(copied, meta=(0, int)).compute()
