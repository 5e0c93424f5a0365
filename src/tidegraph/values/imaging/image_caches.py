"""A module's cached function travels with its entries, so that tasks have the script's values.

An entry that cannot travel, such as a connection, is made again in each executor. That must give
what the script has, as far as plain values and the analyst's own objects show.
"""

import functools
import itertools
import sys
from collections.abc import Callable, Iterator
from typing import Any, Final

from tidegraph.values import authors, definitions, unsent
from tidegraph.values.codec import ATOMS

_clock: Final = itertools.count(1)


def reduce(cached: Any, is_whole: Callable[[Any], bool]) -> tuple[Any, bool]:
    """And whether all of its values travel."""
    _watch(cached)
    entries = [
        (key, value if is_whole(value) else _Remade(_look(value)))
        for key, value in definitions.entries_of(cached)
        if is_whole(key)
    ]
    make, arguments, state, _, _, fill = definitions.reduce_cached_with(cached, entries)
    reduced = make, arguments, (fill, state, getattr(vars(cached), "emptied", None))
    return (*reduced, None, None, _fill), all(type(x) is not _Remade for _, x in entries)


def _fill(cached: Any, how: tuple[Any, Any, Any]) -> None:
    how[0](cached, how[1])


class _Remade(definitions.Awaited):
    def __init__(self, look: list[Any]) -> None:
        self.look = look

    def make(self, call: Callable[[], Any], function: Any) -> Any:
        if _look(value := call()) != self.look:
            unsent.refuse_run(
                f"what {function.__module__}.{function.__qualname__} has cached cannot be sent, "
                "and calling it again gives another value than the script has. Keep what cannot "
                "be pickled in a cached function of its own"
            )
        return value


def _look(value: Any) -> list[Any]:
    found, items, seen = list[Any](), [value], set()
    for item in items:  # which grows
        if (kind := type(item)) in ATOMS:
            found.append(repr(item))
        elif id(item) not in seen:
            seen.add(id(item))
            found.append(kind.__name__)
            if issubclass(kind, dict):
                items += itertools.chain(*dict.items(item))
            elif issubclass(kind, list | tuple):
                items += item
            elif kind.__name__ == "SimpleNamespace" or _is_analysts(kind):
                items.append(getattr(item, "__dict__", None))
    return found


def _is_analysts(kind: type) -> bool:
    module = sys.modules.get(kind.__module__)
    return module is not None and authors.are_analysts(vars(module))


class _Attributes(dict[str, Any]):
    """A watched function's. ``functools.wraps`` must not give our ``cache_clear`` to another."""

    @functools.cached_property
    def emptied(self) -> list[int]:
        """When it last was. It is a list so that a change shows as any other does."""
        return [0]

    def __iter__(self) -> Iterator[str]:
        return (name for name in super().__iter__() if name != "cache_clear")

    def keys(self) -> Any:
        return list(self)


def _watch(cached: Any) -> None:
    """So that its ``cache_clear`` changes the image, even if only tasks have filled it."""
    if "cache_clear" not in vars(cached):
        cached.__dict__ = _Attributes(vars(cached), cache_clear=functools.partial(_clear, cached))


def _clear(cached: Any) -> None:
    definitions.CACHED.cache_clear(cached)
    if type(attributes := cached.__dict__) is _Attributes:
        attributes.emptied[0] = next(_clock)
