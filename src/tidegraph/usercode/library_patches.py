"""Whether another process has the same libraries as this one, which a task may have patched.

Each module's and class's definitions are compared. Of their other values, only public constants
are: see ``_is_constant``. Tidegraph's own hooks count as what they wrap.
"""

import importlib
import re
import sys
import warnings
import zlib
from collections import ChainMap
from collections.abc import Collection, Mapping
from types import FunctionType, MethodType, ModuleType
from typing import Any, Final

import msgspec

from tidegraph.errors import GraphError
from tidegraph.usercode import usual_libraries

_DATA, _OURS = "", "*"
_UNCHANGEABLE: Final = 1 << 8  # among a class's flags
_DEEPEST: Final = 8
_OF_THE_MACHINE: Final = re.compile(r"CPU_COUNT|ncores|nthreads|\w+_THREADS")

_Place = tuple[str, str | None, dict[str, str]]  # a module, perhaps its class, and their contents


def describe(own: Collection[str]) -> bytes:
    """Every imported module but the analyst's ``own``."""
    places, seen, text = list[_Place](), set[int](), _Texts()
    for module, found in sys.modules.copy().items():
        spec = _attribute(found, "__dict__", {}).get("__spec__")
        is_importable = getattr(spec, "name", None) == module and getattr(spec, "origin", None)
        if not is_importable or module in own or module.startswith(("tidegraph", "__main__")):
            continue
        named = dict(_attribute(found, "__dict__"))
        places.append((module, None, text.of_all(module, named)))
        for name, x in named.items():
            if issubclass(type(x), type) and id(x) not in seen and not x.__flags__ & _UNCHANGEABLE:
                seen.add(id(x))
                places.append((module, name, text.of_all(module, dict(vars(x)))))
    return zlib.compress(msgspec.msgpack.encode(places), 1)


def require_same(described: bytes) -> bool:
    """As a task, in a process that no other code of the analyst's has patched."""
    places = msgspec.msgpack.decode(zlib.decompress(described), type=list[_Place])
    with warnings.catch_warnings(action="ignore"):
        modules = {module: importlib.import_module(module) for module, _, _ in places}
    text = _Texts()
    for module, kind, theirs in places:
        named: Any = _attribute(modules[module], "__dict__", {})
        if kind is not None:  # a new attribute may hide a base's
            bases: Any = map(vars, _attribute(named.get(kind), "__mro__", ()))
            named = ChainMap(*bases)
        for name, their in theirs.items():
            mine = text.of(module, name, named.get(name))
            if mine not in (their, _DATA, _OURS) and their != _OURS:
                where = ".".join(filter(None, (module, kind, name)))
                raise GraphError(f"its tasks would lack the change to {where}")
    return True


class _Texts:
    """They are equal in two processes for the same definition."""

    def __init__(self) -> None:
        self._made: dict[int, tuple[Any, str]] = {}

    def of_all(self, module: str, named: Mapping[Any, Any]) -> dict[str, str]:
        return {name: self.of(module, name, x) for name, x in named.items() if type(name) is str}

    def of(self, module: str, name: str, value: Any) -> str:
        if type(value) in (float, int, bool, str):
            return ascii(value) if _is_constant(module, name, value) else _DATA
        if id(value) not in self._made:
            self._made[id(value)] = value, _definition(value, 0)
        return self._made[id(value)][1]


def _is_constant(module: str, name: str, value: Any) -> bool:
    """Python's own integers and the usual libraries' text describe the machine or the process."""
    if "._" in f".{module}.{name}" or _OF_THE_MACHINE.fullmatch(name):
        return False
    package = module.partition(".")[0]
    if type(value) is str:
        return not usual_libraries.is_known(package)
    return type(value) is float or package not in sys.stdlib_module_names


def _definition(x: Any, depth: int) -> str:
    kind = type(x)
    if kind in (classmethod, staticmethod, MethodType, property) and depth < _DEEPEST:
        return _definition(x.fget if kind is property else x.__func__, depth + 1)
    if issubclass(kind, ModuleType):
        return f"module {_attribute(x, '__dict__', {}).get('__name__')}"
    if not callable(x):
        return _DATA
    if issubclass(kind, type):
        home, name = x.__module__, x.__qualname__
    elif kind is FunctionType:  # whose own names are those of what it wraps
        home, name = x.__globals__.get("__name__"), (x.__code__.co_name, x.__code__.co_firstlineno)
    else:
        own = _attribute(x, "__name__")
        home, name = kind.__module__, (kind.__qualname__, own if type(own) is str else "")
    is_wrapper = not issubclass(kind, type) and depth < _DEEPEST
    inner = _definition(_attribute(x, "__wrapped__"), depth + 1) if is_wrapper else _DATA
    if str(home).startswith("tidegraph."):
        return inner or _OURS
    return f"{home} {name} {inner}"


def _attribute(x: Any, name: str, default: Any = None) -> Any:
    """Without waking a lazy module or a proxy."""
    try:
        return object.__getattribute__(x, name)
    except Exception:
        return default
