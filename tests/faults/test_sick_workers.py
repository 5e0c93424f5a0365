"""A worker that keeps pausing, and a cluster that is too small for all its jobs at once."""

import time

import pytest

from tests.faults.network import require_namespaces
from tests.faults.rig import PATIENCE, Stencil
from tests.support.waiting import eventually
from tests.worker.test_worker_process import two_passes

pytestmark = pytest.mark.slow


def test_a_worker_that_keeps_pausing_is_named_and_done_without(rig):
    def is_named_after_a_pause():
        sick.freeze()
        rig.await_state(sick, "silent")
        time.sleep(2)  # of the pause itself
        sick.thaw()
        rig.await_state(sick, "active", "unsteady")
        return rig.view(sick).state == "unsteady"

    rig.start(4)
    work, sick = Stencil(rig), rig.workers[0]
    work.reach(3)
    eventually(is_named_after_a_pause, PATIENCE)
    work.finish()
    assert not rig.deaths()


def test_jobs_that_together_overfill_memory_and_disk_take_turns(rig):
    require_namespaces()
    (spill := rig.folder / "spill").mkdir()
    small = "unshare", "-rm", "sh", "-c", f'mount -t tmpfs -o size=60m none {spill} && exec "$@"'
    rig.start()
    graphs = [two_passes(30 + n) for n in range(10)]
    jobs = [rig.client.submit(graph, keys) for graph, keys, _ in graphs]
    rig.add_workers(2, "--memory-limit=400MB", f"--spill-dir={spill}", within=[*small, "-"])
    assert [list(job.result(PATIENCE)) for job in jobs] == [answer for *_, answer in graphs]
    assert rig.count("waits for room") and not rig.deaths()
