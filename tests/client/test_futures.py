"""Futures on a healthy cluster. ``tests/faults/test_futures_under_faults.py`` harms one."""

import concurrent.futures
import dataclasses
import gc
import operator
import os
import queue
import subprocess
import sys
import threading
import time
import types

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.delayed import Delayed

import tidegraph
from tests.support.tasks import Gate, count_run, fail_once, runs
from tests.support.waiting import eventually, holds_nothing, is_running
from tidegraph import Client, FutureCancelled, GraphError, TaskError, as_completed, wait
from tidegraph.protocol.names import INLINE_BYTES, MOST_CALLS, SMALL_GRAPH

# A value is sent to the client, or else stays on its worker.
sizes = pytest.mark.parametrize("size", [10, 10_000])


def held_bytes(client):
    return sum(graph.held_bytes for graph in client.status().cluster.graphs)


def graphs_submitted(client):
    return client.status().cluster.counters.get("graphs submitted", 0)


def test_a_large_map_is_one_submission(client):
    before, count = graphs_submitted(client), 2 * SMALL_GRAPH
    futures = client.map(operator.add, range(count), iter(range(count)))
    assert client.gather(futures) == list(range(0, 2 * count, 2))
    assert graphs_submitted(client) == before + 1
    eventually(lambda: holds_nothing(client))


LOOP_OF_CALLS = """
import sys, tidegraph
with tidegraph.Client(sys.argv[1], progress=False) as client:
    futures = [client.submit(abs, -i) for i in range(3000)]
    assert client.submit(sum, futures).result() == sum(range(3000))
"""


def test_a_loop_of_calls_shares_graphs(cluster, client):
    """In a process of its own. Here each call would look at all of the suite's modules, and could
    take as long as the scheduler does to accept the one before, so that none had any to wait for.
    """
    before = graphs_submitted(client)
    subprocess.run([sys.executable, "-c", LOOP_OF_CALLS, cluster.cluster_file], check=True)
    assert graphs_submitted(client) < before + 1500


def test_values_on_both_sides_of_the_limits(client):
    lengths = [0, *range(INLINE_BYTES - 2, INLINE_BYTES + 2), *[5000] * MOST_CALLS, 1 << 22]
    futures = client.map(bytes, lengths)
    assert client.gather(client.map(len, futures)) == lengths
    assert client.gather(futures) == list(map(bytes, lengths))
    assert client.submit(repr, client.submit(lambda: None)).result() == "None"
    del futures
    eventually(lambda: holds_nothing(client))


@sizes
def test_a_future_gives_its_value_wherever_it_is_among_the_arguments(client, size):
    @dataclasses.dataclass
    class Box:
        item: object

    x, y = client.submit(np.ones, size), client.submit(lambda: 2)

    def total(a, nested, box, *, named):
        return (a + nested["k"][0][0] + box.item + named).sum() * nested["y"]

    assert client.submit(total, x, {"k": [(x,)], "y": y}, Box(x), named=x).result() == 8 * size
    futures = client.map(lambda a, scale: (a * scale).sum(), [x, y, np.ones(1)][::2], scale=y)
    assert client.gather(futures) == [2 * size, 2]


@sizes
def test_a_task_that_changes_its_input_harms_nobody(client, size):
    x = client.scatter(np.zeros(size))
    assert client.gather(client.map(lambda a: operator.iadd(a, 1).max(), [x] * 20)) == [1] * 20
    assert not x.result().any()


def test_each_call_sees_its_arguments_and_settings_as_they_were(client):
    items, futures = [], []
    for number in range(200):
        items.append(number)
        with dask.config.set(number=number % 3):
            futures.append(client.submit(lambda x: (len(x), dask.config.get("number")), items))
    assert client.gather(futures) == [(number + 1, number % 3) for number in range(200)]


def misbehave(how):
    if how == "crash":
        os._exit(3)
    if how == "hang":
        time.sleep(100)
    return {"fine": bytes(10_000), "unpicklable": threading.Lock()}[how]


