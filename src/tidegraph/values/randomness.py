"""Copies of a random generator that notice when they are drawn from as they are.

One that is *refusing* then raises. One that is *watched* asks the scheduler whether another task
has drawn from the same state of the same generator, and raises if so. Either may be held,
copied, or seeded and then drawn from. ``graph.recipes.draws`` says which literals become which.
A generator in a task's result is always watched.
"""

import copyreg
import functools
import inspect
import os
import pickle
import random
import sys
import threading
import types
import weakref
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
OURS: Final = "_is_watching"
_LOOKS: Final = ("getstate", "get_state")
_SEEDS: Final = ("seed", "setstate", "set_state")
REFUSAL: Final = (
    "this task drew from a random generator that other tasks were given too. Each has a copy, so "
    "they would all draw the same numbers: give each task a seed, or a generator from spawn(). "
    "If your script seeds it, or a module calls seed() as it is imported, move that into the tasks"
)

Parts = dict[int, bool]
"""The ids of the bits and sequences inside generators, and whether each is for ``reduce_bits``."""

claim: Callable[[str, bytes], bool] | None = None
"""Set by an executor. Whether the running task may draw from this state, within this ``scope``."""

scope = ""
"""The tasks that are compared: a graph's, or else some futures', which share graphs by chance."""

opened: Final[list[tuple[Any, str]]] = []
"""The copies whose state the running task has looked at, each with its scope: see ``settle``."""

_asking = threading.RLock()


def is_generator(obj: Any) -> bool:
    """Other than those behind ``random.random`` and its like, of which each process has its own."""
    kind = type(obj)
    return (kind.__module__, kind.__name__) in _KINDS and reduce_foreign(obj) is NotImplemented


def is_method(obj: Any) -> bool:
    """A generator's, which must be looked up by its name for a copy to be able to refuse."""
    return type(obj) is types.MethodType and (is_generator(obj.__self__) or is_copy(obj.__self__))


def reduce_refusing(generator: Any, bits: Parts) -> tuple[Any, ...]:
    _note_bits(generator, bits)
    return _guarded, (_Plain(generator),)


def reduce_watched(generator: Any, name: str | None, bits: Parts, among: str = "") -> Any:
    """A reduction, or ``NotImplemented``. ``name`` is that of the object, whatever its state.

    ``among`` takes the place of the running task's ``scope``.
    """
    _note_bits(generator, bits, is_guarded=bool(name))
    return (_watch, (_Plain(generator), name, among)) if name else NotImplemented


def reduce_bits(bits: Any) -> tuple[Any, ...]:
    """A ``Generator`` is seeded through these, perhaps to the very state that it has."""
    return _watch_bits, (_Plain(bits),)


def name_of_untouched(obj: Any) -> str | None:
    """If it is a watched copy, as it arrived."""
    return obj._name if is_copy(obj) and _is_armed(obj) and not _has_moved(obj) else None


def is_copy(obj: Any) -> bool:
    return type(obj).__module__ == __name__ and hasattr(obj, "_untouched")


def refusing(value: Any) -> Any:
    return _guarded(value) if is_copy(value) or is_generator(value) else value


def of_module(generator: Any, name: str) -> Any:
    """A copy to ``arm``. A module outlasts its graphs, so all its client's tasks are compared.

    There is none of a ``Generator`` whose bits something else holds, and may draw from.
    """
    _note_bits(generator, parts := Parts())
    if any(parts.values()):
        if sys.getrefcount(_bits(generator)) > 2:  # its own, and the argument
            return None
        generator = type(generator)(_watch_bits(_bits(generator)))
    made = _guarded(generator, name, "modules")
    disarm(made)
    return made


def disarm(generator: Any) -> bool:
    """Gives whether it was still as it came."""
    was_armed, generator._untouched = name_of_untouched(generator) is not None, b""
    return was_armed


def arm(generator: Any) -> None:
    generator._untouched, generator._children = state_of(generator), _spawned(generator)
    if _is_new(generator) and hasattr(_bits(generator), "is_seeded"):
        _bits(generator).is_seeded = False


