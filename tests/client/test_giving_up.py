"""Cancelling, releasing and closing end what was meant, and nothing of it follows them."""

import gc
import queue
import threading
import time

import dask
import pytest

from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster, futures_of

pytestmark = pytest.mark.slow

PATIENCE = 60


@pytest.fixture(scope="module")
def two_slots():
    with LocalCluster(n_workers=1, threads_per_worker=2) as cluster:
        yield cluster


@pytest.fixture
def client(two_slots):
    with Client(two_slots) as client:
        yield client


def test_cancelling_one_collection_spares_those_that_were_persisted_with_it(client):
    scratch, kept = client.persist([dask.delayed(abs)(-1), dask.delayed(abs)(-2)])
    client.cancel(scratch)
    assert kept.compute() == 2
    client.cancel(kept)
    eventually(lambda: not client.status().cluster.graphs, PATIENCE)


@pytest.mark.parametrize("by_run", [True, False])
def test_cancelling_a_mapping_of_runs_and_their_inputs_spares_the_inputs(client, by_run):
    data = client.scatter(600)
    run = client.submit(time.sleep, data)
    mapping = {run: ("label", data)} if by_run else {data: run, client.scatter(1): None}
    assert futures_of(mapping) == [run]
    client.cancel(mapping)
    assert run.cancelled()
    assert data.result(PATIENCE) == 600


def test_a_released_future_keeps_its_value_for_its_callbacks(client, tmp_path):
    go, seen = tmp_path / "go", queue.SimpleQueue()
    future = client.submit(lambda: [eventually(go.exists, PATIENCE), 7][1])
    for _ in range(2):
        future.add_done_callback(lambda x: seen.put((x is future, x.cancelled() or x.result())))
    future.release()
    go.touch()
    assert [seen.get(timeout=PATIENCE) for _ in range(2)] == [(True, 7)] * 2
    eventually(future.cancelled, PATIENCE)


@pytest.mark.parametrize("how", ["close", "close over a reader", "cancel a reader"])
def test_no_clean_up_of_dropped_data_comes_later(client, tmp_path, how):
    def convert():
        try:
            out.touch()
            time.sleep(3)
        finally:
            time.sleep(0.5)
            out.unlink()

    out = tmp_path / "out"
    data = client.persist(dask.delayed(convert)(), wait=False)
    eventually(out.exists, PATIENCE)
    for _ in range(2):
        data = None if how == "close" else client.persist(dask.delayed(str)(data), wait=False)
    if how == "cancel a reader":
        client.cancel(data)
    else:
        client.close()
    assert not out.exists()


@pytest.mark.parametrize("steps", [1, 2])
def test_cancelling_a_reader_of_dropped_data_cuts_none_of_its_writers_short(
    client, tmp_path, steps
):
    def write(name):
        (tmp_path / name).write_text("half")
        eventually((tmp_path / "go").exists, PATIENCE)
        (tmp_path / name).write_text("whole")

    def written():
        return [x.read_text() for x in sorted(tmp_path.glob("[ab]"))]

    reader = client.persist(*map(dask.delayed(write), "ab"), wait=False)[0]
    eventually(lambda: written() == ["half"] * 2, PATIENCE)
    for _ in range(steps):
        reader = client.persist(dask.delayed(str)(reader), wait=False)
    gc.collect()
    threading.Timer(2, (tmp_path / "go").touch).start()
    client.cancel(reader)
    assert written() == ["whole"] * 2


def test_cancelling_a_part_of_a_chain_stops_its_first_step(client, tmp_path):
    def load():
        try:
            (tmp_path / "running").touch()
            time.sleep(3)
        finally:
            (tmp_path / "running").unlink()

    data = client.persist(dask.delayed(load)(), wait=False)
    eventually((tmp_path / "running").exists, PATIENCE)
    data = client.persist(dask.delayed(str)(data), dask.delayed(repr)(data), wait=False)[0]
    data = client.persist(dask.delayed(len)(data), wait=False)
    gc.collect()
    client.cancel(data)
    assert not (tmp_path / "running").exists()
    eventually(lambda: not client.status().cluster.graphs, PATIENCE)
