"""Refuse a second task that goes on from one state of a random stream which cannot be guarded.

Compiled code draws from a ``BitGenerator`` unseen, and a module's generator cannot be replaced if
anything else holds it. So these are looked at when a task ends. If one has moved, and was not
seeded, the task makes the same claim as for a watched copy: see ``randomness``.

A draw that is known to go unused may be repeated. But it moves a serial run's stream on, so a
second claim allows either such draws in many processes, or numbers that are used in one.
"""

import contextlib
import copy
import functools
import importlib
import pickle
import random
import sys
from collections.abc import Callable, Collection, Iterator
from typing import Any, Final

from tidegraph.values import randomness

_BARE: Final = frozenset({"SeedSequence", "MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64"})
_USES: Final = ("spawn", "random_raw", "advance", "capsule", "ctypes", "cffi")

SHARED: Final = "shared"
"""The name of the streams behind ``random.random`` and ``numpy.random.normal``."""

watched: Final[list["Stream"]] = []

share: Callable[[str, bytes], bool] | None = None
"""Set by an executor. Like ``randomness.claim``, but in the name of all who call it."""


class Stream:
    """A ``random.Random``, a ``BitGenerator`` or a ``SeedSequence``, as it is now."""

    def __init__(self, source: Any, name: str, scope: str, *, is_modules: bool = False) -> None:
        self.source, self.name, self.is_modules = source, name, is_modules
        self._scope, self.was_refused = scope, False
        self.after_unused: tuple[Any, ...] | None = None  # the state that such draws led to
        self._is_first: bool | None = None  # once it has asked
        self.begin()

    def begin(self) -> None:
        self.last = state_of(self.source)
        if self._is_first is None:
            self._first = self.last
        if self.is_modules:
            mark(self.source)

    def has_moved(self) -> bool:
        return bool(state_of(self.source) != self.last)

    def settle(self) -> bool:
        """Gives whether none of its numbers has been used."""
        if not self.has_moved():
            if self.is_modules and was_seeded(self.source):  # and put back
                mark(self.source)
            return True
        self.last = state_of(self.source)
        claim, is_unused = randomness.claim, self.last == self.after_unused
        if claim is None or was_seeded(self.source) or self.last[0] != self._first[0]:
            return False
        if is_unused and self._is_first is not None:
            return True
        state = self.name.encode() + pickle.dumps(self._first)
        is_first, use = self._is_first or claim(self._scope, state), (self._scope, b"use" + state)
        if is_unused and (is_first or (share is not None and share(*use))):
            self._is_first = is_first
            return True
        if is_first and (self.name != SHARED or claim(*use)):
            return False
        self.was_refused = True
        raise RuntimeError(randomness.REFUSAL)


@contextlib.contextmanager
def unused_draw() -> Iterator[None]:
    """The block takes one number from ``numpy.random``, and drops it. Any more count as used."""
    expected = []
    for stream in [x for x in watched if x.name == SHARED and is_bare(x.source)]:
        if state_of(stream.source) in (stream.last, stream.after_unused):
            (ahead := copy.deepcopy(stream.source)).random_raw()
            expected.append((stream, state_of(ahead)))
    yield
    for stream, state in expected:
        if state_of(stream.source) == state:
            stream.after_unused = state


def settle() -> None:
    """When a task returns. A copy is watched again whenever it is used."""
    randomness.settle()
    for stream in watched.copy():
        is_untouched = stream.settle()
        lasts = stream.is_modules or stream.was_refused  # so that a retry is refused too
        if not (is_untouched and lasts and sys.getrefcount(stream.source) > 2):
            watched.remove(stream)
        if is_untouched and not lasts:
            stream.source._name = stream.name


def forget() -> None:
    """When it raises instead. What it drew must not be blamed on the next."""
    randomness.forget()
    for stream in watched:
        stream.last = state_of(stream.source)


