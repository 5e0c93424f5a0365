"""When the scheduler's process collects garbage."""

import asyncio
import gc
from collections.abc import Callable
from typing import Final

_DUE: Final = 100  # collections of the middle generation since the last full one
_OVERDUE: Final = 10_000
_LIGHT_BYTES: Final = 1 << 30
_LOOK_SECONDS: Final = 5.0


async def collect_when_cheap(weigh: Callable[[], int]) -> None:
    """Start-up's objects stay for good, and messages form no cycles: collect seldom, scan little.

    A full collection visits every replica and checkpoint that the core knows of, which takes
    longer than a stall may when it is full of graphs. So that waits until it is not.
    """
    gc.freeze()
    gc.set_threshold(50_000, 10, _OVERDUE)
    while True:
        await asyncio.sleep(_LOOK_SECONDS)
        if gc.get_count()[2] >= _DUE and weigh() < _LIGHT_BYTES:
            gc.collect()
