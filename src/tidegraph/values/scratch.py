"""New arrays for an exchange's merge, which lie in a nameless file if memory is short."""

import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tidegraph.values import hot_keys


def empty(shape: Any, dtype: Any) -> NDArray[Any]:
    dtype, count = np.dtype(dtype), math.prod(shape) if isinstance(shape, tuple) else int(shape)
    room = None if dtype.hasobject else hot_keys.room_on_disk(count * dtype.itemsize)
    return np.empty(shape, dtype) if room is None else np.ndarray(shape, dtype, room)


def concatenate(arrays: Sequence[NDArray[Any]]) -> NDArray[Any]:
    """They have one dtype."""
    shape = sum(map(len, arrays)), *arrays[0].shape[1:]
    return np.concatenate(arrays, out=empty(shape, arrays[0].dtype))
