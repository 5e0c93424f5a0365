"""Find the object of which a module has kept the ``id``, as in a table by identity.

The image then has the copy's ``id`` in that number's place.
"""

import builtins
import gc
import sys
import types
from collections.abc import Collection
from typing import Any, Final

_LOWEST, _HIGHEST = 1 << 44, 1 << 47  # a number below these may well be data
_ALIGNMENT: Final = 8


def may_be_one(number: int) -> bool:
    return _LOWEST < number < _HIGHEST and not number % _ALIGNMENT


def reachable(own: Collection[str]) -> dict[int, Any]:
    """By id: what these modules hold, and the built-in names."""
    homes = [vars(sys.modules[name]) for name in own if name in sys.modules]
    items = [x for named in (vars(builtins), *homes) for x in list(named.values())]
    found = {id(x): x for x in items}
    for item in items:  # which grows
        if issubclass(type(item), type) and item.__module__ not in own:
            continue
        held = parts_of(item)
        items += (x for x in held if id(x) not in found and x is not vars(builtins))
        found.update((id(x), x) for x in held)
    return found


def parts_of(item: Any) -> list[Any]:
    """What it holds, other than by way of a module's globals."""
    if type(item) is types.FunctionType:
        return [item.__closure__, item.__defaults__, item.__kwdefaults__, vars(item)]
    return [] if issubclass(type(item), types.ModuleType) else gc.get_referents(item)
