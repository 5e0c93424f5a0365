"""Chains in a dataframe's graph are fused, without changing answers or who is blamed."""

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from tests.graph.serial_runner import Run, columns, get
from tidegraph.graph.compiler import compile_graph
from tidegraph.graph.cookbook import is_private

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
