"""In a task, ``__subclasses__()`` gives all those that the script has, in its order, or raises.

A class does not bring its subclasses, which may not even be loadable. It brings their names. A
class that is imported brings nothing, so each graph carries the names for those.
"""

import gc
import sys
import weakref
from typing import Any, Final

from cloudpickle import cloudpickle

from tidegraph.values import authors

Imported = tuple[tuple[str, str, tuple[str, ...]], ...]
"""A module, a class of it, and the subclasses that the script has given it."""

of_copies: Final["weakref.WeakKeyDictionary[type, tuple[str, ...]]"] = weakref.WeakKeyDictionary()
of_imported: Imported = ()
"""The running graph's."""

_subclasses: Final[Any] = type.__subclasses__


def names_of(kind: type) -> tuple[str, ...]:
    """For a class that travels by value."""
    if kind in of_copies:
        return of_copies[kind]
    return tuple(x.__qualname__ for x in _subclasses(kind))


def in_script() -> Imported:
    """In a client."""
    named = list(authors.script_globals().values())
    found: dict[tuple[str, str], dict[str, None]] = {}
    for kind in [x for x in named if issubclass(type(x), type) and x.__module__ in authors.SCRIPT]:
        for base in kind.__bases__:
            if base.__module__ not in (*authors.SCRIPT, "builtins"):
                found.setdefault((base.__module__, base.__qualname__), {})[kind.__qualname__] = None
    return tuple((str(module), name, tuple(own)) for (module, name), own in found.items())


def watch() -> None:
    """In an executor. An attribute on each class would show in ``vars``, and alter a protocol."""
    (attributes,) = gc.get_referents(vars(type))
    attributes["__subclasses__"] = _checked
    sys._clear_type_cache()


def _checked(kind: Any) -> list[Any]:
    """Libraries, such as ``abc`` and ``functools``, only want those that they might meet."""
    found: list[Any] = _subclasses(kind)
    caller = sys._getframe().f_back
    if caller is None or "__subclasses__" not in caller.f_code.co_names:
        return found
    if type(kind).__hash__ is None or not authors.are_analysts(caller.f_globals):
        return found
    listed = (own for *name, own in of_imported if name == [kind.__module__, kind.__qualname__])
    places = {name: at for at, name in enumerate(of_copies.get(kind) or next(listed, ()))}
    ours = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.values()  # and not another graph's copies
    strays = {*map(id, of_copies)} - {*map(id, ours)}
    found = [x for x in found if id(x) not in strays]
    if missing := places.keys() - {x.__qualname__ for x in found}:
        raise RuntimeError(
            f"{kind.__qualname__}'s subclass {min(missing)} was not sent to this task. Keep such "
            "classes in a list or a dictionary, or define them in a module"
        )
    return sorted(found, key=lambda x: places.get(x.__qualname__, -1))
