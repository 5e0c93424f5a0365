"""Refuse to draw twice from one state of a random generator, which tasks that share it would do.

The first task to be given a generator gets a copy, like any literal. Later ones get a copy that
raises if it is drawn from as it is. So they may still hold it, copy it, or seed it and then draw.
"""

import functools
import inspect
import pickle
import random
import types
from collections.abc import Hashable
from typing import Any, Final

from tidegraph.graph.recipes import entangled
from tidegraph.values.foreign import reduce_foreign

_KINDS: Final = frozenset(
    {
        ("random", "Random"),
        ("numpy.random.mtrand", "RandomState"),
        ("numpy.random._generator", "Generator"),
    }
)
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


class Users:
    """Who was first to be given each generator, of all tasks and of those of each kind."""

    def __init__(self) -> None:
        self.task: Hashable = None  # whose literals are being encoded
        self.kind: Hashable = None
        self._firsts: dict[Hashable, tuple[Hashable, object]] = {}

    def is_late(self, holder: Any, generator: Any) -> bool:
        """A task that only holds one may well not draw, so it is compared with its own kind."""
        name, entry = id(generator), (self.task, generator)
        if is_meant_for(holder, generator) and self._firsts.setdefault(name, entry)[0] != self.task:
            return True
        return self._firsts.setdefault((name, self.kind), entry)[0] != self.task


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
