"""Copy an object of an analyst's subclass of a built-in type as it is, whatever its methods do.

Python's default pickles give a constructor, or ``__setitem__``, what it has already produced. One
that converts its arguments would do so again on every trip. A class that says how it is pickled
is left alone. One that may count on being called, as an installed library's may, is called, and
its copy is then checked: see ``refilling``.
"""

import collections
import contextlib
import copyreg
import dataclasses
import datetime
import decimal
import gc
import sys
import types
from collections.abc import Iterable
from typing import Any, Final

import cloudpickle

from tidegraph.values import causes, refilling
from tidegraph.values.arrays import is_writeable
from tidegraph.values.authors import is_analysts

_IMMUTABLE_TYPE: Final = 1 << 8
_VALUES: Final = (tuple, int, float, complex, str, bytes)
_REPEATED: Final[dict[type, tuple[str, ...]]] = {
    **dict.fromkeys(_VALUES, ("__new__",)),
    list: ("append", "extend", "__iter__"),
    dict: ("__setitem__", "items"),
    collections.OrderedDict: ("__init__", "__setitem__", "items"),
    collections.defaultdict: ("__init__", "__setitem__", "items"),
    collections.Counter: ("__init__", "__setitem__", "update"),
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
_GENERATORS: Final = ("dataclasses", "attr._make")  # whose hooks send only fields
_WRITERS: Final = frozenset({"__setitem__", "append", "extend"})
_MAKERS: Final = _WRITERS | {"__new__", "__init__", "items", "__iter__"}
_CHECKED: Final = (*_NATIVES, *_FORGETFUL, collections.deque, bytearray)


class Trial:
    """Tells whether attributes can be pickled, during one value's pickle."""

    def __init__(self) -> None:
        self._pickler: Any = None
        self._verdicts: dict[int, tuple[Any, bool]] = {}  # by id, which holding it keeps unique
        self._kinds: dict[int, tuple[type, bool]] = {}  # likewise
        self._failed: set[int] = set()  # those of the verdicts that hold wherever it is met
        self._met: dict[int, Any] = {}  # in this attempt
        self._suspects: dict[int, Any] | None = None  # and in the last that failed

    def may_convert(self, kind: type) -> bool:
        if id(kind) not in self._kinds:
            self._kinds[id(kind)] = kind, issubclass(kind, _CHECKED) and may_convert(kind)
        return self._kinds[id(kind)][1]

    def passes(self, state: Any) -> bool:
        """Each is tried once, since it may reach all the other objects that have it."""
        return all(
            self._passes(x) for part in _halves(state) for x in list(dict.values(part or {}))
        )

    def _passes(self, value: Any) -> bool:
        """What two failures have both met may be their cause, and is then tried by itself."""
        if id(value) not in self._verdicts and self._fails(value):
            earlier, self._suspects = self._suspects, self._met.copy()
            for suspect in [x for key, x in self._suspects.items() if key in (earlier or ())]:
                if id(suspect) not in self._verdicts and self._fails(suspect):
                    break
        return self._verdicts[id(value)][1]

    def _fails(self, value: Any) -> bool:
        if self._pickler is None:
            is_wary = self._suspects is not None
            self._pickler = (
                _WaryPickler(self._met, self._failed) if is_wary else _TrialPickler(self._met)
            )
        self._met.clear()
        try:
            self._pickler.dump(value)
        except Exception as error:
            self._pickler = None  # which has noted what failed, too
            if not isinstance(error, RecursionError):  # which depends on where a pickle begins
                self._failed.add(id(value))
        self._verdicts[id(value)] = value, self._pickler is not None
        return self._pickler is None


class _TrialPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, met: dict[int, Any]) -> None:
        super().__init__(_Nowhere(), 5, lambda _: None)
        self._met = met

    def reducer_override(self, obj: Any) -> Any:
        """Loading asks an empty object for this hook, and most that forward attributes raise."""
        self._met[id(obj)] = obj
        kind: Any = type(obj)
        is_asked = kind.__new__ is object.__new__ and hasattr(kind, "__getattr__")
        if is_asked and would_repeat(kind, ("__getattr__",)) and object.__getstate__(obj):
            hasattr(object.__new__(kind), "__setstate__")
        return super().reducer_override(obj)


