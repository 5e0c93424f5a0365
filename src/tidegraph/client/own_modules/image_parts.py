"""One pickle of an image, and how to tell that it must be made again.

The collector lists what containers, functions and classes hold, which is quick. Only the other
objects are pickled to tell.
"""

import abc
import array
import collections
import contextlib
import ctypes
import enum
import functools
import gc
import io
import itertools
import operator
import pickle
import sys
import threading
import types
from collections.abc import Callable
from typing import Any, Final, NamedTuple, NoReturn

from xxhash import xxh3_128_digest

from tidegraph.client.own_modules import clearing, set_orders
from tidegraph.client.own_modules.outlines import Outline
from tidegraph.values import classes, own_definitions, randomness, sets, sharing, streams, unsent
from tidegraph.values.codec import ATOMS
from tidegraph.values.imaging import image_loading as loading
from tidegraph.values.imaging import images
from tidegraph.values.imaging.image_attributes import state_of
from tidegraph.values.imaging.image_loading import Reference
from tidegraph.values.imaging.images import Call, ImagePickler

LARGE: Final = 1 << 16  # bytes of a piece that goes by its digest
LONGEST_ATOM: Final = 1024  # of a text that goes with the numbers

_KEEPERS: Final = "re", "numpy", "typing", "types", "zoneinfo"
_CONTAINERS: Final = frozenset(map(id, (list, dict, set)))
_STANDARD: Final = dict, list, collections.deque, types.SimpleNamespace
_HANDLES: Final = "tidegraph.client.", "tidegraph.integrations.dask.persisted"
_MARK: Final = "tidegraph: never seen"
_MOST_SEARCHED: Final = 1000  # items of a container, for a number
_MANY: Final = 200  # items, which are quicker to compare as bytes
_WORD: Final = ctypes.sizeof(ctypes.c_void_p)
_TRIES: Final = 3  # since another thread may change what is being pickled

Step = tuple[Any, ...]
"""A function that an executor calls, and its arguments."""


class Setting(NamedTuple):
    """What the parts of one image are pickled in."""

    own: frozenset[str]
    known: dict[int, Reference]  # by id: what the earlier ones hold
    held: dict[int, str]  # the places of all globals, by id
    packages: tuple[str, ...]  # their folders
    copies: dict[bytes, bytes]  # large pieces, by digest


