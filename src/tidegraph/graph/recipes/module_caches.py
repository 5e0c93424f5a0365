"""Empty the executors' copies of a cached function when the analyst empties the client's.

A function of a module travels by name, so each process has a cache of its own. The client notes
each ``cache_clear`` in the analyst's own modules, and every later graph carries those notes.
"""

import contextlib
import functools
import gc
import itertools
import sys
import threading
import types
from collections.abc import Iterable, Iterator
from typing import Any, Final

from tidegraph.values.definitions import CACHED

Cleared = tuple[tuple[str, str, int], ...]
"""A module, a name in it, and a number that rises whenever that function's cache is emptied."""

_WRAPPERS: Final = (CACHED, types.FunctionType, staticmethod, classmethod)
_MOST_WRAPPERS: Final = 8  # around one function
_MOST_HELD: Final = 1000  # by a dictionary or an object that is searched

_clock: Final = itertools.count()
_lock: Final = threading.RLock()
_watched: Final[dict[str, tuple[Any, dict[str, Any]]]] = {}  # by module: its spec, and functions


class _Attributes(dict[str, Any]):
    """A watched function's. ``functools.wraps`` must not give our ``cache_clear`` to another."""

    emptied = 0

    def __iter__(self) -> Iterator[str]:
        return (name for name in super().__iter__() if name != "cache_clear")

    def keys(self) -> Any:
        return list(self)


def cleared(modules: Iterable[str]) -> Cleared:
    """In a client. One that is imported or reloaded later counts too, if it is still empty."""
    with _lock:
        emptied = next(_clock)  # 0 the first time, when no executor has anything
        for name in modules:
            spec = (named := _globals_of(name)).get("__spec__")
            is_new = name not in _watched or _watched[name][0] is not spec
            if is_new and not getattr(spec, "_initializing", False):
                found = _cached_in(name, named)
                _watched[name] = spec, {k: x for k, x in found.items() if _watch(x, emptied)}
        return tuple(
            (module, name, vars(cached).emptied)
            for module, (_, functions) in _watched.items()
            for name, cached in functions.items()
            if getattr(vars(cached), "emptied", 0)
        )


def _watch(cached: Any, emptied: int) -> bool:
    """Not if it has a ``cache_clear`` of somebody else's."""
    if "cache_clear" not in vars(cached):
        clear = functools.partial(_clear, cached)
        cached.__dict__ = attributes = _Attributes(vars(cached), cache_clear=clear)
        # The import may have filled it, and no executor would run that again.
        attributes.emptied = 0 if CACHED.cache_info(cached).currsize else emptied
    return type(vars(cached)) is _Attributes


def _clear(cached: Any) -> None:
    CACHED.cache_clear(cached)
    if type(attributes := cached.__dict__) is _Attributes:
        attributes.emptied = next(_clock)


def follow(notes: Cleared, followed: dict[tuple[str, str], int]) -> None:
    """In an executor, with the graph's modules in place. One that it imports later is empty."""
    for module, name, emptied in notes:
        if followed.get((module, name), 0) < emptied:
            followed[module, name] = emptied
            with contextlib.suppress(KeyError):
                CACHED.cache_clear(_cached_in(module, _globals_of(module))[name])


def _globals_of(name: str) -> dict[str, Any]:
    module = sys.modules.get(name)
    return vars(module) if type(module) is types.ModuleType else {}


def _cached_in(module: str, named: dict[str, Any]) -> dict[str, Any]:
    """Its functions and its classes' methods, under any decorators. It runs none of their code."""
    found, items = {}, list(named.copy().items())
    items += [x for name, item in items.copy() for x in _held_by(module, name, item)]
    for name, item in items:  # which grows
        kind = type(item)
        if issubclass(kind, type):
            if vars(item).get("__module__") == module and item.__qualname__ == name:
                items += [(f"{name}.{key}", value) for key, value in vars(item).copy().items()]
        elif kind is property:
            items.append((f"{name}/", item.fget))
        elif any(kind is x for x in _WRAPPERS) and name.count("/") < _MOST_WRAPPERS:
            if kind is CACHED and not _is_anothers(item, module):
                found[name] = item
            items.append((f"{name}/", getattr(item, "__wrapped__", None)))
            items += _enclosed_by(name, item)
    return found


def _held_by(module: str, name: str, item: Any) -> list[tuple[str, Any]]:
    """The cached functions of a dictionary, or of an object of one of the module's classes."""
    if type(item) is not dict and vars(type(item)).get("__module__") == module:
        with contextlib.suppress(Exception):
            item = object.__getattribute__(item, "__dict__")
    if type(item) is not dict or len(item) > _MOST_HELD or name.startswith("__"):
        return []
    held = item.copy().items()
    return [(f"{name}[{key}]", x) for key, x in held if type(x) is CACHED and type(key) is str]


def _enclosed_by(name: str, item: Any) -> list[tuple[str, Any]]:
    cells = item.__closure__ or () if type(item) is types.FunctionType else ()
    held = ((at, x) for at, cell in enumerate(cells) for x in gc.get_referents(cell))
    return [(f"{name}/{at}", x) for at, x in held if type(x) is CACHED]


def _is_anothers(cached: Any, module: str) -> bool:
    home, name = (str(vars(cached).get(x)) for x in ("__module__", "__name__"))
    return home != module and _globals_of(home).get(name) is cached