def test_a_failure_is_only_its_own_futures_and_its_readers(client):
    ways = ["fine", "raise", "fine", "crash", "hang", "unpicklable", "fine"]
    with dask.annotate(timeout=lambda key: 0.5 if key == "item-4" else 60):
        futures = client.map(misbehave, ways, key=[f"item-{i}" for i in range(7)])
    readers = client.map(len, futures)
    assert not wait(readers).not_done
    assert [f.status == "finished" for f in futures] == [way == "fine" for way in ways]
    assert client.gather(readers, errors="skip") == [10_000] * 3
    for index, words in [(1, "KeyError"), (3, "crashed"), (4, "timed out"), (5, "pickled")]:
        for future in (futures[index], readers[index]):
            with pytest.raises(TaskError, match=f"item-{index}.*{words}"):
                future.result()
    assert isinstance(futures[1].exception(), KeyError) and futures[1].traceback()
    assert futures[0].exception() is None


def test_an_error_passes_down_a_long_chain(client, tmp_path):
    gate = Gate(tmp_path)
    last = client.submit(operator.truediv, 1, client.submit(gate, 0))
    for _ in range(3000):
        last = client.submit(abs, last)
    gate.open()
    assert isinstance(last.exception(), ZeroDivisionError)


def test_retries_and_at_most_once(client, tmp_path):
    tallies = [tmp_path / "a", tmp_path / "b"]
    assert client.gather(client.map(fail_once, tallies, value=1, retries=1)) == [1, 1]
    marked = client.submit(tidegraph.at_most_once(fail_once), tmp_path / "c", retries=1)
    assert isinstance(marked.exception(), OSError) and runs(tmp_path / "c") == 1


@sizes
def test_one_call_of_a_map_is_there_while_every_slot_is_busy(client, tmp_path, size):
    gate = Gate(tmp_path)
    quick, *slow = client.map(lambda n: bytes(n) if n else gate(), [size, 0, 0])
    assert quick.result(60) == bytes(size)
    with pytest.raises(TimeoutError):
        slow[0].result(0.05)
    with pytest.raises(TimeoutError):
        wait(slow, timeout=0.05)
    assert wait([quick, *slow], return_when="FIRST_COMPLETED") == ({quick}, set(slow))
    gate.open()
    assert client.gather({"a": (slow[0], [quick]), "b": 1}) == {"a": (None, [bytes(size)]), "b": 1}


def test_cancelling_stops_one_call_and_its_readers(client, tmp_path):
    folders = [tmp_path / name for name in "ab"]
    for folder in folders:
        folder.mkdir()
    doomed, spared = gates = list(map(Gate, folders))
    first, second = client.map(operator.call, gates, [1, 2])
    reader, executor = client.submit(abs, first), doomed.executor()
    assert first.cancel() and first.cancelled()
    eventually(lambda: not is_running(executor))
    for future in (first, reader):
        with pytest.raises(concurrent.futures.CancelledError):
            future.result()
    spared.open()
    assert second.result() == 2 and len((folders[1] / "entered").read_text().split()) == 1
    eventually(lambda: holds_nothing(client))


def test_calls_that_are_cancelled_before_they_start_never_run(client, tmp_path):
    gate, tally = Gate(tmp_path), tmp_path / "tally"
    blockers = client.map(gate, range(2))
    eventually(lambda: len(client.status().cluster.running) == 2)
    futures = client.map(count_run, [tally] * 3000)
    client.cancel(futures[1:])
    client.status()
    gate.open()
    client.gather([blockers, futures[0]])
    eventually(lambda: holds_nothing(client))
    assert runs(tally) < 100


def test_each_value_is_freed_with_its_last_future(client, tmp_path):
    gate = Gate(tmp_path)
    a, b, c, d = client.map(bytes, [99_999] * 4)
    reader = client.submit(lambda x: gate(len(x)), a)
    wait([a, b, c, d])
    del a, b
    c.release()
    eventually(lambda: held_bytes(client) == 200_000)
    gate.open()
    assert reader.result() == 99_999
    eventually(lambda: held_bytes(client) == 100_000)
    d.cancel()
    eventually(lambda: holds_nothing(client))


def test_a_call_runs_though_its_future_is_dropped(client, tmp_path):
    client.submit(count_run, tmp_path / "tally", client.submit(bytes, 10_000))
    eventually(lambda: runs(tmp_path / "tally") and holds_nothing(client))


def test_closing_cancels_all_but_what_was_fired_and_forgotten(cluster, tmp_path):
    with Client(cluster) as client:
        small, endless = client.submit(abs, -1), client.submit(Gate(tmp_path))
        reader = client.submit(abs, endless)
        wait(small)
        slow = client.submit(time.sleep, 0.3)
        tidegraph.fire_and_forget(client.submit(count_run, tmp_path / "tally", slow))
    assert runs(tmp_path / "tally") == 1 and small.result() == 1
    for future in (endless, reader):
        with pytest.raises(FutureCancelled):
            future.result()


