"""One slot: a succession of executors, the batches sent to them, and the news that comes back."""

import asyncio
import logging
import os
import signal
from collections.abc import Callable
from itertools import chain
from typing import Final

import msgspec

from tidegraph.protocol.wire import Printed
from tidegraph.protocol.worker_io import (
    DrainRequested,
    Execute,
    Executed,
    ExecutorDied,
    WorkerStimulus,
)
from tidegraph.runtime.executor.journal import DATA_AT, MAPPED, MOST_RUNS, ROW_WORDS, Journal, clock
from tidegraph.runtime.executor.messages import (
    Batch,
    Blob,
    CloseGraph,
    FromExecutor,
    OpenGraph,
    Raised,
    Rest,
    SegmentAt,
    WantBlob,
    pack,
)
from tidegraph.runtime.worker.child import Child
from tidegraph.runtime.worker.graphs import Blobs
from tidegraph.runtime.worker.memory import private_bytes
from tidegraph.runtime.worker.store import Store
from tidegraph.values.segments import Segment, Spare, Stored

logger = logging.getLogger(__name__)

_HARVEST_SECONDS: Final = 0.01
_SPARES: Final = 8
_REST_SECONDS: Final = 0.25
_RESTART_SECONDS: Final = 0.5
_MOST_FALSE_STARTS: Final = 10
_DRAIN_SECONDS: Final = 30.0

_decode: Final = msgspec.msgpack.Decoder(FromExecutor).decode


class _Out:
    """A batch that has been sent. Runs before ``reported`` and from ``allowed`` are settled."""

    __slots__ = ("allowed", "assignments", "end", "reported", "spares")

    def __init__(self, assignments: list[int], spares: list[Spare]) -> None:
        self.assignments = assignments
        self.spares = spares
        self.reported = 0
        self.allowed = len(assignments)
        self.end = DATA_AT


