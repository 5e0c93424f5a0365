"""Have a copy of the analyst's object hash rightly, though it keeps its hash or is its own key.

Text hashes otherwise in each script, and a class in each process. A copy that kept the old number
would miss its equals in every table. A ``Recipe`` is used only if it gives that very number here.
"""

import contextlib
import itertools
import types
from collections.abc import Iterator
from typing import Any, Final

from tidegraph.values import authors, refilling, subclasses

Recipe = tuple[str, str, Any]
"""The attribute, one of the ways below, and what that needs."""

_ONE, _MANY, _BLANK, _ABSENT = "one", "many", "blank", "absent"
_PLAIN: Final = str, bytes, int, float, bool, type(None)
_LEAST: Final = 1 << 36  # nearly every hash is larger
_MOST_IN_ANY_ORDER, _MOST_IN_ORDER = 5, 10  # attributes
_CLASS, _CLASS_NAME = "__class__", "__class__.__name__"
_HOOKS: Final = "__reduce_ex__", "__reduce__", "__getstate__", "__setstate__", "__getnewargs__"

_recipes: Final[dict[tuple[int, str], tuple[Recipe | None, type]]] = {}
"""The last that was found, by a class's id and its attribute."""


def has_own_hash(kind: Any) -> bool:
    return type(kind.__hash__) is types.FunctionType and authors.is_analysts(kind)


def kept_in(obj: Any) -> str:
    """The name of that attribute, if any."""
    large = [(k, x) for k, x in _attributes(obj).items() if type(x) is int and abs(x) > _LEAST]
    with contextlib.suppress(Exception):
        return next((name for name, x in large if hash(obj) in (x, hash(x))), "")
    return ""


def recipe(obj: Any, name: str) -> Recipe | None:
    key = id(kind := type(obj)), name
    if key in _recipes and ((last := _recipes[key][0]) is None or _holds(obj, last)):
        return last
    _recipes[key] = next((x for x in _guesses(obj, name) if _holds(obj, x)), None), kind
    return _recipes[key][0]


def reduce(obj: Any) -> Any:
    """Of one whose class does not say how it is pickled, or ``NotImplemented``.

    One that may be a key within itself gets its plain attributes as it is made.
    """
    if not has_own_hash(kind := type(obj)):
        return NotImplemented
    if any(getattr(kind, x, None) is not getattr(object, x, None) for x in _HOOKS):
        return NotImplemented
    held = _attributes(obj)
    found = recipe(obj, name) if (name := kept_in(obj)) else None
    is_open = any(isinstance(x, list | dict | set) for x in held.values())
    if not (found or is_open):
        return NotImplemented
    if (reduced := subclasses.reduce_subclass(obj, subclasses.Trial())) is NotImplemented:
        reduced = obj.__reduce_ex__(5)
    make, arguments, state, items, pairs, fill = (*reduced, None, None, None, None)[:6]
    needed = found[2] if found and found[1] in (_ONE, _MANY) else ()
    early = {k: x for k, x in held.items() if k in needed or (is_open and type(x) in _PLAIN)}
    rest = fill or refilling.set_attributes, state, found
    return _new, (make, arguments, early, found), rest, items, pairs, _fill


def _new(make: Any, arguments: tuple[Any, ...], early: dict[str, Any], found: Any) -> Any:
    made = make(*arguments)
    for name, value in early.items():
        is_slot = type(slot := getattr(type(made), name, None)) is types.MemberDescriptorType
        slot.__set__(made, value) if slot and is_slot else vars(made).setdefault(name, value)
    _try_to_follow(made, found)
    return made


def _fill(obj: Any, how: tuple[Any, Any, Recipe | None]) -> None:
    usual, state, found = how
    usual(obj, state)
    for name in state if type(state) is dict and usual is refilling.set_attributes else ():
        vars(obj)[name] = vars(obj).pop(name)  # in their order
    _try_to_follow(obj, found)


def _try_to_follow(obj: Any, found: Recipe | None) -> None:
    """In a circle, what it is hashed by may be half loaded. It then keeps the sender's number."""
    with contextlib.suppress(Exception):
        if found:
            follow(obj, found)


def follow(obj: Any, found: Recipe) -> object:
    """Gives the hash, if it has worked that out."""
    name, way, detail = found
    if way == _ABSENT:
        with contextlib.suppress(AttributeError):
            object.__delattr__(obj, name)
        return None
    object.__setattr__(obj, name, value := detail if way == _BLANK else _hash_of(obj, way, detail))
    return value


def _hash_of(obj: Any, way: str, names: tuple[str, ...]) -> int:
    known = _attributes(obj) | {_CLASS: type(obj), _CLASS_NAME: type(obj).__name__}
    parts = tuple(_hashable(known[x]) for x in names)
    return hash(parts[0] if way == _ONE else parts)


def _hashable(part: Any) -> Any:
    if type(part) is dict:
        return frozenset(part.items())
    return tuple(part) if type(part) is list else frozenset(part) if type(part) is set else part


def _holds(obj: Any, found: Recipe) -> bool:
    name, way, detail = found
    with contextlib.suppress(Exception):
        if way in (_ONE, _MANY):
            return bool(_hash_of(obj, way, detail) == _attributes(obj)[name])
        if not hasattr(type(obj), "__del__"):  # which a twin would run
            follow(twin := _twin(obj), found)
            return hash(twin) == hash(obj)
    return False


def _twin(obj: Any) -> Any:
    native: Any = next(x for x in (dict, list, object) if isinstance(obj, x))
    made = native.__new__(type(obj))
    if native is not object:
        native.__init__(made, dict.items(obj) if native is dict else list.copy(obj))
    refilling.set_attributes(made, object.__getstate__(obj))
    return made


def _guesses(obj: Any, name: str) -> Iterator[Recipe]:
    """A class that fills it on demand needs only to find it blank."""
    yield from ((name, _BLANK, x) for x in (None, -1, 0))
    yield name, _ABSENT, None
    others = [x for x in _attributes(obj) if x != name]
    yield from ((name, _ONE, (x,)) for x in others)
    choose = itertools.permutations if len(others) <= _MOST_IN_ANY_ORDER else itertools.combinations
    for count in range(1, _MOST_IN_ORDER + 1):
        for names in choose(others[:_MOST_IN_ORDER], count):
            yield from ((name, _MANY, (*x, *names)) for x in ((), (_CLASS,), (_CLASS_NAME,)))


def _attributes(obj: Any) -> dict[str, Any]:
    state: Any = object.__getstate__(obj)
    return {
        k: x
        for part in (state if type(state) is tuple else (state,))
        for k, x in (part or {}).items()
    }
