"""Real workers with too little memory, bad disks and leaking tasks."""

import contextlib
import os
import resource
import sys
import threading
import time

import dask.array as da
import numpy as np
import pytest

from benchmarks.support.footprint import footprints
from tests.support.tasks import Gate, count_run, runs
from tests.support.waiting import eventually
from tests.worker.rig import open_files_under
from tests.worker.test_worker_process import CHUNK, counter, joined, two_passes
from tidegraph import Client, ClusterError, LocalCluster, TaskError

PATIENCE = 120
# A sample that is held up adds together segments that never existed at the same time.
samples_memory = pytest.mark.own_cores(4)


@contextlib.contextmanager
def watching(pids):
    """Gives a list that fills with the memory of these workers and their executors, in all."""
    samples, over = [], threading.Event()

    def watch():
        for sizes in zip(*map(footprints, pids), strict=True):
            samples.append(sum(sizes))
            if over.wait(0.01):
                return

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield samples
    finally:
        over.set()
        watcher.join()


def set_disk(pid, *, full):
    """A limit on the size of files lets one chunk's segment through, but no batch of spills."""
    _, hard = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (10 * CHUNK if full else hard, hard))


def view_of(client, pid):
    (view,) = [w for w in client.status().cluster.workers if w.worker == joined(client)[pid]]
    return view


def spill_files(cluster, pid):
    files = open_files_under(cluster.cluster_file.parent, pid)
    return [path for path in files if os.stat(path).st_nlink == 0]


@samples_memory
def test_the_limit_covers_the_worker_its_executor_and_its_segments():
    dsk, keys, expected = two_passes(200)  # 800 MB
    with LocalCluster(1, memory_limit="250MB") as cluster, Client(cluster) as client:
        with watching(cluster.worker_pids) as samples:
            assert list(client.get(dsk, keys)) == expected
        assert 100e6 < max(samples) <= 250e6


@samples_memory
def test_fetches_wait_for_memory():
    dsk, keys, expected = two_passes(120)
    for i in range(120):  # most of these read a chunk from the other worker
        dsk["y", i] = (lambda x, far, t: x[-1] + t, ("x", i), ("x", (i + 61) % 120), "total")
    cluster = LocalCluster(2, memory_limit="200MB", share_memory=False)
    with cluster, Client(cluster) as client:
        first, second = cluster.worker_pids
        with watching([first]) as ours, watching([second]) as theirs:
            assert list(client.get(dsk, keys)) == expected
        assert max(ours + theirs) <= 200e6
        eventually(lambda: counter(client, "bytes_received"))


@pytest.mark.parametrize("workers", [1, 2])
def test_a_corrupt_spill_file_is_recomputed_and_never_read(workers, tmp_path):
    gate = Gate(tmp_path)
    count = 60 * workers
    dsk = {("x", i): (count_run, tmp_path / "runs", (np.full, CHUNK, i)) for i in range(count)}
    dsk["gate"] = (lambda _: gate(), [("head", i) for i in range(count)])
    for i in range(count):
        dsk["head", i] = (lambda x: x[0], ("x", i))
        pair = [("x", i), ("x", count - 1 - i)]
        dsk["y", i] = (lambda xs, _: int(xs[0].sum() + xs[1].sum()), pair, "gate")
    with LocalCluster(workers, memory_limit="200MB") as cluster, Client(cluster) as client:
        job = client.submit(dsk, [("y", i) for i in range(count)])
        gate.executor()
        for path in [path for pid in cluster.worker_pids for path in spill_files(cluster, pid)]:
            with open(path, "r+b") as file:
                for offset in range(1000, os.path.getsize(path), 8 * CHUNK):
                    os.pwrite(file.fileno(), b"\xff", offset)
        gate.open()
        assert list(job.result(PATIENCE)) == [CHUNK * (count - 1)] * count
        assert runs(tmp_path / "runs") > count


def test_a_full_disk_fails_the_graph_clearly_and_spares_the_cluster():
    dsk, keys, _ = two_passes(100)
    with LocalCluster(1, memory_limit="200MB", lease=5) as cluster, Client(cluster) as client:
        set_disk(*cluster.worker_pids, full=True)
        with pytest.raises(ClusterError, match=r"no room .* spill disks"):
            client.submit(dsk, keys).result(PATIENCE)
        assert client.submit({"next": (int, "1")}, "next").result(PATIENCE) == 1


