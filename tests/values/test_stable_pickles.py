"""A value that is made again encodes as it did, and costs its reader no more than its size."""

import contextlib
import pickle
import subprocess
import sys
import types

import numpy as np
import psutil
import pytest

from tests.bugs.marks import expect
from tidegraph.values import decode, encode, sharing

MAKERS = """
import pickle, sys, numpy as np, pandas as pd, xarray as xr
from scipy import interpolate, spatial
from tidegraph.values import encode
earlier = [np.full(n, float(sys.argv[2])) for n in range(1, 2000)]
del earlier[::2]
points = np.random.default_rng(0).random((200, 2))
values = {
    "lazy": xr.open_dataset(sys.argv[1]).tas.mean("time"),
    "loaded": xr.open_dataset(sys.argv[1], engine="h5netcdf").load(),
    "rows": list(pd.DataFrame({"a": [1, 2]}).itertuples()),
    "tree": spatial.KDTree(points),
    "smooth": interpolate.UnivariateSpline(x := np.arange(30.0), np.sin(x / 3), s=0.1),
    "exact": interpolate.InterpolatedUnivariateSpline(x, x * x),
}
pickle.dump({name: bytes(encode(value)) for name, value in values.items()}, sys.stdout.buffer)
"""


@pytest.fixture(scope="module")
def twice(tmp_path_factory):
    xr = pytest.importorskip("xarray")
    path = tmp_path_factory.mktemp("source") / "a.nc"
    xr.Dataset({"tas": (("time", "lat"), np.ones((3, 4)))}, {"height": 2.0}).to_netcdf(path)
    commands = [[sys.executable, "-c", MAKERS, path, past] for past in "12"]
    return [pickle.loads(subprocess.check_output(command, timeout=240)) for command in commands]


@pytest.mark.slow
@pytest.mark.parametrize("name", ["lazy", "loaded", "rows", "tree", "smooth", "exact"])
def test_no_id_of_its_process_shows_in_a_value(twice, name):
    assert twice[0][name] == twice[1][name]


@pytest.mark.slow
def test_such_values_still_work(twice):
    made = {name: decode(blob) for name, blob in twice[0].items()}
    assert made["lazy"].height.item() == 2
    assert [row.a for row in made["rows"]] == [1, 2]
    points = made["tree"].data
    assert made["tree"].query(points)[1].tolist() == list(range(200))


@pytest.mark.parametrize("before", [0, 0.01, 0.5, 100])
@pytest.mark.parametrize("after", [0, 0.001, 0.1, 200])
def test_a_copy_of_a_spline_is_smoothed_again_like_the_original(before, after):
    interpolate, x = pytest.importorskip("scipy.interpolate"), np.arange(40.0)
    spline = interpolate.UnivariateSpline(x, np.sin(x / 3), s=before)
    both = spline, decode(bytes(encode(spline)))
    for each in both:
        each.set_smoothing_factor(after)
    (status,) = {each._data[-1] for each in both}
    # With 10, SciPy has warned that it returns no approximation, and its own is unwritten memory.
    assert both[0](x).tolist() == both[1](x).tolist() or status == 10


def test_an_empty_array_does_not_show_which_dtypes_are_one_object():
    one, other = np.dtype("M8[us]"), np.dtype("M8[us]")
    pairs = [np.empty(0, one), np.empty(0, one)], [np.empty(0, one), np.empty(0, other)]
    assert encode(pairs[0]) == encode(pairs[1])
    assert decode(encode(pairs[0]))[1].dtype == one


@pytest.mark.parametrize("name", ["numpy", "pandas", "pyarrow"])
def test_a_library_may_be_half_imported(monkeypatch, name):
    with monkeypatch.context() as patch:
        patch.setitem(sys.modules, name, types.ModuleType(name))
        encoded = encode([types.SimpleNamespace(a=1)])
    assert decode(encoded)[0].a == 1


def test_many_columns_are_joined_only_if_they_meet():
    field = np.zeros((50, 200, 200), "f4")
    columns = [field[:, i, i] for i in range(70)]
    assert all(sharing.owner(x).nbytes < 10_000 for x in decode(bytes(encode(columns))))
    *copies, again = decode(bytes(encode([*columns, field[1:, 3, 3]])))
    again[0] = 1
    assert copies[3][1] == 1


def test_sparse_views_take_only_the_pages_that_they_touch():
    encoded = bytes(encode([(field := np.zeros((200, 2 << 20), "u1"))[1:, 0], field[:-1, 0]]))
    before = psutil.Process().memory_info().rss
    views = decode(encoded)
    assert psutil.Process().memory_info().rss - before < field.nbytes / 4
    assert np.shares_memory(*views)


def test_a_quantity_is_refused_by_a_registry_in_which_it_means_something_else():
    pint = pytest.importorskip("pint")
    units = pint.UnitRegistry(on_redefinition="ignore")
    assert decode(encode(units.Quantity(3, "degC"))).m == 3
    units = pint.UnitRegistry(system="cgs")
    with pytest.raises(ValueError, match="application registry"):
        decode(encode(units.Quantity(1, "m")))


def test_a_unit_that_is_only_converted_to_is_the_analysts_too():
    pint = pytest.importorskip("pint")
    units = pint.UnitRegistry(on_redefinition="ignore")
    units.define("year = 365 * day = a = yr")
    with contextlib.suppress(ValueError):
        years = decode(encode(units.Quantity(365, "day"))).to("year").m
        expect(years == 1, f"it is {years} years")
