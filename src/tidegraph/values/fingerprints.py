"""64-bit digests that tell whether a recomputed value is the one that was lost.

A false match would mix generations, so the digest is of the encoded bytes, which are all that a
reader gets. A false mismatch costs a rollback, or fails a graph that has persisted the value, so
the codec leaves out of those bytes what varies between equal values, such as caches and padding.
"""

import marshal
from typing import Final

from xxhash import xxh3_64, xxh3_64_intdigest

from tidegraph.values import nans
from tidegraph.values.codec import Parts, is_short_and_flat

_CONTAINERS: Final = frozenset({tuple, list, dict})
_UNSHARED_MARSHAL: Final = 2  # the last format that records neither identity nor interning


def fingerprint(value: object, encoded: bytes | Parts) -> int:
    """An unsigned digest of ``value``, given ``encode(value)``. It is the same in every process."""
    if isinstance(encoded, Parts):
        state = xxh3_64()
        for part in encoded.parts:
            state.update(part)
        return state.intdigest()
    if type(value) in _CONTAINERS and is_short_and_flat(value):
        # Its pickle would tell whether equal strings are one object or two.
        flat = marshal.dumps(value, _UNSHARED_MARSHAL)  # type: ignore[arg-type]
        if nans.MARSHALLED in flat:
            flat += nans.names_in(value)
        return xxh3_64_intdigest(flat, 1)
    return xxh3_64_intdigest(encoded)