def test_a_future_keeps_its_client_and_then_lets_it_go(cluster):
    future = Client(cluster).submit(bytes, 10_000)
    gc.collect()
    assert future.result() == bytes(10_000) and tidegraph.get_client() is future.client
    assert dask.delayed(os.getpid)().compute() != os.getpid()
    del future
    eventually(lambda: dask.config.get("scheduler", None) is None)


def test_as_completed_gives_futures_as_they_end_and_takes_more(client, tmp_path):
    gate = Gate(tmp_path)
    slow, quick = client.submit(gate, "slow"), client.submit(str, "quick")
    sequence, values = as_completed([slow, quick], with_results=True), []
    for _, value in sequence:
        values.append(value)
        if value == "quick":
            sequence.add(client.submit(str, "added"))
        elif value == "added":
            gate.open()
    assert values == ["quick", "added", "slow"]
    failing = as_completed(client.map(int, "1x"), with_results=True, raise_errors=False)
    assert sum(len(batch) for batch in failing.batches()) == 2


def test_a_future_may_be_given_twice(client, tmp_path):
    gate = Gate(tmp_path)
    slow, quick = client.submit(gate, "slow"), client.submit(str, "quick")
    sequence = as_completed(twice := [slow, quick, slow, quick], with_results=True)
    gate.open()
    assert sorted(value for _, value in sequence) == ["quick", "quick", "slow", "slow"]
    assert client.gather(twice) == client.submit(list, twice).result() == ["slow", "quick"] * 2
    assert wait(twice).done == {slow, quick}


def test_a_callback_may_use_the_client(client):
    heard = queue.SimpleQueue()
    client.submit(int, "x").add_done_callback(lambda future: future.result())
    client.submit(abs, -1).add_done_callback(lambda f: heard.put(client.submit(str, f).result()))
    assert heard.get(timeout=60) == "1"


def test_scatter_keeps_the_shape(client):
    assert client.gather(client.scatter([1, [2]])) == [1, [2]]
    futures = client.scatter({"x": np.arange(5), "y": None}, broadcast=True)
    assert futures["x"].key == "x" and futures["y"].result() is None
    assert client.submit(np.sum, futures["x"]).result() == 10


@sizes
def test_futures_inside_collections(client, size):
    x = client.submit(lambda: time.sleep(0.1) or np.ones(size))
    assert dask.delayed(np.sum)(x).compute() == dask.delayed(x).compute().sum() == size
    assert dask.delayed(lambda named: named["x"].sum())({"x": x}).compute() == size
    array = da.concatenate([da.from_delayed(x, (size,), float)] * 2)
    assert array.sum().compute() == array.persist().sum().compute() == 2 * size
    many = da.ones(1200, chunks=1).map_blocks(lambda a, b: a * b.sum(), x, dtype=float)
    assert many.sum().compute() == 1200 * size
    assert client.get({"y": (len, x)}, "y") == size
    assert db.from_delayed([x, x]).count().compute() == 2 * size
    frames = client.map(lambda n: pd.DataFrame({"a": range(n)}), [size, 3])
    assert len(dd.from_delayed(frames).compute()) == size + 3
    with pytest.raises(ValueError, match="invalid literal"):
        dask.delayed(abs)(client.submit(int, "x")).compute()


def test_two_futures_with_one_key_stay_apart(client):
    one, two = (client.submit(np.full, 1, n, key="same") for n in (1, 2))
    assert one.key == "same"
    arrays = [da.from_delayed(future, (1,), int) for future in (one, two)]
    assert da.concatenate(arrays).compute().tolist() == [1, 2]


def test_a_key_is_not_used_again_while_what_was_made_of_it_lives(client):
    def step(number):
        future = client.submit(np.full, 20_000, number, key="step")
        return (da.from_delayed(future, (20_000,), int) + 1).persist()

    steps = []
    for number in range(3):
        steps.append(step(number))
        gc.collect()
    assert dask.compute(*[x[0] for x in steps]) == (1, 2, 3)


def test_wait_takes_a_persisted_collection(client, tmp_path):
    gate = Gate(tmp_path)
    persisted = client.persist(da.ones(2, chunks=1).map_blocks(gate, meta=np.ones(0)), wait=False)
    with pytest.raises(TimeoutError):
        wait(persisted, timeout=0.05)
    gate.open()
    tidegraph.progress(persisted, client.map(abs, range(3)))


