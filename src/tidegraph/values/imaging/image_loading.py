"""What the pickles of an image call as an executor loads them: see ``images``.

Saved jobs name these functions, so they keep their names and their arguments.
"""

import _abc  # type: ignore[import-not-found]
import abc
import builtins
import contextlib
import copy
import ctypes
import functools
import gc
import importlib
import itertools
import marshal
import pickle
import pkgutil
import sys
import types
from collections.abc import Callable, Iterable, Mapping
from typing import IO, Any, Final

from tidegraph.errors import GraphError
from tidegraph.values import sets, subclass_lists, unsent
from tidegraph.values.imaging.image_addresses import parts_of

SET_UP: Final = "__tidegraph_setup__"
"""A module's function of this name is called in each executor, once the module is there."""

MODULE, GLOBALS, ATOM, SHARED, PATH, MARKER = range(6)
"""What the first item of a ``Reference`` may be."""

Reference = tuple[int, Any, Any]
"""To a module or its dictionary by its name, to a number or a text by its place and its
``marshal``, to an object by an earlier part's name and its index in that one's memo, to a file
of an own package by its path, or to a library's number or text by its place and its ``marshal``."""

ATTRIBUTE, ITEM, MEMBER = range(3)
Route = tuple[tuple[int, Any], ...]
"""From a library's module to an entry of its tables. Each step is one of those, and its key."""

_HEAP_TYPE: Final = 1 << 9
_SEARCHERS: Final = "tidegraph", "cloudpickle", "tblib", "traceback", "reprlib"
_REMEDY: Final = (
    f"Make it in the task, in a function under functools.cache, or in its module's {SET_UP}()"
)
_OPERATORS: Final = "add sub mul matmul truediv floordiv mod divmod pow lshift rshift and or xor"
_OTHERS: Final = """getattr setattr delattr call array getitem setitem delitem iter next reversed
    len contains bool enter exit aenter aexit aiter anext await eq ne lt le gt ge neg pos abs invert
    int float complex index round trunc floor ceil str repr bytes format fspath reduce instancecheck
    subclasscheck mro_entries"""
_USES: Final = (
    *(f"__{side}{name}__" for name in _OPERATORS.split() for side in ("", "r")),
    *(f"__{name}__" for name in _OTHERS.split()),
)

broken: Final[dict[int, tuple[Any, str]]] = {}
"""By id: what the load under way has left half made, each with the reason."""


class Unsendable(unsent.Refusing):
    """In place of a value that could not be pickled or loaded. Any use raises."""

    def __init__(self, reason: str) -> None:
        object.__setattr__(self, "_reason", reason)

    def _refuse(self, *arguments: Any, **_: Any) -> Any:
        """A search of a module's globals, as for ``__wrapped__``, may rightly pass over it."""
        reason = f"{self._reason}, so tasks cannot use it. {_REMEDY}"
        frame = sys._getframe(2 if sys._getframe(1).f_code.co_name == "__class__" else 1)
        caller = str(frame.f_globals.get("__name__")).partition(".")[0]
        is_probe = any(type(x) is str and x.startswith("_") for x in arguments[:1])
        if is_probe or caller in _SEARCHERS:
            raise GraphError(reason)
        unsent.refuse_run(reason)

    locals().update(dict.fromkeys(_USES, _refuse))
    __hash__ = object.__hash__


class _Unimported(Unsendable):
    """In place of a library that this worker lacks, or of something in it."""

    _error: Exception

    def __init__(self, error: Exception) -> None:
        vars(self).update(_error=error, _reason=str(error))

    def _refuse(self, *_: Any, **__: Any) -> Any:
        raise self._error.with_traceback(None)

    locals().update(dict.fromkeys(_USES, _refuse))
    __hash__ = object.__hash__


def is_refused(value: Any) -> bool:
    return issubclass(type(value), Unsendable)


@functools.cache
def _refusing_too(kind: Any, names: tuple[str, ...]) -> Any:
    return type(kind.__name__, (kind,), dict.fromkeys(names, kind._refuse))


def as_descriptor(value: Any, methods: tuple[str, ...]) -> Any:
    """A stand-in has the original's ``__get__`` and ``__set__``, or Python would pass it by."""
    if not is_refused(value):
        return value
    made = object.__new__(
        _refusing_too(_Unimported if type(value) is _Unimported else Unsendable, methods)
    )
    object.__setattr__(made, "__dict__", object.__getattribute__(value, "__dict__"))
    return made


def spoil(obj: Any, reason: str) -> None:
    """Others may hold it already. If C code lays it out, it can only be reported."""
    try:
        vars(object)["__class__"].__set__(obj, Unsendable)
        object.__setattr__(obj, "_reason", reason)
    except TypeError:
        broken[id(obj)] = obj, reason


def refuse_holders(named: dict[str, Any], among: Mapping[int, tuple[Any, str]]) -> None:
    """Put a stand-in for each of a module's globals that leads to one of those."""
    for name, value in list(named.items()):
        items, seen = [value] * (name != "__builtins__"), {id(value)}
        for item in items:  # which grows
            if id(item) in among:
                named[name] = Unsendable(among[id(item)][1])
                break
            held = parts_of(item)
            items += (x for x in held if id(x) not in seen)
            seen.update(map(id, held))


