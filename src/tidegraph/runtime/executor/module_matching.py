"""Make the values in an executor's module those that the script has: see ``module_values``.

What is equal already is left as it is, and containers are changed in place, since other objects may
hold them. What differs and cannot be brought is replaced by something that raises when it is used.
"""

import collections
import configparser
import contextlib
import copy
import enum
import os
import pathlib
import re
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Final

from tidegraph.errors import GraphError
from tidegraph.graph.recipes import class_defaults, module_values
from tidegraph.graph.recipes.imports import Packed
from tidegraph.graph.recipes.likenesses import files_of
from tidegraph.graph.recipes.module_memos import Memos
from tidegraph.graph.recipes.module_values import (
    ABOVE,
    CODE,
    COPY,
    HOLDER,
    KEPT,
    LOCAL,
    is_whole,
    leaf,
    name_of,
)
from tidegraph.runtime.executor import getters, lent_orders, shipped, spared_files
from tidegraph.values import sets
from tidegraph.values.unsent import Refusing

_ABSENT: Final = object()
_BARS: Final = (
    "tqdm.",
    "rich.progress.",
)  # of progress, without which a module gives the same answers
_PLAIN: Final = type(None), bool, int, float, str, bytes


class _Differing(Refusing):
    """It keeps what the import gave, which a later graph's script may have again."""

    def __init__(self, place: str, imported: Any) -> None:
        super().__init__(
            f"{place} is not the same in this task as in your script, and cannot be sent: it is "
            "too large, belongs to the script's process, or was opened from another file. Pass "
            "it to the task as an argument, or have the module's import give that value"
        )
        self._imported = imported

    def _refuse(self, *_: Any, **__: Any) -> Any:
        raise GraphError(self._reason)

    def __deepcopy__(self, _: Any) -> "_Differing":
        return self


for _name in (
    *(name for name, method in vars(Refusing).items() if method is Refusing._refuse),
    *("__lt__", "__le__", "__gt__", "__ge__", "__and__", "__or__", "__invert__", "__neg__"),
    *("__pow__", "__enter__", "__exit__", "__next__", "__hash__", "__reduce_ex__"),
):
    setattr(_Differing, _name, _Differing._refuse)


