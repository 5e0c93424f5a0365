"""Measure how long the event loop stays away from its sockets."""

import asyncio
import time
from collections import deque

_TICK = 0.01
_RECENT_SECONDS = 10


class StallMeter:
    """Times the gaps between the ticks of a fast timer.

    A gap is an upper bound on a stall, at most one tick too long. It includes any time for which
    the system did not run the process.
    """

    def __init__(self) -> None:
        self.longest = 0.0
        self._by_second: deque[float] = deque([0.0], maxlen=_RECENT_SECONDS)
        self._last = time.monotonic()
        self._loop = asyncio.get_running_loop()
        self._timer = self._loop.call_later(_TICK, self._tick)

    @property
    def recent(self) -> float:
        return max(self._by_second)

    def close(self) -> None:
        self._timer.cancel()

    def _tick(self) -> None:
        now = time.monotonic()
        gap = now - self._last
        if int(now) != int(self._last):
            self._by_second.append(gap)
        elif gap > self._by_second[-1]:
            self._by_second[-1] = gap
        self.longest = max(self.longest, gap)
        self._last = now
        self._timer = self._loop.call_later(_TICK, self._tick)
