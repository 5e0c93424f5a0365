"""Flows under the real Prefect, which starts a server of its own on loopback.

``make test-prefect`` runs these in an environment of their own, since Prefect rejects our pins.
"""

import asyncio
import os
import time

import pytest
from prefect import allow_failure, flow, get_client, get_run_logger, task
from prefect.futures import as_completed
from prefect.testing.utilities import prefect_test_harness

from tests.support.waiting import eventually
from tidegraph import Client
from tidegraph.prefect import TidegraphTaskRunner

on_cluster = flow(task_runner=TidegraphTaskRunner())


@pytest.fixture(scope="module", autouse=True)
def one_slot_and_a_server():
    with prefect_test_harness(server_startup_timeout=150), Client(n_workers=1):
        yield


@task
def square(n):
    get_run_logger().info("squaring %s", n)
    return n * n, os.getpid()


@task
async def total(pairs):
    await asyncio.sleep(0)
    return sum(n for n, _ in pairs)


@task
def same(value):
    return value


def test_tasks_run_on_the_cluster_feed_each_other_and_are_recorded():
    @on_cluster
    def nightly():
        squares = square.map(range(3))
        summed = total.submit(squares)
        assert len(list(as_completed(squares))) == 3
        return squares.result(), summed.result(), summed.task_run_id

    squares, summed, run = nightly()
    assert [n for n, _ in squares] == [0, 1, 4] and summed == 5
    assert os.getpid() not in {pid for _, pid in squares}
    with get_client(sync_client=True) as server:
        eventually(
            lambda: any(x.id == run and x.state.is_completed() for x in server.read_task_runs())
        )
        assert len(server.read_task_run(run).task_inputs["pairs"]) == 3
    assert "squaring 2" in [line.message for line in asyncio.run(logged())]


async def logged():
    async with get_client() as server:
        return await server.read_logs()


def test_retries_and_failures_are_as_prefect_defines_them(tmp_path):
    @task(retries=1)
    def failing():
        with open(tmp_path / "tries", "a") as file:
            file.write("x")
        raise KeyError("no such model")

    @on_cluster
    def nightly():
        failed = failing.submit()
        skipped, told = same.submit(1, wait_for=[failed]), same.submit(allow_failure(failed))
        with pytest.raises(KeyError, match="no such model"):
            failed.result()
        skipped.wait()
        return skipped.state.name, type(told.result()).__name__

    assert nightly() == ("NotReady", "KeyError")
    assert (tmp_path / "tries").read_text() == "xx"


def test_a_flow_waits_for_the_tasks_that_it_leaves(tmp_path):
    late = task(lambda: time.sleep(1) or (tmp_path / "done").touch(), name="late")
    on_cluster(lambda: late.submit() and None)()
    assert (tmp_path / "done").exists()
