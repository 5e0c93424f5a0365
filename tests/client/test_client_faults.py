"""What a client sees when the scheduler or the workers fail. Values cross real sockets."""

import os
import signal
import time
from collections.abc import Iterator

import dask.array as da
import pytest

from tests.support.tasks import Gate, tree_sum
from tests.support.waiting import eventually, holds_nothing
from tidegraph import Client, GraphLost, LocalCluster, SchedulerUnavailable
from tidegraph.protocol.jobs import Outputs

TINY = {"x": (abs, -1)}


@pytest.fixture
def cluster() -> Iterator[LocalCluster]:
    with LocalCluster(2, lease=3, share_memory=False) as own:
        yield own


def assert_refused(client):
    began = time.monotonic()
    with pytest.raises(SchedulerUnavailable):
        client.get(TINY, "x")
    assert time.monotonic() - began < 5  # a promise, and a timer rather than a speed


def test_with_no_cluster_file_a_submission_is_refused(tmp_path):
    with Client(tmp_path / "absent.json") as client:
        assert_refused(client)


def test_a_killed_scheduler_loses_graphs_and_a_new_one_is_found(cluster, client, tmp_path):
    gate = Gate(tmp_path)
    kept = client.persist(da.ones(4, chunks=2))
    job = client.submit({"x": (gate,)}, "x", detach=True)
    gate.executor()
    os.kill(cluster.scheduler_pid, signal.SIGKILL)
    assert_refused(client)
    with pytest.raises(GraphLost):
        job.result(60)

    cluster.restart_scheduler()
    # These take the very numbers that the lost graphs had.
    newer = client.persist(da.zeros(4, chunks=2))
    assert client.submit(newer.sum(), detach=True).result() == 0
    with pytest.raises(GraphLost):
        kept.sum().compute()
    with pytest.raises(GraphLost, match="restarted"):
        client.job(job.id)


@pytest.mark.parametrize("seconds", [0, pytest.param(60, marks=pytest.mark.slow)])
def test_a_frozen_scheduler_refuses_new_graphs_and_loses_none(cluster, client, tmp_path, seconds):
    gate = Gate(tmp_path)
    job = client.submit({"x": (gate, "alive")}, "x")
    gate.executor()
    os.kill(cluster.scheduler_pid, signal.SIGSTOP)
    gate.open()
    assert_refused(client)  # which takes longer than the lease
    time.sleep(seconds)
    os.kill(cluster.scheduler_pid, signal.SIGCONT)
    assert job.result() == "alive"
    assert client.get(TINY, "x") == 1
    assert not client.status().cluster.deaths
    eventually(lambda: holds_nothing(client))


def test_a_graph_survives_all_workers_but_one(cluster, client):
    cluster.add_workers(2)
    graph, key, expected = tree_sum(40_000)
    job = client.submit(graph, key)
    for victim in cluster.worker_pids[1:]:
        os.kill(victim, signal.SIGKILL)
    assert job.result() == expected
    eventually(lambda: len(cluster.worker_pids) == 1)


def test_persisted_chunks_are_recomputed_after_every_worker_dies(cluster, client):
    kept = (da.arange(100_000, chunks=10_000) + 1).persist()
    for victim in cluster.worker_pids:
        os.kill(victim, signal.SIGKILL)
    cluster.add_workers(1)
    assert kept.sum().compute() == sum(range(100_001))


def test_an_announcement_that_crosses_a_request_for_another_is_not_used(client, tmp_path):
    """The request lets the scheduler remake outputs, and so repeat the writes that they fit."""
    gate = Gate(tmp_path)
    job = client.submit({"x": (gate, "later")}, "x")
    gate.executor()
    remote = job._remote
    crossing = Outputs(remote.graph, 0, 1, bytes(8), bytes(4), bytes(8), [])  # of a None
    job._connection.post(remote._locate)
    job._connection.post(remote.received, crossing)
    gate.open()
    assert job.result(60) == "later"