def state_of(generator: Any) -> bytes:
    is_python = isinstance(generator, random.Random)
    return pickle.dumps(random.Random.getstate(generator) if is_python else _bits(generator).state)


def save(generator: Any) -> bytes:
    """All of its state, with any spare normal number. A copy does not notice."""
    if isinstance(generator, random.Random):
        return state_of(generator)
    if _is_new(generator):
        return pickle.dumps((_bits(generator).state, _spawned(generator)))
    state = _base(generator).get_state(generator, legacy=False)
    return pickle.dumps(state | {"gauss": state["gauss"] + 0.0})  # less the mark of ``mark``


def restore(generator: Any, saved: bytes) -> None:
    state = pickle.loads(saved)
    if isinstance(generator, random.Random):
        generator.setstate(state)
    elif _is_new(generator):
        _bits(generator).state, children = state
        if children > _spawned(generator):
            _bits(generator)._seed_seq.spawn(children - _spawned(generator))
    else:
        generator.set_state(state)


def mark(generator: Any) -> bool:
    """Leave a mark that seeding removes, and no draw shows. Gives whether it had none.

    Otherwise one that was seeded again would look just like one that was left alone. A
    ``Generator`` has no room for a mark, but no ``seed`` either.
    """
    if isinstance(generator, random.Random):
        is_bare = vars(generator).keys().isdisjoint(("seed", "setstate"))
        for name in ("seed", "setstate") if is_bare else ():
            setattr(generator, name, _Unmarking(generator, name))
        return is_bare
    if _is_new(generator):
        return False
    state = generator.get_state(legacy=False)
    if is_bare := not state["has_gauss"] and repr(state["gauss"]) != "-0.0":
        copyreg.dispatch_table.setdefault(type(generator), _reduce_unmarked)
        generator.set_state(state | {"gauss": -0.0})  # which is not in use
    return is_bare


def _reduce_unmarked(generator: Any) -> Any:
    """Caches know their arguments by their pickles, so a mark must not show in one."""
    make, arguments, state = generator.__reduce__()
    if not state["has_gauss"]:
        state["gauss"] += 0.0
    return make, arguments, state


class _Unmarking:
    """Stands for a method of one generator until it is called."""

    def __init__(self, generator: Any, name: str) -> None:
        self._generator, self.__name__ = weakref.ref(generator), name

    def __call__(self, *arguments: Any, **keywords: Any) -> None:
        if (generator := self._generator()) is not None:
            for name in "seed", "setstate":
                vars(generator).pop(name, None)
            getattr(generator, self.__name__)(*arguments, **keywords)

    def __reduce__(self) -> Any:
        return getattr, (self._generator(), self.__name__)


def settle() -> None:
    """When a task returns: judge those that it has ``opened``, by the state that it left."""
    while opened:
        generator, among = opened.pop()
        generator._is_open = False
        if _is_armed(generator) and _has_moved(generator):
            _draw(generator, among)


def note_use(generator: Any) -> None:
    """Of a copy, as if the task had drawn from it."""
    if _is_armed(generator) and not _has_moved(generator):
        _draw(generator, scope)


def forget() -> None:
    """When it raises instead."""
    while opened:
        opened.pop()[0]._is_open = False


def _draw(generator: Any, among: str) -> None:
    with _asking:
        if not generator._untouched:  # another of the task's threads has asked
            return
        state = generator._name.encode() + generator._untouched
        generator._is_read = True
        if not generator._name or not (claim is None or claim(generator._scope or among, state)):
            generator._was_refused = True
            raise RuntimeError(REFUSAL)
        generator._untouched = b""


def _after_fork() -> None:
    """A task's child must not use its executor's link, and would have a copy serially too."""
    global claim, _asking
    claim, _asking = None, threading.RLock()


os.register_at_fork(after_in_child=_after_fork)


def _open(generator: Any) -> None:
    """Its state may be put back after a draw, and compiled code draws from its bits directly."""
    generator._is_read |= _is_armed(generator)
    if _is_new(generator) and not hasattr(_bits(generator), "is_seeded") and generator._name:
        generator._untouched = b""  # something else had its bits first, so seeding is not seen
    if generator._untouched and not generator._is_open and claim is not None:
        generator._is_open = True
        opened.append((generator, scope))


