"""With no size given, a machine runs a slot for each core in as few workers as will do."""

import os
import signal

import pytest

from tests.support.shell import Shell
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster
from tidegraph.net import shape


@pytest.fixture
def cores():
    """Whatever is started meanwhile has at most four."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(before)[:4])
    yield shape.usable_cores()
    os.sched_setaffinity(0, before)


@pytest.mark.parametrize(
    ("count", "alone", "expected"),
    [
        (8, False, (1, 8)),
        (16, False, (1, 16)),
        (40, False, (3, 14)),
        (1, True, (1, 1)),
        (8, True, (2, 4)),
        (64, True, (4, 16)),
    ],
)
def test_a_machine_has_few_workers_and_a_cluster_two(count, alone, expected):
    assert shape.whole_machine(count, alone=alone) == expected


def test_a_local_cluster_that_is_given_any_size_has_workers_of_one_slot(monkeypatch):
    monkeypatch.setattr(shape, "usable_cores", lambda: 8)
    assert shape.local_cluster(4, None, False) == (4, 1)
    assert shape.local_cluster(0, None, False) == (0, 1)
    assert shape.local_cluster(None, None, True) == (8, 1)
    assert shape.local_cluster(None, 2, False) == (4, 2)


def test_quotas_of_both_versions_of_control_groups_count(tmp_path):
    files = {"a/cpu.max": "250000 100000", "a/b/cpu.max": "max 100000"}
    for folder, quota in (("cpu", "-1"), ("cpu/c", "50000")):
        files |= {f"{folder}/cpu.cfs_quota_us": quota, f"{folder}/cpu.cfs_period_us": "100000"}
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert list(shape.cgroup_quotas("0::/a/b\n3:cpu,cpuacct:/c\n4:memory:/a", tmp_path)) == [3, 1]


def test_a_default_local_cluster_has_two_workers(cores):
    with LocalCluster() as cluster, Client(cluster) as client:
        slots = [worker.slots for worker in client.status().cluster.workers]
    assert slots == [(cores + 1) // 2] * min(cores, 2)


@pytest.mark.slow
def test_a_worker_takes_its_machine_and_is_replaced(tmp_path, cores):
    shell = Shell(tmp_path)
    try:
        shell.start("scheduler")
        command = shell.start("worker", TIDEGRAPH_SLOTS="")
        assert shell.await_workers(1)["workers"][0]["slots"] == cores
        with Client(shell.cluster_file) as client:
            (first,) = client.status().driver.worker_pids.values()
            os.kill(first, signal.SIGKILL)
            eventually(lambda: set(client.status().driver.worker_pids.values()) - {first})
        command.send_signal(signal.SIGTERM)
        assert command.wait() == 0
        shell.await_workers(0)

        shell.start("worker", "--memory-limit=2GB", TIDEGRAPH_SLOTS="")
        shell.start("worker", "--memory-limit=2GB", "--slots=auto")
        assert sorted(x["slots"] for x in shell.await_workers(2)["workers"]) == [1, cores]
    finally:
        shell.close()
