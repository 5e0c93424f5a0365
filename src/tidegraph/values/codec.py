"""One value as one flat blob.

The first byte tells the layout:

``0x80``
    A plain pickle.
``B``
    A large ``bytes`` object, which follows.
``A``
    A numpy array: a header's length (uint32), the header and origin, then the aligned elements.
``N``
    A numpy number: its type's character code, then its bytes.
``P``
    A pickle with out-of-band buffers: how many sections there are (uint32) and their lengths
    (uint64), the pickle, then each aligned buffer.
``S``
    The same, but the pickle's persistent ids are the objects that they stand for: see ``sets``,
    ``nans`` and ``EqualStringsAsOne``.
``X``
    The value of an exchange's split: see ``pieces``.
"""

import enum
import functools
import io
import marshal
import os
import pickle
import struct
import sys
import types
from collections.abc import Callable
from typing import Any, Final

import cloudpickle

from tidegraph.values import (
    arrays,
    attribute_names,
    authors,
    causes,
    classes,
    compiled,
    definitions,
    frames,
    generic_models,
    library_paths,
    lossy_pickles,
    makers,
    moved,
    nans,
    origins,
    own_definitions,
    own_records,
    randomness,
    rewritten_modules,
    scripts,
    sentinels,
    sets,
    sharing,
    stray_modules,
    streams,
    subclasses,
)
from tidegraph.values.computed import AMBIGUOUS, Computed
from tidegraph.values.foreign import reduce_foreign
from tidegraph.values.headers import PIECES
from tidegraph.values.process_ids import name_globals_apart, reduce_without_ids, with_own_names
from tidegraph.values.segments import LARGE

ALIGNMENT: Final = 64
PICKLE, BYTES, ARRAY, NUMBER, BUFFERED, WITH_SETS = b"\x80BANPS"
SCALARS: Final = frozenset({int, float, bool, complex, type(None)})
ATOMS: Final = SCALARS | {str, bytes}

_PREFIX: Final = struct.Struct("<BI")
_SHORT: Final = 64

Piece = bytes | memoryview

before_lookup: Callable[[str, str], None] | None = None
"""If set, is told of each module and name that a pickle needs, before that is imported."""


class Parts:
    """A large blob that has not been joined. It borrows the value's memory, so use it promptly."""

    __slots__ = ("parts", "size")

    def __init__(self, parts: list[Piece], size: int) -> None:
        self.parts = parts  # flat runs of bytes, padding included
        self.size = size

    def __len__(self) -> int:
        return self.size

    def __bytes__(self) -> bytes:
        return b"".join(self.parts)


class Verbatim:
    """Encodes as these bytes. Decoding and encoding them again might give others each time."""

    def __init__(self, blob: bytes) -> None:
        self.blob = blob


class ValuePickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Sends every array of plain elements out of band, whatever its strides or type."""

    redefines_classes = False  # a recipe's copy of a class is current; a value's may be old
    names_sentinels = False  # a new name in a value would differ each time that it is made
    stops_at_classes = False  # or functions, that travel by value: see ``EqualStringsAsOne``
    refers = False  # to the image's objects, as a call may: see ``own_definitions``

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.arrays: list[Any] = []  # those that it has met
        self.from_pandas: list[Any] = []
        self.from_arrow: list[Any] = []  # buffers
        self.origin_of: origins.OriginOf | None = None
        self.bits: randomness.Parts = {}
        self.departure = scripts.Departure()
        self._traced = 0
        self._trial = subclasses.Trial()
        self._globals: sentinels.Globals | None = None
        self._cells: dict[int, tuple[Any, Any]] = {}  # by id, each with its stand-in
        self._pandas_owners: dict[int, Any] = {}  # by id
        self._pandas_searched = 0
        self._strays: dict[int, Any] = {}  # modules that go by value, by the ids of their globals
        self.referred: dict[int, own_definitions.Place] = {}  # by id, as an earlier pass found
        self.shared: sharing.Shared = {}  # as an earlier pass found
        self.skips_pandas = False  # in a pass that only looks for other arrays

    def reducer_override(self, obj: Any) -> Any:
        return attribute_names.steadied(obj, self._reduction_of(obj), self.dispatch_table)

    def _reduction_of(self, obj: Any) -> Any:
        if obj is os.environ or obj is os.environb:  # a copy would hold all of the user's keys
            return getattr, (os, "environ" if obj is os.environ else "environb")
        if self.stops_at_classes and classes.may_need_definition(obj):
            raise _MetAClass  # before any ``__getstate__`` of its own, which may only work once
        ndarray = getattr(sys.modules.get("numpy"), "ndarray", None)  # it may be half imported
        if ndarray is not None and isinstance(obj, ndarray):
            return self._reduce_array(obj) if type(obj) is ndarray else arrays.reduce_array(obj)
        if "pyarrow" in sys.modules and sharing.is_arrow_buffer(obj):
            if self.shared and sharing.identity(view := sharing.bytes_of(obj)) in self.shared:
                return sys.modules["pyarrow"].py_buffer, (view,)
            self.from_arrow.append(obj)
            return NotImplemented
        if self.refers and (place := self._place_of(obj)):
            return place.__reduce__()
        if not self.redefines_classes and own_definitions.is_marker(obj):
            return own_definitions.reduce_marker(obj)
        if (reduced := own_records.reduce(obj)) is not NotImplemented:
            return reduced
        if issubclass(type(obj), types.ModuleType) and stray_modules.is_stray(obj):
            self._strays[id(vars(obj))] = obj
            return stray_modules.reduce_stray(obj)
        if type(obj) is object:
            self._globals = self._globals or sentinels.Globals()
            return sentinels.reduce_sentinel(obj, self._globals, invent=self.names_sentinels)
        if randomness.is_method(obj):
            return obj.__reduce__()  # by its name
        if id(obj) in self.bits:
            return randomness.reduce_bits(obj) if self.bits[id(obj)] else NotImplemented
        if type(obj) is Computed:
            raise TypeError(AMBIGUOUS)
        if isinstance(obj, set | frozenset):
            return sets.reduce_subclass(obj)
        if "pandas" in sys.modules and sharing.is_pandas(obj):
            if self.skips_pandas:
                return tuple, ()
            if self.shared and type(obj) is sys.modules["pandas"].DataFrame:
                return NotImplemented  # the short cut would hide its arrays from us
            self.from_pandas.append(obj)
            return frames.reduce_pandas(obj)
        if (reduced := reduce_foreign(obj)) is not NotImplemented:
            return reduced
        if (reduced := lossy_pickles.reduce(obj)) is not NotImplemented:
            return reduced
        if streams.is_bare(obj):
            self.bits[id(getattr(obj, "_seed_seq", None))] = False
            return streams.reduce_bare(obj, self.name_stream(obj))
        if isinstance(type(obj), enum.EnumType):
            return classes.reduce_member(obj)
        reduced = subclasses.reduce_subclass(obj, self._trial)
        if issubclass(type(obj), BaseException):
            return causes.attach(obj, reduced, encode, decode)
        if reduced is not NotImplemented:
            return reduced
        reduce = definitions.REDUCERS.get(id(type(obj)))
        if reduce and (reduced := reduce(obj)) is not NotImplemented:
            return reduced
        made = issubclass(type(obj), type) and generic_models.subscript_of(obj)
        if made and own_definitions.has_module(made[0].__module__):
            return generic_models.reduce(*made)
        if type(obj) is types.TracebackType:
            return causes.reduce_traceback(obj)
        if type(obj) is types.CodeType:
            reduced = with_own_names(*self.dispatch_table[types.CodeType](obj))
            return reduced if self.names_sentinels else library_paths.in_code(obj, *reduced)
        if not self.names_sentinels:  # it is a task's result, and may be made again
            if (reduced := reduce_without_ids(obj)) is not NotImplemented:
                return reduced
            if isinstance(obj, type):
                classes.name_by_fields(obj)
                classes.name_by_maker(obj)
            elif randomness.is_generator(obj) or randomness.is_copy(obj):
                name = randomness.name_of_untouched(obj) or makers.name_of(obj)
                return randomness.reduce_watched(obj, name, self.bits)
        elif type(obj).__name__ in compiled.KINDS:
            compiled.check(obj)
        reduced = super().reducer_override(obj)
        is_by_name = self.refers and reduced is NotImplemented and type(obj) is types.FunctionType
        if is_by_name and rewritten_modules.needs_a_changed_global(obj):
            reduced = self._dynamic_function_reduce(obj)
        if isinstance(obj, type) and reduced is not NotImplemented:
            return classes.guard(obj, reduced, redefine=self.redefines_classes)
        if reduced is not NotImplemented and type(obj) is types.FunctionType:
            if not self.names_sentinels:
                name_globals_apart(reduced[2][1])
                library_paths.in_globals(reduced[1][1])
            reduced = self._sharing_cells(obj, *reduced) if obj.__closure__ else reduced
            shared = own_definitions.shared_with(obj) if self.refers else {}
            if shared.keys() - self.referred.keys():
                raise _MetShared(shared)
            if module := self._strays.get(id(obj.__globals__)) or own_definitions.module_of(obj):
                return own_definitions.attach(obj, module, reduced)
            return scripts.attach(obj, reduced, self.departure, is_value=not self.redefines_classes)
        return reduced

    def _place_of(self, obj: Any) -> own_definitions.Place | None:
        is_definition = issubclass(type(obj), type | types.FunctionType)
        if is_definition and cloudpickle.cloudpickle._should_pickle_by_reference(obj):
            return None
        place = own_definitions.place_of(obj)
        if place and classes.is_noting() and is_definition and obj.__module__ in authors.SCRIPT:
            encode(obj, None, CommonPickler)  # which notes the globals that it names
        return place

    def name_stream(self, source: Any) -> str | None:
        return makers.name_of(source)

    def _sharing_cells(self, function: Any, make: Any, arguments: Any, *rest: Any) -> Any:
        """Cloudpickle gives each function new cells, which would part a ``nonlocal`` variable."""
        pairs = zip(function.__closure__, arguments[-1], strict=True)
        cells = tuple(self._cells.setdefault(id(old), (old, new))[1] for old, new in pairs)
        return make, (*arguments[:-1], cells), *rest

    def _reduce_array(self, array: Any) -> Any:
        if self.shared and (memory := self.shared.get(sharing.identity(array))):
            reduced = memory.reduce_view(array)
        else:
            self.arrays.append(array)
            reduced = arrays.reduce_array(array)
        if self.origin_of and origins.is_traced(array) and not self._is_pandas_own(array):
            self._traced += 1
            if (origin := self.origin_of(array, self._traced)) is not None:
                return origins.admit, (origin, reduced[0], *reduced[1])
        return reduced

    def _is_pandas_own(self, array: Any) -> bool:
        """Pandas shares memory only until a write, so its arrays must never be joined."""
        for theirs in sharing.arrays_in(self.from_pandas[self._pandas_searched :]):
            owner = sharing.owner(theirs)
            self._pandas_owners[id(owner)] = owner
        self._pandas_searched = len(self.from_pandas)
        return id(sharing.owner(array)) in self._pandas_owners


class SuppliedPickler(ValuePickler):
    """For a value that a client supplies."""

    names_sentinels = True


class CommonPickler(ValuePickler):
    """For what a client sends beside a graph, of which every task that wants it gets a copy."""

    redefines_classes = names_sentinels = True

    def reducer_override(self, obj: Any) -> Any:
        if randomness.is_generator(obj):
            return randomness.reduce_watched(obj, f"kept-{id(obj)}", self.bits)
        return super().reducer_override(obj)


class _MetAClass(Exception):
    pass


class _MetShared(Exception):
    """With the places of what must be referred to, wherever the value holds it."""


class _Referring(sets.StandingIn):
    referred: dict[int, own_definitions.Place]

    def persistent_id(self, obj: Any) -> Any:
        return self.referred.get(id(obj)) or super().persistent_id(obj)


class EqualStringsAsOne(sets.StandingIn, ValuePickler):
    """For a result that holds a class or function by value, so that its bytes do not vary.

    A pickle shows whether two equal strings are one object. For a class's names that depends on
    what its process has interned, and on how many copies of the class have arrived there.
    """

    def __init__(self, *arguments: Any) -> None:
        self._strings: dict[str, str] = {}
        super().__init__(*arguments)

    def persistent_id(self, obj: Any) -> Any:
        if type(obj) is str:
            return self._strings.setdefault(obj, obj)
        return super().persistent_id(obj)


@functools.cache
def _with_stand_ins(pickler: Any, mixed: type = sets.StandingIn) -> Any:
    """A slower kind of this pickler, which is asked about every object."""
    return type(pickler.__name__, (mixed, pickler), {})


class _Unpickler(moved.Unpickler):
    def persistent_load(self, pid: Any) -> Any:
        return pid

    def find_class(self, module: str, name: str) -> Any:
        if before_lookup:
            before_lookup(module, name)
        return super().find_class(module, name)


def encode(
    value: object,
    origin_of: origins.OriginOf | None = None,
    pickler: Callable[..., Any] = ValuePickler,
    extra: tuple[Any, ...] = (),
) -> bytes | Parts:
    """Serialise a value, never to an empty blob. Raises whatever pickling it raises.

    From ``LARGE`` bytes it gives ``Parts``, which can be written straight into a segment.
    ``extra`` arguments go to the pickler, ahead of its usual ones.
    """
    kind = type(value)
    if kind in SCALARS and not (kind is float and nans.stand_in(value)):
        blob = pickle.dumps(value, 5)
        return blob if len(blob) < LARGE else Parts([blob], len(blob))
    if type(value) is bytes:
        size = len(value) + 1
        return b"B" + value if size < LARGE else Parts([b"B", value], size)
    if type(value) is Verbatim:
        return _join([value.blob], [])
    if kind is str or is_short_and_flat(value):
        blob = pickle.dumps(value, 5)
        if kind is str or nans.PICKLED not in blob:
            return _join([blob], [])
    if (number := arrays.flatten_number(value)) is not None:
        return b"N" + number
    if arrays.is_plain(value):
        header, elements = arrays.flatten(value)
        origin = origin_of(value, 0) if origin_of and origins.is_traced(value) else None
        described = marshal.dumps((header, origin), 2)
        return _join([_PREFIX.pack(ARRAY, len(described)) + described], [elements])
    if kind.__module__ == "tidegraph.values.pieces" and kind.__name__ == "Pieces":
        return _join(sys.modules[kind.__module__].flatten(value), [])

    try:
        return _pickle(value, origin_of, pickler, extra)
    except _MetAClass:
        referred = None
    except _MetShared as met:
        referred = met.args[0]
    if referred is None:
        return _pickle(value, origin_of, EqualStringsAsOne, extra)
    while True:
        if not callable(value):  # arguments, which may hold those tables as well
            referred = {k: x._replace(is_input=True) for k, x in referred.items()}
        try:
            return _pickle(value, origin_of, _with_stand_ins(pickler, _Referring), extra, referred)
        except _MetShared as met:
            referred |= met.args[0]


def _pickle(
    value: object,
    origin_of: origins.OriginOf | None,
    pickler: Any,
    extra: tuple[Any, ...],
    referred: dict[int, own_definitions.Place] | None = None,
) -> bytes | Parts:
    file = io.BytesIO()
    found: list[pickle.PickleBuffer] = []
    first = pickler(*extra, file, 5, found.append)
    first.origin_of = None if sharing.is_pandas(value) else origin_of
    first.departure = scripts.Departure(value)
    first.stops_at_classes, first.referred = pickler is ValuePickler, referred or {}
    first.dump(value)
    pickled = file.getvalue()
    layout = WITH_SETS if isinstance(first, sets.StandingIn) else BUFFERED
    others = functools.partial(_outside_pandas, value, pickler, extra, first.referred)
    shared = sharing.find_shared(first, others)
    has_missed = layout == BUFFERED and (nans.PICKLED in pickled or sets.were_met(first, pickled))
    if has_missed:
        pickler, layout = _with_stand_ins(pickler), WITH_SETS
    if shared or has_missed:
        file, found = io.BytesIO(), []
        second = pickler(*extra, file, 5, found.append)
        second.shared, second.origin_of = shared, first.origin_of
        second.departure, second.referred = first.departure, first.referred
        second.dump(value)
        pickled = file.getvalue()
    elif layout == BUFFERED and not found:
        return _join([pickled], [])
    buffers = [buffer.raw() for buffer in found]
    count = len(buffers) + 1
    table = struct.pack(f"<BI{count}Q", layout, count, len(pickled), *map(len, buffers))
    return _join([table, pickled], buffers)


def _outside_pandas(value: object, pickler: Any, extra: Any, referred: Any) -> list[Any]:
    if sharing.is_pandas(value):
        return []
    scout = pickler(*extra, io.BytesIO(), 5, [].append)
    scout.skips_pandas, scout.referred = True, referred
    scout.dump(value)
    return sharing.with_arrow(scout)


def is_short_and_flat(value: Any) -> bool:
    """Whether this is a short built-in container of nothing but numbers and strings."""
    kind = type(value)
    if kind is tuple or kind is list:
        return len(value) <= _SHORT and ATOMS.issuperset(map(type, value))
    return (
        kind is dict
        and len(value) <= _SHORT
        and ATOMS.issuperset(map(type, value))
        and ATOMS.issuperset(map(type, value.values()))
    )


def _join(parts: list[Piece], buffers: list[memoryview]) -> bytes | Parts:
    size = sum(map(len, parts))
    for buffer in buffers:
        padding = -size % ALIGNMENT
        parts += (bytes(padding), buffer)
        size += padding + len(buffer)
    return b"".join(parts) if size < LARGE else Parts(parts, size)


def decode(blob: bytes | bytearray | memoryview) -> Any:
    """Rebuild a value, which the caller may mutate. ``blob`` must be exactly the encoded bytes.

    Arrays alias a writable ``blob`` and keep it alive, so pass one that nobody else will read:
    a fresh copy-on-write mapping, or a ``bytearray``. A read-only ``blob`` is copied from.
    """
    layout = blob[0]
    if layout == PICKLE:
        return _Unpickler(blob).load() if before_lookup else moved.loads(blob)
    if layout == BYTES:
        return bytes(memoryview(blob)[1:])
    if layout == NUMBER:
        return arrays.rebuild_number(bytes(blob[1:]))
    view = memoryview(blob)
    if layout == PIECES:
        from tidegraph.values import pieces  # which imports numpy

        return pieces.rebuild(view)
    _, count = _PREFIX.unpack_from(view)
    start = _PREFIX.size
    if layout == ARRAY:
        end = start + count
        header, origin = marshal.loads(view[start:end])
        elements = view[end + -end % ALIGNMENT :]
        if origin is None:
            return arrays.rebuild(header, elements)
        return origins.admit(origin, arrays.rebuild, header, elements)
    if layout not in (BUFFERED, WITH_SETS):
        raise ValueError(f"not an encoded value: it starts with byte {layout}")

    pickled_size, *sizes = struct.unpack_from(f"<{count}Q", view, start)
    start += 8 * count
    end = start + pickled_size
    pickled = view[start:end]
    buffers = []
    for size in sizes:
        start = end + -end % ALIGNMENT
        end = start + size
        buffers.append(bytearray(view[start:end]) if view.readonly else view[start:end])
    if layout == WITH_SETS or before_lookup:
        return _Unpickler(pickled, buffers).load()
    return moved.loads(pickled, buffers)


def recode(value: object, origin_of: origins.OriginOf) -> Any:
    """A copy, such as a reader would get."""
    encoded = encode(value, origin_of)
    return decode(bytearray().join(encoded.parts) if isinstance(encoded, Parts) else encoded)