class Matcher:
    def __init__(self, memos: Memos) -> None:
        self.memos = memos
        self.edited: set[str] = set()  # modules whose lines may have moved
        self._objects: dict[int, Any] = {}  # by the identity of the script's
        self._taken: set[int] = set()  # their own identities
        self._counterparts: dict[int, Any] = {}  # likewise, of what cannot be compared
        self._brought: dict[int, Any] = {}  # and of what came apart, with this graph
        self._displaced: dict[str, tuple[Any, Any]] = {}  # by place: such a value, and the import's
        self._overwritten: dict[int, Any] = {}  # copies of the import's large arrays, by digest
        self._written: set[int] = set()  # the identities of those arrays
        self._packed: Any = None  # of the module that is being matched
        self._name = ""  # of its global that is
        self._fetch: Callable[[slice], Any] = repr

    def match_globals(
        self,
        module: types.ModuleType,
        packed: Packed,
        names: Iterable[str],
        unfilled: dict[str, Any],
        fetch: Callable[[slice], Any],
    ) -> None:
        """What tasks have filled in may rest on the old values, so it goes back to ``unfilled``."""
        named, unsent = vars(module), self.memos.unsent(packed.described, _sent(packed))
        for name in sorted(names, key=packed.changed.__contains__):  # which may hold the others
            place, wanted = f"{module.__name__}.{name}", packed.described[name]
            if name in self.memos.flagged or name in self.memos.from_pid:
                continue
            if name in packed.scratch and name in named:
                named[name] = _beside(self.made(wanted, packed, name, fetch), named[name])
            elif name not in unsent:
                with self._about(packed, name, fetch):
                    named[name] = self._matched(named.get(name, _ABSENT), wanted, place)
            elif name in unfilled:
                named[name] = (
                    copy.copy(unfilled[name]) if _is_filled(named.get(name)) else named.get(name)
                )
            elif is_refused(named.get(name)) and named[name]._imported is not _ABSENT:
                named[name] = named[name]._imported

    def made(
        self,
        wanted: Any,
        packed: Packed,
        name: str,
        fetch: Callable[[slice], Any],
        within: Any = _ABSENT,
    ) -> Any:
        """A value for a global, with no regard to what it shares. ``within`` is changed to it."""
        with (matcher := Matcher(self.memos if within is not _ABSENT else Memos()))._about(
            packed, name, fetch
        ):
            return matcher._matched(within, wanted, name)

    def counterpart(self, identity: int) -> Any:
        """Of an object that one of the script's modules holds, if that has been matched."""
        return self._objects.get(identity, self._counterparts.get(identity))

    def forget(self) -> None:
        """The script may have given its objects' identities to others since."""
        self._objects, self._taken, self._counterparts = {}, set(), {}

    def forget_graph(self) -> None:
        self._brought = {}

    @contextlib.contextmanager
    def _about(self, packed: Packed, name: str, fetch: Callable[[slice], Any]) -> Iterator[None]:
        """To match one global may import another module, and match that."""
        before = self._packed, self._name, self._fetch
        self._packed, self._name, self._fetch = packed, name, fetch
        try:
            yield
        finally:
            self._packed, self._name, self._fetch = before

    @property
    def _apart(self) -> Any:
        return self._packed.apart.get(self._name, {})

    def _matched(self, value: Any, wanted: Any, place: str) -> Any:
        if is_refused(value):
            value = value._imported
        if place in self._displaced and self._displaced[place][0] is value:
            value = self._displaced.pop(place)[1]
        if _is_temporary(value):
            return value
        is_drawn = KEPT in place and self._name in self.memos.drawn and _has_random_id(value)
        if is_drawn and (type(wanted) is not str or _has_random_id(wanted)):
            return value  # tasks would take no turns at a file that the script's names
        if shipped.holds(value) and os.path.exists(value):  # as in ``HERE = dirname(__file__)``
            found = self._matched(_ABSENT, wanted, place)
            is_same = type(found) is type(value) and os.path.basename(found) == os.path.basename(
                value
            )
            is_imported = is_same and self._name not in self._packed.changed
            return value if is_imported and not shipped.can_read(found) else found
        if type(wanted) is not tuple:
            return value if type(value) is type(wanted) and repr(value) == repr(wanted) else wanted
        with contextlib.suppress(Exception):  # as when this worker lacks a library
            if (found := self._compound(value, wanted, place)) is not _ABSENT:
                return found
        return _Differing(place, value)

    def _compound(self, value: Any, wanted: Any, place: str) -> Any:
        if wanted[0] == HOLDER:
            return self._holder(value, place, *wanted[1:])
        if wanted[0] == ABOVE:
            return value if callable(value) else self._objects.get(wanted[1], value)
        if wanted[0] == CODE:
            return self._code(value, place, *wanted[1:])
        if wanted[0] == LOCAL and value is None and wanted[1].startswith(_BARS):
            return None
        if wanted[2:] and wanted[2] in self._apart:
            if (found := self._bring(value, *wanted)) is not value and found is not _ABSENT:
                self._displaced[place] = found, value
            return found
        if wanted[0] == LOCAL:
            if not _could_be(value, wanted[1].partition(" ")[0]):
                return _ABSENT
            if _leads_elsewhere(value, dict(self._packed.opened).get(wanted[2])):
                return _ABSENT
            self._counterparts[wanted[2]] = value
            return value
        if wanted[0] == COPY and wanted[2:]:
            return self._changeable(value, *wanted[1:])
        if _is_as_described(value, *wanted[:2]):
            return value
        if wanted[0] == COPY:
            return module_values.load(wanted[1])
        return self._filled(value, self._overwritten[wanted[1]].copy("K"))

    def _bring(self, value: Any, kind: int, mark: Any, identity: int) -> Any:
        if identity in self._counterparts:  # the script has only moved it
            return self._counterparts[identity]
        if identity not in self._brought:
            if (where := self._apart[identity]) is None:
                return _ABSENT
            if module_values.is_database(value) and identity not in self._packed.new:
                value.commit()
                value.deserialize(self._fetch(where))  # in place, so it keeps its functions
            elif (
                kind == LOCAL or identity in self._packed.new or isinstance(value, set | frozenset)
            ):
                value = self._fetch(where)
                if type(value) in (sets.OrderedSet, sets.OrderedFrozenSet):
                    value = sets.with_order(value._base, list(value))
            elif not _is_as_described(value, kind, mark):
                value = self._filled(value, self._fetch(where))
            self._brought[identity] = value
        return self._brought[identity]

    def _filled(self, value: Any, new: Any) -> Any:
        """A large array may have views. Another graph may want it as it was imported."""
        if not _fits(value, new):
            return new
        if id(value) not in self._written:
            self._written.add(id(value))
            self._overwritten[module_values.shrunk(leaf(value))[1]] = value.copy("K")
        value[...] = new
        return value

    def _changeable(self, value: Any, pickled: bytes, identity: int) -> Any:
        """An array may have views, and an estimator may be part of a pipeline.

        If the script has put another in its place, those are still the old one's.
        """
        is_other = id(value) in self._taken or identity in self._packed.new
        value = self._objects.get(identity, _ABSENT if is_other else value)
        if leaf(value) != (COPY, pickled):
            loaded = leaf(new := module_values.load(pickled))
            if type(new) is type(value) and leaf(value) != loaded:
                with contextlib.suppress(Exception):
                    if name_of(type(new)) != "numpy.ndarray":
                        _pour(value, new)
                    elif _fits(value, new):
                        value[...] = new
            value = value if leaf(value) == loaded else new
        return self._take(value, identity)

    def _take(self, value: Any, identity: int) -> Any:
        self._taken.discard(id(self._objects.get(identity)))
        self._objects[identity] = value
        self._taken.add(id(value))
        return value

    def _code(
        self, value: Any, place: str, name: str, whole: Any, held: dict[str, Any], identity: int
    ) -> Any:
        kept, held = held.get(KEPT), {key: x for key, x in held.items() if key != KEPT}
        value = self._objects.get(identity, _ABSENT if held and id(value) in self._taken else value)
        value = self._counterparts.get(whole[-1], value)
        inner = module_values.unwrapped(value)
        if not issubclass(type(inner), type | types.FunctionType):
            return self._definition(value, whole, place)
        if not self._is_named(inner, name):
            is_namesake = name_of(inner).partition(":")[0] == name.partition(":")[0]
            is_edit = is_namesake and self._is_edited(inner) and "<lambda>" not in name
            found = value if is_edit else self._definition(value, whole, place)
            is_wrapped = found is value and not is_edit and self._name in self._packed.changed
            return _ABSENT if is_wrapped else found  # by the script, under the same name
        if whole[2:]:
            self._counterparts[whole[2]] = value
        cases = dict(inner.registry) if module_values.is_generic(inner) else {}
        self._match_attributes(inner, inner, held, place)
        if cases:
            for kind in cases.keys() - inner.registry.keys():  # from a task's own import
                inner.register(kind, cases[kind])
            inner._clear_cache()
        if module_values.is_getter(value):
            getters.amend(value, kept and self._later(kept, place + KEPT))
        return self._take(value, identity) if held and value is inner else value

    def _later(self, wanted: Any, place: str) -> Callable[[Any], Any]:
        about = self._packed, self._name, self._fetch

        def match(value: Any) -> Any:
            with self._about(*about):
                return self._matched(value, wanted, place)

        return match

    def _definition(self, value: Any, whole: Any, place: str) -> Any:
        if whole[0] == COPY:
            return module_values.load(whole[1])
        if whole[2] in self._apart:
            return self._compound(value, whole, place)
        return self._counterparts.get(whole[2], _ABSENT)

    def _is_edited(self, defined: Any) -> bool:
        is_function = type(defined) is types.FunctionType
        return is_function and defined.__globals__.get("__name__") in self.edited

    def _is_named(self, defined: Any, name: str) -> bool:
        """By its line, or else by its code: see ``name_of``."""
        telling = slice(0, 3, 2) if self._is_edited(defined) else slice(2)
        return name_of(defined).split(":")[telling] == name.split(":")[telling]

    def _set(self, value: Any, place: str, cls: type, items: Any, identity: int) -> Any:
        """In the script's order, if that of a list or an array may have come from it."""
        value = self._objects.get(identity, _ABSENT if id(value) in self._taken else value)
        own: Any = value if issubclass(type(value), cls) else None
        have = dict(enumerate(own or ()))
        found = [self._matched(have.get(i, _ABSENT), x, f"{place}[{i}]") for i, x in items]
        if self._name in self._packed.lenders:
            if own is None or not _holds(own, found):
                if own is not None:
                    lent_orders.note(found)
                own = sets.with_order(cls, found, own if cls is set else None)
        elif own is None or (cls is frozenset and own != set(found)):
            own = cls(found)
        elif own != set(found):
            type(own).__init__(own, found)
        return self._take(own, identity)

    def _holder(
        self, value: Any, place: str, kind: Any, items: Any, held: dict[str, Any], identity: int
    ) -> Any:
        """One object of the script's is one object here, wherever it is held."""
        if kind[0] != COPY and leaf(type(value)) != kind:
            return _ABSENT
        cls: Any = module_values.load(kind[1]) if kind[0] == COPY else type(value)
        if cls in (set, frozenset):
            return self._set(value, place, cls, items, identity)
        base = next(x for x in cls.__mro__ if x.__module__ in ("builtins", "collections", "types"))
        imported = value if type(value) is cls else base.__new__(cls)
        if type(known := self._objects.get(identity)) is cls:
            value = imported = known
        elif type(value) is not cls or id(value) in self._taken:
            value = cls() if cls.__module__ == "configparser" else base.__new__(cls)
        if base not in (tuple, frozenset) or (held and len(value) == len(items)):
            self._take(value, identity)
        if issubclass(cls, dict):
            self._match_entries(value, imported, items, place)
        elif base in (list, tuple, set, frozenset):
            have = dict(enumerate(imported))
            found = [self._matched(have.get(i, _ABSENT), x, f"{place}[{i}]") for i, x in items]
            if base in (list, set):
                base.__init__(value, found)
            elif not _holds(value, found):
                value = base.__new__(cls, found)
        self._match_attributes(value, imported, held, place)
        if issubclass(cls, configparser.RawConfigParser):
            value._proxies |= {x: configparser.SectionProxy(value, x) for x in value._sections}
        return value

    def _match_entries(self, value: Any, imported: Any, items: Any, place: str) -> None:
        base: Any = collections.OrderedDict if isinstance(value, collections.OrderedDict) else dict
        keys, found = dict(enumerate(base.keys(imported))), {}
        for at, (described, item) in enumerate(items):
            key = self._matched(keys.get(at, _ABSENT), described, place)
            found[key] = self._matched(base.get(imported, key, _ABSENT), item, f"{place}[{key!r}]")
        base.clear(value)
        for key, item in found.items():
            base.__setitem__(value, key, item)

    def _match_attributes(
        self, value: Any, imported: Any, held: dict[str, Any], place: str
    ) -> None:
        if not held:
            return
        have, left = (
            module_values.attributes_of(imported),
            self.memos.flagged | self.memos.unsent(held, _sent(self._packed)),
        )
        for name, wanted in held.items():
            found = before = have.get(name, _ABSENT)
            is_left = name in left and (
                value is imported or name in have or hasattr(type(value), name)
            )
            if not (is_left or (name == "__defaults__" and _has_cache(before, wanted))):
                found = self._matched(before, wanted, f"{place}.{name}")
            if found is not _ABSENT and (found is not before or value is not imported):
                _assign(value, name, found)


