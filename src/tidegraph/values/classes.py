"""Keep classes that travel by value, such as a notebook's, from changing behind their users' backs.

Cloudpickle gives such a class one identity in each process, and rewrites its attributes whenever
a copy arrives. Left alone, a later graph would change the methods of one that is still running,
and a result would replace the methods of the analyst's own class with stale copies.
"""

import weakref
from collections.abc import Callable
from typing import Any, Final

from cloudpickle import cloudpickle

_defined: Final["weakref.WeakSet[type]"] = weakref.WeakSet()


class Namespace:
    """The classes that one graph has brought to an executor."""

    def __init__(self) -> None:
        self._by_id: weakref.WeakValueDictionary[str, type] = weakref.WeakValueDictionary()

    def enter(self) -> None:
        cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID = self._by_id


def guard(kind: type, reduced: tuple[Any, ...], *, redefine: bool) -> tuple[Any, ...]:
    """Amend cloudpickle's reduction of a class, so that it leaves an existing one as it is."""
    if len(reduced) < 6:  # not a definition
        return reduced
    _defined.add(kind)
    make, arguments, state, _, _, set_state = reduced
    state[0].pop("__slotnames__", None)  # a cache, there once an instance has been pickled
    return make, arguments, (set_state, state, redefine), None, None, _define


def _define(kind: type, definition: tuple[Callable[[type, Any], Any], Any, bool]) -> None:
    set_state, state, redefine = definition
    if redefine or kind not in _defined:
        set_state(kind, state)
        _defined.add(kind)
