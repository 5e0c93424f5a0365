"""A detached job is said to be done only once its results would survive any one death."""

import os

import pytest

from tests.faults.rig import AMPLE, NO_STATE, PATIENCE

pytestmark = pytest.mark.slow

DRAWS = {("draw", i): (os.urandom, 200_000) for i in range(6)}  # which cannot be made again


def finished(rig):
    with rig.connect() as submitter:
        job = submitter.submit(DRAWS, list(DRAWS), detach=True)
        return job.id, job.result(PATIENCE)


@pytest.mark.parametrize("options", [(), (NO_STATE,)], ids=["state", "no state"])
@pytest.mark.parametrize("victim", [0, 1])
def test_random_results_survive_a_death(rig, victim, options):
    rig.start(2, AMPLE, *options)
    job, drawn = finished(rig)
    rig.workers[victim].kill()
    assert rig.client.job(job).result(PATIENCE) == drawn
    rig.client.job(job).cancel()


def test_they_survive_a_worker_that_dies_with_the_scheduler(rig):
    rig.start(3, 3)
    job, drawn = finished(rig)
    rig.scheduler.kill()
    rig.workers[0].kill()
    rig.start_scheduler()
    assert rig.client.job(job).result(PATIENCE) == drawn
    rig.client.job(job).cancel()


def test_a_lone_worker_finishes_and_each_successor_gets_copies(rig):
    rig.start(1)
    job, drawn = finished(rig)
    for elder in range(2):
        rig.add_worker()
        with rig.connect() as watcher:
            watcher.job(job).wait(PATIENCE)
        rig.workers[elder].kill()
    assert rig.client.job(job).result(PATIENCE) == drawn
    rig.client.job(job).cancel()