def is_refused(value: Any) -> bool:
    return type(value) is _Differing


def _sent(packed: Packed) -> set[int]:
    return {identity for parts in packed.apart.values() for identity in parts if parts[identity]}


def _holds(value: Any, items: list[Any]) -> bool:
    return list(map(id, value)) == list(map(id, items))


def _is_as_described(value: Any, kind: int, mark: Any) -> bool:
    return (kind, mark) in (have := leaf(value), module_values.shrunk(have)[:2])


def _fits(value: Any, new: Any) -> bool:
    if type(value) is not type(new) or name_of(type(new)) != "numpy.ndarray":
        return False
    return bool(value.flags.writeable and (value.shape, value.dtype) == (new.shape, new.dtype))


def _beside(scripts: Any, own: Any) -> Any:
    """This process's name for a scratch file, in the script's folder."""
    if not isinstance(own, str | pathlib.PurePath) or _is_temporary(own):
        return own
    return type(scripts)(os.path.join(os.path.dirname(scripts), os.path.basename(own)))


def _pour(value: Any, new: Any) -> None:
    vars(value).update({name: _poured(vars(value).get(name), x) for name, x in vars(new).items()})


def _poured(value: Any, new: Any) -> Any:
    """The new value, but with the estimators of the old."""
    if type(value) is not type(new):
        return new
    if type(new) in (list, tuple) and len(value) == len(new):
        return type(new)(map(_poured, value, new))
    if not hasattr(type(new), "fit"):
        return new
    _pour(value, new)
    return value


