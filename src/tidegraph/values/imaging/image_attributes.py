"""The attributes that an object's pickle leaves out, such as a table's ``units``, for ``images``.

A class leaves out its caches and handles on purpose, and its copy makes its own. Any other
attribute is the analyst's, and so is one that an own module assigns on import. Those go with the
object, whatever they hold.
"""

import contextlib
import dis
import functools
import gc
import itertools
import types
from collections.abc import Callable
from typing import Any, Final

from tidegraph.values import unsent
from tidegraph.values.codec import ATOMS

HOOKS: Final = frozenset(
    {"__reduce_ex__", "__reduce__", "__getstate__", "__setstate__"}
    | {"__getnewargs__", "__getnewargs_ex__"}
)
_SETTERS: Final = frozenset({"setattr", "__setattr__", "__dict__", "vars"})

_ran: Final[list[types.CodeType]] = []
_known: Final[dict[int, "_Names"]] = {}  # by the id of their class


def state_of(obj: Any) -> tuple[Any, list[tuple[Any, str, Any]]]:
    """Its dictionary, if it has one, and each slot with its class."""
    named, slots = None, []
    with contextlib.suppress(AttributeError):
        named = object.__getattribute__(obj, "__dict__")
    for base in type(obj).__mro__:
        for name, slot in vars(base).items() if "__slots__" in vars(base) else ():
            if type(slot) is types.MemberDescriptorType:
                with contextlib.suppress(AttributeError):
                    slots.append((base, name, slot.__get__(obj)))
    return named, slots


def left_out(
    obj: Any, reduced: tuple[Any, ...], is_own: Callable[[Any], bool]
) -> list[tuple[str, Any, bool]]:
    """Each with its value, and whether it replaces one that the copy has made for itself."""
    kind: Any = type(obj)
    is_mixed = is_own(kind)
    is_definition = issubclass(kind, type | types.FunctionType | types.ModuleType)
    if not (kind.__dictoffset__ or is_mixed) or is_definition:
        return []
    named, slots = state_of(obj)
    state = reduced[2] if reduced[2:] and type(reduced[2]) is dict else {}
    held = dict(named or {}) | {name: x for base, name, x in slots if is_own(base)}
    held = {k: x for k, x in held.items() if type(k) is str and state.get(k, state) is not x}
    if not held:
        return []
    # An own class that has a pickle of its own drops what it means to, as a library's does.
    has_own_pickle = any(is_own(x) and not HOOKS.isdisjoint(vars(x)) for x in kind.__mro__)
    droppers = [x for x in kind.__mro__ if has_own_pickle or not is_own(x)]
    found = []
    for name, value in held.items():
        if _is_assigned(name):
            found.append((name, value, True))
        elif name in state:
            continue
        elif not any(name in _names_of(x) for x in droppers):
            found.append((name, value, is_mixed and name[:1] != "_"))
        elif not has_own_pickle and name[:1] != "_" and is_plain(value):
            found.append((name, value, True))
    return found


def is_from_hash(kind: type, name: str) -> bool:
    """Whether a method that assigns this attribute also calls ``hash``."""
    codes = (code for base in kind.__mro__ for code in _names_of(base).codes)
    hashing = (x for x in codes if "hash" in x.co_names or "__hash__" in x.co_names)
    return any(_may_assign(x, name) or (name, False) in _stores(x) for x in hashing)


def _may_assign(code: types.CodeType, name: str) -> bool:
    """To ``self``."""
    is_stored = name in code.co_names and (name, True) in _stores(code)
    return is_stored or (_has_text(code, name) and _may_set(code))


def note_imports(ran: list[types.CodeType]) -> None:
    """Of all the code that the own modules' imports may have run."""
    _ran[:] = ran
    _is_assigned.cache_clear()


@functools.cache
def _is_assigned(name: str) -> bool:
    """To another object than ``self``, as in ``TABLE._name = ...``."""
    return any(
        (name in code.co_names and (name, False) in _stores(code))
        or (_has_text(code, name) and "self" not in code.co_varnames[:1] and _may_set(code))
        for code in _ran
    )


def _has_text(code: types.CodeType, text: str) -> bool:
    return any(type(x) is str and x == text for x in code.co_consts)


def _may_set(code: types.CodeType) -> bool:
    return not _SETTERS.isdisjoint(code.co_names)


@functools.lru_cache(1024)
def _stores(code: types.CodeType) -> set[tuple[str, bool]]:
    """The attributes that it assigns, and whether each is one of ``self``."""
    steps = [x for x in dis.get_instructions(code) if x.opname != "EXTENDED_ARG"]
    return {
        (step.argval, before.argrepr.rpartition(" ")[2] == "self")
        for before, step in itertools.pairwise(steps)
        if step.opname == "STORE_ATTR"
    }


def _names_of(kind: type) -> "_Names":
    return _known.get(id(kind)) or _known.setdefault(id(kind), _Names(kind))


class _Names:
    """The attributes that a class declares, or that its methods give its objects."""

    def __init__(self, kind: type) -> None:
        self._kind = kind  # so that no other gets its id
        own = dict(vars(kind))
        annotated = own.get("__annotations__")  # which is a descriptor in a proxy's class
        self._declared = {*own, *(annotated if isinstance(annotated, dict) else ())}
        held = [*own.values(), *gc.get_referents(*own.values())]  # as in a property
        held += [vars(x).get("__wrapped__") for x in held if type(x) is types.FunctionType]
        functions = (x for x in held if type(x) is types.FunctionType)
        self.codes = [code for x in functions for code in unsent.codes_in(x.__code__)]
        self._answers: dict[str, bool] = {}

    def __contains__(self, name: str) -> bool:
        if name not in self._answers:
            self._answers[name] = name in self._declared or any(
                _may_assign(x, name) for x in self.codes
            )
        return self._answers[name]


def is_plain(value: Any, depth: int = 2) -> bool:
    if (kind := type(value)) is list or kind is tuple or kind is dict:
        items = [*value, *value.values()] if kind is dict else value
        return depth > 0 and all(is_plain(x, depth - 1) for x in items)
    is_array = kind.__module__ == "numpy" and not getattr(
        getattr(value, "dtype", 0), "hasobject", 1
    )
    return any(kind is x for x in ATOMS) or is_array or kind.__module__ == "datetime"
