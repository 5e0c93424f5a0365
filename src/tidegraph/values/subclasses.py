"""Copy an object of an analyst's subclass of a built-in type as it is, whatever its methods do.

Python's default pickles give a constructor, or ``__setitem__``, what it has already produced. One
that converts its arguments would do so again on every trip. A class that says how it is pickled
is left alone, and so is an installed library's, which may count on that.
"""

import collections
import contextlib
import copyreg
import datetime
import decimal
import os
import site
import sys
import sysconfig
import types
from collections.abc import Iterable
from typing import Any, Final

import cloudpickle

from tidegraph.values.arrays import is_writeable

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
_FORGETFUL: Final = (
    collections.Counter,
    collections.defaultdict,
    datetime.date,
    datetime.time,
    datetime.timedelta,
    decimal.Decimal,
)
"""Their pickles leave out a subclass's attributes."""

_BESIDE_SETATTR: Final = ("__new__", "__getattr__", "__getattribute__")  # which may count on it
_HOOKS: Final = frozenset(
    f"__{name}__"
    for name in ("reduce", "reduce_ex", "getnewargs", "getnewargs_ex", "getstate", "setstate")
)
_GENERATORS: Final = ("dataclasses", "attr._make")  # whose hooks leave out no field
_INSTALLED: Final = tuple(
    f"{folder}/"
    for folder in (
        sysconfig.get_path("stdlib"),
        site.getusersitepackages(),
        *site.getsitepackages(),
        os.path.dirname(os.path.dirname(__file__)),
    )
)


class Trial:
    """Tells whether attributes can be pickled, during one value's pickle."""

    def __init__(self) -> None:
        self._pickler: Any = None
        self._verdicts: dict[int, tuple[Any, bool]] = {}  # by id, which holding it keeps unique

    def passes(self, state: Any) -> bool:
        """Each is tried once, since it may reach all the other objects that have it."""
        parts = state if type(state) is tuple else (state,)
        return all(self._passes(x) for part in parts for x in list(dict.values(part or {})))

    def _passes(self, value: Any) -> bool:
        if id(value) not in self._verdicts:
            self._pickler = self._pickler or _TrialPickler(_Nowhere(), 5, lambda _: None)
            try:
                self._pickler.dump(value)
            except Exception:
                self._pickler = None  # which has noted what failed, too
            self._verdicts[id(value)] = value, self._pickler is not None
        return self._verdicts[id(value)][1]


class _TrialPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, obj: Any) -> Any:
        """Loading asks an empty object for this hook, and most that forward attributes raise."""
        kind: Any = type(obj)
        is_asked = kind.__new__ is object.__new__ and hasattr(kind, "__getattr__")
        if is_asked and would_repeat(kind, ("__getattr__",)) and object.__getstate__(obj):
            hasattr(object.__new__(kind), "__setstate__")
        return super().reducer_override(obj)


class _Nowhere:
    def write(self, _: Any) -> None:
        pass


def reduce_subclass(obj: Any, trial: Trial) -> Any:
    """A reduction for ``obj``, or ``NotImplemented``."""
    native: Any = type(obj)
    if native.__flags__ & _IMMUTABLE_TYPE:
        return NotImplemented
    while not native.__flags__ & _IMMUTABLE_TYPE:
        native = native.__base__
    if native is object:
        return _reduce_slots(obj)
    reduced = _reduce_converting(obj, native, trial)
    return _reduce_forgetful(obj, native, trial) if reduced is NotImplemented else reduced


def _reduce_slots(obj: Any) -> Any:
    """A default pickle fills slots through ``__setattr__``."""
    kind: Any = type(obj)
    if kind.__setattr__ is object.__setattr__ or not would_repeat(kind, ("__setattr__",)):
        return NotImplemented
    if any(name in vars(x) for x in _written(kind) for name in _BESIDE_SETATTR):
        return NotImplemented
    state = object.__getstate__(obj)
    if type(state) is not tuple or _any_has_hooks(state[1].values()):
        return NotImplemented
    ndarray = getattr(sys.modules.get("numpy"), "ndarray", ())
    frozen = [x for x in state[1].values() if issubclass(type(x), ndarray) and not is_writeable(x)]
    if frozen:
        return _new, (object, kind), (state, frozen), None, None, _fill_and_freeze
    return _new, (object, kind), (object, {}, state), None, None, _fill


def _reduce_forgetful(obj: Any, native: Any, trial: Trial) -> Any:
    """With what the pickle of its base leaves out."""
    kind = type(obj)
    if not kind.__dictoffset__ or not _is_analysts(kind) or kind in copyreg.dispatch_table:
        return NotImplemented
    written = [x for x in _written(kind) if x is not collections.Counter]
    if not all(_HOOKS.isdisjoint(vars(x)) for x in written):
        return NotImplemented
    if issubclass(kind, getattr(sys.modules.get("numpy"), "number", ())):
        state: Any = object, {}, vars(obj) if vars(obj) and trial.passes(vars(obj)) else None
        return _number, (kind, native, *obj.__reduce__()), state, None, None, _fill
    if issubclass(kind, _FORGETFUL):
        if not vars(obj) or vars(obj) is obj or not trial.passes(vars(obj)):
            return NotImplemented
        make, arguments, _, *items = (*obj.__reduce_ex__(5), None, None, None)[:5]
        state = object, {}, vars(obj)
        return (make, arguments, state, *items, _fill) if make is kind else NotImplemented
    if native is not dict or vars(obj) is not obj or would_repeat(kind, _REPEATED[dict]):
        return NotImplemented
    if any(vars(x).get("__slots__") for x in written):
        return NotImplemented
    return _own_attributes, (kind,), None, None, iter(dict.items(obj))


