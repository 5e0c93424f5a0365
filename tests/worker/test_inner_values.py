"""A value whose readers are all in its unit stays in its executor, and nobody can tell."""

import operator
import os
import sys
import time
import weakref
from functools import partial

import numpy as np
import pytest

from tests.support.loops import on_loop, until
from tests.worker.rig import Bench
from tidegraph import Client, LocalCluster, TaskError, keep_files
from tidegraph.protocol.worker_io import Execute
from tidegraph.runtime.executor.files.recording import unrecorded
from tidegraph.runtime.executor.passing import exclusive_bytes
from tidegraph.runtime.worker.slot import Slot
from tidegraph.values import decode, encode
from tidegraph.values.segments import LARGE

ITEMS = 1 << 17
ROOM = 4 * 8 * ITEMS
KEPT = np.zeros(ITEMS)


def pair_of_views():
    whole = np.zeros(ITEMS)
    return {"a": whole[::2], "b": [whole[1::2], 3, ("x", None)]}


def read_only():
    array = np.zeros(ITEMS)
    array.flags.writeable = False
    return array


def weakly_cached():
    array = np.zeros(ITEMS)
    weakly_cached.cache = weakref.ref(array)
    return array


@pytest.mark.parametrize(
    "make",
    [
        lambda: np.zeros(ITEMS),
        lambda: np.zeros(ITEMS)[5:].T,
        lambda: decode(bytearray(bytes(encode(np.zeros(ITEMS))))),
    ],
)
def test_what_nothing_else_can_reach_may_go_as_it_is(make):
    box = [make()]
    assert exclusive_bytes(box) >= 8 * ITEMS


@pytest.mark.parametrize(
    "make",
    [
        lambda: KEPT,
        lambda: KEPT[1:],
        lambda: {"new": np.zeros(ITEMS), "old": [KEPT.reshape(2, -1)]},
        lambda: np.frombuffer(KEPT.data),
        lambda: np.frombuffer(bytes(8 * ITEMS)),
        lambda: np.ma.zeros(ITEMS),
        lambda: np.full(ITEMS, None),
        lambda: [np.zeros(ITEMS), object()],
        lambda: [np.zeros(ITEMS) for _ in range(300)],
        pair_of_views,
        read_only,
        weakly_cached,
    ],
)
def test_anything_else_may_not(make):
    box = [make()]
    assert not exclusive_bytes(box)


async def start(bench, dsk, inner, **terms):
    """Run all of a graph in one batch. ``inner`` gives the last reader of each inner value."""
    bench.slot = Slot(0, bench.store, bench.executors, bench._post, ROOM)
    bench.slot.extend_lease(float("inf"))
    await bench.call(lambda: spoil_and_sum(np.ones(1)))  # or imports could take all a unit's time
    bench.news.clear()
    graph, keys = bench.load(dsk), list(dsk)
    columns = [[of[key] for key in keys] for of in (graph.tasks, graph.names, graph.inputs)]
    readers = {graph.names[key]: keys.index(reader) for key, reader in inner.items()}
    order = Execute(0, 0, graph.id, *columns, inner=readers, bulky=True, **terms)
    bench.slot.execute(order, graph.recipes, graph.preamble)
    return graph


@on_loop
@pytest.mark.parametrize(
    ("size", "passed"), [(1, True), (LARGE, True), (ROOM, True), (ROOM + 1, False)]
)
async def test_only_a_value_that_fits_is_passed_on(size, passed):
    async with Bench() as bench:
        graph = await start(bench, {"x": (np.ones, size, "u1"), "y": (len, "x")}, {"x": "y"})
        await bench.settled(2)
        name = graph.names["x"]
        assert bench.reported("passed_on") == [name] * passed
        assert (name in bench.store.memory) != passed
        assert not passed or bench.value(graph, "y") == size


