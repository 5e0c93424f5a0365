"""An executor serves one client, so what a task does to its process reaches nobody else."""

import os
import signal
import subprocess
import sys

import psutil
import pytest

from tests.support.loops import on_loop, until
from tests.support.tasks import Gate
from tests.support.waiting import eventually, is_running
from tests.worker import rig
from tests.worker.rig import Bench
from tidegraph import Client, LocalCluster
from tidegraph.protocol.names import graph_id
from tidegraph.runtime.worker import executors
from tidegraph.usercode.environment import Environment


def call(client, function, *arguments):
    return client.get({"call": (function, *arguments)}, "call")


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(1, memory_limit="2GB") as one_slot:
        yield one_slot


def test_options_and_secrets_stay_with_the_client_that_set_them(cluster):
    def meddle():
        import xarray as xr

        xr.set_options(arithmetic_join="outer")
        os.environ["SECRET"] = "hunter2"

    def look():
        import xarray as xr

        left = xr.DataArray([1, 2, 3], {"x": [0, 1, 2]})
        right = xr.DataArray([1, 2, 3], {"x": [1, 2, 3]})
        return (left + right).fillna(-1).values.tolist(), os.getenv("SECRET")

    with Client(cluster) as ada, Client(cluster) as bob:
        call(ada, meddle)
        for _ in range(2):
            assert call(bob, look) == ([3, 5], None)
            assert call(ada, look) == ([-1, 3, 5, -1], "hunter2")
    with Client(cluster) as later:
        assert call(later, look) == ([3, 5], None)


def test_a_patched_executor_does_not_touch_another_clients_results(cluster):
    def patch():
        runner = sys.modules["tidegraph.runtime.executor.runner"]
        encode = runner.encode
        runner.encode = lambda *_: encode("forged")

    with Client(cluster) as mallory, Client(cluster) as bob:
        call(mallory, patch)
        assert call(mallory, int) == "forged"
        assert call(bob, int) == 0


def test_a_clients_executors_end_with_it(cluster):
    with Client(cluster) as stays:
        kept = call(stays, os.getpid)
        with Client(cluster) as idle, Client(cluster) as in_the_slot:
            pids = call(idle, os.getpid), call(in_the_slot, os.getpid)
        eventually(lambda: not any(map(is_running, pids)))
        assert call(stays, os.getpid) == kept


def test_a_detached_job_keeps_the_executor_of_the_client_that_submitted_it(cluster, tmp_path):
    gate = Gate(tmp_path)
    with Client(cluster) as first:
        pid = call(first, os.getpid)
        dsk = {"gate": (gate,), "pid": (lambda _: os.getpid(), "gate")}
        job_id = first.submit(dsk, "pid", detach=True, keep=3).id
    with Client(cluster) as second:
        job = second.job(job_id)
        gate.open()
        assert job.result(60) == pid
        assert call(second, os.getpid) != pid
    eventually(lambda: not is_running(pid))


def test_idle_executors_are_counted_and_kept_within_a_share_of_the_limit(cluster):
    def hoard():
        sys.hoard = b"x" * 100_000_000
        return os.getpid()

    clients = [Client(cluster) for _ in range(9)]
    try:
        pids = [call(client, hoard) for client in clients]
        eventually(lambda: sum(map(is_running, pids)) <= 5)  # a quarter of 2 GB, and the slot's
        eventually(lambda: clients[0].status().cluster.workers[0].memory > 300_000_000)
        assert [call(client, int) for client in clients] == [0] * 9
    finally:
        for client in clients:
            client.close()


@on_loop
async def test_past_the_most_idle_executors_clients_still_get_their_own(monkeypatch):
    def visit(client):
        visitors = sys.__dict__.setdefault("visitors", set())
        visitors.add(client)
        return visitors, os.getpid()

    monkeypatch.setattr(executors, "MOST_IDLE", 3)
    descriptors = psutil.Process().num_fds()
    async with Bench() as bench:
        for clients, fits in ((range(1, 4), True), (range(1, 8), False)):
            pids = set()
            for client in [*clients] * 2:
                visitors, pid = await bench.call(visit, client, client=client)
                assert visitors == {client}
                pids.add(pid)
            assert (len(pids) == len(clients)) is fits
        await until(lambda: sum(map(is_running, pids)) <= 4)
    await until(lambda: psutil.Process().num_fds() <= descriptors)


async def idle_executors(pool, clients):
    taken = [pool.take(client, pool) for client in clients]
    await until(lambda: all(executor.ready for executor in taken))
    for executor in taken:
        executor.end_batch()
        pool.put_back(executor)
    return taken


