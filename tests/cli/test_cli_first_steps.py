"""What a new user tries first."""

import os
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tests.support.shell import reserved_address
from tidegraph import Client, LocalCluster, SchedulerUnavailable

ON_ONE_CORE = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))]


def test_worker_file_waits_for_a_scheduler_that_is_starting(shell):
    issuing = shell.start("worker-file")
    with pytest.raises(subprocess.TimeoutExpired):
        issuing.wait(2)
    with reserved_address() as http:
        shell.start("scheduler", "--http", http)
        assert issuing.wait() == 0
    shell.start("worker", "--cluster-file", "worker.json")
    shell.await_workers(1)


def test_a_missing_cluster_file_is_not_blamed_on_the_scheduler(shell):
    assert shell.fail("status").startswith("tidegraph: cannot read cluster file")
    missing = pytest.raises(SchedulerUnavailable, match=r"^cannot read cluster file")
    with missing, Client(shell.cluster_file) as client:
        client.status()


def test_make_counts_only_the_cores_that_it_may_use():
    show = ["--eval", "show: ; @echo $(CORES) $(JOBS)", "show", f"PYTHON={sys.executable}"]
    root, env = Path(__file__).parents[2], {"PATH": os.environ["PATH"]}
    shown = subprocess.check_output([*ON_ONE_CORE, "make", "-s", *show], cwd=root, env=env)
    assert shown.split() == [b"1", b"2"]


def test_replay_checks_one_log_at_a_time_on_one_core(tmp_path):
    with LocalCluster(workers=3, log_dir=tmp_path) as cluster, Client(cluster) as client:
        client.get({"x": (abs, -1)}, "x")
    command = [*ON_ONE_CORE, sys.executable, "-m", "tidegraph", "replay", str(tmp_path)]
    most = 0
    with psutil.Popen(command) as replay:
        while replay.poll() is None:
            most = max(most, len(replay.children()))
    assert replay.returncode == 0
    assert most <= 2  # a checker, and multiprocessing's resource tracker
