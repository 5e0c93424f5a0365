"""Whole worker processes under a real scheduler: spilling, relaying, draining and rejoining."""

import asyncio
import contextlib
import os
import resource
import signal
import subprocess
import sys
import time

import numpy as np
import psutil
import pytest

from tests.support.loops import PATIENCE, on_loop
from tests.support.waiting import is_running
from tests.worker.rig import open_files_under
from tidegraph import Client, LocalCluster, TaskError
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.users import add_user
from tidegraph.net.transfer.fetcher import Fetcher, PrivateMemory
from tidegraph.protocol.control import Peer, Slice
from tidegraph.protocol.names import FIRST_BUNDLE
from tidegraph.runtime.executor.files.recording import unrecorded

CHUNK = 500_000  # elements: 4 MB


def wait_for(condition):
    deadline = time.monotonic() + PATIENCE
    while not (outcome := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return outcome


def counter(client, name):
    return client.status().driver.worker_counters.get(name, 0)


def joined(client):
    return {pid: worker for worker, pid in client.status().driver.worker_pids.items()}


def two_passes(count, gate=int):
    """Every chunk is needed again after all have been summed, so all are held at once."""

    def make(i):
        time.sleep(0.01)
        return np.full(CHUNK, float(i))

    dsk = {("x", i): (make, i) for i in range(count)}
    dsk |= {("sum", i): (np.sum, ("x", i)) for i in range(count)}
    dsk["total"] = (lambda sums: gate() + sum(sums), [("sum", i) for i in range(count)])
    dsk |= {("y", i): (lambda x, t: x[-1] + t, ("x", i), "total") for i in range(count)}
    total = CHUNK * sum(range(count))
    return dsk, [("y", i) for i in range(count)], [i + total for i in range(count)]


def gate_in(folder):
    def gate():
        with unrecorded():
            (folder / "waiting").touch()
        while not (folder / "go").exists():
            time.sleep(0.01)
        return 0

    return gate


@contextlib.contextmanager
def workers(cluster_file, count=None, prelude="", **settings):
    program = prelude + (
        "from pathlib import Path; from tidegraph.runtime.worker.launcher import *; "
        f"exit(run_workers(WorkerConfig(Path({str(cluster_file)!r}), **{settings}), {count}))"
    )
    with subprocess.Popen([sys.executable, "-c", program]) as launcher:
        try:
            yield launcher
        finally:
            launcher.kill()


@pytest.mark.parametrize("damaged", [False, True])
def test_one_worker_finishes_with_more_data_than_memory(damaged, tmp_path):
    dsk, keys, expected = two_passes(70, gate_in(tmp_path))
    with LocalCluster(1, memory_limit="200MB") as cluster, Client(cluster) as client:
        job = client.submit(dsk, keys)
        wait_for((tmp_path / "waiting").exists)
        (pid,) = cluster.worker_pids
        for path in open_files_under(cluster.cluster_file.parent, pid):
            if damaged and os.stat(path).st_nlink == 0:
                os.truncate(path, 1000)
        (tmp_path / "go").touch()
        assert list(job.result(PATIENCE)) == expected
        assert wait_for(lambda: counter(client, "bytes_spilled") > 100e6)
        assert cluster.worker_pids == [pid]


def test_a_task_that_outgrows_the_limit_is_stopped_and_named():
    def glutton():
        hoard = [np.ones(CHUNK) for _ in range(80)]
        time.sleep(PATIENCE)
        return len(hoard)

    with LocalCluster(1, memory_limit="200MB") as cluster, Client(cluster) as client:
        with pytest.raises(TaskError, match=r"glutton.*memory"):
            client.get({"glutton": (glutton,)}, "glutton")
        assert client.get({"next": (int, "1")}, "next") == 1


def test_values_reach_peers_and_clients_when_no_port_can_be_reached():
    with (
        LocalCluster(0) as cluster,
        Client(cluster) as client,
        workers(cluster.cluster_file, 2, host="127.0.0.1", advertise="127.0.0.2"),
    ):
        wait_for(lambda: len(joined(client)) == 2)

        def make(i):
            time.sleep(0.3)
            return np.full(CHUNK, i)

        dsk = {("x", i): (make, i) for i in range(4)}
        dsk["all"] = (np.stack, list(dsk))
        assert (client.get(dsk, "all") == np.arange(4)[:, None]).all()
        wait_for(lambda: counter(client, "bytes_relayed"))
        assert counter(client, "bytes_received") == counter(client, "bytes_shared") == 0


def test_sigterm_drains_without_losing_values(tmp_path):
    def make(i):
        with unrecorded(), (tmp_path / "runs").open("a") as runs:
            runs.write("x")
        return np.full(CHUNK, i)

    gate = gate_in(tmp_path)
    dsk = {("x", i): (make, i) for i in range(6)}
    dsk["gate"] = (lambda _: gate(), list(dsk))
    dsk["end"] = (lambda xs, _: [int(x[0]) for x in xs], [("x", i) for i in range(6)], "gate")
    with LocalCluster(0, share_memory=False) as cluster, Client(cluster) as client:
        with workers(cluster.cluster_file, share_memory=False) as worker:
            job = client.submit(dsk, "end")
            wait_for((tmp_path / "waiting").exists)
            cluster.add_workers(1)
            worker.terminate()
            wait_for(lambda: "draining" in [w.state for w in client.status().cluster.workers])
            (tmp_path / "go").touch()
            assert job.result(PATIENCE) == list(range(6))
            assert worker.wait(PATIENCE) == 0
        assert (tmp_path / "runs").read_text() == "x" * 6


def test_a_worker_starts_afresh_when_dismissed_and_when_the_epoch_changes():
    def executor():
        return client.get({"pid": (os.getpid,)}, "pid")

    with LocalCluster(1, lease=2) as cluster, Client(cluster) as client:
        (pid,) = cluster.worker_pids
        first = executor()
        os.kill(pid, signal.SIGSTOP)
        wait_for(lambda: not joined(client))
        os.kill(pid, signal.SIGCONT)
        assert wait_for(lambda: joined(client)) == {pid: 2}
        second = executor()
        cluster.restart_scheduler()
        with Client(cluster) as client:
            assert wait_for(lambda: joined(client)) == {pid: 1}
            assert len({first, second, executor()}) == 3
        wait_for(lambda: not is_running(first) and not is_running(second))


def test_workers_wait_for_a_scheduler_and_die_with_their_launcher(tmp_path):
    with workers(tmp_path / "cluster.json", 3) as launcher:
        family = psutil.Process(launcher.pid)
        wait_for(lambda: len(family.children()) == 3)
        with LocalCluster(0) as cluster, Client(cluster) as client:
            (tmp_path / "cluster.json").symlink_to(cluster.cluster_file)
            wait_for(lambda: len(joined(client)) == 3)
            wait_for(lambda: len(family.children(recursive=True)) == 12)  # servers, recorders
            descendants = [child.pid for child in family.children(recursive=True)]
            for pid in joined(client):
                assert not any("numpy" in m.path for m in psutil.Process(pid).memory_maps())
            launcher.kill()
            wait_for(lambda: not any(map(is_running, descendants)))


def test_a_worker_that_cannot_begin_for_any_reason_says_so_and_leaves(capfd):
    broken = "from tidegraph.runtime.worker import incarnation; del incarnation.Slicer; "
    with LocalCluster(0) as cluster, workers(cluster.cluster_file, prelude=broken) as worker:
        assert worker.wait(PATIENCE) == 1
    assert "Cannot start a worker: name 'Slicer' is not defined" in capfd.readouterr().err


def test_a_worker_that_is_refused_shared_memory_says_so_and_leaves(tmp_path, capfd):
    with workers(tmp_path / "cluster.json") as worker, LocalCluster(0) as cluster:
        resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (100_000, 100_000))
        (tmp_path / "cluster.json").symlink_to(cluster.cluster_file)
        assert worker.wait(PATIENCE) == 1
        assert "Cannot start a worker: [Errno 27] File too large" in capfd.readouterr().err
        with Client(cluster) as client:
            [death] = wait_for(lambda: client.status().cluster.deaths)
            assert "lease" not in death.reason


