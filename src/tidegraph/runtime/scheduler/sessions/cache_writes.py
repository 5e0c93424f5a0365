"""What each client and its tasks have written and fetched through fsspec's caches."""

import secrets
from collections.abc import Callable
from typing import Final

from msgspec.structs import replace

from tidegraph.protocol.wire import CacheWrites
from tidegraph.protocol.write_log import WriteLog
from tidegraph.runtime.scheduler.state.ledger import Cached, Ledger

MOST_CACHED: Final = 2_000_000
"""For one client. Its tasks' later fetches raise."""


class CacheLogs:
    def __init__(self, note: Callable[[Cached], None]) -> None:
        self.listeners: dict[int, Callable[[], None]] = {}  # by client
        self._note = note
        self._logs: dict[int, WriteLog] = {}
        self.get = self._logs.get

    def restore(self, ledger: Ledger) -> None:
        for client, saved in ledger.cached.items():
            self._of(client).add(CacheWrites(saved.written, fetched=saved.fetched))

    def forget(self, client: int) -> None:
        self._logs.pop(client, None)

    def _of(self, client: int) -> WriteLog:
        if client not in self._logs:
            self._logs[client] = WriteLog(1 + secrets.randbits(62), MOST_CACHED)
        return self._logs[client]

    def add(self, client: int, writes: CacheWrites) -> WriteLog:
        new = (log := self._of(client)).add(writes)
        if new.written or new.fetched:
            self._note(Cached(client, new.written, new.fetched))
        return log

    def add_from_worker(self, writes: CacheWrites) -> CacheWrites:
        """Gives the answer, which leaves out the asker's own."""
        news = self._of(writes.client).since(writes.count, with_fetches=False)
        log = self.add(writes.client, writes)
        if listener := self.listeners.get(writes.client):
            listener()
        known = () if log.is_full else writes.fetched  # a write may have gone unrecorded
        first = {name: log.fetched[name] for name in known}
        count = news.count if news.has_more else log.count
        return replace(news, count=count, request=writes.request, fetched=first)
