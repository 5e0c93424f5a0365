"""Tell executors the names of all a script's globals, for helpers that search their callers'.

A function travels with only those that it names. Its copy has a stand-in for each of the rest, or
the very object if a module has it too.
"""

import contextlib
import enum
import functools
import gc
import secrets
import sys
import types
from collections.abc import Callable, Container
from typing import Any, Final, NamedTuple

import msgspec

from tidegraph.values import authors, sentinels, unsent

SCRIPT: Final = secrets.token_hex(8)  # this process's
_ADDED: Final = "__tidegraph_added__"  # among copied globals
_OTHERS: Final = "__others__"  # in a roll call
_UNNAMED: Final = int, float, complex, str, bytes
_DEFINITIONS: Final = (types.ModuleType, type, types.FunctionType, types.BuiltinFunctionType)
_CONSTANTS: Final = [f"{x}:{y}" for x in ("math", "numpy") for y in ("inf", "nan", "pi", "e")]

_NO_HELPERS: Final = sys.stdlib_module_names.union(
    {"tidegraph", "cloudpickle", "tblib", "dask", "numba", "pandas", "joblib"}
)
"""These look only for a name that they need, and raise if it is missing."""

UNPLACED: Final = "@"
"""In a roll call: a number that the modules hold, and that an executor could not find again."""

_others: Final[dict[str, str]] = {}  # the scripts whose data this one has opened, and their names

of_script = b""
"""The running graph's ``roll_call``."""

in_image: Callable[[str, int], Any] = lambda *_: None  # noqa: E731
"""Set by an executor. Gives an object within a module's global, by its part and its index."""


def roll_call(in_modules: Callable[[Any], str] = lambda _: "") -> bytes:
    """The script's globals: each a constant that ``is`` can tell, a place in a module, or blank."""
    named = {
        name: x if _is_constant(x) else _imported_as(x, in_modules)
        for name, x in list(authors.script_globals().items())
        if _is_called(name)
    }
    return SCRIPT.encode() + msgspec.msgpack.encode(named | {_OTHERS: _by_names(_others)})


class Names:
    """Tells a script that opens this one's data which globals the functions in it may lack."""

    def __reduce__(self) -> Any:
        return _note_names, (_by_names(_others | {SCRIPT: _own_names()}),)  # data is passed on


def _own_names() -> str:
    return " ".join(filter(_is_called, list(authors.script_globals())))


def _note_names(scripts: dict[str, list[str]]) -> None:
    _others.update({x: names for names, ids in scripts.items() for x in ids if x != SCRIPT})


def _by_names(scripts: dict[str, str]) -> dict[str, list[str]]:
    """Each night's run of a script has the same."""
    found: dict[str, list[str]] = {}
    for script, names in scripts.copy().items():
        found.setdefault(names, []).append(script)
    return found


def _is_called(name: object) -> bool:
    return type(name) is str and name[:2] != "__" and name.isidentifier()


def _is_constant(value: Any) -> bool:
    """Every process has just one object with this value."""
    return value is None or type(value) is bool or (type(value) is int and -5 <= value <= 256)


def _imported_as(value: Any, in_modules: Callable[[Any], str]) -> str:
    if type(value) is types.ModuleType:
        return value.__name__
    alias = next((f":{name}" for name, x in unsent.NO_FIELDS.items() if x is value), "")
    with contextlib.suppress(Exception):
        if not (alias or type(value) in _UNNAMED) and _found_at(place := _place_of(value)) is value:
            return place
    return alias or _as_a_constant(value) or in_modules(value)


def _as_a_constant(value: Any) -> str:
    places = _CONSTANTS if type(value) is float else ()
    return next((x for x in places if _found_at(x) is value), "")


def _place_of(value: Any) -> str:
    """Where a helper might find the same object, to compare it with."""
    if (kind := type(value)) is object:
        return ":".join(sentinels.Globals().name_of(value) or ())
    if is_definition(kind):
        return f"{value.__module__}:{value.__qualname__}"
    if issubclass(kind, enum.Enum):
        return f"{kind.__module__}:{kind.__qualname__}.{value._name_}"
    is_own = kind.__module__ not in ("builtins", "__main__") and authors.is_analysts(kind)
    beside = vars(sys.modules[kind.__module__]).copy() if is_own else {}
    return next((f"{kind.__module__}:{name}" for name, x in beside.items() if x is value), "")


def is_definition(kind: type) -> bool:
    is_numpys = kind.__module__ == "numpy" and kind.__name__ in (
        "ufunc",
        "_ArrayFunctionDispatcher",
    )
    return is_numpys or issubclass(kind, _DEFINITIONS)


def _found_at(place: str) -> Any:
    """None unless its module has been imported."""
    module, _, path = place.partition(":")
    if module.startswith("@") and path:
        index, *within = map(int, path.split(":"))
        held = in_image(module[1:], index)
        return _number_in(held, *within) if within else held
    found: Any = None if module in authors.SCRIPT and path else sys.modules.get(module)
    for name in filter(None, path.split(".")):
        found = getattr(found, name, None)
    return found


def _number_in(holder: Any, at: int, hashed: int) -> Any:
    """None if a task has moved it."""
    items = list(holder.values() if type(holder) is dict else holder or ())[at : at + 1]
    return next((x for x in items if type(x) in (float, int) and hash(x) == hashed), None)


