"""Tell whether the state behind a library's function is still as its import left it.

A new process imports the library, and describes the same variables. No own module runs there.
"""

import contextlib
import contextvars
import functools
import importlib
import inspect
import json
import os
import subprocess
import sys
import weakref
from collections import deque
from collections.abc import Collection, Iterable, Iterator
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, Final

from xxhash import xxh3_64_hexdigest

from tidegraph.usercode import imports

Path = tuple[str, ...]
"""A module's name, and then attributes. A number is a cell of a closure."""

RESULT, ITEM = "()", "[]"
"""Steps of a ``Path``, which lead to something that only running the code would give."""

MISSING: Final = object()

ATOMS: Final = str, bytes, int, float, complex, type(None)
_DEFINITIONS: Final = type, FunctionType, BuiltinFunctionType, MethodType
_UNDESCRIBED: Final = ModuleType, functools._lru_cache_wrapper
_WEAK: Final = weakref.WeakKeyDictionary, weakref.WeakValueDictionary, weakref.WeakSet
_ALWAYS_CALLED: Final = "__new__", "__init__", "__call__", "__setitem__", "__wrapped__"
_LONGEST, _DEEPEST, _MOST_PARTS, _PATIENCE = 4, 6, 50_000, 120.0
_PROBE: Final = f"import sys; sys.path[:] = sys.argv[1:]; import {__name__} as m; m.describe_new()"

_as_imported: Final[dict[Path, dict[str, str]]] = {}


def at(path: Path) -> Any:
    """Without running a property."""
    found: Any = sys.modules.get(path[0], MISSING)
    for name in path[1:]:
        try:
            if name.isdigit():
                found = found.__closure__[int(name)].cell_contents
            elif name in ("__self__", "__func__"):
                found = getattr(found, name)
            elif found is MISSING:
                break
            elif type(found) is ModuleType:
                found = vars(found)[name] if name in vars(found) else _lazy(found, name)
            else:
                found = inspect.getattr_static(found, name)
        except (AttributeError, ValueError, TypeError):
            return MISSING
        found = found.__func__ if type(found) in (classmethod, staticmethod) else found
    return found


def _lazy(module: ModuleType, name: str) -> Any:
    """What a package gives on demand, if one of its modules that are imported has it."""
    if "__getattr__" in vars(module):
        for inner in (x for x in list(sys.modules) if x.startswith(f"{module.__name__}.")):
            if name in (named := getattr(sys.modules[inner], "__dict__", {})):
                return named[name]
    return MISSING


def is_compiled(function: Any) -> bool:
    if type(function) is MethodType:
        return is_compiled(function.__func__)
    if issubclass(type(function), type):
        makers = (inspect.getattr_static(function, x) for x in ("__new__", "__init__"))
        return all(map(is_compiled, makers))
    if type(function) is staticmethod:
        return is_compiled(function.__func__)
    call = inspect.getattr_static(type(function), "__call__", None)
    return FunctionType not in (type(function), type(call))


@functools.cache
def behind(start: Path, calls: int) -> tuple[list[Path], bool]:
    """The variables that a function names within so many calls in its own package.

    Also, whether it plainly calls compiled code of that package, whose state cannot be seen.
    """
    variables, names, seen, is_opaque = list[Path](), set(_ALWAYS_CALLED), set[int](), False
    packages = {package_of(start[0])}
    holders: list[
        tuple[Path, int, set[str]]
    ] = []  # classes and objects, whose attributes it may name
    pending = [(start, 0)] + [(start[:-1], 0)] * (len(start) > 2)
    for path, level in pending:  # which grows
        if id(found := at(path)) in seen and not issubclass(type(found), ATOMS):
            continue
        seen.add(id(found))
        if type(found) is MethodType:
            pending += ((*path, "__func__"), level), ((*path, "__self__"), level)
        elif type(found) is FunctionType:
            module = str(found.__globals__.get("__name__"))
            packages.update([package_of(module)] * (level == 0))
            if level <= calls and package_of(module) in packages:
                used = set(names_in(found.__code__))
                for holder, depth, has in holders:
                    pending += (((*holder, x), depth) for x in sorted(used - names & has))
                names |= used
                pending += ((x, level + 1) for x in _named(module, used, packages))
                cells = map(str, range(len(found.__closure__ or ())))
                pending += (((*path, x), level) for x in cells)
        elif inspect.isroutine(found):
            home = package_of(str(getattr(found, "__module__", "")))
            is_opaque |= level <= 1 and home in packages and is_compiled(found)
            pending += [((*path, "__wrapped__"), level)] * ("__wrapped__" in dir(found))
        elif found is not MISSING and not issubclass(type(found), ModuleType):
            is_class = issubclass(type(found), type)
            variables += [path] * (not is_class and not is_cache(path[-1], found))
            home = package_of(str((found if is_class else type(found)).__module__))
            if home in packages and len(path) < _LONGEST:
                holders.append(
                    (
                        path,
                        level,
                        has := set(object.__dir__(found))
                        | set(type.__dir__(found) if is_class else ()),
                    )
                )
                pending += (((*path, x), level) for x in sorted(names & has))
    return variables, is_opaque


