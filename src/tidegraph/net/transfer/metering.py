"""Measure a worker's transfers, so that the scheduler can tell a slow link from a busy one."""

from collections import Counter
from collections.abc import Callable, Hashable
from typing import Final

from tidegraph.protocol.control import LIVELY_RATE, Flow

_SECONDS: Final = 0.38  # between readings: two of the driver's ticks
_PEERS: Final = 200  # with more they are fewer, so that the scheduler gets 500 a second at most
_STALL_SECONDS: Final = 1.0  # a reading this late shows that we held the fetches up ourselves
_LEAST_BYTES: Final = 2048  # a holder that has stalled, or only says so, sends less
_BALLAST_FLOWS: Final = 4  # are enough for a verdict, after which the link is needed for values

Fetches = dict[Hashable, tuple[int, int]]  # those under way: the holder, and the bytes so far
Stop = Callable[[], object]


class Meter:
    def __init__(self, now: float, under_way: Callable[[], Fetches]) -> None:
        self._under_way = under_way
        self._at, self._sent, self._received = now, 0, 0
        self._fetches: Fetches = {}
        self._ballast: dict[Stop, tuple[int, int]] = {}  # its holder, and the flows it has left

    def ballast_began(self, stop: Stop, peer: int) -> None:
        """It is stopped once it has been seen to trickle for long enough."""
        self._ballast[stop] = peer, _BALLAST_FLOWS

    def ballast_ended(self, stop: Stop) -> None:
        self._ballast.pop(stop, None)

    def read(self, now: float, sent: int, received: int, peers: int) -> Flow | None:
        """Takes running totals of bytes. Gives nothing too soon, or if there is nothing to tell."""
        seconds, usual = now - self._at, _SECONDS * max(1, peers / _PEERS)
        if seconds < usual:
            return None
        before, self._fetches = self._fetches, self._under_way()
        if seconds > usual + _STALL_SECONDS:
            before = {}
        trickles: Counter[int] = Counter()
        for fetch, (peer, size) in self._fetches.items():
            if fetch in before and size >= _LEAST_BYTES:
                gain = size - before[fetch][1]
                trickles[peer] += gain * (gain >= _LEAST_BYTES)
        for stop, (peer, left) in list(self._ballast.items()):
            if trickles[peer] and left > 1:
                self._ballast[stop] = peer, left - 1
            elif trickles[peer]:
                self.ballast_ended(stop)
                stop()
        flow = Flow(seconds, sent - self._sent, received - self._received, dict(trickles))
        self._at, self._sent, self._received = now, sent, received
        is_lively = max(flow.sent, flow.received) >= LIVELY_RATE * seconds
        return flow if trickles or is_lively else None