def test_a_disk_that_is_full_for_a_while_only_slows_the_graph():
    dsk, keys, expected = two_passes(70)
    with LocalCluster(1, memory_limit="200MB", lease=60) as cluster, Client(cluster) as client:
        (pid,) = cluster.worker_pids
        set_disk(pid, full=True)
        job = client.submit(dsk, keys)
        eventually(lambda: view_of(client, pid).state == "full")
        set_disk(pid, full=False)
        assert list(job.result(PATIENCE)) == expected


def test_a_worker_without_room_hands_back_its_queue_serves_its_data_and_returns(tmp_path):
    gate = Gate(tmp_path)
    dsk, keys, expected = two_passes(120, lambda: gate(0))
    cluster = LocalCluster(2, memory_limit="200MB", share_memory=False)
    with cluster, Client(cluster) as client:
        pid = cluster.worker_pids[0]
        set_disk(pid, full=True)
        job = client.submit(dsk, keys)
        gate.executor()
        eventually(lambda: view_of(client, pid).state == "full")
        assert view_of(client, pid).assigned == 0
        gate.open()
        assert list(job.result(PATIENCE)) == expected
        assert "tasks recomputed" not in client.status().cluster.counters
        assert eventually(lambda: counter(client, "bytes_sent"))

        eventually(lambda: view_of(client, pid).state == "active")
        who = {("who", i): (lambda: time.sleep(0.1) or os.getppid(),) for i in range(6)}
        assert pid in client.get(who, list(who))


def test_a_task_whose_inputs_can_never_fit_is_named_with_their_size():
    dsk = {("x", i): (np.ones, CHUNK) for i in range(60)}
    dsk["everything"] = (len, list(dsk))
    with LocalCluster(2, memory_limit="200MB") as cluster, Client(cluster) as client:
        with pytest.raises(TaskError, match=r"everything.* does not fit .* 2[24]\d") as raised:
            client.get(dsk, "everything")
        assert raised.value.key == "everything"


def test_leaking_code_gets_a_new_executor_and_no_blame():
    def leak(_):
        vars(sys).setdefault("hoard", []).append(np.ones(CHUNK))
        time.sleep(0.03)
        return os.getpid()

    dsk = {("leak", i): (leak, ("leak", i - 1) if i else None) for i in range(60)}  # 240 MB
    with LocalCluster(1, memory_limit="200MB") as cluster, Client(cluster) as client:
        workers = cluster.worker_pids
        assert len(set(client.get(dsk, list(dsk), retries=0))) > 1
        assert cluster.worker_pids == workers


def test_a_surplus_replica_is_dropped_before_anything_is_spilled(tmp_path):
    def hot():
        (tmp_path / "holder").write_text(str(os.getppid()))
        return np.ones(15 * CHUNK)

    def read(array, *_):
        time.sleep(0.05)
        return array[-1]

    gate = Gate(tmp_path)
    dsk = {"hot": (hot,)} | {("early", i): (read, "hot") for i in range(40)}
    dsk["gate"] = (gate, [("early", i) for i in range(40)])
    late = {("late", i): (read, "hot", "gate") for i in range(10)}
    cluster = LocalCluster(2, slots=2, memory_limit="500MB", share_memory=False)
    with cluster, Client(cluster) as client:
        job = client.submit(dsk | late, list(late))
        gate.executor()
        (other,) = set(cluster.worker_pids) - {int((tmp_path / "holder").read_text())}
        kept = []
        while "copies dropped" not in client.status().cluster.counters:
            assert not spill_files(cluster, other)
            assert len(kept) < 100
            kept.append(
                client.persist(da.random.default_rng(len(kept)).random(4 * CHUNK, chunks=CHUNK))
            )
            kept[-1].sum().compute()
        assert not spill_files(cluster, other)
        gate.open()
        assert list(job.result(PATIENCE)) == [1] * 10


@samples_memory
@pytest.mark.parametrize("share_memory", [True, False])
def test_a_reduction_holds_no_more_as_its_input_grows_tenfold(share_memory):
    def peak(chunks):
        array = da.ones((chunks, CHUNK // 4), chunks=(1, -1)).cumsum(axis=1)
        with watching(cluster.worker_pids) as samples:
            assert (array.sum(axis=0) + array.max(axis=0))[0].compute() == chunks + 1
        return max(samples)

    cluster = LocalCluster(2, memory_limit="4GB", share_memory=share_memory)
    with cluster, Client(cluster):
        small = peak(200)
        assert peak(2000) < small + 100e6  # of the 1,800 MB more that went through
