"""Make the values in an executor's module those that the script has: see ``module_values``.

What is equal already is left as it is, and containers are changed in place, since other objects may
hold them. What differs and cannot be brought is replaced by something that raises when it is used.
"""

import collections
import configparser
import contextlib
import copy
import enum
import pathlib
import types
from typing import Any, Final

from tidegraph.errors import GraphError
from tidegraph.graph.recipes import module_values
from tidegraph.graph.recipes.module_values import CODE, COPY, HOLDER, LOCAL, is_whole, leaf, name_of
from tidegraph.runtime.executor import spared_files
from tidegraph.runtime.executor.module_memos import Memos
from tidegraph.values.unsent import Refusing

_ABSENT: Final = object()
_PLAIN: Final = type(None), bool, int, float, str, bytes


class _Differing(Refusing):
    """It keeps what the import gave, which a later graph's script may have again."""

    def __init__(self, place: str, imported: Any) -> None:
        super().__init__(
            f"{place} is not the same in this task as in your script, and cannot be sent: it is "
            "too large, or belongs to the script's process. Pass "
            "it to the task as an argument, or have the module's import give that value"
        )
        self._imported = imported

    def _refuse(self, *_: Any, **__: Any) -> Any:
        raise GraphError(self._reason)


for _name in (
    *(name for name, method in vars(Refusing).items() if method is Refusing._refuse),
    *("__lt__", "__le__", "__gt__", "__ge__", "__and__", "__or__", "__invert__", "__neg__"),
    *("__pow__", "__enter__", "__exit__", "__next__", "__hash__", "__reduce_ex__"),
):
    setattr(_Differing, _name, _Differing._refuse)


class Matcher:
    def __init__(self, memos: Memos) -> None:
        self.memos = memos
        self._objects: dict[int, Any] = {}  # by the identity of the script's
        self._taken: set[int] = set()  # their own identities

    def match_globals(
        self, module: types.ModuleType, described: dict[str, Any], unfilled: dict[str, Any]
    ) -> None:
        """What tasks have filled in may rest on the old values, so it goes back to ``unfilled``."""
        named, unsent = vars(module), self.memos.unsent(described)
        for name, wanted in described.items():
            if name in self.memos.flagged or name in self.memos.from_pid:
                continue
            if name not in unsent:
                place = f"{module.__name__}.{name}"
                named[name] = self._matched(named.get(name, _ABSENT), wanted, place)
            elif name in unfilled:
                named[name] = (
                    copy.copy(unfilled[name]) if _is_filled(named.get(name)) else named.get(name)
                )

    def forget(self) -> None:
        """The script may have given its objects' identities to others since."""
        self._objects, self._taken = {}, set()

    def _matched(self, value: Any, wanted: Any, place: str) -> Any:
        if type(value) is _Differing:
            value = value._imported
        if _is_temporary(value):
            return value
        if type(wanted) is not tuple:
            return value if type(value) is type(wanted) and repr(value) == repr(wanted) else wanted
        with contextlib.suppress(Exception):  # as when this worker lacks a library
            if (found := self._compound(value, wanted, place)) is not _ABSENT:
                return found
        return _Differing(place, value)

    def _compound(self, value: Any, wanted: Any, place: str) -> Any:
        if wanted[0] == HOLDER:
            return self._holder(value, place, *wanted[1:])
        if wanted[0] == CODE:
            return self._code(value, place, *wanted[1:])
        if wanted[0] == LOCAL:
            return value if _could_be(value, wanted[1]) else _ABSENT
        if wanted[2:]:
            return self._changeable(value, *wanted[1:])
        if wanted in (have := leaf(value), module_values.shrunk(have)):
            return value
        return module_values.load(wanted[1]) if wanted[0] == COPY else _ABSENT

    def _changeable(self, value: Any, pickled: bytes, identity: int) -> Any:
        """An array may have views, and an estimator may be part of a pipeline."""
        value = self._objects.get(identity, _ABSENT if id(value) in self._taken else value)
        if leaf(value) != (COPY, pickled):
            loaded = leaf(new := module_values.load(pickled))
            if type(new) is type(value) and leaf(value) != loaded:
                with contextlib.suppress(Exception):
                    if name_of(type(new)) != "numpy.ndarray":
                        _pour(value, new)
                    elif (value.shape, value.dtype) == (new.shape, new.dtype):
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
        value = self._objects.get(identity, _ABSENT if held and id(value) in self._taken else value)
        inner = module_values.unwrapped(value)
        if not issubclass(type(inner), type | types.FunctionType) or name_of(inner) != name:
            return module_values.load(whole[1]) if whole[0] == COPY else _ABSENT
        self._match_attributes(inner, inner, held, place)
        return self._take(value, identity) if held and value is inner else value

    def _holder(
        self, value: Any, place: str, kind: Any, items: Any, held: dict[str, Any], identity: int
    ) -> Any:
        """One object of the script's is one object here, wherever it is held."""
        if kind[0] != COPY and leaf(type(value)) != kind:
            return _ABSENT
        cls: Any = module_values.load(kind[1]) if kind[0] == COPY else type(value)
        base = next(x for x in cls.__mro__ if x.__module__ in ("builtins", "collections", "types"))
        imported = value if type(value) is cls else base.__new__(cls)
        if type(known := self._objects.get(identity)) is cls:
            value = imported = known
        elif type(value) is not cls or id(value) in self._taken:
            value = cls() if cls.__module__ == "configparser" else base.__new__(cls)
        if base not in (tuple, frozenset):
            self._take(value, identity)
        if issubclass(cls, dict):
            self._match_entries(value, imported, items, place)
        elif base in (list, tuple, set, frozenset):
            have = dict(enumerate(imported))
            found = [self._matched(have.get(i, _ABSENT), x, f"{place}[{i}]") for i, x in items]
            if base in (list, set):
                base.__init__(value, found)
            elif list(map(id, found)) != list(map(id, value)):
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
            self.memos.flagged | self.memos.unsent(held),
        )
        for name, wanted in held.items():
            found = before = have.get(name, _ABSENT)
            is_left = name in left and (name in have or hasattr(type(value), name))
            if not (is_left or (name == "__defaults__" and _has_cache(before, wanted))):
                found = self._matched(before, wanted, f"{place}.{name}")
            if found is not _ABSENT and (found is not before or value is not imported):
                _assign(value, name, found)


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
    if not kind:  # a class, as its own methods refer to it
        return issubclass(type(value), type)
    is_defined = issubclass(type(value), type | types.FunctionType)
    return (name_of(type(value)) == kind and not is_defined) or leaf(value)[0] == LOCAL


def unfilled_in(module: types.ModuleType) -> dict[str, Any]:
    """Just after its import."""
    return {name: copy.copy(x) for name, x in vars(module).items() if not _is_filled(x)}


def _is_filled(value: Any) -> bool:
    return type(value) not in (*_PLAIN, dict, list, set, collections.OrderedDict) or bool(value)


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
    elif issubclass(type(holder), type):
        type.__setattr__(holder, name, value)
    else:
        object.__setattr__(holder, name, value)
