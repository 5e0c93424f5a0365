"""A numpy array as a short header and one run of bytes.

Numpy's own pickles make a view contiguous, which changes the last bit of a sum over it. This form
keeps what a computation can depend on: the strides, in the sense of ``layouts``, and whether the
elements are aligned. The copy is private, so it is writable, unless its elements share memory
with each other, as a broadcast array's do.
"""

import copyreg
import pickle
import sys
from typing import Any, Final

from tidegraph.values import layouts
from tidegraph.values.layouts import Integers

# The strides, the first element's offset, the size of the memory, whether it may be written, and
# whether the bytes are only the elements in C order, and so have yet to be spread out.
Placement = tuple[Integers, int, int, bool, bool]
# The element type, the shape, and a placement. For a usual array the last is only its order.
Header = tuple[Any, Integers, Placement | str]

# Bits of ``flags.num``, which unlike ``flags.writeable`` never warns.
_C, _FORTRAN, _ALIGNED, _WRITEABLE = 0x1, 0x2, 0x100, 0x400
_GAPS_SENT: Final = 1.125  # narrow gaps are sent, as zeros, to save every reader a copy
_X87_MANTISSA, _X87_BYTES = 63, 10

are_frozen = False
"""Set by an executor, if copies stand for arrays that their owner would have seen change."""


def is_plain(value: Any) -> bool:
    """Whether this is a non-empty ``ndarray`` whose type is wholly described by ``dtype.str``."""
    if type(value) is not getattr(sys.modules.get("numpy"), "ndarray", None):
        return False
    dtype = value.dtype
    return (
        dtype.kind in "fiubcMmSU"
        and dtype.metadata is None
        and dtype.isbuiltin != 2  # registered by another library
        and value.nbytes > 0
    )


def has_padding(dtype: Any) -> bool:
    return dtype.char in "gGV"


def is_writeable(array: Any) -> bool:
    return bool(array.flags.num & _WRITEABLE)


def flatten_number(value: Any) -> bytes | None:
    """A numpy number's type code and bytes, or ``None`` for anything else."""
    generic: Any = getattr(sys.modules.get("numpy"), "generic", ())  # it may be half imported
    if not isinstance(value, generic):
        return None
    dtype = value.dtype
    if dtype.char not in "?bBhHiIlLqQefdFD" or type(value) is not dtype.type:
        return None
    return bytes(dtype.char.encode() + value.tobytes())


def rebuild_number(flat: bytes) -> Any:
    import numpy

    return numpy.frombuffer(flat, chr(flat[0]), offset=1)[0]


def flatten(array: Any) -> tuple[Header, memoryview]:
    """Describe a non-empty array of no objects, and view its bytes. Only gaps cause a copy."""
    dtype, flags = array.dtype, array.flags.num
    padded = has_padding(dtype)
    if flags & _ALIGNED and not padded:
        if flags & _C:
            return (dtype.str, array.shape, "C"), array.ravel().view("u1").data
        if flags & _FORTRAN:
            return (dtype.str, array.shape, "F"), array.ravel("F").view("u1").data
    return _flatten_view(array, padded)


def _flatten_view(array: Any, padded: bool) -> tuple[Header, memoryview]:
    numpy = sys.modules["numpy"]
    shape, dtype, flags = array.shape, array.dtype, array.flags.num
    strides, offset, size, overlaps = layouts.narrow(shape, array.strides, dtype.itemsize)
    distinct = without_repeats(array) if 0 in strides else array
    writeable = is_writeable(array) or not (overlaps or distinct.size < array.size)
    if not flags & _ALIGNED:
        skew = array.ctypes.data % dtype.alignment
        offset, size = offset + skew, size + skew

    packed = size > distinct.nbytes * _GAPS_SENT
    if packed:
        memory = _pack(distinct) if padded else distinct.ravel().view("u1")
    elif size == distinct.nbytes and not (overlaps or padded):  # only reordered
        forwards = distinct[(*[slice(None, None, -1 if s < 0 else 1) for s in strides], ...)]
        memory = forwards.ravel("K").view("u1")
    else:
        memory = numpy.zeros(size, "u1")
        elements = _pack(distinct).view(dtype).reshape(distinct.shape) if padded else distinct
        _copy_bytes(numpy.ndarray(distinct.shape, dtype, memory, offset, strides), elements)
    placement = strides, offset, size, writeable, packed
    return (dtype if dtype.kind == "V" else dtype.str, shape, placement), memory.data


def without_repeats(array: Any) -> Any:
    """With each broadcast axis cut down to one element."""
    return array[(*[slice(None if stride else 1) for stride in array.strides], ...)]


def _copy_bytes(target: Any, source: Any) -> None:
    if target.dtype.names is None:
        target[...] = source
    else:  # assigning would leave out the padding
        target.view(f"V{target.itemsize}")[...] = source.view(f"V{source.itemsize}")


