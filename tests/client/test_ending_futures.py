"""Waiting for futures, or closing their client, passes over none of them."""

import collections
import contextlib
import operator
import os
import threading

import pandas as pd
import psutil
import pytest

from tidegraph import (
    Client,
    LocalCluster,
    SchedulerUnavailable,
    TaskError,
    as_completed,
    fire_and_forget,
    futures_of,
    wait,
)


@pytest.fixture(scope="module")
def lone():
    with LocalCluster(1, dashboard_address=None) as cluster:
        yield cluster


@pytest.fixture
def client(lone):
    with Client(lone) as client:
        yield client


def test_futures_are_found_in_any_plain_container(client):
    class Runs:
        def __iter__(self):
            yield one

    one, other = client.map(abs, [1, 2])
    table = pd.DataFrame({"year": [2000], "run": [one]})
    for holder in Runs(), table, collections.UserDict(a=one), {one: "a"}.items(), {other: one}:
        assert futures_of(holder) == [one]
    assert client.gather(collections.deque([one])) == collections.deque([1])
    with pytest.raises(TaskError):
        client.gather(pd.Series([client.submit(operator.truediv, 1, 0)]))


def test_an_error_takes_no_other_future_from_its_batch(client):
    wait(futures := client.map(operator.truediv, [1, 1], [1, 0]))
    completed = as_completed(futures, with_results=True)
    with pytest.raises(TaskError):
        completed.next_batch()
    assert list(completed) == [(futures[0], 1)]


def test_closing_tells_of_a_fired_calls_error(client, caplog):
    wait(future := client.submit(operator.truediv, 1, 0))
    fire_and_forget(future)
    client.close()
    assert "ZeroDivisionError" in caplog.text


def test_a_callback_may_close_its_client(client):
    closed = threading.Event()
    client.submit(abs, 1).add_done_callback(lambda _: (client.close(), closed.set()))
    assert closed.wait(50)


def test_a_key_that_cannot_be_hashed_is_refused_by_itself(client):
    with pytest.raises(TypeError, match="unhashable"):
        client.submit(abs, 1, key=("run", [1]))


def test_wait_takes_a_dictionarys_keys_as_well_as_its_values(client):
    one, other = client.map(abs, [1, 2])
    assert wait({one: other}).done == {one, other}


def test_calls_are_fired_as_a_generator_gives_them(client, tmp_path):
    def calls():
        yield client.submit(os.mkdir, tmp_path / "saved")
        raise KeyError

    with pytest.raises(KeyError):
        fire_and_forget(calls())
    client.close()
    assert (tmp_path / "saved").exists()


@pytest.mark.slow
def test_a_fired_call_and_its_input_outlast_a_silent_scheduler(lone, client, tmp_path):
    client.submit(abs, 1).result()
    with contextlib.ExitStack() as paused:
        (scheduler := psutil.Process(lone.scheduler_pid)).suspend()
        paused.callback(scheduler.resume)
        fire_and_forget(client.submit(os.mkdir, client.submit(str, tmp_path / "saved")))
        for _ in range(2):  # each takes as long as a refusal
            with pytest.raises(SchedulerUnavailable):
                client.status()
    client.close()
    assert (tmp_path / "saved").exists()
