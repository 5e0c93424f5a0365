"""Pickle the analyst's own modules by value, so that none of them is run again.

Their functions, classes and objects are copied as they are, and no hook of theirs runs. What
belongs to a library goes by its name. What each process must own is in ``handles``. Anything else
that cannot be pickled or loaded arrives as a value that raises when it is used.

An image is many pickles. One refers to what an earlier one holds, so what is shared stays shared.
"""

import _abc  # type: ignore[import-not-found]
import collections
import contextlib
import copyreg
import dataclasses
import datetime
import functools
import gc
import io
import logging
import marshal
import pickle
import pkgutil
import sys
import types
from collections.abc import Callable, Collection, Hashable
from typing import Any, Final

import msgspec
from cloudpickle import cloudpickle

from tidegraph.values import (
    arrays,
    authors,
    definitions,
    generic_models,
    randomness,
    sentinels,
    set_tables,
    sets,
    sharing,
    streams,
    unsent,
)
from tidegraph.values.codec import ATOMS, CommonPickler
from tidegraph.values.imaging import (
    handles,
    image_addresses,
    image_caches,
    image_numba,
    image_objects,
    image_registries,
    image_structs,
    image_tables,
)
from tidegraph.values.imaging import image_loading as loading
from tidegraph.values.imaging.image_attributes import (
    HOOKS,
    is_plain,
    left_out,
    state_of,
)
from tidegraph.values.imaging.image_loading import Reference, Unsendable, native_base

_LAYOUT: Final = types.MemberDescriptorType, types.GetSetDescriptorType
_DATA: Final = "builtins", "collections", "numpy", "pandas", "xarray", "datetime", "pathlib"
_DESCRIPTORS: Final = property, staticmethod, classmethod
_METHODS: Final = types.FunctionType, *_DESCRIPTORS
_BINDING: Final = "__get__", "__set__", "__delete__"
_OF_FUNCTIONS: Final = (
    *("__name__", "__qualname__", "__module__", "__doc__"),
    *("__defaults__", "__kwdefaults__", "__annotations__", "__dict__"),
    *(x for x in ["__type_params__"] if hasattr(types.FunctionType, x)),
)
_OF_DATACLASSES: Final = dataclasses.Field, vars(dataclasses)["_DataclassParams"]
_BY_IDENTITY: Final = None, object.__hash__  # what ``__hash__`` is, if no value decides it
_FINDERS: Final = getattr, logging.getLogger
_CACHES: Final = "_abc_impl", "__slotnames__", "__msgspec_cache__"  # in a class
_HELPERS: Final = sets.StandIn, sharing.Memory, sharing.Apart, sharing.InBuffer
_STOOD_IN_FOR: Final = frozenset(map(id, (float, *sets.KINDS)))


