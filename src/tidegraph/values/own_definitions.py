"""A task has one copy of the analyst's own modules: the image's. See ``values.imaging.images``.

A call refers to the functions and classes that its image holds, whatever their names, and to what a
script's function has from a module. A value outlives its image, so it has such a definition by
value. But a function gets the globals of its module where it arrives, and a class is known again by
its id: see ``own_class_ids``. Saved jobs and results name the functions here.
"""

import contextlib
import functools
import gc
import importlib
import sys
import types
from collections.abc import Callable, Iterable
from contextvars import ContextVar
from typing import Any, Final, NamedTuple, Protocol

import cloudpickle

from tidegraph.errors import GraphError
from tidegraph.values import authors, compiled, digests, randomness, roll_calls, streams, unsent

_MOST_SEARCHED: Final = 1000  # items of a function's own containers
_ACTIVE: Final = frozenset({"__init__", "__call__", "__setitem__", "__enter__", "__next__"})


class Place(NamedTuple):
    """Of an object in an image. It is unpickled as that object."""

    part: str
    index_in_memo: int
    label: str  # by which a client finds it again, to run a failed task itself
    is_input: bool  # of a task, which would otherwise have a copy of its own

    def __reduce__(self) -> Any:
        return held, tuple(self)


class Finder(Protocol):
    def __call__(self, obj: Any, *, for_its_identity: bool = False) -> Place | None: ...


class Running(Protocol):
    """The image of an executor's graph."""

    def has_module(self, name: str) -> bool: ...

    def changed_by_tasks(self, module: str, names: Iterable[str]) -> dict[str, Any]: ...

    def file_of(self, module: str) -> str: ...

    def load_tables(self, part: str) -> bool: ...

    def lend(self, obj: Any, is_input: bool) -> None: ...

    def class_with(self, tracker: str) -> type | None: ...


running: Running | None = None
"""Set by an executor. That of 0.4.0 or earlier has nothing, so that results keep their bytes."""

is_own: Callable[[str], bool] = lambda _: False  # noqa: E731
"""Set by a client. Whether its images have the loaded module of this name."""

in_client: Callable[[str, int, str], Any] = lambda *_: None  # noqa: E731
"""Set by a client. Gives what is at a ``Place``, though the modules may have changed since."""

place_in_image: Final = ContextVar[Finder | None]("place", default=None)
"""Set by a client while it pickles calls, which must then run with that very image."""


def imported(name: str) -> Any:
    return sys.modules.get(name) or importlib.import_module(name)


def held(part: str, index: int, label: str = "class", is_input: bool = False) -> Any:
    name = part.partition("/")[0]
    if not (running and running.load_tables(part)):
        imported(name)
    found = roll_calls.in_image(part, index) if running else in_client(part, index, label)
    if found is None:
        raise GraphError(f"{name} no longer has the {label}, or is still being loaded")
    if running and _may_change(found) and (is_input or not callable(found)):
        running.lend(found, is_input)
    elif running:
        for function in [found] if type(found) is types.FunctionType else _functions_in(found):
            running.lend(function, False)
    return found


def has_module(name: str) -> bool:
    return running.has_module(name) if running else is_own(name)


def module_of(function: Any) -> str:
    """The own module whose globals it has, if any."""
    name = (named := function.__globals__).get("__name__")
    if type(name) is not str or getattr(sys.modules.get(name), "__dict__", None) is not named:
        return ""
    return name if has_module(name) and not _is_to_stand_alone(name) else ""


def _is_to_stand_alone(name: str) -> bool:
    """The script has asked for that, and no image goes with what is being pickled."""
    asked = () if running or place_in_image.get() else cloudpickle.list_registry_pickle_by_value()
    return any(f"{name}.".startswith(f"{x}.") for x in asked)


def place_of(obj: Any) -> Place | None:
    """Of a function or a class that would go by value, or of what stands for a function.

    A task may change any other input, so that is referred to only if its identity matters.
    """
    if (find := place_in_image.get()) is None:
        return None
    if (kind := type(obj)) is types.FunctionType:
        if obj.__globals__ is authors.script_globals():
            return find(obj, for_its_identity=True)
        place = find(obj) if authors.are_analysts(obj.__globals__) else None
        return None if place and _carried(obj) else place
    if issubclass(kind, type):
        return find(obj) if is_of_a_module(obj) else None
    if kind is functools.partial:
        is_function = type(obj.func) is types.FunctionType
        return find(obj) if is_function and module_of(obj.func) else None
    if callable(obj) and kind.__name__ not in compiled.KINDS and _decorates(obj):
        return find(obj)
    is_unique = hashes_by_identity(obj) and is_of_a_module(kind)
    return find(obj, for_its_identity=True) if is_unique else None