def _reduce_converting(obj: Any, native: Any, trial: Trial) -> Any:
    kind = type(obj)
    if not issubclass(kind, _NATIVES) or issubclass(kind, BaseExceptionGroup):
        return NotImplemented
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
    if is_error:
        contents = native.args.__get__(obj)
    elif native is list:
        contents = list.copy(obj)
    else:
        contents = [x for pair in native.items(obj) for x in pair]
    if not is_error and _may_count_on_refilling(kind, native, contents):
        return NotImplemented
    is_extra = native is collections.defaultdict or (is_error and type(state) is tuple)
    if is_extra and state and not trial.passes(state):
        return NotImplemented  # its default pickle leaves those to its constructor
    flat = native, _fields(native, obj), state, *contents  # since each level uses up the stack
    return _new, (native, kind), flat, None, None, _fill


def _may_count_on_refilling(kind: type, native: type, contents: list[Any]) -> bool:
    """Its reader may undo its writer, or its writer give an item what that item's pickle lacks."""
    writers = ("append", "extend") if native is list else ("__setitem__",)
    reader = "__iter__" if native is list else "items"
    return would_repeat(kind, writers) and (
        would_repeat(kind, (reader,)) or _any_has_hooks(contents)
    )


def _any_has_hooks(items: Iterable[Any]) -> bool:
    """Whether the analyst has said how one of these is pickled, or it would lose attributes."""
    items = list(items)
    for kind in {id(type(item)): type(item) for item in items}.values():
        written = ((x, name) for x in _written(kind) for name in _HOOKS & vars(x).keys())
        if hooks := [vars(x)[name] for x, name in written if _is_analysts(x)]:
            if not all(
                type(x) is types.FunctionType and x.__module__ in _GENERATORS for x in hooks
            ):
                return True
            fields = {x.name for x in getattr(kind, "__attrs_attrs__", ())}
            fields.update(getattr(kind, "__dataclass_fields__", ()))
            if any(_attributes_of(item) - fields for item in items if type(item) is kind):
                return True
    return False


def _attributes_of(item: Any) -> set[str]:
    names: set[str] = set(vars(item)) if type(item).__dictoffset__ else set()
    for name, slot in (x for kind in _written(type(item)) for x in vars(kind).items()):
        if type(slot) is types.MemberDescriptorType:
            with contextlib.suppress(AttributeError):  # unlike ``hasattr``, it runs no code
                slot.__get__(item)
                names.add(name)
    return names


def _written(kind: type) -> list[type]:
    return [x for x in kind.__mro__ if not (x.__flags__ & _IMMUTABLE_TYPE or _is_generated(x))]


def would_repeat(kind: type, methods: tuple[str, ...]) -> bool:
    """Whether the analyst wrote one of these methods, and nobody said how to pickle the class."""
    written = _written(kind)
    return (
        any(name in vars(x) and _is_analysts(x) for x in written for name in methods)
        and all(_HOOKS.isdisjoint(vars(x)) for x in written)
        and kind not in copyreg.dispatch_table
    )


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
        given = arguments[0] if hasattr(kind, "_fields") else arguments
        made = kind.__new__(kind, *given)
        is_same = type(made) is kind and _is_same(native.__getnewargs__(made), arguments)
        is_needed = would_repeat(kind, ("__hash__", "__eq__"))  # in a cycle, before its state
        if is_same and (is_needed or made is kind.__new__(kind, *given)):  # or it may have others
            return made
    return native.__new__(kind, *arguments)


def _is_same(first: tuple[Any], second: tuple[Any]) -> bool:
    if type(first[0]) is tuple:
        return list(map(id, first[0])) == list(map(id, second[0]))
    return repr(first) == repr(second) if type(first[0]) is float else first == second


def _new(native: Any, kind: type) -> Any:
    return native.__new__(kind)


def _number(kind: type, native: Any, make: Any, arguments: tuple[Any, ...]) -> Any:
    return native.__new__(kind, make(*arguments))


def _own_attributes(kind: Any) -> Any:
    made = kind.__new__(kind)
    object.__setattr__(made, "__dict__", made)
    return made


def _fill_and_freeze(obj: Any, definition: tuple[Any, list[Any]]) -> None:
    """Copies of arrays are writable, and its ``__setattr__`` is not there to change that."""
    state, frozen = definition
    _fill(obj, (object, {}, state))
    for array in frozen:
        array.flags.writeable = False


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