class ImageUnpickler(pickle.Unpickler):
    def __init__(self, file: IO[bytes], buffers: Any, resolve: Callable[[Reference], Any]) -> None:
        super().__init__(file, buffers=buffers)
        self._resolve = resolve

    def persistent_load(self, pid: Any) -> Any:
        """Any other is the object that it stands for, as in ``codec``."""
        return self._resolve(pid) if type(pid) is tuple else pid

    def find_class(self, module: str, name: str) -> Any:
        try:
            return super().find_class(module, name)
        except (ImportError, AttributeError) as error:
            return _Unimported(error)


def atom(marshalled: bytes) -> Any:
    value = marshal.loads(marshalled)
    return sys.intern(value) if type(value) is str else value


def marker(place: str, marshalled: bytes) -> Any:
    """A library's own number or text, which its code may compare by identity."""
    value = atom(marshalled)
    with contextlib.suppress(Exception):
        if marshal.dumps(own := pkgutil.resolve_name(place), 2) == marshalled:
            return own
    return value


def library(name: str) -> Any:
    try:
        return importlib.import_module(name)
    except ImportError as error:
        return _Unimported(error)


def named_if_equal(place: str, pickled: bytes) -> Any:
    """A library's global, unless the script's has another value."""
    named = pkgutil.resolve_name(place)
    with contextlib.suppress(Exception):  # as for quantities of two registries
        if (sent := pickle.loads(pickled)) != named and sent == pickle.loads(pickled):
            return sent
    return named


def bind(named: dict[str, Any], name: str, value: Any) -> None:
    named[name] = value


def attempt(place: str, make: Any, arguments: tuple[Any, ...], lineage: str = "") -> Any:
    """``lineage`` names the original's class and those above it, if the copy is to be checked."""
    if type(make) is _Unimported:
        return make
    try:
        made = _never_finalised(make(*arguments))
        if lineage and not lineage.startswith(f"{type(made).__name__} "):
            _check_class(type(made), lineage.split())
        return made
    except ImportError as error:
        return _Unimported(error)
    except Exception as error:
        return Unsendable(f"{place} could not be rebuilt ({error!r})")


def _check_class(kind: type, lineage: list[str]) -> None:
    """A pickle gives an unrelated class on purpose, but a relative only by mistake."""
    if any(x.__name__ in lineage for x in kind.__mro__[:-1]):
        raise TypeError(f"the pickle of a {lineage[0]} gives a {kind.__name__}")


def attempt_to_fill(obj: Any, how: tuple[str, Any, Any, list[Any], list[Any], list[Any]]) -> None:
    """What ``pickle`` does with the rest of a reduction, in its order, and what that left out."""
    place, fill, state, items, pairs, attributes = how
    if is_refused(obj):
        return
    try:
        if items:
            obj.extend(items) if hasattr(obj, "extend") else list(map(obj.append, items))
        for key, value in pairs:
            obj[key] = value
        if state is not None:
            (fill or _set_state)(obj, state)
        if attributes:
            _add_attributes(obj, attributes)
    except Exception as error:
        spoil(obj, f"{place} could not be rebuilt ({error!r})")


def _add_attributes(obj: Any, attributes: list[tuple[str, Any, bool]]) -> None:
    """As ``image_attributes.left_out`` gives them."""
    if any(name[:1] == "_" for name, _, _ in attributes):
        with contextlib.suppress(Exception):
            hash(obj)  # if one of them is the script's hash, this process's is now there first
    for name, value, replaces in attributes:
        if type(slot := getattr(type(obj), name, None)) is types.MemberDescriptorType:
            slot.__set__(obj, value)
        elif replaces or name not in object.__getattribute__(obj, "__dict__"):
            object.__getattribute__(obj, "__dict__")[name] = value


def _set_state(obj: Any, state: Any) -> None:
    if hasattr(type(obj), "__setstate__"):
        obj.__setstate__(state)
        return
    named, slots = state if type(state) is tuple else (state, {})
    if named:
        object.__getattribute__(obj, "__dict__").update(named)
    for name, value in slots.items():
        setattr(obj, name, value)


def _never_finalised(obj: Any) -> Any:
    """A ``__del__`` may remove what is the script's, such as its folder."""
    if type(getattr(type(obj), "__del__", None)) is types.FunctionType:
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(obj))
    return obj


def plain_set(base: type, members: Any, table: Any, in_cycle: Any) -> Any:
    made = sets._rebuild(base, members, table, in_cycle)
    return made if in_cycle is not None or type(made) is base else sets.with_order(base, [*members])


def new_cell() -> types.CellType:
    return types.CellType()


def fill_cell(cell: types.CellType, contents: Iterable[Any]) -> None:
    for value in contents:
        cell.cell_contents = value


