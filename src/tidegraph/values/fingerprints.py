"""64-bit digests that tell whether a recomputed value is the one that was lost.

A false match would mix generations, while a false mismatch only costs a rollback. So the digest
is of the encoded bytes, except where those are known to vary between equal values: the order of
a set's members, and whether equal strings are one object or two.
"""

import io
import marshal
import pickle
from typing import Any, Final

from xxhash import xxh3_64, xxh3_64_intdigest, xxh3_128

from tidegraph.values.codec import (
    ARRAY,
    ATOMS,
    BUFFERED,
    NUMBER,
    Parts,
    ValuePickler,
    is_short_and_flat,
    pickle_within,
)

# How a set and a frozenset show in a pickle. Matching other bytes by chance only wastes time.
_SET: Final = pickle.EMPTY_SET + pickle.MEMOIZE
_FROZENSET: Final = pickle.FROZENSET + pickle.MEMOIZE

_SHORT_STRING: Final = 256
_UNSHARED_MARSHAL: Final = 2  # the last format that records neither identity nor interning


def fingerprint(value: object, encoded: bytes | Parts) -> int:
    """An unsigned digest of ``value``, given ``encode(value)``. It is the same in every process."""
    if isinstance(encoded, Parts):
        parts = encoded.parts
        layout = parts[0][0]
        if type(value) in ATOMS or layout == ARRAY:
            return _digest(parts)
        pickled = bytes(parts[layout == BUFFERED])
    else:
        if type(value) in ATOMS or encoded[0] in (ARRAY, NUMBER):
            return xxh3_64_intdigest(encoded)
        if is_short_and_flat(value):
            return xxh3_64_intdigest(marshal.dumps(value, _UNSHARED_MARSHAL), 1)  # type: ignore[arg-type]
        parts, pickled = [encoded], pickle_within(encoded)
    if _SET in pickled or _FROZENSET in pickled:
        try:
            return xxh3_64_intdigest(_canonical(value, set()), 2)
        except pickle.PicklingError:
            pass
    return _digest(parts)


def _digest(parts: list[bytes | memoryview]) -> int:
    state = xxh3_64()
    for part in parts:
        state.update(part)
    return state.intdigest()


def _canonical(value: Any, enclosing: set[int]) -> bytes:
    if type(value) in ATOMS:
        return b"=" + marshal.dumps(value, _UNSHARED_MARSHAL)
    state = xxh3_128()
    file = io.BytesIO()
    pickler = _CanonicalPickler(file, 5, lambda buffer: state.update(buffer.raw()))
    pickler.enclosing, pickler.sets = enclosing, {}
    pickler.dump(value)
    state.update(file.getvalue())
    return b"#" + state.digest()


class _CanonicalPickler(ValuePickler):
    """Writes a stream that is only ever hashed."""

    enclosing: set[int]  # the sets whose members are being digested
    sets: dict[int, Any]  # the sets met so far, kept so that their ids stay theirs

    def persistent_id(self, obj: Any) -> bytes | None:
        kind = type(obj)
        if kind is str and len(obj) <= _SHORT_STRING:
            return marshal.dumps(obj, _UNSHARED_MARSHAL)
        if kind is not set and kind is not frozenset:
            return None
        if id(obj) in self.enclosing:
            raise pickle.PicklingError("a set that contains itself has no canonical order")
        self.enclosing.add(id(obj))
        members = sorted([_canonical(member, self.enclosing) for member in obj])
        self.enclosing.remove(id(obj))
        # One mutable set in two places is not the same as two equal sets.
        which = self.sets.setdefault(id(obj), (len(self.sets), obj))[0] if kind is set else -1
        return marshal.dumps((which, members), _UNSHARED_MARSHAL)
