"""A kept function does not go on with an old copy of a global that is too large to send again."""

import functools
import sys

import numpy as np
import pandas as pd
import pytest
import xarray as xr

from tidegraph import TaskError


class Model:
    def __init__(self):
        self.weights, self.rate, self._offset = np.ones(400_000), 1, None

    @functools.cached_property
    def total(self):
        return self.weights.sum()


CHANGES = {
    "a list": (lambda: list(range(600_000)), "LARGE[-1] = 7"),
    "an array": (lambda: np.zeros(9_000_000), "LARGE[-1] = 7"),
    "an attribute": (Model, "LARGE.rate = 2"),
    "a private one": (Model, "LARGE._offset = 2"),
    "a new column": (lambda: pd.DataFrame({0: np.ones(400_000)}), "LARGE[1] = 2"),
    "a name": (lambda: pd.Series(np.ones(400_000)), "LARGE.name = 'new'"),
    "an index": (lambda: pd.Series(np.ones(400_000)), "LARGE.index += 1"),
    "a note": (lambda: pd.Series(np.ones(400_000)), "LARGE.attrs['unit'] = 'K'"),
    "a unit": (lambda: xr.Dataset({"a": ("x", np.ones(400_000))}), "LARGE.a.attrs['unit'] = 'K'"),
    "a column": (lambda: pd.Series(map(str, range(400_000)), dtype=object), "LARGE[9] = 'new'"),
}


@pytest.mark.parametrize("kind", CHANGES)
def test_it_raises_after_a_change_in_place_but_not_after_a_read(client, monkeypatch, kind):
    (make, change), script = CHANGES[kind], vars(sys.modules["__main__"])
    monkeypatch.setitem(script, "LARGE", make())
    kept = client.submit(eval("lambda: lambda: bool(str(LARGE))", script))
    getattr(script["LARGE"], "total", None)
    assert client.submit(lambda function: function(), kept).result()
    exec(change, script)
    with pytest.raises(TaskError, match="the global LARGE has changed"):
        client.submit(lambda function: function(), kept).result()