def _has_cache(defaults: tuple[Any, ...], wanted: Any) -> bool:
    """As in ``def load(name, _cache={})``."""
    return dict in map(type, defaults) and not is_whole(wanted)


def _could_be(value: Any, kind: str) -> bool:
    """Whether it is this process's own counterpart of an object of that class."""
    if value is _ABSENT or type(value) in _PLAIN:
        return False
    is_defined = issubclass(type(value), type | types.FunctionType)
    return (name_of(type(value)) == kind and not is_defined) or leaf(value)[0] == LOCAL


def _leads_elsewhere(value: Any, scripts: list[str] | None) -> bool:
    """Unless to this process's own file, or to a namesake of one that this machine lacks."""
    if not scripts:
        return False
    visible = set(map(os.path.realpath, scripts))
    if not (others := [x for x in files_of(value) if os.path.realpath(x) not in visible]):
        return False  # without opening it, since closing would end SQLite's locks
    unseen = {os.path.basename(x) for x in scripts if x[0] == "/" and not shipped.can_read(x)}
    own = rf"/\.cache/|\.tidegraph-|(?<!\d){os.getpid()}(?!\d)"
    return not all(
        os.path.basename(x) in unseen or _is_temporary(x) or shipped.holds(x) or re.search(own, x)
        for x in others
    )


