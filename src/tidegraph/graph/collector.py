"""Keep the garbage collector away from a graph's objects while they are being made."""

import contextlib
import gc
import math
import time
from collections.abc import Iterator
from typing import Any, Final

_LARGE: Final = 20_000  # new objects
_RESPITE: Final = 30.0  # seconds, in which to build, compile and send the rest
_NEVER: Final = 1 << 30


class _FullCollections:
    """Put off after a large layer, or they would search the graph whenever it grew by a quarter."""

    def __init__(self) -> None:
        self._threshold = 0
        self._due = -math.inf

    def postpone(self) -> None:
        *young, full = gc.get_threshold()
        if full != _NEVER and time.monotonic() > self._due + _RESPITE:  # so they get their turn
            self._threshold, self._due = full, time.monotonic() + _RESPITE
            gc.set_threshold(young[0], young[1], _NEVER)
        if self._resume not in gc.callbacks:
            gc.callbacks.append(self._resume)

    def _resume(self, *_: Any) -> None:
        """Young collections go on, and ask. A threshold that the program has set since stays."""
        *young, full = gc.get_threshold()
        if full == _NEVER and time.monotonic() > self._due:
            gc.set_threshold(young[0], young[1], self._threshold)


_full_collections: Final = _FullCollections()


@contextlib.contextmanager
def collector_paused(*, building: bool = False) -> Iterator[None]:
    """Searching Dask's new objects for cycles takes a third of the time, and finds none.

    Among threads, the first to pause it resumes it, so overlapping calls cannot keep it off.
    With ``building``, the new objects are part of a graph that is still growing.
    """
    enabled = gc.isenabled()
    if enabled:
        gc.disable()
    try:
        yield
    finally:
        if enabled:
            if building and gc.get_count()[0] > _LARGE:
                _full_collections.postpone()
            gc.enable()
