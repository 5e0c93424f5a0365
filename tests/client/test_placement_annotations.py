"""The annotations ``resources`` and ``priority``, on a real cluster."""

import fcntl
import os
import subprocess
import sys
import time

import dask
import dask.array as da
import dask.bag as db
import numpy as np
import pytest

from tests.support.tasks import Gate
from tests.support.waiting import eventually
from tidegraph import Client, GraphError, LocalCluster, UnmetResourcesWarning, wait


@pytest.fixture(scope="module")
def mixed():
    """A worker with nothing, one with two GPUs, and one with a licence. Each has three slots."""
    with LocalCluster(1, slots=3) as cluster:
        (gpu,) = cluster.add_workers(resources={"GPU": 2})
        (licensed,) = cluster.add_workers(resources={"licence": 1})
        yield cluster, gpu, licensed


def stamp(block, column):
    block = block.copy()
    block[:, column] = os.getppid()
    return block


@pytest.mark.parametrize("chunks", [4, 1200])
def test_each_step_runs_where_its_needs_are_met(mixed, chunks):
    cluster, gpu, licensed = mixed
    with Client(cluster) as client:
        x = client.persist(da.zeros((chunks, 2), chunks=(1, 2)))
        with dask.annotate(resources={"GPU": 1}):
            x = x.map_blocks(stamp, 0, dtype=float)
        with dask.annotate(resources={"licence": 1}):
            x = x.map_blocks(stamp, 1, dtype=float)
        assert ((x + 0).compute() == [gpu, licensed]).all()


def test_needs_in_force_apply_to_imports_readers_and_exchanges(mixed):
    cluster, gpu, _ = mixed
    with Client(cluster) as client:
        x = client.persist(da.zeros((40, 40), chunks=(1, 40)))
        y = x.rechunk((40, 1)).map_blocks(stamp, 0, dtype=float)
        with dask.annotate(resources={"GPU": 1}):
            assert (dask.compute(y, x)[0] == gpu).all()


@pytest.fixture(scope="module")
def pinnable():
    """One worker has nothing, and two have as much of a resource as they have slots."""
    with LocalCluster(1, slots=2) as cluster:
        yield cluster, set(cluster.add_workers(2, resources={"mine": 2}))


@pytest.mark.parametrize(("chunks", "computed_within"), [(200, True), (200, False), (600, False)])
def test_a_pinned_graph_is_fused_like_any_other(pinnable, chunks, computed_within):
    def build():
        x = da.zeros((chunks, 3), chunks=(1, -1)).map_blocks(stamp, 0, dtype=float)[:, :-1]
        return (x + 0).rechunk((2, -1)).max(axis=1)

    cluster, mine = pinnable
    with Client(cluster) as client:
        (plain := client.submit(build())).result()
        with dask.annotate(resources={"mine": 1}):
            x = build()
            job = client.submit(x) if computed_within else None
        job = job or client.submit(x)
        assert set(job.result()) <= mine
        assert job.progress().total == plain.progress().total


def test_pinned_graphs_and_single_tasks_share_what_a_worker_has(pinnable):
    def span(amount):
        began = time.monotonic()
        time.sleep(0.005)
        return os.getppid(), began, time.monotonic(), amount

    cluster, mine = pinnable
    with Client(cluster) as client:
        pinned = client.map(span, [1] * 400, resources={"mine": 1})
        spans = client.gather(client.map(span, [2] * 20, resources={"mine": 2}) + pinned)
    assert {worker for worker, *_ in spans} <= mine
    for worker, began, _, _ in spans:
        assert sum(n for w, a, b, n in spans if w == worker and a <= began < b) <= 2


def test_no_more_run_at_once_than_a_worker_has_room_for(mixed):
    def span(_):
        began = time.monotonic()
        time.sleep(0.05)
        return os.getppid(), began, time.monotonic()

    cluster, gpu, _ = mixed
    with Client(cluster) as client:
        spans = client.gather(client.map(span, range(12), resources={"GPU": 1}))
    assert {worker for worker, _, _ in spans} == {gpu}
    assert max(sum(a <= began < b for _, a, b in spans) for _, began, _ in spans) <= 2


