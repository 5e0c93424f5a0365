"""Recipes that are written a column at a time are those that would be written singly."""

import operator
from collections import namedtuple

import dask
import dask.array as da
import numpy as np
import pytest
from dask._task_spec import DataNode, Dict, List, Task, TaskRef
from dask.layers import ArrayOverlapLayer

from tests.graph.serial_runner import Run, get
from tidegraph.client.compile import chain_writer, recipe_writer
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.integrations.dask.layers import overlaps
from tidegraph.integrations.dask.translate import Translator

COUNT = 700  # more than the first chunk of recipes, which fills the pool
Pair = namedtuple("Pair", "a b")
INNER, MATRIX = [1], np.eye(3)
OUTER = [INNER]
ODD = [1, True, 1.0, None, np.int64(1), np.nan, "a", b"a", (), [], {}, Pair(1, 2), "a" * 300]

ARGUMENTS = {
    "numbers": lambda i: (i, (i, 0), 2**70 + i),
    "slices": lambda i: ((slice(i, None), 3, None), slice(0, i, 2)),
    "numpy's numbers in slices": lambda i: ((slice(np.int64(i % 2)), np.int64(1)),),
    "any length": lambda i: (tuple(range(i % 40)), *range(i % 3)),
    "equal but unlike": lambda i: (ODD[i % len(ODD)], (ODD[i % 7],)),
    "inputs in any order": lambda i: (TaskRef(("in", i % 3)), List(TaskRef(("in", i % 2)), i)),
    "nested": lambda i: (Task(None, abs, TaskRef(("in", 0))), Dict({"a": i}), DataNode(None, i)),
    "inlined": lambda i: (TaskRef("inner"), TaskRef(("in", i % 3))),
    "placed": lambda i: (MATRIX,),
    "entangled": lambda i: (INNER, OUTER) if i % 50 else (INNER, 0),
    "twice": lambda i: (INNER, INNER),
    "entangled with an input": lambda i: (TaskRef(("own", i)), OUTER),
    "entangled with an inlined one": lambda i: (TaskRef("inner"), OUTER),
}


def given(*arguments, **named):
    return arguments, named


def written(graph, keys):
    return [chunk.data for chunk in compile_graph(graph, keys).recipes()]


def one_at_a_time(monkeypatch):
    for module in (recipe_writer, chain_writer):
        monkeypatch.setattr(module, "FEWEST_ALIKE", 10**9)


@pytest.mark.parametrize("name", ARGUMENTS)
def test_tasks_have_the_same_recipes(monkeypatch, name):
    keys = [("out", i) for i in range(COUNT)]
    graph = {key: Task(key, given, *ARGUMENTS[name](key[1]), last=key[1]) for key in keys}
    graph |= {("in", i): Task(("in", i), abs, i) for i in range(3)}
    graph |= {key: DataNode(key, INNER) for key in ["inner", *(("own", i) for i in range(COUNT))]}
    together = written(graph, keys)
    one_at_a_time(monkeypatch)
    assert written(graph, keys) == together


def test_each_task_may_change_its_own_copy():
    keys, shared = [("out", i) for i in range(COUNT)], [-1]
    graph = {key: Task(key, operator.iadd, shared, key[1:]) for key in keys}
    assert list(get(graph, keys)) == [[-1, i] for i in range(COUNT)]


def numbered(block_id=None):
    return np.full((2, 2), float(block_id[0] % 7 + block_id[1]))


def test_few_of_a_large_arrays_tasks_are_translated_singly(monkeypatch):
    x = da.map_blocks(numbered, chunks=((2,) * 600, (2, 2)), meta=np.empty((0, 0)))
    total = x.map_overlap(np.cumsum, depth={0: 1}, boundary="none", axis=0).rechunk((1, 2)).sum(0)
    singly, translate = [], Translator.task
    monkeypatch.setattr(Translator, "task", lambda *call: singly.append(1) or translate(*call))
    graph = Arguments([total], True).graph()
    run = Run(compile_graph(*graph))
    assert len(singly) < len(run.recipes) / 5
    assert run.answer[0].tobytes() == total.compute(scheduler="sync").tobytes()
    one_at_a_time(monkeypatch)
    assert b"".join(written(*graph)) == b"".join(run.recipes)


@pytest.mark.parametrize("depths", [{0: 1}, {0: 2, 1: 1}, {0: (0, 1), 1: (2, 0), 2: 1}, {1: 0}])
@pytest.mark.parametrize("wrap", [np.asarray, np.asfortranarray, np.ma.masked_invalid])
@pytest.mark.parametrize("spare", [0, 5, 26])
def test_an_overlaps_chunks_are_dasks(depths, wrap, spare, monkeypatch):
    monkeypatch.setattr(overlaps, "_SPARE", spare)
    monkeypatch.setattr(overlaps, "_plan", overlaps._plan.__wrapped__)
    values = np.random.default_rng(0).random((36, 5, 7))
    values = wrap(np.where(values < 0.2, np.inf, values))
    x = da.from_array(values, ((3,) * 12, (3, 2), (4, 1, 2)), asarray=False).map_blocks(wrap)
    layer = ArrayOverlapLayer(x.name, depths, x.chunks, x.numblocks, "token")
    keys = [("overlap-token", *index) for index in np.ndindex(x.numblocks)]
    both = (dask.get({**x.dask, **tasks}, keys) for tasks in (overlaps.overlap_tasks(layer), layer))
    for ours, theirs in zip(*both, strict=True):
        assert (type(ours), ours.dtype, ours.strides) == (
            type(theirs),
            theirs.dtype,
            theirs.strides,
        )
        assert ours.tolist() == theirs.tolist()


def test_an_aggregation_is_sent_once_for_all_its_cohorts():
    flox = pytest.importorskip("flox")
    data, labels = da.arange(400.0, chunks=2), np.arange(400) // 4
    means, _ = flox.groupby_reduce(data, labels, func="nanmean", method="cohorts")
    graph = Arguments([means], True).graph()
    chunks = list(compile_graph(*graph).recipes())
    sent = [
        x for chunk in chunks for x in (chunk.preamble, chunk.data, *dict(chunk.blobs).values())
    ]
    assert 0 < b"".join(filter(None, sent)).count(b"preserves_dtype") < 3
    assert Run(compile_graph(*graph)).answer[0].tolist() == (np.arange(100) * 4 + 1.5).tolist()


@pytest.mark.parametrize("func", ["nanmean", "argmax", "count"])
def test_each_cohort_keeps_its_own_groups(func):
    flox = pytest.importorskip("flox")
    data = da.random.default_rng(0).random((2, 6, 60), chunks=(1, 3, 4))
    labels = np.broadcast_to(np.arange(60) // 3 % 12, (60,) if func == "argmax" else (6, 60))
    results = [
        flox.groupby_reduce(x, labels, func=func, method="cohorts")[0] for x in (data, -data)
    ]
    found = Run(compile_graph(*Arguments(results, True).graph())).answer
    assert all(map(np.array_equal, found, dask.compute(*results, scheduler="sync")))


def test_an_xarray_result_of_one_chunk_is_not_sent_with_its_whole_graph():
    xr = pytest.importorskip("xarray")
    mean = xr.DataArray(da.arange(400.0, chunks=2), name="a").mean()
    run = Run(compile_graph(*Arguments([mean], True).graph()))
    assert run.answer[0].identical(mean.compute(scheduler="sync"))
    sent = *run.recipes, *run.blobs.values(), *run.interpreter._preamble
    assert b"HighLevelGraph" not in b"".join(sent)
