"""Stores from many processes equal a serial store."""

import random
import threading
import time
from pathlib import Path

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr
import zarr
from dask._task_spec import Task
from dask.array.core import load_store_chunk

from tidegraph.client.compile.compiler import compile_graph
from tidegraph.integrations.dask.collections import Arguments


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


def test_tidying_up_spares_a_cell_that_another_graph_is_still_writing(client, tmp_path):
    target = zarr.zeros(4, chunks=4, store=tmp_path)
    (tmp_path / "c").mkdir()
    live, done = tmp_path / "c" / f"0.{'0' * 32}.partial", threading.Event()

    def keep_writing(file):
        while not done.wait(0.01):
            file.write(b"more")

    with live.open("wb", buffering=0) as file:
        (writer := threading.Thread(target=keep_writing, args=[file])).start()
        try:
            client.compute(da.store(da.ones(4), target, compute=False))
        finally:
            done.set()
            writer.join()
    assert live.exists()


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


@pytest.mark.parametrize("lock", [True, False])
@pytest.mark.parametrize("seed", range(8))
def test_strided_stores_interleave(client, tmp_path, seed, lock):
    rng = random.Random(seed)
    step, cells = rng.randint(2, 5), (rng.randint(1, 40), rng.randint(1, 9))
    layout = {"chunks": (1, 1), "shards": cells} if seed % 3 == 0 else {"chunks": cells}
    expected = -numbers(41, 9)
    target = zarr.create_array(tmp_path, data=expected, **layout)
    regions = [(slice(at, None, step), slice(at, None, 1 + seed % 2)) for at in range(2)]
    sources = []
    for region in regions:
        values = expected[region] = -expected[region]
        sources.append(da.from_array(values, [uneven(rng, size) for size in values.shape]))
    stored = da.store(sources, [target] * 2, lock, regions, compute=False)
    assert not compile_graph(
        dict(stored[0].dask) | dict(stored[1].dask), [part.__dask_keys__() for part in stored]
    ).at_most_once
    dask.compute(stored)
    np.testing.assert_array_equal(target[:], expected)


class SlowStore(zarr.storage.LocalStore):
    """Two writers of one chunk both read it before either writes."""

    async def set(self, key, value):
        time.sleep(0.05)
        await super().set(key, value)


class Disguise(zarr.storage.WrapperStore):
    pass


class Holder:
    def __init__(self, array):
        self.array = array

    def __setitem__(self, index, values):
        self.array[index] = values


def reopened(folder, **options):
    return zarr.open_array(SlowStore(folder), mode="r+", **options)


OTHER_WAYS = {
    "relative": lambda: reopened("group/a"),
    "link": lambda: reopened(Path("link").absolute()),
    "group": lambda: reopened(Path("group").absolute(), path="a"),
    "url": lambda: zarr.open_array(f"file://{Path('group/a').absolute()}", mode="r+"),
    "wrapper": lambda: zarr.open_array(Disguise(SlowStore(Path("link").absolute())), mode="r+"),
    "holder": lambda: Holder(reopened("group/a")),
    "task": lambda: dask.delayed(reopened)(Path("link").absolute()),
}


@pytest.mark.parametrize("way", OTHER_WAYS)
def test_one_array_may_be_reached_in_two_ways(client, tmp_path, monkeypatch, way):
    monkeypatch.chdir(tmp_path)  # where the workers are not
    zarr.create_array(tmp_path / "group", name="a", shape=(6, 2), chunks=(1, 2), dtype=float)
    Path("link").symlink_to("group/a")
    source = da.from_array(numbers(6, 2), 1)
    targets = [reopened(tmp_path / "group/a"), OTHER_WAYS[way]()]
    regions = [(slice(None), slice(at, at + 1)) for at in range(2)]
    da.store([source[:, :1], source[:, 1:]], targets, lock=False, regions=regions)
    np.testing.assert_array_equal(targets[0][:], numbers(6, 2))


