"""One value as one flat blob.

The first byte tells the layout:

``0x80``
    A plain pickle.
``B``
    A large ``bytes`` object, which follows.
``A``
    A numpy array: a header's length (uint32), the header, then the aligned elements.
``N``
    A numpy number: its type's character code, then its bytes.
``P``
    A pickle with out-of-band buffers: how many sections there are (uint32) and their lengths
    (uint64), the pickle, then each aligned buffer.
"""

import io
import marshal
import pickle
import struct
from collections.abc import Callable
from typing import Any, Final

import cloudpickle

from tidegraph.values import arrays, classes, frames
from tidegraph.values.foreign import reduce_foreign
from tidegraph.values.segments import LARGE

ALIGNMENT: Final = 64
PICKLE, BYTES, ARRAY, NUMBER, BUFFERED = b"\x80BANP"
SCALARS: Final = frozenset({int, float, bool, complex, type(None)})
ATOMS: Final = SCALARS | {str, bytes}

_PREFIX: Final = struct.Struct("<BI")
_SHORT: Final = 64

Piece = bytes | memoryview


class Parts:
    """A large blob that has not been joined. It borrows the value's memory, so use it promptly."""

    __slots__ = ("parts", "size")

    def __init__(self, parts: list[Piece], size: int) -> None:
        self.parts = parts  # flat runs of bytes, padding included
        self.size = size

    def __len__(self) -> int:
        return self.size

    def __bytes__(self) -> bytes:
        return b"".join(self.parts)


class ValuePickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Sends every array of plain elements out of band, whatever its strides or type."""

    redefines_classes = False  # a recipe's copy of a class is current; a value's may be old

    def reducer_override(self, obj: Any) -> Any:
        if arrays.is_plain(obj):
            header, elements = arrays.flatten(obj)
            return arrays.rebuild, (header, pickle.PickleBuffer(elements))
        if (reduced := frames.reduce_frame(obj)) is not NotImplemented:
            return reduced
        if arrays.is_read_only(obj):
            return obj.copy().__reduce_ex__(5)
        if (reduced := reduce_foreign(obj)) is not NotImplemented:
            return reduced
        reduced = super().reducer_override(obj)
        if isinstance(obj, type) and reduced is not NotImplemented:
            return classes.guard(obj, reduced, redefine=self.redefines_classes)
        return reduced


def encode(value: object, pickler: Callable[..., Any] = ValuePickler) -> bytes | Parts:
    """Serialise a value, never to an empty blob. Raises whatever pickling it raises.

    From ``LARGE`` bytes it gives ``Parts``, which can be written straight into a segment.
    """
    kind = type(value)
    if kind in SCALARS:
        blob = pickle.dumps(value, 5)
        return blob if len(blob) < LARGE else Parts([blob], len(blob))
    if type(value) is bytes:
        size = len(value) + 1
        return b"B" + value if size < LARGE else Parts([b"B", value], size)
    if kind is str or is_short_and_flat(value):
        return _join([pickle.dumps(value, 5)], [])
    if (number := arrays.flatten_number(value)) is not None:
        return b"N" + number
    if arrays.is_plain(value):
        header, elements = arrays.flatten(value)
        described = marshal.dumps(header, 2)
        return _join([_PREFIX.pack(ARRAY, len(described)) + described], [elements])

    file = io.BytesIO()
    found: list[pickle.PickleBuffer] = []
    pickler(file, 5, found.append).dump(value)
    pickled = file.getvalue()
    if not found:
        return _join([pickled], [])
    buffers = [buffer.raw() for buffer in found]
    count = len(buffers) + 1
    table = struct.pack(f"<BI{count}Q", BUFFERED, count, len(pickled), *map(len, buffers))
    return _join([table, pickled], buffers)


def is_short_and_flat(value: Any) -> bool:
    """Whether this is a short built-in container of nothing but numbers and strings."""
    kind = type(value)
    if kind is tuple or kind is list:
        return len(value) <= _SHORT and ATOMS.issuperset(map(type, value))
    return (
        kind is dict
        and len(value) <= _SHORT
        and ATOMS.issuperset(map(type, value))
        and ATOMS.issuperset(map(type, value.values()))
    )


def _join(parts: list[Piece], buffers: list[memoryview]) -> bytes | Parts:
    size = sum(map(len, parts))
    for buffer in buffers:
        padding = -size % ALIGNMENT
        parts += (bytes(padding), buffer)
        size += padding + len(buffer)
    return b"".join(parts) if size < LARGE else Parts(parts, size)


def pickle_within(blob: bytes) -> bytes:
    """The pickle of a blob that has one, without any buffers that follow it."""
    if blob[0] != BUFFERED:
        return blob
    start = _PREFIX.size + 8 * _PREFIX.unpack_from(blob)[1]
    return blob[start : start + struct.unpack_from("<Q", blob, _PREFIX.size)[0]]


def decode(blob: bytes | bytearray | memoryview) -> Any:
    """Rebuild a value, which the caller may mutate. ``blob`` must be exactly the encoded bytes.

    Arrays alias a writable ``blob`` and keep it alive, so pass one that nobody else will read:
    a fresh copy-on-write mapping, or a ``bytearray``. A read-only ``blob`` is copied from.
    """
    layout = blob[0]
    if layout == PICKLE:
        return pickle.loads(blob)
    if layout == BYTES:
        return bytes(memoryview(blob)[1:])
    if layout == NUMBER:
        return arrays.rebuild_number(bytes(blob[1:]))
    view = memoryview(blob)
    _, count = _PREFIX.unpack_from(view)
    start = _PREFIX.size
    if layout == ARRAY:
        end = start + count
        return arrays.rebuild(marshal.loads(view[start:end]), view[end + -end % ALIGNMENT :])
    if layout != BUFFERED:
        raise ValueError(f"not an encoded value: it starts with byte {layout}")

    pickled_size, *sizes = struct.unpack_from(f"<{count}Q", view, start)
    start += 8 * count
    end = start + pickled_size
    pickled = view[start:end]
    buffers = []
    for size in sizes:
        start = end + -end % ALIGNMENT
        end = start + size
        buffers.append(bytearray(view[start:end]) if view.readonly else view[start:end])
    return pickle.loads(pickled, buffers=buffers)
