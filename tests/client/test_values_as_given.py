"""The client hands over and gives back a user's values as they are."""

import collections
import decimal
import math
import operator
import os
import subprocess
import sys
import time
import warnings

import dask
import dask.array as da
import dask.bag as db
import numpy as np
import pytest

from tests.graph.serial_runner import Run
from tests.support.tasks import Gate, count_run, runs
from tidegraph import Client, GraphError, IgnoredOptionWarning, TaskError, fire_and_forget, wait
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.values import encode

CONTAINERS = [
    {"oslo", "bergen"},
    collections.Counter(rain=41),
    collections.OrderedDict(b=1, a=[collections.Counter("ab")]),
    collections.defaultdict(list, a=[1]),
    time.gmtime(0),
]


def looks(value):
    return repr(sorted(value) if isinstance(value, set) else value)


@pytest.mark.parametrize("value", CONTAINERS, ids=lambda value: type(value).__name__)
def test_gather_does_not_rebuild_a_result(client, value):
    lazy = dask.delayed(lambda: value)()
    for holder in (client.submit(lazy), client.compute(lazy), client.submit(lambda: value), value):
        assert looks(client.gather(holder)) == looks(client.gather([holder])[0]) == looks(value)
    assert looks(client.gather(client.compute([lazy]))[0]) == looks(value)


def test_gather_keeps_the_type_of_what_holds_futures(client):
    one, failed = client.submit(abs, -1), client.submit(abs, "")
    holder = collections.defaultdict(list, b=one, a=collections.OrderedDict(c=one, d=failed))
    gathered = client.gather(holder, errors="skip")
    assert repr(gathered) == repr(
        collections.defaultdict(list, b=1, a=collections.OrderedDict(c=1))
    )
    assert holder["b"] is one


@pytest.mark.parametrize("value", CONTAINERS[1:], ids=lambda value: type(value).__name__)
def test_scatter_sends_a_subclass_whole(client, value):
    assert client.submit(repr, client.scatter(value)).result() == repr(value)


@pytest.mark.parametrize("kind", [list, tuple])
def test_computing_a_list_gives_an_item_for_each(client, kind):
    computed = client.compute(kind([dask.delayed(abs)(-1), da.ones(2).sum()]))
    assert dict(zip("ab", computed, strict=True)) == {"a": 1, "b": 2}
    assert client.gather(client.map(operator.neg, computed)) == [-1, -2]
    assert client.submit(type, computed).result() is list


def test_waiting_says_which_chunks_and_jobs_are_done(client):
    kept, job = da.arange(3, chunks=1).persist(), client.submit(dask.delayed(abs)(-1))
    assert sorted(chunk.result().item() for chunk in wait(kept).done) == [0, 1, 2]
    assert wait(job) == ({job}, set())


def restless():
    class Restless:
        """Its pickle is never the same twice."""

        def __getstate__(self):
            return {"id": os.urandom(8), "padding": bytes(10_000)}

    return Restless()


def test_scattered_data_is_the_clients_own_bytes(client):
    class Counted:
        pickled = 0

        def __getstate__(self):
            return {"pickled": self.pickled + 1, "padding": bytes(10_000)}

    assert client.submit(getattr, client.scatter(Counted()), "pickled").result() == 1


def test_a_literal_that_is_kept_has_the_same_bytes_in_every_run():
    run = Run(compile_graph({"kept": restless()}, "kept", finalize_locally=False))
    again = run.interpreter.run(run.recipes[0], [])
    assert bytes(encode(again)) == run.values[0]


@pytest.mark.parametrize(
    "options",
    [
        {"keep": math.inf},
        {"keep": np.float32(60)},
        {"retries": 10**30},
        {"retries": math.inf},
        {"priority": -(10**30)},
        {"priority": math.inf},
        {"name": "long" * 10**6},
    ],
    ids=lambda options: next(iter(options)),
)
def test_an_extreme_option_is_taken_as_the_most_there_can_be(client, options):
    job = client.submit(dask.delayed(abs)(-1), detach=True, **options)
    assert job.result(60) == 1
    job.cancel()


def test_extreme_annotations_are_taken_likewise(client):
    with dask.annotate(retries=10**30, priority=10**30):
        assert client.submit(dask.delayed(abs)(-1)).result(60) == 1


