"""The analyses, their references, and the commands that time them."""

import json
import os
from dataclasses import replace
from pathlib import Path

import pytest
import xarray as xr
from click.testing import CliRunner

from benchmarks.commands.arrays import arrays
from benchmarks.commands.fleet_arrays import fleet_arrays
from benchmarks.commands.real_night import real_night
from benchmarks.commands.storage_night import _Job, _upload
from benchmarks.support.gates import verdicts
from benchmarks.support.references import Case, Reference, require_same, run_serially, stored
from benchmarks.support.slow_s3 import SlowS3
from benchmarks.support.trials import WrongAnswerError
from benchmarks.workloads.analyses import ANALYSES, anomaly, eddy_fluxes
from benchmarks.workloads.exchanges import EXCHANGES
from benchmarks.workloads.inputs import Inputs
from benchmarks.workloads.products import FORMATS
from tidegraph import LocalCluster

TINY = Inputs(rows=6, steps=256, chunk_steps=16)


@pytest.fixture(autouse=True)
def environment(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    monkeypatch.setenv("BENCHMARK_CACHE", str(tmp_path / "cache"))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)


@pytest.mark.slow
@pytest.mark.parametrize(
    "analysis", [*(ANALYSES | EXCHANGES).values(), eddy_fluxes], ids=lambda f: f.__name__
)
def test_readers_share_an_answer_but_no_output_key_and_less_data_is_noticed(analysis) -> None:
    if analysis.__name__ == "hot_spells":
        pytest.importorskip("xclim")
    inputs = replace(TINY, steps=1024) if analysis is eddy_fluxes else stored(TINY)
    if analysis.__name__ == "hot_spells":  # it needs to reach a summer
        inputs = replace(TINY, steps=512)
    reference = run_serially(Case(analysis, inputs))
    assert reference.work > 0
    mine, theirs = analysis(inputs), analysis(replace(inputs, reader=1))
    assert mine.__dask_keys__() != theirs.__dask_keys__()
    require_same(theirs.compute(scheduler="sync"), reference.answer)
    with pytest.raises(WrongAnswerError):
        less = analysis(replace(inputs, share=0.5)).compute(scheduler="sync")
        require_same(less, reference.answer)


def test_files_hold_what_workers_would_generate() -> None:
    half = replace(TINY, share=0.5)
    expected = half.field("tas").compute(scheduler="sync")
    xr.testing.assert_equal(stored(half).field("tas").compute(scheduler="sync"), expected)


def test_a_first_answer_is_unchecked_and_binds_later_ones() -> None:
    case = Case(anomaly, TINY)
    assert case.check_against_first(1, "dask") == "nothing"
    assert case.check_against_first(1, "tidegraph") == "dask"
    with pytest.raises(WrongAnswerError):
        case.check_against_first(2, "tidegraph")


def test_tidegraph_is_judged_against_the_fastest_peer_that_finished() -> None:
    times = {"tidegraph": 2.0, "tidegraph+network": 0.5, "dask": 4.0, "threads": 1.0, "frisky": "-"}
    common = {"chunk MB": 50, "over floor": 1.2, "peak GB": 1.0}
    rows = [{"engine": engine, "seconds": seconds, **common} for engine, seconds in times.items()]
    assert [row["figure"] for row in verdicts("tidegraph", [rows])] == [1.2, 0.5, 0.5, 1]


def rows_of(command, folder: Path, arguments: str) -> list[dict]:
    small = f"--workers=2 --chunks=100kB --scale=0.005 --json={folder / 'rows'}"
    result = CliRunner().invoke(command, f"{small} {arguments}".split(), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return json.loads((folder / "rows").read_text())["rows"]


@pytest.mark.slow
def test_every_user_of_a_faulty_night_gets_the_serial_answer(tmp_path: Path) -> None:
    night = "--engines=tidegraph --nights=faulty --users=7 --workloads=anomaly,vorticity,join"
    sizes = "--workers=3 --memory=1GB --scale=0.02 --chunks=1MB --timeout=300"
    row = rows_of(real_night, tmp_path, f"{night} {sizes}")[0]
    assert row["failed"] == 0


@pytest.mark.slow
def test_what_a_night_writes_to_storage_is_read_back_and_checked(tmp_path, monkeypatch) -> None:
    pytest.importorskip("moto")
    pytest.importorskip("s3fs")
    inputs = stored(replace(TINY, steps=128, chunk_steps=32))
    with SlowS3(0.001) as s3, xr.set_options(use_numbagg=False, use_flox=False):
        _upload([inputs], s3.endpoint)
        for user, analysis in enumerate(FORMATS):
            endpoint = s3.endpoint * (user % 2 == 0)
            job = _Job(analysis, replace(inputs, reader=user), endpoint, str(tmp_path))
            job.build().compute()
            reference = Reference(analysis(inputs).compute(), 0, 0)
            monkeypatch.setattr(_Job, "reference", lambda _, own=reference: own)
            job.check_written()
            reference.answer[-1, -1, -1] += 1
            with pytest.raises(WrongAnswerError):
                job.check_written()
        assert s3.usage()["GET"]


@pytest.mark.slow
def test_the_stages_of_a_run_add_up(tmp_path: Path) -> None:
    row = rows_of(arrays, tmp_path, "--engines=tidegraph --workloads=anomaly")[0]
    assert 0 < row["compiling"] <= row["first task"] <= row["seconds"]
    assert row["first task"] + row["executing"] == pytest.approx(row["seconds"])


@pytest.mark.slow
@pytest.mark.compiles_ahead
def test_analyses_run_on_a_cluster_that_somebody_else_started(tmp_path: Path) -> None:
    with LocalCluster(2, share_memory=False) as cluster:
        files = f"--cluster-file={cluster.cluster_file} --record={tmp_path / 'runs'}"
        arguments = f"{files} --workers=2 --total=10MB --chunk=1MB --workloads=median"
        CliRunner().invoke(fleet_arrays, arguments.split(), catch_exceptions=False)
    row = json.loads((tmp_path / "runs").read_text())
    assert (row["correct"], row["checked_against"]) == (True, "serial")
