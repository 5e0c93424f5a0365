"""The files written or fetched through fsspec's caches. See ``fsspec.cached_copies``."""

from bisect import bisect_right
from operator import itemgetter
from typing import Any, Final

from tidegraph.protocol.wire import CacheWrites

MOST_WRITES: Final = 10_000
"""In one message, and as many fetches."""


class WriteLog:
    """It forgets nothing, so one that is full must say so."""

    def __init__(self, count: int = 0, room: float = float("inf")) -> None:
        """A reader can tell this log from an earlier one if their counts start far apart."""
        self.count, self._start, self._end = count, count, count + room
        self.fetched: dict[int, tuple[float, int]] = {}  # the first since each file's last write
        self._written: dict[int, float] = {}
        self._writes: list[tuple[int, int]] = []  # each one's count and name
        self._fetches: list[tuple[int, int]] = []

    @property
    def is_full(self) -> bool:
        return self.count >= self._end

    def add(self, writes: CacheWrites) -> CacheWrites:
        """Gives what was new."""
        new = CacheWrites({}, fetched={})
        for name, when in writes.written.items():
            if not self.is_full:
                self.count += 1
                self._written[name] = new.written[name] = max(when, self._written.get(name, when))
                self._writes.append((self.count, name))
        for name, fetch in writes.fetched.items():
            if (name not in self.fetched or fetch[0] > self.fetched[name][0]) and not self.is_full:
                self.count += 1
                self.fetched[name] = new.fetched[name] = fetch
                self._fetches.append((self.count, name))
        return new

    def forget_fetches(self) -> None:
        self.fetched, self._fetches = {}, []

    def since(self, count: int, with_fetches: bool = True) -> CacheWrites:
        """The next message for a reader that was last given this count, or 0 if it is new."""
        is_known = self._start <= count <= self.count
        pages: list[list[Any]] = []
        for entries in (self._writes, self._fetches if with_fetches else []):
            first = bisect_right(entries, count if is_known else 0, key=itemgetter(0))
            pages.append(entries[first : first + MOST_WRITES])
        last = min((page[-1][0] for page in pages if len(page) == MOST_WRITES), default=self.count)
        written = {name: self._written[name] for n, name in pages[0] if n <= last}
        fetched = {name: self.fetched[name] for n, name in pages[1] if n <= last}
        is_whole = is_known and not self.is_full
        return CacheWrites(written, last, is_whole, fetched=fetched, has_more=last < self.count)
