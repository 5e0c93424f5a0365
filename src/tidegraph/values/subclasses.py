"""Copy an object of an analyst's subclass of a built-in type as it is, whatever its methods do.

Python's default pickles give a constructor, or ``__setitem__``, what it has already produced. One
that converts its arguments would do so again on every trip. A class that says how it is pickled
is left alone, and so is an installed library's, which may count on that.
"""

import collections
import contextlib
import copyreg
import os
import site
import sys
import sysconfig
import types
import weakref
from typing import Any, Final

from tidegraph.values.lineage import pickles

_IMMUTABLE_TYPE: Final = 1 << 8
_VALUES: Final = (tuple, int, float, complex, str, bytes)
_REPEATED: Final[dict[type, tuple[str, ...]]] = {
    **dict.fromkeys(_VALUES, ("__new__",)),
    list: ("append", "extend", "__iter__"),
    dict: ("__setitem__", "items"),
    collections.OrderedDict: ("__init__", "__setitem__", "items"),
    collections.defaultdict: ("__init__", "__setitem__", "items"),
    BaseException: ("__init__",),
}
"""The methods that a default pickle would run."""

_NATIVES: Final = tuple(_REPEATED)
_HOOKS: Final = frozenset(
    f"__{name}__"
    for name in ("reduce", "reduce_ex", "getnewargs", "getnewargs_ex", "getstate", "setstate")
)
_INSTALLED: Final = tuple(
    f"{folder}/"
    for folder in (
        sysconfig.get_path("stdlib"),
        site.getusersitepackages(),
        *site.getsitepackages(),
        os.path.dirname(os.path.dirname(__file__)),
    )
)

_verdicts: Final = weakref.WeakKeyDictionary[type, dict[Any, bool]]()


def reduce_subclass(obj: Any) -> Any:
    """A reduction for ``obj``, or ``NotImplemented``."""
    kind = type(obj)
    if not issubclass(kind, _NATIVES) or issubclass(kind, BaseExceptionGroup):
        return NotImplemented
    native: Any = kind
    while not native.__flags__ & _IMMUTABLE_TYPE:
        native = native.__base__
    is_error = native.__module__ == "builtins" and issubclass(native, BaseException)
    if not would_repeat(kind, _REPEATED.get(BaseException if is_error else native, ())):
        return NotImplemented
    if kind.__dictoffset__ and vars(obj) is obj:
        return NotImplemented  # which only its constructor can make so
    state = object.__getstate__(obj)
    if native in _VALUES:
        return _value, (native, kind, native.__getnewargs__(obj)), state
    if would_repeat(kind, ("__new__",)):
        return NotImplemented  # which may give an object that exists already
    if native is collections.defaultdict and state and not _travels(kind, state):
        return NotImplemented  # its default pickle leaves those to its constructor
    if is_error:
        contents = native.args.__get__(obj)
    elif native is list:
        contents = list.copy(obj)
    else:
        contents = [x for pair in native.items(obj) for x in pair]
    flat = native, _fields(native, obj), state, *contents  # since each level uses up the stack
    return _new, (native, kind), flat, None, None, _fill


def would_repeat(kind: type, methods: tuple[str, ...]) -> bool:
    """Whether the analyst wrote one of these methods, and nobody said how to pickle the class."""
    written = [x for x in kind.__mro__ if not (x.__flags__ & _IMMUTABLE_TYPE or _is_generated(x))]
    return (
        any(name in vars(x) and _is_analysts(x) for x in written for name in methods)
        and all(_HOOKS.isdisjoint(vars(x)) for x in written)
        and kind not in copyreg.dispatch_table
    )


def _travels(kind: type, state: Any) -> bool:
    """Tried once for attributes of the same types, since each object's may reach all the others."""
    parts = state if type(state) is tuple else (state,)
    form = tuple(id(type(value)) for part in parts for value in (part or {}).values())
    known = _verdicts.setdefault(kind, {})
    if form not in known:
        known[form] = pickles(state)
    return known[form]


def _is_generated(kind: type) -> bool:
    """A named tuple, whose ``__new__`` changes nothing."""
    return kind.__bases__ == (tuple,) and "_field_defaults" in vars(kind)


def _is_analysts(kind: type) -> bool:
    file = getattr(sys.modules.get(kind.__module__), "__file__", None)
    return kind.__module__ == "__main__" or not str(file).startswith(_INSTALLED)


def _members(native: type) -> dict[str, Any]:
    return {
        name: member
        for base in native.__mro__
        for name, member in vars(base).items()
        if type(member) is types.MemberDescriptorType and name != "obj"
        if base is not BaseException
    }


def _fields(native: type, obj: Any) -> dict[str, Any]:
    """Those of the built-in type, such as ``errno`` and ``default_factory``."""
    found = {name: member.__get__(obj) for name, member in _members(native).items()}
    return {name: value for name, value in found.items() if value is not None}


def _value(native: Any, kind: Any, arguments: tuple[Any]) -> Any:
    """Its own constructor may keep one object for each value, so that is asked first."""
    with contextlib.suppress(Exception):
        made = kind.__new__(kind, *(arguments[0] if hasattr(kind, "_fields") else arguments))
        if type(made) is kind and _is_same(native.__getnewargs__(made), arguments):
            return made
    return native.__new__(kind, *arguments)


def _is_same(first: tuple[Any], second: tuple[Any]) -> bool:
    if type(first[0]) is tuple:
        return list(map(id, first[0])) == list(map(id, second[0]))
    return repr(first) == repr(second) if type(first[0]) is float else first == second


def _new(native: Any, kind: type) -> Any:
    return native.__new__(kind)


def _fill(obj: Any, definition: tuple[Any, ...]) -> None:
    native, fields, state, *contents = definition
    if issubclass(native, BaseException):
        native.args.__set__(obj, contents)
    elif native is list:
        list.extend(obj, contents)
    else:
        for key, value in zip(contents[::2], contents[1::2], strict=True):
            native.__setitem__(obj, key, value)
    for name, value in fields.items():
        _members(native)[name].__set__(obj, value)
    attributes, slots = state if type(state) is tuple else (state, {})
    if attributes:
        vars(obj).update(attributes)
    for name, value in slots.items():
        object.__setattr__(obj, name, value)
