"""Rows go to the partitions that a serial run would give them."""

import gc
import os
import subprocess
import sys
import threading
import time
import weakref
from typing import NamedTuple

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from dask._expr import Expr
from dask.graph_manipulation import bind

from tests.bugs.marks import expect, open_bug
from tests.rewrites.comparing import exchanging
from tests.support.waiting import eventually
from tidegraph import GraphError

UNKNOWN = {"narrow", "bag and frame", "rows", "assigned, persisted", "computed"}
UNKNOWN |= {"frame's array", "frame's bag", "optimized, persisted", "frame's delayeds"}
UNKNOWN |= {"frame's persisted array", "doubt persisted twice"}
SCRAMBLED = np.random.default_rng(0).permutation(4000)


def frame(*columns, **given):
    random = np.random.default_rng(len(columns))
    floats = {name: random.random(4000) for name in columns}
    return dd.from_pandas(pd.DataFrame({"k": random.permutation(4000), **floats, **given}), 4)


def merged(**given):
    return frame("t", **given).merge(frame("u", "v"), on="k")


def texts():
    return frame("t", name="oslo")


def load(index):
    random = np.random.default_rng(index)
    names = pd.Series(random.integers(0, 99, 999)).astype(str).where(random.random(999) > 0.1)
    return pd.DataFrame({"k": random.permutation(999), "t": random.random(999), "name": names})