@on_loop
async def test_a_reader_cannot_change_what_its_maker_has_kept():
    def lend():
        sys.kept = np.zeros(ITEMS)
        return sys.kept[1:]

    def spoil(array):
        array += 1
        return float(array.min()), float(sys.kept.max())

    async with Bench() as bench:
        graph = await start(bench, {"x": (lend,), "y": (spoil, "x")}, {"x": "y"})
        await bench.settled(2)
        assert bench.reported("passed_on") == [graph.names["x"]]
        assert bench.value(graph, "y") == (1, 0)


@on_loop
async def test_a_unit_that_proves_slow_is_divided_and_loses_no_value():
    def slow():
        time.sleep(1.3)
        return np.ones(ITEMS)

    dsk = {"a": (np.ones, ITEMS), "small": (np.ones, 3), "kept": (int, 7), "b": (slow,)}
    dsk |= {"sum": (max, "a", "small", "b"), "later": (int,)}
    async with Bench() as bench:
        graph = await start(bench, dsk, dict.fromkeys(["a", "small", "b"], "sum"))
        await bench.settled(6)
        assert bench.reported("skipped") == [graph.names["later"], graph.names["sum"]]
        assert graph.names["b"] in [news.current for news in bench.news]
        assert not bench.reported("passed_on")
        sums = [np.sum(bench.value(graph, key)) for key in ("a", "small", "kept", "b")]
        assert sums == [ITEMS, 3, 7, ITEMS]


# A named function would have the executor import this module, if it can, within the unit's time.
spoil_and_sum = partial(lambda array: float(operator.iadd(array, 1).sum()))


