"""A few of the scheduler's running totals, read once a second, and the rates that they imply.

They are read whether or not anyone is watching, so that a page is complete the moment it opens.
"""

import asyncio
import time
from collections import deque
from itertools import pairwise
from typing import Final, NamedTuple

from tidegraph.core.scheduler import SchedulerCore

CHART_SECONDS: Final = 180
RATE_SECONDS: Final = 30


class _Totals(NamedTuple):
    time: float
    finished: int
    recomputed: int
    gone: int


class _Shares(NamedTuple):
    time: float
    busy_micros: dict[str, int]  # by user


class Second(NamedTuple):
    finished: float  # tasks a second
    recomputed: float
    gone: int  # workers


class History:
    def __init__(self, core: SchedulerCore) -> None:
        self._core = core
        self._totals: deque[_Totals] = deque(maxlen=CHART_SECONDS + 1)
        self._shares: deque[_Shares] = deque(maxlen=RATE_SECONDS + 1)
        self._read()

    async def record(self) -> None:
        while True:
            await asyncio.sleep(1)
            self._read()

    def chart(self) -> list[Second]:
        return [
            Second(
                round((new.finished - old.finished) / (new.time - old.time), 1),
                round((new.recomputed - old.recomputed) / (new.time - old.time), 1),
                new.gone - old.gone,
            )
            for old, new in pairwise(self._totals)
        ]

    def recent_seconds(self, user: str) -> float:
        """The slot time of the user's tasks that finished in the last ``RATE_SECONDS``."""
        old, new = self._shares[0], self._shares[-1]
        return max(0, new.busy_micros.get(user, 0) - old.busy_micros.get(user, 0)) / 1e6

    def _read(self) -> None:
        core, now = self._core, time.monotonic()
        recomputed, gone = core.counters["tasks recomputed"], core.counters["workers gone"]
        self._totals.append(_Totals(now, core.finished, recomputed, gone))
        busy = {user.name: user.busy_micros for user in core.users.values()}
        self._shares.append(_Shares(now, busy))