class _WaryPickler(_TrialPickler):
    """Notes built-in containers too, and stops at what is known to fail."""

    def __init__(self, met: dict[int, Any], failed: set[int]) -> None:
        super().__init__(met)
        self._failed = failed

    def persistent_id(self, obj: Any) -> None:
        if id(obj) in self._failed:
            raise TypeError("it has failed before")
        if gc.is_tracked(obj):
            self._met[id(obj)] = obj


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
        hook = type(obj).__getstate__
        is_generated = type(hook) is types.FunctionType and hook.__module__ in _GENERATORS
        return _reduce_generated(obj, trial) if is_generated else _reduce_slots(obj, trial)
    reduced = _reduce_converting(obj, native, trial)
    if reduced is NotImplemented:
        reduced = _reduce_forgetful(obj, native, trial)
        is_called = reduced is NotImplemented or reduced[0] is type(obj)
        if is_called and trial.may_convert(type(obj)):
            return _reduce_checked(obj, reduced)
    return reduced


def may_convert(kind: type) -> bool:
    """Whether its default pickle would run code that anybody has written."""
    written = _written(kind)
    return any(_MAKERS & vars(x).keys() for x in written) and _is_untold(kind, written)


def _reduce_checked(obj: Any, reduced: Any) -> Any:
    whole = obj.__reduce_ex__(5) if reduced is NotImplemented else reduced
    if isinstance(obj, BaseException) and whole[1] is not obj.args:
        return reduced  # its built-in base has fields of its own
    writes = any(_WRITERS & vars(x).keys() for x in _written(type(obj)))
    return refilling.reduce_checked(whole, writes=writes)


def _reduce_generated(obj: Any, trial: Trial) -> Any:
    """With the attributes that are no fields."""
    if not (more := _beyond_fields(obj)) or _has_own_hooks(type(obj)):
        return NotImplemented
    if not is_analysts(type(obj)) or type(obj) in copyreg.dispatch_table or not trial.passes(more):
        return NotImplemented
    make, arguments, fields = obj.__reduce_ex__(5)[:3]
    return make, arguments, (fields, more), None, None, _fill_beyond_fields


def _beyond_fields(obj: Any) -> dict[str, Any]:
    """What its generated hook leaves out, other than the caches that attrs keeps in slots."""
    kind: Any = type(obj)
    found = dict(vars(obj)) if kind.__dictoffset__ else {}
    fields: Iterable[Any] = ()
    for base in kind.__mro__[-2::-1]:
        own = vars(base)
        if "__getstate__" in own:
            fields = own.get("__attrs_attrs__", ())
        elif own.get("__slots__") and "__attrs_attrs__" not in own:
            for name, slot in own.items():
                if type(slot) is types.MemberDescriptorType:
                    with contextlib.suppress(AttributeError):  # unlike ``getattr``, it runs no code
                        found[name] = slot.__get__(obj)
    if found and kind.__getstate__.__module__ == "dataclasses":  # which asks the object's class
        fields = dataclasses.fields(kind)
    for field in fields if found else ():
        found.pop(field.name, None)
    return found


def _fill_beyond_fields(obj: Any, definition: tuple[Any, dict[str, Any]]) -> None:
    fields, more = definition
    if fields is not None:
        obj.__setstate__(fields)
    for name, value in more.items():
        if type(slot := getattr(type(obj), name, None)) is types.MemberDescriptorType:
            slot.__set__(obj, value)
        else:
            vars(obj)[name] = value


def _reduce_slots(obj: Any, trial: Trial) -> Any:
    """A default pickle fills slots through ``__setattr__``."""
    kind: Any = type(obj)
    if kind.__setattr__ is object.__setattr__ or not would_repeat(kind, ("__setattr__",)):
        return NotImplemented
    if any(name in vars(x) for x in _written(kind) for name in _BESIDE_SETATTR):
        return NotImplemented
    state = object.__getstate__(obj)
    if type(state) is not tuple or _any_has_hooks(state[1].values(), trial):
        return NotImplemented
    ndarray = getattr(sys.modules.get("numpy"), "ndarray", ())
    frozen = [x for x in state[1].values() if issubclass(type(x), ndarray) and not is_writeable(x)]
    if frozen:
        return _new, (object, kind), (state, frozen), None, None, _fill_and_freeze
    return _new, (object, kind), (object, {}, state), None, None, _fill


