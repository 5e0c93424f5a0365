"""The latest files written or fetched through fsspec's caches. See ``recipes.cached_copies``."""

from collections import OrderedDict
from itertools import takewhile
from typing import Final

from tidegraph.protocol.wire import CacheWrites

MOST_WRITES: Final = 10_000


class WriteLog:
    def __init__(self, count: int = 0) -> None:
        """A reader can tell this log from an earlier one if their counts start far apart."""
        self.count = self._whole_from = count
        self._entries: OrderedDict[int, tuple[int, float]] = OrderedDict()  # oldest first
        self.fetched: OrderedDict[int, tuple[int, tuple[float, int]]] = OrderedDict()  # likewise

    def add(self, writes: CacheWrites) -> None:
        if not writes.is_whole:
            self.count = self._whole_from = self.count + 1
        for name, when in writes.written.items():
            self.count += 1
            self._entries[name] = self.count, max(when, self._entries.get(name, (0, when))[1])
            self._entries.move_to_end(name)
            if len(self._entries) > MOST_WRITES:
                self._whole_from = max(self._whole_from, self._entries.popitem(last=False)[1][0])
        for name, fetch in writes.fetched.items():
            if name not in self.fetched or fetch[0] > self.fetched[name][1][0]:  # the first counts
                self.count += 1
                self.fetched[name] = self.count, fetch
                self.fetched.move_to_end(name)
                if len(self.fetched) > MOST_WRITES:
                    self.fetched.popitem(last=False)

    def since(self, count: int, with_fetches: bool = True) -> CacheWrites:
        """For a reader that was last given this count, or 0 if it is new."""
        is_whole = self._whole_from <= count <= self.count
        written = []
        for name, (number, when) in reversed(self._entries.items()):
            if is_whole and number <= count:
                break
            written.append((name, when))
        fetches = reversed(self.fetched.items()) if with_fetches else ()
        fetched = {name: x[1] for name, x in takewhile(lambda each: each[1][0] > count, fetches)}
        return CacheWrites(dict(reversed(written)), self.count, is_whole, fetched=fetched)
