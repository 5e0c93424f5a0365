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
    "dask.sizeof",
)
"""Modules that draw from ``random`` for their pauses and the like, and so get their own."""

_WORDS, _SHIFT, _MASK, _TOP = 624, 397, 0xFFFFFFFF, 0x80000000  # of the Mersenne Twister
_MOST_TWISTS: Final = 64  # that are undone in search of a seed: 20,000 floats

_seedings: Final = itertools.count(1)
_latest: Final[dict[str, Values]] = {}  # by library


def read_python(_: Any) -> Values:
    if "_is_seeded" not in vars(source := seeding.SHARED):
        vars(source).update(_is_seeded=True, _is_by_chance=not _was_seeded(seeding.BEFORE))
    return _read("random", source, random.getstate, vars(source).get("_is_by_chance", False))


def read_numpy(numpys: Any) -> Values:
    bits = (shared := numpys.mtrand._rand)._bit_generator
    key = bits.state["state"].get("key") if streams.was_seeded(bits) else None
    is_by_chance = key is not None and key[0] == _TOP and not _has_short_key(key.tolist())
    return _read("numpy", bits, functools.partial(shared.get_state, legacy=False), is_by_chance)


def _read(library: str, source: Any, get_state: Any, is_by_chance: bool) -> Values:
    """Only the first state after a seed travels, or a loop's every call would have new settings."""
    if randomness.claim is not None:  # a task's own client
        return {}
    if streams.was_seeded(source):
        streams.mark(source)
        _latest.pop(library, None)
        if not is_by_chance:
            seeded = {"library": library, "seeding": next(_seedings), "state": get_state()}
            _latest[library] = seeded | {"look": streams.state_of(source)}
    if not (found := _latest.get(library)):
        return {}
    if found["look"] != streams.state_of(source):
        found["state"] = None
    return {name: x for name, x in found.items() if name != "look"}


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
    if module is random:
        source, get, put = seeding.SHARED, random.getstate, random.setstate
    else:
        shared = module.mtrand._rand
        source, put = shared._bit_generator, shared.set_state
        get = functools.partial(shared.get_state, legacy=False)
    before, displaced = get(), streams.unwatch(source)
    state = values["state"]
    stream = streams.Scripts(source, functools.partial(put, state or before), values["seeding"])
    stream.is_serial = state is not None
    streams.lent.append(stream)
    stream.reinstate()
    try:
        yield
    finally:
        streams.lent.remove(stream)
        streams.unwatch(source)
        put(before)
        streams.mark(source)
        streams.watched.extend(displaced)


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
