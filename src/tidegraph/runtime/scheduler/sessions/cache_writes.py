"""What each client and its tasks have written through fsspec's caches. It is not saved."""

import secrets
from collections import OrderedDict
from collections.abc import Callable
from typing import Final

from msgspec.structs import replace

from tidegraph.protocol.wire import CacheWrites
from tidegraph.protocol.write_log import WriteLog

_MOST_LOGS: Final = 256  # a detached graph outlives its client, so they go only with disuse


class CacheLogs:
    def __init__(self) -> None:
        self.listeners: dict[int, Callable[[], None]] = {}  # by client
        self._logs: OrderedDict[int, WriteLog] = OrderedDict()
        self.get = self._logs.get

    def of(self, client: int) -> WriteLog:
        if client not in self._logs:
            self._logs[client] = WriteLog(1 + secrets.randbits(62))
            if len(self._logs) > _MOST_LOGS:
                self._logs.popitem(last=False)
        self._logs.move_to_end(client)
        return self._logs[client]

    def add_from_worker(self, writes: CacheWrites) -> CacheWrites | None:
        """Gives the answer, which leaves out the asker's own."""
        log = self.of(writes.client)
        news = log.since(writes.count, with_fetches=False) if writes.request else None
        log.add(writes)
        if listener := self.listeners.get(writes.client):
            listener()
        first = {name: log.fetched[name][1] for name in writes.fetched if name in log.fetched}
        return news and replace(news, count=log.count, request=writes.request, fetched=first)
