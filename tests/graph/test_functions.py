"""A graph's own functions are found however Dask wraps them, and Dask's are left out (T147)."""

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import pytest
import xarray as xr

from tidegraph import at_most_once
from tidegraph.graph.compile.compiler import compile_graph
from tidegraph.graph.dask.collections import Arguments


def own(x, scale=1):
    return x


def field(size=8):
    return xr.DataArray(da.ones(size, chunks=2))


FORMS = {
    "delayed": lambda: dask.delayed(own)(1, scale=2)[0],
    "marked": lambda: dask.delayed(at_most_once(own))(1),
    "blocks": lambda: (field().data + 1).map_blocks(own).rechunk(3)[1:].mean(),
    "many blocks": lambda: (field(60_000).data + 1).map_blocks(own).mean(),
    "overlap": lambda: field().data.map_overlap(own, depth=1),
    "ufunc": lambda: xr.apply_ufunc(own, field(), dask="parallelized", vectorize=True).std(),
    "xarray": lambda: field().map_blocks(own),
    "bag": lambda: db.range(8, 2).map(own).sum(),
    "frame": lambda: (dd.from_dict({"a": range(8)}, 2) + 1).map_partitions(own).a.sum(),
}


@pytest.mark.parametrize("form", FORMS)
def test_only_its_own_function_is_named(form):
    assert compile_graph(*Arguments([FORMS[form]()], True).graph()).functions() == {"own"}
