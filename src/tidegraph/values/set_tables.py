"""Copy the hash table of a ``set`` or ``frozenset``, which decides the order of its members.

Where a member sits depends on all that was added and removed before it, so a set that is made
again from its members often has another order, and so has every set derived from it. Python has
no call that copies a table between processes. This reads and writes the ``PySetObject`` of
``cpython/setobject.h``, and does nothing on an interpreter where that looks different.
"""

import ctypes
import functools
import sys
import sysconfig
from array import array
from collections.abc import Iterator
from itertools import compress, islice
from typing import Any, Final, NamedTuple

from xxhash import xxh3_64_intdigest

_WORD: Final = 8
_ENTRY: Final = 2 * _WORD  # a pointer to the member, and its hash
_SMALL: Final = 8  # entries in the table that is part of the object
_REMOVED_HASH: Final = -1  # which no object has
_RUN: Final = 10  # neighbouring slots, that a search tries before it jumps
SECRET_BYTES: Final = 24
MOST_ARRANGED: Final = 250  # members, whose table takes 4 MiB

# Calls of this type keep the interpreter's lock.
_POINTER, _SIZE = ctypes.c_void_p, ctypes.c_size_t
_allocate: Final = ctypes.PYFUNCTYPE(_POINTER, _SIZE)(("PyMem_Malloc", ctypes.pythonapi))
_free: Final = ctypes.PYFUNCTYPE(None, _POINTER)(("PyMem_Free", ctypes.pythonapi))
_copy: Final = ctypes.PYFUNCTYPE(_POINTER, _POINTER, _POINTER, _SIZE)(
    ("memmove", ctypes.CDLL(None))
)


class Table(NamedTuple):
    slots: bytes  # for each: 0 if it was never used, 1 for a member, 2 if one has been removed
    finger: int  # where ``pop`` looks first
    hashes: int  # a digest of the members' hashes, in order


class _SetObject(ctypes.Structure):
    _fields_ = (
        ("head", ctypes.c_byte * object.__basicsize__),
        ("fill", ctypes.c_ssize_t),
        ("used", ctypes.c_ssize_t),
        ("mask", ctypes.c_ssize_t),
        ("table", ctypes.c_void_p),
        ("hash", ctypes.c_ssize_t),
        ("finger", ctypes.c_ssize_t),
        ("small_table", ctypes.c_byte * (_SMALL * _ENTRY)),
        ("weak_references", ctypes.c_void_p),
    )


def hash_secret() -> bytes:
    """What this Python drew as it started, and hashes all text by."""
    return (ctypes.c_char * SECRET_BYTES).in_dll(ctypes.pythonapi, "_Py_HashSecret").raw


def _entries(members: Any) -> "tuple[array[int], array[int]]":
    """The address and the hash in each slot."""
    header = _SetObject.from_address(id(members))
    words = array("q", ctypes.string_at(header.table, (header.mask + 1) * _ENTRY))
    return words[::2], words[1::2]


@functools.cache
def _removed_marker() -> int | None:
    """The address that stands for a removed member, or ``None`` if sets are not as expected."""
    if (
        sys.implementation.name != "cpython"
        or sysconfig.get_config_var("Py_GIL_DISABLED")
        or ctypes.sizeof(ctypes.c_void_p) != _WORD
        or ctypes.sizeof(_SetObject) != set.__basicsize__
    ):
        return None
    probe = {1, 3}
    probe.remove(1)
    header = _SetObject.from_address(id(probe))
    if (header.fill, header.used, header.mask) != (2, 1, _SMALL - 1):
        return None
    if header.table != id(probe) + _SetObject.small_table.offset:
        return None
    addresses, hashes = _entries(probe)
    return addresses[1] if (hashes[1], hashes[3], addresses[3]) == (-1, 3, id(3)) else None


def is_trivial(members: Any) -> bool:
    """Whether it has at most one member, and no history."""
    if len(members) > 1 or _removed_marker() is None:
        return len(members) <= 1
    header = _SetObject.from_address(id(members))
    return bool(header.fill == header.used and header.mask < _SMALL and not header.finger)