def _aliases() -> dict[str, Any]:
    """The script's own names for what is in ``unsent.NO_FIELDS``."""
    named = (
        {name: str(x).lstrip(":") for name, x in _decoded(of_script).items()} if of_script else {}
    )
    return {name: unsent.NO_FIELDS[x] for name, x in named.items() if x in unsent.NO_FIELDS}


def watch_for_helpers() -> None:
    """In an executor. Code that reaches for a copy's globals finds all the script's names there."""

    def reach(own: Any, holder: Any) -> Any:
        named = own.__get__(holder)
        if _ADDED in named and (caller := sys._getframe().f_back):
            package = str(of_frames.__get__(caller).get("__name__")).partition(".")[0]
            if package not in _NO_HELPERS:
                return _for_a_helper(named)
            if package == "typing":  # which copies them, and has no use for a number
                _for_a_helper(named)
        return named

    unsent.aliases = _aliases
    of_frames = vars(types.FrameType)["f_globals"]
    for kind, name in ((types.FrameType, "f_globals"), (types.FunctionType, "__globals__")):
        (attributes,) = gc.get_referents(vars(kind))
        attributes[name] = property(functools.partial(reach, attributes[name]))
    sys._clear_type_cache()


class _Added:
    """To one copy of a script's globals."""

    def __init__(self, script: str, is_back: bool) -> None:
        self.script, self._is_back = script, is_back
        self.unbound: set[str] = set()  # what its functions name, but came without
        self.values: dict[str, Any] = {}  # other than stand-ins
        self._rest: _Rest | None = None

    def fill(self, named: dict[str, Any]) -> "_Rest":
        names = _own_names() if self._is_back else _others.get(self.script, "")
        rest = _rest_of(of_script, self.script, names)
        if self._rest and self._rest is not rest:  # a module has kept it from an earlier graph
            for name in self._rest.waiting.keys() & named.keys():
                if named[name] is self.values.pop(name, _waiting(name)):
                    del named[name]
        self._rest = rest
        self.values |= {x: rest.waiting[x] for x in rest.constants - named.keys()}
        named |= rest.waiting | named
        return rest


def add_stand_ins(
    function: Any, script: str, sent: Container[str], is_changed: bool = False
) -> None:
    """As a copy is loaded, since C code reads the dictionary itself.

    Not for what it names. It may have been kept before the script bound ``max``, say.
    """
    named = function.__globals__
    added = named.setdefault(_ADDED, _Added(script, is_changed and script == SCRIPT))
    added.values = {name: x for name, x in added.values.items() if name not in sent}
    added.unbound.update(x for x in unsent.names_in(function.__code__).used if x not in sent)
    for name in added.unbound & added.fill(named).waiting.keys():
        del named[name]


def has_added(named: dict[str, Any], name: str) -> bool:
    """Whether a copy's global came from the roll call, and no task has bound it since."""
    return _ADDED in named and named[_ADDED].values.get(name, _ADDED) is named[name]


def whose(named: dict[str, Any]) -> str:
    """A copy's script, but not in an earlier release's graph, whose results keep their bytes."""
    is_earlier = of_script and _OTHERS not in _decoded(of_script)
    return "" if is_earlier or _ADDED not in named else str(named[_ADDED].script)


def _for_a_helper(named: dict[str, Any]) -> dict[str, Any]:
    """It finds what a module has too. A number that is not found raises, since ``is`` would not."""
    added, numbers = named[_ADDED], set[str]()
    if not (rest := added.fill(named)).is_whole:
        return unsent.Partial(named, numbers)
    for name, place in rest.places.items():
        if named[name] is not _waiting(name):
            continue
        if (found := _found_at(place)) is not None:
            named[name] = added.values[name] = found
        elif place == UNPLACED or place.count(":") > 1:
            numbers.add(name)
    return unsent.Wary(named, numbers) if numbers else named


class _Rest(NamedTuple):
    """A script's globals, for a copy that lacks them."""

    waiting: dict[str, Any]  # the constants, and stand-ins for the others
    constants: set[str]
    places: dict[str, str]
    is_whole: bool


_waiting: Final = functools.cache(unsent.stand_in)  # one for each name


@functools.lru_cache(maxsize=8)
def _rest_of(called: bytes, script: str, names: str) -> _Rest:
    """Of another script only the names are known, from the roll call or else as given."""
    every = dict(_decoded(called)) if called else {}
    is_whole, others = True, every.pop(_OTHERS, None)
    if not called.startswith(script.encode()):
        # An earlier release's own graph must give what it gave.
        is_whole = others is None or bool(names) or any(script in x for x in others.values())
        others = others or {}
        names = next((x for x in others if script in others[x]), names)
        every = dict.fromkeys(names.split(), "")
    return _Rest(
        {name: _waiting(name) if type(x) is str else x for name, x in every.items()},
        {name for name, x in every.items() if type(x) is not str},
        {name: x for name, x in every.items() if type(x) is str and x},
        is_whole,
    )


@functools.lru_cache(maxsize=1)
def _decoded(called: bytes) -> Any:
    return msgspec.msgpack.decode(called[len(SCRIPT) :])