@on_loop
@pytest.mark.parametrize(
    "make",
    [np.zeros, lambda n: np.zeros((2, n // 2)).T, lambda n: np.zeros(2 * n)[::2]],
    ids=["whole", "transposed", "strided"],
)
@pytest.mark.parametrize("count", [4, ITEMS])
async def test_readers_of_one_value_see_it_just_as_if_it_were_stored(make, count):
    dsk = {"x": (make, count), "first": (spoil_and_sum, "x")}
    for name in "ab":  # an executor knows what a function does only once it has called it
        dsk |= {name: (operator.getitem, "x", slice(None)), name * 2: (spoil_and_sum, name)}
    dsk |= {"last": (spoil_and_sum, "x")}
    marks = []
    for inner in ({"x": "last", "a": "aa", "b": "bb"}, {}):
        async with Bench() as bench:
            graph = await start(bench, dsk, inner)
            await (bench.settled(7) if inner else until(lambda: bench.reported("fingerprints")))
            marks.append(bench.reported("fingerprints")[0])
            if inner:
                assert bench.reported("passed_on") == [graph.names[key] for key in inner]
                assert {bench.value(graph, key) for key in ("first", "aa", "bb", "last")} == {count}
    assert marks[0] == marks[1]


@on_loop
@pytest.mark.parametrize("retried", [False, True])
async def test_an_error_undoes_its_unit_unless_that_was_ready_for_a_retry(retried):
    dsk = {"x": (np.zeros, ITEMS), "y": (lambda array: spoil_and_sum(array) / 0, "x")}
    async with Bench() as bench:
        graph = await start(bench, dsk, {"x": "y"}, retried=retried)
        await until(lambda: bench.news and bench.news[-1].raised)
        assert bench.reported("undone") == [graph.names["x"]] * (not retried)
        assert bench.reported("assignments") == [graph.names["x"]] * retried
        assert not (retried and bench.value(graph, "x").any())


@on_loop
async def test_a_crash_is_blamed_on_the_reader():
    async with Bench() as bench:
        graph = await start(
            bench, {"x": (np.ones, ITEMS), "y": (lambda _: os._exit(3), "x")}, {"x": "y"}
        )
        await until(bench.deaths)
        assert not bench.reported("assignments")
        assert bench.deaths()[0].undone == [graph.names["x"]]
        assert bench.deaths()[0].culprit == graph.names["y"]


@on_loop
@pytest.mark.parametrize("make", [np.ones, np.ma.ones], ids=["as it is", "copied"])
async def test_a_lease_that_runs_out_divides_a_unit_and_blames_nobody(make, tmp_path):
    def gated():
        with unrecorded():
            (tmp_path / "begun").touch()
        while not (tmp_path / "open").exists():
            time.sleep(0.001)
        return make(ITEMS)

    async with Bench() as bench:
        graph = await start(bench, {"x": (gated,), "y": (np.sum, "x")}, {"x": "y"})
        await until((tmp_path / "begun").exists)
        bench.slot.extend_lease(0.0)
        (tmp_path / "open").touch()
        await until(lambda: bench.deaths() or bench.reported("assignments"))
        assert not bench.deaths()
        assert bench.reported("skipped") == [graph.names["y"]]
        assert bench.value(graph, "x").sum() == ITEMS


@on_loop
@pytest.mark.parametrize("count", [3, 20, 60])
@pytest.mark.parametrize("size", [LARGE - 500, 10 * LARGE])
async def test_a_divided_unit_may_store_more_than_its_journal_maps(count, size):
    def make(number):
        return np.full(3, number), bytes([number]) * size

    makers = {f"x{i}": (make, i) for i in range(count)}
    dsk = makers | {"nothing": (time.sleep, 0), "last": (len, list(makers))}
    async with Bench() as bench:
        graph = await start(bench, dsk, dict.fromkeys(makers, "last"))
        await until(lambda: bench.deaths() or bench.reported("assignments"))
        assert not bench.deaths()
        made = [key for key in makers if graph.names[key] in bench.reported("assignments")]
        assert 0 < len(made) * size <= ROOM + size
        for number, key in enumerate(made):
            assert bench.value(graph, key)[1] == make(number)[1]


@pytest.fixture(scope="module")
def client():
    with LocalCluster(1) as cluster, Client(cluster) as client:
        yield client


def chain(folder, last):
    """Once the first results have shown that the graph's values are large, the rest are inner."""

    def step(number, array):
        with unrecorded(), open(folder / "starts", "a") as log:
            print(number, file=log)
        array += 1
        return array

    dsk = {("x", 0): (np.zeros, ITEMS)}
    dsk |= {("x", i): (step, i, ("x", i - 1)) for i in range(1, 12)}
    return dsk | {"last": (last, ("x", 11))}


def test_without_a_fault_every_task_runs_once(client, tmp_path):
    assert client.get(chain(tmp_path, np.max), "last") == 11
    assert (tmp_path / "starts").read_text().split() == [str(i) for i in range(1, 12)]


@pytest.mark.parametrize("fail", [lambda: 1 / 0, lambda: os._exit(3)], ids=["raises", "crashes"])
def test_a_retry_never_sees_what_the_first_try_did_to_its_input(client, tmp_path, fail):
    def spoil(array):
        array += 100
        if not (tmp_path / "tried").exists():
            (tmp_path / "tried").touch()
            keep_files()
            fail()
        return array.max()

    assert client.get(chain(tmp_path, spoil), "last", retries=1) == 111


def test_a_retry_after_an_error_repeats_nothing_else(client, tmp_path):
    def flaky(array):
        if not (tmp_path / "tried").exists():
            (tmp_path / "tried").touch()
            keep_files()
            raise OSError
        return array.max()

    before = client.status().cluster.counters.get("inner values", 0)
    assert client.get(chain(tmp_path, flaky), "last", retries=1) == 11
    assert (tmp_path / "starts").read_text().split() == [str(i) for i in range(1, 12)]
    assert client.status().cluster.counters["inner values"] > before


def test_a_timeout_names_the_reader(client, tmp_path):
    with pytest.raises(TaskError) as raised:
        client.get(chain(tmp_path, lambda _: time.sleep(60)), "last", timeout=3)
    assert raised.value.key == "last"
