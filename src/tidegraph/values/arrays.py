"""A numpy array as a short header and one run of bytes.

Numpy's own pickles copy strided arrays and datetimes through the pickle stream, and bring
read-only arrays back read-only. This form also keeps the order of the axes in memory: a transposed
array then needs no copy, and sums over it round as they would have in a serial run.
"""

import sys
from typing import Any

# The element type, the shape in memory order, and the transposition that undoes that order.
Header = tuple[str, tuple[int, ...], tuple[int, ...] | None]


def is_plain(value: Any) -> bool:
    """Whether this is a non-empty ``ndarray`` whose type is wholly described by ``dtype.str``."""
    numpy = sys.modules.get("numpy")
    if numpy is None or type(value) is not numpy.ndarray:
        return False
    dtype = value.dtype
    return (
        dtype.kind in "fiubcMmSU"
        and dtype.metadata is None
        and dtype.isbuiltin != 2  # registered by another library
        and value.nbytes > 0
    )


def is_read_only(value: Any) -> bool:
    numpy = sys.modules.get("numpy")
    return numpy is not None and type(value) is numpy.ndarray and not value.flags.writeable


def flatten_number(value: Any) -> bytes | None:
    """A numpy number's type code and bytes, or ``None`` for anything else."""
    numpy = sys.modules.get("numpy")
    if numpy is None or not isinstance(value, numpy.generic):
        return None
    dtype = value.dtype
    if dtype.char not in "?bBhHiIlLqQefdFD" or type(value) is not dtype.type:
        return None
    return bytes(dtype.char.encode() + value.tobytes())


def rebuild_number(flat: bytes) -> Any:
    import numpy

    return numpy.frombuffer(flat, chr(flat[0]), offset=1)[0]


def flatten(array: Any) -> tuple[Header, memoryview]:
    """Describe an array and view its bytes, copying only if there are gaps between them."""
    undo = None
    if not array.flags.c_contiguous:
        strides, axes = array.strides, range(array.ndim)
        if 0 not in strides:  # a broadcast axis says nothing about order
            order = sorted(axes, key=lambda axis: -abs(strides[axis]))
            undo = tuple(sorted(axes, key=order.__getitem__))
            array = array.transpose(order)
    return (array.dtype.str, array.shape, undo), array.ravel().view("u1").data


def rebuild(header: Header, elements: Any) -> Any:
    """A writable array over ``elements``, or over a copy if they are read-only."""
    import numpy

    dtype, shape, undo = header
    array = numpy.ndarray(shape, dtype, elements)
    if not array.flags.writeable:
        array = array.copy()
    return array if undo is None else array.transpose(undo)
