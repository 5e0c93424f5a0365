"""Refuse to draw twice from one state of a random generator, which tasks that share it would do.

The first task to be given a generator to draw from gets a copy, like any literal, and later ones
get a refusing one. Where it is only part of an object or of a collection, nobody can tell which
tasks will draw, so all get a watched one. See ``values.randomness``.

A ``delayed`` call's copy is watched too, among all its client's graphs and calls, or a loop of them
would repeat its numbers. One with the same key is the same collection computed again, and may.
"""

import contextlib
import functools
import itertools
import sys
import threading
import types
from collections import deque
from collections.abc import Callable, Hashable, Iterable, Sequence
from typing import Any, Final

from tidegraph.graph.probing import peek
from tidegraph.graph.recipes import entangled
from tidegraph.graph.recipes.interpreter import is_chunks
from tidegraph.values import randomness
from tidegraph.values.codec import ATOMS
from tidegraph.values.randomness import is_generator

_FUTURE: Final = "tidegraph.client.futures.future", "Future"
_FEW: Final = 256


class _Known:
    def __init__(self, generator: Any, number: int) -> None:
        self.generator, self.name = generator, f"submitted-{number}"


_known: Final[dict[int, _Known]] = {}  # by the generator's id
_numbers: Final = itertools.count()
_naming: Final = threading.RLock()


def name_of(generator: Any) -> str:
    """The same in every call. Generators have no weak references, so those held only here go."""
    with _naming:
        if id(generator) not in _known:
            if (number := next(_numbers)) % (_FEW + len(_known) // _FEW * _FEW) == 0:
                for key in [key for key, x in _known.items() if sys.getrefcount(x.generator) == 2]:
                    del _known[key]
            _known[id(generator)] = _Known(generator, number)
        return _known[id(generator)].name


def name_since_seeded(generator: Any) -> str:
    with _naming:
        if randomness.mark(generator):
            forget(generator)
        return name_of(generator)


def forget(generator: Any) -> None:
    """Let later tasks draw from states that earlier ones have drawn from."""
    with _naming:
        _known.pop(id(generator), None)


def _is_lasting(key: Hashable, task: Any) -> bool:
    """Any key but a chunk's or a fused task's, which Dask may name after whatever reads it."""
    is_fused = getattr(peek(task, "func", None), "__name__", "") == "_execute_subgraph"
    return not (key is None or is_fused or is_chunks(key))


def is_meant_for(holder: Any, generator: Any) -> bool:
    """Whether it is given to be drawn from, and is not just part of a model or of some settings."""
    if holder is generator or getattr(holder, "__self__", None) is generator:
        return True
    if type(holder) is functools.partial:
        parts = holder.func, *holder.args, *holder.keywords.values()
        return any(is_meant_for(part, generator) for part in parts)
    return type(holder) is types.FunctionType and any(
        part is generator for part in entangled.named_by(holder)
    )


def to_choose_from(*holders: Any) -> set[int]:
    """The ids of generators that are in a collection of several, such as one for each task."""
    found: set[int] = set()
    met: dict[int, tuple[Any, frozenset[int]]] = {}

    def within(item: Any) -> frozenset[int]:
        if id(item) not in met:
            met[id(item)] = item, frozenset([id(item)] if is_generator(item) else ())
            is_collection, parts = _parts(item)
            each = set(filter(None, map(within, (x for x in parts if type(x) not in ATOMS))))
            met[id(item)] = item, met[id(item)][1].union(*each)
            if is_collection and len(each) > 1:
                found.update(met[id(item)][1])
        return met[id(item)][1]

    with contextlib.suppress(RecursionError):
        for holder in holders:
            within(holder)
    return found


def _parts(item: Any) -> tuple[bool, Iterable[Any]]:
    """Whether it is a collection, and what it holds. A generator that is missed may be refused."""
    kind = type(item)
    if issubclass(kind, dict):
        return True, dict.values(item)
    if issubclass(kind, list | tuple | deque):
        return True, item
    if (kind.__module__, kind.__name__) == ("numpy", "ndarray"):
        return True, item.flat if item.dtype.kind == "O" else ()
    if kind is types.FunctionType:
        return False, entangled.named_by(item) if entangled.travels_by_value(item) else ()
    if (kind.__module__, kind.__name__) == _FUTURE:
        return False, [item.key.generator]
    if kind is types.MethodType:
        return False, (item.__self__, item.__func__)
    if kind is functools.partial:
        return False, (item.func, *item.args, *item.keywords.values())
    if issubclass(kind, type | types.ModuleType):
        return False, ()
    try:
        return False, list(object.__getattribute__(item, "__dict__").values())
    except AttributeError:
        return False, ()


class Users:
    """Who was first to be given each generator to draw from."""

    def __init__(self) -> None:
        self.task: Hashable = None  # whose literals are being encoded
        self.named: Callable[[Any], tuple[Hashable, Any]] = lambda _: (None, None)  # key and task
        self._firsts: dict[int, tuple[Hashable, object]] = {}  # by id
        self._offered: dict[int, object] = {}  # by id

    def late(self, holder: Any, held: Sequence[Any]) -> list[int]:
        """The ids of those among its generators that an earlier task was given."""
        meant = (each for each in held if self._is_meant(holder, each))
        firsts = (self._firsts.setdefault(id(each), (self.task, each)) for each in meant)
        return [id(each) for task, each in firsts if task != self.task]

    def reduce(self, holder: Any, generator: Any, bits: randomness.Parts) -> Any:
        """For a copy that is not refusing. A chunk that has the only such copy needs no watch."""
        is_alone = self._is_meant(holder, generator) and not _is_lasting(*self.named(self.task))
        name = None if is_alone else name_since_seeded(generator)
        return randomness.reduce_watched(generator, name, bits)

    def offer(self, values: Iterable[Any]) -> None:
        """The literal nodes that one task reads, which Dask may have taken out of a list."""
        if len(generators := {id(value): value for value in values if is_generator(value)}) > 1:
            self._offered |= generators

    def _is_meant(self, holder: Any, generator: Any) -> bool:
        return id(generator) not in self._offered and is_meant_for(holder, generator)