def read(members: Any) -> Table | None:
    if _removed_marker() is None:
        return None
    addresses, hashes = _entries(members)
    header = _SetObject.from_address(id(members))
    slots = bytes(map(bool, addresses))
    used = array("q", compress(hashes, slots))
    if header.fill > header.used:
        slots = bytes([2 if h == _REMOVED_HASH else s for s, h in zip(slots, hashes, strict=True)])
        used = array("q", [h for h in used if h != _REMOVED_HASH])
    return Table(slots, header.finger, xxh3_64_intdigest(used.tobytes()))


def arranged(members: tuple[Any, ...]) -> Table | None:
    """A table with these in this order, whatever their hashes.

    A search goes on past removed members. So each is put on its own search's path, just after the
    one before it, and the slots that lead there count as removed. That takes quadratic room.
    """
    return _arranged(tuple(map(hash, members))) if len(members) <= MOST_ARRANGED else None


@functools.lru_cache(64)
def _arranged(members: tuple[int, ...]) -> Table | None:
    hashes = array("q", members)
    for slack in (2, 4, 8):
        jumps, last = slack * len(members), -1
        slots = bytearray(1 << (2 * jumps * (len(members) + _RUN)).bit_length())
        for place, hashed in enumerate(hashes):
            fair = last + (len(slots) - last) // (len(members) - place)
            starts = list(islice(_starts(hashed, len(slots) - 1), jumps))
            if not (later := [x for x in starts if x > last]):
                break
            last = next((x for x in later if x <= fair), min(later))
            for start in starts[: starts.index(last)]:
                run = slice(start, start + (_RUN if start + _RUN <= len(slots) else 1))
                slots[run] = slots[run].replace(b"\0", b"\2")
            slots[last] = 1
        else:
            if slots.count(0) * 8 > len(slots):  # at which a search for anything else ends
                return Table(bytes(slots), 0, xxh3_64_intdigest(hashes.tobytes()))
    return None


def _starts(hashed: int, mask: int) -> Iterator[int]:
    """Of the runs of slots that ``set_lookkey`` tries."""
    at = perturbation = hashed % (1 << 64)
    while True:
        yield (at := at & mask)
        perturbation >>= 5
        at = 5 * at + 1 + perturbation


def write(fresh: Any, members: tuple[Any, ...], table: Table) -> bool:
    """Rearrange a set that was just made from ``members``, unless they hash differently here."""
    marker = _removed_marker()
    if marker is None or not len(fresh) == len(members) == table.slots.count(1):
        return False
    hashes = array("q", map(hash, members))
    if xxh3_64_intdigest(hashes.tobytes()) != table.hashes:
        return False
    # The set goes on owning the very same objects, so no reference count changes.
    addresses = list(map(id, members))
    if set(filter(None, _entries(fresh)[0])) != set(addresses):
        return False
    size = len(table.slots)
    words = array("q", bytes(size * _ENTRY))
    entries = zip(addresses, hashes, strict=True)
    for at in compress(range(0, 2 * size, 2), table.slots):
        words[at], words[at + 1] = (
            next(entries) if table.slots[at >> 1] == 1 else (marker, _REMOVED_HASH)
        )

    # Another thread's collector may walk the table at any time, so one call replaces all of it.
    header = _SetObject.from_buffer_copy(_SetObject.from_address(id(fresh)))
    old, small = header.table, id(fresh) + _SetObject.small_table.offset
    new = small if size == _SMALL else _allocate(size * _ENTRY)
    if not new:
        raise MemoryError
    _copy(header.small_table if new == small else new, words.tobytes(), size * _ENTRY)
    header.table, header.mask, header.finger = new, size - 1, table.finger
    header.fill = size - table.slots.count(0)
    start, end = _SetObject.fill.offset, _SetObject.weak_references.offset
    _copy(id(fresh) + start, ctypes.addressof(header) + start, end - start)
    if old != small:
        _free(old)
    return True
