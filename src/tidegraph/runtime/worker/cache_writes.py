"""Tell the scheduler what tasks write through fsspec's caches, and ask what others have."""

import itertools
from collections import deque
from collections.abc import Callable
from typing import Final

from msgspec.structs import replace

from tidegraph.protocol.wire import CacheWrites

_MOST_KEPT: Final = 256

Waiter = Callable[[CacheWrites], None]


class CacheNews:
    """Recent writes are kept to remind a restarted scheduler, which may not have passed them on."""

    def __init__(self, send: Callable[[CacheWrites], None]) -> None:
        self._send = send
        self._requests = itertools.count(1)
        self._asked: dict[int, tuple[CacheWrites, Waiter]] = {}  # by request
        self._recent: deque[CacheWrites] = deque(maxlen=_MOST_KEPT)

    def ask(self, client: int, writes: CacheWrites, waiter: Waiter) -> None:
        own = replace(writes, is_whole=True, client=client, request=next(self._requests))
        self._asked[own.request] = own, waiter
        self._send(own)

    def answered(self, news: CacheWrites) -> None:
        if asked := self._asked.pop(news.request, None):
            if asked[0].written:
                self._recent.append(CacheWrites(asked[0].written, client=asked[0].client))
            asked[1](news)

    def ask_again(self) -> None:
        """The stream is a new one."""
        for writes in [*self._recent, *(writes for writes, _ in self._asked.values())]:
            self._send(writes)
