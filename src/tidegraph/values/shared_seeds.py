"""Carry the script's ``random.seed`` or ``numpy.random.seed`` to the one task that draws after it.

That task gets the serial numbers. Any other that draws, without seeding first, would not, and so
raises. These travel with the settings.
"""

import contextlib
import functools
import itertools
import random
import types
from collections.abc import Iterator, Sequence
from typing import Any, Final

from tidegraph import seeding
from tidegraph.values import randomness, streams

Values = dict[str, Any]

JITTERING: Final = (
    *("aiohttp.connector", "botocore.credentials", "botocore.retries.standard", "botocore.utils"),
    *("botocore.retryhandler", "fsspec.implementations.http", "gcsfs.core", "gcsfs.poller"),
    *("gcsfs.retry", "google.api_core.retry.retry_base", "google.auth._exponential_backoff"),
    *("google.resumable_media._helpers", "google.resumable_media._upload", "urllib3.util.retry"),
    *("azure.storage.blob._shared.policies", "azure.storage.blob._shared.policies_async"),
    *("dask.sizeof", "email.generator", "email.utils"),
)
"""Modules that draw from ``random`` for their pauses and the like, and so get their own."""

_WORDS, _SHIFT, _MASK, _TOP = 624, 397, 0xFFFFFFFF, 0x80000000  # of the Mersenne Twister
_MOST_TWISTS: Final = 64  # that are undone in search of a seed: 20,000 floats
_MOST_STATES: Final = 16

_seedings: Final = itertools.count(1)
_latest: Final[dict[str, tuple[int, list[Any]]]] = {}  # by library: a seeding, and its states


def read_python(_: Any) -> Values:
    if vars(source := seeding.SHARED).get("_is_by_chance") is None:
        vars(source).update(_is_seeded=True, _is_by_chance=not _was_seeded(seeding.BEFORE))
    return _read("random", source, random.getstate, source._is_by_chance)


def read_numpy(numpys: Any) -> Values:
    """If no seeding has been heard of, as by ``numpy_seeding``, only the state can tell."""
    bits = (shared := numpys.mtrand._rand)._bit_generator
    key = bits.state["state"].get("key") if streams.was_seeded(bits) else None
    is_by_chance = key is not None and key[0] == _TOP and not _has_short_key(key.tolist())
    get_state = functools.partial(shared.get_state, legacy=False)
    return _read("numpy", bits, get_state, is_by_chance, getattr(bits, "seeding", None))


def _read(
    library: str, source: Any, get_state: Any, is_by_chance: bool, heard: int | None = None
) -> Values:
    """Only the first few states travel, or a loop's every call would have new settings."""
    if randomness.claim is not None:  # a task's own client
        return {}
    if streams.was_seeded(source):
        streams.mark(source)
        _latest[library] = 0 if is_by_chance else next(_seedings), []
    number, states = _latest.get(library, (0, []))
    if heard not in (None, number):
        number, states = _latest[library] = heard or 0, []
    if not number:
        return {}
    if len(states) <= _MOST_STATES and states[-1:] != [now := streams.state_of(source)]:
        states.append(now)
    return {"seeding": number, "state": get_state() if len(states) <= _MOST_STATES else None}


def _was_seeded(state: Sequence[int]) -> bool:
    """Before we could watch. The generator runs backwards, and a seed shows in its first state."""
    words = list(state[:_WORDS])
    for _ in range(_MOST_TWISTS):
        if _has_short_key(words):
            return True
        if words[0] == _TOP:  # as every seeding leaves it
            break
        _untwist(words)
    return False


def _untwist(words: list[int]) -> None:
    for at in reversed(range(_WORDS)):
        halves = []
        for mixed in (words[x] ^ words[(x + _SHIFT) % _WORDS] for x in (at, at - 1)):
            halves.append((mixed ^ 0x9908B0DF) << 1 | 1 if mixed & _TOP else mixed << 1)
        words[at] = halves[0] & _TOP | halves[1] & ~_TOP & _MASK


def _has_short_key(words: list[int]) -> bool:
    """Undo the seeding's two passes. The system's randomness is a key as long as the state."""
    start = [19650218]
    for at in range(1, _WORDS):
        start.append((_mixed(start[-1], 1812433253) + at) & _MASK)
    first = {x: (words[x] + x & _MASK) ^ _mixed(words[x - 1], 1566083941) for x in range(3, _WORDS)}
    key = {
        (first[x] - (start[x] ^ _mixed(first[x - 1], 1664525))) & _MASK for x in range(4, _WORDS)
    }
    return len(key) < _WORDS // 2


def _mixed(word: int, factor: int) -> int:
    return (word ^ word >> 30) * factor & _MASK


@contextlib.contextmanager
def applied(module: Any, values: Values) -> Iterator[None]:
    """In an executor. ``module`` is ``random`` or ``numpy.random``."""
    with contextlib.ExitStack() as undo:
        if module is random:
            source, before, put = seeding.SHARED, random.getstate(), random.setstate
            undo.callback(streams.watched.extend, streams.unwatch(source))
            undo.callback(streams.mark, source)
            undo.callback(put, before)
        else:
            own, before = module.get_bit_generator(), module.get_state(legacy=False)
            state = values["state"] or module.MT19937().state
            source = _noticing(getattr(module, state["bit_generator"]))(0)
            undo.callback(streams.watched.extend, streams.unwatch(own))
            undo.callback(module.set_state, before)
            undo.callback(module.set_bit_generator, own)
            module.set_bit_generator(source)
            put, before = module.set_state, state
        put_back = functools.partial(put, values["state"] or before)
        streams.lent.append(stream := streams.Scripts(source, put_back, values["seeding"]))
        undo.callback(streams.lent.remove, stream)
        undo.callback(streams.unwatch, source)
        undo.callback(vars(source).pop, "listener")
        source.listener, stream.is_serial = stream.seeding, values["state"] is not None
        if module is not random and (values["state"] or {}).get("has_gauss"):
            stream.has_used_spare = lambda: not module.get_state(legacy=False)["has_gauss"]
        stream.reinstate()
        yield


@functools.cache
def _noticing(kind: Any) -> Any:
    """One of NumPy's kinds of bits, with a ``listener`` as in ``seeding``."""

    def seed(self: Any, *arguments: Any) -> None:
        with self.listener(True):
            kind._legacy_seeding(self, *arguments)

    def set_state(self: Any, state: Any) -> None:
        with self.listener(False):
            kind.state.__set__(self, state)

    def reduce(self: Any) -> Any:
        return *kind(0).__reduce__()[:2], self.__getstate__()

    own = {"_legacy_seeding": seed, "state": property(kind.state.__get__, set_state)}
    rest = {"listener": contextlib.nullcontext, "__module__": kind.__module__, "__reduce__": reduce}
    return type(kind.__name__, (kind,), own | rest | {randomness.OURS: True})


@contextlib.contextmanager
def spared(module: Any) -> Iterator[None]:
    """One of ``JITTERING`` keeps its own generator from now on."""
    if vars(module).get("random") is random:
        own = random.Random()

        def twin(x: Any) -> Any:
            return getattr(own, x.__name__) if getattr(x, "__self__", None) is seeding.SHARED else x

        module.random = types.SimpleNamespace(**{k: twin(x) for k, x in vars(random).items()})
        for kind in [x for x in vars(module).values() if isinstance(x, type)]:
            if type(init := vars(kind).get("__init__")) is types.FunctionType and init.__defaults__:
                init.__defaults__ = tuple(map(twin, init.__defaults__))
    yield