def test_a_cancelled_task_keeps_its_resources_until_it_has_stopped(mixed, tmp_path):
    def use_licence(seconds):
        with (tmp_path / "licence").open("w") as licence:
            fcntl.flock(licence, fcntl.LOCK_EX | fcntl.LOCK_NB)
            (tmp_path / "taken").touch()
            time.sleep(seconds)

    with Client(mixed[0]) as client:
        client.gather(client.map(time.sleep, [0.1] * 30))  # so that every slot has an executor
        for _ in range(3):
            first = client.submit(use_licence, 600, resources={"licence": 1})
            eventually((tmp_path / "taken").exists)
            second = client.submit(use_licence, 0, resources={"licence": 1})
            first.cancel(force=True)
            second.result()
            (tmp_path / "taken").unlink()


def test_a_need_that_nobody_meets_is_said_and_waits_for_a_worker(mixed):
    cluster = mixed[0]
    tidegraph = [sys.executable, "-m", "tidegraph"]
    file = f"--cluster-file={cluster.cluster_file}"
    with Client(cluster) as client:
        doomed, future = client.map(abs, [-1, -2], resources={"GPU": 3, "tape": 0.5})
        with dask.annotate(resources={"tape": 1}):
            job = client.submit(dask.delayed(abs)(-3))
        doomed.cancel()
        for handle, words in [(future, r"GPU=3,tape=0\.5"), (job, "tape=1")]:
            with pytest.warns(UnmetResourcesWarning, match=f"need {words}, which no") as caught:
                while not caught.list:
                    with pytest.raises(TimeoutError):
                        handle.result(0.2)
        assert "tape=1" in subprocess.check_output([*tidegraph, "status", file], text=True)

        with subprocess.Popen([*tidegraph, "worker", file, "--resources=GPU=3 tape=1"]) as worker:
            try:
                assert (future.result(60), job.result(60)) == (2, 3)
            finally:
                worker.terminate()


def test_absurd_needs_are_refused(client):
    with pytest.raises(ValueError, match="names with amounts"):
        client.submit(abs, 1, resources={"GPU": -1})
    with dask.annotate(resources={"GPU": float("nan")}), pytest.raises(GraphError, match="amounts"):
        dask.delayed(abs)(1).compute()


def started(*_):
    began = time.monotonic()
    time.sleep(0.06)
    return began


def test_higher_priorities_start_first_on_every_worker(client):
    groups = {}
    for priority in (-1, 0, 5):
        with dask.annotate(**{"priority": priority} if priority else {}):
            groups[priority] = [dask.delayed(started)(priority, i) for i in range(12)]
    low, usual, high = dask.delayed(lambda *lists: lists)(*groups.values()).compute()
    assert np.median(high) < min(usual) and np.median(usual) < min(low)


def test_an_urgent_task_hurries_its_inputs():
    plain = [dask.delayed(started)(i) for i in range(4)]
    with dask.annotate(priority=1):
        urgent = dask.delayed(started)(plain[2])
    with Client(n_workers=1):
        *others, last = dask.compute(*plain, urgent)
    assert others.pop(2) < last < min(others)


def held(gate):
    """So that both workers import this module beforehand, or one would start a second late."""
    gate()


def test_a_higher_priority_goes_first_among_futures(client, tmp_path):
    gate, entered = Gate(tmp_path), tmp_path / "entered"
    blockers = client.map(held, [gate] * 2)
    eventually(lambda: entered.exists() and len(entered.read_text().split()) == 2)
    low = client.map(started, range(16))
    with dask.annotate(priority=1):
        high = client.map(started, range(8))
    eventually(lambda: len(client.status().cluster.graphs) == 3)
    gate.open()
    wait(blockers)
    assert max(client.gather(high)) < np.median(client.gather(low))


def test_an_annotated_bags_partitions_may_be_generators(client):
    def parse(lines, others=()):
        yield from map(int, lines)

    with dask.annotate(retries=2):
        lines = db.from_sequence("012345", npartitions=2)
        numbers, paired = lines.map_partitions(parse), lines.map_partitions(parse, others=lines)
    firsts = numbers.map_partitions(lambda items: [next(items)])
    assert client.compute(firsts, paired.sum()) == ([0, 3], 15)
