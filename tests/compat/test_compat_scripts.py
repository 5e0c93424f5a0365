"""What a script that was written for Dask distributed does around its computations."""

import contextlib
import os
import pickle
import urllib.request

import dask
import joblib
import numpy as np
import pytest
from sklearn.datasets import make_classification
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.model_selection import GridSearchCV

import tidegraph
from tests.support.waiting import eventually, holds_nothing
from tidegraph import Client, LocalCluster


def test_a_cluster_made_in_dasks_words():
    client = Client(n_workers=1, threads_per_worker=2, memory_limit="auto", processes=True)
    try:
        assert list(client.nthreads().values()) == [2]
        with pytest.raises(TimeoutError, match="1 of 2"):
            client.wait_for_workers(2, timeout=0.05)
        client.cluster.scale(2)
        client.wait_for_workers(2)

        assert client.dashboard_link == client.cluster.dashboard_link
        address, token = client.dashboard_link.split("#token=")
        headers = {"Authorization": f"Bearer {token}"}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(f"{address}api/overview", None, headers)) as page:
            assert page.status == 200

        taken = address.removeprefix("http://").rstrip("/")
        with LocalCluster(0, dashboard_address=taken) as second:
            assert not second.dashboard_link.startswith(address)
    finally:
        client.shutdown()


def test_a_client_can_be_named_as_the_scheduler(client):
    assert dask.delayed(os.getpid)().compute(scheduler=client) != os.getpid()


def test_a_persisted_collection_is_not_said_to_have_no_chunks(client):
    with pytest.raises(TypeError, match="to_delayed"):
        tidegraph.futures_of(client.persist(dask.delayed(abs)(-1)))


def test_compute_can_be_taken_for_a_future(client):
    x = dask.delayed(abs)(-1)
    assert client.compute(x) == (1,)
    assert client.compute(x).result() == client.compute(x, sync=True) == 1
    assert client.gather(client.compute([x, x + 1])) == [1, 2]


@pytest.mark.parametrize(
    "use",
    [
        lambda client, computed: client.submit(len, computed).result(),
        lambda client, computed: client.submit(lambda x: len(x[0]), x=[computed]).result(),
        lambda client, computed: client.gather(client.map(str, computed)),
        lambda client, computed: client.scatter(computed).result(),
        lambda client, computed: dask.delayed(len)(computed).compute(scheduler=client),
        lambda client, computed: list(tidegraph.as_completed(computed)),
    ],
    ids=["argument", "nested", "map", "scatter", "delayed", "as_completed"],
)
def test_what_compute_gave_is_refused_where_dask_would_give_its_value(client, use):
    computed = client.compute(dask.delayed(list)((1, 2)))
    with pytest.raises((TypeError, tidegraph.GraphError), match=r"pass its result\(\)"):
        use(client, computed)
    assert pickle.loads(pickle.dumps(computed)) == ([1, 2],)


@pytest.mark.parametrize("divisor", [1, 0])
def test_a_performance_report_is_of_its_whole_block(client, tmp_path, divisor):
    ending = contextlib.nullcontext() if divisor else pytest.raises(ZeroDivisionError)
    client.compute(dask.delayed(abs)(-1), name="the-earlier-one")
    with ending, tidegraph.performance_report(tmp_path / "report.html"):
        client.compute(dask.delayed(abs)(-1), name="the-first-one")
        client.compute(dask.delayed(divmod)(1, divisor), name="the-last-one")
    page = (tmp_path / "report.html").read_text()
    assert "the-first-one" in page and "the-last-one" in page and "the-earlier-one" not in page


def test_what_is_not_supported_says_what_to_use(client):
    with pytest.raises(ImportError, match="resources="):
        from tidegraph import Lock  # noqa: F401
    with pytest.raises(AttributeError, match="modules="):
        client.upload_file("mine.py")
    with pytest.raises(ValueError, match="path of the file"):
        Client("tcp://scheduler:8786")
    with pytest.raises(ValueError, match="cannot use its own cluster"):
        client.submit(lambda: tidegraph.get_client()).result()
    assert not hasattr(client, "misspelt")


@pytest.mark.parametrize("name", ["tidegraph", "dask"])
def test_joblib_runs_on_the_cluster(client, name):
    large = np.arange(300_000)
    with joblib.parallel_backend(name):
        calls = (joblib.delayed(lambda x, i: (os.getpid(), x[i]))(large, i) for i in range(200))
        pids, values = zip(*joblib.Parallel()(calls), strict=True)
    assert os.getpid() not in pids and list(values) == list(range(200))
    with pytest.raises(ZeroDivisionError):
        joblib.Parallel(backend=name)(joblib.delayed(divmod)(1, n) for n in range(-50, 50))
    eventually(lambda: holds_nothing(client))


def test_scikit_learn_gets_the_serial_answer(client):
    x, y = make_classification(8000, random_state=0)

    def fit():
        search = GridSearchCV(LogisticRegression(), {"C": [1e-3, 1.0]}, cv=3).fit(x, y)
        forest = RandomForestClassifier(6, max_depth=3, random_state=0).fit(x, y)
        return search.cv_results_["mean_test_score"].tolist(), forest.feature_importances_.tolist()

    expected, before = fit(), client.status().cluster.counters.get("graphs submitted", 0)
    with joblib.parallel_config(backend="tidegraph"):
        assert fit() == expected
    assert client.status().cluster.counters["graphs submitted"] > before


@pytest.mark.parametrize("name", ["Actor", "Semaphore", "Queue", "WorkerPlugin", "NannyPlugin"])
def test_what_is_missing_is_named_at_its_import(name):
    with pytest.raises(ImportError, match=rf"has no {name}\. \w+"):
        getattr(tidegraph, name)
