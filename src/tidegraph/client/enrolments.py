"""Find where a library has noted an own class, as its metaclass or ``__init_subclass__`` may.

Neither runs for a class of an image, so those entries of the library's tables travel with it.
"""

import gc
import sys
import weakref
from collections.abc import Collection, Iterable, Iterator
from types import BuiltinFunctionType, FunctionType, MethodDescriptorType, ModuleType
from typing import Any, Final

from tidegraph.client.library_state import ATOMS, is_cache, package_of
from tidegraph.values.image_loading import ATTRIBUTE, ITEM, MEMBER, Route, enrol
from tidegraph.values.image_numba import is_jitclass

_TABLES: Final = dict, weakref.WeakValueDictionary
_CODE: Final = FunctionType, BuiltinFunctionType, MethodDescriptorType, property, classmethod
_NO_ENTRIES: Final = frozenset(map(id, (*ATOMS, *_CODE, ModuleType)))  # as attributes
_DEEPEST: Final = 3  # both of tables within a variable, and of a class within an entry
_MOST_PARTS: Final = 64  # of an object in an entry

Step = tuple[Any, str, Route, Any]

_last: Final[list[dict[Any, Any]]] = [{}, {}]  # the classes, by id, and their steps


def steps(classes: Iterable[type], own: Collection[str]) -> dict[str, list[Step]]:
    """That make those entries again, by the names of the classes' modules."""
    told = {id(x): (x, y) for x in classes if (y := _told_of(x, own))}
    if told.keys() != _last[0].keys():
        _last[:] = told, _searched({y for _, x in told.values() for y in x}, own)
    return _last[1]


def _searched(packages: set[str], own: Collection[str]) -> dict[str, list[Step]]:
    found: dict[str, list[Step]] = {}
    search = _Search(packages, own)
    for name, module in sys.modules.copy().items() if packages else ():
        if package_of(name) in packages and type(module) is ModuleType and name not in own:
            for home, route, value in search.within(module, name, ()):
                found.setdefault(home, []).append((enrol, name, route, value))
    return found


def entered(packages: set[str], own: Collection[str]) -> list[Any]:
    """The keys and values in those libraries' tables that hold a class of these modules."""
    search = _Search(packages, own)
    found = (x for each in _searched(packages, own).values() for x in each)
    return [y for *_, route, x in found for y in (route[-1][1], x) if search._home_of(y)]


def _told_of(kind: type, own: Collection[str]) -> set[str]:
    """The libraries whose code ran as it was defined. Python's own keep no such table."""
    if is_jitclass(kind):  # numba makes it again, with its entries
        return set()
    hooks = [x for x in kind.__mro__[1:] if "__init_subclass__" in vars(x)]
    homes = {str(x.__module__) for x in (*hooks, *type.mro(type(kind)))}
    if not (told := {x for x in homes if _is_library(x, own)}):
        return set()
    told.update(str(x.__module__) for x in kind.__mro__ if _is_library(str(x.__module__), own))
    return set(map(package_of, told))


def _is_library(module: str, own: Collection[str]) -> bool:
    top = module.partition(".")[0]
    return module not in own and top != "__main__" and top not in sys.stdlib_module_names


class _Search:
    def __init__(self, packages: Collection[str], own: Collection[str]) -> None:
        self._packages, self._own, self._seen = packages, own, set[int]()

    def within(self, holder: Any, module: str, route: Route) -> Iterator[tuple[str, Route, Any]]:
        """Each entry, with its class's module."""
        for step, value in _entries(holder):
            if step[0] == ITEM and (home := self._home_of(step[1])):
                yield home, (*route, step), value
            elif not gc.is_tracked(value) or id(value) in self._seen:
                continue
            elif self._is_holder(value, module, (*route, step)):
                self._seen.add(id(value))
                yield from self.within(value, module, (*route, step))
            elif home := self._home_of(value):
                yield home, (*route, step), value
            elif not issubclass(type(value), type):
                self._seen.add(id(value))

    def _is_holder(self, value: Any, module: str, route: Route) -> bool:
        """A class where it is defined, a table, or an object that the library has a name for."""
        if issubclass(kind := type(value), type):
            name = ".".join(str(x) for _, x in route)
            return (value.__module__, value.__qualname__) == (module, name)
        if route[-1][0] == MEMBER or len(route) > _DEEPEST + 1:
            return False
        is_named = all(how == ATTRIBUTE for how, _ in route) and len(route) < _DEEPEST
        is_theirs = package_of(str(kind.__module__)) in self._packages
        return issubclass(kind, (*_TABLES, list, set)) or (is_named and is_theirs)

    def _home_of(self, value: Any, depth: int = 0) -> str:
        """The own module of a class that it is, holds, or is itself an object of."""
        if issubclass(kind := type(value), type):
            is_copied = value.__module__ in self._own and not is_jitclass(value)
            return value.__module__ if is_copied else ""
        if depth >= _DEEPEST or not gc.is_tracked(value) or issubclass(kind, ModuleType):
            return ""
        if kind is FunctionType:
            parts = [y for x in value.__closure__ or () for y in gc.get_referents(x)]
        else:
            parts = [value()] if kind is weakref.ref else gc.get_referents(value)
        kept = (x for x in parts[:_MOST_PARTS] if x is not kind or not depth)
        homes = (self._home_of(x, depth + 1) for x in kept)
        return next(filter(None, homes), "")


def _entries(holder: Any) -> Iterable[tuple[tuple[int, Any], Any]]:
    if issubclass(kind := type(holder), _TABLES):
        items = dict.items(holder) if issubclass(kind, dict) else holder.items()
        return [((ITEM, key), x) for key, x in list(items)]
    if issubclass(kind, list | set):
        return [((MEMBER, None), x) for x in list(holder)]
    if not (kind.__dictoffset__ or issubclass(kind, type)):
        return []
    named = vars(holder) if issubclass(kind, type) else object.__getattribute__(holder, "__dict__")
    values = [x for x in list(named.items()) if id(type(x[1])) not in _NO_ENTRIES]
    kept = (x for x in values if not (str(x[0]).startswith("__") or is_cache(str(x[0]), x[1])))
    return [((ATTRIBUTE, name), x) for name, x in kept]