class Call:
    """Is replaced by its result as it is loaded."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self.reduced = function, arguments


class Outliner(CommonPickler):
    """Gives each definition only by its identity, to see quickly what values have become."""

    def __init__(self, own: frozenset[str], file: io.BytesIO, keep: Callable[[Any], Any]) -> None:
        super().__init__(file, 5, keep)
        self.own = own
        self.plain: list[Any] = []  # objects of which the collector sees all
        self.opaque: list[Any] = []  # and those whose changes only a pickle shows
        self.named: set[int] = set()  # those of the latter that go by a library's name
        self.refused: list[str] = []
        self.has_scripts_classes = False
        self.place = "a value"  # the global that is being pickled
        self._is_trial = False
        self._by_own_pickle: dict[int, str] = {}  # by id, with their classes' lineages
        self._namespaces: dict[int, dict[str, Any]] = {}

    def reducer_override(self, obj: Any) -> Any:
        if (kind := type(obj)) is Call:
            if obj.reduced[0] is loading.bind:
                self.place = f"{obj.reduced[1][0].get('__name__')}.{obj.reduced[1][1]}"
            return obj.reduced
        if issubclass(kind, _HELPERS):
            return NotImplemented
        try:
            if (reduced := self._definition(obj, kind)) is None:
                self.opaque.append(obj)
                self.plain += [obj] * self._is_own(kind)  # so that modules share it
                reduced = self._value(obj, kind)
                if reduced is NotImplemented:
                    return reduced
                if any(reduced[0] is x for x in _FINDERS):
                    self.named.add(id(obj))
                is_librarys = id(obj) in self.named or reduced[0] is loading.named_if_equal
                added = [] if is_librarys else left_out(obj, reduced, self._is_analysts)
                checked = self._by_own_pickle.pop(id(obj), "")
                return _tolerantly(self.place, reduced, added, checked)
        except RecursionError:
            raise
        except Exception as error:
            self.refused.append(refusal(self.place, kind, error))
            return Unsendable, (self.refused[-1],)
        return reduced

    def _is_own(self, obj: Any) -> bool:
        return type(module := getattr(obj, "__module__", None)) is str and module in self.own

    def _is_analysts(self, kind: type) -> bool:
        return self._is_own(kind) or kind.__module__ in authors.SCRIPT

    def _definition(self, obj: Any, kind: type) -> Any:
        """A reduction of what the collector sees all of, or else ``None``."""
        if kind is types.FunctionType or issubclass(kind, type):
            return self._function_or_class(obj, kind is types.FunctionType)
        if kind is types.CodeType:
            with contextlib.suppress(ValueError):  # something has put objects among its constants
                return marshal.loads, (_marshalled(id(obj), obj),)
            return NotImplemented
        if kind is types.BuiltinFunctionType and type(obj.__self__) is types.ModuleType:
            return NotImplemented if obj is marshal.loads or obj is getattr else None
        if kind is types.CellType:
            self.plain.append(obj)
            return loading.new_cell, (), gc.get_referents(obj), None, None, loading.fill_cell
        if kind is property:
            return kind, (obj.fget, obj.fset, obj.fdel, obj.__doc__)
        if kind in (staticmethod, classmethod) and vars(obj).keys() <= set(_OF_FUNCTIONS):
            return kind, (obj.__func__,)
        if issubclass(kind, _DESCRIPTORS) and (native := native_base(kind)) in _DESCRIPTORS:
            self.plain.append(obj)
            return image_objects.reduce_descriptor(obj, kind, native)
        if issubclass(kind, types.ModuleType) and sys.modules.get(name := obj.__name__) is obj:
            return loading.library, (name,)
        if kind is object:
            self._globals = self._globals or sentinels.Globals()
            if (self._globals.name_of(obj) or ("",))[0] not in self.own:
                return sentinels.reduce_sentinel(obj, self._globals, invent=True)
            self.plain.append(obj)
            return object, ()
        if kind is definitions.CACHED and (self._is_own(obj) or not definitions.is_importable(obj)):
            reduced, is_whole = image_caches.reduce(obj, self.is_whole)
            self.plain += obj, *(x for x in gc.get_referents(obj) if issubclass(type(x), dict))
            self.opaque += [obj] * (not is_whole)
            return reduced
        is_known = self._is_own(kind) or any(kind is x for x in _OF_DATACLASSES)
        if is_known and (reduced := image_objects.reduce(obj, kind, self._can_ignore_hooks)):
            self.plain.append(obj)
            return reduced
        return None

    def _can_ignore_hooks(self, obj: Any) -> bool:
        """An own class's pickle may leave out what the script has set, or look for a global.

        It is still used to leave out what cannot be sent, or a hash that the object has kept.
        """
        kind: Any = type(obj)
        if kind.__hash__ not in _BY_IDENTITY or handles.has_entry(kind):
            return False
        hooked = (x for x in kind.__mro__ if not HOOKS.isdisjoint(vars(x)))
        hooked = (x for x in hooked if x is not object and x is not datetime.tzinfo)
        return all(map(self._is_own, hooked)) and (self._is_trial or self.is_whole(state_of(obj)))

    def _function_or_class(self, obj: Any, is_function: bool) -> Any:
        is_own = self._is_own(obj) or (
            not is_function and image_numba.is_jitclass(obj) and self._is_own(obj.__base__)
        )
        is_homeless = is_function and obj.__module__ is None  # its name would be sought anywhere
        if not (is_own or is_homeless) and cloudpickle._should_pickle_by_reference(obj):
            return NotImplemented
        if is_function and obj.__globals__ is authors.script_globals():
            return None
        if not (is_function or is_own):
            self.has_scripts_classes |= obj.__module__ in authors.SCRIPT
            return None
        return self._defined(obj, is_function)

    def _defined(self, obj: Any, is_function: bool) -> Any:
        return int, (id(obj),)

    def _function(self, function: Any) -> Any:
        named, used = function.__globals__, {}
        home: Any = sys.modules.get(name := named.get("__name__"))
        if getattr(home, "__dict__", None) is not named or named is authors.script_globals():
            home = self._namespaces.setdefault(id(named), {})
            names = {*unsent.names_in(function.__code__).used, "__name__"}
            used = {name: x for name, x in named.copy().items() if name in names}
            self.plain.append(named)
        elif name in self.own:
            home = named
        state = {name: getattr(function, name) for name in _OF_FUNCTIONS}
        made = function.__code__, home, function.__closure__
        return loading.new_function, made, (state, used), None, None, loading.fill_function

    def _value(self, obj: Any, kind: type) -> Any:
        if kind is types.FunctionType and self._is_own(obj):  # the script's, with a module's name
            return self._function(obj)
        if not issubclass(kind, logging.Logger) and (place := self._in_library(obj, kind)):
            if kind.__eq__ is not object.__eq__ and not isinstance(obj, Collection):
                with contextlib.suppress(Exception):  # the script may have put it there
                    return loading.named_if_equal, (place, pickle.dumps(obj, 5))
            self.named.add(id(obj))
            return pkgutil.resolve_name, (place,)
        if kind.__name__ == "curry" and self._is_own(obj):  # toolz's, which would go by its name
            return self._by_name(obj, kind)
        if (reduced := handles.reduce(obj, self.own, self.is_whole)) is not NotImplemented:
            return reduced
        if issubclass(kind, msgspec.Struct) and self._is_own(kind):
            return image_structs.new_object, (kind, msgspec.structs.asdict(obj))
        if randomness.is_generator(obj) or streams.is_bare(obj):
            return obj.__reduce_ex__(5)  # the executor watches it once it is in its module
        if (reduced := super().reducer_override(obj)) is not NotImplemented:
            return reduced
        if issubclass(kind, type | types.FunctionType):
            return NotImplemented
        reduce = self.dispatch_table.get(kind) if isinstance(kind, Hashable) else None
        reduced = reduce(obj) if reduce else obj.__reduce_ex__(5)
        if type(reduced) is str or (reduced[0] is getattr and self._is_module(reduced[1][0])):
            return self._by_name(obj, kind)
        if not str(kind.__module__).startswith(("tidegraph.", "numpy.dtypes")):
            self._by_own_pickle[id(obj)] = sys.intern(" ".join(x.__name__ for x in kind.__mro__))
        if reduced[0] is vars(copyreg)["__newobj__"] and not reduced[1][1:]:
            return loading.new_or_bare, *reduced[1:]
        return image_numba.amended(obj, reduced)

    def _is_module(self, obj: Any) -> bool:
        return issubclass(type(obj), types.ModuleType) and obj.__name__ in self.own

    def _by_name(self, obj: Any, kind: type) -> Any:
        """Its own pickle is only a name, which is no use if that is in the image."""
        if not (self._is_own(obj) or self._is_own(kind)):
            pickle.dumps(obj)
            self.named.add(id(obj))
            return NotImplemented
        if native_base(kind) is not object:
            raise TypeError("it pickles by its name")
        made = kind, object, ()
        return loading.new_object, made, state_of(obj), None, None, loading.fill_object

    def _in_library(self, obj: Any, kind: type) -> str:
        """Data goes by value wherever it is, but a marker of NumPy's or xarray's does not."""
        if self._is_own(kind) or not (place := self._place_in_library(obj)):
            return ""
        package = str(kind.__module__).partition(".")[0]
        is_misnamed = kind is type and obj.__module__ not in sys.modules  # as C code may leave one
        if package not in _DATA or kind is types.MappingProxyType or is_misnamed:
            return place
        if kind is types.MethodType:  # such as ``random.choice``
            kind = type(obj.__self__)
            package = str(kind.__module__).partition(".")[0]
        is_marker = (
            type(hashed := kind.__hash__) is types.FunctionType
            or hashed is vars(object)["__hash__"]
        )
        is_at_home = place.partition(":")[0].partition(".")[0] == package != "pathlib"
        return place if is_marker and is_at_home and not issubclass(kind, Collection) else ""

    def _place_in_library(self, obj: Any) -> str:
        module, name = _held_by_libraries(len(sys.modules), self.own).get(id(obj), ("", ""))
        is_there = module and vars(sys.modules.get(module, sys)).get(name) is obj
        return f"{module}:{name}" if is_there else ""

    def is_whole(self, value: Any) -> bool:
        """Whether nothing in it would be refused."""
        if type(value) in ATOMS or (type(value) is tuple and all(map(self.is_whole, value))):
            return True
        if id(value) in _on_trial:  # it holds itself
            return True
        _on_trial.add(id(value))
        try:
            (trial := Outliner(self.own, io.BytesIO(), lambda _: None))._is_trial = True
            trial.dump(value)
        finally:
            _on_trial.discard(id(value))
        return not trial.refused


_on_trial: Final[set[int]] = set()


class ImagePickler(sets.StandingIn, Outliner):
    """Of one part. ``known`` has a reference for each object, by its id, that it must not copy."""

    def __init__(
        self,
        own: frozenset[str],
        known: dict[int, Reference],
        held: Collection[int],
        packages: tuple[str, ...],
        file: io.BytesIO,
        keep: Callable[[Any], Any],
    ) -> None:
        """``held`` are the ids of the modules' globals, and ``packages`` their folders."""
        self._known, self._held, self._packages = known, held, packages
        self.references: dict[int, Reference] = {}  # those that it has used
        self._in_libraries = _held_by_libraries(len(sys.modules), own)
        self._room = 8 * set_tables.MOST_ARRANGED**2
        super().__init__(own, file, keep)

    def persistent_id(self, obj: Any) -> Any:
        if (identity := id(obj)) in self._in_libraries and (marker := self._marker(obj)):
            return marker
        if identity in self._known:
            reference = self.references[identity] = self._known[identity]
            return reference
        if (kind := type(obj)) is str:
            is_path = self._packages and obj.startswith(self._packages)
            return (loading.PATH, marshal.dumps(obj, 2), None) if is_path else None
        if kind is int:
            is_address = image_addresses.may_be_one(obj) and obj in self._reachable
            return Call(id, self._reachable[obj]) if is_address else None
        is_table = kind is dict or kind is set or kind is frozenset
        if is_table and identity not in self._stand_ins and image_tables.has_own_keys(obj):
            self._stand_ins[identity] = (
                image_tables.Dictionary(obj)
                if kind is dict
                else image_tables.Checked(self.stand_in_for(obj))
            )
        if is_table and identity in self._stand_ins:
            return self._stand_ins[identity]
        return super().persistent_id(obj) if id(kind) in _STOOD_IN_FOR else None

    @functools.cached_property
    def _reachable(self) -> dict[int, Any]:
        return image_addresses.reachable(self.own)

    def _marker(self, obj: Any) -> Reference | None:
        """Such as ``argparse.SUPPRESS`` or ``numpy.inf``. A name needs only to be interned."""
        if (kind := type(obj)) is str:
            is_shared = len(obj) < 2 or obj.startswith(self._packages)
        else:
            is_shared = not (kind is float and obj == obj) and not (kind is int and abs(obj) > 256)
        if is_shared or not (place := self._place_in_library(obj)) or place.endswith("__"):
            return None
        is_interned = kind is str and sys.intern(obj[:1] + obj[1:]) is obj
        return loading.MARKER, b"" if is_interned else place.encode(), marshal.dumps(obj, 2)

    def stand_in_for(self, members: Any) -> sets.StandIn:
        """A plain set that keeps its order takes much room, so only the first few are plain."""
        self._room -= min(len(members), set_tables.MOST_ARRANGED) ** 2
        return _PlainStandIn(members) if self._room > 0 else sets.StandIn(members)

    def _defined(self, obj: Any, is_function: bool) -> Any:
        self.plain.append(obj)
        return self._function(obj) if is_function else self._class(obj)

    def _class(self, kind: Any) -> Any:
        if image_numba.is_jitclass(kind):
            return image_numba.reduce_jitclass(kind)
        if type(kind) is type(msgspec.Struct):
            return self._struct(kind)
        if native_base(type(kind)) is not type:
            raise TypeError("C code lays its objects out")
        (own,) = gc.get_referents(vars(kind))
        self.plain.append(own)
        layout = [k for k, x in own.items() if type(x) in _LAYOUT and x.__objclass__ is kind]
        body = {"__module__": kind.__module__, "__qualname__": kind.__qualname__}
        body |= {"__slots__": layout} if "__slots__" in own else {}
        state = {k: x for k, x in own.items() if k not in (*layout, *_CACHES)}
        virtual = None
        if "_abc_impl" in own:
            virtual = [x for held in _abc._get_dump(kind)[0] if (x := held()) is not None]
        names = sorted(state, key=lambda name: _urgency(name, state[name]))
        steps = [Call(loading.assign, kind, name, _attribute(state[name])) for name in names]
        steps += (
            Call(image_registries.enter, *x) for x in image_registries.entries(kind, self.own)
        )
        steps += [Call(generic_models.note, kind)] * bool(generic_models.subscript_of(kind))
        steps += (
            Call(image_registries.register, x, kind)
            for x in image_registries.abstract(kind, self.own)
        )
        made = type(kind), kind.__name__, kind.__bases__, body, virtual is not None
        rest = steps, list(state), virtual
        return loading.new_class, made, rest, None, None, loading.finish_class

    def _struct(self, kind: Any) -> Any:
        (own,) = gc.get_referents(vars(kind))
        self.plain.append(own)
        state = {k: x for k, x in own.items() if type(x) not in _LAYOUT and k not in _CACHES}
        steps = [Call(loading.assign, kind, name, _attribute(x)) for name, x in state.items()]
        rest = steps, list(state), None
        return *image_structs.reduce_class(kind), rest, None, None, loading.finish_class

    def _reduce_array(self, array: Any) -> Any:
        owner = sharing.owner(array)
        is_elsewhere = owner is not array and id(owner) in self._known and id(owner) in self._held
        if is_elsewhere and array.size and owner.flags.forc and not owner.dtype.hasobject:
            return sharing.reduce_view_of(owner, array)
        reduced = super()._reduce_array(array)
        if reduced is NotImplemented or arrays.is_writeable(array) or not _is_fixed(array):
            return reduced
        return sharing.read_only, (Call(reduced[0], *reduced[1]),)


