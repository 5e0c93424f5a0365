"""Choose strides for the copy of a view, so that numpy treats the copy as it would the view.

The order in which numpy adds elements up, and whether it calls BLAS or a vectorised loop, depend
on the strides: on their order and signs, on which are zero, on whether neighbouring axes can be
merged into one, and on whether the innermost has gaps. The *size* of a wide gap does not matter.
So wide gaps are narrowed but never closed, and a thin view does not bring its base along.
"""

import functools
import math
from typing import NamedTuple

Integers = tuple[int, ...]


class Layout(NamedTuple):
    strides: Integers
    offset: int  # of the first element, in bytes
    size: int  # of the memory that holds them all
    overlaps: bool  # some elements may be the same memory, other than along a stride of zero


@functools.lru_cache(1024)
def narrow(shape: Integers, strides: Integers, itemsize: int) -> Layout:
    """An equivalent layout without wide gaps. No axis may be empty."""
    axes = [axis for axis, length in enumerate(shape) if length > 1 and strides[axis]]
    axes.sort(key=lambda axis: abs(strides[axis]))
    narrowed = list(strides)
    # Axes between two wide gaps keep their proportions: `unit` old bytes become `new_unit`.
    unit = new_unit = extent = new_extent = inner = itemsize
    inner_length, overlaps = 1, False
    for axis in axes:
        stride, length = abs(strides[axis]), shape[axis]
        # If it is this near, taking every nth element of the inner axis could close the gap.
        is_near = stride % inner == 0 and stride < 2 * inner * inner_length
        if stride >= extent and not is_near:
            # A prime number of elements is no multiple of any step, so this gap never closes.
            new_unit = _next_prime(-(-new_extent // itemsize)) * itemsize + stride % itemsize
            unit = stride
        elif stride % unit:
            return exact(shape, strides, itemsize)
        overlaps |= stride < extent
        new_stride = stride // unit * new_unit
        narrowed[axis] = new_stride if strides[axis] > 0 else -new_stride
        extent += stride * (length - 1)
        new_extent += new_stride * (length - 1)
        inner, inner_length = stride, length
    return exact(shape, tuple(narrowed), itemsize)._replace(overlaps=overlaps)


def exact(shape: Integers, strides: Integers, itemsize: int) -> Layout:
    """The layout with just these strides."""
    spans = [stride * (length - 1) for stride, length in zip(strides, shape, strict=True)]
    offset = -sum(span for span in spans if span < 0)
    return Layout(strides, offset, sum(map(abs, spans)) + itemsize, True)


def _next_prime(number: int) -> int:
    number += 1
    while any(number % factor == 0 for factor in range(2, math.isqrt(number) + 1)):
        number += 1
    return number
