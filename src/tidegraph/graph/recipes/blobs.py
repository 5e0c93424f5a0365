"""How a graph's blobs are numbered, and the ones that hold its tasks' names.

Ids below ``RESERVED`` are left for the client's own use, such as shipped modules. Above that,
even ids are blocks of names and odd ids hold objects that recipes refer to.
"""

import numbers
from collections.abc import Hashable, Sequence
from typing import Any, Final

import msgspec

RESERVED: Final = 16
NAMES_PER_BLOCK: Final = 2048


def object_blob_id(number: int) -> int:
    return RESERVED + 2 * number + 1


def names_blob_id(task: int) -> int:
    """The blob that holds this task's key, at index ``task % NAMES_PER_BLOCK``.

    A block with cones is padded to that length, and goes on with a tuple of each task's loads.
    """
    return RESERVED + 2 * (task // NAMES_PER_BLOCK)


def _plain(part: object) -> object:
    if isinstance(part, numbers.Integral):
        return int(part)
    return str.__str__(part) if isinstance(part, str) else repr(part)


_encoder: Final = msgspec.msgpack.Encoder(enc_hook=_plain)


def encode_names(keys: Sequence[Hashable]) -> bytes:
    try:
        return _encoder.encode(keys)
    except (OverflowError, TypeError, ValueError):  # a huge integer, or a lone surrogate
        if len(keys) == 1:
            return _encoder.encode([ascii(keys[0])])
        return _encoder.encode([decode_names(encode_names([key]))[0] for key in keys])


def decode_names(blob: bytes | bytearray | memoryview) -> list[Hashable]:
    """The keys in a block. Parts that are not strings, numbers or tuples come back as reprs."""
    return [_as_key(name) for name in msgspec.msgpack.decode(blob, type=list)]


def _as_key(name: Any) -> Any:
    return tuple(map(_as_key, name)) if type(name) is list else name