@on_loop
async def test_an_analyst_can_fetch_only_their_own_values(tmp_path):
    gate = gate_in(tmp_path)
    dsk = {"secret": (bytes, 100), "gate": (lambda _: gate(), "secret")}
    with LocalCluster(1) as cluster, Client(cluster) as admin:
        for name in ("ada", "bob"):
            add_user(cluster.cluster_file, name).write(tmp_path / name)
        with Client(tmp_path / "ada") as client:
            job = client.submit(dsk, "gate")
            wait_for((tmp_path / "waiting").exists)
            status = admin.status()
            epoch, (worker,) = status.driver.epoch, status.cluster.workers
            names = range(1, 10)
            for name, visible in (("ada", 1), ("bob", 0)):
                ticket = ClusterFile.read(tmp_path / name).worker_ticket()
                fetcher = Fetcher(ticket, epoch, PrivateMemory(epoch))
                peer = Peer(worker.worker, worker.address, worker.host)
                # The gate may begin before the worker has taken the secret from its executor.
                async with asyncio.timeout(PATIENCE):
                    while len(values := await fetcher.fetch(peer, names, PATIENCE)) < visible:
                        await asyncio.sleep(0.02)
                assert len(values) == visible
                for split in range(1, 10):
                    bundle = Slice(split.to_bytes(8, "little"), bytes(4), 0, 1, 1000)
                    assert not await fetcher.fetch(peer, [FIRST_BUNDLE], PATIENCE, bundle)
                fetcher.close()
            job.cancel()


@pytest.mark.slow
def test_one_task_reads_more_large_values_than_there_may_be_descriptors():
    count = 40_000
    dsk = {("x", i): (np.full, 9000, i) for i in range(count)}
    dsk["sum"] = (lambda arrays: sum(int(array[-1]) for array in arrays), list(dsk))
    with LocalCluster(1, memory_limit="20GB") as cluster, Client(cluster) as client:
        assert client.get(dsk, "sum") == sum(range(count))
        worker = psutil.Process(*cluster.worker_pids)
        wait_for(lambda: worker.num_fds() < 100 and worker.memory_info().rss < 300e6)
