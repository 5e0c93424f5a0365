"""Disks that fill under a running cluster, and later have room again."""

import contextlib
import os
import resource

from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster
from tidegraph.eventlog.reader import find_logs
from tidegraph.eventlog.replay import check
from tidegraph.runtime.executor.journal import MAPPED

ROOM = MAPPED + 100_000
"""Unlike a full disk, the limit applies to shared memory too, so it must let a journal be made."""


@contextlib.contextmanager
def full_disks(pids):
    """No file of these processes can grow past ``ROOM`` bytes, so some write is cut short."""
    _, hard = resource.getrlimit(resource.RLIMIT_FSIZE)
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (ROOM, hard))
    yield
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (hard, hard))


def lengths(count):
    """Its recipes come to 500 bytes a task."""
    graph = {f"length-{i}": (len, f"{i:500}") for i in range(count)}
    return graph | {"total": (sum, list(graph))}


def test_a_spell_of_full_disks_fails_no_graph_and_leaves_no_gap_in_any_log(tmp_path):
    def shortest_log():
        logs = [log.path for log in find_logs(tmp_path)]
        sizes = [sum(f.stat().st_size for f in log.glob("*.events")) for log in logs]
        return min(sizes) if len(sizes) == 3 else 0

    def work_fills_every_log():
        """It takes several graphs."""
        assert client.get(lengths(20_000), "total") == 500 * 20_000
        return shortest_log() == ROOM

    with LocalCluster(workers=2, log_dir=tmp_path) as cluster, Client(cluster) as client:
        eventually(shortest_log)
        workers = cluster.worker_pids
        with full_disks([cluster.scheduler_pid, *workers]):
            eventually(work_fills_every_log)
            assert work_fills_every_log()
            assert client.status().driver.log_error
            with Client(cluster) as newcomer:  # who needs an executor of its own
                assert newcomer.submit({"pid": (os.getppid,)}, "pid").result(60) in workers
        eventually(lambda: not client.status().driver.log_error)
        assert client.get(lengths(100), "total") == 500 * 100
        eventually(lambda: shortest_log() > ROOM)
    verdicts = [check(log) for log in find_logs(tmp_path)]
    assert len(verdicts) == 3
    for verdict in verdicts:
        assert not verdict.error
        assert all("torn" in note for note in verdict.notes)
