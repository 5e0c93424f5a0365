"""Plain graphs on a real cluster: Dask's scheduler contract, jobs, and many users at once."""

import operator
import os
import time
import warnings
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.support.tasks import Gate, tree_sum
from tests.support.waiting import eventually, holds_nothing, is_running
from tidegraph import Client, JobCancelled, current_task

GRAPH = {"a": 1, ("b", 0): (operator.add, "a", 10), "c": (lambda x: None, "a"), "alias": "a"}


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ("a", 1),
        (("b", 0), 11),
        ("c", None),
        (["alias", ("b", 0), "alias"], (1, 11, 1)),
        ([["a", ["c"]], []], ((1, (None,)), ())),
        ([], ()),
    ],
)
def test_values_come_back_shaped_like_the_keys(client, keys, expected):
    assert client.get(GRAPH, keys, flush=True) == expected


def test_tasks_run_elsewhere_and_know_their_keys(client):
    pid, task = client.get({"pid": (os.getpid,), "me": (current_task,)}, ["pid", "me"])
    assert pid != os.getpid()
    assert task.key == "me"


def test_a_graph_of_many_chunks_is_streamed_and_then_forgotten(client):
    graph, key, expected = tree_sum(30_000)
    assert client.get(graph, key) == expected
    eventually(lambda: holds_nothing(client))


def test_many_outputs_of_every_size(client):
    sizes = [0, 1, 4000, 5000, 70_000, 3_000_000] + [10] * 5000
    graph = {("x", i): (bytes, size) for i, size in enumerate(sizes)}
    assert client.get(graph, list(graph)) == tuple(map(bytes, sizes))


def test_large_literals_go_out_and_writable_arrays_come_back(client):
    data = np.arange(1_000_000.0)
    result = client.get({"x": (np.negative, data)}, "x")
    result += data
    assert not result.any()


def test_arguments_may_be_changed_once_submit_returns(client, tmp_path):
    gate, data = Gate(tmp_path), np.ones(500_000)
    job = client.submit({"wait": (gate, 0), "x": (lambda a, _: a.sum(), data, "wait")}, "x")
    data[:] = 0
    gate.open()
    assert job.result() == 500_000


def test_threads_and_clients_with_identical_keys_get_their_own_values(cluster):
    def work(number):
        graph = {"x": (operator.mul, b"%d," % number, 2000), "y": (bytes.upper, "x")}
        return clients[number % 3].get(graph, "y")

    with Client(cluster) as a, Client(cluster) as b, Client(cluster) as c:
        clients = [a, b, c]
        with ThreadPoolExecutor(12) as pool:
            assert list(pool.map(work, range(200))) == [b"%d," % n * 2000 for n in range(200)]


def test_a_job_reports_progress_and_outlasts_a_timeout(client, tmp_path):
    gate = Gate(tmp_path)
    job = client.submit({"a": (operator.add, 1, 2), "b": (gate, "a")}, "b")
    eventually(lambda: job.progress().done == 1)
    with pytest.raises(TimeoutError, match="1 of 2 tasks"):
        job.result(timeout=0.05)
    assert not job.done()
    gate.open()
    assert job.result() == job.result() == 3
    assert (job.progress().fraction, job.progress().state) == (1, "done")
    assert not job.cancel()


def test_cancelling_stops_a_running_task(client, tmp_path):
    gate = Gate(tmp_path)
    job = client.submit({"x": (gate,)}, "x")
    executor = gate.executor()
    assert job.cancel()
    with pytest.raises(JobCancelled):
        job.result()
    eventually(lambda: not is_running(executor) and holds_nothing(client))
    assert client.get(GRAPH, "a") == 1


def test_closing_a_client_ends_its_jobs(cluster, client, tmp_path):
    with Client(cluster) as other:
        job = other.submit({"x": (Gate(tmp_path),)}, "x")
    with pytest.raises(JobCancelled, match="closed"):
        job.result()
    eventually(lambda: holds_nothing(client))


def test_prints_and_warnings_reach_the_caller(client, capsys):
    def chatter():
        print("hello from a task")
        warnings.warn("mean of nothing", RuntimeWarning, stacklevel=1)

    with pytest.warns(RuntimeWarning, match="mean of nothing") as caught:
        client.get({"x": (chatter,)}, "x")
    assert caught[0].filename == __file__
    assert "hello from a task" in capsys.readouterr().out


@pytest.mark.parametrize("progress", [True, None])
def test_a_bar_is_drawn_only_where_it_is_wanted(cluster, capsys, progress):
    with Client(cluster, progress=progress) as client:
        client.get({"x": (time.sleep, 0.8)}, "x")
    assert ("1 of 1 tasks" in capsys.readouterr().err) == bool(progress)