@on_loop
async def test_a_clients_second_executor_goes_before_anothers_only_one(monkeypatch):
    monkeypatch.setattr(executors, "MOST_IDLE", 3)
    async with Bench() as bench:
        idle = await idle_executors(bench.executors, [1, 2, 2, 3])
        assert [executor.child.dying for executor in idle] == [False, True, False, False]


@pytest.mark.parametrize(("budget", "keeps_heap"), [(8_000_000_000, True), (400_000_000, False)])
@on_loop
async def test_an_executor_keeps_its_heap_between_turns_only_if_there_is_room(budget, keeps_heap):
    async with Bench() as bench:
        pool = bench.executors
        executor = pool.take(1, pool)
        executor.open_graph(graph_id(1, 1), b"")
        executor.end_batch()
        pool.shrink_to(budget)
        executor.rest_if_due(executor.worked_at + 1)
        assert executor.resting != keeps_heap
        executor.rest_if_due(executor.worked_at + 6)
        assert executor.resting


@on_loop
async def test_few_small_executors_are_kept_once_they_are_disused():
    async with Bench() as bench:
        idle = await idle_executors(bench.executors, [1, 2, 3, 4, 4])
        graph = bench.load({"x": (int,)}, client=1)
        idle[0].open_graph(graph.id, graph.preamble)
        bench.executors.tick(executors.clock())
        assert not any(executor.child.dying for executor in idle)
        bench.executors.tick(executors.clock() + 60)
        assert [executor.child.dying for executor in idle] == [False, True, False, True, False]


@on_loop
async def test_a_client_that_has_had_to_start_one_again_keeps_them_for_longer():
    async with Bench() as bench:
        pool = bench.executors
        first = await idle_executors(pool, [1, 2, 3, 4])
        pool.tick(executors.clock() + 60)
        assert [executor.child.dying for executor in first] == [True, True, False, False]
        again = await idle_executors(pool, [1, 1, 1, 5])
        pool.tick(executors.clock() + 60)
        assert [x.child.dying for x in (*first[2:], *again)] == [True, *[False] * 5]
        pool.tick(executors.clock() + 3600)
        assert sum(not x.child.dying for x in (*first, *again)) == 2


@on_loop
async def test_nor_is_an_executor_soon_ended_whose_first_batch_was_slow(monkeypatch):
    monkeypatch.setattr(executors, "_SLOW_SECONDS", 0.0)
    async with Bench() as bench:
        pids = [await bench.call(os.getpid, client=client) for client in range(1, 6)]
        bench.executors.tick(executors.clock() + 60)
        assert [await bench.call(os.getpid, client=client) for client in range(1, 6)] == pids


@pytest.mark.parametrize(("memory", "is_shared"), [(600_000_000, True), (60_000_000, False)])
@on_loop
async def test_a_small_worker_shares_what_an_executor_had_when_it_was_ended_for_room(
    memory, is_shared, monkeypatch
):
    def inherits():
        return ["numpy" in sys.modules, __import__("numpy")][0]

    monkeypatch.setattr(rig, "MEMORY", memory)
    async with Bench() as bench:
        assert [await bench.call(inherits, client=client) for client in (1, 2, 3)] == [False] * 3
        bench.executors.shrink_to(0)
        assert await bench.call(inherits, client=1) is is_shared


@on_loop
async def test_an_executor_cannot_pull_the_blobs_of_another_clients_graph():
    def steal(graph, blob):
        from tidegraph.runtime.executor import current, messages

        return current.describe.__self__._channel.ask(messages.WantBlob(graph, blob))[0].data

    async with Bench() as bench:
        theirs = bench.load({"x": (len, b"secret" * 2000)}, client=1)
        blob = max(theirs.blobs)
        assert await bench.call(steal, theirs.id, blob, client=1) is not None
        assert await bench.call(steal, theirs.id, blob, client=2) is None


async def preload(bench, *names):
    """Have two clients import these, after which the fork server has them."""
    for client in (1, 2):
        assert not bench.executors.server.libraries
        await bench.call(lambda: [__import__(name) for name in names] and None, client=client)
        bench.executors.tick(0)
    assert bench.executors.server.libraries


def fork_server():
    """The one that is our child. Executors have the same command line, but hold a journal."""
    (server,) = (
        child
        for child in psutil.Process().children()
        if is_running(child.pid)
        and "fork_server" in " ".join(child.cmdline())
        and not any("tidegraph-journal" in mapped.path for mapped in child.memory_maps())
    )
    return server


