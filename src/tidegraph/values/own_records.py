"""Keep the identity of a module's object that holds only what cannot change, such as a station.

Its class has no ``__eq__``, so a copy would be another object to ``==``, ``in`` and any table. It
goes with its attributes and its place in the image. Whoever has the module's object with the same
attributes gets that one, and anybody else a copy. Saved jobs and results name ``arrive``.
"""

import abc
import copyreg
import enum
import functools
import types
from collections.abc import Callable, Container, Hashable, Iterable
from typing import Any, Final

from tidegraph.values import own_definitions

_HOOKS: Final = frozenset(
    {"__new__", "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__", "__del__"}
    | {"__getnewargs__", "__getnewargs_ex__", "__getattr__", "__getattribute__"}
)
_META: Final = type, abc.ABCMeta
_CACHED: Final = functools.cached_property
_EXACT: Final = frozenset({str, bytes, int, bool, type(None)})
_FIXED: Final = frozenset({"datetime", "decimal", "fractions", "pathlib"})
_HEAP_TYPE: Final = 1 << 9
_DEEPEST: Final = 3
_MOST_ITEMS: Final = 100

Place = tuple[str, int]  # a part, and an index in its memo


class Records:
    """Those of an image that might be such, as a client or an executor has them."""

    def __init__(self, held: Iterable[tuple[Place, Any]]) -> None:
        is_plain: Any = functools.cache(_is_plain)
        self._held = {at: x for at, x in held if type(type(x)) in _META and is_plain(type(x))}
        self.places = {id(x): at for at, x in self._held.items()}

    def find(self, place: Place, copy: Any) -> Any:
        """Its place is another once the modules have changed. It must then have no equal."""
        if (key := _key_of(copy)) is None:
            return None
        kinds = type(copy).__mro__
        cached = {k for x in kinds for k, y in vars(x).items() if type(y) is _CACHED}
        unsent = cached - _state_of(copy)[0].keys()  # which a task may have filled since
        if _key_of(found := self._held.get(place), without=unsent) == key:
            return found
        return found if _key_of(found := self._by_key.get(key), without=unsent) == key else None

    @functools.cached_property
    def _by_key(self) -> dict[Hashable, Any]:
        found: dict[Hashable, Any] = {}
        for x in self._held.values():
            key = _key_of(x)
            found[key] = x if found.get(key, x) is x else None
        return found


of_image: Callable[[str], Records | None] = lambda _: None  # noqa: E731
"""Set by an executor. It first loads the module of this name, if any."""

of_script: Callable[[], Records | None] = lambda: None  # noqa: E731
"""Set by a client."""


def reduce(obj: Any) -> Any:
    """A reduction, or ``NotImplemented``."""
    if not ((kind := type(obj)).__flags__ & _HEAP_TYPE and _is_plain(kind)):
        return NotImplemented
    records = of_image("") if own_definitions.running else of_script()
    if not (records and (place := records.places.get(id(obj))) and _key_of(obj)):
        return NotImplemented
    named, slots = _state_of(obj)
    values = *named.values(), *slots.values()
    return arrive, (*place, kind, " ".join([*named, *slots]), len(named), *values)


def arrive(part: str, index: int, kind: type, names: str, in_dictionary: int, *values: Any) -> Any:
    copy: Any = object.__new__(kind)
    for at, (name, value) in enumerate(zip(names.split(), values, strict=True)):
        if at < in_dictionary:
            vars(copy)[name] = value
        else:
            object.__setattr__(copy, name, value)
    running = own_definitions.running
    if not own_definitions.is_of_a_module(kind):
        return copy
    records = of_image(part.partition("/")[0]) if running else of_script()
    if (own := records and records.find((part, index), copy)) is None:
        return copy
    if running:
        running.lend(own, True)
    return own


def _is_plain(kind: Any) -> bool:
    if kind.__hash__ is not object.__hash__ or not own_definitions.is_of_a_module(kind):
        return False
    above = [x for x in kind.__mro__ if x not in (object, abc.ABC)]
    is_unhooked = (own_definitions.is_of_a_module(x) and _HOOKS.isdisjoint(vars(x)) for x in above)
    return type(kind) in _META and kind not in copyreg.dispatch_table and all(is_unhooked)


def _state_of(obj: Any) -> tuple[dict[str, Any], dict[str, Any]]:
    state: Any = object.__getstate__(obj)
    named, slots = state if type(state) is tuple else (state, None)
    return named or {}, slots or {}


def _key_of(value: Any, depth: int = _DEEPEST, without: Container[str] = ()) -> Hashable:
    """Equal only for values that no use could tell apart. None if it is no such value."""
    kind: Any = type(value)
    if type(kind) is type and kind in _EXACT:
        return kind, value
    if issubclass(kind, enum.Enum | type | types.FunctionType | types.BuiltinFunctionType):
        return id(value)
    package = str(kind.__module__).partition(".")[0]
    if kind is float or kind is complex or package in _FIXED:
        return kind, repr(value)
    if package == "numpy" and any(x.__name__ in ("number", "bool") for x in kind.__mro__):
        return str(value.dtype), value.tobytes()
    if kind is tuple:
        names, items = [], value
    elif _is_plain(kind):
        state = dict(x for each in _state_of(value) for x in each.items() if x[0] not in without)
        names, items = list(state), tuple(state.values())
    else:
        return None
    if not depth or len(items) > _MOST_ITEMS or not all(str(x).isidentifier() for x in names):
        return None
    keys = [_key_of(x, depth - 1) for x in items]
    return None if None in keys else (kind, *names, *keys)
