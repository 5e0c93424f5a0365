"""What a worker keeps for each graph besides values: its preamble, its owner and its blobs."""

from array import array
from bisect import bisect_right
from collections.abc import Callable
from typing import Final

from tidegraph.protocol.wire import MISSING, PIECE_BYTES, BlobPiece, Preamble, PullBlob
from tidegraph.runtime.executor.messages import BLOB_STAMP
from tidegraph.values.segments import Segment, SegmentPool, Stored

_PULLS_AHEAD: Final = 2  # more would only delay the control messages behind them

Waiter = Callable[[Stored | None], None]


class Graph:
    def __init__(self, preamble: Preamble) -> None:
        self.preamble = preamble.data
        self.owner = preamble.owner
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
    """Pulls blobs from the scheduler when an executor wants them, and caches the recent ones."""

    def __init__(self, send: Callable[[PullBlob], None], pool: SegmentPool, budget: int) -> None:
        self._send = send
        self._pool = pool
        self._budget = budget
        self._cached: dict[tuple[int, int], Stored] = {}  # least recently used first
        self._cached_bytes = 0
        self._pulls: dict[tuple[int, int], _Pull] = {}

    def get(self, graph: int, blob: int, waiter: Waiter) -> None:
        name = graph, blob
        if (stored := self._cached.pop(name, None)) is not None:
            self._cached[name] = stored
            waiter(stored)
        elif name in self._pulls:
            self._pulls[name].waiters.append(waiter)
        else:
            self._pulls[name] = _Pull(waiter)
            self._send(PullBlob(graph, blob, 0))

    def received(self, piece: BlobPiece) -> None:
        name = piece.graph, piece.blob
        pull = self._pulls.get(name)
        if pull is None or (piece.offset != pull.received and piece.size != MISSING):
            return  # it answers a pull that has already failed
        if piece.size == MISSING:
            self._finish(name, None)
            return
        stored, view = pull.room = pull.room or self._pool.allocate(BLOB_STAMP, piece.size)
        pull.received += len(piece.data)
        view[piece.offset : pull.received] = piece.data
        if pull.received == piece.size:
            self._pool.seal(BLOB_STAMP, stored)
            self._cache(name, stored)
            self._finish(name, stored)
        while pull.asked < min(piece.size, pull.received + _PULLS_AHEAD * PIECE_BYTES):
            self._send(PullBlob(*name, pull.asked))
            pull.asked += PIECE_BYTES

    def drop(self, graph: int) -> None:
        for name in [name for name in self._cached if name[0] == graph]:
            self._cached_bytes -= len(self._cached.pop(name))

    def segment_bytes(self) -> int:
        return sum(len(stored) for stored in self._cached.values() if isinstance(stored, Segment))

    def _finish(self, name: tuple[int, int], stored: Stored | None) -> None:
        for waiter in self._pulls.pop(name).waiters:
            waiter(stored)

    def _cache(self, name: tuple[int, int], stored: Stored) -> None:
        self._cached[name] = stored
        self._cached_bytes += len(stored)
        while self._cached_bytes > self._budget:
            self._cached_bytes -= len(self._cached.pop(next(iter(self._cached))))