class _PlainStandIn(sets.StandIn):
    def __reduce__(self) -> Any:
        make, arguments = super().__reduce__()
        is_small = arguments and len(self.original) <= set_tables.MOST_ARRANGED
        return loading.plain_set if is_small else make, arguments


def refusal(place: str, kind: type, error: BaseException) -> str:
    return f"{place} holds a {kind.__name__} that cannot be sent ({error})"


def _urgency(name: str, value: Any) -> int:
    """Of a class's attribute, since the objects among its others may need it as they are loaded."""
    if name == "__parameters__" or is_plain(value):
        return 0
    return 1 if issubclass(type(value), _METHODS) else 2


def _attribute(value: Any) -> Any:
    """Of a class."""
    if (kind := type(value)) in _METHODS:
        return value
    methods = tuple(x for x in _BINDING if any(x in vars(base) for base in kind.__mro__))
    return Call(loading.as_descriptor, value, methods) if methods else value


def _is_fixed(array: Any) -> bool:
    owner = sharing.owner(array)
    is_own_memory = owner.base is None or type(owner.base) is bytes
    return is_own_memory and not (arrays.is_writeable(array) or arrays.is_writeable(owner))


@functools.lru_cache(maxsize=1 << 16)
def _marshalled(_identity: int, code: types.CodeType) -> bytes:
    """The same each time, though ``marshal`` goes by reference counts."""
    return marshal.dumps(code)


