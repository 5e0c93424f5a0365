"""Give an inner value to its readers inside the executor, as they would have it from a store.

A reader must not be able to tell, or its own fingerprint would depend on how it was scheduled: even
the identity of a string, or the stride of an axis of one element, shows in a pickle. So every input
is rebuilt from its encoding. Only a large contiguous array is spared the copying of its elements.
Its reader may change them, so nothing else may hold them: not a global, a cache, a literal, another
result or a later reader. Reference counts prove that.
"""

import sys
import weakref
from collections import Counter
from dataclasses import dataclass
from itertools import chain
from typing import Any, Final

from tidegraph.runtime.executor.messages import Batch
from tidegraph.values import Parts, arrays, fingerprint, sharing
from tidegraph.values.codec import decode, encode
from tidegraph.values.origins import OriginOf, Origins, is_traced, is_watched
from tidegraph.values.segments import LARGE, is_private_mapping

_UNCOMPARED: Final = 1


def mark_of(result: Any, encoded: bytes | Parts, private: bool) -> int:
    """The fingerprint to report, whether the value is stored or inner.

    A ``private`` one is seen by one task alone, and so may differ when it is recomputed.
    """
    return _UNCOMPARED if private and type(encoded) is Parts else fingerprint(result, encoded)


@dataclass(slots=True)
class Held:
    result: Any  # an array whose elements may be given away, or else None
    encoded: bytes | Parts  # which may be a view of the result
    size: int
    readers: int  # that are yet to finish
    fingerprint: int = 0
    task: int = 0
    row: int = 0  # in the journal
    micros: int = 0


class Passing:
    """One batch's values that wait for their readers."""

    def __init__(self, batch: Batch, origins: Origins) -> None:
        self.held: dict[int, Held] = {}
        self._batch = batch
        self._origins = origins
        self._readers = Counter(chain.from_iterable(batch.inputs)) if batch.inner else {}
        self._room = batch.room
        self._large = 0  # of those that are held

    def offer(self, value: int, box: list[Any], origin_of: OriginOf, private: bool) -> Held | None:
        """Take the result out of ``box``, unless it must be stored.

        In that case ``box`` now holds its encoding too.
        """
        size = exclusive_bytes(box)
        box.append(encoded := encode(box[0], origin_of))
        held = Held(None, encoded, len(encoded), self._readers[value])
        if size >= LARGE and self._lies_as_decoded(box[0]):
            held.result, held.size = box[0], size
        if not self._has_room_for(held.size):
            return None
        held.fingerprint = mark_of(box[0], encoded, private)
        self._prepare_copies(held, box[0], origin_of)
        self.held[value] = held
        self._room -= held.size
        self._large += held.size >= LARGE
        box.clear()
        return held

    def _lies_as_decoded(self, array: Any) -> bool:
        """Whether it fills its memory, and any views of it would be given the same origins."""
        owner, origins = sharing.owner(array), self._origins
        if owner in origins and not (is_traced(array) and origins.locate(array)):
            return False
        is_dense = array.flags.forc and array.flags.aligned and not arrays.has_padding(array.dtype)
        return bool(is_dense and array.nbytes == owner.nbytes)

    def _has_room_for(self, size: int) -> bool:
        """Should the batch end early, each large value will need a spare segment."""
        return size <= self._room and self._large + (size >= LARGE) <= len(self._batch.spares)

    def _prepare_copies(self, held: Held, result: Any, origin_of: OriginOf) -> None:
        if held.result is None:
            if isinstance(held.encoded, Parts):
                held.encoded = Parts([memoryview(bytearray().join(held.encoded.parts))], held.size)
        elif (
            is_traced(result)
            and not self._origins.locate(result)
            and (name := origin_of(result, 0))
        ):
            self._origins.admit(result, name)

    def may_go_on(self, size: int) -> bool:
        """A result has been stored, whose memory the worker cannot count until its unit ends."""
        self._room -= size
        return self._room >= 0 and self._large < len(self._batch.spares)

    def take(self, value: int, is_only_indexed: bool) -> Any:
        """A reader's input. A part that it takes from an array is copied, as its result."""
        held = self.held[value]
        is_last = self._is_given_away(held)
        if held.result is not None and (is_last or is_only_indexed):
            self._origins.admit_undecoded(array := arrays.rebuild(*arrays.flatten(held.result)))
            return array
        if isinstance(held.encoded, Parts):
            parts = held.encoded.parts
            return decode(parts[0] if is_last else bytearray().join(parts))
        return decode(held.encoded)

    def let_go(self, inputs: list[int]) -> None:
        """A run that has taken these is now sure to start. Until then, they can be stored."""
        for value in inputs:
            if (held := self.held.get(value)) and self._is_given_away(held):
                self._forget(value)

    def _is_given_away(self, held: Held) -> bool:
        return held.readers == 1 and not self._batch.retried

    def count_off(self, inputs: list[int]) -> None:
        """A run that read these has finished."""
        for value in inputs:
            if held := self.held.get(value):
                held.readers -= 1
                if not held.readers:
                    self._forget(value)

    def _forget(self, value: int) -> Held:
        held = self.held.pop(value)
        self._room += held.size
        self._large -= held.size >= LARGE
        return held

    def give_up(self, value: int) -> bytes | Parts:
        """It is to be stored after all."""
        return self._forget(value).encoded


def exclusive_bytes(box: list[Any]) -> int:
    """The memory behind the one item of ``box``, if that is an array and nothing else can reach it.

    Otherwise 0.
    """
    if not arrays.is_plain(box[0]):
        return 0
    parts, size = _lenders(box[0])
    gauge: list[Any] = [[]]
    parts += gauge  # whose item has one holder, as each of the others must
    return size if len({sys.getrefcount(part) for part in parts}) == 1 else 0


def _lenders(part: Any) -> tuple[list[Any], int]:
    """An array and all that it is a view of, with their memory's size, or 0 if that is unknown."""
    parts = [part]
    while arrays.is_plain(part):
        if weakref.getweakrefcount(part) != is_watched(part) or not arrays.is_writeable(part):
            return parts, 0
        if part.flags.owndata:
            return parts, part.nbytes if part.base is None else 0
        parts.append(part := part.base)
    if type(part) is bytearray:
        return parts, len(part)
    return parts, part.extent[1] if is_private_mapping(part) else 0
