"""Keep a process's history out of the names of an object's attributes.

A class's objects share those strings, and take them from whichever object first had each. If that
one was unpickled by a ``__setstate__`` they are not interned, and a pickle shows the difference.
"""

import sys
from collections.abc import Mapping
from typing import Any, Final

from tidegraph.values.earlier_forms import is_undone

_MANAGED_DICT: Final = 1 << 4  # any other may be made by a look at it, which its pickle would show
_DEPTH: Final = 3  # of a state within a reduction


def _holders(items: tuple[Any, ...], at: int) -> int:
    return sys.getrefcount(items[at])


_ALONE: Final = _holders(({},), 0)


def steadied(obj: Any, reduced: Any, reducers: Mapping[type, Any]) -> Any:
    """Amend a reduction, which may be ``NotImplemented``."""
    kind = type(obj)
    if not kind.__flags__ & _MANAGED_DICT:
        return reduced
    strays, own = _strays_of(obj)
    if not strays or own == id(obj) or is_undone("0.4.0 sent attributes' names as they were"):
        return reduced
    if reduced is NotImplemented:
        reduced = reducers[kind](obj) if kind in reducers else obj.__reduce_ex__(5)
    return _with_interned(reduced, strays, own, _DEPTH) if type(reduced) is tuple else reduced


def _strays_of(obj: Any) -> tuple[set[int], int]:
    """The ids of its names that are not interned, and that of its ``__dict__``."""
    try:
        names = object.__getattribute__(obj, "__dict__")
        return {id(name) for name in names if sys.intern(name) is not name}, id(names)
    except (AttributeError, TypeError):  # it hides them, or they are no strings
        return set(), 0


def _with_interned(items: tuple[Any, ...], strays: set[int], own: int, depth: int) -> Any:
    """What anything else holds stays as it is, or the two would come apart."""
    amended: dict[int, Any] = {}
    for at in range(len(items)):  # since a variable would be a holder too
        if _holders(items, at) > _ALONE + (id(items[at]) == own):
            continue
        if type(items[at]) is dict and not strays.isdisjoint(map(id, items[at])):
            amended[at] = {sys.intern(k) if id(k) in strays else k: x for k, x in items[at].items()}
        elif type(items[at]) is tuple and depth > 1:
            amended[at] = _with_interned(items[at], strays, own, depth - 1)
    is_same = all(part is items[at] for at, part in amended.items())
    return items if is_same else tuple(amended.get(at, x) for at, x in enumerate(items))
