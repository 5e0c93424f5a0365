"""An ``at_most_once`` annotation stays with its tasks, however Dask rebuilds their graph."""

import pickle

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from dask import delayed
from dask.graph_manipulation import bind, checkpoint, clone, wait_on
from dask.highlevelgraph import HighLevelGraph, MaterializedLayer

from tests.client.test_kept_marks import no_marks_for_other_tests  # noqa: F401
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.writes.referents import held_by

pytestmark = pytest.mark.filterwarnings("ignore:Computing mixed", "ignore:Dask annotations")


def post(value, *_):
    return value


def compiled_with_posts(collection):
    compiled = compile_graph(*Arguments([collection], True).graph())
    tasks = [compiled._scan.tasks[node] for node in compiled._nodes]
    holds = [any(x is post for x in held_by([task], (HighLevelGraph,))) for task in tasks]
    return compiled, set(np.flatnonzero(holds))


def array():
    return da.ones(4, chunks=2).map_blocks(post, meta=np.empty(0))


def frame():
    return dd.from_pandas(pd.DataFrame({"n": [1, 2]}), npartitions=2)


KINDS = {
    "array": array,
    "overlap": lambda: da.ones(4, chunks=2).map_overlap(post, depth=1, meta=np.empty(0)),
    "bag": lambda: db.from_sequence([1, 2], 1).map(post),
    "item": lambda: db.from_sequence([1, 2], 1).sum().apply(post),
    "delayed": lambda: delayed(post)(1),
    "xarray": lambda: xr.Dataset({"x": ("t", array())}),
}
ROUTES = {
    "plain": lambda x: x,
    "argument": lambda x: delayed(id)(x),
    "keyword": lambda x: delayed(dict)(x=x),
    "list": lambda x: delayed(id)([x, delayed(abs)(1)]),
    "dict": lambda x: delayed(id)({"x": (x,)}),
    "twice": lambda x: delayed(id)([delayed(id)([x])]),
    "wrapped": delayed,
    "clone": clone,
    "bind": lambda x: bind(x, delayed(abs)(1)),
    "wait_on": wait_on,
    "checkpoint": checkpoint,
    "optimize": lambda x: dask.optimize(x)[0],
    "pickle": lambda x: pickle.loads(pickle.dumps(delayed(id)(x))),
    "mixed": lambda x: [x, frame()],
    "frame": lambda x: dd.from_delayed([delayed(pd.DataFrame)(x)], meta={"n": int}),
}


@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize("kind", KINDS)
def test_a_mark_travels_with_its_task(kind, route):
    with dask.annotate(at_most_once=True):
        marked = KINDS[kind]()
    compiled, posts = compiled_with_posts(ROUTES[route](marked))
    assert posts and posts <= compiled.at_most_once
    assert not compiled_with_posts(ROUTES[route](KINDS[kind]()))[0].at_most_once


def test_a_mark_that_is_put_on_a_new_kind_of_layer_outlasts_a_plain_dict():
    class Own(MaterializedLayer):
        def __getitem__(self, key):
            return post, 1

    layer = Own({"a": None, "b": None})
    layer.annotations = {"at_most_once": "a".__eq__}
    compiled = compile_graph(dict(layer), ["a", "b"])
    assert list(map(compiled.key, compiled.at_most_once)) == ["a"]


def test_plain_tasks_in_a_list_take_nothing_from_annotated_ones():
    annotations = {"retries": 2, "timeout": 5, "priority": 1, "resources": {"GPU": 1}, "cores": 2}
    with dask.annotate(at_most_once=True, **annotations):
        posted = [delayed(post)(n) for n in range(2)]
    compiled, posts = compiled_with_posts(delayed(sum)([delayed(abs)(x) for x in posted]))
    assert len(posts) == 2 and compiled.at_most_once == posts
    assert dict(compiled.task_retries) == dict.fromkeys(posts, 2)
    assert dict(compiled.task_timeouts) == dict.fromkeys(posts, 5)


def dated():
    return dd.from_pandas(pd.Series([1.0, 2, 3, 4], pd.date_range("2020", periods=4), name="n"), 2)


APPLIERS = {
    "combine": lambda x: x.combine(x, post),
    "rename": lambda x: x.rename(post),
    "rolling": lambda x: x.rolling(1).agg(lambda part: post(part).sum()),
    "resample": lambda x: x.resample("1D").agg(lambda part: post(part).sum()),
    "aggregation": lambda x: x.groupby(x).agg(
        dd.Aggregation("own", lambda part: post(part).sum(), lambda part: part.sum())
    ),
    "sort": lambda x: x.to_frame().sort_values("n", sort_function=lambda part, **_: post(part)),
}


@pytest.mark.parametrize("applier", APPLIERS)
def test_a_function_that_a_dataframe_applies_is_marked(applier):
    with dask.annotate(at_most_once=True):
        marked = APPLIERS[applier](dated())
    with dask.config.set(scheduler="sync"):  # for the divisions
        compiled, posts = compiled_with_posts(marked)
    assert posts and posts <= compiled.at_most_once
