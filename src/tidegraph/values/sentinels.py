"""Keep the identity of a sentinel such as ``MISSING = object()``, which is all that it has.

One that is a module's global, or an attribute of its class, goes by that name. Any other that a
client sends is given a token, which stands for one object in each process. One that a task makes is
named after that task.
"""

import functools
import importlib
import re
import secrets
import sys
import threading
import types
from typing import Any, Final

from tidegraph.values import earlier_runs, makers, moved

Name = tuple[str, str]  # a module and a global, or else nothing and a token

_by_name: Final[dict[Name, object]] = {}  # those that no module here has
_names: Final[dict[int, Name]] = {}  # of the same, by id
_specs: Final[list[Any]] = []  # of the modules that were last searched
_lock: Final = threading.RLock()
_EARLIER_TOKEN: Final = re.compile("[0-9a-f]{16}")  # until 0.4.0
_FEW: Final = 1024
_sweep_at = _FEW


def reduce_sentinel(sentinel: object, among: "Globals", invent: bool) -> Any:
    """A reduction, or ``NotImplemented`` if it has no name and we may not ``invent`` one."""
    name = _names.get(id(sentinel))
    if name is None:
        name = among.name_of(sentinel)
    if name is None and invent:
        _register(name := ("", secrets.token_hex(9)), sentinel)
    if name is None and (made := makers.name_of(sentinel)):
        name = "", made
    return NotImplemented if name is None else (revive, name)


def token(sentinel: object) -> str:
    """By which a client sends it. Blank if it goes by a module's name."""
    module, name = reduce_sentinel(sentinel, Globals(), invent=True)[1]
    return "" if module else str(name)


def has(name: str) -> bool:
    """Whether this token stands for an object here."""
    return ("", name) in _by_name


def revive(module: str, name: str) -> object:
    module = moved.present_name(module)
    with _lock:
        if (module, name) in _by_name and name not in earlier_runs.of_graph:
            return _by_name[module, name]
    try:
        found = (
            _look_up(importlib.import_module(module), name) if module else earlier_runs.find(name)
        )
    except ImportError:
        found = None
    if found is None and not module and _EARLIER_TOKEN.fullmatch(name):
        earlier_runs.refuse_unnamed(name)
    return found if type(found) is object else _register((module, name), object())


def _register(name: Name, sentinel: object) -> object:
    with _lock:
        if len(_by_name) >= _sweep_at:
            _sweep()
        sentinel = _by_name.setdefault(name, sentinel)
        _names[id(sentinel)] = name
        return sentinel


def _sweep() -> None:
    """Forget those that nothing else refers to, since they can have no weak references."""
    global _sweep_at
    for name in [name for name in _by_name if sys.getrefcount(_by_name[name]) == 2]:
        del _names[id(_by_name.pop(name))]
    _sweep_at = _FEW + 2 * len(_by_name)


class Globals:
    """The sentinels of the modules that are now loaded. A reload gives a module a new spec."""

    def __init__(self) -> None:
        modules = list(sys.modules.copy().values())
        specs = [vars(x).get("__spec__") for x in modules if type(x) is types.ModuleType]
        self._loaded = tuple(map(id, modules + specs))
        self._found = _globals(self._loaded)
        _specs[:] = specs  # so that no new one can have the id of one of these

    def name_of(self, sentinel: object) -> Name | None:
        """A name may have been bound again without a reload."""
        found = self._found.get(id(sentinel))
        if found and _look_up(sys.modules.get(found[0][0]), found[0][1]) is not sentinel:
            _globals.cache_clear()
            self._found = _globals(self._loaded)
            found = self._found.get(id(sentinel))
        return None if found is None else found[0]


def _look_up(holder: Any, path: str) -> Any:
    for name in path.split("."):
        holder = getattr(holder, "__dict__", {}).get(name)
    return holder


@functools.lru_cache(1)
def _globals(_loaded: tuple[int, ...]) -> dict[int, tuple[Name, object]]:
    """By id. The module that was first to finish loading is the one that defined it."""
    found: dict[int, tuple[Name, object]] = {}
    for module_name, module in sys.modules.copy().items():
        if type(module) is types.ModuleType and module_name not in ("__main__", "__mp_main__"):
            holders: list[tuple[str, Any]] = [("", module)]
            for prefix, holder in holders:  # which grows
                for name, value in vars(holder).copy().items():
                    if type(value) is object:
                        found.setdefault(id(value), ((module_name, f"{prefix}{name}"), value))
                    elif issubclass(type(value), type) and _is_at(
                        value, module_name, f"{prefix}{name}"
                    ):
                        holders.append((f"{prefix}{name}.", value))
    return found


def _is_at(kind: type, module: str, path: str) -> bool:
    return vars(kind).get("__module__") == module and kind.__qualname__ == path
