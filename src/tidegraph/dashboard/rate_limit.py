"""Bound the share of the scheduler's event loop that watching it may take."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from typing import Final

SHARE: Final = 0.015
BURST_SECONDS: Final = 0.1  # may be saved up, so that an occasional search does not wait


class RateLimit:
    """Work is done in short turns, one to a pass of the loop, in the order they were asked for.

    However many are watching, they get slower pages and the graphs do not get a slower scheduler.
    """

    def __init__(self) -> None:
        self.spent = 0.0  # seconds of processor time
        self._free_at = 0.0  # when the time taken so far will have been earned
        self._queue = asyncio.Lock()

    @contextlib.asynccontextmanager
    async def turn(self) -> AsyncIterator[None]:
        """The block must not await, or it would be charged for whatever else ran."""
        async with self._queue:
            await asyncio.sleep(max(0.0, self._free_at - time.monotonic()))
            began = time.thread_time()
            try:
                yield
            finally:
                self.charge(time.thread_time() - began)

    def charge(self, seconds: float) -> None:
        self.spent += seconds
        earliest = time.monotonic() - BURST_SECONDS / SHARE
        self._free_at = max(self._free_at, earliest) + seconds / SHARE
