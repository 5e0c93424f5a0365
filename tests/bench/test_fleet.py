"""The driver for many machines, tried on one."""

import json
import os
import signal
import threading
from pathlib import Path

import pytest
from click.testing import CliRunner

from benchmarks.commands.fleet import fleet
from tidegraph import LocalCluster


@pytest.fixture(autouse=True)
def importable_tasks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)


def record_of(cluster: LocalCluster, folder: Path, arguments: str) -> dict:
    record = folder / "runs"
    files = [f"--cluster-file={cluster.cluster_file}", f"--record={record}"]
    CliRunner().invoke(fleet, [*files, *arguments.split()])
    return json.loads(record.read_text())


def test_a_run_that_fails_is_recorded_too(tmp_path: Path) -> None:
    with LocalCluster(0) as cluster:
        row = record_of(cluster, tmp_path, "--tasks=10 --timeout=0.5 --note=machines=1")
    assert (row["correct"], row["seconds"], row["machines"]) == (False, None, 1)
    assert "TimeoutError" in row["error"]


@pytest.mark.slow
def test_a_death_among_enough_slots_for_the_scheduler_to_gather_reports(tmp_path: Path) -> None:
    with LocalCluster(128, share_memory=False) as cluster:
        death = threading.Timer(15, os.kill, (cluster.worker_pids[0], signal.SIGKILL))
        death.start()
        row = record_of(cluster, tmp_path, "--workers=128 --tasks=25k --width=500")
        death.join()
    assert row["correct"]
    assert row["counters"]["received Copied"]
