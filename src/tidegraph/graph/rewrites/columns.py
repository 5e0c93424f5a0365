"""Take a dataframe's column apart into flat buffers, and put one together from such buffers.

A column is one or more *sections*. Most have the same number of bytes for each row. The text of a
column of strings follows their lengths. Integers travel in the narrowest type that holds those of
their partition, and follow that type's letter.
"""

from collections.abc import Callable
from itertools import pairwise
from typing import Any, Final

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from tidegraph.graph.rewrites.buffers import Bytes, Offsets, as_bytes, bounds_of
from tidegraph.values import scratch

Section = tuple[Bytes, Offsets]  # and how many of the bytes belong to each piece
Reader = Callable[[Offsets], Bytes]  # the next section, given its size in each piece

_MASKED: Final = pd.arrays.IntegerArray, pd.arrays.FloatingArray, pd.arrays.BooleanArray
_WIDTHS: Final = np.array(  # by an integer type's letter
    [np.dtype(c).itemsize if c in np.typecodes["AllInteger"] else 0 for c in map(chr, range(128))]
)
_LONGEST_TEXT: Final = 2**31 - 1  # bytes of a column, which Arrow's short offsets can address


def describe(dtype: Any) -> Any:
    """What ``assemble`` needs to know. The name of one of numpy's is shorter than its pickle."""
    return dtype.str.lstrip("|") if isinstance(dtype, np.dtype) else dtype


def is_arrow_number(dtype: Any) -> bool:
    """Arrow adds such a column up chunk by chunk, so its chunks are part of the answer."""
    return type(dtype) is pd.ArrowDtype and not _is_text(dtype.pyarrow_dtype)


def has_chunks(column: Any) -> bool:
    return is_arrow_number(column.dtype) and column.array.__arrow_array__().num_chunks > 1


def sections(column: Any, rows: Offsets, counts: Offsets) -> list[Section] | None:
    """These rows of a series or an index, in pieces this long. None if it can only be pickled."""
    dtype, values = column.dtype, column.array
    if isinstance(dtype, np.dtype):
        if dtype.kind not in "biufcmM" or dtype.metadata:
            return None
        flat = [column.to_numpy()]
    elif type(dtype) is pd.DatetimeTZDtype:
        flat = [values.view("i8").view("M8[s]")]  # of any unit: they are too wide to narrow
    elif type(dtype) is pd.CategoricalDtype:
        if values.codes.dtype != _codes_type(dtype):  # as after renaming to fewer categories
            return None
        flat = [values.codes]
    elif type(values) in _MASKED and values._data.dtype == dtype.numpy_dtype:
        flat = [values._data, values._mask]
    elif is_arrow(dtype):
        chunked = values.take(rows).__arrow_array__()
        if is_arrow_number(dtype) and chunked.num_chunks > 1:
            return None  # a piece would lose the edges of its chunks
        return _arrow_sections(chunked, counts)
    else:
        return None
    return [section for array in flat for section in _numbers(array, counts, rows)]


def constant_sections(values: NDArray[Any]) -> list[Section]:
    """A column that has one of these values throughout each piece."""
    return _numbers(values, np.ones(len(values), np.int64))


def assemble_constant(dtype: str, counts: Offsets, read: Reader) -> Any:
    values = assemble(dtype, np.ones_like(counts), read)
    if (values != values[:1]).any():
        return values.repeat(counts)
    (array := scratch.empty(counts.sum(), values.dtype))[:] = values[:1]
    return array


def assemble(dtype: Any, counts: Offsets, read: Reader) -> Any:
    """One array, from the sections of pieces that have these many rows."""

    def numbers(kind: Any) -> Any:
        return _assemble_numbers(np.dtype(kind), counts, read)

    if isinstance(dtype, str):
        return numbers(dtype)
    if type(dtype) is pd.DatetimeTZDtype:
        return pd.array(numbers(f"M8[{dtype.unit}]")).tz_localize("UTC").tz_convert(dtype.tz)
    if type(dtype) is pd.CategoricalDtype:
        return pd.Categorical.from_codes(numbers(_codes_type(dtype)), dtype=dtype, validate=False)
    if is_arrow(dtype):
        return _assemble_arrow(dtype, counts, read)
    return dtype.construct_array_type()(numbers(dtype.numpy_dtype), numbers(bool))


def _codes_type(dtype: Any) -> Any:
    return pd.Categorical([], dtype=dtype).codes.dtype


def _can_narrow(dtype: np.dtype[Any]) -> bool:
    return dtype.kind in "iu" and dtype.itemsize > 1


