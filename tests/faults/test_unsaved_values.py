"""What has been reported outlasts a restart or a drain, though the state's disk had no room."""

import os
import signal

import dask
import pytest

from tests.faults import test_failing_state_disk
from tests.faults.rig import AMPLE, PATIENCE, Rig
from tests.faults.test_failing_state_disk import collect, fail_disk, gated, mend_disk, stands_still
from tests.support.waiting import eventually
from tidegraph import ClusterError, at_most_once, wait

pytestmark = pytest.mark.slow

small_disk = test_failing_state_disk.small_disk


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGTERM])
def test_reported_values_outlast_a_restart_without_their_recipes(small_disk, tmp_path, ending):
    if small_disk is None:
        return
    with Rig(tmp_path) as rig:
        diary, data = rig.diary, os.urandom(50 << 20)
        (small_disk / "filler").write_bytes(bytes(160 << 20))
        rig.start(2, AMPLE, f"--state-dir={small_disk / 'state'}")
        kept = rig.client.persist(dask.delayed(lambda x: x[:100_000])(data))

        def call(size, data):
            return data[:size] if size else diary.wait("open")

        large, small, unfinished = rig.client.map(call, [200_000, 8, 0], data=data)
        wait([large, small], PATIENCE)
        eventually(diary.runs, PATIENCE)
        assert "no room" in rig.client.status().driver.state_error
        for _ in range(2):
            os.kill(rig.scheduler.pid, ending)
            rig.scheduler.process.wait(PATIENCE)
            rig.start_scheduler()
            assert "disk" in str(unfinished.exception(PATIENCE))
            diary.open("open")
            assert kept.compute() == data[:100_000]
        rig.add_worker()
        for worker in rig.workers[:2]:
            worker.process.terminate()
            worker.process.wait(PATIENCE)
        assert (kept.compute(), small.result()) == (data[:100_000], data[:8])
        assert rig.client.submit(bytes, large).result(PATIENCE) == data[:200_000]

        rig.workers[2].kill()
        rig.add_worker()
        for read in (kept.compute, lambda: rig.client.submit(len, large).result(PATIENCE)):
            with pytest.raises(ClusterError, match="disk"):
                read()
        rig.audit()


@pytest.mark.parametrize("heir", ["storage", "a new worker"])
def test_a_drain_saves_values_while_the_scheduler_stands_still(rig, diary, heir):
    rig.start(2, AMPLE, *[f"--checkpoint-dir={rig.folder / 'storage'}"] * (heir == "storage"))
    rig.client.publish_dataset(drawn=dask.delayed(os.urandom)(100_000).persist())
    drawn = rig.client.get_dataset("drawn").compute()
    job, expected = gated(rig, "gate")
    graph = {"wait": (diary.wait, "gate", 7), "once": (at_most_once(diary.note), "wait")}
    other = rig.client.submit(graph, "once", detach=True).id
    fail_disk(rig)
    eventually(lambda: stands_still(rig))
    diary.open("gate")
    if heir != "storage":
        rig.launch_worker()
        eventually(lambda: "worker 3 joined" in rig.messages(), PATIENCE)
    for worker in rig.workers[:2]:
        worker.process.terminate()
    for worker in rig.workers[:2]:
        worker.process.wait(PATIENCE)
    assert stands_still(rig) and not diary.runs("once")
    mend_disk(rig)
    rig.add_worker()
    assert rig.client.get_dataset("drawn").compute() == drawn
    assert (collect(rig, job), collect(rig, other)) == (expected, 7)
    rig.client.unpublish_dataset("drawn")
