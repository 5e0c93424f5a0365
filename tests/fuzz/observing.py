"""Reduce a result to lists and atoms that are equal only if the results are, bit for bit."""

import struct
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

_EXTENDED_BYTES = 10  # of x86's long double; the rest is padding


def observe(value: Any) -> Any:
    return [type(value).__name__, _contents(value)]


def _contents(value: Any) -> Any:
    match value:
        case np.ma.core.MaskedConstant():  # which raises if it is asked for its fill value
            return value is np.ma.masked
        case np.ma.MaskedArray():
            return _each(np.ma.getmaskarray(value), np.asarray(value.filled()), value.fill_value)
        case np.ndarray() | np.generic():
            return [str(value.dtype), value.shape, _elements(np.asarray(value))]
        case float() | complex():
            return struct.pack("dd", value.real, value.imag).hex()
        case list() | tuple() | set() | frozenset():  # a set's order counts
            return _each(*value)
        case dict():
            return _each(*value.items())
        case pd.DataFrame():
            columns = [column.array for _, column in value.items()]
            return _each(value.columns, value.index, value.attrs, *columns)
        case pd.Series():
            return _each(value.name, value.index, value.attrs, value.array)
        case pd.MultiIndex():
            return _each(*map(value.get_level_values, range(value.nlevels)))
        case pd.Index():
            return _each(value.name, getattr(value, "freqstr", None), value.array)
        case pd.Categorical():
            return _each(value.categories, value.ordered, value.codes)
        case pd.arrays.NumpyExtensionArray():
            return observe(np.asarray(value))
        case pd.api.extensions.ExtensionArray():
            return [repr(value.dtype), _each(*value)]
        case xr.Dataset():
            return _each(dict(value.variables), list(value.coords), value.attrs)
        case xr.DataArray():
            return _each(value.name, value.variable, dict(value.coords.variables))
        case xr.Variable():
            return _each(value.dims, value.attrs, value.encoding, value.data)
    return repr(value)


def _each(*values: Any) -> list[Any]:
    return list(map(observe, values))


def _elements(array: Any) -> Any:
    if array.dtype.names:
        return _each(*(array[name] for name in array.dtype.names))
    if array.dtype.kind in "OT":
        return _each(*array.flat)
    if array.dtype.char == "G":
        return _each(array.real, array.imag)
    if array.dtype.char == "g":
        return array.flatten().view("u1").reshape(-1, array.itemsize)[:, :_EXTENDED_BYTES].tobytes()
    return array.tobytes()


def first_difference(expected: Any, actual: Any, place: str = "result") -> str | None:
    """Where two observations part, in a line. Whole ones can run to megabytes."""
    if expected == actual:
        return None
    if type(expected) is type(actual) and type(actual) in (list, bytes):
        for index, (one, other) in enumerate(zip(expected, actual, strict=False)):
            if one != other:
                label = f".{expected[0]}" if index and type(expected[0]) is str else f"[{index}]"
                return first_difference(one, other, place + label)
        return f"{place}: length {len(expected)} serially, but {len(actual)}"
    return f"{place}: {expected!r:.200} serially, but {actual!r:.200}"
