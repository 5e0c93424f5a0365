"""Notice when the script clears one of a module's containers that only tasks have filled.

The script's own is empty already. A dictionary or a list still shows it, by the room that it gives
up. A set or a deque does nothing at all, so its class is given a ``clear`` that tells us.
"""

import collections
import functools
import weakref
from collections.abc import MutableMapping, MutableSequence, MutableSet
from typing import Any, Final

from tidegraph.values.imaging.image_loading import assign

_KINDS: Final = set, collections.deque, MutableMapping, MutableSequence, MutableSet

_watches: Final = weakref.WeakValueDictionary[int, "Watch"]()  # by a container's id


class Watch:
    """It replaces any earlier one of these objects, which its owner must keep alive."""

    def __init__(self, objects: list[Any]) -> None:
        self.was_cleared = False
        kinds = {id(x): x for x in map(type, objects)}
        owners = {name: y for name, x in kinds.items() for y in _KINDS if y in x.__mro__}
        for kind in owners.values():
            _tell_of_clears(kind)
        _watches.update({id(x): self for x in objects if id(type(x)) in owners})


@functools.cache
def _tell_of_clears(kind: Any) -> None:
    @functools.wraps(original := kind.clear)
    def clear(self: Any) -> None:
        if (watch := _watches.get(id(self))) is not None:
            watch.was_cleared = True
        original(self)

    clear.__module__ = kind.__module__  # so that it pickles by its name
    assign(kind, "clear", clear)
