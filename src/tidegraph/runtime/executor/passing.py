"""Give an inner value to its reader inside the executor: as it is if that is safe, or as a copy.

The reader must not be able to tell. It may change its input, so nothing else may hold any part of
the object: not a global, a cache, a literal, or another result. Reference counts prove that.
Only plain arrays and built-in containers are looked into, and anything else is copied.
"""

import sys
import weakref
from typing import Any, Final

from tidegraph.runtime.executor.journal import MAPPED, ROW, ROWS_AT, Journal, clock
from tidegraph.runtime.executor.messages import Batch
from tidegraph.values import arrays
from tidegraph.values.codec import ATOMS, decode, encode
from tidegraph.values.origins import OriginOf, Origins, is_watched, traced_in
from tidegraph.values.segments import LARGE, is_private_mapping

PASSING_SECONDS: Final = 1.0
"""A batch that has lasted this long stores its results. That is all that a fault can cost."""

_MOST_PARTS: Final = 256


class Passing:
    """One batch's values that wait for their readers.

    Without a fault none is ever lost: the batch is first made sure to get as far as the reader.
    """

    def __init__(self, batch: Batch, journal: Journal, began: float, origins: Origins) -> None:
        self.held: dict[int, tuple[Any, bool, int]] = {}  # with whether it is encoded, and its size
        self.tickets = 0  # taken in advance, so that the worker cannot revoke those runs
        self._batch = batch
        self._journal = journal
        self._origins = origins
        self._room = batch.room
        self._until = began + PASSING_SECONDS

    def offer(
        self, value: int, box: list[Any], row: int, end: int, origin_of: OriginOf, private: bool
    ) -> int:
        """Keep the result that is in ``box`` and give its size, or give 0 if it must be stored.

        In that case ``box`` may now hold its encoding too. ``row`` and ``end`` say how far the
        journal has been written. Unless the value is ``private``, the memory of its arrays may need
        names, which only a copy can carry.
        """
        runs = self._batch.inner[value] - (row - ROWS_AT) // ROW.size
        # A batch ends when it has nowhere to put a result.
        if runs > len(self._batch.spares) or end + runs * LARGE > MAPPED or clock() > self._until:
            return 0
        size = exclusive_bytes(box)
        if not size or (not private and list(traced_in(box))):
            box.append(encode(box[0], origin_of))
            size = len(box[1])
        if not LARGE <= size <= self._room:
            return 0
        while self.tickets < runs:
            if self._journal.no_ticket():
                return 0
            self.tickets += 1
        self._room -= size
        encoded = len(box) > 1
        self.held[value] = bytearray().join(box[1].parts) if encoded else box[0], encoded, size
        box.clear()
        return size

    def take(self, value: int) -> Any:
        result, encoded, size = self.held.pop(value)
        self._room += size
        if encoded:
            return decode(result)
        self._origins.admit_undecoded(result)
        return result


def exclusive_bytes(box: list[Any]) -> int:
    """The memory behind the one item of ``box``, or 0 unless only ``box`` can reach any of it."""
    parts, references, size = _survey(box)
    parts.append([])  # which shows how many references the counting itself takes
    others = {sys.getrefcount(part) - references.get(id(part), 0) for part in parts}
    return size if len(others) == 1 else 0


def _survey(box: list[Any]) -> tuple[list[Any], dict[int, int], int]:
    """Its mutable parts, how often it refers to each, and their size."""
    numpy = sys.modules.get("numpy")
    if numpy is None:
        return [], {}, 0
    parts: list[Any] = []
    references: dict[int, int] = {}
    pending, size = list(box), 0
    while pending:
        part = pending.pop()
        kind = type(part)
        if _is_immutable(part, numpy):
            continue
        if id(part) in references:
            references[id(part)] += 1
            continue
        references[id(part)] = 1
        parts.append(part)
        if kind in (list, tuple) and len(part) <= _MOST_PARTS:
            pending += part
        elif kind is dict and len(part) <= _MOST_PARTS:
            pending += [*part, *part.values()]
        elif (
            arrays.is_plain(part)
            and weakref.getweakrefcount(part) == is_watched(part)
            and _is_as_decoded(part)
        ):
            size += part.nbytes if part.flags.owndata else 0
            pending += [] if part.flags.owndata else [part.base]
        elif kind is bytearray:
            size += len(part)
        elif is_private_mapping(part):
            size += part.extent[1]
        else:
            return [], {}, 0
        if len(parts) > _MOST_PARTS:
            return [], {}, 0
    return parts, references, size


def _is_immutable(value: Any, numpy: Any) -> bool:
    if type(value) is tuple:
        return len(value) <= _MOST_PARTS and ATOMS.issuperset(map(type, value))
    if isinstance(value, numpy.dtype):
        return value.names is None and value.metadata is None
    return type(value) in ATOMS


def _is_as_decoded(array: Any) -> bool:
    """A decoded array is writable, and has memory of its own."""
    base = array.base
    return (
        arrays.is_writeable(array)
        and array.flags.owndata == (base is None)
        and (type(base) not in (bytes, str))
    )
