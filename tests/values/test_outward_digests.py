"""Reading an object fills its caches, which is no change. Anything else is one."""

import functools
import pickle

import dask.array as da
import numpy as np
import pandas as pd
import pytest
import scipy.interpolate
import scipy.sparse
import xarray as xr

from tidegraph.values.digests import Digest


class Table:
    @functools.cached_property
    def total(self):
        return 1


def series():
    return pd.Series(1.0, pd.date_range("2000", periods=4000, freq="min"))


def frame():
    return pd.DataFrame({"a": range(9), "b": 1.0, "c": pd.Categorical(list("xyz") * 3), "d": "t"})


def dataset():
    return xr.Dataset({"a": ("t", np.ones(40))}, {"t": pd.date_range("2000", periods=40)})


def matrix():
    return scipy.sparse.csr_array(np.ones((8, 5)))


def interpolator():
    points = np.random.default_rng(0).random((9, 2))
    return scipy.interpolate.LinearNDInterpolator(points, points[:, 0])


def lazy():
    return da.from_array(np.ones((8, 8)), 4) + 1


def differs_after(make, action):
    before = Digest(value := make(), outward=True).value
    action(value)
    assert before is not None
    return Digest(value, outward=True).value != before


READS = [
    (Table, lambda x: x.total),
    (series, lambda x: (x.resample("D").mean(), x["2000-01-02"], x.index.is_unique)),
    (frame, lambda x: (x.a.sum(), x.groupby("c").b.mean(), x.to_numpy(), x.describe(), x.d[0])),
    (lambda: frame().set_index(["c", "a"]), lambda x: (x.loc["x"], x.b.unstack(), repr(x))),
    (dataset, lambda x: (x.attrs, x.a.encoding, x.sel(t="2000-01"), x.a.groupby("t.month").mean())),
    (lambda: dataset().a, lambda x: (repr(x), x.t.dt.day, x.indexes, x.attrs, x.to_series())),
    (lambda: dataset().chunk(t=9), lambda x: (repr(x), x.a.mean().compute(scheduler="sync"))),
    (matrix, lambda x: (x.max(), x @ x.T, x[0, 0], x.has_sorted_indices)),
    (interpolator, lambda x: x(0.5, 0.5)),
    (lazy, lambda x: (x.compute(scheduler="sync"), x[0].sum().compute(scheduler="sync"), x.shape)),
]

CHANGES = [
    (matrix, lambda x: setattr(x, "_scale", [2])),
    (lambda: np.ones(4), lambda x: x.resize(2, 2, refcheck=False)),
    (series, lambda x: setattr(x.index, "freq", None)),
    (series, lambda x: setattr(x, "index", x.index.tz_localize("UTC"))),
    (frame, lambda x: x.__setitem__("c", x.c.cat.as_ordered())),
    (frame, lambda x: setattr(x.flags, "allows_duplicate_labels", False)),
    (lambda: xr.Variable("x", np.ones(4)), lambda x: setattr(x, "dims", "y")),
    (dataset, lambda x: x.a.attrs.update(units="K")),
    (lambda: dataset().chunk(), lambda x: setattr(x.a, "data", x.a.data * 2)),
    (lazy, lambda x: x.__setitem__(0, 5)),
]


@pytest.mark.parametrize(("make", "read"), READS)
def test_a_read_is_no_change(make, read):
    assert not differs_after(make, lambda x: (read(x), pickle.dumps(x)))


@pytest.mark.parametrize(("make", "change"), CHANGES)
def test_a_change_to_a_private_attribute_is_seen(make, change):
    assert differs_after(make, change)
