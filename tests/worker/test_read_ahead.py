"""An executor reads a slow Zarr store ahead of its loads, and never to a task's harm."""

import asyncio
import shutil
import time

import dask
import dask.array as da
import numpy as np
import pytest
from dask.array.core import getter

from tidegraph import Client, LocalCluster
from tidegraph.integrations.in_executor import read_ahead
from tidegraph.runtime.executor.files.recording import unrecorded

zarr = pytest.importorskip("zarr")
DATA = np.arange(24.0 * 4).reshape(24, 4) + 1


class Slow(zarr.storage.LocalStore):
    """It notes when each read began. A read from ``shift`` rows on looks like one of its own."""

    shift, broken = 0, None

    async def get(self, key, *args, **named):
        if key.startswith(("c/", "v/c/")):
            folder, row, column = key.rsplit("/", 2)
            with unrecorded(), open(self.root / "reads", "a") as reads:
                print(time.monotonic(), file=reads)
            if int(row) not in range(len(DATA)):
                (self.root / "outside").touch()
            await asyncio.sleep(0.05)
            if int(row) == self.broken:
                raise OSError("broken chunk")
            key = f"{folder}/{(int(row) + self.shift) % len(DATA)}/{column}"
        return await super().get(key, *args, **named)


@pytest.fixture(scope="module")
def cluster():
    with LocalCluster(1) as own:
        yield own


@pytest.fixture
def opened(tmp_path):
    zarr.create_array(tmp_path, data=DATA, chunks=(1, 2))

    def open_slow(**state):
        vars(store := Slow(tmp_path, read_only=True)).update(state)
        return zarr.open_array(store, mode="r")

    return open_slow


def loads(arrays):
    return {("load", n): (getter, array, np.s_[n : n + 1, :]) for n, array in enumerate(arrays)}


def test_reads_overlap_through_xarray(client, tmp_path):
    xr = pytest.importorskip("xarray")
    data = xr.Dataset({"v": (("y", "x"), DATA)}).chunk(y=1, x=2)
    data.to_zarr(tmp_path, consolidated=False)
    lazy = xr.open_zarr(Slow(tmp_path, read_only=True), consolidated=False, chunks={"x": 4})
    assert (lazy.v.values == DATA).all()
    began = np.sort(np.loadtxt(tmp_path / "reads"))
    assert (began[3:] - began[:-3]).min() < 0.05


def test_reads_overlap(client, opened, tmp_path):
    assert (da.from_zarr(opened(), chunks=(1, 4)).compute() == DATA).all()
    began = np.sort(np.loadtxt(tmp_path / "reads"))
    assert (began[3:] - began[:-3]).min() < 0.05  # more than one load's two chunks at once
    assert len(began) <= 2 * (len(DATA) + 8)


def test_little_is_read_in_vain_when_loads_have_no_steady_step():
    asked = []
    array = read_ahead._Array(lambda cell: asked.append(cell) or True, b"store", is_slow=True)
    rows = np.cumsum(np.random.default_rng(0).integers(1, 4, 800)).tolist()
    hits = 0
    for row in rows:
        hits += bool(array.coming.pop((row,), None))
        array.cells.append((row,))
        array.look_ahead([range(rows[-1] + 1)])
    assert hits
    assert len(asked) - hits <= 8 + len(rows) / 16


@pytest.mark.parametrize("step", [1, -1])
def test_nothing_outside_the_array_is_asked_for(client, opened, tmp_path, step):
    array, rows = opened(), range(len(DATA))[::step]
    graph = {("load", n): (getter, array, np.s_[row : row + 1, :]) for n, row in enumerate(rows)}
    assert (np.concatenate(client.get(graph, list(graph))) == DATA[::step]).all()
    assert not (tmp_path / "outside").exists()


def test_stores_that_look_alike_are_not_confused(client, opened):
    graph = loads([opened()] * 12 + [opened(shift=1)] * 6)
    rows = client.get(graph, list(graph))
    assert (np.concatenate(rows) == np.delete(DATA, 12, 0)[:18]).all()


def test_an_error_is_met_only_by_the_task_that_reads_that_chunk(client, opened):
    array = da.from_zarr(opened(broken=12), chunks=(1, 4))
    assert (array[:12].compute() == DATA[:12]).all()
    with pytest.raises(OSError, match="broken chunk"):
        array.compute()


def test_a_load_sees_what_was_written_before_it(cluster, opened, tmp_path):
    def overwrite(_):
        zarr.open_array(tmp_path, mode="r+")[:] = -DATA
        return array

    array = opened()
    graph = loads([array] * 8 + ["overwritten"] * 2)
    graph["overwritten"] = overwrite, list(graph)[:8]
    with Client(cluster) as client:
        assert (client.get(graph, ("load", 8)) == -DATA[8]).all()
        later = dask.delayed(getter)(array, np.s_[9:10, :])
        assert (later.compute() == -DATA[9]).all()


@pytest.mark.parametrize("within_the_load", [False, True])
def test_a_users_code_sees_what_it_has_just_written(client, opened, tmp_path, within_the_load):
    zarr.create_array(tmp_path / "new", data=-DATA, chunks=(1, 2))
    array = opened()

    def produce(row):
        """As another program would."""
        shutil.copytree(tmp_path / f"new/c/{row}", tmp_path / f"c/{row}", dirs_exist_ok=True)

    class Model:
        shape, dtype, ndim = DATA.shape, DATA.dtype, 2

        def __getitem__(self, index):
            produce(index[0].start)
            return array[index]

    def run():
        rows = da.from_zarr(array, chunks=(1, 4))
        return [produce(row) or rows[row].compute() for row in range(len(DATA))]

    lazy = da.from_array(Model(), (1, 4), name=False, meta=DATA)
    assert ((lazy if within_the_load else dask.delayed(run)()).compute() == -DATA).all()


@pytest.mark.parametrize("returned", ["array", "index"])
def test_a_load_sees_what_the_maker_of_its_argument_has_written(client, opened, tmp_path, returned):
    zarr.create_array(tmp_path / "new", data=-DATA, chunks=(1, 2))
    array = opened()

    def produce(row, result):
        shutil.copytree(tmp_path / f"new/c/{row}", tmp_path / f"c/{row}", dirs_exist_ok=True)
        return result

    graph = {}
    for row in range(len(DATA)):
        given = {"array": array, "index": np.s_[row : row + 1, :]}
        given[returned] = produce, row, given[returned]
        graph["load", row] = getter, *given.values()
    assert (np.concatenate(client.get(graph, list(graph))) == -DATA).all()
