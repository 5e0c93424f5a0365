"""Keep a process's history out of the names of an object's attributes.

A class's objects share those strings, and take them from whichever object first had each. If that
one was unpickled by a ``__setstate__`` they are not interned, and a pickle shows the difference.
"""

import contextlib
import sys
from collections.abc import Mapping
from typing import Any, Final

from tidegraph.values.earlier_forms import is_undone

_MANAGED_DICT: Final = 1 << 4  # any other may be made by a look at it, which its pickle would show
_ONLY_ITS_OBJECT: Final = 3  # references, with a variable and the argument of ``getrefcount``
_DEPTH: Final = 3  # of a state within a reduction


def steadied(obj: Any, reduced: Any, reducers: Mapping[type, Any]) -> Any:
    """Amend a reduction, which may be ``NotImplemented``."""
    kind = type(obj)
    if not kind.__flags__ & _MANAGED_DICT:
        return reduced
    strays = set()
    with contextlib.suppress(AttributeError, TypeError):  # it hides them, or they are no strings
        names = object.__getattribute__(obj, "__dict__")
        strays = {id(name) for name in names if sys.intern(name) is not name}
    if not strays or names is obj or is_undone("0.4.0 sent attributes' names as they were"):
        return reduced
    if reduced is NotImplemented:
        if sys.getrefcount(names) > _ONLY_ITS_OBJECT:  # a copy would part it from the others
            return reduced
        reduced = reducers[kind](obj) if kind in reducers else obj.__reduce_ex__(5)
    return _with_interned(reduced, strays, _DEPTH)


def _with_interned(part: Any, strays: set[int], depth: int) -> Any:
    if type(part) is dict and not strays.isdisjoint(map(id, part)):
        return {sys.intern(name) if id(name) in strays else name: x for name, x in part.items()}
    if type(part) is tuple and depth:
        items = tuple(_with_interned(x, strays, depth - 1) for x in part)
        return part if all(x is y for x, y in zip(items, part, strict=True)) else items
    return part