def _reduce_forgetful(obj: Any, native: Any, trial: Trial) -> Any:
    """With what the pickle of its base leaves out."""
    kind = type(obj)
    if not kind.__dictoffset__ or not is_analysts(kind) or causes.reducer_of(kind):
        return NotImplemented
    written = _written(kind)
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
    base = collections.Counter if issubclass(kind, collections.Counter) else native
    methods = _REPEATED.get(BaseException if is_error else base, ())
    if not would_repeat(kind, methods, despite_tblib=is_error and obj.__traceback__ is None):
        return NotImplemented
    if kind.__dictoffset__ and vars(obj) is obj:
        return NotImplemented  # which only its constructor can make so
    state = object.__getstate__(obj)
    if native in _VALUES:
        names = tuple(x for part in _halves(state) for x in part or ())
        return _value, (native, kind, native.__getnewargs__(obj), names), state
    if would_repeat(kind, ("__new__",)):
        return NotImplemented  # which may give an object that exists already
    if is_error:
        contents = native.args.__get__(obj)
    elif native is list:
        contents = list.copy(obj)
    else:
        contents = [x for pair in native.items(obj) for x in pair]
    if not is_error and _may_count_on_refilling(kind, native, contents, trial):
        return NotImplemented
    is_extra = base in _FORGETFUL or (is_error and type(state) is tuple)
    if is_extra and state and not trial.passes(state):
        return NotImplemented  # its default pickle leaves those to its constructor
    flat = native, _fields(native, obj), state, *contents  # since each level uses up the stack
    return _new, (native, kind), flat, None, None, _fill


def _may_count_on_refilling(kind: type, native: type, contents: list[Any], trial: Trial) -> bool:
    """Its reader may undo its writer, or its writer give an item what that item's pickle lacks."""
    writers = ("append", "extend") if native is list else ("__setitem__",)
    reader = "__iter__" if native is list else "items"
    return would_repeat(kind, writers) and (
        would_repeat(kind, (reader,)) or _any_has_hooks(contents, trial)
    )


def _any_has_hooks(items: Iterable[Any], trial: Trial) -> bool:
    """Whether the analyst has said how one of these is pickled, or it would lose attributes."""
    items = list(items)
    for kind in {id(type(item)): type(item) for item in items}.values():
        if any(_HOOKS & vars(x).keys() and is_analysts(x) for x in _written(kind)):
            more = (_beyond_fields(item) for item in items if type(item) is kind)
            if _has_own_hooks(kind) or not all(map(trial.passes, more)):
                return True
    return False


def _has_own_hooks(kind: type) -> bool:
    hooks = (vars(x)[name] for x in _written(kind) for name in _HOOKS & vars(x).keys())
    return not all(type(x) is types.FunctionType and x.__module__ in _GENERATORS for x in hooks)


def _halves(state: Any) -> Any:
    """Of an object's default state: its dictionary, and perhaps its slots."""
    return state if type(state) is tuple else (state,)


def _written(kind: type) -> list[type]:
    kinds = (x for x in kind.__mro__ if not x.__flags__ & _IMMUTABLE_TYPE)
    return [x for x in kinds if not (x is collections.Counter or _is_generated(x))]


def would_repeat(kind: type, methods: tuple[str, ...], *, despite_tblib: bool = False) -> bool:
    """Whether the analyst wrote one of these methods, and nobody said how to pickle the class."""
    written = _written(kind)
    is_own = any(name in vars(x) and is_analysts(x) for x in written for name in methods)
    return is_own and _is_untold(kind, written, despite_tblib)


def _is_untold(kind: type, written: list[type], despite_tblib: bool = False) -> bool:
    reducer = causes.reducer_of(kind)
    is_free = reducer is None or (despite_tblib and causes.is_tblibs(reducer))
    return is_free and all(_HOOKS.isdisjoint(vars(x)) for x in written)


def _is_generated(kind: type) -> bool:
    """A named tuple, whose ``__new__`` changes nothing."""
    return kind.__bases__ == (tuple,) and "_field_defaults" in vars(kind)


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


def _value(native: Any, kind: Any, arguments: tuple[Any], names: Any = None) -> Any:
    """Its own constructor may keep one object for each value, so that is asked first."""
    given = arguments[0] if hasattr(kind, "_fields") else arguments
    try:
        made = kind.__new__(kind, *given)
        is_same = type(made) is kind and _is_same(native.__getnewargs__(made), arguments)
        is_kept = type(made) is kind and made is kind.__new__(kind, *given)
    except Exception:
        is_same = is_kept = False
    if is_kept:
        if is_same:
            return made
        if not refilling.are_alike(native.__getnewargs__(made), arguments):
            refilling.refuse(kind)  # and its table now has a value that nobody made
    if not (is_same and would_repeat(kind, ("__hash__", "__eq__"))):
        return native.__new__(kind, *arguments)
    # In a cycle those are called before it has its state.
    own = {x for part in _halves(object.__getstate__(made)) for x in part or ()}
    for name in () if names is None else own.difference(names):
        object.__delattr__(made, name)
    return made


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
    refilling.set_attributes(obj, state)
