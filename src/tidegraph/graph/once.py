"""Mark functions whose side effects must not be repeated, and find the tasks that use them."""

import functools
import gc
import types
import weakref
from collections.abc import Callable, Iterable
from typing import Any, Final, Generic, ParamSpec, TypeVar

P = ParamSpec("P")
R = TypeVar("R")

_marked: Final["weakref.WeakSet[_AtMostOnce[..., Any]]"] = weakref.WeakSet()
_OPAQUE: Final = (type, types.ModuleType, types.FrameType)


class _AtMostOnce(Generic[P, R]):
    def __init__(self, function: Callable[P, R]) -> None:
        functools.update_wrapper(self, function, updated=())
        self._function = function
        _marked.add(self)

    def __call__(self, *args: P.args, **kwargs: P.kwargs) -> R:
        return self._function(*args, **kwargs)

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        return self if instance is None else types.MethodType(self, instance)

    def __reduce__(self) -> tuple[Any, ...]:
        return _AtMostOnce, (self._function,)


_CALLED: Final = (types.FunctionType, functools.partial, _AtMostOnce)


def at_most_once(function: Callable[P, R]) -> Callable[P, R]:
    """Never start a task that uses ``function`` twice: fail its graph instead.

    The mark is found wherever the task holds the function: fused with others, as an argument, in
    a ``partial`` or a closure, or as a global that the task's own function names. It is not found
    behind a class or a module, as in ``module.function()``; mark the caller then.
    """
    return _AtMostOnce(function)


def in_use() -> bool:
    """Whether any marked function exists. If none does, no graph need be searched."""
    return bool(_marked)


def find_marked(tasks: list[Any]) -> list[int]:
    """The indexes of the tasks from which a marked function can be reached."""
    holders: dict[int, list[int]] = {id(task): [] for task in tasks}
    found: list[int] = []
    pending = list(tasks)
    visited = []  # keeps ids unique
    while pending:
        item = pending.pop()
        visited.append(item)
        if type(item) is _AtMostOnce:
            found.append(id(item))
            continue
        for part in filter(gc.is_tracked, _parts(item)):
            if id(part) in holders:
                holders[id(part)].append(id(item))
            else:
                holders[id(part)] = [id(item)]
                pending.append(part)
    reaching = set(found)
    while found:
        fresh = set(holders[found.pop()]) - reaching
        reaching |= fresh
        found += fresh
    return [index for index, task in enumerate(tasks) if id(task) in reaching]


def _parts(item: Any) -> Iterable[Any]:
    if isinstance(item, types.FunctionType):
        # Other globals are not followed: a library's cache may hold any function it has seen.
        named = [item.__globals__.get(name) for name in _names(item.__code__)]
        named = [value for value in named if isinstance(value, _CALLED)]
        return [item.__closure__, item.__defaults__, item.__kwdefaults__, *named]
    if isinstance(item, _OPAQUE) or type(item).__name__ == "PersistedKey":
        return ()
    return gc.get_referents(item)


def _names(code: types.CodeType) -> list[str]:
    inner = [c for c in code.co_consts if isinstance(c, types.CodeType)]
    return [*code.co_names, *(name for nested in inner for name in _names(nested))]
