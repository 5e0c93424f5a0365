"""Clients and local clusters as whole processes: scripts, Ctrl-C, sudden ends, detached jobs."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import dask
import dask.array as da
import psutil
import pytest

from tests.support.shell import start_script
from tests.support.tasks import Gate
from tests.support.waiting import eventually, holds_nothing, is_running
from tidegraph import Client, GraphLost, JobCancelled, LocalCluster, TaskError


def test_importing_the_package_loads_no_library():
    code = "import sys, tidegraph; assert not {'dask', 'numpy', 'msgspec'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


def test_a_bare_script_uses_its_own_functions_modules_and_folder(tmp_path):
    (tmp_path / "mine.py").write_text("def read(name): return open(name).read()")
    for folder in ("cwd", "tmp"):
        (tmp_path / folder).mkdir()
    (tmp_path / "cwd" / "data.txt").write_text("tide")
    source = """
        import mine
        from tidegraph import Client, LocalCluster

        def shout(text):
            return text.upper()

        client = Client(LocalCluster(1))  # neither is ever closed
        print(client.get({"a": (mine.read, "data.txt"), "b": (shout, "a")}, "b"))
    """
    environment = os.environ | {"TMPDIR": str(tmp_path / "tmp")}
    script = start_script(
        tmp_path, source, cwd=tmp_path / "cwd", env=environment, stderr=subprocess.STDOUT
    )
    assert script.communicate()[0] == "TIDE\n"
    assert not list((tmp_path / "tmp").iterdir())


def test_nothing_outlives_a_killed_owner(tmp_path):
    source = """
        import json, os, subprocess, time
        from tidegraph import Client, LocalCluster

        cluster = LocalCluster(2)
        client = Client(cluster)
        daemon = lambda: subprocess.Popen(["sleep", "170"], start_new_session=True).pid
        client.get({"x": (daemon,)}, "x")
        if not (fork := os.fork()):  # it holds the owner's end of every pipe
            time.sleep(170)
        print(json.dumps([fork, cluster.worker_pids, str(cluster.cluster_file)]))
        time.sleep(170)
    """
    with start_script(tmp_path, source) as script:
        fork, workers, cluster_file = json.loads(script.stdout.readline())
        family = {p.pid for p in psutil.Process(script.pid).children(recursive=True)} - {fork}
        assert family > set(workers)
        os.kill(workers[0], signal.SIGSTOP)
        script.kill()
    try:
        eventually(lambda: not any(map(is_running, family)))
        assert not Path(cluster_file).parent.exists()
    finally:
        os.kill(fork, signal.SIGKILL)


def test_ctrl_c_cancels_the_graph_and_spares_the_cluster(tmp_path):
    source = """
        import pathlib, signal, sys, time
        from tidegraph import Client, LocalCluster
        from tidegraph.runtime.executor.files.recording import unrecorded

        signal.signal(signal.SIGINT, signal.default_int_handler)

        def forever():
            with unrecorded():
                pathlib.Path(marker).touch()
            time.sleep(1000)

        marker = sys.argv[1]
        with LocalCluster(1) as cluster, Client(cluster) as client:
            workers = cluster.worker_pids
            try:
                client.get({"x": (forever,)}, "x")
            except KeyboardInterrupt:
                print(client.get({"x": (abs, -5)}, "x"), cluster.worker_pids == workers)
    """
    script = start_script(tmp_path, source, tmp_path / "started")
    eventually((tmp_path / "started").exists)
    os.killpg(script.pid, signal.SIGINT)  # as a terminal does
    assert script.communicate()[0] == "5 True\n"


def test_a_killed_clients_graph_is_released(tmp_path):
    source = """
        import sys, time
        from tidegraph import Client

        job = Client(sys.argv[1]).submit({"x": (time.sleep, 1000)}, "x")
        print("submitted")
        job.result()
    """
    with LocalCluster(0, lease=1) as brief, Client(brief) as watcher:
        with start_script(tmp_path, source, brief.cluster_file) as script:
            script.stdout.readline()
            assert not holds_nothing(watcher)
            script.kill()
        eventually(lambda: holds_nothing(watcher))


def test_workers_can_be_added_and_logs_kept(tmp_path):
    with LocalCluster(0, slots=2, memory_limit="1GB", log_dir=tmp_path / "logs") as cluster:
        client = Client(cluster)
        job = client.submit({"x": (abs, -1)}, "x")
        assert cluster.add_workers(2) == cluster.worker_pids
        assert job.result() == 1
        workers = client.status().cluster.workers
        assert [(w.slots, w.memory_limit) for w in workers] == [(2, 10**9)] * 2
        client.close()
        pids = [cluster.scheduler_pid, *cluster.worker_pids]
    assert not any(map(psutil.pid_exists, pids))
    assert not cluster.cluster_file.parent.exists()
    assert list(cluster.log_dir.iterdir())


def test_a_client_finds_its_cluster_in_the_environment(cluster, monkeypatch):
    monkeypatch.setenv("TIDEGRAPH_CLUSTER", str(cluster.cluster_file))
    with Client() as client:
        assert client.status().driver.pid == cluster.scheduler_pid


def test_shipped_modules_are_private_to_their_graph(client, tmp_path):
    def ask():
        from shipped_tools import owner

        return owner.NAME

    for name in ("first", "second"):
        package = tmp_path / name / "shipped_tools"
        package.mkdir(parents=True)
        (package / "owner.py").write_text(f"NAME = {name!r}")
        graph = {("x", i): (ask,) for i in range(8)}
        assert set(client.get(graph, list(graph), modules=[package])) == {name}
    with pytest.raises(ModuleNotFoundError):
        client.get({"x": (ask,)}, "x")


def test_folders_are_searched_in_the_clients_order(tmp_path, monkeypatch):
    graph = {"who": (lambda: getattr(__import__("colorsys"), "WHO", "installed"),)}
    (tmp_path / "colorsys.py").write_text("WHO = 'mine'")
    last, first = [*sys.path, str(tmp_path)], [str(tmp_path), *sys.path]
    with LocalCluster(1) as cluster, Client(cluster) as client:
        for path, who in [(last, "installed"), (first, "mine")] * 2:
            monkeypatch.setattr(sys, "path", path)
            assert client.get(graph, "who") == who


@pytest.fixture
def own():
    """Once a cluster has had a second user, it keeps a slot from writers. Other tests need both."""
    with LocalCluster(2) as cluster, Client(cluster) as client:
        yield cluster, client


def test_a_detached_job_outlives_its_process(own, tmp_path):
    cluster, client = own
    source = """
        import os, pathlib, sys, time
        import dask, dask.array as da
        from tidegraph import Client

        @dask.delayed
        def wait(path):
            while not path.exists():
                time.sleep(0.01)
            return "opened"

        arguments = da.arange(9000, chunks=3000), {"late": wait(pathlib.Path(sys.argv[2]))}
        print(Client(sys.argv[1]).submit(*arguments, detach=True).id)
    """
    script = start_script(tmp_path, source, cluster.cluster_file, tmp_path / "go")
    job = client.job(script.communicate()[0].strip())
    assert not job.done()
    (tmp_path / "go").touch()
    array, rest = job.result()
    assert (list(array), rest) == (list(range(9000)), {"late": "opened"})

    with Client(cluster, user="somebody else") as stranger, pytest.raises(GraphLost):
        stranger.job(job.id).result()
    again = client.job(job.id)
    assert again.result()[1] == {"late": "opened"}
    again.cancel()
    eventually(lambda: holds_nothing(client))
    with pytest.raises(GraphLost, match="no detached job"):
        client.job(job.id)


def test_every_watcher_of_a_detached_job_hears_how_it_ended(cluster, client, tmp_path):
    gate = Gate(tmp_path)
    failing = dask.delayed(divmod)(1, dask.delayed(gate)(0), dask_key_name="late-failure")
    first = client.submit(failing, detach=True)
    with Client(cluster) as other:
        second = other.job(first.id)
        gate.open()
        for job in (second, first):
            with pytest.raises(TaskError) as caught:
                job.result()
            assert caught.value.key == "late-failure"
        with pytest.raises(ZeroDivisionError, match="late-failure"):
            other.job(first.id).result()
    first.cancel()
    eventually(lambda: holds_nothing(client))


def test_a_detached_job_can_be_cancelled_after_another_client_attaches(cluster, client, tmp_path):
    job = client.submit(dask.delayed(Gate(tmp_path))(0), detach=True)
    with Client(cluster) as other:
        watched = other.job(job.id)
        assert job.cancel()
        eventually(lambda: holds_nothing(client), 20)
        with pytest.raises(GraphLost, match="cancelled elsewhere"):
            watched.result(60)


def test_a_detached_job_expires(client):
    assert client.submit(da.ones(3).sum(), detach=True, keep=0.1).result() == 3
    eventually(lambda: holds_nothing(client))


def test_the_command_line_cancels_a_job_by_its_id(cluster, client, tmp_path):
    job = client.submit({"x": (Gate(tmp_path),)}, "x")
    command = ["cancel", job.id, "--cluster-file", cluster.cluster_file]
    subprocess.run([sys.executable, "-m", "tidegraph", *command], check=True)
    with pytest.raises(JobCancelled):
        job.result()


@pytest.mark.slow
def test_the_demo():
    demo = Path(__file__).parents[2] / "examples" / "demo.py"
    assert "The answer is right" in subprocess.check_output([sys.executable, demo], text=True)