def package_of(module: str) -> str:
    return module.partition(".")[0].lstrip("_")


def is_cache(name: str, value: Any) -> bool:
    return "cache" in name.lower() and isinstance(value, Collection) and type(value) is not str


def names_in(code: CodeType) -> Iterator[str]:
    yield from (x for x in code.co_names if not x.startswith("__"))
    for inner in code.co_consts:
        yield from names_in(inner) if type(inner) is CodeType else ()


def _named(module: str, names: set[str], packages: set[str]) -> Iterator[Path]:
    """In that module, and in others of its package that the function holds or imports."""
    held = map(getattr(at((module,)), "__dict__", {}).get, names)
    homes = {module, *(x.__name__ for x in held if type(x) is ModuleType)}
    above = "", f"{module}.", f"{module.rpartition('.')[0]}.", f"{module.partition('.')[0]}."
    homes |= {start + name for start in above for name in names} & sys.modules.keys()
    for home in sorted(x for x in homes if package_of(x) in packages):
        yield from ((home, x) for x in sorted(names & getattr(at((home,)), "__dict__", {}).keys()))


class _Description:
    """It is the same in two processes for values that were made in the same way.

    With ``without``, it leaves out the entries that have those ids, and any table that is empty.
    """

    def __init__(self, value: Any, without: Collection[int] | None = None) -> None:
        self._without = without
        self.modules: set[str] = set()  # that the definitions in it are from
        self._left = _MOST_PARTS
        self.digest = xxh3_64_hexdigest(self._text(value, 0).encode(errors="replace"))

    def _text(self, value: Any, depth: int) -> str:
        self._left -= 1
        if issubclass(kind := type(value), ATOMS):
            return repr(value) if kind in (*ATOMS, bool) else str(value)
        if issubclass(kind, _DEFINITIONS):
            home = value.__globals__.get("__name__") if kind is FunctionType else value.__module__
            self.modules.add(str(home))
            maker = value.__self__ if kind is BuiltinFunctionType else None
            # A hook may have given a compiled function another ``__module__``, for its pickles.
            module = maker.__name__ if type(maker) is ModuleType else value.__module__
            return f"{module}.{getattr(value, '__qualname__', '')}"
        name = self._text(kind, depth)
        if kind is functools._lru_cache_wrapper and not depth:
            return f"{name} {value.cache_info().currsize}"
        is_shared = issubclass(kind, (ModuleType, *_WEAK)) or kind.__module__ in (
            "logging",
            "typing",
        )
        if depth >= _DEEPEST or self._left < 0 or is_shared:
            return name
        parts = [self._text(x, depth + 1) for x in _parts(value) if not self._omits(x, depth)]
        return f"{name}{parts if issubclass(kind, list | tuple) else sorted(parts)}"

    def _omits(self, part: Any, depth: int) -> bool:
        if self._without is None or depth >= _DEEPEST:
            return False
        if type(part) is tuple and len(part) == 2 and id(part) not in self._without:  # an item
            return id(part[0]) in self._without or self._omits(part[1], depth + 1)
        is_table = issubclass(type(part), dict | list | set)
        return (part is MISSING or id(part) in self._without) or (
            is_table and all(self._omits(x, depth + 1) for x in _parts(part))
        )


