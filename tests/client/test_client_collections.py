"""Dask's collections and xarray, unchanged, on a real cluster."""

import gc

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from tests.support.tasks import Gate, count_run, runs
from tests.support.waiting import eventually, holds_nothing
from tidegraph import Client, GraphError, GraphLost, TaskError


def table():
    return pd.DataFrame({"k": np.arange(200) * 7 % 13, "v": np.arange(200.0)})


def weather():
    days = pd.date_range("2000-01-01", periods=400)
    values = np.random.default_rng(0).random((400, 6))
    return xr.Dataset({"t": (("time", "x"), values)}, {"time": days})


def test_the_client_is_dasks_scheduler_only_inside_its_block(cluster):
    settings = ["scheduler", "array.rechunk.method", "dataframe.shuffle.method"]
    before = [dask.config.get(name, None) for name in settings]
    first, second = Client(cluster, default=True), Client(cluster, default=True)
    first.close()  # not in the order of their opening
    assert [dask.config.get(name, None) for name in settings] == [second.get, "tasks", before[2]]
    second.close()
    assert [dask.config.get(name, None) for name in settings] == before


def test_compute_keeps_the_order_of_its_arguments(client):
    a, c = da.full(2, 1, chunks=1), da.full(2, 3, chunks=1)
    b, d = dask.delayed(lambda: 2)(), db.range(5, npartitions=2).max()
    results = client.compute(a.sum(), b, c.sum(), {"nested": [d, "plain"]}, b + 5, a.sum())
    assert results == (2, 2, 6, {"nested": [4, "plain"]}, 7, 2)
    assert client.compute(b) == (2,)
    assert client.compute("nothing lazy") == ("nothing lazy",)
    assert client.submit(b).result() == 2
    assert client.submit(c.sum(), b).result() == (6, 2)


@pytest.mark.filterwarnings("ignore:Computing mixed collections")
def test_dataframes_keep_their_place_among_other_collections(client):
    frame, array = dd.from_pandas(table(), npartitions=3), da.arange(5, chunks=2)
    results = client.compute(frame.k.max(), array.sum(), frame.v.max(), array.max())
    assert results == (12, 10, 199, 4)


def test_arrays(client):
    values = np.arange(2400.0).reshape(40, 60)
    x = da.from_array(values, chunks=(7, 60)).rechunk((40, 9))
    np.testing.assert_array_equal((x @ x.T + 1).compute(), values @ values.T + 1)


def test_dataframe_shuffles_and_joins(client):
    expected, frame = table(), dd.from_pandas(table(), npartitions=5)
    assert list(frame.set_index("k").compute().index) == sorted(expected.k)
    assert len(frame.merge(frame, on="k").compute()) == len(expected.merge(expected, on="k"))


def test_a_failure_next_to_a_shuffle_names_its_own_task(client):
    def spoil(part):
        raise ValueError("spoilt")

    spoilt = dd.from_pandas(table(), npartitions=3).map_partitions(spoil, meta=table())
    with pytest.raises(ValueError, match="spoilt") as raised:
        spoilt.shuffle("k").compute()
    assert raised.value.key[0].startswith("spoil-")


def test_bag_shuffles(client):
    groups = db.range(30, npartitions=4).groupby(lambda n: n % 3).compute()
    assert {k: sorted(v) for k, v in groups} == {k: list(range(k, 30, 3)) for k in range(3)}


def test_an_xarray_anomaly_from_zarr_to_zarr(client, tmp_path):
    def anomaly(data):
        return data.groupby("time.month") - data.groupby("time.month").mean()

    weather().chunk(time=50).to_zarr(tmp_path / "in", consolidated=False)
    lazy = anomaly(xr.open_zarr(tmp_path / "in", consolidated=False))
    lazy.chunk(time=100).to_zarr(tmp_path / "out", consolidated=False)
    written = xr.open_zarr(tmp_path / "out", consolidated=False).compute()
    xr.testing.assert_allclose(written, anomaly(weather()))


