"""Keep the arrays in one value that share memory sharing it, so that a write to one shows in all.

So does an array with a buffer of the standard library's, or of Arrow's, that is beside it.

Pandas' arrays are left apart: it shares memory only until a write, and a copy would forget that.
If a plain array beside them has the same memory, both arrive read-only, so that a write fails.
"""

import array as typed
import contextlib
import ctypes
import gc
import io
import itertools
import mmap
import sys
from collections.abc import Callable, Hashable, Iterator
from typing import Any, Final, NamedTuple

from tidegraph.values import arrays, layouts

_MOST_COMPARED: Final = 64  # more arrays than this are not compared by pairs
_SPARSE: Final = 4  # times their own bytes, beyond which views leave most of their memory untouched
_HUGE_PAGE: Final = 2 << 20
_MOST_WORK: Final = 10_000  # for numpy to decide whether two arrays have an element in common
# The writable ones that pickle by value.
_BUFFERS: Final = (bytearray, typed.array, io.BytesIO, ctypes.Array, ctypes.Structure)


class _Span(NamedTuple):
    start: int  # an address
    end: int
    array: Any


class Memory:
    """Pickles as the bytes that some views have in common: one view's, or zeros for all to fill."""

    def __init__(self, spans: list[_Span]) -> None:
        start = spans[0].start
        self._start = start - start % max(span.array.dtype.alignment for span in spans)
        self._end = max(span.end for span in spans)
        self._used = sum(span.array.nbytes for span in spans)
        self._whole = next((span.array for span in spans if self._is_filled_by(span)), None)
        self._spans, self._owner = spans, None
        self._apart = Apart(self._whole)

    def keep_owner(self) -> None:
        """Have the array that owns this memory be the ``base`` of the others, if it is here."""
        for span in filter(self._is_filled_by, self._spans):
            if span.array.base is None and arrays.is_writeable(span.array):
                self._owner, self._apart = span.array, Apart(span.array)

    def __reduce__(self) -> Any:
        if self._whole is None:
            return blank, (self._end - self._start, self._used)
        return _flat, (self._apart,)

    def reduce_view(self, array: Any) -> Any:
        if array is self._owner:
            return sys.modules["numpy"].asarray, (self._apart,)
        own = Apart(array) if self._whole is None else None
        place = array.shape, array.dtype, self, address(array) - self._start, array.strides
        return _view, (place, own, arrays.is_writeable(array))

    def _is_filled_by(self, span: _Span) -> bool:
        is_dense = span.array.flags.forc and not arrays.has_padding(span.array.dtype)
        return is_dense and (span.start, span.end) == (self._start, self._end)


class InBuffer(NamedTuple):
    """For views of a ``bytearray`` or the like that is itself a part of the value."""

    buffer: Any

    def reduce_view(self, array: Any) -> Any:
        offset = address(array) - address(bytes_of(self.buffer))
        place = array.shape, array.dtype, self, offset, array.strides
        return _view, (place, None, arrays.is_writeable(array))

    def __reduce__(self) -> Any:
        return bytes_of, (self.buffer,)


class ReadOnly:
    """For views that cannot stay together. Each is a copy that refuses writes."""

    def reduce_view(self, array: Any) -> Any:
        return _read_only, (Apart(array),)


class Apart(NamedTuple):
    """Pickles as a copy of an array that shares nothing."""

    array: Any

    def __reduce__(self) -> Any:
        reduced = arrays.reduce_array(self.array)
        return self.array.__reduce__() if reduced is NotImplemented else reduced


Shared = dict[Hashable, Memory | InBuffer | ReadOnly]


def identity(array: Any) -> Hashable:
    """The same for a view that is made afresh each time that its owner is pickled."""
    return address(array), array.shape, array.strides, array.itemsize


def find_shared(pickler: Any, outside_pandas: Callable[[], list[Any]]) -> Shared:
    """Of the arrays that a pickler has just met, those that share memory, by ``identity``.

    ``outside_pandas`` lists the ones that it would have met without looking into pandas' objects.
    """
    if not pickler.arrays:
        return {}
    plain = outside_pandas() if pickler.from_pandas else with_arrow(pickler)
    shared: Shared = {}
    if len(plain) > 1 and any(array.base is not None for array in plain):
        for group in overlapping(plain):
            has_objects = any(span.array.dtype.hasobject for span in group)
            memory = ReadOnly() if has_objects else Memory(group)  # objects cannot lie over bytes
            shared |= {identity(span.array): memory for span in group}
    if lent := [(array, buffer) for array in plain if (buffer := _buffer_under(array))]:
        met = pickler.memo.copy()
        shared |= {identity(array): InBuffer(buffer) for array, buffer in lent if id(buffer) in met}
    if plain and pickler.from_pandas:
        shared |= _shared_with_pandas(plain, list(arrays_in(pickler.from_pandas)))
    return shared


def with_arrow(pickler: Any) -> list[Any]:
    """The arrays that it has met, and if there are any, a view of each of Arrow's buffers."""
    return [*pickler.arrays, *map(bytes_of, pickler.from_arrow)] if pickler.arrays else []


def is_arrow_buffer(obj: Any) -> bool:
    kind = getattr(sys.modules.get("pyarrow"), "Buffer", None)  # it may be half imported
    return kind is not None and isinstance(obj, kind) and obj.is_cpu