def _parts(value: Any) -> Iterable[Any]:
    kind: Any = type(value)
    if issubclass(kind, dict):
        return list(dict.items(value))
    if issubclass(kind, list | tuple | set | frozenset | deque):
        return list(value)
    if kind is contextvars.ContextVar:
        return [value.get(None)]
    if kind is functools.partial:
        return value.func, value.args, value.keywords
    with contextlib.suppress(TypeError, ValueError):  # unless it is an array
        return [xxh3_64_hexdigest(memoryview(value).tobytes())]
    attributes: dict[str, Any] = {}
    for name in ("__dict__", *getattr(kind, "__slots__", ())):
        with contextlib.suppress(Exception):
            found = kind.__getattribute__(value, name)
            attributes |= found if name == "__dict__" else {name: found}
    return [x for x in attributes.items() if not is_cache(str(x[0]), x[1])]


def holds_any(variables: list[Path], modules: Collection[str]) -> bool:
    """Of those modules' functions or classes, or their instances."""
    return any(not _Description(at(x)).modules.isdisjoint(modules) for x in variables)


def changed(variables: list[Path], without: Collection[int] = ()) -> set[Path]:
    """All of them, if no new process can say. A package alone stands for all that it has.

    One that ends in ``ITEM`` is compared ``without`` the entries that have these ids.
    """
    if unknown := list(set(variables) - _as_imported.keys()):
        _as_imported.update(_in_new_process(unknown, {package_of(x[0]) for x in unknown}))
    found = set(variables) - _as_imported.keys()
    for variable in set(variables) - found:
        now, then = _described(variable, without), _as_imported[variable]
        found.update(
            tuple(x.split()) for x in now.keys() | then.keys() if now.get(x) != then.get(x)
        )
    return found


def repeatable(variables: list[Path]) -> list[Path]:
    """Of a package's: not those that each import makes anew, or that another library's changes."""
    first = {k: x for each in _as_imported.values() for k, x in each.items()}
    second = (
        _in_new_process(variables, set(map(package_of, list(sys.modules)))) if variables else {}
    )
    absent = _Description(MISSING).digest
    pairs = ((x, " ".join(x), second.get(x)) for x in variables)
    return [x for x, name, again in pairs if not again or again[name] == first.get(name, absent)]


def _in_new_process(variables: list[Path], packages: set[str]) -> dict[Path, dict[str, str]]:
    modules = [x for x in list(sys.modules) if package_of(x) in packages and "__main__" not in x]
    own = imports.own_modules()
    question = json.dumps([[x for x in modules if x not in own], variables])
    command = [sys.executable, "-P", "-c", _PROBE, *map(str, sys.path)]
    with contextlib.suppress(OSError, ValueError, IndexError, subprocess.SubprocessError):
        done = subprocess.run(
            command, input=question, capture_output=True, text=True, timeout=_PATIENCE, check=True
        )
        return dict(zip(variables, json.loads(done.stderr.splitlines()[-1]), strict=True))
    return {}


def _described(variable: Path, without: Collection[int] = ()) -> dict[str, str]:
    """By paths, whose steps have spaces between them."""
    if variable[-1] == ITEM:
        return {" ".join(variable): _Description({0: at(variable[:-1])}, without).digest}
    if len(variable) > 1:
        return {" ".join(variable): _Description(at(variable)).digest}
    found, known = {}, dict[int, str]()
    homes = [(k, x) for k, x in sys.modules.copy().items() if package_of(k) == variable[0]]
    for home, holder in homes:  # which grows
        for name, x in dict(getattr(holder, "__dict__", ())).items():
            place = f"{home} {name}"
            if issubclass(type(x), type) and f"{x.__module__} {x.__qualname__}" == place:
                homes.append((place, x))
            is_special = str(name).startswith("__") and not issubclass(type(x), _DEFINITIONS)
            if not (is_special or is_cache(str(name), x) or issubclass(type(x), _UNDESCRIBED)):
                found[place] = known[id(x)] = known.get(id(x)) or _Description(x).digest
    return found


def describe_new() -> None:
    modules, variables = json.load(sys.stdin)
    for module in modules:
        with contextlib.suppress(Exception):
            importlib.import_module(module)
    answer = json.dumps([_described(tuple(x)) for x in variables])
    print(f"\n{answer}", file=sys.__stderr__, flush=True)
    os._exit(0)  # before a library can say more
