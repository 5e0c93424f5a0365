"""A patch of a library shows when it is compared with one that has none."""

import functools
import sys
from unittest import mock

import numpy as np
import pytest
import xarray as xr

from tidegraph.errors import GraphError
from tidegraph.library_hooks import Hooks
from tidegraph.usercode import library_patches

COMPARED = {"math", "numpy", "xarray", "a_library"}


def describe():
    return library_patches.describe(sys.modules.keys() - COMPARED)


@pytest.fixture(autouse=True)
def library(tmp_path, monkeypatch):
    (tmp_path / "a_library.py").write_text("GAIN = 2\ndef one(): return 1")
    monkeypatch.syspath_prepend(tmp_path)
    yield __import__("a_library")
    del sys.modules["a_library"]


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("math.pi", 3.0),
        ("numpy.sin", np.cos),
        ("numpy.std", functools.partial(np.std, ddof=1)),
        ("numpy.mean", functools.wraps(np.mean)(lambda x: 0)),
        ("numpy.linalg", None),
        ("xarray.DataArray.mean", xr.DataArray.sum),
        ("numpy.little_endian", not np.little_endian),
        ("a_library.GAIN", 5),
    ],
)
def test_a_patch_is_named(name, value):
    assert library_patches.require_same(describe())
    with mock.patch(name, value):
        described = describe()
    with pytest.raises(GraphError, match=name):
        library_patches.require_same(described)


def test_a_hook_of_ours_is_no_patch():
    described = describe()
    (hooks := Hooks({"a_library": {"one": lambda original: original()}})).activate(True)
    sys.meta_path.remove(hooks)
    assert library_patches.require_same(described)
