"""What becomes of marks, names and state when a user's code runs in other processes."""

import operator
import sys
import time
import types

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import h5py
import numpy as np
import pandas as pd
import pytest
from dask.array.utils import assert_eq

from tests.support.tasks import count_run, fail_once, runs
from tidegraph import Client, LocalCluster, TaskError, at_most_once, current_task

tools = types.ModuleType("tools_of_the_analyst")


def table():
    return dd.from_pandas(pd.DataFrame({"a": range(8)}), npartitions=4)


def test_a_mark_is_found_behind_a_module(client, tmp_path, monkeypatch):
    monkeypatch.setattr(tools, "write", at_most_once(count_run), raising=False)
    assert "tools_of_the_analyst" not in sys.modules  # so it is sent by value
    assert client.get({"a": (lambda: tools.write(tmp_path / "tally", 7),)}, "a") == 7


def test_a_mark_that_was_not_found_stops_the_call(client, tmp_path):
    class Hidden:
        steps = [at_most_once(count_run)]

    graph = {"a": (lambda: Hidden.steps[0](tmp_path / "tally"),)}
    with pytest.raises(TaskError, match="count_run is marked at_most_once"):
        client.get(graph, "a")
    assert runs(tmp_path / "tally") == 0
    assert client.get({"a": (at_most_once(graph["a"][0]),)}, "a") is None
    assert runs(tmp_path / "tally") == 1


def test_a_marked_function_that_arrives_as_a_value_is_not_called(client):
    graph = {"make": (lambda: at_most_once(abs),), "call": (operator.call, "make", -1)}
    with pytest.raises(TaskError, match="at_most_once"):
        client.get(graph, "call")


@pytest.mark.filterwarnings("ignore:Dask annotations")
def test_a_dataframe_takes_the_annotations_in_force_when_it_is_computed(client, tmp_path):
    def flaky(name):
        frame = table()
        return frame.map_partitions(lambda part: fail_once(tmp_path / name, part), meta=frame)

    with dask.annotate(retries=4):
        assert flaky("retried").a.sum().compute() == 28
    with dask.annotate(retries=4, at_most_once=True), pytest.raises(TaskError):
        flaky("once").partitions[0].compute()
    assert runs(tmp_path / "once") == 1


def test_a_delayed_keeps_its_annotations_inside_a_dataframe(client, tmp_path):
    part = pd.DataFrame({"a": [1, 2]})
    with dask.annotate(retries=1):
        load = dask.delayed(fail_once)(tmp_path / "tally", part)
    assert dd.from_delayed([load], meta=part).a.sum().compute() == 3


def test_a_persisted_collection_without_its_chunks_is_explained_and_the_advice_works(client):
    kept = client.persist(da.ones(4, chunks=2))
    assert client.compute(dask.delayed(lambda: kept.sum().compute())()) == (4,)
    (total,) = dask.optimize(kept.sum())
    with pytest.raises(TaskError, match="Pass it to the task as an argument"):
        client.compute(dask.delayed(lambda: total.compute())())
    assert client.submit(lambda lazy: lazy.sum().compute(), kept).result() == 4
    assert client.compute(dask.delayed(lambda values: values.sum())(kept)) == (4,)


def refuse_fourteen(block):
    if 14 in np.asarray(block):
        raise ValueError("fourteen")
    return block


@pytest.mark.parametrize(
    "after", [lambda x: x, lambda x: (x.T + 1).sum(), lambda x: x[2:, 2:4].T, lambda x: x[3, 2]]
)
def test_an_error_names_the_chunk_that_failed_however_it_was_fused(client, after):
    source = da.arange(16, chunks=16).reshape(4, 4).rechunk((1, 2)) + 0
    failing = source.map_blocks(refuse_fourteen, dtype=int)
    with pytest.raises(ValueError, match="fourteen") as caught:
        after(failing).compute()
    assert caught.value.key == (failing.name, 3, 1)


def test_an_error_names_the_users_step_in_a_bag_or_a_dataframe(client):
    failing = db.range(16, npartitions=4).map_partitions(refuse_fourteen)
    with pytest.raises(TaskError) as caught:
        failing.map(str).count().compute()
    assert caught.value.key == (failing.name, 3)
    failing = (table() * 2).map_partitions(refuse_fourteen, meta={"a": int})
    with pytest.raises(TaskError) as caught:
        (failing + 1).sum().compute()
    assert caught.value.key[0].startswith("refuse_fourteen")
    assert caught.value.key[1] == 3


def test_a_closure_lasts_no_longer_than_its_graph(client):
    seen = []

    def remember():
        seen.append(current_task().key)
        return list(seen)

    assert [client.get({key: (remember,)}, key) for key in "abcde"] == [[key] for key in "abcde"]


def test_a_later_graph_does_not_change_an_earlier_ones_classes():
    class Model:
        scale = 1

    def step(seen):
        time.sleep(0.01)
        return [*seen, Model.scale]

    chain = {("step", n): (step, ("step", n - 1) if n else []) for n in range(50)}
    with LocalCluster(workers=1) as cluster, Client(cluster) as client:
        first = client.submit(chain, ("step", 49))
        Model.scale = 2
        while not first.done():
            assert client.get({"a": (step, [])}, "a") == [2]
        assert first.result() == [1] * 50


def test_a_result_does_not_change_the_class_it_came_from(client):
    class Model:
        scale = 1

    job = client.submit({"a": (Model,)}, "a")
    Model.scale = 2
    assert type(job.result()) is Model
    assert Model.scale == 2


def test_a_generator_can_pass_to_its_only_reader(client):
    numbers = dask.delayed(lambda: (n for n in range(4)))()
    assert dask.delayed(sum)(numbers).compute() == 6
    with pytest.raises(TaskError, match="cannot be pickled"):  # they would have raced for it
        dask.compute(dask.delayed(sum)(numbers), dask.delayed(max)(numbers))


def test_an_hdf5_file_that_is_open_for_reading(client, tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["group/a"] = np.arange(12)
    with h5py.File(tmp_path / "a.h5") as file:
        assert da.from_array(file["group/a"], chunks=4).sum().compute() == 66


def test_dasks_assert_eq_can_look_at_persisted_chunks(client):
    assert_eq(da.arange(6, chunks=4), np.arange(6), scheduler=client.get)