class Part:
    def __init__(self, name: str, steps: list[Step], setting: Setting) -> None:
        self.name, self.steps = name, steps
        pickler, pieces = _pickled(steps, setting)
        self.pieces = [_copy(piece, setting.copies) for piece in pieces]
        self.references = pickler.references
        self.has_scripts_classes = pickler.has_scripts_classes
        self.definitions = pickler.plain
        self.classes = [x for x in pickler.plain if issubclass(type(x), type)]
        self.memo = memo = {
            id(x := obj.original if issubclass(type(obj), sets.StandIn) else obj): (index, x)
            for index, obj in pickler.memo.copy().values()
        }
        self.met = [x for _, x in memo.values()]
        self._sized = [x for x in self.met if id(type(x)) in _CONTAINERS]
        opaque = [x for x in pickler.opaque if id(x) not in pickler.named]
        self._named = [x for x in pickler.opaque if id(x) in pickler.named]
        opaque += (x for x in self.met if type(x) is bytearray)
        # Other objects may be copied twice, so that no module needs another for an equal value.
        shared = {*map(id, self._sized), *map(id, pickler.plain)}
        shared.update(id(x) for x in opaque if _has_identity(x))
        shared.update(
            x for x in memo.keys() & setting.held.keys() if _is_shared_as_a_global(memo[x][1])
        )
        self.exports: dict[int, Reference] = {
            x: (loading.SHARED, name, memo[x][0]) for x in shared - pickler.named if x in memo
        }
        self.of_threads = [x for x in opaque if issubclass(type(x), threading.local)]
        self.generators = {
            id(x) for x in opaque if randomness.is_generator(x) or streams.is_bare(x)
        }
        self.has_handles = any(str(type(x).__module__).startswith(_HANDLES) for x in opaque)
        holders = [*self._sized, *pickler.plain]
        holders += (x for x in opaque if issubclass(type(x), _STANDARD))
        holders = list({id(x): x for x in holders}.values())
        self._dicts = [x for x in holders if issubclass(type(x), dict)]
        self._seen = tuple(x for x in holders if type(x) is not dict or _shows_its_values(x))
        self._unseen = [x for x in self._dicts if not (type(x) is dict and _shows_its_values(x))]
        self._exact = [x for x in self._dicts if type(x) is dict]
        self._others = [x for x in self._dicts if type(x) is not dict]
        self._sized = [x for x in holders if id(type(x)) in _CONTAINERS]
        self._cells = [x for x in pickler.plain if type(x) is types.CellType]
        self._half_filled = list(filter(_has_empty_slots, pickler.plain))
        attributes = {id(vars(x)) for x in pickler.plain if type(x) is types.FunctionType}
        empty = (x for x in self._dicts if not dict.__len__(x) and id(x) not in attributes)
        self._empty_dicts = list(map(_with_table, empty))
        self._empty_lists = [_with_room(x) for x in self._sized if type(x) is list and not x]
        self._room = self._room_now()
        sets_held = (x for x in self._sized if type(x) is set and not x)
        self._clears = clearing.Watch([*sets_held, *opaque, *pickler.plain])
        self._contents = self._contents_now()
        watched = {*map(id, pickler.plain), *self.references}.difference(map(id, opaque))
        self._outline = Outline(setting.own, opaque, watched, memo)

    @functools.cached_property
    def orders(self) -> list[tuple[set_orders.Order, bool]]:
        """The pickle's own lists and tuples are left out, which nothing else holds."""
        held, found = [step[-1] for step in self.steps], dict[int, Any]()
        seen = {id(x) for x in self.met}
        for x in held:  # which grows
            if id(x) in seen and id(x) not in found and type(x) is not str:
                found[id(x)] = x
                held += gc.get_referents(x) if type(x) is not types.FunctionType else ()
        return list(set_orders.candidates(found.values()))

    @functools.cached_property
    def inner_names(self) -> set[str]:
        """What its lambdas and inner functions use."""
        outer = (x.__code__ for x in self.definitions if type(x) is types.FunctionType)
        inner = (x for code in outer for x in unsent.codes_in(code) if "<" in x.co_qualname)
        functions = (x for x in inner if x.co_name == "<lambda>" or x.co_name[0] != "<")
        return {name for x in functions for code in unsent.codes_in(x) for name in code.co_names}

    @functools.cached_property
    def identities(self) -> set[int]:
        """The ids of what a copy could not stand for: tables' keys, and markers."""
        tables = (*self._dicts, *(x for x in self.met if type(x) in (set, frozenset)))
        keys = (x for table in tables for x in list(_keys_of(table)))
        markers = filter(own_definitions.is_marker, self.definitions)
        return set(map(id, filter(own_definitions.hashes_by_identity, (*keys, *markers))))

    @functools.cached_property
    def numbers(self) -> dict[int, tuple[int, int]]:
        """By id, which a pickle forgets: the index of a container that has each, and its place."""
        found = {}
        for index, holder in self.memo.values():
            if type(holder) in (tuple, list, dict) and len(holder) <= _MOST_SEARCHED:
                for at, x in enumerate(holder.values() if type(holder) is dict else holder):
                    if type(x) is float or type(x) is int:
                        found[id(x)] = index, at
        return found

    def times_held(self, number: object) -> int:
        """This very object, of which a pickle makes one for each place."""
        return self._held.count(id(number).to_bytes(8, sys.byteorder))

    @functools.cached_property
    def _held(self) -> bytes:
        """Ids, in less room than a set would take."""
        holders = [x for x in self.met if type(x) in (tuple, list, dict, set, frozenset)]
        codes = (x.__code__ for x in self.definitions if type(x) is types.FunctionType)
        holders += (x.co_consts for code in codes for x in unsent.codes_in(code))
        named = gc.get_referents(*self._named)  # a library's objects, which go by their names
        holders += named, *(x for x in named if type(x) is dict)
        return array.array("Q", map(id, gc.get_referents(*holders))).tobytes()

    def fits(self, known: dict[int, Reference]) -> bool:
        """Whether it may still follow the parts that hold these."""
        is_same = all(known.get(x) == reference for x, reference in self.references.items())
        return is_same and known.keys().isdisjoint(self.exports.keys())

    def is_current(self) -> bool:
        (sizes, contents), (before, earlier) = self._contents_now(), self._contents
        is_same = sizes == before and are_same(contents, earlier)
        return is_same and not self._was_cleared() and self._outline.is_current()

    def has_lost_objects(self) -> bool:
        """Whether tasks' copies are of no more use, though a new pickle might have the same bytes.

        An equal object may stand for another file, or lack what tasks have cached in its copy.
        """
        gone = {*map(id, self._contents[1])}.difference(map(id, self._contents_now()[1]))
        return self._was_cleared() or any(
            type(self.memo[x][1]) not in ATOMS for x in gone & self.memo.keys()
        )

    def _was_cleared(self) -> bool:
        return self._clears.was_cleared or (
            (now := self._room_now()) != self._room and any(map(operator.lt, now, self._room))
        )

    def _room_now(self) -> list[int]:
        return [*map(dict.__sizeof__, self._empty_dicts), *map(list.__sizeof__, self._empty_lists)]

    def _contents_now(self) -> tuple[list[object], list[Any]]:
        """The collector omits a dictionary's text keys, and the values of an object's own."""
        contents = gc.get_referents(*self._seen)
        contents += itertools.chain.from_iterable(self._exact)
        contents += itertools.chain.from_iterable(map(dict.keys, self._others))
        contents += itertools.chain.from_iterable(map(dict.values, self._unseen))
        sizes: list[object] = [bool(self.classes) and abc.get_cache_token()]
        sizes += map(len, self._sized)
        sizes += map(dict.__len__, self._others)
        sizes += map(len, map(gc.get_referents, self._cells))
        sizes += ((x.__name__, x.__qualname__) for x in self.classes)
        sizes += ([name for _, name, _ in state_of(x)[1]] for x in self._half_filled)
        return sizes, contents


