"""Refuse to draw twice from one state of a random generator, which tasks that share it would do.

The first task to be given a generator gets a copy, like any literal. Later ones get a copy that
raises if it is drawn from as it is. So they may still hold it, copy it, or seed it and then draw.
"""

import contextlib
import functools
import inspect
import pickle
import random
import types
from collections import deque
from collections.abc import Hashable, Iterable, Sequence
from typing import Any, Final

from tidegraph.graph.recipes import entangled
from tidegraph.values.codec import ATOMS
from tidegraph.values.foreign import reduce_foreign

_KINDS: Final = frozenset(
    {
        ("random", "Random"),
        ("numpy.random.mtrand", "RandomState"),
        ("numpy.random._generator", "Generator"),
    }
)
_FUTURE: Final = "tidegraph.client.futures.future", "Future"
_LOOKS: Final = ("getstate", "get_state")
_SEEDS: Final = ("seed", "setstate", "set_state")
_REFUSAL: Final = (
    "this task drew from a random generator that other tasks were given too. Each has a copy, so "
    "they would all draw the same numbers: give each task a seed, or a generator from spawn()"
)


def is_generator(obj: Any) -> bool:
    """Other than those behind ``random.random`` and its like, of which each process has its own."""
    kind = type(obj)
    return (kind.__module__, kind.__name__) in _KINDS and reduce_foreign(obj) is NotImplemented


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


def _code_of(holder: Any) -> Hashable:
    """What the bound methods, partials or closures that a loop makes have in common."""
    if type(holder) is functools.partial:
        return _code_of(holder.func)
    if type(holder) is types.MethodType:
        return _code_of(holder.__func__)
    return holder.__code__ if type(holder) is types.FunctionType else None


class Users:
    """Who was first to be given each generator, of all tasks and of those of each kind."""

    def __init__(self) -> None:
        self.task: Hashable = None  # whose literals are being encoded
        self.kind: Hashable = None
        self._firsts: dict[Hashable, tuple[Hashable, object]] = {}
        self._choices: dict[int, tuple[set[int], object]] = {}  # by the holder's id
        self._offered: dict[int, object] = {}  # by id

    def late(self, holder: Any, held: Sequence[Any]) -> list[int]:
        """The ids of those among its generators that an earlier task was given."""
        if not held:
            return []
        if len(held) > 1:
            if id(holder) not in self._choices:
                self._choices[id(holder)] = to_choose_from(holder), holder
            held = [each for each in held if id(each) not in self._choices[id(holder)][0]]
        held = [each for each in held if id(each) not in self._offered]
        return [id(each) for each in held if self._is_late(holder, each)]

    def offer(self, values: Iterable[Any]) -> None:
        """The literal nodes that one task reads, which Dask may have taken out of a list."""
        if len(generators := {id(value): value for value in values if is_generator(value)}) > 1:
            self._offered |= generators

    def _is_late(self, holder: Any, generator: Any) -> bool:
        """A task that only holds one may well not draw, so it is compared with its own kind."""
        name, entry = id(generator), (self.task, generator)
        if is_meant_for(holder, generator) and self._firsts.setdefault(name, entry)[0] != self.task:
            return True
        kinds = self.kind, _code_of(holder) or self.kind
        firsts = [self._firsts.setdefault((name, kind), entry)[0] for kind in kinds]
        return any(first != self.task for first in firsts)


def is_method(obj: Any) -> bool:
    """A generator's, which must be looked up by its name for a copy to be able to refuse."""
    return type(obj) is types.MethodType and is_generator(obj.__self__)


def reduce_refusing(generator: Any) -> tuple[Any, ...]:
    return _refusing, (_Plain(generator),)


class _Plain:
    def __init__(self, generator: Any) -> None:
        self._generator = generator

    def __reduce__(self) -> Any:
        return self._generator.__reduce__()


def refusing(value: Any) -> Any:
    return _refusing(value) if is_generator(value) else value


def _refusing(plain: Any) -> Any:
    kind = _subclass(plain.__class__)
    if isinstance(plain, random.Random):
        made = kind()
        made.setstate(plain.getstate())
    else:
        is_new = not hasattr(plain, "get_state")
        made = kind(_watched(plain._bit_generator) if is_new else plain._bit_generator)
        if not is_new:  # so it has a spare normal number too
            made.set_state(plain.get_state(legacy=False))
    made._untouched = state_of(made)
    return made


def _watched(bits: Any) -> Any:
    """A ``Generator`` is seeded through these, perhaps to the very state that it has."""
    if not type(bits).__module__.startswith("numpy."):
        return bits
    made = _watching(bits.__class__)(0)
    made.__setstate__(bits.__getstate__())
    made.is_seeded = False
    return made


@functools.cache
def _watching(kind: Any) -> Any:
    def seed(self: Any, state: Any) -> None:
        kind.state.__set__(self, state)
        self.is_seeded = True

    def reduce(self: Any) -> Any:
        return *kind(0).__reduce__()[:2], self.__getstate__()

    members = {"state": property(kind.state.__get__, seed), "__reduce__": reduce}
    return type(kind.__name__, (kind,), {**members, "__module__": __name__})


def _is_untouched(generator: Any) -> bool:
    is_seeded = getattr(getattr(generator, "_bit_generator", None), "is_seeded", False)
    return not is_seeded and generator._untouched == state_of(generator)


def state_of(generator: Any) -> bytes:
    is_python = isinstance(generator, random.Random)
    return pickle.dumps(generator.getstate() if is_python else generator._bit_generator.state)


@functools.cache
def _subclass(kind: Any) -> Any:
    def guarded(name: str, method: Any) -> Any:
        @functools.wraps(method)
        def call(self: Any, *arguments: Any, **keywords: Any) -> Any:
            if self._untouched and name not in _SEEDS and _is_untouched(self):
                raise RuntimeError(_REFUSAL)
            self._untouched = b""
            return method(self, *arguments, **keywords)

        return call

    methods = {
        name: guarded(name, method)
        for name, method in inspect.getmembers(kind, callable)
        if not name.startswith("_") and name not in _LOOKS
    }
    methods["__reduce__"] = lambda self: (
        (kind, (), self.getstate()) if kind is random.Random else kind.__reduce__(self)
    )
    return type(kind.__name__, (kind,), {**methods, "_untouched": b"", "__module__": __name__})
