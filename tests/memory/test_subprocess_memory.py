"""What a task's subprocesses take counts as the task's own."""

import os
import subprocess
import sys
import time

import psutil
import pytest

from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster, TaskError
from tidegraph.runtime.executor.files.recording import unrecorded

HOG = "import os, time; print(os.getpid(), flush=True); x = b'x' * 350_000_000; time.sleep(100)"


@pytest.fixture(scope="module")
def client():
    with LocalCluster(1, memory_limit="300MB") as cluster, Client(cluster, progress=False) as own:
        yield own


@pytest.mark.parametrize("how", ["child", "in its own session", "orphan"])
def test_a_task_is_named_for_its_subprocess_which_is_ended(client, tmp_path, how):
    def start():
        with unrecorded(), open(tmp_path / "pids", "a") as pids:
            shell = ["sh", "-c", '"$@" &', "-"] if how == "orphan" else []
            command = [*shell, sys.executable, "-c", HOG]
            subprocess.run(command, stdout=pids, start_new_session="session" in how)
        time.sleep(100)

    with pytest.raises(TaskError, match=r"'convert'.*memory"):
        client.submit({"convert": (start,)}, "convert").result(60)
    pids = list(map(int, (tmp_path / "pids").read_text().split()))
    eventually(lambda: not any(map(psutil.pid_exists, pids)))
    assert pids and not client.status().cluster.deaths


@pytest.mark.parametrize("writes", [False, True])
def test_forks_count_only_for_the_pages_that_they_copy(client, writes):
    def fork():
        data, children = bytearray(b"x") * 90_000_000, []
        for _ in range(4):
            if not (child := os.fork()):
                for at in range(0, len(data) * writes, 4096):
                    data[at] = 0
                time.sleep(100 if writes else 1.5)
                os._exit(0)
            children.append(child)
        return [os.waitpid(child, 0)[1] for child in children]

    job = client.submit({"pool": (fork,)}, "pool")
    if writes:
        with pytest.raises(TaskError, match=r"'pool'.*memory"):
            job.result(60)
    else:
        assert job.result(60) == [0] * 4
