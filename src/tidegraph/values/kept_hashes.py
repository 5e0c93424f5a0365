"""Work a hash out again where it arrives, if the analyst's object keeps it in an attribute.

Text hashes otherwise in each script, and a class in each process. A copy that kept the old number
would miss its equals in every table. A ``Recipe`` is used only if it gives that very number here.
"""

import contextlib
import itertools
import types
from collections.abc import Iterator
from typing import Any, Final

from tidegraph.values import authors, refilling

Recipe = tuple[str, str, Any]
"""The attribute, one of the ways below, and what that needs."""

_ONE, _MANY, _BLANK, _ABSENT = "one", "many", "blank", "absent"
_LEAST: Final = 1 << 36  # nearly every hash is larger
_MOST_IN_ANY_ORDER, _MOST_IN_ORDER = 5, 10  # attributes
_CLASS, _CLASS_NAME = "__class__", "__class__.__name__"
_HOOKS: Final = "__reduce_ex__", "__reduce__", "__getstate__", "__setstate__", "__getnewargs__"

_recipes: Final[dict[tuple[int, str], Recipe | None]] = {}  # the last, by class and attribute


def has_own_hash(kind: Any) -> bool:
    return type(kind.__hash__) is types.FunctionType and authors.is_analysts(kind)


def kept_in(obj: Any) -> str:
    """The name of that attribute, if any."""
    large = [(k, x) for k, x in _attributes(obj).items() if type(x) is int and abs(x) > _LEAST]
    with contextlib.suppress(Exception):
        return next((name for name, x in large if hash(obj) in (x, hash(x))), "")
    return ""


def recipe(obj: Any, name: str) -> Recipe | None:
    key = id(type(obj)), name
    if key in _recipes and ((last := _recipes[key]) is None or _holds(obj, last)):
        return last
    _recipes[key] = found = next((x for x in _guesses(obj, name) if _holds(obj, x)), None)
    return found


def reduce(obj: Any) -> Any:
    """Of one whose class does not say how it is pickled, or ``NotImplemented``."""
    if not has_own_hash(kind := type(obj)) or not (name := kept_in(obj)):
        return NotImplemented
    if any(getattr(kind, x, None) is not getattr(object, x, None) for x in _HOOKS):
        return NotImplemented
    if (found := recipe(obj, name)) is None:
        return NotImplemented
    make, arguments, state, *rest = obj.__reduce_ex__(5)
    return make, arguments, (state, found), *rest, _fill


def _fill(obj: Any, how: tuple[Any, Recipe]) -> None:
    refilling.set_attributes(obj, how[0])
    follow(obj, how[1])


def follow(obj: Any, found: Recipe) -> None:
    name, way, detail = found
    if way == _ABSENT:
        with contextlib.suppress(AttributeError):
            object.__delattr__(obj, name)
    else:
        object.__setattr__(obj, name, detail if way == _BLANK else _hash_of(obj, way, detail))


def _hash_of(obj: Any, way: str, names: tuple[str, ...]) -> int:
    known = _attributes(obj) | {_CLASS: type(obj), _CLASS_NAME: type(obj).__name__}
    return hash(known[names[0]] if way == _ONE else tuple(known[x] for x in names))


def _holds(obj: Any, found: Recipe) -> bool:
    name, way, detail = found
    with contextlib.suppress(Exception):
        if way in (_ONE, _MANY):
            return bool(_hash_of(obj, way, detail) == _attributes(obj)[name])
        if not hasattr(type(obj), "__del__"):  # which a twin would run
            refilling.set_attributes(twin := object.__new__(type(obj)), object.__getstate__(obj))
            follow(twin, found)
            return hash(twin) == hash(obj)
    return False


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
