"""The driver for many machines, tried on one."""

import json
import os
import signal
import threading
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks.commands.fleet import fleet
from benchmarks.support.census import Sample, summarise
from benchmarks.workloads.inputs import Inputs
from benchmarks.workloads.long_records import LONG_RECORDS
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


def test_a_machine_is_not_live_while_it_is_silent_and_its_runs_still_count() -> None:
    steady = [Sample(second, 10 * second, 1, second, 1) for second in range(101)]
    cut_off = [sample for sample in steady if not 20 < sample.time < 60]
    destroyed = steady[:31]
    row = summarise({"a:1": steady, "b:1": cut_off, "c:1": destroyed}, 0, 100)
    assert row["silences"] == {"b": [[20, 60]], "c": [[30, 100]]}
    assert row["live_machines"] == pytest.approx(1.9, abs=0.02)
    assert (row["runs"], row["sent_bytes"]) == (230, 2300)


@pytest.mark.parametrize("name", LONG_RECORDS)
def test_numpy_agrees_with_a_serial_run_and_not_with_other_data(name: str) -> None:
    analysis, expected, tolerance = LONG_RECORDS[name]
    inputs = Inputs(rows=6, steps=400, chunk_steps=10)
    answer = np.asarray(analysis(inputs).compute(scheduler="sync"))
    assert np.allclose(answer, expected(inputs), rtol=tolerance, atol=0)
    assert not np.allclose(answer, expected(replace(inputs, steps=390)), rtol=tolerance, atol=0)