@pytest.mark.parametrize("method", ["disk", "p2p"])
def test_any_method_of_shuffling_works(client, method):
    shuffled = dd.from_pandas(table(), npartitions=3).shuffle("k", shuffle_method=method)
    pd.testing.assert_frame_equal(shuffled.compute().sort_index(), table())
    assert len(db.range(9, npartitions=3).groupby(bool, shuffle="disk").compute()) == 2


def test_a_rechunk_in_which_every_output_needs_every_input(client):
    array = da.arange(9_000_000, chunks=300_000).reshape(300, 150, 200)
    series = array.rechunk((-1, 7, 13))
    assert series.chunksize == (300, 7, 13)
    assert np.array_equal(series.compute(), np.arange(9_000_000).reshape(array.shape))


def test_a_disk_shuffle_that_was_built_with_no_client_is_refused(cluster):
    groups = db.range(9, npartitions=3).groupby(bool, shuffle="disk")
    with Client(cluster), pytest.raises(GraphError, match="shuffle"):
        groups.compute()


def test_a_store_into_memory_fills_the_callers_array(client):
    da.store(da.ones(10, chunks=5), target := np.zeros(10), lock=False)
    assert target.tolist() == [1] * 10


def test_persisted_chunks_are_computed_once_and_freed_with_their_handles(client, tmp_path):
    tally = tmp_path / "tally"
    source = da.arange(40_000, chunks=10_000)
    kept = source.map_blocks(lambda block: count_run(tally, block), meta=source._meta).persist()
    doubled = (2 * kept).persist()
    assert kept.sum().compute() == sum(range(40_000))
    del kept
    gc.collect()
    assert doubled[-1].compute() == 79_998
    assert runs(tally) == 4
    del doubled
    gc.collect()
    eventually(lambda: holds_nothing(client))


def test_every_kind_of_collection_can_be_persisted(client):
    a, b, c, d, e = dask.persist(
        da.arange(4, chunks=2),
        dask.delayed(lambda: None)(),
        da.ones(3, chunks=2),
        db.range(4, npartitions=2),
        weather().chunk(time=100) + 1,
    )
    assert client.compute(a.sum(), b, c.sum(), d.map(str)) == (6, None, 3, list("0123"))
    xr.testing.assert_identical(e.compute(), weather() + 1)
    xr.testing.assert_identical(e.t.persist().compute(), weather().t + 1)

    frame = dd.from_pandas(table(), npartitions=12)
    for kept in (frame.persist(), client.persist(frame), dask.persist(frame)[0]):
        pd.testing.assert_frame_equal(kept.compute(), table())
        assert kept[kept.k == 0].v.sum().compute() == table().query("k == 0").v.sum()


def test_a_failure_in_persisted_work_names_its_own_task(client):
    broken = dask.delayed(divmod)(1, 0, dask_key_name="broken")
    with pytest.raises(ZeroDivisionError):
        broken.persist()
    with pytest.raises(TaskError, match="broken"):
        (client.persist(broken, wait=False) + 1).compute()


def test_a_large_error_in_persisted_work_is_not_overtaken_by_its_readers(client, tmp_path):
    def fail(gate):
        gate()
        raise ValueError("x" * 100_000)

    broken = client.persist(dask.delayed(fail)(gate := Gate(tmp_path)), wait=False)
    reader = client.submit(client.persist(broken + 1, wait=False) + 1)
    reader.progress()  # so the scheduler has it
    gate.open()
    with pytest.raises(TaskError, match="ValueError"):
        reader.result()


def test_persisted_data_goes_with_its_client(cluster, client):
    with Client(cluster) as other:
        kept = other.persist(da.ones(4, chunks=2))
        assert client.compute(kept.sum()) == (4,)
    with pytest.raises(GraphLost, match="persisted"):
        kept.compute()