def test_wait_takes_a_persisted_tree(client, tmp_path):
    xr, gate = pytest.importorskip("xarray"), Gate(tmp_path)
    if not hasattr(getattr(xr, "DataTree", None), "persist"):
        pytest.skip("this xarray cannot persist a tree")
    array = da.ones(2, chunks=1).map_blocks(gate, meta=np.ones(0))
    tree = xr.DataTree.from_dict({"a/b": xr.Dataset({"v": ("x", array)})}).persist(wait=False)
    try:
        with pytest.raises(TimeoutError):
            wait(tree, timeout=0.05)
    finally:
        gate.open()
    assert len(wait(tree).done) == 2


def test_what_cannot_be_sent_is_refused_at_the_call(client, cluster):
    with pytest.raises(GraphError, match="cannot be pickled"):
        client.map(id, [1, threading.Lock()])
    with Client(cluster) as other, pytest.raises(GraphError, match="another client"):
        other.submit(abs, client.submit(abs, 1))
    with pytest.raises(GraphError, match="hidden"):
        dask.delayed(repr)(types.SimpleNamespace(x=client.submit(abs, 1))).compute()
    with pytest.raises(GraphError, match="detached"):
        client.submit(abs, client.submit(abs, 1), detach=True)


def test_the_executor(client, tmp_path):
    with client.get_executor(retries=1) as executor:
        assert list(executor.map(pow, range(50), [2] * 50)) == [n * n for n in range(50)]
        assert executor.submit(sorted, [1, -2], key=abs).result() == [1, -2]
        assert executor.submit(fail_once, tmp_path / "tally", 5).result() == 5
        failing, endless = executor.submit(int, "x"), executor.submit(Gate(tmp_path))
        assert isinstance(failing.exception(), ValueError) and endless.cancel()
        assert not concurrent.futures.wait([failing, endless], 60).not_done
    with pytest.raises(RuntimeError, match="shutdown"):
        executor.submit(abs, 1)
    eventually(lambda: holds_nothing(client))


def test_a_loop_over_large_results_asks_the_scheduler_about_once_for_each(client):
    """To confirm each by itself would also make each wait for the scheduler's disk."""
    futures = client.map(bytes, [9000] * 200)
    eventually(lambda: all(future.key.call.status == "finished" for future in futures))
    before = client.status().driver.received.get("Find", 0)
    assert [len(future.result()) for future in as_completed(futures)] == [9000] * 200
    assert client.status().driver.received["Find"] - before < 300


def test_results_that_are_read_singly_are_fetched_together(client):
    def finds():
        return client.status().driver.received.get("Find", 0)

    wait(futures := client.map(lambda n: np.full(2000, n), range(200)))
    batches, before = {future.key.call.outcome.graph for future in futures}, finds()
    for n, future in enumerate(futures):
        value = future.result()
        assert (value == n).all()
        value += 1  # which a second reading must not see
        eventually(lambda: not any(batch._fetches for batch in batches))
    assert finds() - before < 50
    assert [future.result()[0] for future in futures] == list(range(200))
    assert not any(batch._ahead or batch._unread for batch in batches)


HOLDERS = {
    "frame": lambda futures: __import__("dask.dataframe").dataframe.from_delayed(
        futures, meta={"n": "int64"}
    ),
    "bag": lambda futures: __import__("dask.bag").bag.from_delayed(futures).map(len),
    "delayed": lambda futures: dask.delayed(max)(futures[0], [{"other": futures[1]}]),
    "optimised": lambda futures: dask.optimize(dask.delayed(len)(dask.delayed(list)(futures)))[0],
    "tuples": lambda futures: Delayed("sum", {"sum": (max, futures[0], [futures[1].key])}),
}


@pytest.mark.parametrize("kind", HOLDERS)
def test_wait_finds_the_futures_that_a_collections_tasks_read(client, kind):
    futures = client.map(time.sleep, [0.1, 0.1])
    assert wait(HOLDERS[kind](futures)).done == set(futures)


def test_the_futures_that_a_graph_reads_are_sealed_before_it_starts(client):
    futures = client.map(bytes, [100_000] * 2)
    job = client.submit(dask.delayed(len)(futures))
    assert all(future.key.call.outcome.is_sealed for future in futures)
    assert job.result() == 2
