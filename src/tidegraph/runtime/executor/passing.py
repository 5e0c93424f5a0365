"""Give an inner value to its readers inside the executor: as it is if that is safe, or as a copy.

A reader must not be able to tell. It may change its input, so nothing else may hold any part of
the object: not a global, a cache, a literal, another result or a later reader. Reference counts
prove that. Only plain arrays and built-in containers are looked into, and anything else is copied.
"""

import sys
import weakref
from collections import Counter
from dataclasses import dataclass
from itertools import chain
from typing import Any, Final

from tidegraph.runtime.executor.messages import Batch
from tidegraph.values import Parts, arrays, fingerprint
from tidegraph.values.codec import ATOMS, decode, encode
from tidegraph.values.origins import OriginOf, Origins, is_traced, is_watched, traced_in
from tidegraph.values.segments import LARGE, is_private_mapping

UNCOMPARED: Final = 1
"""The fingerprint of a value that one task alone sees, which may differ when it is recomputed."""

_MOST_PARTS: Final = 256


@dataclass(slots=True)
class Held:
    result: Any  # or None, if it is only there as ``encoded``
    encoded: bytes | Parts | None  # which may be a view of the result
    size: int
    readers: int  # that are yet to finish
    fingerprint: int = UNCOMPARED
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

        In that case ``box`` may now hold its encoding too. Unless the value is ``private``, the
        memory of its arrays may need names.
        """
        held = Held(None, None, exclusive_bytes(box), self._readers[value])
        is_copied = held.readers > 1 or self._batch.retried
        if held.size and not is_copied and (private or not list(traced_in(box))):
            held.result = box[0]
        else:
            held.encoded = encode(box[0], origin_of)
            box.append(held.encoded)
            if held.size >= LARGE and _is_whole_array(box[0], held.size):
                held.result = box[0]
            else:
                held.size = len(held.encoded)
        if not self._has_room_for(held.size):
            return None
        if held.encoded is not None:
            self._prepare_copies(held, box[0], origin_of)
        self.held[value] = held
        self._room -= held.size
        self._large += held.size >= LARGE
        box.clear()
        return held

    def _has_room_for(self, size: int) -> bool:
        """Should the batch end early, each large value will need a spare segment."""
        return size <= self._room and self._large + (size >= LARGE) <= len(self._batch.spares)

    def _prepare_copies(self, held: Held, result: Any, origin_of: OriginOf) -> None:
        assert held.encoded is not None
        if held.readers > 1:
            held.fingerprint = fingerprint(result, held.encoded)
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
            self._origins.admit_undecoded(held.result)
            return held.result
        if isinstance(held.encoded, Parts):
            parts = held.encoded.parts
            return decode(parts[0] if is_last else bytearray().join(parts))
        assert held.encoded is not None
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
        held = self._forget(value)
        return held.encoded or encode(held.result, lambda array, _: self._origins.locate(array))


def _is_whole_array(value: Any, size: int) -> bool:
    """Whether it lies in its memory just as a decoded copy would."""
    return bool(arrays.is_plain(value) and value.flags.forc and value.nbytes == size)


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
    pending, size, text = list(box), 0, 0
    while pending:
        part = pending.pop()
        kind = type(part)
        if _is_immutable(part, numpy):
            atoms = part if kind is tuple else [part]
            text += sum([len(atom) for atom in atoms if type(atom) in (bytes, str)])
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
    return parts, references, size and size + text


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
