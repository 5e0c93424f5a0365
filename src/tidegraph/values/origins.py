"""Give a task one memory for those of its inputs that were one memory in a serial run.

If one task returns an array and another a view of it, a reader of both would get two copies. But
numpy multiplies an array by its own transpose with another routine than it does by a copy, so the
last bits would differ. Equal bytes do not tell the two cases apart, so arrays carry an *origin*:

* New memory is named after the task that returned it, which a recomputation does not change.
* A view of an input carries that input's name, and its own place in the memory of that name.
* A matrix that is a literal is named after the client's array that owns its memory.

Inputs that overlap are then laid over one memory, unless a task has changed one of them.
Only the element types that BLAS multiplies take part.
"""

import functools
import itertools
import os
import sys
import weakref
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator
from typing import Any, Final, NamedTuple

from tidegraph.values import arrays, layouts, sharing
from tidegraph.values.layouts import Integers

Name = tuple[int, int, int]
"""A graph, a task, and which array of its result. A literal's is 0, a process and a number."""

Place = tuple[Name, int, Integers]
"""A named memory, the offset of an array's first element in it, and the array's strides there."""

Origin = Place | tuple[Name] | int
"""A view's place, or the name of new memory. Within ``join`` it may be a replacement's number."""

OriginOf = Callable[[Any, int], Origin | None]
"""Is given an array, and how many were met before it in its value."""

_ALIGNMENT: Final = 64

_serials: Final[dict[int, tuple[int, object]]] = {}  # of a client's arrays, by id
_numbers: Final = itertools.count()