class Slot:
    def __init__(
        self,
        index: int,
        store: Store,
        blobs: Blobs,
        post: Callable[[WorkerStimulus], None],
        printed: Callable[[Printed], None],
        workspace: int = 0,
    ) -> None:
        """``workspace`` is how many freed bytes an executor may keep for its next task."""
        self.generation = 0
        self._index = index
        self._store = store
        self._blobs = blobs
        self._post = post
        self._printed = printed
        self._workspace = workspace
        self._loop = asyncio.get_running_loop()
        self._journal = Journal.create()
        self._encoder = msgspec.msgpack.Encoder(enc_hook=self._pin)
        self._pinned: list[Segment] = []  # what the executor may open, even if it is deleted
        self._graphs: set[int] = set()
        self._out: _Out | None = None
        self._harvest: asyncio.TimerHandle | None = None
        self._worked_at: float | None = None  # None once it has been told to rest
        self._closed = False
        self._false_starts = 0
        self.ended: asyncio.Future[None] = self._loop.create_future()
        self._child: Child | None = None
        self._start()

    def execute(self, execute: Execute, recipes: dict[int, bytes], preamble: bytes) -> None:
        if execute.generation != self.generation or self._child is None or self._child.dying:
            return  # the core is about to hear that this generation is over
        assert self._out is None, "a slot runs one batch at a time"
        graph, assignments, inputs = execute.graph, execute.assignments, execute.inputs
        if graph not in self._graphs:
            self._graphs.add(graph)
            self._child.send(pack(self._encoder, OpenGraph(graph, preamble)))
        wanted = set(chain.from_iterable(inputs))
        wanted.difference_update(assignments, (0,))
        memory, spares = self._store.memory, self._store.pool.lend(_SPARES)
        batch = Batch(
            graph,
            execute.tasks,
            assignments,
            list(map(recipes.__getitem__, assignments)),
            inputs,
            {value: memory[value] for value in wanted},  # type: ignore[misc]  # see ``_pin``
            spares,
            # Kept memory would raise the peak, unless spilling has already put a lid on that.
            self._workspace if self._store.has_spilled else 0,
        )
        self._out = _Out(assignments, spares)
        self._journal.begin(min(len(assignments), MOST_RUNS))
        self._child.send(pack(self._encoder, batch))
        if len(assignments) > 1:
            self._harvest = self._loop.call_later(_HARVEST_SECONDS, self._harvest_early)

    def kill(self, generation: int) -> None:
        if generation == self.generation and self._child is not None:
            self._child.kill()

    def extend_lease(self, until: float) -> None:
        self._journal.lease[0] = until

    def drop_graph(self, graph: int) -> None:
        if graph in self._graphs and self._child is not None:
            self._graphs.remove(graph)
            self._child.send(pack(self._encoder, CloseGraph(graph)))

    @property
    def resting(self) -> bool:
        return self._out is None and self._worked_at is None

    def private_bytes(self) -> int:
        return private_bytes(self._child.pid) if self._child else 0

    def spare_bytes(self) -> int:
        return sum([size for _, size in self._out.spares]) if self._out else 0

    def tick(self, now: float) -> None:
        if self._child is None:
            return
        self._child.check()
        if self._out is None and self._worked_at and now - self._worked_at > _REST_SECONDS:
            self._worked_at = None
            self._child.send(pack(self._encoder, Rest()))

    def close(self) -> None:
        """Kill the executor for good. ``ended`` is done once it has gone."""
        self._closed = True
        self.kill(self.generation)

    def _pin(self, segment: Segment) -> SegmentAt:
        self._pinned.append(segment)
        return segment.fd, segment.size

    def _start(self) -> None:
        self._started_at = clock()
        try:
            self._child = Child(
                self._journal.fd, self._store.pool.epoch, self._received, self._gone
            )
        except OSError as error:
            logger.warning("Cannot start an executor: %s", error)
            self._false_start(os.EX_OSERR)

    def _false_start(self, status: int) -> None:
        """Try again soon. A worker that can run nothing must leave, or its tasks would hang."""
        self._false_starts += 1
        if self._false_starts == _MOST_FALSE_STARTS and not self._closed:
            logger.error("Executors keep failing to start here, so this worker is draining")
            self._post(DrainRequested(_DRAIN_SECONDS))
        self._loop.call_later(_RESTART_SECONDS, self._replace, 0, status)

    def _received(self, data: bytes) -> None:
        if self._closed:
            return
        try:
            message = _decode(data) if data else None
        except msgspec.DecodeError:  # a task has written to a descriptor that is not its own
            self.kill(self.generation)
            return
        if isinstance(message, Printed):
            self._printed(message)
        elif isinstance(message, WantBlob):
            child = self._child
            self._blobs.get(message.graph, message.blob, lambda blob: self._give(child, blob))
        elif self._out is not None:
            self._end_batch(self._out, message)

    def _give(self, child: Child | None, blob: Stored | None) -> None:
        if child is not None and not child.dying:
            child.send(pack(self._encoder, Blob(blob)))  # type: ignore[arg-type]  # see ``_pin``

    def _end_batch(self, out: _Out, error: Raised | None) -> None:
        finished = self._journal.finished()
        raised = 0
        if error is not None:
            raised = out.assignments[finished]
            self._store.add({raised: error.failure})
        self._report(out, finished, out.assignments[finished + bool(raised) : out.allowed], raised)
        self._store.pool.take_back(out.spares)
        self._false_starts = 0
        self._forget_batch()

    def _harvest_early(self) -> None:
        """A run is taking long, so free the results before it and the runs after it."""
        out, self._harvest = self._out, None
        assert out is not None
        allowed = self._journal.revoke()
        finished = self._journal.finished()
        # With nothing left running, the core would send a new batch ahead of this one's end.
        if finished < allowed:
            skipped, out.allowed = out.assignments[allowed:], allowed
            if finished or skipped:
                self._report(out, finished, skipped, 0)

    def _report(self, out: _Out, finished: int, skipped: list[int], raised: int) -> None:
        """Move the results that have not been reported into the store, and tell the core."""
        journal, store = self._journal, self._store
        done = out.assignments[out.reported : finished]
        rows = journal.rows(out.reported, finished)
        sizes, fingerprints, micros, ends, spares = (rows[i::ROW_WORDS] for i in range(ROW_WORDS))
        memory, start = journal.memory, out.end
        results: dict[int, Stored] = {}
        for value, size, end, spare in zip(done, sizes, ends, spares, strict=True):
            if end > MAPPED:
                results[value] = journal.read_overflow(start, end)
            elif end > start:
                results[value] = memory[start:end]
            else:
                out.spares[:] = [unused for unused in out.spares if unused[0] != spare]
                results[value] = segment = store.pool.hold(spare, size)
                self._pinned.append(segment)
            start = end
        store.add(results)
        out.reported, out.end = finished, start
        news = Executed(
            self._index, self.generation, done, sizes, fingerprints, micros, skipped, raised
        )
        self._post(news)

    def _forget_batch(self) -> None:
        self._out = None
        self._pinned.clear()
        self._worked_at = clock()
        if self._harvest is not None:
            self._harvest.cancel()
            self._harvest = None

    def _gone(self, status: int) -> None:
        out, culprit, self._child = self._out, 0, None
        if out is not None:
            finished = self._journal.finished()
            if self._journal.started() > finished:
                culprit = out.assignments[finished]
            if finished > out.reported and not self._closed:
                self._report(out, finished, [], 0)
            self._store.pool.discard(out.spares)  # one of them may be half written
            os.ftruncate(self._journal.fd, MAPPED)
            self._forget_batch()
        young = clock() - self._started_at < 10 * _RESTART_SECONDS
        if young and not culprit and status != -signal.SIGKILL:
            logger.warning("An executor ended with status %d as it started", status)
            self._false_start(status)
        else:
            self._false_starts = 0
            self._replace(culprit, status)

    def _replace(self, culprit: int, status: int) -> None:
        if self._closed:
            os.close(self._journal.fd)
            self.ended.set_result(None)
            return
        self._post(ExecutorDied(self._index, self.generation, culprit, status))
        self.generation += 1
        self._graphs.clear()
        self._start()
