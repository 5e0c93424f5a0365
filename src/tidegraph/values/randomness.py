"""Copies of a random generator that notice when they are drawn from as they are.

One that is *refusing* then raises. One that is *watched* asks the scheduler whether another task
has drawn from the same state of the same generator, and raises if so. Either may be held,
copied, or seeded and then drawn from. ``graph.recipes.draws`` says which literals become which.
A generator in a task's result is always watched.
"""

import copy
import functools
import inspect
import pickle
import random
import types
from collections.abc import Callable
from typing import Any, Final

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

claim: Callable[[str, bytes], bool] | None = None
"""Set by an executor. Whether the running task may draw from this state, within this ``scope``."""

scope = ""
"""The tasks that are compared: a graph's, or else some futures', which share graphs by chance."""


def is_generator(obj: Any) -> bool:
    """Other than those behind ``random.random`` and its like, of which each process has its own."""
    kind = type(obj)
    return (kind.__module__, kind.__name__) in _KINDS and reduce_foreign(obj) is NotImplemented


def is_method(obj: Any) -> bool:
    """A generator's, which must be looked up by its name for a copy to be able to refuse."""
    return type(obj) is types.MethodType and is_generator(obj.__self__)


def reduce_refusing(generator: Any) -> tuple[Any, ...]:
    return _refusing, (_Plain(generator),)


def reduce_watched(generator: Any, name: str | None) -> Any:
    """A reduction, or ``NotImplemented``. ``name`` is that of the object, whatever its state."""
    return (_watch, (_Plain(generator), name)) if name else NotImplemented


def name_of_untouched(obj: Any) -> str | None:
    """If it is a watched copy, as it arrived."""
    return obj._name if is_copy(obj) and obj._untouched and _is_untouched(obj) else None


def is_copy(obj: Any) -> bool:
    return type(obj).__module__ == __name__ and hasattr(obj, "_untouched")


def _watch(plain: Any, name: str) -> Any:
    if claim is None:
        return plain
    return _refusing(plain, name)


def _may_draw(generator: Any) -> bool:
    if not generator._name:
        return False
    return claim is None or claim(scope, generator._name.encode() + generator._untouched)


class _Plain:
    def __init__(self, generator: Any) -> None:
        self._generator = generator

    def __reduce__(self) -> Any:
        return self._generator.__reduce__()


def refusing(value: Any) -> Any:
    if is_copy(value):
        return _refusing(copy.copy(value))
    return _refusing(value) if is_generator(value) else value


def _refusing(plain: Any, name: str = "") -> Any:
    """With a name it is watched. It then keeps its bits, which other objects may have too."""
    kind = _subclass(plain.__class__)
    if isinstance(plain, random.Random):
        made = kind()
        made.setstate(plain.getstate())
    else:
        is_new = not hasattr(plain, "get_state")
        made = kind(_watched(plain._bit_generator) if is_new and not name else plain._bit_generator)
        if not is_new:  # so it has a spare normal number too
            made.set_state(plain.get_state(legacy=False))
    made._untouched, made._name = state_of(made), name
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
            if self._untouched:
                if name not in _SEEDS and _is_untouched(self) and not _may_draw(self):
                    raise RuntimeError(_REFUSAL)
                self._untouched, self.__class__ = b"", unguarded
            return method(self, *arguments, **keywords)

        return call

    methods = {
        name: guarded(name, method)
        for name, method in inspect.getmembers(kind, callable)
        if not name.startswith("_") and name not in _LOOKS
    }

    def reduce(self: Any) -> Any:
        if kind is random.Random:
            return kind, (), self.getstate()
        return kind.__reduce__(kind(self._bit_generator) if is_new else self)

    def bits(self: Any) -> Any:
        if self._name:  # it may be seeded through them, to the very state that it has
            self._untouched = b""
        return self._bit_generator

    if is_new := hasattr(kind, "bit_generator"):
        methods["bit_generator"] = property(bits)

    common = {"__reduce__": reduce, "_untouched": b"", "_name": "", "__module__": __name__}
    unguarded = type(kind.__name__, (kind,), common)
    return type(kind.__name__, (unguarded,), {**methods, "__module__": __name__})