def _shared_with_pandas(plain: list[Any], theirs: list[Any]) -> Shared:
    shared: Shared = {}
    owners = {id(owner(array)) for array in plain}
    if all(
        id(own) not in owners and not is_arrow_buffer(_exporter(own)) for own in map(owner, theirs)
    ):
        return shared
    plain_ids, their_ids = set(map(id, plain)), set(map(id, theirs))
    for group in overlapping(plain + theirs):
        ids = {id(span.array) for span in group}
        if ids & plain_ids and ids & their_ids:
            shared |= {identity(span.array): ReadOnly() for span in group}
    return shared


def overlapping(met: list[Any]) -> Iterator[list[_Span]]:
    groups: list[list[_Span]] = []
    end = 0
    for span in sorted((_span(array) for array in met if array.nbytes), key=lambda s: s.start):
        if span.start >= end:
            groups.append([])
        groups[-1].append(span)
        end = max(end, span.end)
    for group in groups:
        pairs = itertools.combinations([span.array for span in group], 2)
        if len(group) > _MOST_COMPARED:
            if _many_may_share(group):
                yield group
        elif any(itertools.starmap(_may_share, pairs)):
            yield group


def _many_may_share(group: list[_Span]) -> bool:
    """Dense ones are joined unasked, which only costs a copy. Others are compared by element."""
    numpy = sys.modules["numpy"]
    views = [arrays.without_repeats(span.array) for span in group]
    if max(span.end for span in group) - group[0].start <= _SPARSE * sum(x.nbytes for x in views):
        return True
    starts = []
    for view in views:
        axes = zip(numpy.indices(view.shape, sparse=True), view.strides, strict=True)
        starts.append(numpy.ravel(address(view) + sum(at * stride for at, stride in axes)))
    ordered = numpy.sort(numpy.concatenate(starts))
    return bool((numpy.diff(ordered) < max(view.itemsize for view in views)).any())


def blank(size: int, used: int) -> Any:
    """Zeros, of which so many will be written. In huge pages, a few would take up the whole."""
    import numpy

    if size < max(_SPARSE * used, _HUGE_PAGE) or not hasattr(mmap, "MADV_NOHUGEPAGE"):
        return numpy.zeros(size, "u1")
    memory = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # the kernel has no huge pages
        memory.madvise(mmap.MADV_NOHUGEPAGE)
    return numpy.frombuffer(memory, "u1")


def _may_share(first: Any, second: Any) -> bool:
    return bool(sys.modules["numpy"].may_share_memory(first, second, _MOST_WORK))


def address(array: Any) -> int:
    return int(array.__array_interface__["data"][0])


def _span(array: Any) -> _Span:
    layout = layouts.exact(array.shape, array.strides, array.itemsize)
    start = address(array) - layout.offset
    return _Span(start, start + layout.size, array)


def owner(array: Any) -> Any:
    while isinstance(array.base, sys.modules["numpy"].ndarray):
        array = array.base
    return array


def _exporter(array: Any) -> Any:
    base = owner(array).base
    return base.obj if type(base) is memoryview else base


def _buffer_under(array: Any) -> Any:
    base = _exporter(array)
    if type(base).__name__ == "_BytesIOBuffer":  # only the collector can see whose it is
        base = gc.get_referents(base)[-1]
    return base if isinstance(base, _BUFFERS) and array.nbytes else None


def bytes_of(buffer: Any) -> Any:
    import numpy

    if isinstance(buffer, io.BytesIO):
        buffer = buffer.getbuffer()
    return numpy.frombuffer(buffer, "u1")  # which, as for the original, stops it being resized


def arrays_in(from_pandas: list[Any]) -> Iterator[Any]:
    pending, seen = list(from_pandas), set()
    while pending:
        kind = type(item := pending.pop())
        if issubclass(kind, sys.modules["numpy"].ndarray):
            yield item
        elif kind.__name__ == "ChunkedArray" and kind.__module__ == "pyarrow.lib":
            buffers = (buffer for chunk in item.chunks for buffer in chunk.buffers())
            yield from map(bytes_of, filter(is_arrow_buffer, buffers))
        elif id(item) not in seen and (kind in (dict, list, tuple) or is_pandas(item)):
            seen.add(id(item))
            pending += gc.get_referents(item)


def is_pandas(obj: Any) -> bool:
    return str(type(obj).__module__).startswith("pandas")


def _view(place: tuple[Any, ...], own: Any, writeable: bool) -> Any:
    import numpy

    view = numpy.ndarray(*place)
    if own is not None:
        arrays.copy_fields(arrays.without_repeats(view), arrays.without_repeats(own))
    return view if writeable else _read_only(view)


def reduce_view_of(whole: Any, array: Any) -> Any:
    """For a view of a contiguous array that the reader has already."""
    place = array.shape, array.dtype, address(array) - address(whole), array.strides
    return _view_of, (whole, place, arrays.is_writeable(array))


def _view_of(whole: Any, place: tuple[Any, ...], writeable: bool) -> Any:
    return _view((*place[:2], _flat(whole), *place[2:]), None, writeable)


def _flat(array: Any) -> Any:
    return array.ravel("K").view("u1")


def _read_only(array: Any) -> Any:
    array.flags.writeable = False
    return array


read_only: Final = _read_only  # which stored results name
