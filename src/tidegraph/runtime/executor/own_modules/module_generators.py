"""Watch the random generators that the analyst's own modules hold or seed.

Each executor has its own copy of a module, so they would all draw the same numbers.
Draws that are made during an import are rightly the same everywhere, and do not count.
"""

import functools
import gc
import random
import sys
import zipimport
from collections.abc import Callable, Iterable, Iterator
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import FunctionType, ModuleType
from typing import Any, Final

from tidegraph.values import randomness, streams

_ONLY_ITS_MODULE: Final = 2  # references, with the argument of ``getrefcount``
_CONTAINERS: Final = frozenset(map(id, (list, tuple, dict, set)))
_SCOPE: Final = "modules"

imports = 0
"""How many own modules have been run here, which only tasks import."""

_undrawn: Final[list[Any]] = []
_unmoved: Final[list[streams.Stream]] = []
_importing: Final[list[object]] = []


def watch(spec: ModuleSpec) -> None:
    if isinstance(loader := spec.loader, SourceFileLoader | zipimport.zipimporter):
        vars(loader)["exec_module"] = functools.partial(_execute, loader)


def _execute(loader: Any, module: ModuleType) -> None:
    global imports
    imports += 1
    watching(lambda: type(loader).exec_module(loader, module) or [module])


def watching(load: Callable[[], list[ModuleType]]) -> None:
    if not _importing:
        _undrawn[:] = filter(randomness.disarm, _undrawn)
        _unmoved[:] = [x for x in streams.watched if x.is_modules and not x.has_moved()]
        for source in _shared_sources():
            if streams.was_seeded(source):  # by the task that imports
                streams.watched.extend([x for x in streams.unwatch(source) if x in streams.lent])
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
        is_alone = sys.getrefcount(named[name]) == _ONLY_ITS_MODULE
        if is_alone and (made := randomness.of_module(named[name], f"{module.__name__}.{name}")):
            named[name] = made
            _undrawn.append(made)


def _watch_the_rest(module: ModuleType) -> None:
    for source in filter(streams.was_seeded, _shared_sources()):
        streams.unwatch(source)
        _begin(source, streams.SHARED)
    watch_these((x, f"{module.__name__} {at}") for at, x in enumerate(_sources_in(module)))


def watch_these(named: Iterable[tuple[Any, str]]) -> None:
    """Within ``watching``. A name must be the same in every executor."""
    known = {*map(id, _shared_sources()), *(id(x.source) for x in streams.watched)}
    for source, name in named:
        if id(source) not in known:
            _begin(source, name)


def _begin(source: Any, name: str) -> None:
    streams.watched.append(stream := streams.Stream(source, name, _SCOPE, is_modules=True))
    _unmoved.append(stream)


def set_up(hooks: list[Callable[[], object]], modules: list[ModuleType]) -> None:
    """A hook may leave a generator in any module. The script's state is later than its seed."""

    def call() -> list[ModuleType]:
        for hook in hooks:
            hook()
        return modules

    watching(call)
    for stream in streams.lent:
        stream.reinstate()


def _shared_sources() -> list[Any]:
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
        elif streams.is_source(item):
            yield item
        elif kind is FunctionType:
            items += item.__closure__, item.__defaults__, item.__kwdefaults__, vars(item)
        elif not issubclass(kind, type):
            items += filter(gc.is_tracked, gc.get_referents(item))
        elif item.__module__ == module.__name__:
            items += vars(item).values()
