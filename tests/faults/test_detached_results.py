"""A detached job is said to be done only once its results would survive any one death."""

import contextlib
import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.faults.rig import AMPLE, NO_STATE, PATIENCE
from tests.support.waiting import eventually
from tidegraph import SchedulerUnavailable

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


def becomes_a_file(folder):
    """It may not at the first try, since a worker that has just joined is making files in it."""
    shutil.rmtree(folder, ignore_errors=True)
    with contextlib.suppress(IsADirectoryError):
        folder.touch()
    return folder.is_file()


@pytest.mark.parametrize("fault", ["cannot receive", "cannot spill"])
def test_a_worker_that_takes_no_copies_holds_up_no_job(rig, diary, fault):
    rig.start(0)
    rig.add_worker("--memory-limit=3GB")
    draws = {("draw", i): (os.urandom, 10_000_000) for i in range(40)}
    graph = draws | {"last": (diary.wait, "joined", None, *draws)}
    job = rig.client.submit(graph, list(graph), detach=True)
    rig.started("last")
    if fault == "cannot receive":
        rig.add_worker(within=("prlimit", "--fsize=5000000"))
    else:
        rig.add_worker("--memory-limit=250MB", f"--spill-dir={rig.folder}/disk/spill")
        eventually(lambda: becomes_a_file(rig.folder / "disk"))
    diary.open("joined")
    job.wait(60)
    assert rig.count("copies dropped")
    assert len(set(job.result(60))) == len(graph)
    job.cancel()


def test_what_clients_were_given_outlasts_single_deaths_under_load(rig):
    given, enough = {}, threading.Event()

    def submit_steadily(client) -> None:
        while not enough.is_set():
            try:
                job = client.submit(DRAWS, list(DRAWS), detach=True)
            except SchedulerUnavailable:
                continue
            given[job.id] = job.result(PATIENCE)

    def await_more() -> None:
        goal = len(given) + 8
        eventually(lambda: len(given) >= goal or any(x.done() for x in load), PATIENCE)

    rig.start(3)
    alive = list(rig.workers)
    with ThreadPoolExecutor(4) as pool:
        load = [pool.submit(submit_steadily, rig.connect()) for _ in range(4)]
        try:
            for turn in range(9):
                await_more()
                if turn % 3:
                    rig.scheduler.kill()
                if turn % 3 < 2:
                    alive.pop(random.randrange(3)).kill()
                if turn % 3:
                    rig.start_scheduler()
                alive += rig.add_workers(3 - len(alive))
            await_more()
        finally:
            enough.set()
        for submitter in load:
            submitter.result(PATIENCE)
    for job, drawn in given.items():
        assert rig.client.job(job).result(PATIENCE) == drawn
        rig.client.job(job).cancel()
