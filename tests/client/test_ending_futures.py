"""Waiting for futures, or closing their client, passes over none of them."""

import collections
import operator
import threading

import pandas as pd
import pytest

from tidegraph import (
    Client,
    LocalCluster,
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
