"""Watch the random generators that are globals of the analyst's own modules.

Each executor imports a module afresh, so with a fixed seed they would all draw the same numbers.
Draws that are made during an import are rightly the same everywhere, and do not count.
"""

import functools
import gc
import random
import sys
import zipimport
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import MethodType, ModuleType
from typing import Any, Final

from tidegraph.values import randomness

_ONLY_ITS_MODULE: Final = 2  # references, with the argument of ``getrefcount``

_undrawn: Final[list[Any]] = []
_importing: Final[list[ModuleType]] = []


def watch(spec: ModuleSpec) -> None:
    if isinstance(loader := spec.loader, SourceFileLoader | zipimport.zipimporter):
        vars(loader)["exec_module"] = functools.partial(_execute, loader)


def _execute(loader: Any, module: ModuleType) -> None:
    if not _importing:
        _undrawn[:] = filter(randomness.disarm, _undrawn)
    _importing.append(module)
    try:
        type(loader).exec_module(loader, module)
        _replace_generators(module)
    finally:
        _importing.remove(module)
        for generator in () if _importing else _undrawn:
            randomness.arm(generator)


def _replace_generators(module: ModuleType) -> None:
    """One that anything else holds must stay the same object, which only Python's own can."""
    named = vars(module)
    for name in [name for name in list(named) if randomness.is_generator(named.get(name))]:
        if sys.getrefcount(named[name]) == _ONLY_ITS_MODULE:
            named[name] = randomness.of_module(named[name], f"{module.__name__}.{name}")
            _undrawn.append(named[name])
        elif type(named[name]) is random.Random and not _is_seeded_unseen(named[name]):
            _undrawn.append(randomness.watch_in_place(named[name], f"{module.__name__}.{name}"))


def _is_seeded_unseen(generator: random.Random) -> bool:
    """A method that has been bound already is not that of its new class."""
    bound = (holder for holder in gc.get_referrers(generator) if type(holder) is MethodType)
    return any(getattr(method, "__name__", "") in ("seed", "setstate") for method in bound)
