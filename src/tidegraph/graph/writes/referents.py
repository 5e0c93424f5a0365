"""Look inside objects, to see which arrays they hold."""

import gc
import types
from collections.abc import Iterable, Iterator
from typing import Any, Final

_OPAQUE: Final = (type, types.ModuleType, types.FrameType, types.CodeType)


def held_by(holders: Iterable[Any], opaque: tuple[type, ...] = ()) -> Iterator[Any]:
    """The holders and all that they refer to, apart from classes, modules and globals."""
    seen: dict[int, Any] = {}  # holding them keeps their ids unique
    pending, opaque = list(holders), (*_OPAQUE, *opaque)
    while pending:
        item = pending.pop()
        if id(item) in seen or isinstance(item, opaque):
            continue
        seen[id(item)] = item
        yield item
        if isinstance(item, types.FunctionType):
            pending += item.__closure__, item.__defaults__
        elif not _is_boundary(item):
            pending += gc.get_referents(item)


def _is_boundary(item: Any) -> bool:
    """Whether it leads to a whole client, event loop or logging system, and to no data."""
    package = str(type(item).__module__).partition(".")[0]
    return package in ("zarr", "asyncio", "logging") or type(item).__name__ == "PersistedKey"