def _is_armed(generator: Any) -> bool:
    is_seeded = _is_new(generator) and getattr(_bits(generator), "is_seeded", False)
    return bool(generator._untouched) and not is_seeded


def _has_moved(generator: Any) -> bool:
    return (generator._untouched, generator._children) != (state_of(generator), _spawned(generator))


def _spawned(generator: Any) -> int:
    sequence = _bits(generator)._seed_seq if _is_new(generator) else None
    return int(getattr(sequence, "n_children_spawned", 0))


def _is_new(generator: Any) -> bool:
    return hasattr(type(generator), "bit_generator")


def _bits(generator: Any) -> Any:
    return _base(generator)._bit_generator.__get__(generator)


def _base(generator: Any) -> Any:
    kinds = type(generator).__mro__
    return next(kind for kind in kinds if kind.__module__ != __name__ and OURS not in vars(kind))


def _note_bits(generator: Any, parts: Parts, is_guarded: bool = True) -> None:
    if not isinstance(generator, random.Random):
        is_numpys = _base(bits := _bits(generator)).__module__.startswith("numpy.")
        parts[id(bits)] = is_guarded and is_numpys and _is_new(generator)
        parts[id(bits._seed_seq)] = False


class _Plain:
    def __init__(self, value: Any) -> None:
        self._value = value

    def __reduce__(self) -> Any:
        return self._value.__reduce__()


def _watch(plain: Any, name: str, among: str = "") -> Any:
    return plain if claim is None else _guarded(plain, name, among)


def _guarded(plain: Any, name: str = "", among: str = "") -> Any:
    """With a name it is watched, and otherwise refusing."""
    kind = _subclass(_base(plain))
    if isinstance(plain, random.Random):
        made = kind()
        made.setstate(random.Random.getstate(plain))
    else:
        made = kind(_bits(plain))
        if not _is_new(plain):  # so it has a spare normal number too
            made.set_state(_base(plain).get_state(plain, legacy=False))
    made._untouched, made._children, made._name = state_of(made), _spawned(made), name
    made._scope = among
    return made


def _watch_bits(bits: Any) -> Any:
    if claim is None:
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
    # Dask chooses its array library by this module.
    return type(kind.__name__, (kind,), {**members, "__module__": kind.__module__, OURS: True})


@functools.cache
def _subclass(kind: Any) -> Any:
    def guarded(name: str, method: Any) -> Any:
        @functools.wraps(method)
        def call(self: Any, *arguments: Any, **keywords: Any) -> Any:
            if not is_copy(self):  # a deep copy of a bound method has a plain generator
                pass
            elif name in _LOOKS:
                _open(self)
            elif self._untouched and (name in _SEEDS or not self._is_open):
                if name not in _SEEDS and _is_armed(self) and not _has_moved(self):
                    _draw(self, scope)
                self._untouched, self.__class__ = b"", unguarded
            return method(self, *arguments, **keywords)

        return call

    def reduce(self: Any) -> Any:
        self._is_read |= _is_armed(self)
        if kind is random.Random:
            return kind, (), kind.getstate(self)
        return kind.__reduce__(kind(_bits(self)) if _is_new(self) else self)

    def bits(self: Any) -> Any:
        _open(self)
        return _bits(self)

    methods = {
        name: guarded(name, method)
        for name, method in inspect.getmembers(kind, callable)
        if not name.startswith("_")
    }
    for name in "bit_generator", "_bit_generator":
        if hasattr(kind, name):
            methods[name] = property(bits)
    state = {"_untouched": b"", "_children": 0, "_name": "", "_is_open": False}
    state |= {"_is_read": False, "_was_refused": False, "_scope": ""}
    unguarded = type(
        kind.__name__, (kind,), {**state, "__reduce__": reduce, "__module__": __name__}
    )
    return type(kind.__name__, (unguarded,), {**methods, "__module__": __name__})
