"""Dictionaries and sets whose keys hash by the analyst's code, in an image.

As one is loaded, a key may still be empty, or its ``__hash__`` may lack a global. So each is filled
as well as it can be then, and again once the whole load is over. Saved jobs name these functions.
"""

import contextlib
import functools
from collections.abc import Callable, Iterable
from typing import Any, Final

from tidegraph.values import kept_hashes, sets
from tidegraph.values.imaging import image_loading as loading

_Step = tuple[Any, Callable[[], object]]  # an object, and what finishes it

_hashes: Final[list[_Step]] = []
_tables: Final[list[_Step]] = []


def has_own_keys(table: Iterable[Any]) -> bool:
    return any(kept_hashes.has_own_hash(type(x)) for x in _within(table))


def _within(table: Iterable[Any]) -> list[Any]:
    """Its keys, and the members of those that are tuples, other than the commonest."""
    keys = [x for x in table if type(x) is not str and type(x) is not int]
    for key in keys:  # which grows
        if type(key) is tuple or type(key) is frozenset:
            keys += (x for x in key if type(x) is not str and type(x) is not int)
    return keys


class Dictionary(sets.StandIn):
    """Pickled in place of one, which a pickler would never ask how to reduce."""

    def __reduce__(self) -> Any:
        return dict, (), (dict, list(self.original.items())), None, None, fill


class Checked(sets.StandIn):
    """Likewise, of a set."""

    def __init__(self, usual: sets.StandIn) -> None:
        self.original, self._usual = usual.original, usual

    def __reduce__(self) -> Any:
        make, arguments = self._usual.__reduce__()
        return (new_set, (make, *arguments)) if arguments else (make, arguments)


def fill(table: Any, contents: tuple[Any, list[Any]]) -> None:
    native, pairs = contents

    def again() -> None:
        _check_keys(key for key, _ in pairs)
        native.clear(table)
        for key, value in pairs:
            native.__setitem__(table, key, value)

    with contextlib.suppress(Exception):
        again()
    _tables.append((table, again))


def fill_subclass(obj: Any, state: tuple[Any, list[Any], Any]) -> None:
    """Like ``image_loading.fill_container``."""
    native, pairs, attributes = state
    if not loading.is_refused(obj):
        loading.fill_object(obj, attributes)
        fill(obj, (native, pairs))


def new_key(kind: Any, plain: Any) -> Any:
    """With its plain attributes, by which it is likely to be hashed before it has the rest."""
    loading.fill_object(made := loading.new_object(kind, object, ()), plain)
    return made


def new_set(make: Any, base: Any, members: Any, table: Any, in_cycle: Any) -> Any:
    try:
        made = make(base, members, table, in_cycle)
    except Exception as error:
        if base is frozenset:
            return loading.Unsendable(f"a frozenset could not be rebuilt ({error!r})")
        made = sets.OrderedSet() if in_cycle is None else in_cycle

    def again() -> None:
        _check_keys(members)
        if len(made) == len(members) and all(x in made for x in members):
            return
        if base is frozenset:
            raise ValueError("its members were hashed before they were whole")
        type(made).__init__(made, members)

    _tables.append((made, again))
    return made


def fill_hashed(obj: Any, how: tuple[Any, Any, kept_hashes.Recipe]) -> None:
    """Of an object that keeps its hash."""
    usual, state, recipe = how
    usual(obj, state)
    _hashes.append((obj, again := functools.partial(kept_hashes.follow, obj, recipe)))
    with contextlib.suppress(Exception):
        again()


def settle() -> None:
    """One kept hash may rest on another, so they are worked out until they stay."""
    hashes, tables, _hashes[:], _tables[:] = _hashes[:], _tables[:], [], []
    found: list[object] = []
    for _ in range(len(hashes) + 1):
        before, found = found, list(map(_finish, hashes[::-1] + hashes))
        if found == before:
            break
    for step in tables:
        _finish(step)


def _finish(step: _Step) -> object:
    obj, finish = step
    try:
        return None if loading.is_refused(obj) else finish()
    except Exception as error:
        loading.spoil(obj, f"a {type(obj).__name__} could not be rebuilt ({error})")
        return None


def _check_keys(keys: Iterable[Any]) -> None:
    """A lookup would pass a stand-in by."""
    for key in _within(keys):
        if loading.is_refused(key):
            raise ValueError(key._reason)
