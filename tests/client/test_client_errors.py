"""Whatever is wrong with a task or a graph, the error names the key and harms nothing else."""

import operator
import os
import signal
import sys
import threading
import traceback

import dask
import dask.array as da
import numpy as np
import pytest
from dask.task_spec import Task, TaskRef

from tests.support.tasks import Gate, count_run, runs, tree_sum
from tests.support.waiting import eventually, holds_nothing
from tidegraph import (
    Client,
    ClusterError,
    GraphError,
    GraphLost,
    LocalCluster,
    TaskError,
    at_most_once,
)


def misbehave(error):
    raise error


class Undecodable:
    def __reduce__(self):
        return int, ("not a number",)


@pytest.mark.parametrize("kind", [ValueError, KeyError, ConnectionError, TimeoutError])
def test_a_task_error_has_the_key_the_type_and_the_traceback(client, kind):
    with pytest.raises(kind) as caught:
        client.get({("bad", 3): (misbehave, kind("oops")), "y": (str, ("bad", 3))}, "y")
    error = caught.value
    assert isinstance(error, TaskError) and not isinstance(error, ClusterError)
    assert error.key == ("bad", 3) and "('bad', 3)" in str(error)
    assert "in misbehave" in "".join(traceback.format_exception(error))


def test_a_failure_harms_no_other_graph(client, tmp_path):
    gate = Gate(tmp_path)
    bystander = client.submit({"x": (gate, 7)}, "x")
    gate.executor()
    with pytest.raises(ZeroDivisionError):
        client.get({"x": (divmod, 1, 0)}, "x")
    gate.open()
    assert bystander.result() == 7


@pytest.mark.parametrize(
    ("task", "words"),
    [
        ((lambda: os.kill(os.getpid(), signal.SIGKILL),), "SIGKILL"),
        ((os._exit, 3), "status 3"),
        ((threading.Lock,), "cannot be pickled"),
        ((Undecodable,), "cannot unpickle"),
        ((lambda: misbehave(ValueError(threading.Lock())),), "ValueError"),
    ],
)
def test_other_ways_for_a_task_to_fail(client, task, words):
    with pytest.raises(TaskError, match=words) as caught:
        client.get({"fine": (abs, -1), "culprit": task}, ["fine", "culprit"])
    assert caught.value.key == "culprit"


def test_a_task_that_spoils_its_standard_streams_harms_no_other_graph(capsys):
    def spoil():
        sys.stdout = None
        sys.stderr.close()

    def talk():
        print("out")
        print("error", file=sys.stderr)

    with LocalCluster(1) as cluster, Client(cluster) as client:
        for task in (spoil, talk):
            client.get({"x": (task,)}, "x")
    assert capsys.readouterr() == ("out\n", "error\n")


def test_whoever_collects_a_detached_job_gets_the_same_error(cluster, client, tmp_path):
    gate = Gate(tmp_path)
    killed = client.submit({"pay": (at_most_once(gate),)}, "pay", detach=True)
    os.kill(gate.executor(), signal.SIGKILL)
    failing = da.ones(4, chunks=4).map_blocks(lambda _: misbehave(KeyError()), meta=np.ones(0))
    fused = client.submit(failing + 1, detach=True)
    with Client(cluster) as other:
        for job, key, words in (
            (killed, "pay", "something killed"),
            (fused, (failing.name, 0), ""),
        ):
            for handle in (job, other.job(job.id)):
                with pytest.raises(TaskError) as caught:
                    handle.result()
                assert caught.value.key == key and words in str(caught.value)
    for job in (killed, fused):
        job.cancel()
    eventually(lambda: holds_nothing(client))


def test_cancelling_a_failed_detached_job_frees_it_and_leaves_its_error(cluster, client):
    eventually(lambda: not client.status().driver.spooled)
    with Client(cluster, default=False) as other:
        name = other.submit({"bad": (divmod, 1, 0)}, "bad", detach=True).id
    job = client.job(name)
    eventually(job.done)
    assert not job.cancel()
    assert not client.status().driver.spooled
    with pytest.raises(GraphLost):
        client.job(name)
    with pytest.raises(ZeroDivisionError, match="'bad'"):
        job.result()


def test_retries_come_from_the_call_or_an_annotation(client, tmp_path):
    def third_time_lucky(tally):
        count_run(tally)
        return 1 / (runs(tally) >= 3)

    with pytest.raises(ZeroDivisionError):
        client.get({"x": (third_time_lucky, tmp_path / "a")}, "x", retries=1)
    assert runs(tmp_path / "a") == 2
    assert dask.delayed(third_time_lucky)(tmp_path / "b").compute(retries=2) == 1
    with dask.annotate(retries=2):
        annotated = dask.delayed(third_time_lucky)(tmp_path / "c")
    assert annotated.compute() == 1


@pytest.mark.parametrize(
    ("graph", "wanted", "named"),
    [
        ({"a": (abs, "b"), "b": (abs, "a")}, "a", "'a'"),
        ({"a": Task("a", abs, TaskRef("absent"))}, "a", "absent"),
        ({}, "unknown", "unknown"),
        ({"locked": (id, threading.Lock())}, "locked", "locked"),
    ],
)
def test_a_bad_graph_is_refused_before_anything_runs(client, tmp_path, graph, wanted, named):
    tally = tmp_path / "tally"
    with pytest.raises(GraphError, match=named):
        client.get({"first": (count_run, tally), **graph}, ["first", wanted])
    eventually(lambda: holds_nothing(client))
    assert runs(tally) == 0


def test_a_task_found_unpicklable_midway_cancels_its_graph(client):
    graph, key, _ = tree_sum(5000)
    graph["last"] = (operator.is_, key, threading.Lock())
    with pytest.raises(GraphError, match="last"):
        client.get(graph, "last")
    eventually(lambda: holds_nothing(client))


@pytest.mark.parametrize("index", [int, np.int64])
def test_a_large_job_lets_go_of_its_keys_and_still_names_them(client, tmp_path, index):
    gate = Gate(tmp_path)
    graph, total, _ = tree_sum(20_000)
    bad = ("bad", index(7))
    graph |= {"gate": (gate, total), bad: (divmod, "gate", 0), "end": (str, bad)}
    leaf = next(iter(graph))
    job = client.submit(graph, "end")
    del graph
    assert sys.getrefcount(leaf) == 2  # the name, and the argument
    gate.open()
    with pytest.raises(ZeroDivisionError) as caught:
        job.result()
    assert caught.value.key == bad and type(caught.value.key[1]) is index
