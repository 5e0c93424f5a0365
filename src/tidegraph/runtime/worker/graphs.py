"""What a worker keeps for each graph besides values: its preamble, its owner and its blobs."""

import contextlib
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
from tidegraph.runtime.executor.messages import BLOB_STAMP
from tidegraph.runtime.worker.begun import FileReports
from tidegraph.runtime.worker.cache_writes import CacheNews
from tidegraph.runtime.worker.draws import Draws
from tidegraph.runtime.worker.looks import Looks
from tidegraph.values.segments import Segment, SegmentPool, Stored

_PULLS_AHEAD: Final = 2  # more would only delay the control messages behind them
_OVERSIZE_SECONDS: Final = 30.0

Waiter = Callable[[Stored | str], None]
"""Is given a blob, or the reason why it cannot be had."""


class TooBig(str):
    """The one reason that is this worker's, so that another may be able to run the task."""

    size: int


def _configures_imports(preamble: Preamble) -> bool:
    with contextlib.suppress(PythonMismatch, ValueError, msgspec.DecodeError):
        entries = unpack_preamble(preamble.data)[1].variables
        variables = surroundings.unlisted(x for x in entries if x.startswith(READ_ON_IMPORT))
        return any(os.environ.get(name) != value for name, value in variables.items())
    return False


class Graph:
    def __init__(self, preamble: Preamble) -> None:
        self.preamble = preamble.data
        self.owner, self.borrows = preamble.owner, preamble.borrows
        self.prefix, self.is_kept = preamble.prefix, preamble.is_kept
        self.is_bare = not self.prefix and _configures_imports(preamble)  # as in ``Variant``
        self.submitted = clock() - preamble.age
        self.late, self.retried = False, preamble.retried  # as in ``Preamble``
        self.replicas: set[int] = set()
        self._bounds = array("q")  # the start and end of each run of assignments, ascending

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


class Blobs:
    """Pulls blobs from the scheduler when an executor wants them, and caches the recent ones.

    Executors map a large blob instead of copying it, so this is its only copy on the worker. One
    blob that is too large for the cache is kept beside it, for as long as tasks keep asking.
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
        self._budget = limit // 16
        self._cached: dict[tuple[int, int], Stored] = {}  # least recently used first
        self._cached_bytes = 0
        self._oversize: dict[tuple[int, int], Stored] = {}  # one at most
        self._oversize_used_at = 0.0
        # Whether they are cached, being pulled, or pinned for an executor.
        self._segments = weakref.WeakValueDictionary[tuple[int, int], Segment]()
        self._pulls: dict[tuple[int, int], _Pull] = {}

    def get(self, graph: int, blob: int, waiter: Waiter) -> None:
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
            self._finish(name, f"the scheduler does not have blob {piece.blob} of this graph")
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
        for name in [name for name in self._cached if name[0] == graph]:
            self._uncache(name)
        if any(name[0] == graph for name in self._oversize):
            self._oversize.clear()

    def shed(self) -> None:
        """Memory is short, and no task must be stopped for arguments that nobody is using."""
        self._oversize.clear()
        self._cached.clear()
        self._cached_bytes = 0

    def tick(self, now: float) -> None:
        if now - self._oversize_used_at > _OVERSIZE_SECONDS:
            self._oversize.clear()

    def segment_bytes(self) -> int:
        return sum(map(len, self._segments.values()))

    def _allocate(self, name: tuple[int, int], size: int) -> tuple[Stored, memoryview]:
        if size > self._budget:
            self._oversize.clear()
        stored, view = self._pool.allocate(BLOB_STAMP, size)
        if isinstance(stored, Segment):
            self._segments[name] = stored
        return stored, view

    def _finish(self, name: tuple[int, int], stored: Stored | str) -> None:
        for waiter in self._pulls.pop(name).waiters:
            waiter(stored)

    def _cache(self, name: tuple[int, int], stored: Stored) -> None:
        if len(stored) > self._budget:
            self._oversize, self._oversize_used_at = {name: stored}, clock()
            return
        self._cached[name] = stored
        self._cached_bytes += len(stored)
        while self._cached_bytes > self._budget:
            self._uncache(next(iter(self._cached)))

    def _uncache(self, name: tuple[int, int]) -> Stored | None:
        if (stored := self._cached.pop(name, None)) is not None:
            self._cached_bytes -= len(stored)
            return stored
        return self._oversize.pop(name, None)
