"""Chains in a dataframe's graph are fused, without changing answers or who is blamed."""

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from tests.graph.serial_runner import Run, columns, get
from tests.rewrites.comparing import exchanging
from tidegraph.client.compile.compiler import compile_graph
from tidegraph.graph.recipes.interpreter import is_private

TABLE = pd.DataFrame({"a": np.arange(60) % 11, "b": np.arange(60.0)})


def shuffled(**options):
    return dd.from_pandas(TABLE, 6).shuffle("a", shuffle_method="tasks", **options)


def compiled_from(frame):
    expression = frame.optimize().expr
    return compile_graph(expression, expression.__dask_keys__())


def test_no_partition_is_stored_between_the_stages_of_a_shuffle():
    compiled = compiled_from(shuffled(max_branch=3))
    edges, _, _ = columns(compiled)
    reads = [source for sources in edges for source in sources]
    for sources in edges:
        if len(sources) == 1 and edges[sources[0]]:
            assert reads.count(sources[0]) > 1
    pd.testing.assert_frame_equal(pd.concat(Run(compiled).answer).sort_index(), TABLE)


def test_a_join_takes_its_parts_of_both_shuffles_itself():
    def joined():
        left, right = dd.from_pandas(TABLE, 6), dd.from_pandas(TABLE + 1, 4)
        return left.merge(right, on="a", broadcast=False)

    with exchanging():
        compiled = compiled_from(joined())
        fewer = compiled_from(shuffled().map_partitions(abs).repartition(npartitions=3))
        paired = compiled_from(shuffled().repartition(npartitions=3))
    edges, _, _ = columns(compiled)
    barriers = sorted(exchange.barrier for exchange in compiled.exchanges)
    assert [sorted(edges[task]) for task in compiled.outputs] == [barriers] * 6
    assert len(fewer.exchanges) == len(paired.exchanges) == 1
    with exchanging(False):
        pd.testing.assert_frame_equal(pd.concat(Run(compiled).answer), joined().compute())


def test_a_partition_that_is_also_asked_for_is_kept():
    frame = shuffled()
    joined = frame.merge(dd.from_pandas(TABLE, 4), on="a", shuffle_method="tasks", broadcast=False)
    first, second = dask.compute(frame, joined, scheduler=get)
    pd.testing.assert_frame_equal(first.sort_index(), TABLE)
    assert sorted(second.values.tolist()) == sorted(TABLE.merge(TABLE, on="a").values.tolist())


@pytest.mark.parametrize("twice", [False, True])
def test_only_a_value_that_one_task_alone_sees_is_private(twice):
    frame = shuffled()
    compiled = compiled_from(dd.concat([frame, frame + 1]) if twice else frame)
    edges, _, _ = columns(compiled)
    reads = [source for sources in edges for source in sources]
    expected = [reads.count(t) == 1 and t not in compiled.outputs for t in range(len(edges))]
    assert list(map(is_private, Run(compiled).recipes)) == expected


@pytest.mark.parametrize("ignore_index", [False, True])
def test_a_shuffle_into_more_partitions_gives_dasks_own(ignore_index):
    frame = shuffled(max_branch=3, npartitions=20, ignore_index=ignore_index).optimize()
    expected = dask.get(dict(frame.dask), frame.__dask_keys__())
    for ours, theirs in zip(Run(compiled_from(frame)).answer, expected, strict=True):
        pd.testing.assert_frame_equal(ours, theirs)


@pytest.mark.parametrize("ignore_index", [False, True])
def test_an_empty_partition_has_the_index_that_dask_gives_it(ignore_index):
    table = TABLE.set_axis(pd.date_range("2000", periods=60, name="day"))
    options = {"shuffle_method": "tasks", "max_branch": 3, "ignore_index": ignore_index}
    frame = dd.from_pandas(table, 6).shuffle("a", npartitions=40, **options).optimize()
    expected = dask.get(dict(frame.dask), frame.__dask_keys__())
    for ours, theirs in zip(Run(compiled_from(frame)).answer, expected, strict=True):
        pd.testing.assert_frame_equal(ours, theirs, check_index_type=True)


@pytest.mark.parametrize("alias_first", [False, True])
def test_a_partition_that_is_also_read_through_an_alias_is_computed_once(alias_first):
    def draw(_):
        return pd.DataFrame({"v": np.random.default_rng().random(8)})

    def gap(first, second):
        return pd.Series([first.v.sum() - second.v.sum()])

    frame = dd.from_map(draw, range(3)).repartition(npartitions=2)
    sides = (frame, frame.partitions[:])[:: -1 if alias_first else 1]
    gaps = dd.map_partitions(gap, *sides, meta=(None, float), align_dataframes=False)
    assert gaps.compute(scheduler=get).tolist() == [0, 0]
