"""Keep what a script's classes know of their subclasses as it is in the script."""

import abc
import contextlib
import dis
import functools
import itertools
import pkgutil
import types
import weakref
from collections.abc import Iterator
from typing import Any, Final, Generic

from cloudpickle import cloudpickle

from tidegraph.values import subclass_lists, undoing
from tidegraph.values.unsent import Refusing, codes_in

_HOOK: Final = "__init_subclass__"
_OF_METACLASS: Final = "__prepare__", "__new__", "__init__"
_EVERY_CLASSES: Final = frozenset({"__module__", "__doc__", "__dict__"})
_CONTAINERS: Final = (dict, list, set, frozenset, tuple)
_PLAIN: Final = (*_CONTAINERS, str, bytes, int, float, itertools.count, types.GetSetDescriptorType)

copies: Final["weakref.WeakSet[type]"] = weakref.WeakSet()
"""The classes that have come to this process by value."""

_registered: Final["weakref.WeakKeyDictionary[type, list[str]]"] = weakref.WeakKeyDictionary()


@contextlib.contextmanager
def without_repeated_hooks(meta: type, bases: tuple[Any, ...]) -> Iterator[None]:
    """While a copy of a subclass is made. What those did for the original has travelled too.

    A script's still run if one may reach a library, since what it did there has not. So does its
    metaclass. No own module's does.
    """
    bases = types.resolve_bases(bases)  # such as ``Base[int]``
    ancestors = [kind for base in bases if isinstance(base, type) for kind in base.__mro__]
    hooks = [(x, _HOOK) for x in ancestors] + [(x, y) for x in meta.__mro__ for y in _OF_METACLASS]
    with (
        _without([x for x in hooks if subclass_lists.is_of_image(x[0])]),
        _without_scripts_hooks(meta, ancestors),
    ):
        yield


@contextlib.contextmanager
def _without(attributes: list[tuple[type, str]]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for owner, name in attributes:
            if name in vars(owner):
                stack.callback(type.__setattr__, owner, name, vars(owner)[name])
                type.__delattr__(owner, name)
        yield


@contextlib.contextmanager
def _without_scripts_hooks(meta: type, ancestors: list[type]) -> Iterator[None]:
    owners = [x for x in ancestors if _HOOK in vars(x) and x not in (object, Generic)]
    are_safe = all(owner in copies and _keeps_to_copies(owner, ancestors) for owner in owners)
    skipped = owners if are_safe else []
    running = [x for x in (*owners, *meta.__mro__) if x in copies and x not in skipped]
    with (
        _without([(owner, _HOOK) for owner in skipped]),
        undoing.changes_to([meta, *ancestors], copies) if running else contextlib.nullcontext(),
    ):
        yield


def has_hooks(kind: type) -> bool:
    return any(_HOOK in vars(x) and x not in (object, Generic) for x in kind.__mro__[1:])


def plain_names(kind: type) -> list[str]:
    """Of its own attributes, other than Python's."""
    return [name for name in vars(kind).copy() if not name.startswith("__")]


def registered_with(kind: type) -> list[str]:
    """The names of the imported abstract classes whose ``register`` it was given to."""
    if kind in copies:
        return _registered.get(kind, [])
    return [name for member, name in _registers(abc.get_cache_token()) if member() is kind]


def register(kind: type, names: list[str]) -> None:
    """Where a module is missing, no task can ask its classes."""
    _registered[kind] = names
    for name in names:
        with contextlib.suppress(ImportError, AttributeError):
            pkgutil.resolve_name(name).register(kind)


@functools.lru_cache(1)
def _registers(_token: object) -> list[tuple[Any, str]]:
    """Weak references to the members that travel by value. The token changes with any register."""
    kinds: list[type] = [object]
    for kind in kinds:  # which grows
        below: list[type] = type.__subclasses__(kind)
        kinds += [x for x in below if x.__bases__[0] is kind]
    is_imported, dump = cloudpickle._should_pickle_by_reference, vars(abc)["_get_dump"]
    return [
        (member, f"{kind.__module__}:{kind.__qualname__}")
        for kind in kinds
        if isinstance(kind, abc.ABCMeta) and "_abc_impl" in vars(kind)
        for member in dump(kind)[0]
        if (found := member()) is not None and not is_imported(found) and is_imported(kind)
    ]


def _keeps_to_copies(owner: type, ancestors: list[type]) -> bool:
    function = getattr(vars(owner)[_HOOK], "__func__", None)
    if type(function) is not types.FunctionType or {*function.__code__.co_freevars} - {"__class__"}:
        return False
    codes = codes_in(function.__code__)
    if any(x.opname == "IMPORT_NAME" for code in codes for x in dis.get_instructions(code)):
        return False
    names = {name for code in codes for name in code.co_names} - {_HOOK}
    kinds = [x for x in (*ancestors, *type(owner).__mro__) if x not in (object, type)]
    if any(names & vars(x).keys() - _EVERY_CLASSES for x in kinds if x not in copies):
        return False
    scopes = function.__globals__, *map(vars, kinds)
    named = (scope[name] for scope in scopes for name in names if name in scope)
    named = (x for x in named if type(x) is not Refusing)  # an attribute's namesake
    return all(
        x is None or isinstance(x, _PLAIN) or (isinstance(x, type) and x in copies) for x in named
    )


def pickles(value: Any) -> bool:
    try:
        cloudpickle.dumps(value)
    except Exception:  # tasks may have no use for it
        return False
    return True
