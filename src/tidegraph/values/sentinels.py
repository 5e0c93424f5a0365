"""Keep the identity of a sentinel such as ``MISSING = object()``, which is all that it has.

One that is a module's global goes by that name. Any other that a client sends is given a token,
which stands for one object in each process. One that a task makes is simply copied.
"""

import functools
import importlib
import secrets
import sys
import types
from typing import Any, Final

Name = tuple[str, str]  # a module and a global, or else nothing and a token

_by_name: Final[dict[Name, object]] = {}  # those that no module here has
_names: Final[dict[int, Name]] = {}  # of the same, by id


def reduce_sentinel(sentinel: object, invent: bool) -> Any:
    """A reduction, or ``NotImplemented`` if it has no name and we may not ``invent`` one."""
    name = _names.get(id(sentinel))
    if name is None:
        found = _globals(tuple(map(id, sys.modules.copy().values()))).get(id(sentinel))
        if found is not None:
            name = found[0]
        elif invent:
            _register(name := ("", secrets.token_hex(8)), sentinel)
        else:
            return NotImplemented
    return revive, name


def revive(module: str, name: str) -> object:
    if (module, name) in _by_name:
        return _by_name[module, name]
    try:
        found = vars(importlib.import_module(module)).get(name) if module else None
    except ImportError:
        found = None
    return found if type(found) is object else _register((module, name), object())


def _register(name: Name, sentinel: object) -> object:
    sentinel = _by_name.setdefault(name, sentinel)
    _names[id(sentinel)] = name
    return sentinel


@functools.lru_cache(1)
def _globals(_loaded: tuple[int, ...]) -> dict[int, tuple[Name, object]]:
    """By id. The module that was first to finish loading is the one that defined it."""
    found: dict[int, tuple[Name, object]] = {}
    for module_name, module in sys.modules.copy().items():
        if type(module) is types.ModuleType and module_name not in ("__main__", "__mp_main__"):
            for name, value in vars(module).copy().items():
                if type(value) is object:
                    found.setdefault(id(value), ((module_name, name), value))
    return found
