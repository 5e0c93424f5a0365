"""Enter an own class where a library's metaclass or ``__init_subclass__`` entered the original.

Neither runs in an executor. We look for the class in the containers that those keep: their own
attributes, and the globals of their modules.
"""

import _abc  # type: ignore[import-not-found]
import abc
import functools
import sys
import weakref
from collections.abc import Collection, Iterator
from typing import Any, Final

from tidegraph.values.imaging import handles
from tidegraph.values.imaging.image_loading import is_refused

_MAPPINGS: Final = dict, weakref.WeakValueDictionary, weakref.WeakKeyDictionary
_SETS: Final = set, weakref.WeakSet


def entries(kind: type, own: Collection[str]) -> Iterator[tuple[Any, ...]]:
    """The arguments of ``enter`` for each."""
    hooked = [
        x for x in kind.__mro__[1:-1] if "__init_subclass__" in vars(x) or type(x) is not type
    ]
    keepers = [x for x in (*hooked, *type(kind).__mro__) if _is_librarys(x, own)]
    modules = dict.fromkeys(sys.modules[x.__module__] for x in keepers)
    for holder in (*keepers, *modules):
        for name, held in vars(holder).copy().items():
            if issubclass(type(held), _MAPPINGS) and name != "__builtins__":
                pairs = list(dict.items(held) if isinstance(held, dict) else held.items())
                yield from ((holder, name, x) for x in pairs if x[0] is kind or x[1] is kind)
            elif issubclass(type(held), (list, *_SETS)) and any(x is kind for x in list(held)):
                yield holder, name, (kind,)


def abstract(kind: type, own: Collection[str]) -> list[type]:
    """The libraries' abstract classes that it has been registered with, such as ``Mapping``."""
    found = _registered(abc.get_cache_token()).get(id(kind), ())
    return [x for member, x in found if member() is kind and x.__module__ not in {*own, "__main__"}]


@functools.lru_cache(1)
def _registered(_token: object) -> dict[int, list[tuple[Any, type]]]:
    found: dict[int, list[tuple[Any, type]]] = {}
    kinds: list[Any] = [object]
    for kind in kinds:  # which grows
        below: list[Any] = type.__subclasses__(kind)
        kinds += (x for x in below if x.__bases__[0] is kind)
        if issubclass(type(kind), abc.ABCMeta) and "_abc_impl" in vars(kind):
            for member in _abc._get_dump(kind)[0]:
                found.setdefault(id(member()), []).append((member, kind))
    return found


def register(abstract: Any, kind: Any) -> None:
    if not (is_refused(abstract) or is_refused(kind)):
        abc.ABCMeta.register(abstract, kind)


def _is_librarys(kind: type, own: Collection[str]) -> bool:
    module = str(kind.__module__)
    is_pythons = module.partition(".")[0] in sys.stdlib_module_names
    return module in sys.modules and not (is_pythons or module in own or module == "__main__")


def enter(holder: Any, name: str, entry: tuple[Any, ...]) -> None:
    """Whenever this image becomes the running one, since another may have a namesake."""
    handles.on_entry.append(functools.partial(_enter, holder, name, entry))


def _enter(holder: Any, name: str, entry: tuple[Any, ...]) -> None:
    if (held := getattr(holder, name, None)) is None:
        return
    if entry[1:]:
        held[entry[0]] = entry[1]
        return
    place = entry[0].__module__, entry[0].__qualname__
    for x in [x for x in held if isinstance(x, type) and (x.__module__, x.__qualname__) == place]:
        held.remove(x)
    held.append(entry[0]) if isinstance(held, list) else held.add(entry[0])
