"""A task computes a persisted collection that is its argument, or that its function names."""

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from tidegraph import Client, GraphError
from tidegraph.client import job

KINDS = {
    "array": (lambda: da.arange(6, chunks=2), lambda x: int((x + 1).sum().compute()), 21),
    "bag": (lambda: db.from_sequence("abc", npartitions=2), lambda x: x.compute(), [*"abc"]),
    "delayed": (lambda: dask.delayed(lambda: (abs, -1))(), lambda x: x.compute(), (abs, -1)),
    "frame": (
        lambda: dd.from_pandas(pd.DataFrame({"a": range(6)}), npartitions=2) * 2,
        lambda x: int(x.a.sum().compute()),
        30,
    ),
}


@pytest.mark.parametrize("kind", KINDS)
def test_as_an_argument_and_in_a_function(client, kind):
    make, use, expected = KINDS[kind]
    kept = client.persist(make(), wait=False)
    assert client.submit(use, kept).result() == expected
    assert client.submit(use, client.scatter(kept)).result() == expected
    assert dask.delayed(lambda: use(kept))().compute() == expected


def test_each_block_reads_a_persisted_normal(client):
    t = xr.DataArray(da.arange(40.0, chunks=10).reshape(20, 2), dims=["time", "x"])
    normal = t.mean("time").persist() * 2
    anomaly = t.map_blocks(lambda block: (block - normal).compute(), template=t)
    np.testing.assert_array_equal(anomaly, t.values - 2 * t.values.mean(0))


def test_many_calls_share_one_copy(client):
    kept = da.arange(100_000, chunks=50_000).persist()
    futures = [client.submit(lambda x, n: int(x[n]), kept, n) for n in range(3)]
    assert client.gather(futures) == [0, 1, 2]
    assert len({future.key.call.inputs for future in futures}) == 1 and futures[0].key.call.inputs


def test_a_task_that_changes_it_changes_it_for_no_other_call(client):
    def spoil(x):
        chunk = x.to_delayed()[0].compute()
        chunk += 1
        return chunk.sum()

    kept = (da.zeros(100_000, chunks=-1) * 2).persist()
    assert [client.submit(spoil, kept).result() for _ in range(3)] == [100_000] * 3


def test_persisted_again_under_one_name_it_has_the_new_values(client, tmp_path):
    for day in "12":
        (tmp_path / "day").write_text(day)
        read = dask.delayed(lambda: pd.read_csv(tmp_path / "day", names=["a"]))(
            dask_key_name="read"
        )
        kept = dd.from_delayed([read], meta={"a": "i8"}).persist()
        assert client.submit(lambda x: x.a.sum().compute(), kept).result() == int(day)


def test_an_argument_of_delayed_does_not_go_through_the_client(client, monkeypatch):
    monkeypatch.delattr(job.PersistedOutputs, "values_of")
    kept = xr.Dataset({"a": ("t", da.ones(4, chunks=2))}).persist()
    sums = [dask.delayed(lambda x: x.sum())(x) for x in (kept, kept.a, kept.a.variable)]
    whole, *parts = dask.compute(*sums)
    assert [whole.a, *parts] == [4, 4, 4]


def test_another_client_can_carry_it(client, cluster):
    kept = da.ones(4).persist()
    with Client(cluster) as other:
        assert other.submit(lambda: float(kept.sum())).result() == 4


def test_one_that_is_too_large_or_failed_raises_only_where_it_is_computed(client, monkeypatch):
    monkeypatch.setattr(job, "_MOST_CARRIED", 100)
    large = da.arange(1000, chunks=500).persist()
    failed = client.persist(da.from_delayed(dask.delayed(divmod)(1, 0), (3,), "f8"), wait=False)
    assert client.submit(lambda: large.shape + failed.shape).result() == (1000, 3)
    with pytest.raises(GraphError, match=r"is over 100 MB.*dask\.delayed"):
        client.submit(lambda: int(large.sum())).result()
    with pytest.raises(GraphError, match="ZeroDivisionError"):
        dask.delayed(lambda: failed.compute())().compute()
    assert dask.delayed(np.sum)(large[:3]).compute() == 3


def test_a_large_graph_can_fetch_it_while_it_is_being_sent(client):
    kept = da.ones(4).persist()
    graph = {("n", n): (abs, n) for n in range(12_000)}
    graph["last"] = (lambda numbers: len(numbers) + float(kept.sum()), list(graph))
    assert client.get(graph, "last") == 12_004
