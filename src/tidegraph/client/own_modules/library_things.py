"""What a library's expression may stand for, found without running any of its code."""

import contextlib
import contextvars
import enum
import functools
import gc
import inspect
import threading
from collections import deque
from collections.abc import Iterable
from types import FunctionType, MappingProxyType, MethodType, ModuleType
from typing import Any, Final, NamedTuple

from tidegraph.client.own_modules.library_state import ATOMS, MISSING, Path, at
from tidegraph.usercode import imports

CONTAINERS: Final = dict, list, set, deque, contextvars.ContextVar, threading.local
_FIXED: Final = *ATOMS, tuple, frozenset, enum.Enum
_LONGEST, _MOST_MEMBERS = 5, 16

_objects: Final[dict[int, Any]] = {}  # by identity


class Kind(enum.Enum):
    DEFINITION = "a module, a class or a function"
    VARIABLE = "the value at its path"
    PART = "something within the value at its path"
    NAMESPACE = "the dictionary of a module or a class"
    NEW = "a new instance of its class"
    ARGUMENT = "what the parameter that its path names is given, or something within that"


class Thing(NamedTuple):
    identity: int
    kind: Kind
    path: Path = ()
    owner: "Thing | None" = None  # of a method
    method: str = ""  # one of that owner's that cannot be read

    @property
    def obj(self) -> Any:
        return _objects[self.identity]

    @property
    def is_held(self) -> bool:
        return self.kind in (Kind.VARIABLE, Kind.PART) and not self.method

    def place(self, name: str) -> Path:
        """Of its attribute, or else its own."""
        kind = type(self.obj)
        is_plain = kind.__dictoffset__ and not issubclass(kind, threading.local)
        is_plain = is_plain and not inspect.isdatadescriptor(_static(kind, name))
        is_named = is_plain and self.kind is not Kind.PART and 0 < len(self.path) < _LONGEST
        return (*self.path, name) if is_named else self.path

    def places(self, name: str | None) -> list[Path]:
        """That change with this attribute. It is blank if it is unknown, and none for an item."""
        if self.path and (
            self.kind is Kind.NAMESPACE or (self.kind, name) == (Kind.DEFINITION, "")
        ):
            named = dict(getattr(self.obj, "__dict__", ()))
            held = (thing(x, (*self.path, k)) for k, x in named.items() if k[:2] != "__")
            return [x.path for x in held if x.is_held]
        if self.method or not self.path or issubclass(kind := type(self.obj), _FIXED):
            return []
        if is_cache(self.obj) or issubclass(kind, threading.local):
            return [self.path]
        if name is None:
            has_items = issubclass(kind, CONTAINERS) or hasattr(kind, "__setitem__")
            return [self.path] * (has_items or self.obj is MISSING)
        is_open = kind.__dictoffset__ or hasattr(kind, "__slots__") or self.obj is MISSING
        return [self.place(name) if name else self.path] * bool(is_open)


def thing(obj: Any, path: Path = (), kind: Kind = Kind.VARIABLE) -> Thing:
    _objects[id(obj)] = obj
    if kind in (Kind.NEW, Kind.ARGUMENT):
        return Thing(id(obj), kind, path)
    if issubclass(type(obj), ModuleType):
        return Thing(id(obj), Kind.DEFINITION, (str(_static(obj, "__name__")),))
    if type(obj) is FunctionType or issubclass(type(obj), type):
        own = str(obj.__module__), *obj.__qualname__.split(".")
        path = own if at(own) is obj else path * (kind is Kind.VARIABLE)
    elif path and not (inspect.isroutine(obj) or is_cache(obj)):
        return Thing(id(obj), kind, path)
    return Thing(id(obj), Kind.DEFINITION, path)


def is_cache(obj: Any) -> bool:
    return type(obj) is functools._lru_cache_wrapper


def wrapped_by(obj: Any) -> Any:
    return getattr(obj, "__dict__", {}).get("__wrapped__")


@functools.cache
def names_a_variable(function: FunctionType) -> bool:
    named = function.__globals__
    return any(thing(named[x], ("", x)).is_held for x in function.__code__.co_names if x in named)


def identity_at(path: Path) -> object:
    """The same for each name of one table, and for a view of it."""
    if type(found := at(path)) is MappingProxyType:
        (found,) = gc.get_referents(found)
    return id(found) if issubclass(type(found), CONTAINERS) else path


def _static(obj: Any, name: str) -> Any:
    return inspect.getattr_static(obj, name, MISSING)