def test_vast_settings_are_refused_and_cost_nothing_else(client):
    kept = client.scatter(np.arange(5000))
    with dask.config.set(table=bytes(5 << 20)), pytest.raises(GraphError, match="configuration"):
        dask.delayed(abs)(-1).compute()
    assert client.submit(len, kept).result(60) == 5000


@pytest.mark.parametrize("way", ["job", "persisted"])
def test_closing_waits_for_whatever_was_fired_and_forgotten(cluster, tmp_path, way):
    lazy = dask.delayed(count_run)(tmp_path / "tally", dask.delayed(time.sleep)(0.3))
    with Client(cluster) as client:
        fire_and_forget(client.submit(lazy) if way == "job" else client.persist(lazy, wait=False))
    assert runs(tmp_path / "tally") == 1


def test_closing_says_that_it_cancels_an_executors_calls(cluster):
    client = Client(cluster)
    pending = client.get_executor().submit(time.sleep, 60)
    with pytest.warns(IgnoredOptionWarning, match="shutdown"):
        client.close()
    assert not pending.running()


SCRIPT = """
import sys, threading, time, tidegraph
client = tidegraph.Client(sys.argv[1])

def late():
    threading.main_thread().join()
    called = threading.Event()
    client.submit(abs, -1).add_done_callback(lambda _: called.set())
    called.wait()
    print(client.get_executor().submit(abs, -2).result())
    client.get_executor().submit(time.sleep, 0.3).add_done_callback(lambda f: print(f.result()))

threading.Thread(target=late).start()
"""


def test_an_executor_outlives_the_main_thread_and_exiting_waits_for_it(cluster):
    command = [sys.executable, "-c", SCRIPT, cluster.cluster_file]
    assert subprocess.check_output(command, text=True, timeout=120).split() == ["2", "None"]


def test_only_the_futures_that_a_graph_needs_matter_to_it(client, tmp_path):
    gate = Gate(tmp_path)
    futures = [client.submit(np.ones, 2), client.submit(np.ones, -1), client.submit(gate)]
    wait(futures[:2])
    graph = dict(zip("abc", futures, strict=True))
    assert client.get(graph | {"sum": (sum, "a")}, "sum") == 2
    with pytest.raises(TaskError, match="negative"):
        client.get(graph, ["a", "b", "c"])
    gate.open()


def test_numpys_nan_is_one_object(client):
    bag = db.from_sequence(range(8), npartitions=4).map(lambda n: np.nan if n % 2 else math.nan)
    assert bag.distinct().count().compute() == 2
    is_it = dask.delayed(lambda x: x is np.nan)
    assert client.compute(is_it(np.nan), is_it(float("nan"))) == (True, False)
    graph = {("x", i): (lambda x: x is np.nan, np.nan) for i in range(3)}
    assert all(client.get(graph, list(graph)))
    assert client.submit(lambda: [1, {"a": np.nan}]).result()[1]["a"] is np.nan


def test_joblib_gives_every_call_its_callers_settings(client):
    joblib = pytest.importorskip("joblib")

    def third():
        return str(decimal.Decimal(1) / 3), dask.config.get("colour", None)

    with joblib.parallel_config(backend="tidegraph", n_jobs=2):
        with decimal.localcontext(prec=3), dask.config.set(colour="red"):
            parallel = joblib.Parallel(return_as="generator", batch_size=1)
            results = parallel(joblib.delayed(third)() for _ in range(20))
        assert set(results) == {("0.333", "red")}


def test_joblib_sends_an_array_again_once_it_has_changed(client):
    joblib = pytest.importorskip("joblib")
    weights, first = np.zeros(300_000), joblib.delayed(operator.itemgetter(0))
    with joblib.parallel_config(backend="tidegraph", n_jobs=2), warnings.catch_warnings():
        warnings.simplefilter("ignore")  # joblib's, about results that are not read
        unread = joblib.Parallel(return_as="generator")(first(weights) for _ in range(4))
        weights += 1
        assert joblib.Parallel()(first(weights) for _ in range(4)) == [1] * 4
        unread.close()


def test_a_literal_that_makes_its_attributes_is_not_asked_for_any(client):
    class Tree(dict):
        def __getattr__(self, name):
            if name.startswith("_"):
                raise AttributeError(name)
            return self.setdefault(name, Tree())

    tree = Tree(a=1)
    assert dask.delayed(len)(dask.delayed(tree, traverse=False)).compute() == 1
    assert client.get({"tree": tree, "size": (len, "tree")}, "size") == 1
    assert list(tree) == ["a"]
