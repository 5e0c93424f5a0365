"""What a worker keeps for each graph besides values: its preamble, its owner and its blobs."""

import contextlib
import itertools
import math
import os
import weakref
from array import array
from bisect import bisect_right
from collections.abc import Callable
from typing import Final

import msgspec

from tidegraph.errors import PythonMismatch
from tidegraph.graph.recipes import surroundings
from tidegraph.graph.recipes.environment import unpack_preamble
from tidegraph.protocol.begun import FileNews, Unwatched
from tidegraph.protocol.names import FIRST_STORED
from tidegraph.protocol.wire import (
    MISSING,
    PIECE_BYTES,
    BlobPiece,
    CacheWrites,
    Draw,
    Look,
    Preamble,
    PullBlob,
)
from tidegraph.runtime.executor.journal import clock
from tidegraph.runtime.executor.libraries import READ_ON_IMPORT
from tidegraph.runtime.executor.messages import BLOB_STAMP, Variant
from tidegraph.runtime.worker.begun import FileReports
from tidegraph.runtime.worker.cache_writes import CacheNews
from tidegraph.runtime.worker.draws import Draws
from tidegraph.runtime.worker.looks import Looks
from tidegraph.values.segments import Segment, SegmentPool, Stored
from tidegraph.values.set_tables import SECRET_BYTES

_PULLS_AHEAD: Final = 2  # more would only delay the control messages behind them
_OVERSIZE_SECONDS: Final = 30.0
_STORED_SECONDS: Final = 600.0

Waiter = Callable[[Stored | str], None]
"""Is given a blob, or the reason why it cannot be had."""


class TooBig(str):
    """The one reason that is this worker's, so that another may be able to run the task."""

    size: int


def _variant_for(preamble: Preamble) -> Variant:
    with contextlib.suppress(PythonMismatch, ValueError, msgspec.DecodeError):
        entries = (environment := unpack_preamble(preamble.data)[1]).variables
        variables = surroundings.unlisted(x for x in entries if x.startswith(READ_ON_IMPORT))
        is_bare = any(os.environ.get(name) != value for name, value in variables.items())
        secret = environment.hash_secret if len(environment.hash_secret) == SECRET_BYTES else b""
        return Variant(preamble.prefix, 1, is_bare and not preamble.prefix, secret)
    return Variant(preamble.prefix)


class Graph:
    def __init__(self, preamble: Preamble) -> None:
        self.preamble = preamble.data
        self.owner, self.borrows = preamble.owner, preamble.borrows
        self._variant, self.is_kept = _variant_for(preamble), preamble.is_kept
        self.submitted = clock() - preamble.age
        self.is_known = preamble.is_known
        self.late, self.retried = False, preamble.retried  # as in ``Preamble``
        self.replicas: set[int] = set()
        self._bounds = array("q")  # the start and end of each run of assignments, ascending

    def variant(self, cores: int) -> Variant:
        """Known code shows no order of a set."""
        secret = b"" if self.is_known else self._variant.hash_secret
        return Variant(self._variant.prefix, cores, self._variant.is_bare, secret)

    def assigned(self, first: int, count: int) -> None:
        self._bounds.extend((first, first + count))

    def includes(self, value: int) -> bool:
        return bisect_right(self._bounds, value) % 2 == 1 or value in self.replicas


class _Pull:
    def __init__(self, waiter: Waiter) -> None:
        self.waiters = [waiter]
        self.asked = PIECE_BYTES
        self.received = 0
        self.room: tuple[Stored, memoryview] | None = None


class _Cache:
    def __init__(self, budget: int) -> None:
        self.budget = budget
        self.used_at: dict[tuple[int, int], float] = {}  # the earliest first
        self._blobs: dict[tuple[int, int], Stored] = {}
        self._bytes = 0

    def add(self, name: tuple[int, int], stored: Stored) -> None:
        self._blobs[name], self.used_at[name] = stored, clock()
        self._bytes += len(stored)
        while self._bytes > self.budget:
            self.pop(next(iter(self.used_at)))

    def pop(self, name: tuple[int, int]) -> Stored | None:
        if (stored := self._blobs.pop(name, None)) is not None:
            del self.used_at[name]
            self._bytes -= len(stored)
        return stored

    def drop_until(self, time: float) -> None:
        for name in list(itertools.takewhile(lambda x: self.used_at[x] < time, self.used_at)):
            self.pop(name)