def unfilled_in(module: types.ModuleType) -> dict[str, Any]:
    """Just after its import."""
    return {name: copy.copy(x) for name, x in vars(module).items() if not _is_filled(x)}


def _is_filled(value: Any) -> bool:
    return type(value) not in (*_PLAIN, dict, list, set, collections.OrderedDict) or bool(value)


def _has_random_id(value: Any) -> bool:
    is_text = issubclass(type(value), str | pathlib.PurePath) or name_of(type(value)) == "uuid.UUID"
    return is_text and bool(re.search("[0-9a-f]{8}", str(value)))


def _is_temporary(value: Any) -> bool:
    """Executors that shared a scratch folder would read each other's files."""
    is_path = issubclass(type(value), str | pathlib.PurePath)
    return is_path and any(name in str(value) for name in spared_files.temporary_names)


def _assign(holder: Any, name: str, value: Any) -> None:
    if type(holder) is types.FunctionType and name in (free := holder.__code__.co_freevars):
        (holder.__closure__ or ())[free.index(name)].cell_contents = value
    elif issubclass(type(holder), enum.EnumType):
        if holder._member_type_ is not object:
            raise TypeError("a member that is a number or a text cannot be changed")
        holder[name]._value_ = value
        holder._value2member_map_.clear()
        holder._value2member_map_.update({member._value_: member for member in holder})
    elif issubclass(type(holder), type) and "__." in name:
        class_defaults.assign(holder, name, value)
    elif issubclass(type(holder), type):
        type.__setattr__(holder, name, value)
    else:
        object.__setattr__(holder, name, value)