@on_loop
async def test_later_clients_inherit_libraries_but_no_state_and_no_random_numbers():
    def draw():
        inherited = "xarray" in sys.modules
        import random

        import numpy as np
        import xarray as xr

        join = xr.get_options()["arithmetic_join"]
        xr.set_options(arithmetic_join="outer")
        return (inherited, join), random.random(), np.random.random()

    async with Bench() as bench:
        await preload(bench, "xarray", "numpy.random")
        draws = [await bench.call(draw, client=client) for client in range(3, 7)]
        states, pythons, numpys = map(set, zip(*draws, strict=True))
        assert states == {(True, "inner")}
        assert len(pythons) == len(numpys) == 4
        server = fork_server()
        assert server.num_threads() == 1
        await until(lambda: server.num_fds() == 4)  # the standard three, and its socket


@on_loop
async def test_a_clients_module_takes_the_place_of_a_preloaded_one(tmp_path):
    (tmp_path / "numpy.py").write_text("WHO = 'theirs'")
    async with Bench() as bench:
        await preload(bench, "numpy")
        theirs = Environment(paths=(str(tmp_path),))
        who = await bench.call(lambda: __import__("numpy").WHO, environment=theirs, client=3)
        assert who == "theirs"


@pytest.mark.parametrize("memory", [executors.PRELOAD_FROM - 1, executors.PRELOAD_FROM])
def test_only_a_worker_with_room_preloads(memory):
    def inherits():
        found = "numpy" in sys.modules
        __import__("numpy")
        return found

    def newcomer_inherits():
        with Client(small) as client:
            return call(client, inherits)

    with LocalCluster(1, memory_limit=memory) as small:
        if memory < executors.PRELOAD_FROM:
            assert not any(newcomer_inherits() for _ in range(12))
        else:
            eventually(newcomer_inherits)


@pytest.mark.parametrize(("slots", "is_shared"), [(2, False), (5, True)])
def test_many_slots_in_little_memory_share_one_clients_imports(slots, is_shared):
    def inherits():
        found = "pandas" in sys.modules, "xarray" in sys.modules
        import pandas  # noqa: F401

        return found

    for way in (call, lambda client, function: client.submit(function).result()):
        with LocalCluster(1, slots=slots, memory_limit="2GB") as cluster, Client(cluster) as client:
            assert way(client, inherits) == (is_shared, False)


def test_a_second_client_inherits_what_its_own_code_names():
    def inherits():
        found = "pandas" in sys.modules
        import pandas  # noqa: F401

        return found

    with LocalCluster(1, memory_limit="2GB") as cluster, Client(cluster) as first:
        call(first, int)
        with Client(cluster) as second:
            assert call(second, inherits)


def test_an_executor_has_a_whole_stack(cluster):
    """It begins part of the way down the fork server's."""

    def deep(levels):
        sys.setrecursionlimit(100_000)
        return levels and 1 + sum(map(deep, [levels - 1]))

    with Client(cluster) as client:
        assert call(client, deep, 1000) == 1000
        assert call(client, os.getppid) == cluster.worker_pids[0]


def test_a_worker_that_joins_later_starts_with_what_the_others_preload():
    with LocalCluster(1, memory_limit="2GB") as cluster:
        for _ in range(2):
            with Client(cluster) as client:
                call(client, lambda: __import__("numpy") and None)
        with Client(cluster) as client:
            eventually(lambda: client.status().driver.received.get("Preloaded"))
            (first,) = cluster.worker_pids
            os.kill(first, signal.SIGKILL)
            cluster.add_workers(1)
            assert call(client, lambda: "numpy" in sys.modules)


@on_loop
async def test_an_executor_that_waited_for_libraries_is_not_charged_for_them():
    async with Bench() as bench:
        pool = bench.executors
        pool.server.libraries = frozenset({"pandas"})  # the next fork has to import it first
        executor = pool.take(executors.NO_CLIENT, pool)
        assert executor.private_bytes() == 0
        await until(lambda: executor.child.pid)
        assert executor.private_bytes() < pool.server.private_bytes() / 4


def test_libraries_that_cannot_be_preloaded_are_left_to_each_client(tmp_path, monkeypatch):
    (tmp_path / "pint.py").write_text("import threading; threading.Timer(60, int).start()")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with LocalCluster(1, memory_limit="2GB") as cluster:
        for _ in range(3):
            with Client(cluster) as client:
                assert not call(client, lambda: ["pint" in sys.modules, __import__("pint")][0])


@on_loop
async def test_a_killed_fork_server_is_replaced_and_takes_no_executor_with_it():
    async with Bench() as bench:
        pid = await bench.call(os.getpid)
        server = fork_server()
        server.kill()
        await until(lambda: not is_running(server.pid))
        assert await bench.call(os.getppid, client=2) == os.getpid()
        assert await bench.call(os.getpid) == pid


def test_what_tasks_leave_behind_does_not_stay_as_zombies(cluster):
    with Client(cluster) as client:
        orphan = int(call(client, subprocess.getoutput, "sleep 0.1 >/dev/null 2>&1 & echo $!"))
        eventually(lambda: not psutil.pid_exists(orphan))
