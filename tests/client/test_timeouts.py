"""An endless task is stopped at its timeout, and shows in ``status`` until then."""

import os
import signal
import time

import dask
import psutil
import pytest

from tests.support.shell import Shell
from tests.support.tasks import Gate, count_run, runs
from tests.support.waiting import eventually, is_running
from tidegraph import Client, LocalCluster, TaskError


def test_an_endless_task_is_killed_and_named(client, tmp_path):
    gate = Gate(tmp_path)
    with pytest.raises(TaskError, match=r"timed out.*1\.5 s") as caught:
        client.get({"stuck": (gate,), "after": (str, "stuck")}, "after", timeout="1500 ms")
    assert caught.value.key == "stuck"
    assert not is_running(gate.executor())


def test_a_timeout_uses_a_retry(client, tmp_path):
    def hang_at_first():
        count_run(tmp_path / "tally")
        time.sleep(100 if runs(tmp_path / "tally") == 1 else 0)
        return "done"

    assert client.get({"x": (hang_at_first,)}, "x", timeout=2, retries=1) == "done"
    assert runs(tmp_path / "tally") == 2


def test_an_annotation_overrides_the_graphs_timeout(client):
    with dask.annotate(timeout=60):
        patient = dask.delayed(time.sleep)(2)
    assert client.compute(patient, timeout=1) == (None,)
    with dask.annotate(timeout=1):
        hasty = dask.delayed(time.sleep)(100, dask_key_name="hasty")
    with pytest.raises(TaskError, match="'hasty' timed out"):
        client.compute(patient, hasty)


def test_each_task_has_its_own_time(client):
    graph = {("nap", i): (time.sleep, 0.5) for i in range(12)}
    assert client.get(graph, list(graph), timeout=2) == (None,) * 12


@pytest.mark.parametrize("timeout", [0, -1, float("nan")])
def test_a_senseless_timeout_is_refused(client, timeout):
    with pytest.raises(ValueError, match="above zero"):
        client.get({"x": 1}, "x", timeout=timeout)


def test_a_frozen_machine_uses_up_no_time(tmp_path):
    gate = Gate(tmp_path)
    with LocalCluster(1) as cluster, Client(cluster) as client:
        job = client.submit({"x": (gate, 7)}, "x", timeout=3)
        frozen = [psutil.Process(gate.executor()), psutil.Process(cluster.worker_pids[0])]
        for process in frozen:
            process.suspend()
        time.sleep(4)
        os.kill(frozen[1].pid, signal.SIGCONT)
        time.sleep(0.5)  # the worker looks at the task before the task can end
        gate.open()
        frozen[0].resume()
        assert job.result(60) == 7


def test_hung_tasks_give_way_to_another_user(tmp_path):
    with (
        LocalCluster(2) as cluster,
        Client(cluster, user="ann") as ann,
        Client(cluster, user="bo") as bo,
    ):
        graph = {("hang", i): (Gate(tmp_path),) for i in range(2)}
        hung = ann.submit(graph, list(graph), timeout=3)
        eventually(lambda: len(ann.status().cluster.running) == 2)
        assert bo.get({"x": (sum, [1, 2])}, "x") == 3
        with pytest.raises(TaskError, match="timed out"):
            hung.result(60)


def test_status_shows_running_tasks_with_their_ages(tmp_path):
    gate = Gate(tmp_path)
    with LocalCluster(1) as cluster, Client(cluster, user="ann") as client:
        job = client.submit({("regrid", 3): (gate,)}, ("regrid", 3))

        def old_enough():
            view = client.status().cluster
            return view.running and view.running[0].seconds > 1 and view

        view = eventually(old_enough)
        (run,), (graph,) = view.running, view.graphs
        user = next(user for user in view.users if user.user == "ann")
        assert (run.user, user.running) == ("ann", 1)
        assert user.busy_seconds == graph.busy_seconds == run.seconds
        shown = Shell(tmp_path).succeed("status", "--cluster-file", cluster.cluster_file)
        assert "('regrid', 3)" in shown
        gate.open()
        job.result(60)
        assert not client.status().cluster.running