def test_a_store_may_read_back_another_that_shares_its_chunks(client, tmp_path):
    zarr.zeros((8,), chunks=(8,), store=tmp_path)
    target, halves = reopened(tmp_path), [(slice(0, 4),), (slice(4, 8),)]
    first = da.store(
        da.ones(4, chunks=2), target, regions=halves[0], compute=False, return_stored=True
    )
    da.store(first + 1, target, regions=halves[1])
    assert target[:].tolist() == [1] * 4 + [2] * 4


def test_two_lazy_appends_may_be_computed_together(client, tmp_path):
    data = xr.Dataset({"t": ("time", numbers(30))})
    options = {"store": tmp_path, "consolidated": False, "safe_chunks": False}
    data.isel(time=slice(10)).chunk(8).to_zarr(**options)
    parts = [data.isel(time=slice(at, at + 10)).chunk(3) for at in (10, 20)]
    dask.compute([part.to_zarr(**options, append_dim="time", compute=False) for part in parts])
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "t")[:], numbers(30))


def test_xarray_appends_and_writes_regions(client, tmp_path):
    data = xr.Dataset({"t": ("time", numbers(30))})
    options = {"store": tmp_path, "consolidated": False}
    data.isel(time=slice(10)).chunk(4).to_zarr(**options)
    data.isel(time=slice(10, 30)).chunk(3).to_zarr(**options, append_dim="time", safe_chunks=False)
    (-data.isel(time=slice(8, 16))).chunk(4).to_zarr(**options, region={"time": slice(8, 16)})
    data.t[8:16] *= -1
    xr.testing.assert_identical(xr.open_zarr(**options).compute(), data)


def test_a_zarr_store_in_memory_is_filled(client):
    for store in (zarr.storage.MemoryStore(), "memory://filled"):
        da.from_array(numbers(9), 4).to_zarr(store)
        np.testing.assert_array_equal(zarr.open(store)[:], numbers(9))


def test_a_computed_target_under_a_lock_is_made_once(client):
    target = dask.delayed(np.zeros)(9)
    stored = da.store(da.from_array(numbers(9), 4), target, compute=False)
    np.testing.assert_array_equal(dask.compute(target, stored)[0], numbers(9))


@pytest.mark.parametrize("odd", range(3))
@pytest.mark.parametrize("form", ["flat", "nested", "fused"])
def test_one_unsupported_shuffle_among_tasks_that_look_alike_is_found(client, tmp_path, form, odd):
    graph = {"good": zarr.zeros((3,), chunks=(1,), store=tmp_path), "bad": np.zeros(3)}
    for index in range(3):
        key, target = ("write", index), "bad" if index == odd else "good"
        call = (load_store_chunk, np.array(1), target, index, None, False, False, False)
        inner = Task("inner", *call[:2], graph[target], *call[3:])
        if index != odd:
            inner = Task("inner", abs, 1)
        graph[key] = {
            "flat": call,
            "nested": Task(key, str, inner),
            "fused": Task.fuse(Task(key, str, inner.ref()), inner),
        }[form]
    client.get(graph, [("write", index) for index in range(3)])
    assert graph["bad"].tolist() == [index == odd for index in range(3)]


@pytest.mark.parametrize("reader", [None, "of the result", "of the source too"])
@pytest.mark.parametrize("is_in_place", [False, True])
def test_a_fused_store_runs_once_only_if_it_reads_its_target(tmp_path, reader, is_in_place):
    one, other = (zarr.zeros(6, store=tmp_path / name) for name in "ab")
    source = da.from_array(one) + 1
    target = one if is_in_place else other
    stored = da.store(source, target, compute=False, return_stored=bool(reader))
    if reader:
        stored -= source if "source" in reader else 1
    compiled = compile_graph(*Arguments([stored], True).graph())
    assert bool(compiled.at_most_once) == is_in_place
    assert is_in_place or reader or compiled.tasks == 2  # its source stays fused with it


def test_a_rewritten_store_keeps_its_annotations(tmp_path):
    target = zarr.zeros((6,), chunks=(6,), store=tmp_path)
    with dask.annotate(retries=2):
        stored = da.store(da.ones(6, chunks=3), target, compute=False)
    compiled = compile_graph(stored.dask, stored.__dask_keys__())
    assert len(compiled.task_retries) == compiled.tasks