def numbers(chunks=4):
    return da.random.default_rng(0).random(4000, chunks=4000 // chunks)


def column(array):
    return dd.from_dask_array(array, "t").to_frame()


def grid():
    table = numbers().reshape(80, 50)
    return xr.Dataset({"t": (("x", "y"), table), "u": (("x", "y"), table * 2)})


def records():
    return db.from_sequence([{"t": float(t)} for t in SCRAMBLED], npartitions=4)


class Row(NamedTuple):
    t: float


def grouped(bag, method):
    return bag.groupby(len, shuffle=method).pluck(1).flatten().to_dataframe({"t": float})


def scrambled_widely():
    array = da.random.default_rng(0).random(24_000, chunks=160)
    return array[np.random.default_rng(0).permutation(24_000)].rechunk(6000)


def crossed(array):
    return (array[:, None] * np.arange(1, 21)).rechunk((-1, 1)).rechunk((1000, 1))[:, 3]


def indexed():
    return frame("u").set_index("k", divisions=[0, 1000, 2000, 3000, 3999]).optimize()


def assigned(array):
    df = frame("u")
    for name in "abcdeft":
        df[name] = array + ord(name)
    return df


def loaded():
    return dd.from_map(load, range(4))


def widened(df):
    for number in range(30):
        df = df.assign(**{f"c{number}": df.t * number + df.k})
    return df


def branching(df):
    name = df.name
    return df.assign(u=name.str.upper(), v=name + "a", w=name.fillna("z"), x=df.k + 1, y=df.t * 2)


def own(partition):
    return partition


@pytest.mark.parametrize(
    "build",
    [
        pytest.param(lambda: frame("t").merge(frame("u", "v"), on="k"), id="merged"),
        pytest.param(lambda: frame("t", "u").persist(), id="persisted"),
        pytest.param(lambda: (kept := frame("t").persist())[kept.k > 9], id="filtered"),
        pytest.param(lambda: frame("t").shuffle("k").persist(), id="shuffled"),
        pytest.param(lambda: frame("t", "u").shuffle("k").persist(), id="block"),
        pytest.param(lambda: frame("t", name="oslo").persist(), id="text"),
        pytest.param(lambda: (frame("t").persist() + 1).persist(), id="twice"),
        pytest.param(lambda: ((frame("t").persist() + 1).persist() * 2 - 1).persist(), id="thrice"),
        pytest.param(
            lambda: (k := frame("t").persist())[k.k > 9].assign(u=1.0).persist(), id="fused"
        ),
        pytest.param(lambda: frame("t").persist().persist(), id="again"),
        pytest.param(lambda: dask.persist(frame("t") * 2 + 1)[0], id="keys"),
        pytest.param(lambda: dask.persist((f := frame("t", "u")) + 1, f.u)[0], id="together"),
        pytest.param(lambda: dask.persist(frame("t").persist() + 1)[0], id="keys twice"),
        pytest.param(lambda: merged().persist(), id="merged and persisted"),
        pytest.param(lambda: frame("t", "u").set_index("k").persist(), id="indexed"),
        pytest.param(lambda: merged(name="oslo").persist(), id="merged text"),
        pytest.param(lambda: (texts().persist().assign(u=1.0)).persist(), id="text twice"),
        pytest.param(lambda: frame("t").persist().partitions[1:].persist(), id="a part"),
        pytest.param(lambda: merged().map_partitions(pd.DataFrame.abs).persist(), id="mapped"),
        pytest.param(lambda: texts().map_partitions(own).persist(), id="own"),
        pytest.param(lambda: texts().merge(frame("u").persist(), on="k").persist(), id="table"),
        pytest.param(lambda: loaded().shuffle("k").persist(), id="loaded and shuffled"),
        pytest.param(lambda: loaded().shuffle("k", max_branch=2).persist(), id="in stages"),
        pytest.param(lambda: loaded().repartition(npartitions=9).persist(), id="split"),
        pytest.param(lambda: loaded().persist().repartition(npartitions=2).persist(), id="joined"),
        pytest.param(lambda: branching(loaded().shuffle("k").persist()).persist(), id="branching"),
        pytest.param(
            lambda: texts().astype({"name": "large_binary[pyarrow]"}).persist(), id="cast"
        ),
        pytest.param(lambda: texts().astype({"name": "binary[pyarrow]"}).persist(), id="narrow"),
        pytest.param(lambda: widened(frame("t").persist()).persist(), id="many paths"),
        pytest.param(lambda: column(numbers().persist()), id="array"),
        pytest.param(lambda: column(numbers().persist()[1000:] * 2), id="part of an array"),
        pytest.param(lambda: (column(numbers().persist()) + 1).persist(), id="array and frame"),
        pytest.param(lambda: grid().persist().to_dask_dataframe(), id="xarray"),
        pytest.param(lambda: records().persist().to_dataframe(), id="bag"),
        pytest.param(lambda: records().persist().map(dict).to_dataframe(), id="mapped bag"),
        pytest.param(lambda: records().persist().to_dataframe().persist(), id="bag and frame"),
        pytest.param(
            lambda: records().persist().pluck("t").map(float).to_dataframe(columns=["t"]),
            id="bag's column",
        ),
        pytest.param(
            lambda: records().persist().repartition(7).to_dataframe({"t": float}), id="split bag"
        ),
        pytest.param(
            lambda: records().persist().to_dataframe(optimize_graph=False), id="bag as it is"
        ),
        pytest.param(
            lambda: db.from_sequence(map(Row, SCRAMBLED), 1000).persist().to_dataframe(), id="rows"
        ),
        pytest.param(lambda: grouped(records(), "tasks"), id="grouped bag"),
        pytest.param(lambda: grouped(records().persist(), "disk"), id="grouped as on disk"),
        pytest.param(lambda: column(numbers(20)[SCRAMBLED]), id="exchange"),
        pytest.param(lambda: column(crossed(numbers(20))), id="rechunked"),
        pytest.param(lambda: column(crossed(numbers(20).persist())), id="persisted and rechunked"),
        pytest.param(lambda: column(numbers(20)[SCRAMBLED]).persist(), id="exchange, persisted"),
        pytest.param(lambda: (column(crossed(numbers(20))) * 2 + 1).persist(), id="then fused"),
        pytest.param(lambda: grouped(records(), "tasks").persist(), id="grouped, persisted"),
        pytest.param(lambda: frame("u").assign(t=crossed(numbers(20))), id="assigned exchange"),
        pytest.param(lambda: frame("u").assign(t=numbers().persist()), id="assigned chunks"),
        pytest.param(lambda: frame("u").persist().assign(t=numbers()), id="assigned to persisted"),
        pytest.param(lambda: indexed().assign(t=numbers()), id="assigned to shuffled"),
        pytest.param(lambda: assigned(numbers().persist()), id="many assigned"),
        pytest.param(lambda: assigned(crossed(numbers(20))).persist(), id="exchanges, persisted"),
        pytest.param(lambda: frame("u").assign(t=numbers().persist()).persist(), id="one assigned"),
        pytest.param(lambda: assigned(numbers().persist()).persist(), id="assigned, persisted"),
        pytest.param(lambda: column(scrambled_widely()), id="large exchange"),
        pytest.param(
            lambda: (column(scrambled_widely()).persist() + 1).persist(), id="large, kept"
        ),
        pytest.param(lambda: column(crossed(numbers(20).persist())).persist(), id="kept twice"),
        pytest.param(lambda: column(frame("t").persist().t.to_dask_array()), id="frame's array"),
        pytest.param(
            lambda: frame("t").persist().to_bag(format="dict").to_dataframe(), id="frame's bag"
        ),
        pytest.param(
            lambda: dask.optimize(frame("t").persist() + 1)[0].persist(), id="optimized, persisted"
        ),
        pytest.param(lambda: dask.optimize(frame("t").persist() + 1)[0], id="optimized"),
        pytest.param(lambda: dd.from_pandas(texts().head(999), 4), id="computed"),
        pytest.param(
            lambda: dd.from_delayed(frame("t").persist().to_delayed()), id="frame's delayeds"
        ),
        pytest.param(
            lambda: column(frame("t").persist().t.to_dask_array().persist()),
            id="frame's persisted array",
        ),
        pytest.param(
            lambda: (records().persist().to_dataframe().persist() + 1).persist(),
            id="doubt persisted twice",
        ),
    ],
)
def test_set_index_chooses_the_serial_divisions_or_seeded_draws_raise(client, build, request):
    with exchanging(False):
        serial = build().set_index("t").divisions
    sys.modules["dask.dataframe.dask_expr._shuffle"].divisions_lru.clear()
    ours = (df := build()).set_index("t")
    if request.node.callspec.id not in UNKNOWN:
        assert ours.sample(frac=0.1, random_state=0).divisions == serial
        assert ours.partitions[1].divisions == serial[1:3]
        return
    with pytest.raises(GraphError, match="may have other rows"):
        ours.reset_index().get_partition(1)
    assert df.partitions[1].npartitions == 1
    with pytest.raises(GraphError, match="give set_index its divisions="):
        ours.sample(frac=0.1, random_state=0)
    with pytest.raises(GraphError, match="a seeded draw may pick other rows"):
        df.sort_values("t").t.random_split([0.5, 0.5], 0)
    assert len(ours.sample(frac=1.0)) == len(df)
    assert df.set_index("t", divisions=serial).sample(frac=0.1, random_state=0).divisions == serial


def test_a_frame_that_is_in_order_already_needs_no_serial_name(client):
    def draw():
        bag = db.from_sequence([{"t": t, "u": -t} for t in range(400)], npartitions=4).persist()
        return (
            bag.to_dataframe().persist().set_index("t").sample(frac=0.1, random_state=0).compute()
        )

    with exchanging(False):
        serial = draw()
    assert draw().equals(serial)


def test_so_it_does_after_persists_that_did_not_wait(client):
    with exchanging(False):
        serial = dask.persist(dask.persist(frame("t", "w"))[0] * 3)[0].set_index("t").divisions
    sys.modules["dask.dataframe.dask_expr._shuffle"].divisions_lru.clear()
    ours = client.persist(client.persist(frame("t", "w"), wait=False) * 3, wait=False)
    assert ours.set_index("t").divisions == serial


def test_persisting_a_part_does_not_wait_for_the_rest(client, tmp_path):
    def part(index):
        while index and not (tmp_path / "open").exists():
            time.sleep(0.01)
        return pd.DataFrame({"a": range(10)})

    whole = client.persist(dd.from_map(part, range(2), meta=part(0)), wait=False)
    try:
        assert (whole.partitions[0] + 1).persist().a.sum().compute() == 55
    finally:
        (tmp_path / "open").touch()


def test_a_persisted_frame_frees_the_array_that_it_was_made_from(client):
    array = numbers().persist()
    hold = weakref.ref(next(iter(array.dask.values())).key.owner._hold)
    kept = column(array).persist()
    del array
    eventually(lambda: gc.collect() >= 0 and not hold())
    assert kept.set_index("t").known_divisions


def test_a_loop_of_persisted_frames_frees_the_earlier_ones(client):
    holds, kept = [], frame("t").persist()
    for _ in range(4):
        holds.append(weakref.ref(next(iter(kept.expr.operand("layer").values())).key.owner._hold))
        kept = (kept + 1).persist()
    eventually(lambda: gc.collect() >= 0 and not any(hold() for hold in holds))


def test_a_loop_of_persists_that_do_not_wait_starts_no_thread_for_each(client, tmp_path):
    def gated(partition):
        while not (tmp_path / "open").exists():
            time.sleep(0.01)
        return partition

    holds, kept = [], frame("t")
    kept = client.persist(kept.map_partitions(gated, meta=kept._meta), wait=False)
    before = threading.active_count()
    try:
        for _ in range(20):
            owner = next(iter(kept.expr.operand("layer").values())).key.owner
            holds.append(weakref.ref(owner._hold))
            kept = client.persist(kept + 1, wait=False)
        del owner
        eventually(lambda: gc.collect() >= 0 and not any(hold() for hold in holds))
        assert threading.active_count() < before + 10
    finally:
        (tmp_path / "open").touch()
    assert kept.set_index("t").known_divisions


def test_no_other_thread_works_on_expressions(client, monkeypatch):
    threads = set()

    def watched(original):
        def method(*arguments, **keywords):
            threads.add(threading.current_thread())
            return original(*arguments, **keywords)

        return method

    for name in ("substitute", "__new__"):
        monkeypatch.setattr(Expr, name, watched(getattr(Expr, name)))
    kept = frame("t").persist()
    hold = weakref.ref(next(iter(kept.expr.operand("layer").values())).key.owner._hold)
    kept = (kept + 2).persist()
    eventually(lambda: gc.collect() >= 0 and not hold())
    assert kept.set_index("t").known_divisions
    assert threads == {threading.current_thread()}


KEYS = """
import collections, sys, dask, dask.bag as db, dask.dataframe as dd, pandas as pd, tidegraph
dask.config.set({"dataframe.convert-string": False})
Route = collections.namedtuple("Route", "ends")
pairs = [(f"port-{i}", f"port-{i + 100}") for i in range(60)]
keys = [frozenset, lambda p: (1, frozenset(p))]
keys += [lambda p: frozenset([*p, None]), lambda p: Route(frozenset(p))]
with tidegraph.Client(sys.argv[1]):
    for key in keys:
        sent = dd.from_pandas(pd.DataFrame({"route": pd.Series(map(key, pairs))}), 4)
        made = dd.from_pandas(pd.DataFrame({"ends": pairs}), 4)
        made["route"] = made.ends.map(key, meta=("ends", object))
        print(len(made.merge(sent, on="route").compute()))
        print(len(dd.concat([sent, made[["route"]]]).drop_duplicates(split_out=4).compute()))
    bags = db.from_sequence(map(frozenset, pairs), 9), db.from_sequence(pairs, 9).map(frozenset)
    print(db.concat(bags).groupby(lambda route: route).count().compute())
"""


@pytest.mark.slow
def test_equal_sets_meet_whether_the_client_or_a_task_made_them(cluster):
    command = [sys.executable, "-c", KEYS, cluster.cluster_file]
    environment = os.environ | {"PYTHONHASHSEED": "12345"}
    counts = subprocess.check_output(command, env=environment, text=True, timeout=240).split()
    assert counts == ["60"] * 9


@pytest.mark.parametrize("method", ["tasks", "disk"])
@pytest.mark.parametrize("omits", [False, True])
def test_a_grouped_bag_can_be_bound(client, tmp_path, method, omits):
    def remainder(number):
        return number % int((tmp_path / "divisor").read_text())

    bag, first = db.range(40, 5), dask.delayed((tmp_path / "divisor").write_text)("3")
    bound = bind(bag.groupby(remainder, shuffle=method), first, omit=bag if omits else None)
    assert dict(bound.compute()) == {key: list(range(key, 40, 3)) for key in range(3)}


@open_bug("V715: a copy of sliced text has another name, and no task's own frame is judged")
def test_nor_does_a_tasks_own_sort_end_them_elsewhere(client):
    def lengths(table):
        parts = dd.from_pandas(table, 6).set_index("a").map_partitions(len)
        return parts.compute(scheduler="sync").tolist()

    numbers = np.random.default_rng(0).random(4000)
    text = pd.array(numbers.astype(str), "string[pyarrow]")
    table = pd.DataFrame({"a": numbers, "s": text}).iloc[100:3000]
    future = client.submit(lengths, table)
    expect(future.exception() or future.result() == lengths(table), "they end elsewhere")
