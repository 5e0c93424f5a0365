"""In a task, ``__subclasses__()`` gives all those that the script has, in its order, or raises.

A class does not bring its subclasses, which may not even be loadable. It brings their names. A
class that is imported brings nothing, so each graph carries the names for those.
"""

import gc
import importlib
import sys
import weakref
from collections.abc import Container, Iterable
from typing import Any, Final

from cloudpickle import cloudpickle

from tidegraph.values import authors

Imported = tuple[tuple[str, str, tuple[str, ...]], ...]
"""A module, a class of it, and its subclasses: the script's, or else as ``module:name``."""

of_copies: Final["weakref.WeakKeyDictionary[type, tuple[str, ...]]"] = weakref.WeakKeyDictionary()
of_imported: Imported = ()
"""The running graph's."""

image: object = None
"""Set by an executor. Stands for the running graph's own modules."""

_of_images: Final[dict[int, tuple[Any, object]]] = {}  # by id: a weak reference, and its ``image``

_subclasses: Final[Any] = type.__subclasses__


def names_of(kind: type) -> tuple[str, ...]:
    """For a class that travels by value."""
    if kind in of_copies:
        return of_copies[kind]
    return tuple(x.__qualname__ for x in _subclasses(kind))


def in_script(of_modules: Iterable[type], modules: Container[str]) -> Imported:
    """In a client, given the analyst's own ``modules`` and their classes."""
    named = list(authors.script_globals().values())
    found: dict[tuple[str, str], dict[str, None]] = {}
    for kind in [x for x in named if issubclass(type(x), type) and x.__module__ in authors.SCRIPT]:
        for base in kind.__bases__:
            if base.__module__ not in (*authors.SCRIPT, "builtins"):
                found.setdefault((base.__module__, base.__qualname__), {})[kind.__qualname__] = None
    for base in of_modules:
        if any(x.__module__ in modules for x in _subclasses(base)):
            scripts = found.get(place := (base.__module__, base.__qualname__), {})
            found[place] = {
                _with_module(x) if x.__module__ in modules else x.__qualname__: None
                for x in _subclasses(base)
                if x.__module__ in modules or x.__qualname__ in scripts
            }
    return tuple((str(module), name, tuple(own)) for (module, name), own in found.items())


def _with_module(kind: type) -> str:
    return f"{kind.__module__}:{kind.__qualname__}"


def note_of_image(kind: type) -> None:
    """A library's class has the subclasses of every image that this process has loaded."""
    identity = id(kind)
    _of_images[identity] = weakref.ref(kind, lambda _: _of_images.pop(identity, None)), image


def is_of_image(kind: type) -> bool:
    return id(kind) in _of_images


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
    if modules := [name.partition(":")[0] for name in places if ":" in name]:
        for module in modules:
            importlib.import_module(module)
        found = _subclasses(kind)
    ours = cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID.values()  # and not another graph's copies
    strays = {*map(id, of_copies)} - {*map(id, ours)}
    strays.update(k for k, (_, of) in _of_images.copy().items() if of is not image)
    found = [x for x in found if id(x) not in strays]
    if missing := {x for x in places if ":" not in x} - {x.__qualname__ for x in found}:
        raise RuntimeError(
            f"{kind.__qualname__}'s subclass {min(missing)} was not sent to this task. Keep such "
            "classes in a list or a dictionary, or define them in a module"
        )
    unlisted = len(places) if any(":" in x for x in places) else -1  # made since, or a library's
    return sorted(
        found, key=lambda x: places.get(_with_module(x), places.get(x.__qualname__, unlisted))
    )
