"""Tell the scheduler what tasks write through fsspec's caches, and ask what others have."""

import itertools
from collections.abc import Callable

from msgspec.structs import replace

from tidegraph.protocol.wire import CacheWrites

Waiter = Callable[[CacheWrites], None]


class CacheNews:
    def __init__(self, send: Callable[[CacheWrites], None]) -> None:
        self._send = send
        self._requests = itertools.count(1)
        self._asked: dict[int, tuple[CacheWrites, Waiter]] = {}  # by request

    def ask(self, client: int, writes: CacheWrites, waiter: Waiter) -> None:
        own = replace(writes, is_whole=True, client=client, request=next(self._requests))
        self._asked[own.request] = own, waiter
        self._send(own)

    def answered(self, news: CacheWrites) -> None:
        if asked := self._asked.pop(news.request, None):
            asked[1](news)

    def ask_again(self) -> None:
        """The stream is a new one."""
        for writes, _ in self._asked.values():
            self._send(writes)
