"""Decode a value once for a run of tasks that each take a part of it.

Every task normally gets inputs of its own, since it may change them. But a shuffle cuts each value
into many pieces with one task for each, and decoding the whole for every piece is quadratic.
Indexing an array or a built-in container changes nothing, so such tasks can share one copy, as
long as no other code gets hold of any part of it.
"""

import sys
from collections.abc import Callable
from typing import Any, Final

from tidegraph.graph.recipes.interpreter import Selection
from tidegraph.values import arrays

SHARED_FROM: Final = 2048
"""For a smaller value, finding out what its reader does costs more than decoding it again."""


class Selecting:
    """The value that the last task selected from. Whoever runs anything else should ``forget``."""

    def __init__(self) -> None:
        self.name = 0
        self._value: Any = None

    def forget(self) -> None:
        self.name, self._value = 0, None

    def input_for(self, selection: Selection, name: int, decode: Callable[[], Any]) -> Any:
        if name != self.name:
            self.forget()
            self._value, self.name = decode(), name
        value = self._value
        if arrays.is_plain(value):
            return value if selection.alone else _Guarded(value, selection.function, decode)
        if selection.alone and _is_plain_container(value):
            return value
        self.forget()
        return value


def _is_plain_container(value: Any) -> bool:
    kind = type(value)
    lookup = getattr(kind, "__getitem__", None)
    return kind in (list, tuple) or (
        lookup is dict.__getitem__ and not hasattr(kind, "__missing__")
    )


class _Guarded:
    """Stands for a shared array whose selected part goes on to code that may change it."""

    def __init__(self, array: Any, select: Callable[..., Any], decode: Callable[[], Any]) -> None:
        self._array = array
        self._select = select
        self._decode = decode

    def __getitem__(self, index: Any) -> Any:
        part = self._select(self._array, index)
        if sys.modules["numpy"].may_share_memory(part, self._array):
            return self._select(self._decode(), index)
        return part