def _numbers(array: NDArray[Any], counts: Offsets, rows: Offsets | None = None) -> list[Section]:
    letters = []
    if _can_narrow(array.dtype):
        low, high = int(array.min(initial=0)), int(array.max(initial=0))
        narrow = np.min_scalar_type(min(low, -high - 1) if low < 0 else high)
        array = array.astype(narrow, copy=False)
        letters = [_fixed(np.full(len(counts), ord(narrow.char), np.uint8), np.ones_like(counts))]
    return [*letters, _fixed(array if rows is None else array.take(rows), counts)]


def _assemble_numbers(dtype: np.dtype[Any], counts: Offsets, read: Reader) -> NDArray[Any]:
    if not _can_narrow(dtype):
        return read(counts * dtype.itemsize).view(dtype)
    letters = read(np.ones_like(counts))
    sizes = counts * _WIDTHS[letters]
    data, array = read(sizes), scratch.empty(counts.sum(), dtype)
    at, rows = bounds_of(sizes), bounds_of(counts)
    changes = np.flatnonzero(letters[1:] != letters[:-1]) + 1
    for a, b in pairwise([0, *changes.tolist(), len(counts)]):
        array[rows[a] : rows[b]] = data[at[a] : at[b]].view(chr(letters[a]))
    return array


def _fixed(array: NDArray[Any], counts: Offsets) -> Section:
    return as_bytes(array), counts * array.itemsize


def is_arrow(dtype: Any) -> bool:
    return type(dtype) is pd.ArrowDtype or (
        type(dtype) is pd.StringDtype and dtype.storage == "pyarrow"
    )


def _is_text(kind: Any) -> bool:
    return str(kind) in ("string", "large_string", "binary", "large_binary")


def _arrow_sections(chunked: Any, counts: Offsets) -> list[Section] | None:
    import pyarrow as pa  # which pandas can do without

    kind = chunked.type
    if not (_is_text(kind) or pa.types.is_primitive(kind)) or pa.types.is_null(kind):
        return None
    if not 0 < chunked.nbytes < _LONGEST_TEXT:
        return None
    array = chunked.chunk(0) if chunked.num_chunks == 1 else pa.concat_arrays(chunked.chunks)
    valid = array.is_valid().to_numpy(zero_copy_only=False)
    rows = slice(array.offset, array.offset + len(array))
    if _is_text(kind):
        array = array.cast(pa.large_binary())
        array = array.fill_null(b"") if array.null_count else array
        _, offsets, text = array.buffers()
        at = np.frombuffer(offsets, np.int64)[array.offset :][: len(array) + 1]
        return [
            *_numbers(np.where(valid, np.diff(at), -1), counts),
            (np.frombuffer(text or b"", np.uint8)[at[0] : at[-1]], np.diff(at[bounds_of(counts)])),
        ]
    if pa.types.is_boolean(kind):
        values = array.fill_null(False).to_numpy(zero_copy_only=False)
    else:
        width = kind.byte_width
        values = np.frombuffer(array.buffers()[1], f"V{width}", rows.stop)[rows]
        if array.null_count:  # what lies under a null is not defined
            values = values.copy()
            values[~valid] = bytes(width)
    return [_fixed(values, counts), _fixed(valid, counts)]


def _assemble_arrow(dtype: Any, counts: Offsets, read: Reader) -> Any:
    import pyarrow as pa

    kind = dtype.pyarrow_dtype if type(dtype) is pd.ArrowDtype else pa.large_string()
    edges = bounds_of(counts)
    if _is_text(kind):
        lengths = _assemble_numbers(np.dtype(np.int64), counts, read)
        valid, at = lengths >= 0, bounds_of(np.maximum(lengths, 0))
        stored = pa.large_string() if "string" in str(kind) else pa.large_binary()
        contents = [at, read(np.diff(at[edges]))]
    else:
        is_boolean = pa.types.is_boolean(kind)
        values = read(counts * (1 if is_boolean else kind.byte_width))
        stored, valid = kind, read(counts).view(bool)
        contents = [np.packbits(values, bitorder="little") if is_boolean else values]
    mask = None if valid.all() else pa.py_buffer(np.packbits(valid, bitorder="little"))
    array = pa.Array.from_buffers(stored, len(valid), [mask, *map(pa.py_buffer, contents)])
    chunks = [array]
    # Arrow adds numbers up chunk by chunk, and short offsets may not reach across all the pieces.
    if type(dtype) is pd.ArrowDtype:
        pieces = [array.slice(*place) for place in zip(edges, counts, strict=False)]
        chunks = pieces if stored == kind else [pa.concat_arrays([p]).cast(kind) for p in pieces]
    return pd.array(dtype.__from_arrow__(pa.chunked_array(chunks, kind)), copy=False)
