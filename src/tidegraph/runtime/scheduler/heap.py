"""Keep the allocator and the garbage collector from stalling a scheduler that holds gigabytes."""

import asyncio
import ctypes
import gc
from collections.abc import Callable, Sized
from typing import Final

_TRIM_THRESHOLD: Final = -1  # glibc's numbers for its settings
_MMAP_THRESHOLD: Final = -3

_YOUNG_SECONDS: Final = 1.0
_DUE: Final = 60  # collections of the young since the last full one
_GRAPHS_PER_DELAY: Final = 5  # a full one takes 0.15 ms for each graph, however small
_OVERDUE: Final = 24 * 3600
_LIGHT_BYTES: Final = 256 << 20


def map_large_blocks() -> None:
    """Give each column a mapping, which grows without being copied and is returned when freed.

    Left alone, glibc raises its threshold to 32 MB as soon as such a block has been freed.
    """
    if (mallopt := getattr(ctypes.CDLL(None), "mallopt", None)) is not None:
        mallopt(_MMAP_THRESHOLD, 2 << 20)
        mallopt(_TRIM_THRESHOLD, 32 << 20)  # or it would give pages back after every message


async def collect_when_cheap(weigh: Callable[[], int], graphs: Sized) -> None:
    """Collect the young every second, and everything only while the core holds little.

    Scanning a graph means visiting every ready task, replica and checkpoint. Python's own triggers
    count objects, of which a graph has few, so they leave whole graphs young for minutes.
    """
    gc.freeze()  # start-up's objects stay for good
    gc.disable()
    while True:
        await asyncio.sleep(_YOUNG_SECONDS)
        due = _DUE + len(graphs) // _GRAPHS_PER_DELAY
        patience = due if weigh() < _LIGHT_BYTES else _OVERDUE
        gc.collect(2 if gc.get_count()[2] >= patience else 1)
