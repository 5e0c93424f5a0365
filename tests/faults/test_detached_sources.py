"""A detached job is confirmed only with the persisted graphs that it reads, however far back."""

import os
import resource
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait

import dask
import pytest
from dask.delayed import Delayed

from tests.faults.rig import AMPLE, PATIENCE
from tests.support.tasks import tree_sum
from tests.support.waiting import eventually
from tidegraph import ClusterError, GraphLost

pytestmark = pytest.mark.slow


def after(client, source, generations):
    for _ in range(generations):
        source = client.persist(source + 1, wait=False)
    return source


@pytest.mark.parametrize(("generations", "ends_first"), [(0, False), (2, False), (0, True)])
def test_the_submitter_may_leave_although_a_source_had_to_queue(
    rig, diary, generations, ends_first
):
    rig.start(2, AMPLE, "--memory-budget=1800kB")  # room for one large graph
    graph, key, total = tree_sum(12_000)
    first = rig.client.submit({**graph, "last": (diary.wait, "room", key)}, "last")
    rig.started("last")

    def submit_and_leave() -> str:
        with rig.connect() as submitter:
            source = queued = submitter.persist(Delayed(key, graph), wait=False)
            if ends_first:  # it reads only the output that does not wait for the queue
                _, source = submitter.persist(queued + 1, dask.delayed(abs)(total), wait=False)
            return submitter.submit(after(submitter, source, generations) * 2, detach=True).id

    with ThreadPoolExecutor(1) as pool:
        submitted = pool.submit(submit_and_leave)
        try:
            eventually(lambda: any(view.detached for view in rig.client.status().cluster.graphs))
            assert any(view.state == "queued" for view in rig.client.status().cluster.graphs)
            wait([submitted], timeout=2)  # time enough to be confirmed too soon
        finally:
            diary.open("room")
        job = submitted.result(PATIENCE)
    first.result(PATIENCE)
    rig.restart()
    assert rig.client.job(job).result(PATIENCE) == (total + generations) * 2
    rig.client.job(job).cancel()


def test_a_job_that_loses_a_source_before_it_is_confirmed_fails_without_running(rig, diary):
    rig.start(2, AMPLE, "--memory-budget=1800kB")
    client, (graph, key, _) = rig.client, tree_sum(12_000)
    first = client.submit({**graph, "last": (diary.wait, "room", key)}, "last")
    rig.started("last")
    owner = rig.connect()
    queued = owner.persist(Delayed(key, graph), wait=False)
    both = client.persist(queued + 1, dask.delayed(abs)(-1), wait=False)
    reader = dask.delayed(diary.note)(both[1], dask_key_name="reader")

    with ThreadPoolExecutor(1) as pool:
        submitted = pool.submit(client.submit, reader, detach=True)
        try:
            eventually(lambda: any(view.detached for view in client.status().cluster.graphs))
            assert not wait([submitted], timeout=2).done  # time enough to run, or be confirmed
        finally:
            owner.close()
        with pytest.raises(GraphLost, match="the persisted data is gone"):
            submitted.result(PATIENCE)  # it was never saved, so it must not be confirmed
    assert not diary.runs("reader")
    first.cancel()


@pytest.mark.parametrize("generations", [0, 2])
def test_a_job_may_read_a_source_from_before_a_full_disk_once_it_is_mended(rig, diary, generations):
    def limit_files(size: int) -> None:
        resource.prlimit(rig.scheduler.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    rig.start(2)
    client = rig.client
    early = client.persist(dask.delayed(abs)(-1))
    limit_files(1_000_000)
    client.get({"x": (len, os.urandom(2_000_000))}, "x")
    assert client.status().driver.state_error
    with pytest.raises(ClusterError, match="cannot be kept"):
        client.submit(after(client, early, generations) * 2, detach=True)
    limit_files(resource.RLIM_INFINITY)
    eventually(lambda: not client.status().driver.state_error)

    sources = {1: early, 2: client.persist(dask.delayed(abs)(-2))}
    two = dask.delayed(diary.wait)("restarted", 2)
    jobs = {
        value: client.submit(after(client, source, generations) * two, detach=True)
        for value, source in sources.items()
    }
    for node in (rig.scheduler, *rig.workers):  # so that the sources come from saved recipes
        node.kill()
    rig.start_scheduler()
    rig.add_workers(2)
    diary.open("restarted")
    for value, job in jobs.items():
        assert client.job(job.id).result(PATIENCE) == (value + generations) * 2
        job.cancel()


def test_a_restart_does_not_leave_a_jobs_source_waiting_for_its_sleeping_submitter(rig):
    rig.start(2, AMPLE)
    gate = f"while not os.path.exists({str(rig.folder / 'go')!r}): time.sleep(0.05)"
    script = f"""
import dask, os, signal, time, tidegraph
@dask.delayed
def first():
    {gate}
    return 20
client = tidegraph.Client({str(rig.cluster_file)!r})
source = client.persist(dask.delayed(abs)(first()) + 1, wait=False)
later = client.persist(source + 0, wait=False)
print(client.submit(later * 2, detach=True).id, flush=True)
os.kill(os.getpid(), signal.SIGSTOP)
"""
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as submitter:
        try:
            job = submitter.stdout.readline().decode().strip()
            rig.restart()
            (rig.folder / "go").touch()
            assert rig.client.job(job).result(PATIENCE) == 42
            rig.client.job(job).cancel()
        finally:
            submitter.kill()
