"""A detached job is done only once its results are on disk, and it then needs no worker."""

import os
import resource
import warnings
from pathlib import Path

import pytest

from tests.faults.rig import AMPLE, BRIEF, NO_SPARES, NO_STATE, PATIENCE
from tests.support.waiting import eventually
from tidegraph import ClusterError, TaskError, at_most_once
from tidegraph.client.notices import UnsavedResultsWarning

pytestmark = pytest.mark.slow


def draws():
    """None could be made again. They have every size and kind that is kept differently."""
    graph = {("draw", i): (os.urandom, n) for i, n in enumerate([10, 5000, 300_000, 3_000_000])}
    graph |= {"once": (at_most_once(os.urandom), 2_000_000), "none": (print, "")}
    return graph | {"read": (os.urandom, 16), "reader": (len, "read")}


def finished(rig, graph=None):
    graph = graph or draws()
    with rig.connect() as submitter:
        job = submitter.submit(graph, list(graph), detach=True)
        return job.id, job.result(PATIENCE)


def shelves(rig):
    found = os.walk(rig.folder)  # which passes over folders that go meanwhile
    return [Path(at, name) for at, _, names in found for name in names if "results-" in name]


def collect_and_free(rig, job):
    values = rig.connect().job(job).result(PATIENCE)
    rig.client.job(job).cancel()
    eventually(lambda: not shelves(rig))
    return values


@pytest.mark.parametrize("place", ["state", "storage", "broken storage"])
def test_results_outlast_every_worker_and_the_scheduler(rig, place):
    storage = rig.folder / "storage"
    rig.start(2, BRIEF, NO_SPARES, *[f"--checkpoint-dir={storage}"] * (place != "state"))
    if place == "broken storage":
        storage.rename(rig.folder / "unmounted")
    job, drawn = finished(rig)
    (shelf,) = shelves(rig)
    assert shelf.is_relative_to(storage) == (place == "storage")
    for node in (rig.scheduler, *rig.workers):
        node.kill()
    rig.start_scheduler()
    assert collect_and_free(rig, job) == drawn


def test_storage_alone_outlasts_every_worker(rig):
    rig.start(2, AMPLE, NO_STATE, f"--checkpoint-dir={rig.folder / 'storage'}")
    with warnings.catch_warnings():
        warnings.simplefilter("error", UnsavedResultsWarning)
        job, drawn = finished(rig)
    for worker in rig.workers:
        worker.kill()
    assert collect_and_free(rig, job) == drawn


def test_a_cluster_with_no_disk_says_so_at_submit(rig):
    rig.start(1, AMPLE, NO_STATE)
    with pytest.warns(UnsavedResultsWarning, match="neither a state folder"):
        rig.client.submit(abs, -1, detach=True).cancel()


@pytest.mark.parametrize("harm", ["missing", "short", "garbled"])
@pytest.mark.parametrize("repeatable", [True, False])
def test_a_damaged_shelf_is_made_good_or_fails_loudly(rig, harm, repeatable):
    rig.start(1)
    job, made = finished(rig, {"x": (bytes if repeatable else os.urandom, 1_000_000)})
    (shelf,) = shelves(rig)
    data = shelf.read_bytes()
    shelf.unlink()
    if harm != "missing":
        shelf.write_bytes(data[:-1] + bytes([data[-1] ^ 1]) * (harm == "garbled"))
    rig.workers[0].kill()
    rig.add_worker()
    if repeatable:
        assert collect_and_free(rig, job) == made
    else:
        with pytest.raises(TaskError, match="different value"):
            rig.client.job(job).result(PATIENCE)
        rig.client.job(job).cancel()


def test_with_no_room_it_says_so_and_saves_them_later(rig):
    def limit_files(size: int) -> None:
        resource.prlimit(rig.scheduler.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    rig.start(2, 5.0)
    limit_files(3_000_000)
    with pytest.warns(UnsavedResultsWarning, match="only in workers' memory"):
        job, drawn = finished(rig)
    (view,) = rig.client.status().cluster.graphs
    assert view.unsaved and view.state != "done"
    with pytest.warns(UnsavedResultsWarning), pytest.raises(ClusterError, match="is not done"):
        (handle := rig.client.job(job)).wait(PATIENCE)
    limit_files(resource.RLIM_INFINITY)
    eventually(lambda: rig.count("results saved"))
    assert not rig.client.status().cluster.graphs[0].unsaved
    handle.wait(PATIENCE)
    for worker in rig.workers:
        worker.kill()
    assert collect_and_free(rig, job) == drawn


def test_storage_that_is_away_at_a_restart_costs_no_job(rig):
    storage = rig.folder / "storage"
    rig.start(1, AMPLE, f"--checkpoint-dir={storage}")
    job, drawn = finished(rig)
    for node in (rig.scheduler, *rig.workers):
        node.kill()
    storage.rename(rig.folder / "unmounted")
    rig.start_scheduler()
    rig.add_worker()
    with pytest.raises(ClusterError, match="keeps its results"):
        rig.client.job(job).result(PATIENCE)
    (rig.folder / "unmounted").rename(storage)
    assert collect_and_free(rig, job) == drawn
