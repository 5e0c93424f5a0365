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
from benchmarks.commands.fleet_shared_night import deal, fleet_shared_night
from benchmarks.commands.fleet_sharing import fleet_sharing, verdicts
from benchmarks.support.census import Sample, summarise
from benchmarks.workloads import sharing
from benchmarks.workloads.graphs import Graph, random_layers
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


def test_a_machine_s_seconds_are_those_of_the_run_alone() -> None:
    samples = [Sample(second, 0, 1, 0, 1, worker=second / 4, idle=second) for second in range(11)]
    spent = summarise({"a:1": samples, "b:1": samples}, 2, 6)["machine_seconds"]
    assert spent == {"worker": 1, "executors": 0, "elsewhere": 0, "stolen": 0, "idle": 4}


def test_the_answer_by_layers_is_the_serial_one() -> None:
    graph = random_layers(Graph(seed=1, size=80_000), tasks=100, width=10)
    assert graph.answer_by_layers() == graph.serial_answer()


@pytest.mark.parametrize("name", sharing.JOBS)
def test_a_shared_job_is_right_unless_two_chunks_change_places(
    name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    job, sizes = sharing.JOBS[name], (21, (3, 4), 16, 7)
    expected, levels = job.expected(*sizes), sharing._levels

    def is_right() -> bool:
        answer = job.build(*sizes).compute(scheduler="sync")
        return np.allclose(answer, expected, rtol=job.tolerance, atol=0)

    assert is_right()
    monkeypatch.setattr(sharing, "_levels", lambda n, *rest: levels({5: 6, 6: 5}.get(n, n), *rest))
    assert not is_right()


def test_sharing_may_cost_a_factor_or_a_margin_whichever_is_more() -> None:
    case = {"workload": "overlap", "chunk": 1, "bytes": 40e9}
    one = case | {"clients": 1, "moved_bytes": 1e9, "seconds": 20.0}
    many = case | {"clients": 60, "moved_bytes": 2.9e9, "seconds": 24.1}
    assert [row["verdict"] for row in verdicts([one, many])] == ["met", "MISSED"]


@pytest.mark.slow
def test_one_user_and_three_share_the_same_data(tmp_path: Path) -> None:
    sizes = "--workers=2 --users=3 --total=4MB --chunks=100kB --rows=20 --repeats=1"
    arguments = [*sizes.split(), "--workloads=overlap", f"--record={tmp_path / 'runs'}"]
    assert CliRunner().invoke(fleet_sharing, arguments).exit_code == 0
    one, three = map(json.loads, (tmp_path / "runs").read_text().splitlines())
    assert (one["correct"], three["correct"], one["bytes"]) == (True, True, three["bytes"])
    assert three["counters"]["graphs submitted"] == 3


def test_the_shared_night_has_the_mix_that_its_gates_are_for() -> None:
    jobs = deal(60, 150_000_000_000, [32_000_000, 4_000_000], (360, 720))
    total = sum(job.total_bytes for job in jobs)
    rechunked = sum(job.total_bytes for job in jobs if job.workload == "rechunk")
    assert total == pytest.approx(150e9, rel=0.01)
    assert rechunked / total == pytest.approx(1 / 6, abs=0.015)
    assert [job.steps for job in jobs].count(2) == 20


@pytest.mark.slow
def test_a_small_shared_night(tmp_path: Path) -> None:
    sizes = "--workers=2 --slots=2 --users=4 --total=8MB --chunks=100kB,20kB --rows=20 --floor"
    arguments = [*sizes.split(), f"--record={tmp_path / 'runs'}"]
    assert CliRunner().invoke(fleet_shared_night, arguments).exit_code == 0
    row = json.loads((tmp_path / "runs").read_text())
    assert row["correct"] and row["floor"] > 0 and len(row["analyses"]) == 4
    assert row["small_waits"]["n"] >= 1
    assert row["slots"] == 4 and row["cpu_seconds"]["all"] >= row["cpu_seconds"]["executors"] > 0