def new_function(code: types.CodeType, home: Any, cells: Any) -> Any:
    """Its ``home`` is its globals, or a library."""
    if is_refused(home):
        return home
    named = home if type(home) is dict else vars(home)
    named.setdefault("__builtins__", vars(builtins))
    return types.FunctionType(code, named, None, None, cells)


def fill_function(function: Any, state: tuple[dict[str, Any], dict[str, Any]]) -> None:
    if not is_refused(function):
        function.__globals__.update(state[1])
        for name, value in state[0].items():
            setattr(function, name, value)


def assign_code(function: Any, code: types.CodeType) -> None:
    if not is_refused(function):
        function.__code__ = code


def new_class(meta: Any, name: str, bases: Any, body: dict[str, Any], is_abstract: bool) -> Any:
    """No metaclass or ``__init_subclass__`` runs, since the class comes with what they did."""
    if lacking := list(filter(is_refused, (meta, *bases))):
        return lacking[0]
    above = {id(x): x for base in bases for x in base.__mro__ if x.__flags__ & _HEAP_TYPE}
    hook = "__init_subclass__"
    hooks = [(x, vars(x)[hook]) for x in above.values() if hook in vars(x)]
    try:
        for base, _ in hooks:
            assign(base, hook, classmethod(id))
        kind = type.__new__(meta, name, bases, body)
    except Exception as error:
        return Unsendable(f"the class {name} could not be rebuilt ({error!r})")
    finally:
        for base, own in hooks:
            assign(base, hook, own)
    if is_abstract:
        _abc._abc_init(kind)
    subclass_lists.note_of_image(kind)
    return kind


def assign(kind: Any, name: str, value: Any) -> None:
    if not is_refused(kind):
        try:
            type.__setattr__(kind, name, value)
        except (TypeError, AttributeError):  # its metaclass has a descriptor of that name
            gc.get_referents(vars(kind))[0][name] = value
            ctypes.pythonapi.PyType_Modified(ctypes.py_object(kind))


def finish_class(kind: Any, state: tuple[Any, list[str], Any]) -> None:
    _, names, virtual = state
    if not is_refused(kind):
        (own,) = gc.get_referents(vars(kind))
        own.update([(name, own.pop(name)) for name in names if name in own])  # in their order
        for each in virtual or ():
            if not is_refused(each):
                abc.ABCMeta.register(kind, each)


def enrol(module: str, route: Route, value: Any) -> None:
    """Make an entry that a class's statement made in the script, and any table that it needs."""
    if is_refused(holder := library(module)):
        return
    for (how, key), (inner, _) in itertools.pairwise(route):
        if how == ITEM and key not in holder:
            holder[key] = {} if inner == ITEM else []
        elif how == ATTRIBUTE and key not in vars(holder):  # a class had its base's until then
            setattr(holder, key, copy.copy(getattr(holder, key, {} if inner == ITEM else [])))
        holder = holder[key] if how == ITEM else getattr(holder, key)
    how, key = route[-1]
    if how == ATTRIBUTE:
        setattr(holder, key, value)
    elif how == ITEM:
        holder[key] = value
    else:
        holder.add(value) if isinstance(holder, set) else holder.append(value)


def new_object(kind: Any, native: Any, arguments: tuple[Any, ...]) -> Any:
    if is_refused(kind):
        return kind
    return attempt(f"a {kind.__name__}", native.__new__, (kind, *arguments))


def new_or_bare(kind: Any) -> Any:
    """Without its arguments, a ``__new__`` may raise or choose another class."""
    with contextlib.suppress(TypeError):
        if type(made := kind.__new__(kind)) is kind:
            return made
    return native_base(kind).__new__(kind)


def native_base(kind: type) -> Any:
    """The first whose objects C code makes."""
    news = ((x, vars(x).get("__new__")) for x in kind.__mro__)
    return next(x for x, new in news if type(new) is types.BuiltinFunctionType)


def fill_object(obj: Any, state: tuple[Any, list[tuple[Any, str, Any]]]) -> None:
    named, slots = state
    if is_refused(obj):
        return
    if named is not None:
        try:
            object.__setattr__(obj, "__dict__", named)  # which others may share
        except (TypeError, AttributeError):
            vars(obj).update(named)
    for base, name, value in slots:
        vars(base)[name].__set__(obj, value)


def fill_descriptor(obj: Any, state: tuple[Any, tuple[Any, ...], Any]) -> None:
    """Of a ``property``, a ``classmethod`` or a ``staticmethod``, or of a subclass of one."""
    native, functions, attributes = state
    if not is_refused(obj):
        with contextlib.suppress(AttributeError):  # it has slots, and no room for a docstring
            native.__init__(obj, *functions)
        fill_object(obj, attributes)


def fill_container(obj: Any, state: tuple[Any, Any, Any]) -> None:
    """Of an own subclass of a built-in ``native`` container, none of whose methods is called."""
    native, contents, attributes = state
    if not is_refused(obj):
        fill_object(obj, attributes)
        if native is list:
            list.extend(obj, contents)
        else:
            dict.update(obj, contents)
