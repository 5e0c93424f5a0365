"""Encode the functions and literals in a graph, sending each large or repeated one once.

A small object travels inside the recipe of the first task that uses it, since most are used by
only one. At its second use it is put on the shelf, as functions and large objects always are.
Small things on the shelf are packed into pages, so that one pull fetches many.
"""

import functools
import marshal
import pickle
import types
from typing import Any, Final, NamedTuple

from xxhash import xxh3_128

from tidegraph.graph import blobs
from tidegraph.graph import instructions as op
from tidegraph.graph.cookbook import has_state, load_copy, load_shared
from tidegraph.values.arrays import is_plain
from tidegraph.values.codec import SCALARS, Parts, ValuePickler, encode

_SHORT_STRING: Final = 256
_SHORT_SEQUENCE: Final = 32
_INLINE_BYTES: Final = 1024
_PAGED_BYTES: Final = 16 << 10  # anything larger is a blob of its own
_PAGE_BYTES: Final = 48 << 10

_SIMPLE: Final = SCALARS | {str, bytes, slice, tuple}
_DEFINITIONS: Final = (types.FunctionType, type)
_CODE: Final = frozenset({types.FunctionType, types.BuiltinFunctionType, type})


class Shelf:
    def __init__(self) -> None:
        self.pending_bytes = 0
        self.importable: dict[int, object] = {}  # by id: what cloudpickle has left to pickle
        self._references: dict[int, int] = {}  # by id
        self._met: dict[int, object] = {}  # by id, which holding the object keeps from reuse
        self._by_content: dict[bytes, int] = {}
        self._page: list[bytes] = []
        self._page_id = 0
        self._page_bytes = 0
        self._blob_count = 0
        self._preamble: bytes | None = None
        self._blobs: list[tuple[int, bytes]] = []

    def flush(self) -> tuple[bytes | None, list[tuple[int, bytes]]]:
        """The preamble, the first time, and the blobs that are new."""
        if self._page or not self._page_id:
            self._turn_page()
        flushed = self._preamble, self._blobs
        self._preamble, self._blobs, self.pending_bytes = None, [], 0
        return flushed

    def literal(self, value: Any) -> Any:
        """An expression for a value that is passed as it is."""
        kind = type(value)
        if kind in SCALARS or ((kind is str or kind is bytes) and len(value) <= _SHORT_STRING):
            return value
        if kind is slice:
            parts = value.start, value.stop, value.step
            if SCALARS.issuperset(map(type, parts)):
                return [op.SLICE, *parts]
        elif kind is tuple and len(value) <= _SHORT_SEQUENCE:
            if SCALARS.issuperset(map(type, value)):
                return value
            if _SIMPLE.issuperset(map(type, value)):
                items = list(map(self.literal, value))
                return [op.TUPLE, *items] if list in map(type, items) else value
        elif (kind is list or kind is dict) and not value:
            return [op.LIST if kind is list else op.DICT]

        reference = self._references.get(id(value))
        if reference is not None:
            return [op.SHARED, reference]
        if id(value) in self._met or kind in _CODE:
            return [op.SHARED, self.share(value)]
        encoded = self._encode(value)
        if len(encoded) <= _INLINE_BYTES:
            return [op.PICKLED, encoded]
        reference = self._references[id(value)] = self._put(encoded)
        return [op.SHARED, reference]

    def share(self, value: object) -> int:
        """Put an object on the shelf, unless it is there already, and return its reference."""
        reference = self._references.get(id(value))
        if reference is None:
            encoded = self._encode(value)
            known = len(self._by_content)
            reference = self._put(encoded)
            is_twin = len(self._by_content) == known
            if is_twin and type(value) is types.FunctionType and has_state(value):
                reference = self._put(pickle.dumps(_Twin(reference, known), 5))
            self._references[id(value)] = reference
        return reference

    def store(self, data: bytes) -> int:
        """Put some bytes on the shelf."""
        return self._put(encode(data))

    def _encode(self, value: object) -> bytes | Parts:
        self._met[id(value)] = value
        return encode(value, functools.partial(_Pickler, self, value))

    def _put(self, encoded: bytes | Parts) -> int:
        data = bytes(encoded)
        # Dask copies a list each time it looks for keys in it, so identity misses some repeats.
        digest = xxh3_128(data).digest()
        if digest in self._by_content:
            return self._by_content[digest]
        self.pending_bytes += len(data)
        if len(data) > _PAGED_BYTES:
            self._blobs.append((blob_id := self._next_blob_id(), data))
            reference = blob_id << op.PAGE_BITS | op.WHOLE
        else:
            if self._page_bytes > _PAGE_BYTES or len(self._page) == op.WHOLE:
                self._turn_page()
            reference = self._page_id << op.PAGE_BITS | len(self._page)
            self._page.append(data)
            self._page_bytes += len(data)
        self._by_content[digest] = reference
        return reference

    def _turn_page(self) -> None:
        page = marshal.dumps(self._page)
        if self._page_id:
            self._blobs.append((self._page_id, page))
        else:
            self._preamble = page
        self._page, self._page_id, self._page_bytes = [], self._next_blob_id(), 0

    def _next_blob_id(self) -> int:
        self._blob_count += 1
        return blobs.object_blob_id(self._blob_count)


class _Twin(NamedTuple):
    """Two closures with equal contents are sent once, but must not become one function."""

    original: int
    serial: int

    def __reduce__(self) -> Any:
        return load_copy, tuple(self)


class _Pickler(ValuePickler):
    """Sends apart the functions, classes and large arrays that small objects may have in common."""

    redefines_classes = True

    def __init__(self, shelf: Shelf, root: object, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._shelf = shelf
        self._root = root
        # Functions and classes that are pickled by value may refer to each other in cycles, and
        # have their globals in common only within one pickle.
        self._whole = isinstance(root, _DEFINITIONS)

    def reducer_override(self, obj: Any) -> Any:
        if isinstance(obj, _DEFINITIONS):
            if not self._whole and _by_value(obj):
                return load_shared, (self._shelf.share(obj),)
            if id(obj) in self._shelf.importable:
                return NotImplemented
            reduced = super().reducer_override(obj)
            if reduced is NotImplemented:
                self._shelf.importable[id(obj)] = obj
            return reduced
        elif obj is not self._root and is_plain(obj) and obj.nbytes > _PAGED_BYTES:
            return load_shared, (self._shelf.share(obj),)
        return super().reducer_override(obj)


def _by_value(code: Any) -> bool:
    return code.__module__ == "__main__" or "<" in code.__qualname__
