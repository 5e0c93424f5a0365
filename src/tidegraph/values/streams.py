"""Refuse a second task that goes on from one state of a random stream which cannot be guarded.

Compiled code draws from a ``BitGenerator`` unseen, and a module's generator cannot be replaced if
anything else holds it. So these are looked at when a task ends. If one has moved, and was not
seeded, the task makes the same claim as for a watched copy: see ``randomness``.

A draw that is known to go unused may be repeated. But it moves a serial run's stream on, so a
second claim allows either such draws in many processes, or numbers that are used in one.
"""

import contextlib
import functools
import importlib
import pickle
import random
import sys
import threading
from collections.abc import Callable, Collection, Iterator
from typing import Any, Final

from tidegraph import seeding
from tidegraph.values import randomness

_BARE: Final = frozenset({"SeedSequence", "MT19937", "PCG64", "PCG64DXSM", "Philox", "SFC64"})
_PYTHONS: Final = random.Random, seeding.Watched
_USES: Final = ("spawn", "random_raw", "advance", "capsule", "ctypes", "cffi")

SHARED: Final = "shared"
"""The name of the streams behind ``random.random`` and ``numpy.random.normal``."""

watched: Final[list["Stream"]] = []
lent: Final[list["Scripts"]] = []

_dropping: Final = threading.RLock()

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

    def forget(self) -> None:
        self.last = state_of(self.source)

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


class Scripts(Stream):
    """A shared one that the script has seeded. Each task finds it as the script left it."""

    is_serial = True  # or else the script has drawn since, and this is not its state

    has_used_spare: Callable[[], bool] = bool  # a normal number, which moves no bits

    def __init__(self, source: Any, put_back: Callable[[], None], seeding: int) -> None:
        self._put_back = put_back
        self._left: tuple[Any, ...] | None = None  # its state when the running task seeded it
        super().__init__(source, SHARED, f"seeding {seeding}", is_modules=True)

    def reinstate(self) -> None:
        unwatch(self.source)
        watched.append(self)
        self.forget()

    def forget(self) -> None:
        self._put_back()
        self._left = self.after_unused = None
        self.begin()

    @contextlib.contextmanager
    def seeding(self, is_by_seed: bool) -> Iterator[None]:
        """A task may have drawn before it seeds, or put the state back and draw afterwards."""
        self._left = self._left or self._state()
        yield
        if not is_by_seed and state_of(self.source) == self._left[: len(self.last)]:
            self._left = None

    def _state(self) -> tuple[Any, ...]:
        return state_of(self.source) + ("used",) * self.has_used_spare()

    def settle(self) -> bool:
        now, before, unused = self._left or self._state(), self.last, self.after_unused
        if now != before or self._left:
            self.forget()
        if now == before or randomness.claim is None:
            return True
        if now == unused and share is not None:
            share(self._scope, b"")  # the serial run has moved on, so no task may draw after this
        elif not (self.is_serial and randomness.claim(self._scope, b"")):
            raise RuntimeError(randomness.REFUSAL)
        return True


def unwatch(source: Any) -> list[Stream]:
    """Gives those that were watching it."""
    found = [x for x in watched if x.source is source]
    watched[:] = [x for x in watched if x.source is not source]
    return found


def note_use(generator: Any) -> None:
    """As if the task had drawn from it, though it stays as it is."""
    if randomness.is_copy(generator):
        randomness.note_use(generator)
        return
    bits = getattr(generator, "_bit_generator", None)
    for stream in [x for x in watched if x.source is bits]:
        stream.last = (*stream.last, "used")


@contextlib.contextmanager
def unused_draws() -> Iterator[None]:
    """No answer depends on what this brief block takes from ``numpy.random``."""
    shared = [x for x in watched if x.name == SHARED and is_bare(x.source)]
    with _dropping if shared else contextlib.nullcontext():
        unused = [x for x in shared if state_of(x.source) in (x.last, x.after_unused)]
        yield
        for stream in unused:
            stream.after_unused = state_of(stream.source)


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
        stream.forget()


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
    if type(source) in _PYTHONS:
        source.__class__ = seeding.Watched
        vars(source)["_is_seeded"] = False
    elif isinstance(source, random.Random):  # the analyst's subclass, which it must keep
        randomness.mark(source)
    elif was_seeded(source):
        source.__setstate__((source.state, sys.modules["numpy.random"].SeedSequence(0)))


def was_seeded(source: Any) -> bool:
    """A ``RandomState``'s ``seed`` takes the sequence from its bits."""
    if isinstance(source, random.Random) and type(source) not in _PYTHONS:
        return "seed" not in vars(source)
    return bool(getattr(source, "_is_seeded", getattr(source, "_seed_seq", source) is None))


def shared_states(libraries: Collection[str]) -> list[tuple[str, Any]]:
    """For ``seed``: of the streams behind ``random`` and ``numpy.random``, if they are seeded."""
    found: list[tuple[str, Any]] = [("random", random.getstate())] * ("random" in libraries)
    numpys = getattr(sys.modules.get("numpy.random.mtrand"), "_rand", None)
    if "numpy" in libraries and numpys is not None and was_seeded(numpys._bit_generator):
        found.append(("numpy", numpys.get_state(legacy=False)))
    return found


def seed(library: str, state: Any) -> None:
    """In an executor, as the script's import of a module did, unless its later state is here."""
    module = importlib.import_module("random" if library == "random" else "numpy.random")
    if any(isinstance(x.source, random.Random) == (module is random) for x in lent):
        return
    if module is random:
        random.setstate(state)
    else:
        module.seed(0)  # so that ``was_seeded``
        module.set_state(state)


def is_source(obj: Any) -> bool:
    """Whether a ``Stream`` can watch it."""
    if issubclass(kind := type(obj), random.Random):
        return not (issubclass(kind, random.SystemRandom) or randomness.is_copy(obj))
    return is_bare(obj)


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
