"""Lazy work on persisted data is named after that data (V93)."""

import dask
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph

from tidegraph.client.compile.compiler import compile_graph
from tidegraph.integrations.dask.persisted import Persisted
from tidegraph.integrations.dask.renaming import after_its_data


def saved(night):
    loaded = Delayed("load", HighLevelGraph.from_collections("load", {"load": Persisted(night, 0)}))
    with dask.annotate(at_most_once=True):
        return dask.delayed(print, pure=True)(loaded)


def together(*values):
    both = dask.delayed(list)([after_its_data(value) for value in values])
    return compile_graph(both.dask, both.key)


def test_one_recipe_on_two_nights_data_is_run_for_each_with_its_annotations():
    graph = together(saved(1)[0], saved(2)[0])
    assert sorted(x.source for x in graph.imports) == [1, 2]
    assert len(graph.at_most_once) == 2


def test_values_still_share_a_write_on_the_same_data():
    assert len(together(saved(1)[0], saved(1)[1]).at_most_once) == 1