def _pack(array: Any) -> Any:
    """The elements' bytes in C order, with zeros for padding, which holds whatever was there."""
    numpy = sys.modules["numpy"]
    packed = numpy.zeros(array.shape, array.dtype)
    copy_fields(packed, array)
    return packed.ravel().view("u1")


def copy_fields(target: Any, source: Any) -> None:
    """Leave alone the gaps between fields."""
    numpy = sys.modules["numpy"]
    dtype = target.dtype
    if dtype.names is not None:
        for name in dtype.names:
            copy_fields(target[name], source[name])
        return
    target[...] = source
    if dtype.char in "gG" and dtype.isnative and numpy.finfo(dtype).nmant == _X87_MANTISSA:
        for part in (target.real, target.imag) if dtype.char == "G" else (target,):
            part[..., None].view("u1")[..., _X87_BYTES:] = 0


def rebuild(header: Header, elements: Any) -> Any:
    """An array over ``elements``, or over a copy if they are read-only."""
    import numpy

    dtype, shape, placement = header
    if isinstance(placement, str):
        array = numpy.ndarray(shape, dtype, elements, 0, None, placement)  # type: ignore[arg-type]
        if are_frozen:
            array.flags.writeable = False
        return array if array.flags.writeable or are_frozen else array.copy("K")
    strides, offset, size, writeable, packed = placement
    if packed:
        array = numpy.ndarray(shape, dtype, numpy.zeros(size, "u1"), offset, strides)
        distinct = without_repeats(array) if 0 in strides else array
        _copy_bytes(distinct, numpy.ndarray(distinct.shape, dtype, elements))
    else:
        if memoryview(elements).readonly:
            elements = numpy.frombuffer(elements, "u1").copy()
        array = numpy.ndarray(shape, dtype, elements, offset, strides)
    if are_frozen or not writeable:
        array.flags.writeable = False
    return array


def reduce_array(array: Any) -> Any:
    """A reduction of any ``ndarray``, or ``NotImplemented`` if its own pickle will do."""
    if type(array) is not sys.modules["numpy"].ndarray:
        return _reduce_subclass(array)
    dtype = array.dtype
    if array.nbytes and not dtype.hasobject:
        header, elements = flatten(array)
        if dtype.metadata is not None or dtype.isbuiltin == 2:
            header = dtype, *header[1:]
        return rebuild, (header, pickle.PickleBuffer(elements))
    if not array.size and dtype.kind in "fiubcMmO" and not (dtype.metadata or dtype.isbuiltin == 2):
        # A pickle would show whether its dtype is the same object as another's.
        return sys.modules["numpy"].empty, (array.shape, dtype.str)
    if not (array.size or dtype.isnative):  # its own pickle would change the byte order
        return sys.modules["numpy"].empty, (array.shape, dtype)
    if array.flags.forc:
        return array.__reduce__()  # which, unlike protocol 5, never gives a read-only array
    # Objects are visited one at a time, so only the order of the axes matters.
    order = sorted(range(array.ndim), key=lambda axis: -abs(array.strides[axis]))
    undo = sorted(range(array.ndim), key=order.__getitem__)
    return _transpose, (array.transpose(order).copy(), undo)


def _transpose(array: Any, axes: list[int]) -> Any:
    return array.transpose(axes)


def _reduce_subclass(array: Any) -> Any:
    """Numpy's pickles also drop a subclass's attributes, and give a mask to an array with none."""
    numpy = sys.modules["numpy"]
    kind = type(array)
    is_masked = kind is getattr(sys.modules.get("numpy.ma"), "MaskedArray", None)
    hooks = "__reduce__", "__reduce_ex__", "__setstate__"
    has_hooks = any(getattr(kind, hook) is not getattr(numpy.ndarray, hook) for hook in hooks)
    if (has_hooks and not is_masked) or kind in copyreg.dispatch_table:
        return NotImplemented
    attributes = {} if isinstance(array, numpy.memmap) else dict(getattr(array, "__dict__", ()))
    if is_masked and attributes["_mask"] is numpy.ma.nomask:
        del attributes["_mask"]
    plain = numpy.ndarray.view(array, numpy.ndarray)
    if isinstance(array, numpy.memmap) and array.mode in ("r+", "w+"):
        return _copy_of_mapped, (plain, kind)
    return _as_subclass, (plain, kind), attributes, None, None, _set_attributes


def _as_subclass(array: Any, kind: type) -> Any:
    return array.view(kind)


def _copy_of_mapped(array: Any, kind: type) -> Any:
    """A write would not reach the file, so it must fail. The mode marks further copies too."""
    copy = array.view(kind)
    copy.mode, copy.flags.writeable = "r+", False
    return copy


def _set_attributes(array: Any, attributes: dict[str, Any]) -> None:
    if attributes:
        vars(array).update(attributes)
