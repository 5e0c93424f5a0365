"""Dask's collections, their annotations, and the graphs that must be refused."""

import functools
import operator
from itertools import chain

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from dask._expr import FinalizeCompute
from dask.base import collections_to_expr

from tests.graph.serial_runner import Run, columns, get
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.errors import GraphError
from tidegraph.graph.once import at_most_once
from tidegraph.integrations.dask.persisted import Persisted
from tidegraph.protocol.names import AT_MOST_ONCE


def compiled_from(*collections):
    expression = FinalizeCompute(collections_to_expr(list(collections))).optimize()
    return compile_graph(expression, expression.__dask_keys__())


def matrix():
    return da.random.default_rng(1).random((24, 24), chunks=6)


def frame():
    return dd.from_pandas(pd.DataFrame({"a": np.arange(40) % 7, "b": np.arange(40.0)}), 4)


@pytest.mark.parametrize(
    "build",
    [
        lambda x: (x + x.T).sum(axis=0),
        lambda x: (x - x.mean(axis=0)) ** 2 * x,
        lambda x: x @ x,
        lambda x: x.rechunk((24, 2), method="tasks")[::-2, [3, 1]],
        lambda x: x.map_overlap(np.cumsum, depth=1, boundary="reflect", axis=0),
        lambda x: x.map_blocks(
            lambda b, block_info: b + block_info[0]["chunk-location"][0], meta=x
        ),
        lambda x: da.linalg.svd(x.rechunk((6, 24)))[1],
        lambda x: da.where(x > 0.5, da.ones_like(x), da.from_array(np.eye(24), chunks=6)),
    ],
)
def test_arrays(build):
    array = build(matrix())
    np.testing.assert_allclose(array.compute(scheduler=get), array.compute(scheduler="sync"))


def test_dataframes_bags_and_delayed():
    with dask.config.set({"dataframe.shuffle.method": "tasks"}):
        joined = frame().merge(frame(), on="a").groupby("a").b_x.sum()
        for table in (joined, frame().shuffle("a")):
            assert table.compute(scheduler=get).equals(table.compute(scheduler="sync"))
    bag = db.range(30, 4).map(lambda n: n * n).filter(bool).groupby(bool, shuffle="tasks")
    assert bag.compute(scheduler=get) == bag.compute(scheduler="sync")
    value = dask.delayed(dict)(a=[dask.delayed(abs)(-1)], b={2: dask.delayed(3)})
    assert value.compute(scheduler=get) == {"a": [1], "b": {2: 3}}


def test_zarr_to_zarr(tmp_path):
    data = xr.Dataset({"t": (("time", "x"), matrix())}, {"month": ("time", np.arange(24) % 3)})
    with dask.config.set(scheduler=get):
        data.to_zarr(tmp_path / "in", consolidated=False)
        opened = xr.open_zarr(tmp_path / "in", consolidated=False)
        assert not compiled_from(opened.t.data + 1).edges  # loads do not wait for the handle
        anomaly = opened.t - opened.t.mean("time")
        anomaly.to_zarr(tmp_path / "out", consolidated=False)
    written = xr.open_zarr(tmp_path / "out", consolidated=False).t.values
    np.testing.assert_allclose(written, (data.t - data.t.mean("time")).values)


def test_chunks_are_joined_on_the_client():
    assert len(compiled_from(matrix() + 1).outputs) == 16
    assert len(compiled_from(frame() + 1).outputs) == 4
    assert len(compiled_from(db.range(9, 3)).outputs) == 3


def test_persisted_chunks_survive_fusion():
    x, owner = matrix(), object()
    keys = x.__dask_keys__()
    first = compile_graph(x.__dask_graph__(), keys, finalize_locally=False)
    handles = first.answer.assemble([Persisted(7, task, owner) for task in first.outputs])
    graph = dict(zip(chain(*keys), chain(*handles), strict=True))
    rebuild, arguments = x.__dask_postpersist__()
    kept, stored = rebuild(graph, *arguments), {7: Run(first)}

    for build in (lambda a: a, lambda a: (a[:6] + 1).sum(), lambda a: a[:2, :2].T):
        second = compiled_from(build(kept))
        assert second.owners == [owner]
        np.testing.assert_allclose(Run(second, stored).answer[0][0], build(x).compute())
    assert len(compiled_from(kept[:6]).imports[0].tasks) == 4


def flagged(compiled):
    return [task for task, flag in enumerate(columns(compiled)[2]) if flag & AT_MOST_ONCE]


def test_annotations_survive_fusion():
    x = matrix()
    with dask.annotate(retries=3):
        x = x + 1
    with dask.annotate(at_most_once=True):
        x = x * 2
    compiled = compiled_from((x - 1).sum())
    assert [count for _, count in compiled.task_retries] == [3] * 16
    assert len(flagged(compiled)) == 16
    with dask.annotate(retries=2):
        value = dask.delayed(abs)(-1)
    assert compiled_from(value).task_retries == [(0, 2)]


def test_at_most_once_is_found_wherever_the_task_holds_it():
    write = at_most_once(operator.neg)
    assert len(flagged(compiled_from((matrix().map_blocks(write) + 1).sum()))) == 16
    assert len(flagged(compiled_from(db.range(9, 3).map(write).map(abs).sum()))) == 3
    graph = {
        "plain": (abs, 1),
        "direct": (write, "plain"),
        "partial": (functools.partial(write, 1),),
        "closure": (lambda: write(1),),
        "reader": (abs, "direct"),
    }
    compiled = compile_graph(graph, list(graph))
    assert {compiled.key(task) for task in flagged(compiled)} == {"direct", "partial", "closure"}
    assert Run(compiled).answer == (1, -1, -1, -1, 1)


@pytest.mark.parametrize(
    ("action", "advice"),
    [
        (lambda _: frame().shuffle("a", shuffle_method="disk").compute(), "rows would be lost"),
        (lambda _: db.range(9, 3).groupby(bool, shuffle="disk").compute(), "rows would be lost"),
    ],
)
def test_graphs_for_one_process_are_refused(action, advice, tmp_path):
    with dask.config.set(scheduler=get), pytest.raises(GraphError, match=advice):
        action(tmp_path)


def test_peer_to_peer_graphs_are_refused():
    pytest.importorskip("distributed")
    with pytest.raises(GraphError, match="peer-to-peer"):
        matrix().rechunk((24, 1), method="p2p").compute(scheduler=get)


def test_reading_under_a_lock_is_allowed(tmp_path):
    xr.DataArray(np.arange(12.0), name="a").to_netcdf(tmp_path / "a.nc")
    with xr.open_dataset(tmp_path / "a.nc", chunks=3) as opened:
        assert opened.a.sum().compute(scheduler=get) == 66
