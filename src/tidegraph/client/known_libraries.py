"""Whether a library that ``set_ups`` does not know has code that it cannot see into."""

import functools
import sys
from importlib.machinery import EXTENSION_SUFFIXES
from types import FunctionType, ModuleType
from typing import Any, Final

from tidegraph.client.library_state import package_of
from tidegraph.graph.recipes import imports
from tidegraph.graph.recipes.usual_libraries import is_known

_FOREIGN: Final = "ctypes", "cffi", "cffi_backend"  # whose objects call compiled code


def has_compiled_code(package: str) -> bool:
    """Or else a library that it uses has, and is as little known."""
    return _has_compiled_code(package, len(sys.modules))


@functools.cache
def _has_compiled_code(package: str, _count: int) -> bool:
    every, reached = sys.modules.copy().items(), [package]
    for name in reached:  # which grows
        homes = [getattr(x, "__dict__", {}) for k, x in every if package_of(k) == name]
        if any(str(x.get("__file__")).endswith(tuple(EXTENSION_SUFFIXES)) for x in homes):
            return True
        values = [y for x in homes for y in list(x.values())]
        used = set(map(_home_of, values))
        if not used.isdisjoint(_FOREIGN):
            return True
        reached += (x for x in used - {*reached} if not is_known(x) and imports.is_library(x))
    return False


def _home_of(value: Any) -> str:
    if type(value) is ModuleType:
        return package_of(value.__name__)
    is_definition = type(value) is FunctionType or issubclass(type(value), type)
    return package_of(str(getattr(value if is_definition else type(value), "__module__", "")))
