"""Keep the garbage collector away from a graph's objects while they are being made."""

import contextlib
import gc
from collections.abc import Iterator


@contextlib.contextmanager
def collector_paused() -> Iterator[None]:
    """Searching Dask's new objects for cycles takes a third of the time, and finds none.

    Among threads, the first to pause it resumes it, so overlapping calls cannot keep it off.
    """
    enabled = gc.isenabled()
    if enabled:
        gc.disable()
    try:
        yield
    finally:
        if enabled:
            gc.enable()