@functools.cache
def attribute(whole: Thing, name: str) -> list[Thing]:
    """A property stands for its function."""
    obj, is_new = whole.obj, whole.kind is Kind.NEW
    if whole.owner or issubclass(type(obj), ATOMS):
        return []
    if whole.kind is Kind.NAMESPACE or (is_cache(obj) and name[:2] != "__"):
        return [whole._replace(owner=whole, method=name)]
    if obj is MISSING:
        part = whole._replace(kind=Kind.PART) if whole.is_held else whole
        return [part, whole._replace(owner=whole, method=name)]
    if name == "__dict__":
        is_named = whole.kind is Kind.DEFINITION
        return [
            whole._replace(kind=Kind.NAMESPACE)
            if is_named
            else thing(MISSING, whole.path, Kind.PART)
        ]
    if issubclass(type(obj), ModuleType):
        return [thing(at(path := (*whole.path, name)), path)]
    is_class = issubclass(type(obj), type)
    kind = thing(obj if is_class else type(obj))
    found, shared = _static(obj, name), (*kind.path, name) * bool(kind.path)
    if name == "__class__":
        return [kind]
    if type(found) in (classmethod, staticmethod):
        owner = kind if type(found) is classmethod else None
        return [thing(found.__func__, shared)._replace(owner=owner)]
    if is_class or found is _static(type(obj), name):
        owner = whole if is_new or not is_class else None
        if type(found) in (FunctionType, property) or is_cache(found):
            return [thing(found, shared)._replace(kind=Kind.DEFINITION, owner=owner)]
        if inspect.isroutine(found):
            return [whole._replace(owner=whole, method=name)] * whole.is_held
    if is_new:
        return [thing(found, shared)] * issubclass(type(found), CONTAINERS)
    path = whole.place(name)
    found = MISSING if inspect.isdatadescriptor(found) else found
    return [thing(found, path, Kind.PART if path == whole.path else Kind.VARIABLE)]


@functools.cache
def members(whole: Thing) -> list[Thing]:
    if not whole.is_held or issubclass(type(obj := whole.obj), ATOMS):
        return [whole] * (whole.kind is Kind.ARGUMENT)
    held = [*obj.values()] if type(obj) is dict else [*obj] if type(obj) in (list, tuple) else []
    if not held or len(held) > _MOST_MEMBERS:
        held = [None if held and all(issubclass(type(x), ATOMS) for x in held) else MISSING]
    return [thing(x, whole.path, Kind.PART) for x in held]


def functions(callee: Thing) -> Iterable[Thing]:
    """Those that a call of it runs."""
    obj = callee.obj
    if type(obj) is FunctionType or (inspect.isroutine(obj) and wrapped_by(obj)):
        return [callee]
    if type(obj) is MethodType:
        owner = thing(obj.__self__, (*callee.path, "__self__") * bool(callee.path))
        return [thing(obj.__func__)._replace(owner=owner)]
    if type(obj) is functools.partial:
        return functions(thing(obj.func))
    if issubclass(type(obj), type) and callee.kind is not Kind.NEW:
        new = (x._replace(owner=callee) for x in attribute(callee, "__new__"))
        return [*new, *attribute(thing(obj, (), Kind.NEW), "__init__")]
    return attribute(callee, "__call__") if callable(obj) else ()


def cells(function: Thing) -> dict[str, Thing]:
    found, obj = {}, function.obj
    is_named = function.path and at(function.path) is obj
    for index, name in enumerate(obj.__code__.co_freevars):
        with contextlib.suppress(ValueError):  # it is empty
            path = (*function.path, str(index)) if is_named else ()
            found[name] = thing(obj.__closure__[index].cell_contents, path)
    return found


def is_held(path: Path) -> bool:
    """Whether a library has an object there that can be changed."""
    found = thing(at(path) if path else MISSING, path)
    return (
        found.is_held and found.obj is not MISSING and bool(found.places(None) or found.places(""))
    )


def shared_by(objects: Iterable[Any], names: set[str]) -> dict[str, list[Path]]:
    """The tables that libraries' classes or modules own, and objects have as those attributes.

    A function may make an object of any class in its module.
    """
    found: dict[str, dict[Path, None]] = {}
    kinds: dict[int, Any] = {}
    for obj in objects:
        if type(obj) is FunctionType:
            kinds |= _classes_in(str(obj.__module__))
        kind = obj if issubclass(type(obj), type) else type(obj)
        kinds[id(kind)] = kind
        if kind is not obj and kind.__dictoffset__ and not issubclass(kind, ModuleType):
            for name, path in _borrowed(obj, names):
                found.setdefault(name, {})[path] = None
    for kind in {id(y): y for x in kinds.values() for y in x.__mro__}.values():
        for name in names & vars(kind).keys() if _is_librarys(kind) else ():
            if _is_table(vars(kind)[name]) and (path := thing(kind).path):
                found.setdefault(name, {})[*path, name] = None
    return {name: list(paths) for name, paths in found.items()}


def _is_table(value: Any) -> bool:
    return issubclass(type(value), dict | list | set)


def _is_librarys(kind: Any) -> bool:
    module = str(kind.__module__)
    return module not in ("builtins", "__main__") and not imports.is_imaged(module)


@functools.cache
def _classes_in(module: str) -> dict[int, Any]:
    values = list(getattr(at((module,)), "__dict__", {}).values())
    return {id(x): x for x in values if issubclass(type(x), type)}


def _borrowed(obj: Any, names: set[str]) -> Iterable[tuple[str, Path]]:
    """Its own attributes that are globals of its class's modules."""
    with contextlib.suppress(AttributeError, TypeError):
        own = object.__getattribute__(obj, "__dict__")
        for name in (x for x in names & own.keys() if _is_table(own[x])):
            for home in {str(x.__module__) for x in type(obj).__mro__ if _is_librarys(x)}:
                named = list(getattr(at((home,)), "__dict__", {}).items())
                yield from ((name, (home, key)) for key, x in named if x is own[name])