@functools.lru_cache(maxsize=1)
def _held_by_libraries(_count: int, own: frozenset[str]) -> dict[int, tuple[str, str]]:
    """The module that was first to finish loading is the one that made it."""
    skipped = {*authors.SCRIPT, "builtins", "tidegraph"}
    return {
        id(value): ("", "") if name in own else (name, key)
        for name, module in reversed(sys.modules.copy().items())
        if type(module) is types.ModuleType and name.partition(".")[0] not in skipped
        for key, value in reversed(vars(module).copy().items())
    }


def _tolerantly(place: str, reduced: Any, attributes: list[Any], lineage: str) -> Any:
    """So that an object which cannot be loaded takes no other with it."""
    make, arguments, state, items, pairs, fill = (*reduced, None, None, None, None)[:6]
    pairs = list(pairs or ())
    is_table = make is collections.OrderedDict or make is collections.defaultdict
    if is_table and state is None and image_tables.has_own_keys(x for x, _ in pairs):
        fill, state, pairs = image_tables.fill, (make, pairs), []
    rest = place, fill, state, list(items or ()), pairs, attributes
    if state is None and not any(rest[3:]):
        return loading.attempt, (place, make, arguments, lineage)
    return (
        loading.attempt,
        (place, make, arguments, lineage),
        rest,
        None,
        None,
        loading.attempt_to_fill,
    )
