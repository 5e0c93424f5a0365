"""``Client.compute`` without waiting."""

import time

import dask
import dask.array as da
import numpy as np
import pytest

from tests.support.tasks import waits_for
from tidegraph import CannotRetry, Client, FutureCancelled, GraphError, as_completed


def meet(own, other):
    own.touch()
    while not other.exists():
        time.sleep(0.01)
    return own.name


def test_a_loop_of_them_runs_side_by_side(client, tmp_path):
    pairs = [(tmp_path / "a", tmp_path / "b"), (tmp_path / "b", tmp_path / "a")]
    futures = [client.compute(dask.delayed(meet)(*pair), wait=False) for pair in pairs]
    assert client.gather(futures) == ["a", "b"]


def test_they_are_shaped_like_the_arguments_and_share_their_work(client):
    drawn = dask.delayed(time.time_ns, pure=False)()
    futures = client.compute([drawn + 1, {"x": drawn}, 3], wait=False)
    later, named, plain = client.gather(futures)
    assert (later, plain) == (named["x"] + 1, 3)
    assert set(as_completed(futures)) == set(futures)
    assert client.gather(client.compute(da.ones(3).sum(), 2, wait=False)) == (3, 2)
    assert client.compute([], wait=False) == []
    with pytest.raises(TypeError, match="only one"):
        client.compute(drawn, wait=False, sync=True)


@pytest.mark.parametrize("size", [3, 100_000])
def test_they_feed_calls_and_collections(client, size):
    future = client.compute(da.arange(size, chunks=50_000), wait=False)
    lasts = client.map(lambda add, array: array[-1] + add, range(3), array=future)
    assert client.gather(lasts) == [size - 1, size, size + 1]
    assert dask.delayed(len)(future).compute() == size
    future.result()[0] = 7
    np.testing.assert_array_equal(future.result(), np.arange(size))


def test_a_write_is_done_when_its_future_is(client, tmp_path):
    client.compute(da.ones(4, chunks=2).to_zarr(tmp_path / "a", compute=False), wait=False).result()
    assert da.from_zarr(tmp_path / "a").sum().compute() == 4


def test_an_error_reaches_the_future_and_its_readers(client):
    future = client.compute(dask.delayed(divmod)(1, 0), wait=False)
    with pytest.raises(ZeroDivisionError):
        client.submit(abs, future).result()
    assert future.status == "error" and isinstance(future.exception(), ZeroDivisionError)
    with pytest.raises(CannotRetry, match="wait=False"):
        future.retry()
    with pytest.raises(GraphError, match="wait=False"):
        client.recreate_error_locally(future)


def test_the_job_is_cancelled_with_its_last_future(client, tmp_path):
    def start(gate):
        stuck = dask.delayed(waits_for(tmp_path / gate))()
        return client.compute([stuck, dask.delayed(bool)([stuck])], wait=False)

    first, second = start("opens")
    assert first.cancel()
    (tmp_path / "opens").touch()
    assert second.result() is True and first.cancelled()
    client.cancel(start("never"), force=True)
    assert not [x for x in client.status().cluster.graphs if x.state == "running"]


def test_closing_the_client_cancels_them(cluster, tmp_path):
    with Client(cluster, side_effects=False) as client:
        future = client.compute(dask.delayed(waits_for(tmp_path / "never"))(), wait=False)
    with pytest.raises(FutureCancelled):
        future.result()
