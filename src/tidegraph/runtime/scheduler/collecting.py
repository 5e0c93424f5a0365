"""When the scheduler's process collects garbage.

Scanning the core's graphs means visiting every ready task, replica and checkpoint, which takes
far longer than a stall may. Python's own triggers count objects, of which a graph has few, so
they would leave whole graphs among the young for minutes. So we go by the clock.
"""

import asyncio
import gc
from collections.abc import Callable
from typing import Final

_YOUNG_SECONDS: Final = 1.0
_DUE: Final = 60  # collections of the young since the last full one
_OVERDUE: Final = 24 * 3600
_LIGHT_BYTES: Final = 256 << 20


async def collect_when_cheap(weigh: Callable[[], int]) -> None:
    """Collect the young every second, and everything only while the core holds little."""
    gc.freeze()  # start-up's objects stay for good
    gc.disable()
    while True:
        await asyncio.sleep(_YOUNG_SECONDS)
        patience = _DUE if weigh() < _LIGHT_BYTES else _OVERDUE
        gc.collect(2 if gc.get_count()[2] >= patience else 1)
