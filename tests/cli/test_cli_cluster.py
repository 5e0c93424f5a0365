"""Start, watch and steer a cluster of real processes from the command line."""

import signal
import urllib.request
from operator import add

import psutil
import pytest

from tests.support.shell import reserved_address
from tests.support.tasks import waits_for
from tests.support.waiting import eventually
from tidegraph import Client, ClusterError, JobCancelled


def has_ended(process: psutil.Process) -> bool:
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_up_runs_graphs_and_leaves_no_process(shell, ending):
    up = shell.start("up", "--workers", 2, "--slots", 2, "--memory-limit", "1GB")
    status = shell.await_workers(2)
    assert [(w["slots"], w["memory_limit"]) for w in status["workers"]] == [(2, 10**9)] * 2
    with Client(shell.cluster_file) as client:
        assert client.get({"a": 1, "b": (add, "a", 2)}, "b") == 3
    assert "still running" in shell.fail("up", "--workers", 1)
    assert shell.status()["deaths"] == []

    family = psutil.Process(up.pid).children(recursive=True)
    up.send_signal(ending)
    assert up.wait() == (0 if ending == signal.SIGINT else -ending)
    eventually(lambda: all(map(has_ended, family)))
    assert "cannot reach the scheduler" in shell.fail("status")


@pytest.mark.slow
def test_up_stops_though_a_worker_is_frozen(shell):
    up = shell.start("up", "--workers", 2)
    status = shell.await_workers(2)
    family = psutil.Process(up.pid).children(recursive=True)
    psutil.Process(min(status["scheduler"]["worker_pids"].values())).suspend()
    up.terminate()
    assert up.wait(90) == 0
    eventually(lambda: all(map(has_ended, family)))


def test_status_why_cancel_and_drain(shell):
    with reserved_address() as http:
        shell.start("scheduler", "--tls", "--http", http)
        workers = shell.start("worker", "--count", 2, "--machine", "node7")
        shell.await_workers(2)
    assert urllib.request.urlopen(f"http://{http}/healthz").status == 200

    started = shell.folder / "started"
    graph = {("slow", 0): (waits_for(shell.folder / "never", started),)}
    graph |= {"other": (abs, -1), "total": (add, ("slow", 0), "other")}
    with Client(shell.cluster_file) as client:
        job = client.submit(graph, "total")
        eventually(started.exists)
        [listed] = shell.status()["graphs"]
        table = shell.succeed("status")
        assert "Workers: 2 active" in table
        assert listed["job"] == job.id and job.id in table

        assert "waits for ('slow', 0)" in shell.succeed("why", "total", "--brief")
        story = shell.succeed("why", "('slow', 0)")
        assert "goes to the executor" in story
        assert "Now: it is running" in story
        assert "Where the log ends: it is running" in shell.succeed(
            "why", "('slow', 0)", shell.log_dir, "--job", job.id
        )
        assert "unknown" in shell.fail("why", "unknown")

        assert "another scheduler" in shell.fail("cancel", f"1-{listed['graph']}")
        assert "no graph 5" in shell.fail("cancel", 5)
        shell.succeed("cancel", job.id)
        with pytest.raises(JobCancelled):
            job.result()
        assert "its graph is cancelled" in shell.succeed("why", "total")

    assert "no worker 9" in shell.fail("drain", 9)
    shell.succeed("drain", 1, "--wait")
    assert [worker["worker"] for worker in shell.status()["workers"]] == [2]
    shell.succeed("drain", "node7")
    assert workers.wait() == 0


def test_an_analyst_is_added_limited_and_revoked(shell):
    shell.start("up", "--workers", 1)
    shell.await_workers(1)
    shell.succeed("user", "add", "ada", "--weight", 2)
    assert "scheduler's own file" in shell.fail("user", "add", "cluster")
    assert shell.succeed("user", "list").split() == ["ada", "2"]
    hers = ("--cluster-file", "ada.json")
    assert (shell.folder / "ada.json").stat().st_mode & 0o077 == 0
    eventually(lambda: shell.run("status", *hers).returncode == 0)
    assert "administrator" in shell.fail("drain", 1, *hers)
    shell.fail("user", "add", "eve", *hers)

    with Client(shell.folder / "ada.json") as client:
        job = client.submit({"x": (waits_for(shell.folder / "never"),)}, "x")
        assert eventually(lambda: shell.status()["graphs"])[0]["user"] == "ada"
        shell.succeed("user", "revoke", "ada")
        with pytest.raises(ClusterError):
            job.result()
    shell.fail("status", *hers)
    assert "no user" in shell.fail("user", "revoke", "ada")
