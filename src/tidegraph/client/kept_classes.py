"""Bring up to date the classes of objects that are kept on the cluster.

A notebook's class travels by value, with the globals that its methods name. Serially, an object
that was made earlier sees what they have since become. So a graph that reads kept data is given
each class that has changed since such data was made, and each small and plain global of the script
that a function names (``values.scripts``).
"""

import threading
import weakref
from typing import Any, Final

from xxhash import xxh3_128

from tidegraph.client import notices
from tidegraph.values import classes
from tidegraph.values.codec import Parts, ValuePickler, encode

_MOST_BYTES: Final = 2 << 20  # of them all, since they travel in the preamble

_lock: Final = threading.RLock()
_digests: Final["weakref.WeakKeyDictionary[type, bytes]"] = weakref.WeakKeyDictionary()


Kinds = frozenset["weakref.ref[type]"]


def note_kept(sent: set[type]) -> Kinds:
    """After pickling these for whatever may stay on the cluster."""
    with _lock:
        for kind in sent:
            if _digests.get(kind) != b"":
                digest = _digest(_encoded(kind, set()))
                if _digests.setdefault(kind, digest) != digest:
                    _digests[kind] = b""
    return frozenset(map(weakref.ref, sent))


def changed(among: Kinds | None = None) -> tuple[bytes, ...]:
    found, room = [], _MOST_BYTES
    with _lock:
        for kind, digest in list(_digests.items()):
            if among is not None and weakref.ref(kind) not in among:
                continue
            named: set[type] = set()
            if _digest(encoded := _encoded(kind, named)) == digest:
                continue
            classes.note_sent(named)
            _digests[kind] = b""  # data may be kept of either version from now on
            if 0 < len(encoded) <= room:
                found.append(bytes(encoded))
                room -= len(encoded)
            else:
                notices.warn_ignored(
                    f"class {kind.__qualname__} has changed, but cannot be sent again, so its "
                    "objects that are kept on the cluster may run as they did. Make them again"
                )
    return tuple(found)


class _Pickler(ValuePickler):
    redefines_classes = names_sentinels = True


def _encoded(kind: Any, named: set[type]) -> bytes | Parts:
    try:
        with classes.noting(named):
            return encode(kind, None, _Pickler)
    except Exception:
        return b""


def _digest(encoded: bytes | Parts) -> bytes:
    state = xxh3_128()
    for part in encoded.parts if isinstance(encoded, Parts) else [encoded]:
        state.update(part)
    return state.digest()
