"""Floods of output, huge literals and killed workers."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import numpy as np
import psutil
import pytest

from benchmarks.support.footprint import footprints
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster, TaskError


def call(client, function, *arguments):
    return client.get({"call": (function, *arguments)}, "call")


@contextlib.contextmanager
def launched(cluster, count):
    command = ["worker", "--cluster-file", str(cluster.cluster_file), "--count", str(count)]
    with subprocess.Popen([sys.executable, "-m", "tidegraph", *command]) as launcher:
        try:
            yield launcher
            launcher.terminate()
            assert launcher.wait(60) == 0
        finally:
            launcher.kill()


@pytest.mark.parametrize("fd", [1, 2])
def test_output_straight_to_a_descriptor_is_limited(fd, capfd):
    def write(lines):
        for _ in range(lines):
            os.write(fd, b"~" * 999 + b"\n")

    with LocalCluster(0) as cluster, launched(cluster, 1):
        with Client(cluster) as careless:
            call(careless, write, 56_000)
        with Client(cluster) as modest:
            call(modest, os.system, f"yes @ | head -100000 >&{fd}")
    captured = capfd.readouterr()
    assert 100_000 < captured[fd - 1].count("~") < 1_000_000
    assert captured[fd - 1].count("@") == 100_000
    assert captured.err.count("writing too fast") == 1


def test_a_large_literal_is_held_once_however_many_slots_use_it(tmp_path):
    def read(array, index):
        total = array.sum()
        array[0] = -1  # which no other task may see
        (tmp_path / str(index)).touch()
        while not (tmp_path / "measured").exists():
            time.sleep(0.01)
        return total

    array = np.ones(50_000_000)
    with LocalCluster(1, slots=2, memory_limit="600MB") as cluster, Client(cluster) as client:
        tasks = {("read", i): (read, array, i) for i in range(4)}
        job = client.submit(tasks, list(tasks))
        eventually(lambda: len(list(tmp_path.iterdir())) == 2)
        assert next(footprints(cluster.worker_pids[0])) < 600_000_000
        eventually(lambda: client.status().cluster.workers[0].memory > array.nbytes)
        (tmp_path / "measured").touch()
        assert list(job.result(60)) == [len(array)] * 4


def test_a_literal_that_exceeds_the_memory_limit_is_an_error_of_its_task():
    with LocalCluster(1, memory_limit="200MB") as cluster, Client(cluster) as client:
        with pytest.raises(TaskError, match="does not fit in any worker's memory"):
            call(client, len, np.ones(25_000_001))
        assert call(client, len, np.ones(24_000_000)) == 24_000_000


def test_a_killed_worker_is_replaced_and_a_drained_one_is_not():
    def workers():
        return set(client.status().driver.worker_pids.values())

    with LocalCluster(0) as cluster, Client(cluster) as client, launched(cluster, 2) as launcher:
        eventually(lambda: len(workers()) == 2)
        killed, drained = workers()
        os.kill(drained, signal.SIGTERM)
        eventually(lambda: not psutil.pid_exists(drained))
        os.kill(killed, signal.SIGKILL)
        (replacement,) = eventually(lambda: workers() - {killed, drained}, 20)
        assert call(client, os.getppid) == replacement
        assert len(psutil.Process(launcher.pid).children()) == 1
