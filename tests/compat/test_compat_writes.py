"""Stores from many processes either equal a serial store or are refused."""

import random

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr
import zarr
from dask._task_spec import Task
from dask.array.core import load_store_chunk

from tidegraph import GraphError
from tidegraph.graph.compiler import compile_graph


def numbers(*shape):
    return np.arange(1.0, 1 + np.prod(shape)).reshape(shape)


def uneven(rng, size):
    cuts = sorted({0, size, *rng.choices(range(size), k=3)})
    return tuple(np.diff(cuts).tolist())


def test_an_aligned_store_needs_no_lock_and_no_more_tasks(client, tmp_path):
    target = zarr.zeros((20, 9), chunks=(5, 4), store=tmp_path)
    stored = da.store(da.from_array(numbers(20, 9), (10, 4)), target, compute=False)
    assert client.submit(stored).progress().total <= 12  # a load and a store for each chunk
    client.compute(stored)
    np.testing.assert_array_equal(target[:], numbers(20, 9))


def test_to_zarr_can_overwrite(client, tmp_path):
    da.zeros(12, chunks=3).to_zarr(tmp_path)
    da.arange(12, chunks=4).to_zarr(tmp_path, mode="w")
    np.testing.assert_array_equal(zarr.open(tmp_path)[:], np.arange(12))


@pytest.mark.parametrize("seed", range(12))
def test_unaligned_stores_write_each_zarr_chunk_once(client, tmp_path, seed):
    class CountingStore(zarr.storage.LocalStore):
        async def set(self, key, value):
            with (tmp_path / "written").open("a") as file:
                print(key, file=file)
            await super().set(key, value)

    rng = random.Random(seed)
    cells = rng.randint(1, 5), rng.randint(2, 5), rng.randint(1, 3)
    layout = {"chunks": (1, 1, 1), "shards": cells} if seed % 3 == 0 else {"chunks": cells}
    expected = -numbers(13, 11, 3)
    zarr.create_array(tmp_path / "a", data=expected, **layout)
    target = zarr.open_array(CountingStore(tmp_path / "a"), mode="r+")
    region = slice(rng.randrange(3), 13 - rng.randrange(3)), slice(rng.randrange(3), 11)
    region += (1,) if seed % 2 else (slice(None),)
    values = expected[region] = numbers(*expected[region].shape)
    source = da.from_array(values / 2, [uneven(rng, size) for size in values.shape]) * 2

    da.store(source, target, regions=region, lock=seed % 4 < 2)
    np.testing.assert_array_equal(target[:], expected)
    written = (tmp_path / "written").read_text().split()
    assert len(written) == len(set(written))


@pytest.mark.parametrize("compute", [False, True])
def test_an_unaligned_store_can_be_read_back(client, tmp_path, compute):
    target = zarr.zeros((20,), chunks=(8,), store=tmp_path)
    stored = da.store(da.from_array(numbers(20), 3), target, return_stored=True, compute=compute)
    np.testing.assert_array_equal(stored.compute(), numbers(20))


def test_two_stores_may_meet_inside_a_zarr_chunk(client, tmp_path):
    first, second = zarr.zeros((20,), chunks=(20,), store=tmp_path), zarr.open_array(tmp_path)
    sources = [da.ones(10, chunks=5), da.full(10, 2.0, chunks=5)]
    da.store(sources, [first, second], regions=[(slice(0, 10),), (slice(10, 20),)])
    assert first[:].tolist() == [1] * 10 + [2] * 10


def test_xarray_appends_and_writes_regions(client, tmp_path):
    data = xr.Dataset({"t": ("time", numbers(30))})
    options = {"store": tmp_path, "consolidated": False}
    data.isel(time=slice(10)).chunk(4).to_zarr(**options)
    data.isel(time=slice(10, 30)).chunk(3).to_zarr(**options, append_dim="time", safe_chunks=False)
    (-data.isel(time=slice(8, 16))).chunk(4).to_zarr(**options, region={"time": slice(8, 16)})
    data.t[8:16] *= -1
    xr.testing.assert_identical(xr.open_zarr(**options).compute(), data)


def test_netcdf_is_refused_and_the_advice_works(client, tmp_path):
    data = xr.Dataset({"t": ("time", numbers(30))}).chunk(4) + 1
    for engine in ("h5netcdf", "scipy"):
        with pytest.raises(GraphError, match=r"call compute\(\) first"):
            data.to_netcdf(tmp_path / f"refused-{engine}", engine=engine)
    data.compute().to_netcdf(tmp_path / "a.nc")
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "a.nc"), data.compute())


def test_a_locked_store_to_an_unknown_target_is_refused(client):
    class Target:
        def __setitem__(self, index, values):
            pass

    with pytest.raises(GraphError, match="lock=False"):
        da.store(da.ones(4, chunks=2), Target())
    da.store(da.ones(4, chunks=2), Target(), lock=False)


@pytest.mark.parametrize("odd", range(3))
@pytest.mark.parametrize("form", ["flat", "nested", "fused"])
def test_one_trap_among_tasks_that_look_alike_is_found(tmp_path, form, odd):
    graph = {"good": zarr.zeros((3,), chunks=(1,), store=tmp_path), "bad": np.zeros(3)}
    for index in range(3):
        key, target = ("write", index), "bad" if index == odd else "good"
        call = (load_store_chunk, 1, target, index, None, False, False, False)
        inner = Task("inner", *call[:2], graph[target], *call[3:])
        if index != odd:
            inner = Task("inner", abs, 1)
        graph[key] = {
            "flat": call,
            "nested": Task(key, str, inner),
            "fused": Task.fuse(Task(key, str, inner.ref()), inner),
        }[form]
    with pytest.raises(GraphError, match="its own copy") as caught:
        compile_graph(graph, [("write", index) for index in range(3)])
    assert caught.value.key == ("write", odd)


def test_a_rewritten_store_keeps_its_annotations(tmp_path):
    target = zarr.zeros((6,), chunks=(6,), store=tmp_path)
    with dask.annotate(retries=2):
        stored = da.store(da.ones(6, chunks=3), target, compute=False)
    compiled = compile_graph(stored.dask, stored.__dask_keys__())
    assert len(compiled.task_retries) == compiled.tasks
