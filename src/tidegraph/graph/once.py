"""Mark functions whose side effects must not be repeated, and find the tasks that use them."""

import contextlib
import functools
import gc
import types
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any, Final, Generic, ParamSpec, TypeVar

P = ParamSpec("P")
R = TypeVar("R")

_marked: Final["weakref.WeakSet[_AtMostOnce[..., Any]]"] = weakref.WeakSet()
_OPAQUE: Final = (type, types.ModuleType, types.FrameType, str)  # a key may lead to a client

_forbidden = False  # for the whole process, since a task may call from threads of its own


class _AtMostOnce(Generic[P, R]):
    def __init__(self, function: Callable[P, R]) -> None:
        functools.update_wrapper(self, function, updated=())
        self._function = function
        _marked.add(self)

    def __call__(self, *args: P.args, **kwargs: P.kwargs) -> R:
        if _forbidden:
            name = getattr(self, "__name__", None) or repr(self._function)
            raise RuntimeError(
                f"{name} is marked at_most_once, but the mark could not be seen from this task "
                "when it was submitted, so the call was refused. Mark the task's own function too"
            )
        return self._function(*args, **kwargs)

    def __get__(self, instance: object, owner: type | None = None) -> Any:
        return self if instance is None else types.MethodType(self, instance)

    def __reduce__(self) -> tuple[Any, ...]:
        return _AtMostOnce, (self._function,)


_CALLED: Final = (types.FunctionType, functools.partial, _AtMostOnce)


def at_most_once(function: Callable[P, R]) -> Callable[P, R]:
    """Never start a task that uses ``function`` twice: fail its graph instead.

    The mark is found wherever the task holds the function: fused with others, as an argument, in
    a ``partial`` or a closure, as a global that it names, or as ``module.function``. Where it is
    not found, calling the function on a worker raises instead of running unprotected.
    """
    return _AtMostOnce(function)


def is_marked(function: object) -> bool:
    return type(function) is _AtMostOnce


def forbid() -> None:
    """From now on, marked functions run in this process only where they are ``permitted``."""
    global _forbidden
    _forbidden = True


@contextlib.contextmanager
def permitted() -> Iterator[None]:
    global _forbidden
    before, _forbidden = _forbidden, False
    try:
        yield
    finally:
        _forbidden = before


def in_use() -> bool:
    """Whether any marked function exists. If none does, no graph need be searched."""
    return bool(_marked)


def is_in(graph: object) -> bool:
    return in_use() and bool(find_marked([graph]))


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
        names = _names(item.__code__)
        named = [item.__globals__.get(name) for name in names]
        called = [value for value in named if isinstance(value, _CALLED)]
        for holder in named:
            if isinstance(holder, types.ModuleType | type):
                members = map(vars(holder).get, names)
                called += [member for member in members if type(member) is _AtMostOnce]
        return [item.__closure__, item.__defaults__, item.__kwdefaults__, *called]
    if isinstance(item, _OPAQUE):
        return ()
    return gc.get_referents(item)


def _names(code: types.CodeType) -> list[str]:
    inner = [c for c in code.co_consts if isinstance(c, types.CodeType)]
    return [*code.co_names, *(name for nested in inner for name in _names(nested))]
