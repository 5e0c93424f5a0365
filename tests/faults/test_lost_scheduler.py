"""The scheduler is frozen or killed under a running graph, and every clock jumps."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from tests.faults.rig import AMPLE, NO_STATE, PATIENCE, Stencil
from tests.support.waiting import eventually
from tidegraph import GraphLost, SchedulerUnavailable

pytestmark = pytest.mark.slow

DAY = 86_400


def test_a_scheduler_frozen_for_a_minute_costs_no_worker_and_no_value(rig, diary):
    rig.start(3)
    work = Stencil(rig)
    work.reach(4)
    rig.scheduler.freeze()
    work.allow(8)
    time.sleep(60)
    rig.scheduler.thaw()
    work.finish()
    assert not diary.repeats() and not rig.deaths()
    assert rig.count("workers joined") == 3


def test_after_a_restart_nothing_from_the_old_epoch_counts(rig, diary):
    """The new graph takes the old one's very numbers, while a worker still lives in the past."""
    rig.start(2, AMPLE, NO_STATE)
    behind = rig.add_worker(link=True)
    old = Stencil(rig, salt="old")
    old.reach(4)
    behind.link.hold()
    old.allow(6)
    rig.scheduler.kill()
    with pytest.raises(GraphLost):
        old.job.result(PATIENCE)
    with pytest.raises(SchedulerUnavailable):
        rig.client.get({"x": (abs, -1)}, "x")

    rig.start_scheduler()
    for worker in rig.workers[:2]:
        rig.await_state(worker, "active")
    before = diary.runs()
    new = Stencil(rig, salt="new")
    assert old.job.id.split("-")[1] == new.job.id.split("-")[1]
    new.reach(7)
    behind.link.heal()
    rig.await_state(behind, "active")
    new.finish()
    assert min(run.token for run in diary.runs("layer7")) > max(run.token for run in before)


def test_clocks_that_jump_change_nothing(rig, diary, rerun, tmp_path):
    if not shutil.which("cc"):
        pytest.skip("shifting a process's clock needs a C compiler")
    library, source = tmp_path / "clock.so", Path(__file__).with_name("shifted_clock.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    if rerun("env", f"LD_PRELOAD={library}", f"LD_SHIFT_FILE={tmp_path / 'ours'}"):
        return
    ours, theirs = Path(os.environ["LD_SHIFT_FILE"]), tmp_path / "theirs"

    def shift(path, days):
        (draft := path.with_suffix(".draft")).write_text(str(days * DAY))
        draft.replace(path)

    rig.start(0, AMPLE, "--tls")  # the scheduler shares the client's clock
    rig.add_workers(3, "--slots=2", within=("env", f"LD_SHIFT_FILE={theirs}"))
    work, began = Stencil(rig, width=4), time.time()
    kept = rig.connect().submit({"x": (abs, -7)}, "x", detach=True, keep=DAY)
    for layer, (here, there) in enumerate([(400, 0), (-400, 400), (0, -400), (-30, 30)], 1):
        work.reach(2 * layer)
        work.allow(2 * layer + 1)
        shift(ours, here)
        shift(theirs, there)
        assert round((time.time() - began) / DAY) == here
        assert round((rig.client.get({"t": (time.time,)}, "t") - began) / DAY) == there
        pongs = rig.client.status().driver.received["Pong"]
        eventually(lambda: rig.client.status().driver.received["Pong"] > pongs + 6)  # noqa: B023
    work.finish()
    assert not diary.repeats() and not rig.deaths()
    collected = rig.client.job(kept.id)
    assert collected.result(PATIENCE) == 7

    rig.scheduler.kill()
    rig.start_scheduler()  # a month in the past
    for client in (rig.client, rig.connect()):
        client.get({"later": (diary.note,)}, "later")
        *earlier, last = diary.runs()
        assert last.token > max(run.token for run in earlier)
    survivor = rig.client.job(kept.id)
    assert survivor.result(PATIENCE) == 7
    survivor.cancel()  # or it would be kept for its day