class _Copy(NamedTuple):
    """A decoded array. Its gaps may be narrower than they are in the memory that it stands for."""

    start: int  # of its first element, in its owner
    shape: Integers
    strides: Integers
    itemsize: int
    place: Place

    def translate(self, position: int) -> int | None:
        """Where a byte of the owner is in the named memory, if it is one of this array's."""
        _, offset, strides = self.place
        position -= self.start
        axes = []
        for length, here, there in zip(self.shape, self.strides, strides, strict=True):
            if here < 0:
                position -= here * (length - 1)
                offset += there * (length - 1)
            if here and length > 1:
                axes.append((abs(here), -there if here < 0 else there, length))
        for here, there, length in sorted(axes, reverse=True):
            index = max(0, min(position // here, length - 1))
            position -= index * here
            offset += index * there
        return offset + position if 0 <= position < self.itemsize else None

    def place_of(self, view: Any, start: int) -> Place | None:
        steps = [s if n > 1 else 0 for n, s in zip(view.shape, view.strides, strict=True)]
        if (first := self.translate(start)) is None:
            return None
        strides = []
        for step in steps:
            if (second := self.translate(start + step)) is None:
                return None
            strides.append(second - first)
        last = self.translate(start + _reach(view.shape, steps))
        is_even = last == first + _reach(view.shape, strides)
        return (self.place[0], first, tuple(strides)) if is_even else None


class Origins:
    """What an executor knows of the memory that it has decoded. It keeps none of that alive."""

    def __init__(self) -> None:
        self.met: list[tuple[Any, Place]] = []  # in the inputs so far; ``join`` empties it
        self._copies: dict[int, tuple[object, list[_Copy]]] = {}  # by the id of their owner
        self._replacements: list[Any] = []

    def admit(self, array: Any, origin: Origin) -> Any:
        if isinstance(origin, int):
            return self._replacements[origin]
        if len(origin) == 1:
            owner = sharing.owner(array)
            known = self._copies.get(id(owner))  # if it shares memory with another of its value
            name = known[1][0].place[0] if known else origin[0]
            origin = name, _start(array, owner), array.strides
        self._remember(array, origin)
        self.met.append((array, origin))
        return array

    def admit_undecoded(self, value: Any) -> None:
        """Meet an input that is arrays in built-in containers, as another task left it."""
        self.met += [(array, place) for array in traced_in(value) if (place := self.locate(array))]

    def __contains__(self, owner: Any) -> bool:
        return id(owner) in self._copies

    def locate(self, array: Any) -> Place | None:
        """Its place, if it is a view of an input that has one."""
        owner = array
        while id(owner) not in self._copies:
            if (owner := _lender(owner)) is None:
                return None
        start = _start(array, owner)
        places = (copy.place_of(array, start) for copy in self._copies[id(owner)][1])
        return next(filter(None, places), None)

    def join(self, inputs: list[Any], recode: Callable[[Any, OriginOf], Any]) -> None:
        """Make the inputs share memory as their origins did. ``recode`` encodes and decodes."""
        by_name = defaultdict(list)
        for array, place in self.met if len(inputs) > 1 else ():
            by_name[place[0]].append((array, place))
        self.met.clear()
        joined = [pair for met in by_name.values() if len(met) > 1 for pair in self._together(met)]
        if not joined:
            return
        views = {id(array): view for array, view in joined}
        outermost = views.keys() & map(id, inputs)
        nested = {
            sharing.identity(array): number
            for number, (array, _) in enumerate(joined)
            if id(array) not in outermost
        }
        self._replacements = [view for _, view in joined]
        try:
            for at, value in enumerate(inputs):
                if id(value) in views:
                    inputs[at] = views[id(value)]
                elif nested and not arrays.is_plain(value):
                    inputs[at] = self._replace_within(value, nested, recode)
        finally:
            self._replacements = []
            self.met.clear()

    def _replace_within(
        self, value: Any, numbers: dict[Hashable, int], recode: Callable[[Any, OriginOf], Any]
    ) -> Any:
        replaced = False

        def origin_of(array: Any, _: int) -> Origin | None:
            nonlocal replaced
            if (number := numbers.get(sharing.identity(array))) is None:
                return self.locate(array)
            replaced = True
            return number

        try:
            copy = recode(value, origin_of)
        except Exception:
            if replaced:
                raise
            return value  # such as a generator, which can be decoded but not encoded
        return copy if replaced else value

    def _together(self, met: list[tuple[Any, Place]]) -> list[tuple[Any, Any]]:
        """Each of these arrays that overlaps another, with a view to use instead."""
        extents = sorted(itertools.starmap(_extent, met))
        if all(before[1] <= after[0] for before, after in itertools.pairwise(extents)):
            return []
        low, high = extents[0][0], max(end for _, end in extents)
        low -= low % _ALIGNMENT
        blank = sharing.blank(high - low, sum(array.nbytes for array, _ in met))
        views = [_lay(array, place, blank, low) for array, place in met]
        by_view = dict(zip(map(id, views), met, strict=True))
        joined = []
        for spans in sharing.overlapping(views):
            group = [by_view[id(span.array)] for span in spans]
            if len({id(sharing.owner(array)) for array, _ in group}) > 1:
                joined += self._over_one_memory(group, blank, low)
        return joined

    def _over_one_memory(
        self, group: list[tuple[Any, Place]], memory: Any, low: int
    ) -> list[tuple[Any, Any]]:
        starts, ends = zip(*itertools.starmap(_extent, group), strict=True)
        for array, place in group:
            if _extent(array, place) == (min(starts), max(ends)) and _is_dense(array, place):
                memory, low, written = array.ravel("K").view("u1"), min(starts), array
                break
        else:
            for written, place in group:
                copy = arrays.without_repeats(written)
                arrays.without_repeats(_lay(written, place, memory, low))[...] = copy
        joined = [(array, _lay(array, place, memory, low)) for array, place in group]
        if not all(array is written or _same_bits(array, view) for array, view in joined):
            return []
        for (array, view), (_, place) in zip(joined, group, strict=True):
            if not arrays.is_writeable(array):
                view.flags.writeable = False
            self._remember(view, place)
        return joined

    def _remember(self, array: Any, place: Place) -> None:
        owner = sharing.owner(array)
        key, copies = id(owner), self._copies
        if key not in copies:
            copies[key] = weakref.ref(owner, lambda _: copies.pop(key)), []
        copy = _Copy(_start(array, owner), array.shape, array.strides, array.itemsize, place)
        copies[key][1].append(copy)


current: Origins | None = None
"""Set in an executor. Anywhere else, origins are ignored."""


def is_traced(array: Any) -> bool:
    return array.dtype.char in "fdFD" and array.size > 1


def traced_in(value: Any) -> Iterator[Any]:
    """The arrays that take part, looking only into built-in containers."""
    pending, seen = [value], set()
    while pending:
        if id(part := pending.pop()) not in seen:
            seen.add(id(part))
            if type(part) in (list, tuple, dict):
                pending += part.values() if type(part) is dict else part
            elif arrays.is_plain(part) and is_traced(part):
                yield part


def literal_place(value: Any) -> Place | None:
    """In a client: the place of a matrix that is given to a task."""
    if not (arrays.is_plain(value) and is_traced(value) and value.ndim > 1):
        return None
    owner = sharing.owner(value)
    if (key := id(owner)) not in _serials:  # an id is used again, while a persisted copy lives on
        forget = functools.partial(_serials.pop, key)
        _serials[key] = next(_numbers), weakref.ref(owner, forget)
    return (0, os.getpid(), _serials[key][0]), _start(value, owner), value.strides


def new_name(_array: Any, _number: int) -> Origin:
    """In a client: the origin of an array within a value that it supplies ready encoded."""
    return ((0, os.getpid(), next(_numbers)),)


def is_watched(array: Any) -> bool:
    """Whether one of the weak references to it is ours."""
    return current is not None and array in current


def admit(origin: Origin, rebuild: Callable[..., Any], *arguments: Any) -> Any:
    """Stands in a pickle for an array that has an origin."""
    array = rebuild(*arguments)
    return array if current is None else current.admit(array, origin)


def _lender(borrower: Any) -> Any:
    if type(borrower) is memoryview:
        return borrower.obj
    is_strided = type(borrower).__name__ == "DummyArray"  # as ``as_strided`` leaves between two
    return (
        borrower.base if is_strided or isinstance(borrower, sys.modules["numpy"].ndarray) else None
    )


def _start(array: Any, owner: Any) -> int:
    return 0 if array is owner else sharing.address(array) - sharing.address(owner)


def _reach(shape: Integers, strides: list[int]) -> int:
    return sum(stride * (length - 1) for length, stride in zip(shape, strides, strict=True))


def _strides(array: Any, place: Place) -> Integers:
    """An axis of one element keeps the stride that it has."""
    axes = zip(array.shape, array.strides, place[2], strict=True)
    return tuple(there if length > 1 else here for length, here, there in axes)


def _extent(array: Any, place: Place) -> tuple[int, int]:
    layout = layouts.exact(array.shape, place[2], array.itemsize)
    return place[1] - layout.offset, place[1] - layout.offset + layout.size


def _is_dense(array: Any, place: Place) -> bool:
    return bool(array.flags.forc and array.strides == _strides(array, place))


def _lay(array: Any, place: Place, memory: Any, low: int) -> Any:
    """A view like this array, of a memory that begins at offset ``low`` of the named one."""
    layout = place[1] - low, _strides(array, place)
    return sys.modules["numpy"].ndarray(array.shape, array.dtype, memory, *layout)


def _same_bits(first: Any, second: Any) -> bool:
    if first.dtype.kind == "c":
        return _same_bits(first.real, second.real) and _same_bits(first.imag, second.imag)
    bits = [arrays.without_repeats(array).view(f"u{array.itemsize}") for array in (first, second)]
    return bool((bits[0] == bits[1]).all())