def _keys_of(table: Any) -> Any:
    return dict.keys(table) if issubclass(type(table), dict) else table


def _has_empty_slots(obj: Any) -> bool:
    """A value may then move to another, which the collector would not show."""
    return 0 < (count := _slots_in(type(obj))) != len(state_of(obj)[1]) and count > 1


def _slots_in(kind: type) -> int:
    bases = (vars(x) for x in kind.__mro__ if "__slots__" in vars(x))
    return sum(type(x) is types.MemberDescriptorType for each in bases for x in each.values())


def _shows_its_values(table: dict[Any, Any]) -> bool:
    """To the collector. Those of an object's own may be within that object."""
    return 0 < len(table) <= len(gc.get_referents(table))


def _with_table(empty: dict[Any, Any]) -> Any:
    """Tasks may have filled their copies, and ``clear`` shows only by taking this table away.

    No other thread can run between the two steps.
    """
    steps: list[Any] = [dict.setdefault, dict.pop]
    list(map(operator.call, steps, (empty, empty), (_MARK, _MARK)))
    return empty


def _with_room(empty: list[Any]) -> list[Any]:
    """Likewise. A list keeps the room that it has made for an iterator that fails."""
    with contextlib.suppress(LookupError):
        empty.extend(_Failing())
    return empty


class _Failing:
    def __len__(self) -> int:
        return 1

    def __iter__(self) -> "_Failing":
        return self

    def __next__(self) -> NoReturn:
        raise LookupError


def are_same(first: list[Any], second: list[Any]) -> bool:
    """By identity. No other thread may have these lists."""
    if len(first) != len(second) or len(first) < _MANY:
        return len(first) == len(second) and all(map(operator.is_, first, second))
    return _addresses(first) == _addresses(second)


def _addresses(items: list[Any]) -> bytes:
    """A list has a pointer to them, after its header and its length."""
    start = ctypes.c_void_p.from_address(id(items) + object.__basicsize__ + _WORD).value
    return ctypes.string_at(start or 0, _WORD * len(items))


def _has_identity(obj: Any) -> bool:
    kind: Any = type(obj)
    if issubclass(kind, type):
        return classes.may_need_definition(obj)
    return kind.__hash__ in (None, object.__hash__)


def _is_shared_as_a_global(obj: Any) -> bool:
    """Not one that modules have in common only because a library keeps just one."""
    if callable(obj) or issubclass(type(obj), types.ModuleType | enum.Enum):
        return False
    is_short = type(obj) in (str, bytes) and len(obj) <= LONGEST_ATOM
    return not is_short and type(obj).__module__.partition(".")[0] not in _KEEPERS


def _copy(piece: Any, copies: dict[bytes, bytes]) -> tuple[bytes, bytes]:
    """With its digest, if it is large."""
    if len(piece) < LARGE:
        return b"", bytes(piece)
    if (digest := xxh3_128_digest(piece)) not in copies:
        copies[digest] = bytes(piece)
    return digest, copies[digest]


def _pickled(steps: list[Step], setting: Setting) -> tuple[ImagePickler, list[Any]]:
    """A global that cannot be pickled at all, as when it is too deep, is refused by itself."""
    try:
        return _with_shared_memory(steps, setting)
    except Exception:
        return _with_shared_memory([_checked(step, setting) for step in steps], setting)


def _checked(step: Step, setting: Setting) -> Step:
    for tries_left in reversed(range(_TRIES)):
        try:
            _dump([step], setting)
            break
        except Exception as error:
            if step[0] is not loading.bind:
                raise
            if not tries_left:
                _, named, name, value = step
                reason = images.refusal(f"{named.get('__name__')}.{name}", type(value), error)
                return *step[:3], Call(loading.Unsendable, reason)
    return step


def _with_shared_memory(steps: list[Step], setting: Setting) -> tuple[ImagePickler, list[Any]]:
    pickler, pieces = _dump(steps, setting)
    if shared := sharing.find_shared(pickler, functools.partial(_outside_pandas, steps, setting)):
        for memory in {x for x in shared.values() if type(x) is sharing.Memory}:
            memory.keep_owner()
        return _dump(steps, setting, lambda x: setattr(x, "shared", shared))
    return pickler, pieces


def _outside_pandas(steps: list[Step], setting: Setting) -> list[Any]:
    return sharing.with_arrow(_dump(steps, setting, lambda x: setattr(x, "skips_pandas", True))[0])


def _dump(
    steps: list[Step], setting: Setting, prepare: Callable[[ImagePickler], object] = id
) -> tuple[ImagePickler, list[Any]]:
    file, buffers = io.BytesIO(), list[pickle.PickleBuffer]()
    prepare(pickler := ImagePickler(*setting[:4], file, buffers.append))
    pickler.dump([Call(*step) for step in steps])
    return pickler, [file.getvalue(), *(x.raw() for x in buffers)]
