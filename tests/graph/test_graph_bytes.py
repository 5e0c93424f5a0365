"""What a serial run of a compiled array graph holds, in bytes, and how many tasks it takes."""

import dask
import dask.array as da
import numpy as np
import pandas as pd
import pytest
import xarray as xr

from tests.graph.serial_runner import Run, columns
from tidegraph.graph.compile.compiler import compile_graph
from tidegraph.graph.dask.collections import Arguments
from tidegraph.graph.dask.layers import selection
from tidegraph.graph.order.delaying import peak_bytes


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


@pytest.mark.parametrize(
    ("program", "pieces"),
    [
        (lambda: (field((12, 1), (12, 40)) - days(144))[::3].sum(0), 48),
        (lambda: (field((2, 1), (36, 40)) - days(72)).sum(0), 72),
        (lambda: (field((12, 1), (1, 12)) + field((1, 12), (12, 1))).sum(0), 288),
    ],
    ids=["most are dropped", "few chunks are spread out", "all to all"],
)
def test_pieces_stay_tasks_where_whole_chunks_would_cost_more(program, pieces):
    with dask.config.set({"array.rechunk.method": "tasks"}):
        assert tasks_named(checked(program())[0], "rechunk-split") == pieces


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
