"""Watch the random generators that the analyst's own modules hold or seed.

Each executor has its own copy of a module, so they would all draw the same numbers.
Draws that are made during an import are rightly the same everywhere, and do not count.
"""

import functools
import gc
import random
import sys
import zipimport
from collections.abc import Callable, Iterator
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import FunctionType, ModuleType
from typing import Any, Final

from tidegraph.values import randomness, streams

_ONLY_ITS_MODULE: Final = 2  # references, with the argument of ``getrefcount``
_CONTAINERS: Final = frozenset(map(id, (list, tuple, dict, set)))
_SCOPE: Final = "modules"

_undrawn: Final[list[Any]] = []
_unmoved: Final[list[streams.Stream]] = []
_importing: Final[list[object]] = []


def watch(spec: ModuleSpec) -> None:
    if isinstance(loader := spec.loader, SourceFileLoader | zipimport.zipimporter):
        vars(loader)["exec_module"] = functools.partial(_execute, loader)


def _execute(loader: Any, module: ModuleType) -> None:
    watching(lambda: type(loader).exec_module(loader, module) or [module])


def watching(load: Callable[[], list[ModuleType]]) -> None:
    if not _importing:
        _undrawn[:] = filter(randomness.disarm, _undrawn)
        _unmoved[:] = [x for x in streams.watched if x.is_modules and not x.has_moved()]
        for source in shared_sources():
            if streams.was_seeded(source):  # by the task that imports
                streams.watched[:] = [x for x in streams.watched if x.source is not source]
            streams.mark(source)
    _importing.append(load)
    try:
        for module in load():
            _replace_generators(module)
            _watch_the_rest(module)
    finally:
        _importing.remove(load)
        if not _importing:
            for generator in _undrawn:
                randomness.arm(generator)
            for stream in _unmoved:
                stream.begin()


def _replace_generators(module: ModuleType) -> None:
    """With copies that raise before they draw. One that anything else holds must stay as it is."""
    named = vars(module)
    for name in [name for name in list(named) if randomness.is_generator(named.get(name))]:
        if sys.getrefcount(named[name]) == _ONLY_ITS_MODULE:
            named[name] = randomness.of_module(named[name], f"{module.__name__}.{name}")
            _undrawn.append(named[name])


def _watch_the_rest(module: ModuleType) -> None:
    shared = shared_sources()
    found = [(x, streams.SHARED) for x in shared if streams.was_seeded(x)]
    seeded = {id(x) for x, _ in found}
    streams.watched[:] = [x for x in streams.watched if id(x.source) not in seeded]
    known = {*map(id, shared), *(id(x.source) for x in streams.watched)}
    held = enumerate(_sources_in(module))
    found += [(x, f"{module.__name__} {at}") for at, x in held if id(x) not in known]
    new = [streams.Stream(source, name, _SCOPE, is_modules=True) for source, name in found]
    streams.watched.extend(new)
    _unmoved.extend(new)


def shared_sources() -> list[Any]:
    """Those behind ``random.random`` and ``numpy.random.normal``."""
    numpys = getattr(sys.modules.get("numpy.random.mtrand"), "_rand", None)
    return [vars(random)["_inst"], *([numpys._bit_generator] if numpys else [])]


def _sources_in(module: ModuleType) -> Iterator[Any]:
    items = [value for name, value in vars(module).copy().items() if not name.startswith("__")]
    seen = set()
    for item in items:  # which grows
        if id(item) in seen:
            continue
        seen.add(id(item))
        if id(kind := type(item)) in _CONTAINERS:  # most of a large module's objects
            items += filter(gc.is_tracked, gc.get_referents(item))
        elif issubclass(kind, ModuleType) or randomness.is_copy(item):
            continue
        elif kind is random.Random or streams.is_bare(item):
            yield item
        elif kind is FunctionType:
            items += item.__closure__, item.__defaults__, item.__kwdefaults__
        elif not issubclass(kind, type):
            items += filter(gc.is_tracked, gc.get_referents(item))
        elif item.__module__ == module.__name__:
            items += vars(item).values()