def hashes_by_identity(obj: Any) -> bool:
    kind: Any = type(obj)
    return kind.__hash__ is object.__hash__


def is_of_a_module(kind: type) -> bool:
    return type(name := kind.__module__) is str and has_module(name)


def is_marker(obj: Any) -> bool:
    """Whether it has nothing but its identity, and its class could give it nothing more."""
    if (kind := type(obj)) is object or not hashes_by_identity(obj):
        return False
    if not all(map(is_of_a_module, kind.__mro__[:-1])) or issubclass(kind, type):
        return False
    names = {name for base in kind.__mro__[:-1] for name in vars(base)}
    is_idle = names.isdisjoint(_ACTIVE) and all(x[:2] == "__" for x in names)
    return is_idle and object.__getstate__(obj) is None


def reduce_marker(marker: Any) -> Any:
    """By its name, if it is a global beside its class."""
    beside = vars(sys.modules[module := type(marker).__module__]).copy()
    name = next((name for name, x in beside.items() if x is marker), None)
    return NotImplemented if name is None else (_global, (module, name))


def _global(module: str, name: str) -> Any:
    return getattr(imported(module), name)


def _carried(function: Any) -> dict[str, Any]:
    """Its globals with collections that the image cannot give, whose chunks a call must carry."""
    if (find := place_in_image.get()) is None:
        return {}
    named = function.__globals__
    used = ((x, named[x]) for x in unsent.names_in(function.__code__).used if x in named)
    unplaced = ((k, x) for k, x in used if _may_change(x) and not find(x))
    return {k: x for k, x in unplaced if digests.Digest(x, reads_files=False).has_graph}


def _decorates(obj: Any) -> bool:
    return any(x.__globals__.get(x.__name__) is obj and module_of(x) for x in _functions_in(obj))


def _functions_in(obj: Any) -> list[Any]:
    """Among an object's attributes."""
    with contextlib.suppress(AttributeError):
        if not issubclass(type(obj), type):
            attributes = list(object.__getattribute__(obj, "__dict__").values())
            return [x for x in attributes if type(x) is types.FunctionType]
    return []


def shared_with(function: Any) -> dict[int, Place]:
    """By id: what it has from a module, as by ``from config import TABLE``, and might change."""
    if (find := place_in_image.get()) is None or not authors.are_analysts(function.__globals__):
        return {}
    found = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    found += gc.get_referents(*function.__closure__ or ())
    if not module_of(function):
        found += map(function.__globals__.get, unsent.names_in(function.__code__).used)
    shared, most = {}, len(found) + _MOST_SEARCHED
    for x in found:  # which grows
        if _may_change(x) and (place := find(x)):
            shared[id(x)] = place
        elif type(x) in (list, tuple, dict) and len(found) + len(x) <= most:
            found += x.values() if type(x) is dict else x
    return shared


def _may_change(value: Any) -> bool:
    """A generator is watched wherever it goes."""
    kind: Any = type(value)
    if value is None or kind is object or roll_calls.is_definition(kind):
        return False
    is_generator = randomness.is_generator(value) or streams.is_bare(value)
    return kind.__hash__ in (None, object.__hash__) and not is_generator


def attach(function: Any, module: Any, reduced: tuple[Any, ...]) -> tuple[Any, ...]:
    """Amend cloudpickle's reduction of a function of this ``module``, or the one of this name.

    A task may have fitted a global model, say, which no other process has. That goes with it.
    """
    make, (code, _, *rest), (attributes, slots), _, _, set_state = reduced
    names = unsent.names_in(function.__code__).used
    changed = {}
    if type(module) is str:
        changed = running.changed_by_tasks(module, names) if running else _carried(function)
    state = attributes, slots | {"__globals__": changed}
    return _attached, (module, bool(changed), make, code, *rest), state, None, None, set_state


def _attached(module: Any, is_apart: bool, make: Any, code: types.CodeType, *rest: Any) -> Any:
    named = vars(imported(module) if type(module) is str else module)
    return make(code, named.copy() if is_apart else named, *rest)