def state_of(source: Any) -> tuple[Any, ...]:
    """First comes a part that no draw changes, if there is one."""
    if isinstance(source, random.Random):
        return None, random.Random.getstate(source)
    if not hasattr(source, "_seed_seq"):
        return None, source.n_children_spawned
    state = source.state
    core = state["state"] if isinstance(state.get("state"), dict) else {}
    fixed = core.get("inc") or (core["key"].tobytes() if "counter" in core else None)
    flat = [x.tobytes() if hasattr(x, "tobytes") else x for x in core.values()] or repr(state)
    spare = state.get("buffer_pos"), state.get("has_uint32")
    return fixed, flat, spare, getattr(source._seed_seq, "n_children_spawned", 0)


def mark(source: Any) -> None:
    """So that ``was_seeded`` can tell, even if it is seeded to the state that it has."""
    if isinstance(source, random.Random):
        source.__class__ = _Random
        vars(source)["_is_seeded"] = False
    elif was_seeded(source):
        source.__setstate__((source.state, sys.modules["numpy.random"].SeedSequence(0)))


def was_seeded(source: Any) -> bool:
    """A ``RandomState``'s ``seed`` takes the sequence from its bits."""
    return bool(getattr(source, "_is_seeded", getattr(source, "_seed_seq", source) is None))


def _note_seeding(self: Any, name: str, value: Any) -> None:
    """Both set an attribute, even through a method that was bound before its class changed."""
    if sys._getframe(1).f_code.co_name in ("seed", "setstate"):
        vars(self)["_is_seeded"] = True
    object.__setattr__(self, name, value)


_Random: Final[Any] = type(
    "Random",
    (random.Random,),
    {
        "__module__": "random",
        "__setattr__": _note_seeding,
        "__reduce__": lambda self: (random.Random, (), self.getstate()),
    },
)


def shared_states(libraries: Collection[str]) -> list[tuple[str, Any]]:
    """For ``seed``: of the streams behind ``random`` and ``numpy.random``, if they are seeded."""
    found: list[tuple[str, Any]] = [("random", random.getstate())] * ("random" in libraries)
    numpys = getattr(sys.modules.get("numpy.random.mtrand"), "_rand", None)
    if "numpy" in libraries and numpys is not None and was_seeded(numpys._bit_generator):
        found.append(("numpy", numpys.get_state(legacy=False)))
    return found


def seed(library: str, state: Any) -> None:
    """In an executor, as the script's import of a module did."""
    if library == "random":
        random.setstate(state)
    else:
        (numpys := importlib.import_module("numpy.random")).seed(0)  # so that ``was_seeded``
        numpys.set_state(state)


def is_bare(obj: Any) -> bool:
    """Whether it is one of NumPy's own ``BitGenerator``s or a ``SeedSequence``."""
    return type(obj).__name__ in _BARE and type(obj).__module__.startswith("numpy.random.")


def reduce_bare(source: Any, name: str | None) -> Any:
    """A reduction, or ``NotImplemented``. A copy that is as it arrived keeps its own name."""
    name = getattr(source, "_name", "") or name
    kind = vars(type(source)).get("_plain", type(source))
    return (_arrive, (kind, kind.__reduce__(source)[2], name)) if name else NotImplemented


def _arrive(kind: Any, state: Any, name: str = "") -> Any:
    is_watched = name and randomness.claim is not None
    kind = _noticing(kind) if is_watched else kind
    made = kind(0) if hasattr(kind, "capsule") else kind.__new__(kind)
    made.__setstate__(state)
    if is_watched:
        made._name, made._is_seeded = name, False
    return made


@functools.cache
def _noticing(kind: Any) -> Any:
    def use(name: str, self: Any) -> Any:
        if getattr(self, "_name", ""):
            watched.append(Stream(self, self._name, randomness.scope))
            self._name = ""
        return getattr(kind, name).__get__(self, kind)

    def seed(self: Any, state: Any) -> None:
        kind.state.__set__(self, state)
        self._name, self._is_seeded = "", True

    def reduce(self: Any) -> Any:
        return _arrive(kind, kind.__reduce__(self)[2]).__reduce__()

    uses = {name: property(functools.partial(use, name)) for name in _USES if hasattr(kind, name)}
    own = {"state": property(kind.state.__get__, seed), "__reduce__": reduce, "_plain": kind}
    # Dask chooses its array library by this module.
    own |= {"__slots__": ("_name", "_is_seeded"), "__module__": kind.__module__}
    return type(kind.__name__, (kind,), {**uses, **own, randomness.OURS: True})
