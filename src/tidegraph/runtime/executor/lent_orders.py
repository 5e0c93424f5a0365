"""A set that a task makes has the script's order, if a module was lent that for the same members.

Serially a copy of a set, or one that is built alike, has its order. Here the module's has the
script's, so a new one that went by this process's hashes would not pair with it.
"""

import functools
import gc
import sys
from collections.abc import Iterable
from typing import Any, Final

from tidegraph.graph.recipes.library_hooks import Hooks
from tidegraph.runtime.executor import spared_files
from tidegraph.values import sets

_MOST_PLAIN: Final = 64  # members. A larger table would take too long for each copy
_copy: Final = set.copy
_places: Final[dict[int, dict[frozenset[Any], dict[Any, int]]]] = {}  # by size, and by members


def note(members: Iterable[Any]) -> None:
    """In the script's order, which is not the one that this process gave them."""
    places = {member: at for at, member in enumerate(members)}
    _places.setdefault(len(places), {})[frozenset(places)] = places
    _watch_copies()


def follow(made: Any) -> Any:
    """What an import makes is left to ``module_orders``."""
    if type(made) not in sets.KINDS or len(made) not in _places or spared_files.is_sparing():
        return made
    places = _places[len(made)].get(frozenset(made))
    if places is None or list(made) == list(places):
        return made
    base = set if isinstance(made, set) else frozenset
    make = sets.with_order if len(made) <= _MOST_PLAIN else sets.remember
    return make(base, sorted(made, key=places.__getitem__))


@functools.cache
def _watch_copies() -> None:
    (attributes,) = gc.get_referents(vars(set))
    attributes["copy"] = functools.wraps(_copy)(lambda members: follow(_copy(members)))
    attributes["copy"].__module__ = "builtins"  # where a pickle finds it
    sys._clear_type_cache()


def _represent(original: Any, representer: Any, data: Any) -> Any:
    """YAML's writers go by the exact class."""
    known = representer.yaml_representers
    for kind in (sets.OrderedSet, sets.OrderedFrozenSet):
        if kind._base in known:
            known[kind] = known[kind._base]
    return original(representer, data)


yaml_hooks: Final = Hooks(
    {
        f"{x}.representer": {"BaseRepresenter.represent": _represent}
        for x in ("yaml", "ruamel.yaml")
    },
    everywhere=False,
)
