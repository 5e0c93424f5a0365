"""Undo what a hook does to copies of the script's data, while a copy of a class is being made.

What it did for the original class has travelled with that data, so it would count the class twice.
What it does to a library's data has not travelled, and stays.
"""

import collections
import contextlib
import functools
import gc
import sys
import types
from collections.abc import Callable, Container, Iterator
from typing import Any, Final

_FILLERS: Final[dict[Any, str]] = {
    collections.OrderedDict: "",
    dict: "",
    list: "extend",
    collections.deque: "extend",
    set: "update",
}


@contextlib.contextmanager
def changes_to(roots: list[Any], copies: Container[type]) -> Iterator[None]:
    """To whatever these hold, short of any class that is not among ``copies``, or any module."""
    undoers = [_undoer(holder) for holder in _holders(roots, copies)]
    try:
        yield
    finally:
        for undo in undoers:
            undo()


def _holders(items: list[Any], copies: Container[type]) -> Iterator[Any]:
    seen = {id(vars(x)) for x in list(sys.modules.values()) if type(x) is types.ModuleType}
    for item in items:  # which grows
        if id(item) in seen:
            continue
        seen.add(id(item))
        if issubclass(kind := type(item), type):
            if item in copies:
                yield item
                items += *vars(item).values(), *item.__bases__, kind
        elif kind is types.FunctionType:
            if "__spec__" not in item.__globals__:  # or it was imported
                items += item.__globals__, item.__closure__, item.__defaults__, vars(item)
        elif kind is types.CellType or issubclass(kind, tuple(_FILLERS)):
            yield item
            items += (x for x in gc.get_referents(item) if type(x) not in (int, float, str))
        elif kind in (tuple, classmethod, staticmethod, types.MethodType):
            items += gc.get_referents(item)
        elif (kind in copies or kind.__module__ in ("types", "weakref")) and kind.__dictoffset__:
            items += object.__getattribute__(item, "__dict__"), kind


def _undoer(holder: Any) -> Callable[[], None]:
    if issubclass(type(holder), type):
        return functools.partial(_restore_class, holder, dict(vars(holder)))
    if type(holder) is types.CellType:
        return functools.partial(_restore_cell, holder, gc.get_referents(holder))
    native = next(x for x in _FILLERS if isinstance(holder, x))
    return functools.partial(_restore, native, holder, _contents(native, holder))


def _restore_class(kind: type, old: dict[str, Any]) -> None:
    for name in vars(kind).keys() - old.keys():
        type.__delattr__(kind, name)
    for name, value in old.items():
        if vars(kind).get(name) is not value:
            type.__setattr__(kind, name, value)


def _restore_cell(cell: Any, old: list[Any]) -> None:
    if old:
        (cell.cell_contents,) = old


def _contents(native: Any, holder: Any) -> list[Any]:
    if _FILLERS[native]:
        return list(native.__iter__(holder))
    return [x for pair in native.items(holder) for x in pair]


def _restore(native: Any, holder: Any, old: list[Any]) -> None:
    if list(map(id, old)) == list(map(id, _contents(native, holder))):
        return
    native.clear(holder)
    if _FILLERS[native]:
        getattr(native, _FILLERS[native])(holder, old)
    else:
        for key, value in zip(old[::2], old[1::2], strict=True):
            native.__setitem__(holder, key, value)
