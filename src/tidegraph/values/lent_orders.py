"""A set that a task makes has the script's order, if an image has one for the same members.

Serially a copy of a set, or one that is built alike, has its order, and so pairs with a list that
was made from it. Here the list has the script's order, and a new set would go by its members'
addresses. ``client.set_orders`` finds the orders, and has the analyst's code call ``follow``.
"""

import functools
import gc
import sys
from collections.abc import Iterable
from typing import Any, Final

from tidegraph.values import sets

Places = dict[int, dict[frozenset[Any], dict[Any, int]]]
"""By the number of members, and by the members."""

current: Places = {}
"""Of the running graph's image."""

_MOST_PLAIN: Final = 64  # members. A larger table would take too long for each copy
_copy: Final = set.copy


def note(members: Iterable[Any]) -> None:
    """In the script's order."""
    places = {member: at for at, member in enumerate(members)}
    current.setdefault(len(places), {})[frozenset(places)] = places
    _watch_copies()


def follow(made: Any) -> Any:
    if not current or not any(type(made) is x for x in sets.KINDS) or len(made) not in current:
        return made
    places = current[len(made)].get(frozenset(made))
    if places is None or list(made) == list(places):
        return made
    base = set if isinstance(made, set) else frozenset
    make = sets.with_order if len(made) <= _MOST_PLAIN else sets.remember
    return make(base, sorted(made, key=places.__getitem__))


@functools.cache
def _watch_copies() -> None:
    """For libraries' code too."""
    (attributes,) = gc.get_referents(vars(set))
    attributes["copy"] = functools.wraps(_copy)(lambda members: follow(_copy(members)))
    attributes["copy"].__module__ = "builtins"  # where a pickle finds it
    sys._clear_type_cache()
