"""What a serial run of a compiled array graph holds, in bytes, and how many tasks it takes."""

import dask
import dask.array as da
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from tests.graph.serial_runner import Run, columns
from tidegraph.client.compile import chain_writer, recipe_writer
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.graph.order.delaying import peak_bytes
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.integrations.dask.layers import pieces, selection


@pytest.fixture(autouse=True)
def by_layers(monkeypatch):
    monkeypatch.setattr(selection, "_FEWEST_TASKS", 0)


def noise(shape, block_id=None):
    return np.random.default_rng(block_id).random(shape)


def field(grid, chunk):
    chunks = tuple((size,) * count for size, count in zip(chunk, grid, strict=True))
    return da.map_blocks(noise, chunk, chunks=chunks, meta=np.empty((0,) * len(grid)))


def checked(array):
    """The compiled graph, which must give Dask's answer to the bit, and its peak of bytes."""
    graph = compile_graph(*Arguments([array], True).graph())
    run = Run(graph)
    assert run.answer[0].tobytes() == array.compute(scheduler="sync").tobytes()
    sizes = np.array(list(map(len, run.values)))
    return graph, peak_bytes(graph._edges, sizes, np.arange(graph.tasks))


def tasks_named(graph, stem):
    groups = zip(graph.group_names, graph.group_sizes(), strict=True)
    return sum(count for name, count in groups if name == stem)


def days(count):
    """A chunk for each, which Dask cannot fuse into its reader."""
    return field((count, 1), (1, 40)).cumsum(1)


def test_readers_cut_their_own_days_from_a_chunk():
    graph, _ = checked(((field((12, 1), (6, 40)) - days(72)) ** 2).mean(0))
    assert not tasks_named(graph, "rechunk-split")


def test_a_reader_that_changes_its_piece_leaves_the_others_alone():
    def spoil(piece, other):
        piece -= other
        return piece

    x = field((12, 1), (6, 40)).rechunk(((4, 1, 1) * 12, 40))
    other = da.ones(x.shape, chunks=x.chunks).cumsum(1)
    graph, _ = checked(da.map_blocks(spoil, x, other, dtype=float).sum(0))
    assert not tasks_named(graph, "rechunk-split")


@pytest.fixture
def branching(monkeypatch):
    monkeypatch.setattr(pieces, "_FEWEST_BRANCHED", 1)


def with_means(function, size=10):
    """Chunks of this many days, each day with one of three means, as xarray would give it."""
    x, means = field((12, 1), (size, 40)), field((3, 1), (1, 40))
    of_days = means[np.arange(len(x)) // 30 % 3]
    return da.blockwise(function, "tx", x, "tx", of_days, "tx", meta=x._meta)


@pytest.mark.usefixtures("branching")
@pytest.mark.parametrize("size", [3, 8, 10, 11])
@pytest.mark.parametrize("blob_bytes", [-1, chain_writer.MAX_BLOB_BYTES])
def test_a_reduction_makes_the_days_that_share_a_chunk_and_a_mean(size, blob_bytes, monkeypatch):
    def spoil(day, mean):
        mean *= day
        day -= mean
        return day

    for module in chain_writer, recipe_writer:
        monkeypatch.setattr(module, "MAX_BLOB_BYTES", blob_bytes)
    graph, _ = checked(with_means(spoil, size).mean(0, split_every=4))
    firsts = np.arange(0, 12 * size, 4)
    alike = (firsts // size == (firsts + 3) // size) & (firsts // 30 == (firsts + 3) // 30)
    assert tasks_named(graph, "mean_chunk-mean_combine-partial") == alike.sum()
    assert tasks_named(graph, "mean_chunk") == 4 * (~alike).sum()


def test_days_stay_tasks_if_few_would_be_left():
    assert tasks_named(checked(with_means(np.add).mean(0, split_every=4))[0], "mean_chunk") == 120


@pytest.mark.usefixtures("branching")
def test_days_stay_tasks_if_each_is_given_the_whole_of_an_input():
    def count(day, whole):
        whole += 1
        return 0 * day + whole

    x = field((12, 1), (8, 40)).rechunk((1, 40), method="tasks")
    ones = da.map_blocks(count, x, da.zeros((1, 40)).cumsum(1), meta=x._meta).mean(0, split_every=4)
    graph = compile_graph(*Arguments([ones], True).graph())
    assert not tasks_named(graph, "rechunk-split")
    assert Run(graph).answer[0].tolist() == [1] * 40


@pytest.mark.usefixtures("branching")
def test_the_day_that_raises_is_named():
    marked = noise((10, 40), (3, 0))[3, 0]

    def fails(day, mean):
        return day - mean * (1 // int(day[0, 0] != marked))

    anomalies = with_means(fails)
    graph = compile_graph(*Arguments([anomalies.mean(0, split_every=4)], True).graph())
    with pytest.raises(ZeroDivisionError):
        (run := Run.__new__(Run)).__init__(graph)
    key = graph.key(len(run.values))
    assert key[0].startswith("mean_combine")
    assert graph.fusion.blame(key, run.interpreter.take_trail()) == (anomalies.name, 33, 0)


@pytest.mark.parametrize(
    ("program", "count"),
    [
        (lambda: (field((12, 1), (12, 40)) - days(144))[::3].sum(0), 48),
        (lambda: (field((2, 1), (36, 40)) - days(72)).sum(0), 72),
        (lambda: (field((12, 1), (1, 12)) + field((1, 12), (12, 1))).sum(0), 288),
    ],
    ids=["most are dropped", "few chunks are spread out", "all to all"],
)
def test_pieces_stay_tasks_where_whole_chunks_would_cost_more(program, count):
    with dask.config.set({"array.rechunk.method": "tasks"}):
        assert tasks_named(checked(program())[0], "rechunk-split") == count


@pytest.mark.parametrize(("side", "corners"), [(40, 0), (4, 16)])
def test_an_overlap_cuts_corners_from_faces_if_those_are_thin(side, corners):
    x = field((3, 3), (4, side))
    graph, _ = checked(x.map_overlap(np.cumsum, depth=1, boundary="none", axis=1).sum(0))
    assert tasks_named(graph, "getitem") == 24 + corners


@pytest.mark.parametrize(
    "enlarge",
    [lambda x: x.repeat(4, 1), lambda x: x[:, np.arange(400) // 4]],
    ids=["repeat", "take"],
)
def test_what_enlarges_its_data_waits_for_what_its_readers_wait_for(enlarge):
    x = field((60, 1), (10, 100))
    large, mean = enlarge(x), x.mean()
    graph, peak = checked((large - mean).max(0))
    assert peak < 2 * x.nbytes
    keys, (edges, _, _) = list(map(graph.key, range(graph.tasks))), columns(graph)
    loads = {task for task, key in enumerate(keys) if key[0] == x.name}
    gate = keys.index((mean.name,))
    later = [inputs for inputs in edges[gate:] if loads.intersection(inputs)]
    assert len(later) > 2 * len(loads)
    assert all(gate in inputs for inputs in later)  # a number alone would not hold them back


def test_an_index_that_several_years_share_does_not_start_them_all():
    x = field((160, 1), (20, 100))
    daily = xr.DataArray(x, {"time": pd.date_range("1991", periods=len(x))}, ("time", "x"))
    anomalies = daily.groupby("time.year").map(lambda year: year - year.mean("time"))
    _, peak = checked(anomalies.max("time").data)
    assert peak < 2 * x[:365].nbytes