class Blobs:
    """Pulls blobs from the scheduler when an executor wants them, and caches the recent ones.

    Executors map a large blob instead of copying it, so this is its only copy on the worker. One
    blob that is too large for the cache is kept beside it, for as long as tasks keep asking.
    Stored blobs outlast their graphs, in a larger cache of their own.
    """

    def __init__(
        self,
        send: Callable[[PullBlob | Draw | CacheWrites | FileNews | Unwatched | Look], None],
        pool: SegmentPool,
        limit: int,
    ) -> None:
        """``limit`` is the worker's memory limit."""
        self.draws = Draws(send)  # which executors wait for in the same way
        self.cache_news = CacheNews(send)
        self.files = FileReports(send)
        self.looks = Looks(send)
        self._send = send
        self._pool = pool
        self._limit = limit
        self._own, self._stored = _Cache(limit // 16), _Cache(limit // 4)
        self._numbers: dict[int, dict[bytes, int]] = {}  # by graph: as in ``Preamble.stored``
        self._oversize: dict[tuple[int, int], Stored] = {}  # one at most
        self._oversize_used_at = 0.0
        # Whether they are cached, being pulled, or pinned for an executor.
        self._segments = weakref.WeakValueDictionary[tuple[int, int], Segment]()
        self._pulls: dict[tuple[int, int], _Pull] = {}

    def name(self, preamble: Preamble) -> None:
        if preamble.stored:
            self._numbers[preamble.graph] = preamble.stored

    def get(self, graph: int, blob: int | bytes, waiter: Waiter) -> None:
        if isinstance(blob, bytes):
            if not (number := self._numbers.get(graph, {}).get(blob)):
                waiter("its graph has no stored blob with this digest")
                return
            graph, blob = number, 0
        name = graph, blob
        if name in self._pulls:
            self._pulls[name].waiters.append(waiter)
        elif stored := self._uncache(name) or self._segments.get(name):
            self._cache(name, stored)
            waiter(stored)
        else:
            self._pulls[name] = _Pull(waiter)
            self._send(PullBlob(graph, blob, 0))

    def received(self, piece: BlobPiece) -> None:
        name = piece.graph, piece.blob
        pull = self._pulls.get(name)
        if pull is None or (piece.offset != pull.received and piece.size != MISSING):
            return  # it answers a pull that has already failed
        if piece.size == MISSING:
            self._segments.pop(name, None)
            which = "a stored blob" if piece.graph >= FIRST_STORED else f"blob {piece.blob}"
            self._finish(name, f"the scheduler does not have {which} of this graph")
            return
        if piece.size > self._limit:
            reason = TooBig(f"an argument of {piece.size:,} bytes is over the memory limit")
            reason.size = piece.size
            self._finish(name, reason)
            return
        stored, view = pull.room = pull.room or self._allocate(name, piece.size)
        pull.received += len(piece.data)
        view[piece.offset : pull.received] = piece.data
        if pull.received == piece.size:
            self._pool.seal(BLOB_STAMP, stored)
            self._cache(name, stored)
            self._finish(name, stored)
        while pull.asked < min(piece.size, pull.received + _PULLS_AHEAD * PIECE_BYTES):
            self._send(PullBlob(*name, pull.asked))
            pull.asked += PIECE_BYTES

    def ask_again(self) -> None:
        """The stream is a new one."""
        self.draws.ask_again()
        self.cache_news.ask_again()
        self.files.ask_again()
        for name, pull in self._pulls.items():
            self._send(PullBlob(*name, pull.received))
            pull.asked = pull.received + PIECE_BYTES

    def drop(self, graph: int) -> None:
        self.files.heirs.pop(graph, None)
        self._numbers.pop(graph, None)
        for name in [name for name in self._own.used_at if name[0] == graph]:
            self._own.pop(name)
        if any(name[0] == graph for name in self._oversize):
            self._oversize.clear()

    def shed(self) -> None:
        """Memory is short, and no task must be stopped for arguments that nobody is using."""
        self._oversize.clear()
        self._own.drop_until(math.inf)
        self._stored.drop_until(math.inf)

    def tick(self, now: float) -> None:
        self._stored.drop_until(now - _STORED_SECONDS)
        if now - self._oversize_used_at > _OVERSIZE_SECONDS:
            self._oversize.clear()

    def segment_bytes(self) -> int:
        return sum(map(len, self._segments.values()))

    def _allocate(self, name: tuple[int, int], size: int) -> tuple[Stored, memoryview]:
        if size > self._cache_for(name).budget:
            self._oversize.clear()
        stored, view = self._pool.allocate(BLOB_STAMP, size)
        if isinstance(stored, Segment):
            self._segments[name] = stored
        return stored, view

    def _finish(self, name: tuple[int, int], stored: Stored | str) -> None:
        for waiter in self._pulls.pop(name).waiters:
            waiter(stored)

    def _cache(self, name: tuple[int, int], stored: Stored) -> None:
        if len(stored) > (cache := self._cache_for(name)).budget:
            self._oversize, self._oversize_used_at = {name: stored}, clock()
        else:
            cache.add(name, stored)

    def _cache_for(self, name: tuple[int, int]) -> _Cache:
        return self._stored if name[0] >= FIRST_STORED else self._own

    def _uncache(self, name: tuple[int, int]) -> Stored | None:
        return self._cache_for(name).pop(name) or self._oversize.pop(name, None)
