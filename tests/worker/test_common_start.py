"""Workers whose executors share one copy of the libraries behave like any others."""

import contextlib
import os
import signal
import sys
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

from tidegraph import Client, LocalCluster
from tidegraph.errors import TidegraphError

pytest.importorskip("xarray")


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(2, memory_limit="2GB", share_libraries=True) as own:
        yield own


def on_each_worker(client, folder, function):
    def meet(_):
        (folder / str(os.getppid())).touch()
        while len(os.listdir(folder)) < 2:
            time.sleep(0.01)
        return function()

    return client.gather(client.map(meet, range(2)))


def test_executors_have_one_copy_and_workers_none(cluster, client, tmp_path):
    def look():
        return os.getppid(), id(sys.modules["xarray"]), np.random.random(), hash("seeded")

    parents, addresses, draws, hashes = map(
        set, zip(*on_each_worker(client, tmp_path, look), strict=True)
    )
    assert parents == set(cluster.worker_pids)
    assert (len(addresses), len(draws), len(hashes)) == (1, 2, 1)
    for worker in parents:
        assert "pandas" not in Path(f"/proc/{worker}/maps").read_text()
        assert psutil.Process(worker).environ().get("PYTHONHASHSEED") == os.getenv("PYTHONHASHSEED")


def test_a_crash_is_blamed_on_its_task(client):
    with pytest.raises(TidegraphError, match="status 3"):
        client.get({"crash": (os._exit, 3)}, "crash")


def test_a_fork_server_is_replaced(cluster, tmp_path):
    for worker in cluster.worker_pids:
        for child in psutil.Process(worker).children():
            with contextlib.suppress(psutil.NoSuchProcess):  # it went with an earlier one
                child.kill()
    with Client(cluster) as client:
        assert set(on_each_worker(client, tmp_path, os.getppid)) == set(cluster.worker_pids)


def test_one_drains_on_notice_and_the_rest_die_with_their_supervisor():
    with LocalCluster(2, memory_limit="2GB", share_libraries=True) as cluster:
        first, second = map(psutil.Process, cluster.worker_pids)
        processes = [first, second, *first.children(), *second.children()]
        first.send_signal(signal.SIGTERM)
        first.wait(60)
        assert cluster.worker_pids == [second.pid]
        second.parent().kill()
        until = time.monotonic() + 60
        while any(map(is_alive, processes)):
            assert time.monotonic() < until
            time.sleep(0.05)


def is_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
