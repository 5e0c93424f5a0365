"""Look inside objects, to see which arrays they hold."""

import dis
import functools
import gc
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any, Final

_OPAQUE: Final = (types.ModuleType, types.FrameType, types.CodeType)
_ZARR_VIEWS: Final = frozenset({"OIndex", "VIndex", "BlockIndex"})  # each holds its array


def held_by(holders: Iterable[Any], opaque: tuple[type, ...] = ()) -> Iterator[Any]:
    """The holders and all that they refer to, apart from modules and libraries' globals."""
    seen: dict[int, Any] = {}  # holding them keeps their ids unique
    pending, opaque = list(holders), (*_OPAQUE, *opaque)
    while pending:
        item = pending.pop()
        if id(item) in seen or isinstance(item, opaque):
            continue
        seen[id(item)] = item
        yield item
        if isinstance(item, types.FunctionType):
            pending += item.__closure__, item.__defaults__, item.__kwdefaults__
            if _is_users_own(space := item.__globals__):
                pending += map(space.get, _globals_named_in(item.__code__))
        elif isinstance(item, type):
            if item.__module__ == "__main__":
                pending += *vars(item).values(), *item.__bases__
        elif not _is_boundary(item):
            pending += gc.get_referents(item)


def _is_users_own(space: dict[str, Any]) -> bool:
    """Whether these are the globals of a script, a notebook or a module that is not installed."""
    package = str(space.get("__name__")).partition(".")[0]
    if package == "__main__":
        return True
    is_installed = "-packages/" in str(space.get("__file__"))
    return not (is_installed or package == "tidegraph" or package in sys.stdlib_module_names)


@functools.lru_cache(maxsize=4096)
def _globals_named_in(code: types.CodeType) -> frozenset[str]:
    own = [step.argval for step in dis.get_instructions(code) if step.opname == "LOAD_GLOBAL"]
    nested = [part for part in code.co_consts if isinstance(part, types.CodeType)]
    return frozenset(own).union(*map(_globals_named_in, nested))


def _is_boundary(item: Any) -> bool:
    """Whether it leads to a whole client, event loop or logging system, and to no data."""
    package = str(type(item).__module__).partition(".")[0]
    if package == "zarr":
        return type(item).__name__ not in _ZARR_VIEWS
    return package in ("asyncio", "logging") or type(item).__name__ == "PersistedKey"
