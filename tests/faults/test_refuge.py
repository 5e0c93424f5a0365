"""The whole pool is replaced, with notice, and the only storage is the scheduler's own disk."""

import os
import signal

import dask
import pytest

from tests.faults.rig import AMPLE, PATIENCE
from tests.faults.tasks import blend
from tests.support.waiting import eventually

pytestmark = pytest.mark.slow

WIDTH, SIZE = 8, 80_000


def packs(rig):
    return sorted(rig.folder.glob("cluster.json.private/state/epoch-*/pack-*"))


def give_notice(rig, is_saved):
    """Every worker is told to leave, and is killed once what it holds is safe."""
    leaving, rig.workers = rig.workers, []
    for worker in leaving:
        os.kill(worker.pid, signal.SIGTERM)
    eventually(is_saved, PATIENCE)
    for worker in leaving:
        worker.kill()
    eventually(lambda: not rig.client.status().cluster.workers, PATIENCE)


def has_saved(rig, size):
    def check():
        whole = [x for x in packs(rig) if x.suffix != ".part"]
        is_recorded = rig.count("packs saved") >= len(whole)
        return is_recorded and sum(x.stat().st_size for x in whole) >= size

    return check


@pytest.mark.parametrize("then", ["nothing", "a restart", "storage", "damage"])
def test_a_job_goes_on_from_what_its_last_workers_held(rig, then):
    rig.start(2)
    graph = {("part", i): (rig.diary.note, (blend, str(i), SIZE)) for i in range(WIDTH)}
    graph["end"] = (rig.diary.wait, "go", (blend, "all", SIZE, *graph))
    job = rig.client.submit(graph, "end")
    rig.started("end")
    give_notice(rig, has_saved(rig, WIDTH * SIZE))
    if then == "damage":
        for pack in packs(rig):
            os.truncate(pack, pack.stat().st_size // 2)
    elif then != "nothing":
        rig.restart(*[f"--checkpoint-dir={rig.folder / 'store'}"] * (then == "storage"))
    rig.add_workers(2)
    rig.diary.open("go")
    parts = [blend(str(i), SIZE) for i in range(WIDTH)]
    assert job.result(PATIENCE) == blend("all", SIZE, *parts)
    assert (len(rig.diary.runs("part")) > WIDTH) == (then == "damage")
    del job
    eventually(lambda: not packs(rig))


def test_what_cannot_be_made_again_comes_first_and_the_limit_holds(rig):
    rig.start(2, AMPLE, f"--drain-space={3 * SIZE}")
    kept = rig.client.persist(dask.delayed(rig.diary.draw)(2 * SIZE))
    drawn = rig.client.compute(kept)
    graph = {("part", i): (bytes, SIZE) for i in range(WIDTH)}
    graph["end"] = (rig.diary.wait, "go", 1, *graph)
    job = rig.client.submit(graph, "end")
    rig.started("end")
    give_notice(rig, has_saved(rig, 2 * SIZE))
    assert sum(x.stat().st_size for x in packs(rig)) <= 3 * SIZE + 1000
    rig.add_worker()
    rig.diary.open("go")
    assert job.result(PATIENCE) == 1
    assert rig.client.compute(kept) == drawn
