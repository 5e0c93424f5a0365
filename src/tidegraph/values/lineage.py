"""Keep what a script's classes know of their subclasses as it is in the script."""

import abc
import collections.abc
import contextlib
import dis
import functools
import itertools
import numbers
import types
import weakref
from collections.abc import Iterator
from typing import Any, Final, Generic

from cloudpickle import cloudpickle

_HOOK: Final = "__init_subclass__"
_EVERY_CLASSES: Final = frozenset({"__module__", "__doc__", "__dict__"})
_CONTAINERS: Final = (dict, list, set, frozenset, tuple)
_PLAIN: Final = (*_CONTAINERS, str, bytes, int, float, itertools.count, types.GetSetDescriptorType)

copies: Final["weakref.WeakSet[type]"] = weakref.WeakSet()
"""The classes that have come to this process by value."""


@contextlib.contextmanager
def without_repeated_hooks(bases: tuple[Any, ...]) -> Iterator[None]:
    """While a copy of a subclass is made. What those did for the original has travelled too.

    They still run if one may reach a library, since what it did there has not.
    """
    bases = types.resolve_bases(bases)  # such as ``Base[int]``
    ancestors = [kind for base in bases if isinstance(base, type) for kind in base.__mro__]
    owners = [x for x in ancestors if _HOOK in vars(x) and x not in (object, Generic)]
    are_safe = all(owner in copies and _keeps_to_copies(owner, ancestors) for owner in owners)
    hooks = {owner: vars(owner)[_HOOK] for owner in owners if are_safe}
    for owner in hooks:
        type.__delattr__(owner, _HOOK)
    try:
        yield
    finally:
        for owner, hook in hooks.items():
            type.__setattr__(owner, _HOOK, hook)


def has_hooks(kind: type) -> bool:
    return any(_HOOK in vars(x) and x not in (object, Generic) for x in kind.__mro__[1:])


def plain_names(kind: type) -> list[str]:
    """Of its own attributes, other than Python's."""
    return [name for name in vars(kind).copy() if not name.startswith("__")]


def registered_with(kind: type) -> list[abc.ABCMeta]:
    """Which of Python's abstract containers and numbers."""
    return [
        x for x, members in _registers(abc.get_cache_token()) if any(y() is kind for y in members)
    ]


@functools.lru_cache(1)
def _registers(_token: object) -> list[tuple[abc.ABCMeta, Any]]:
    """Each with weak references to its members. The token changes with any of them."""
    named = [*vars(collections.abc).values(), *vars(numbers).values()]
    dump: Any = vars(abc)["_get_dump"]
    return [(x, dump(x)[0]) for x in named if isinstance(x, abc.ABCMeta)]


def _keeps_to_copies(owner: type, ancestors: list[type]) -> bool:
    function = getattr(vars(owner)[_HOOK], "__func__", None)
    if type(function) is not types.FunctionType or {*function.__code__.co_freevars} - {"__class__"}:
        return False
    codes = _codes(function.__code__)
    if any(x.opname == "IMPORT_NAME" for code in codes for x in dis.get_instructions(code)):
        return False
    names = {name for code in codes for name in code.co_names} - {_HOOK}
    kinds = [x for x in (*ancestors, *type(owner).__mro__) if x not in (object, type)]
    if any(names & vars(x).keys() - _EVERY_CLASSES for x in kinds if x not in copies):
        return False
    scopes = function.__globals__, *map(vars, kinds)
    named = (scope[name] for scope in scopes for name in names if name in scope)
    return all(
        x is None or isinstance(x, _PLAIN) or (isinstance(x, type) and x in copies) for x in named
    )


def _codes(code: types.CodeType) -> list[types.CodeType]:
    codes = [code]
    for each in codes:  # which grows
        codes += (x for x in each.co_consts if type(x) is types.CodeType)
    return codes


def pickles(value: Any) -> bool:
    try:
        cloudpickle.dumps(value)
    except Exception:  # tasks may have no use for it
        return False
    return True
