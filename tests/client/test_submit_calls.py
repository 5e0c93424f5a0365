"""``submit(function, ...)`` calls the function, and ``submit(collection)`` still computes."""

import functools
import operator
import time

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr

import tidegraph
from tests.support.tasks import fail_once
from tidegraph import GraphError, TaskError


def echo(*args, **kwargs):
    return args, kwargs


def test_a_function_is_called(client):
    assert client.submit(pow, 2, 3).result() == 8
    assert client.submit(lambda: 7).result() == 7
    assert client.submit(int, "ff", base=16).result() == 255
    assert client.submit(operator.itemgetter(1), "ab").result() == "b"
    assert client.submit(np.add, 1, 2).result() == 3
    assert client.submit(dask.delayed(pow), 2, 3).result() == 8


def test_arguments_arrive_as_they_are(client):
    """Even those that look like a task, like the task's own key, or like an option."""
    args = ((len, "abc"), "name", [(len, "name")], {"a": (len, "")})
    kwargs = {"self": 1, "function": (len, ""), "func": 2, "keep": 3, "timeout": 4}
    assert client.submit(echo, *args, key="name", **kwargs).result() == (args, kwargs)


def test_a_large_argument_is_sent_as_it_was_at_the_call(client):
    large = np.ones(10_000_000)
    job = client.submit(np.sum, large)
    large[:] = 0
    assert job.result() == 10_000_000


def test_a_collection_that_is_an_argument_arrives_lazy(client):
    assert client.submit(lambda x: x.sum().compute(), da.ones(4, chunks=2)).result() == 4


def test_dasks_keywords_are_not_passed_on(client, tmp_path):
    job = client.submit(echo, key="k", pure=False, priority=1, workers=None)
    assert job.result() == ((), {})
    assert client.submit(fail_once, tmp_path / "tally", 5, retries=1).result() == 5
    assert client.submit(tidegraph.at_most_once(pow), 2, 3).result() == 8


def test_an_error_names_the_function_or_the_key(client):
    with pytest.raises(ZeroDivisionError) as raised:
        client.submit(divmod, 1, 0).result()
    assert raised.value.key.startswith("divmod-")
    with pytest.raises(TaskError) as raised:
        client.submit(divmod, 1, 0, key=("mine", 1)).result()
    assert raised.value.key == ("mine", 1)


def test_a_call_can_be_detached(client):
    job = client.job(client.submit(pow, 2, 3, detach=True, keep=60).id)
    assert job.result() == 8
    job.cancel()  # or it would stay on the shared cluster


@pytest.mark.parametrize("arguments", [([1, 2],), ({}, [])])
def test_a_detached_job_with_nothing_to_run_is_kept_too(client, arguments):
    job = client.job(client.submit(*arguments, detach=True, keep=60).id)
    assert job.result() == client.submit(*arguments).result()
    job.cancel()


@pytest.mark.parametrize("keyword", [{"key": len}, {"modules": []}, {"workers": ["a"]}])
def test_a_keyword_that_may_be_the_functions_is_refused_and_the_advice_works(client, keyword):
    def function(key=None, modules=None, workers=None):
        return "called"

    with pytest.raises(TypeError, match=r"functools\.partial"):
        client.submit(function, **keyword)
    assert client.submit(functools.partial(function, **keyword)).result() == "called"


def test_a_function_that_takes_any_keyword_may_mean_ours_too(client):
    with pytest.raises(TypeError, match="could be for submit"):
        client.submit(echo, detach=True)


def test_a_call_is_timed_out_by_an_annotation(client):
    with dask.annotate(timeout=0.2), pytest.raises(TaskError, match="time"):
        client.submit(time.sleep, 100).result()


def test_a_job_is_refused_as_an_argument(client):
    job = client.submit(dask.delayed(pow)(2, 3))
    with pytest.raises(GraphError, match="pass its result"):
        client.submit(abs, job)
    with pytest.raises(TypeError, match="call its result"):
        client.compute([job])


def test_collections_and_graphs_are_still_computed(client):
    call, dataset = dask.delayed(pow)(2, 3), xr.Dataset({"a": ("x", da.ones(2))})
    assert client.submit(call).result() == 8
    assert client.submit(call, call + 1, optimize_graph=False).result() == (8, 9)
    assert client.submit({"a": call}).result() == {"a": 8}
    assert client.submit(dataset, "label").result()[0].a.sum() == 2
    assert client.submit({"x": (pow, 2, 3)}, ["x"]).result() == client.get({"x": 8}, ["x"])


def test_a_graph_without_keys_is_refused(client):
    with pytest.raises(TypeError, match=r"submit\(graph, keys\)"):
        client.submit({"x": (pow, 2, 3)})
