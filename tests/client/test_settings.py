"""Tasks see the settings that were in force as their graph was submitted, or a warning says not."""

import decimal
import os
import sys
import threading
import time
import types
from unittest import mock

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from tests.support.tasks import fail_once
from tidegraph import Client, IgnoredOptionWarning, LocalCluster, TaskError

pytestmark = pytest.mark.filterwarnings("error::tidegraph.IgnoredOptionWarning")


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(1) as one_executor:
        yield one_executor


def divides_by_zero():
    try:
        return np.geterr()["divide"] == "warn" or np.ones(1) / 0
    except FloatingPointError:
        return False


# How to change a setting, and a task whose answer shows it.
SETTINGS = {
    "dask": (
        lambda: dask.config.set({"array.chunk-size": "1KiB"}),
        lambda: da.ones(1000).chunks,
    ),
    "a user's own": (
        lambda: dask.config.set({"lab.threshold": 3}),
        lambda: dask.config.get("lab.threshold", None),
    ),
    "numpy's errors": (lambda: np.errstate(divide="raise"), divides_by_zero),
    "numpy's printing": (lambda: np.printoptions(precision=2), lambda: str(np.ones(1) / 3)),
    "pandas": (
        lambda: pd.option_context("mode.string_storage", "python"),
        lambda: pd.array(["a"], dtype="string").dtype.storage,
    ),
    "xarray": (
        lambda: xr.set_options(arithmetic_join="outer"),
        lambda: (xr.DataArray([1], {"x": [0]}) + xr.DataArray([1], {"x": [1]})).size,
    ),
    "zarr": (
        lambda: zarr.config.set({"array.order": "F"}),
        lambda: zarr.create_array({}, shape=(2, 2), dtype="f8").order,
    ),
    "decimal": (lambda: decimal.localcontext(prec=3), lambda: decimal.Decimal(1) / 3),
}


@pytest.mark.parametrize("name", SETTINGS)
def test_a_setting_reaches_its_graph_and_no_later_one(client, name):
    changed, task = SETTINGS[name]
    usual = task()
    with changed():
        serial = task()
        job = client.submit(task)
    assert job.result() == serial != usual
    assert client.submit(task).result() == usual


def test_graphs_that_take_turns_keep_their_own_settings(client):
    jobs = []
    for number in range(3):
        graph = {("get", i): (dask.config.get, "lab.number") for i in range(300)}
        with dask.config.set({"lab.number": number}):
            jobs.append(client.submit(graph, list(graph)))
    assert [set(job.result()) for job in jobs] == [{0}, {1}, {2}]


def test_a_library_is_configured_when_a_task_imports_it_and_not_before():
    def look():
        was_imported = "xarray" in sys.modules
        import xarray

        return was_imported, xarray.get_options()["keep_attrs"]

    with LocalCluster(1) as fresh, Client(fresh) as client:
        with xr.set_options(keep_attrs=False):
            assert client.submit(look).result() == (False, False)
        assert client.submit(look).result() == (True, "default")


def test_an_option_that_is_refused_during_an_import_leaves_the_library_whole(monkeypatch):
    def total():
        return int(__import__("pandas").Series([1, 2]).sum())

    backend = types.ModuleType("only_the_client_has_it")
    backend.plot = print
    monkeypatch.setitem(sys.modules, backend.__name__, backend)
    with LocalCluster(1) as fresh, Client(fresh) as client:
        with pd.option_context("plotting.backend", backend.__name__):
            assert client.submit(lambda: "pandas" in sys.modules).result() is False
            with pytest.raises(TaskError, match="plotting backend"):
                client.submit(total, retries=1).result()
        assert client.submit(total).result() == 3


def test_defaults_that_a_tasks_import_added_outlast_its_graph(client):
    with dask.config.set({"plugin.size": 1}):
        client.submit(dask.config.update_defaults, {"plugin": {"size": 2, "name": "a"}}).result()
    assert client.submit(dask.config.get, "plugin").result() == {"size": 2, "name": "a"}
    with dask.config.set({"plugin.size": 3}):
        assert client.submit(dask.config.get, "plugin").result() == {"size": 3, "name": "a"}


def test_a_setting_that_cannot_be_sent_is_left_out_with_a_warning(client):
    with dask.config.set(guard=threading.Lock(), sent=1):
        with pytest.warns(IgnoredOptionWarning, match="'guard'"):
            job = client.submit(dask.config.get, "sent")
        assert job.result() == 1


def test_a_setting_that_cannot_be_applied_fails_its_graph_alone(client):
    class Unloadable:
        def __reduce__(self):
            return int, ("not here",)

    with dask.config.set(odd=Unloadable()), pytest.raises(TaskError, match="not here"):
        client.submit(pow, 2, 3).result()
    assert client.submit(pow, 2, 3).result() == 8


COLLECTIONS = {
    "array": lambda: (da.ones(4, chunks=2) + 1).sum(),
    "bag": lambda: db.range(4, npartitions=2).sum(),
    "delayed": lambda: dask.delayed(abs)(-1),
    "xarray": lambda: xr.DataArray(da.ones(4, chunks=2)) + 1,
    "dataframe": lambda: dd.from_delayed([dask.delayed(pd.Series)([1])], meta=(None, int)),
}


@pytest.mark.filterwarnings("ignore:Dask annotations")
@pytest.mark.parametrize("kind", COLLECTIONS)
def test_ignored_annotations_give_a_warning(client, kind):
    expected = r"ignores these annotations: colour, workers$"
    with dask.annotate(colour="red", workers=["a"], retries=1):
        annotated = COLLECTIONS[kind]()
    with pytest.warns(IgnoredOptionWarning, match=expected) as caught:
        annotated.compute()
    assert caught.pop(IgnoredOptionWarning).filename == __file__

    plain = COLLECTIONS[kind]()
    plain.compute()
    with dask.annotate(shape=1), pytest.warns(IgnoredOptionWarning, match="shape"):
        client.persist(plain)


def test_annotations_in_force_at_submission_apply_to_tasks_without_their_own(client, tmp_path):
    kept = dask.delayed(abs)(-1).persist()
    plain = dask.delayed(fail_once)(tmp_path / "plain", kept)
    with dask.annotate(retries=0):
        own = dask.delayed(fail_once)(tmp_path / "own", 1)
    with dask.annotate(retries=1):
        assert plain.compute() == client.submit(fail_once, tmp_path / "call", 1).result() == 1
        with pytest.raises(TaskError):
            own.compute()
    once = dask.delayed(fail_once)(tmp_path / "once", kept)
    with dask.annotate(at_most_once=True), pytest.raises(TaskError):
        once.compute(retries=3)


def test_ignored_keywords_give_a_warning(client):
    call = dask.delayed(abs)(-1)
    assert call.compute(num_workers=2) == 1
    with pytest.warns(IgnoredOptionWarning, match="resources"):
        call.compute(resources={"GPU": 1})


def test_a_time_zone_reaches_tasks_and_is_taken_back(client):
    def hour():
        return client.submit(lambda: time.localtime(0).tm_hour).result()

    try:
        with mock.patch.dict(os.environ, TZ="JST-9"):
            time.tzset()
            assert hour() == 9
    finally:
        time.tzset()
    assert hour() == time.localtime(0).tm_hour
