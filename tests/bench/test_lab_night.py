"""The lab's night: its data, the check of its answers, and the account of its time."""

import os
from pathlib import Path

import numcodecs
import numpy as np
import pytest
from click.testing import CliRunner

from benchmarks.commands.lab_night import lab_night, lab_table
from benchmarks.support import account, analysts
from benchmarks.support.gauges import note
from benchmarks.support.night_notes import Night
from benchmarks.workloads import fields
from benchmarks.workloads.lab import KINDS, Job, deal

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


@pytest.fixture(autouse=True)
def own_cache(monkeypatch: pytest.MonkeyPatch, tmp_path: Path) -> None:
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    monkeypatch.setenv("BENCHMARK_CACHE", str(tmp_path))


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_the_data_compress_as_real_fields_do(dtype: str) -> None:
    chunk = fields.maps(0, dtype, 360, 2, 0, None)
    shuffled = numcodecs.Blosc("lz4", shuffle=numcodecs.Blosc.SHUFFLE, blocksize=1 << 18)
    for codec in (shuffled, numcodecs.Zstd()):
        assert 1.4 < chunk.nbytes / len(codec.encode(chunk)) < 1.8
    assert 0.25 < np.isnan(chunk).mean() < 0.35


def test_a_seed_deals_its_own_night_with_every_kind_in_both_dtypes() -> None:
    def night(seed: int) -> list[Job]:
        return deal(60, 80_000_000_000, [32_000_000, 4_000_000], 360, list(KINDS), seed, True)

    jobs = night(1)
    assert jobs == night(1)
    assert [job.kind for job in jobs] != [job.kind for job in night(2)]
    assert len({(job.kind, job.field.dtype) for job in jobs}) == 2 * len(KINDS)
    assert sum(job.field.nbytes for job in jobs) == pytest.approx(80e9, rel=0.01)
    assert {(job.reads, job.writes) for job in jobs} >= {(True, False), (False, True)}


@pytest.mark.parametrize(
    "kind",
    [
        pytest.param(k, marks=[pytest.mark.slow] * (k in ("anomaly", "monthly", "quantiles")))
        for k in KINDS
    ],
)
def test_an_answer_is_right_unless_one_chunk_stands_in_for_another(
    kind: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    job, maps = Job(1, kind, fields.Field(3, "f4", 16, 16, 9)), fields.maps

    def is_right() -> bool:
        return analysts.is_right(job, job.result(job.field.array()).compute(scheduler="sync"))

    assert is_right()
    monkeypatch.setattr(fields, "maps", lambda *a: maps(*a[:4], a[4] or 5, a[5]))
    assert not is_right()


def test_idle_slots_are_put_down_to_what_the_scheduler_had_at_the_time(tmp_path: Path) -> None:
    """Of two machines of two slots, one computes for 10 s. The other does for 2, and then idles."""
    notes, rates = (
        tmp_path / "notes",
        dict.fromkeys(["read", "write", "compress", "decompress"], 1e9),
    )
    note(notes, "start", time=100, engine="tidegraph", seed=0, whole=False)
    job = {"name": "one", "kind": "anomaly", "bytes": 4e9, "reads": False, "writes": False}
    note(notes, "job", **job, submitted=100, answered=110)
    for name, busy in (("a", 10), ("b", 2)):
        note(notes, "machine", name=name, pid=1, slots=2, alone=True, addresses=[name], rates=rates)
        for second in range(11):
            used = 2 * min(second, busy)
            note(
                notes, "tick", name=name, time=100 + second, stacks=[], executors=used, sent=second
            )
    for second in range(10):
        workers = [["a", 1, 50, "active"], ["b", 1, 2 * (second < 5), "active"]]
        note(notes, "status", time=100.5 + second, workers=workers, ready=0)
    night = Night.read([notes])

    seconds = [row["s, all night"] for row in account.SECTIONS["shares"](night)]
    reasons = [next(iter(row.values())) for row in account.SECTIONS["shares"](night)]
    assert seconds == [24, 6, 10]
    assert "tasks assigned" in reasons[1] and "other machines" in reasons[2]
    computing = next(r for r in account.SECTIONS["phases"](night) if "compute" in r["phase"])
    assert (computing["50%"], computing["last"]) == (2, 10)
    assert account.limits(night) == {"memory": 3, "links": 0}


@pytest.mark.slow
def test_a_small_night_with_zarr_is_right_and_its_notes_give_the_same_tables(
    tmp_path: Path,
) -> None:
    sizes = "--users=5 --total=200MB --chunks=2MB --rows=90 --workers=1 --slots=2 --cold --profile"
    notes = str(tmp_path / "notes")
    night = CliRunner().invoke(
        lab_night, [*sizes.split(), "--kinds=index", "--seed=0", "--whole", "--notes", notes]
    )
    assert night.exit_code == 0, night.exception
    assert "5 answers right, whole" in night.output
    assert any(job["reads"] and job["writes"] for job in Night.read([Path(notes)]).jobs)
    assert CliRunner().invoke(lab_table, [notes]).output == night.output
