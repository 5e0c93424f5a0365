"""The state's disk is full or too small, and its mirror's is not."""

import contextlib
import os
import shutil

import dask
import pytest

from tests.faults import test_failing_state_disk
from tests.faults.rig import AMPLE, PATIENCE, Rig, Stencil
from tests.faults.test_failing_state_disk import collect, filled, gated
from tests.faults.test_state_mirror import stop_cleanly
from tests.support.waiting import eventually
from tidegraph import at_most_once

pytestmark = pytest.mark.slow

small_disk = test_failing_state_disk.small_disk

LARGE = 30 << 20


@contextlib.contextmanager
def started(disk, folder):
    with Rig(folder) as rig:
        rig.start(4, AMPLE, f"--state-dir={disk / 'state'}", f"--state-mirror={folder / 'mirror'}")
        yield rig
        rig.audit()


def stands_in(rig) -> bool:
    return "only in its mirror" in rig.client.status().driver.state_error


def submit_too_much(rig, disk):
    (disk / "filler").write_bytes(bytes(160 << 20))
    once = at_most_once(rig.diary.wait)
    job = rig.client.submit({"n": (len, os.urandom(LARGE)), "x": (once, "open", "n")}, "x")
    rig.started("x")
    return job


@pytest.mark.parametrize("then", ["still full", "given room", "moved back"])
def test_graphs_outlast_a_restart_after_the_disk_has_filled(small_disk, tmp_path, then):
    if small_disk is None:
        return
    with started(small_disk, tmp_path) as rig, contextlib.ExitStack() as full:
        data = rig.client.persist(dask.delayed(os.urandom)(100_000))
        value, work = data.compute(), Stencil(rig, width=2)
        work.reach(2)
        full.enter_context(filled(small_disk))
        assert rig.client.submit(len, os.urandom(50_000)).result(PATIENCE) == 50_000
        assert stands_in(rig)
        drawn = rig.client.submit({"x": (at_most_once(rig.diary.draw), 300_000)}, "x", detach=True)
        expected = dict([(drawn.id, drawn.result(PATIENCE)), gated(rig, "open")])
        work.reach(4)
        if then != "still full":
            full.close()
        if then == "moved back":
            eventually(lambda: not rig.client.status().driver.state_error, PATIENCE)
        rig.scheduler.kill()
        if then == "moved back":
            shutil.rmtree(tmp_path / "mirror")
            rig.command("give-up", tmp_path / "mirror")
        with contextlib.suppress(OSError), (small_disk / "filler").open("r+b") as filler:
            filler.seek(0, os.SEEK_END)
            filler.write(bytes(50 << 20))  # the room that the state has left
        rig.start_scheduler()
        work.finish()
        assert data.compute() == value
        for worker in rig.workers:
            worker.kill()
        rig.add_worker()
        rig.diary.open("open")
        assert {job: collect(rig, job) for job in expected} == expected
        assert stands_in(rig) == (then == "still full")
        assert "only on workers" not in rig.messages()


@pytest.mark.parametrize("clean", [False, True], ids=["killed", "stopped"])
def test_a_graph_that_only_the_mirror_has_room_for_outlasts_restarts(small_disk, tmp_path, clean):
    if small_disk is None:
        return
    with started(small_disk, tmp_path) as rig:
        job = submit_too_much(rig, small_disk)
        for _ in range(2):
            stop_cleanly(rig) if clean else rig.scheduler.kill()
            rig.start_scheduler()
        rig.diary.open("open")
        assert job.result(PATIENCE) == LARGE
        assert len(rig.diary.runs("x")) == 1


@pytest.mark.parametrize("first", ["job", "large graph"])
def test_a_detached_job_keeps_two_copies_beside_a_graph_that_is_too_large(
    small_disk, tmp_path, first
):
    if small_disk is None:
        return
    with started(small_disk, tmp_path) as rig:
        if first != "job":
            submit_too_much(rig, small_disk)
        job, expected = gated(rig, "gate")
        if first == "job":
            submit_too_much(rig, small_disk)
        rig.scheduler.kill()
        shutil.rmtree(tmp_path / "mirror")
        rig.command("give-up", tmp_path / "mirror")
        rig.start_scheduler()
        rig.diary.open("gate", "open")
        assert collect(rig, job) == expected


def test_the_state_moves_back_if_the_mirror_fails_in_its_turn(small_disk, tmp_path):
    if small_disk is None:
        return
    with started(small_disk, tmp_path) as rig:
        work = Stencil(rig, width=2)
        submit_too_much(rig, small_disk)
        shutil.rmtree(tmp_path / "mirror")
        work.reach(2)
        eventually(lambda: "no room in" in rig.client.status().driver.state_error, PATIENCE)
        rig.restart()
        rig.diary.open("open")
        work.finish()


@pytest.mark.parametrize("then", ["restart", "mirror away", "room"])
def test_results_that_only_the_mirror_has_room_for_are_kept(small_disk, tmp_path, then):
    if small_disk is None:
        return

    def trouble():
        return rig.client.status().driver.state_error

    with started(small_disk, tmp_path) as rig:
        disk = shutil.disk_usage(small_disk)
        (small_disk / "filler").write_bytes(bytes(disk.free - disk.total // 4))
        job = rig.client.submit({"x": (at_most_once(os.urandom), LARGE)}, "x", detach=True)
        value, (mirror,) = job.result(PATIENCE), tmp_path.glob("mirror/*")
        expected = "results of 1 jobs are only in its mirror"
        assert "only on workers" not in rig.messages()
        eventually(lambda: expected in trouble(), PATIENCE)
        if then == "room":
            (small_disk / "filler").unlink()
            eventually(lambda: not trouble(), PATIENCE)
        stop_cleanly(rig)
        for worker in rig.workers:
            worker.kill()
        if then != "restart":
            mirror.rename(tmp_path / "away")
        if then == "room":
            rig.command("give-up", tmp_path / "mirror")
        if then == "mirror away":
            mirror.touch()
            assert "cannot be read" in rig.refusal()
            mirror.unlink()
            (tmp_path / "away").rename(mirror)
        rig.start_scheduler()
        rig.client = rig.connect()
        rig.add_worker()
        if then != "room":
            eventually(lambda: expected in trouble(), PATIENCE)
        assert collect(rig, job.id) == value


def test_a_graph_that_is_too_large_outlasts_a_restart_beside_a_detached_job(small_disk, tmp_path):
    if small_disk is None:
        return
    with started(small_disk, tmp_path) as rig:
        job, expected = gated(rig, "gate")
        large = submit_too_much(rig, small_disk)
        eventually(lambda: not rig.client.status().driver.state_error)
        assert all(x.stat().st_size < LARGE for x in small_disk.rglob("user-data-*"))
        for _ in range(2):
            rig.restart()
        rig.diary.open("gate", "open")
        assert collect(rig, job) == expected
        assert large.result(PATIENCE) == LARGE
        assert len(rig.diary.runs("x")) == 1
