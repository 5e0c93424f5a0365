"""``at_most_once`` outlasts whatever makes Dask drop annotations."""

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import pandas as pd
import pytest

from tests.graph.serial_runner import Run
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.graph import once
from tidegraph.integrations.dask.collections import Arguments
from tidegraph.integrations.in_client import kept_marks

pytestmark = pytest.mark.filterwarnings("ignore:Dask annotations")

TABLE = pd.DataFrame({"k": [1, 2], "n": [3, 4]})


@pytest.fixture(autouse=True)
def no_marks_for_other_tests(monkeypatch):
    monkeypatch.setattr(once, "_marked", type(once._marked)())


def same(value, *_):
    return value


def array():
    return da.ones(2, chunks=1).map_blocks(same, dtype=float)


def bag():
    return db.from_sequence([{"n": 1}, {"n": 2}], npartitions=2).map(same)


def frame():
    return dd.from_pandas(TABLE, 2)


WAYS = {
    "to_delayed": (array, lambda x: list((x + 1).to_delayed())),
    "optimize": (array, lambda x: dask.optimize({"nested": [x + 1]})),
    "from_dask_array": (array, dd.from_dask_array),
    "to_dask_dataframe": (array, lambda x: x.to_dask_dataframe()),
    "a bag's to_delayed": (bag, lambda x: x.to_delayed()),
    "to_dataframe": (bag, lambda x: x.to_dataframe({"n": int})),
    "map_partitions": (lambda: frame().map_partitions(same, meta=TABLE), same),
    "apply": (lambda: frame().apply(same, axis=1, meta=TABLE), same),
    "map": (lambda: frame().n.map(same, meta=("n", int)), same),
    "by keyword": (lambda: frame().n.map(arg=same, meta=("n", int)), same),
    "a class": (lambda: frame().n.map(int, meta=("n", int)), same),
    "reduction": (lambda: frame().n.reduction(sum, meta=int), same),
    "from_map": (lambda: dd.from_map(same, [TABLE, TABLE], meta=TABLE), same),
    "groupby": (lambda: frame().groupby("k").n.transform(same, meta=("n", int)), same),
}


@pytest.mark.parametrize("way", WAYS)
def test_the_mark_is_kept(client, way):
    build, then = WAYS[way]
    with dask.annotate(at_most_once=True):
        built = build()
    marked, plain = (compile_graph(*Arguments([then(x)], True).graph()) for x in (built, build()))
    assert len(marked.at_most_once) >= 2
    assert not plain.at_most_once
    assert repr(Run(marked).answer) == repr(Run(plain).answer)


@pytest.mark.parametrize("marked", [False, True])
def test_a_dataframes_function_is_given_its_arguments_as_they_are(client, marked):
    table, cycle = {1: 10.0}, []
    cycle.append(cycle)

    def check(part, given, how, other):
        return part * 0 + (given is table and how is len and other is max)

    with dask.annotate(at_most_once=marked):
        mapped = frame().k.map(table, meta=("k", float))
        checked = frame().k.map_partitions(check, table, len, other=max, meta=("k", int))
    table[2] = 20.0
    assert dask.compute(mapped.sum(), checked.sum(), scheduler="sync") == (30.0, 2)
    assert kept_marks.applying(same, cycle) is cycle
