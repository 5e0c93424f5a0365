"""An executor's shortcuts give the bytes, layout and warnings that the libraries would."""

import functools
import itertools
import warnings

import dask.array as da
import numpy as np
import pandas as pd
import pytest
from dask.array import reductions

from tidegraph import Client, LocalCluster
from tidegraph.runtime.executor import shortcuts

numbagg = pytest.importorskip("numbagg")
xr = pytest.importorskip("xarray")

ODD = {
    "plain": [],
    "zeros": [0.0, -0.0],
    "gaps": [np.nan, -0.0],
    "infinite": [np.inf, -np.inf],
    "huge": [3e38, 1e-44],
    "everything": [np.nan, np.inf, -np.inf, 0.0, -0.0],
}


def arrays(shape, dtypes=("f4", "f8", ">f8", "i4")):
    """Of uneven magnitudes, so that any other order of adding shows, in each kind of layout."""
    draw = np.random.default_rng(shape)
    for dtype, odd, share in itertools.product(dtypes, ODD.values(), (0.0002, 0.8)):
        data = draw.normal(size=shape) * 10.0 ** draw.integers(-3, 5, shape)
        if odd and np.dtype(dtype).kind == "f":
            data = np.where(draw.random(shape) < share, draw.choice(odd, shape), data)
        data = data.astype(dtype)
        yield data
        yield np.asfortranarray(data)
        yield np.moveaxis(np.moveaxis(data, 0, -1).copy(), -1, 0)
        yield np.repeat(data, 2, 0)[::-2]


def described(result):
    if isinstance(result, dict):
        return [(name, described(part)) for name, part in result.items()]
    steps = [step for step, n in zip(result.strides, result.shape, strict=True) if n > 1]
    return type(result), result.dtype, result.shape, steps, result.flags.writeable, result.tobytes()


def outcome(function, *args, **named):
    with warnings.catch_warnings(record=True, action="always") as caught:
        result = function(*args, **named)
    return described(result), [str(warning.message) for warning in caught]


@pytest.fixture
def taken(monkeypatch):
    """Grows whenever a shortcut gives the result."""
    results, or_else = [], shortcuts._or_else

    def counting(shortcut, *args, **named):
        def counted(*args, **named):
            result = shortcut(*args, **named)
            results.append(None)
            return result

        return or_else(counted, *args, **named)

    monkeypatch.setattr(shortcuts, "_or_else", counting)
    monkeypatch.setattr(numbagg.decorators.NumbaBase, "target", "cpu")  # threads would be slow
    return results


def with_shortcut(kernel):
    """A twin of one of numbagg's functions, hooked as in an executor."""

    def gufunc(_, *args, **named):
        return shortcuts._kernel(type(kernel).gufunc, kernel, *args, **named)

    twin = object.__new__(type("Twin", (type(kernel),), {"gufunc": gufunc}))
    vars(twin).update(vars(kernel))
    return twin


@pytest.mark.parametrize("original", [reductions.mean_chunk, reductions.moment_chunk])
def test_a_chunks_part_of_a_mean_or_variance(original, taken):
    ours = functools.partial(shortcuts._or_else, shortcuts._without_gaps, original)
    skipping = {"sum": np.nansum, "numel": reductions.nannumel, "keepdims": True}
    axes = [(0,), (2,), (1, 2), (0, 1, 2)]
    for chunk, axis, dtype in itertools.product(arrays((9, 4, 150)), axes, ["f4", "f8"]):
        named = {"axis": axis, "dtype": np.dtype(dtype), **skipping}
        assert outcome(ours, chunk, **named) == outcome(original, chunk, **named)
    assert len(taken) > 100
    masked = np.ma.masked_less(next(arrays((9, 4, 150))), 0)
    assert outcome(ours, masked, **named) == outcome(original, masked, **named)


@pytest.mark.parametrize("count", [1, 2, 4, 16])
def test_combining_partial_means(count, taken):
    original = reductions.mean_combine
    ours = functools.partial(shortcuts._or_else, shortcuts._combined_means, original)
    for data, axis in itertools.product(arrays((count, 30, 140)), [(0,), (1,)]):
        sums = [row[None].sum(0, keepdims=True) for row in data]
        pairs = [{"n": np.ones_like(total), "total": total} for total in sums]
        before, named = list(map(described, pairs)), {"axis": axis, "keepdims": True}
        assert outcome(ours, pairs, **named) == outcome(original, pairs, **named)
        assert list(map(described, pairs)) == before
    assert bool(taken) == (count > 1)


@pytest.mark.slow
@pytest.mark.parametrize("name", ["group_nansum", "group_nancount"])
def test_sums_and_counts_by_group(name, taken):
    original = getattr(numbagg.grouped, name)
    ours, named = with_shortcut(original), {"axis": 0, "num_labels": 9}
    groupings = [[0] * 9, [2, 2, 0, -1, 2, 0, 0, 2, 5], [-1] * 9, range(9)]
    for data, labels in itertools.product(arrays((9, 30, 140), ["f4", "f8"]), groupings):
        assert outcome(ours, data, labels, **named) == outcome(original, data, labels, **named)
    assert outcome(ours, data, [0] * 9, axis=0) == outcome(original, data, [0] * 9, axis=0)
    assert len(taken) > 100


@pytest.mark.slow
def test_quantiles(taken):
    original, cases = numbagg.nanquantile, 0
    ours = with_shortcut(original)
    for shape in [(1,), (2, 3), (7, 3, 2), (300, 2, 1, 3)]:
        wanted = [0.5, 1, [0, 0.1, 1 / 3, 0.99, 1], np.float32([0.7, 0.2])]
        for data, quantiles, axis in itertools.product(arrays(shape), wanted, [0, -1, None]):
            assert outcome(ours, data, quantiles, axis) == outcome(original, data, quantiles, axis)
            cases += 1
    assert len(taken) == cases
    for data, quantile in [([0.0, -0.0], -0.0), ([], 0.5), ([-1.7e308, 1.7e308], 0.5)]:
        data = np.array(data)
        assert outcome(ours, data, quantile) == outcome(original, data, quantile)
    assert len(taken) == cases


def test_other_releases_and_settings_are_left_alone(monkeypatch):
    def kernel():
        return shortcuts._kernel(lambda _: "compiled", numbagg.nanquantile)

    assert kernel() != "compiled"
    with monkeypatch.context() as patch:
        patch.setattr(numbagg.decorators, "_FASTMATH", {"reassoc"})
        assert kernel() == "compiled"
    monkeypatch.setattr(numbagg, "__version__", "0.11.0")
    assert kernel() == "compiled"


@pytest.mark.slow
def test_a_cluster_takes_them_and_gives_the_serial_bytes():
    def watch():
        require, shortcuts.seen = shortcuts._require, set()

        def noting(usual):
            require(usual)
            shortcuts.seen.add(__import__("sys")._getframe(1).f_code.co_name)

        shortcuts._require = noting

    data = next(arrays((90, 30, 140)))
    data[:10, :5] = np.nan
    days = {"time": pd.date_range("2001-01-01", periods=90)}
    field = xr.DataArray(da.from_array(data, (7, -1, -1)), days, ("time", "y", "x"))
    wanted = [field.mean("time"), field.std("time"), field.groupby("time.month").mean()]
    expected = [x.compute(scheduler="sync").values.tobytes() for x in wanted]
    with LocalCluster(1) as cluster, Client(cluster) as client:
        client.submit(watch).result()
        assert [x.compute().values.tobytes() for x in wanted] == expected
        seen = client.submit(lambda: shortcuts.seen).result()
    assert seen >= {"_without_gaps", "_added", "_by_group"}
