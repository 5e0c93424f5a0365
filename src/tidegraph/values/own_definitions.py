"""A task has one copy of the analyst's own modules: the image's. See ``values.imaging.images``.

A call refers to the functions and classes that its image holds, whatever their names, and to what a
script's function has from a module. A value outlives its image, so it has such a definition by
value. But a function gets the globals of its module where it arrives, and a class is known again by
its id. Saved jobs and results name the functions here.
"""

import builtins
import gc
import importlib
import itertools
import json
import sys
import types
from collections.abc import Callable, Iterable
from contextvars import ContextVar
from typing import Any, Final, NamedTuple, Protocol

import cloudpickle

from tidegraph.errors import GraphError
from tidegraph.values import authors, compiled, randomness, roll_calls, streams, unsent

_OWN: Final = "own:"  # begins a class's id
_serial: Final = itertools.count()


class Place(NamedTuple):
    """Of an object in an image. It is unpickled as that object."""

    part: str
    index_in_memo: int

    def __reduce__(self) -> Any:
        return held, tuple(self)


class Running(Protocol):
    """The image of an executor's graph."""

    def has_module(self, name: str) -> bool: ...

    def changed_by_tasks(self, module: str, names: Iterable[str]) -> dict[str, Any]: ...

    def class_with(self, tracker: str) -> type | None: ...


running: Running | None = None
"""Set by an executor. That of 0.4.0 or earlier has nothing, so that results keep their bytes."""

is_own: Callable[[str], bool] = lambda _: False  # noqa: E731
"""Set by a client. Whether its images have the loaded module of this name."""

place_in_image: Final = ContextVar[Callable[[Any], Place | None] | None]("place", default=None)
"""Set by a client while it pickles calls, which must then run with that very image."""


def _module(name: str) -> Any:
    return sys.modules.get(name) or importlib.import_module(name)


def held(part: str, index: int) -> Any:
    _module(name := part.partition("/")[0])
    if (found := roll_calls.in_image(part, index)) is None:
        raise GraphError(f"something of {name} is needed while that is being loaded")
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


def place_of(definition: Any) -> Place | None:
    """Of a function or a class that would go by value, or of what has a function's name."""
    if (find := place_in_image.get()) is None:
        return None
    if (kind := type(definition)) is types.FunctionType:
        named = definition.__globals__
        is_ours = named is not authors.script_globals() and authors.are_analysts(named)
    elif issubclass(kind, type):
        is_ours = type(name := definition.__module__) is str and is_own(name)
    else:
        is_ours = kind.__name__ not in compiled.KINDS and _decorates(definition)
    return find(definition) if is_ours else None


def _decorates(obj: Any) -> bool:
    try:
        attributes = list(object.__getattribute__(obj, "__dict__").values())
    except AttributeError:
        return False
    functions = (x for x in attributes if type(x) is types.FunctionType)
    return any(x.__globals__.get(x.__name__) is obj and module_of(x) for x in functions)


def shared_with(function: Any) -> dict[int, Place]:
    """By id: what it has from a module, as by ``from config import TABLE``, and might change."""
    if (find := place_in_image.get()) is None or not authors.are_analysts(function.__globals__):
        return {}
    found = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    found += gc.get_referents(*function.__closure__ or ())
    if not module_of(function):
        found += map(function.__globals__.get, unsent.names_in(function.__code__).used)
    return {id(x): place for x in found if _may_change(x) and (place := find(x))}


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
    changed = running.changed_by_tasks(module, names) if running and type(module) is str else {}
    state = attributes, slots | {"__globals__": changed}
    return _attached, (module, bool(changed), make, code, *rest), state, None, None, set_state


def _attached(module: Any, is_apart: bool, make: Any, code: types.CodeType, *rest: Any) -> Any:
    named = vars(_module(module) if type(module) is str else module)
    return make(code, named.copy() if is_apart else named, *rest)


def new_tracker(kind: type, path: list[str]) -> str:
    """An id for a class. The ``path`` is a module, a global, and perhaps a key or an attribute."""
    return _OWN + json.dumps([roll_calls.SCRIPT, next(_serial), kind.__name__, *path])


def namesake(tracker: str) -> type | None:
    """What is now where a class of an earlier run of the script was, as for one with a name."""
    if not tracker.startswith(_OWN):
        return None
    script, _, name, *path = json.loads(tracker.removeprefix(_OWN))
    present = roll_calls.of_script if running else roll_calls.SCRIPT.encode()
    if not path or present.startswith(script.encode()):
        return None
    try:
        found = _module(path[0])
    except ImportError:
        return None
    for step in path[1:]:
        found = entries_of(found).get(step)
    return found if issubclass(type(found), type) and found.__name__ == name else None


def entries_of(holder: Any) -> Any:
    if issubclass(type(holder), type | types.ModuleType):
        return vars(holder)
    return holder if type(holder) is dict else {}


def is_stray(module: Any) -> bool:
    """Whether it is the analyst's, and its name would not find it, as one loaded from a path."""
    named = types.ModuleType.__getattribute__(module, "__dict__")
    name = named.get("__name__")
    if name in authors.SCRIPT or sys.modules.get(name) is module:
        return False
    as_ever = running is not None and name not in sys.modules  # or a result would change its bytes
    return not as_ever and authors.are_analysts(named)


def reduce_stray(module: Any) -> tuple[Any, ...]:
    named = types.ModuleType.__getattribute__(module, "__dict__")
    return reduce_module(module, {k: x for k, x in named.copy().items() if k != "__builtins__"})


def reduce_module(module: Any, state: dict[str, Any]) -> tuple[Any, ...]:
    return _new_module, (type(module), module.__name__), state, None, None, _fill_module


def _new_module(kind: Any, name: str) -> Any:
    module = types.ModuleType.__new__(kind)
    vars(module).update(__name__=name, __builtins__=vars(builtins))
    return module


def _fill_module(module: Any, state: dict[str, Any]) -> None:
    vars(module).update(state)
