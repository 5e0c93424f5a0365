"""A release of Dask that the rewrites were not compared with builds its own tasks."""

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from tests.rewrites.comparing import both_ways


def frame(first):
    """Dask remembers expressions by name, so each case has data of its own."""
    table = pd.DataFrame({"k": np.arange(60) % 7, "x": np.arange(60) + first})
    return dd.from_pandas(table, npartitions=6)


def array(first):
    return da.from_array(np.arange(144).reshape(12, 12) + first, chunks=(1, 12))


BUILDS = {
    "rechunk": lambda first: array(first).rechunk((12, 1)),
    "reorder": lambda first: (
        array(first).rechunk((4, 12)).shuffle([[0, 4, 8, 1], [5, 9, 2, 6], [10, 3, 7, 11]], 0)
    ),
    "shuffle": lambda first: frame(first).shuffle("k"),
    "merge": lambda first: frame(first).merge(frame(first + 9), on="k", broadcast=False),
}


@pytest.mark.parametrize("name", BUILDS)
@pytest.mark.parametrize("known", [True, False])
def test_only_a_known_release_gets_exchanges(always_exchange, monkeypatch, name, known):
    if not known:
        monkeypatch.setattr(dask, "__version__", "2099.1.0")
    for ours, theirs in both_ways(lambda: BUILDS[name](int(known)), exchanged=known):
        assert np.array_equal(ours, theirs)
