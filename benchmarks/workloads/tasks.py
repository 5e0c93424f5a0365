"""The functions that synthetic graphs run. Every worker imports this, so it stays light."""

import struct
import time
from functools import lru_cache
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import xxhash

DIGEST_SIZE = 8
# Large values are arrays, as in real work, which lets any engine pass them without a copy.
_SMALLEST_ARRAY = 65_536
_RUN = struct.Struct("<Qdd")


def slowly(block: Any, seconds: float) -> Any:
    time.sleep(seconds)
    return block


def mix(label: int, size: int, *inputs: Any) -> Any:
    """Return ``size`` bytes that depend on ``label`` and on every byte of every input."""
    state = xxhash.xxh3_64(seed=label)
    for value in inputs:
        state.update(value)
    if size < _SMALLEST_ARRAY:
        return state.digest() * (size // DIGEST_SIZE)
    import numpy as np

    return np.full(size // DIGEST_SIZE, state.intdigest(), np.uint64)


def sleep_and_mix(label: int, size: int, seconds: float, trace: str | None, *inputs: Any) -> Any:
    """Like ``mix``, but take ``seconds``, and append each finished run to the file ``trace``."""
    start = time.time()
    time.sleep(seconds)
    value = mix(label, size, *inputs)
    if trace is not None:
        _opened(trace).write(_RUN.pack(label, start, time.time()))
    return value


@lru_cache(1)
def _opened(trace: str) -> BinaryIO:
    """Each opening would be a message to the scheduler, whose cost is being measured."""
    return open(trace, "ab", buffering=0)


def weigh_by_day(series: Any) -> Any:
    """Needs a point's whole history, in order."""
    import numpy as np

    return np.einsum("t,tyx->yx", np.arange(1.0, len(series) + 1), series)


class Run(NamedTuple):
    label: int
    start: float
    end: float


def read_trace(trace: Path) -> list[Run]:
    """The runs recorded so far. Tasks write these themselves, so no engine is taken on trust."""
    data = trace.read_bytes() if trace.exists() else b""
    whole = len(data) - len(data) % _RUN.size
    return [Run(*fields) for fields in _RUN.iter_unpack(data[:whole])]


def count_runs(trace: Path) -> int:
    return trace.stat().st_size // _RUN.size if trace.exists() else 0
