"""Packs on the state's disk, of values that no other place has taken. See the core's ``stranding``.

Each is one of the ``kept_files``, and its values come and go through the relay.
"""

import asyncio
import contextlib
import logging
from collections import Counter, deque
from collections.abc import AsyncIterator, Coroutine, Sequence
from functools import partial
from operator import methodcaller
from pathlib import Path
from typing import Any, Final

import numpy as np

from tidegraph.core.scheduler import SchedulerCore, views
from tidegraph.net.failures import ProtocolError
from tidegraph.protocol.wire import (
    PIECE_BYTES,
    KeepPack,
    PackKept,
    RelayPiece,
    RelayPull,
    RelayRefused,
)
from tidegraph.runtime.checkpoints.threads import BRIEFLY, DaemonPool
from tidegraph.runtime.scheduler.sessions.outbox import Party
from tidegraph.runtime.scheduler.sessions.relay import Relay
from tidegraph.runtime.scheduler.state.files import pack_name
from tidegraph.runtime.scheduler.state.kept_files import KeptFiles, discard
from tidegraph.runtime.scheduler.state.shelf_files import Reader, Writer, check_room, finish_all

logger = logging.getLogger(__name__)

_THREADS: Final = 8
_BATCHES_PER_WORKER: Final = 3  # at once, so that its most valuable packs are finished first
_PACKS_PER_BATCH: Final = 64
_VALUES_PER_PULL: Final = 4096


class _Files:
    """Packs that are filled one after another, each with so many bytes. Every call can block."""

    def __init__(self, packs: list[tuple[Writer, int]]) -> None:
        self._packs, self._unfilled = packs, deque(packs)

    def open(self, folder: Path) -> None:
        check_room(folder, sum([size for _, size in self._packs]))
        for writer, _ in self._packs:
            writer.open()

    def add(self, data: bytes) -> None:
        while data:
            writer, size = self._unfilled.popleft()
            writer.add(data[:size])
            if size > len(data):
                self._unfilled.appendleft((writer, size - len(data)))
            data = data[size:]

    def finish(self) -> None:
        finish_all([writer for writer, _ in self._packs])

    def close(self) -> None:
        for writer, _ in self._packs:
            writer.close()


class Refuge:
    def __init__(
        self,
        core: SchedulerCore,
        origin: int,
        keys: Sequence[bytes],
        relay: Relay,
        kept: KeptFiles,
    ) -> None:
        self._core, self._origin, self._keys, self._relay = core, origin, keys, relay
        self._kept = kept
        self._pool = DaemonPool(_THREADS, "tidegraph-refuge", linger=BRIEFLY)
        self._graph_of: dict[int, int] = {}  # by pack
        self._packs_of: dict[int, set[int]] = {}  # by graph
        for g in core.graphs.values():
            for pack in g.copies.sheltered:
                self._expect(g.id, pack)
        self._readers: dict[int, Reader] = {}  # by pack
        self._waiting: dict[int, deque[KeepPack]] = {}  # by worker
        self._serving: Counter[int] = Counter()
        self._errands: set[asyncio.Task[None]] = set()
        self._has_complained = False

    def close(self) -> None:
        for errand in self._errands:
            errand.cancel()

    def delete(self, packs: Sequence[int]) -> None:
        for pack in filter(self._graph_of.__contains__, packs):
            self._readers.pop(pack, None)
            self._packs_of[graph := self._graph_of.pop(pack)].remove(pack)
            self._kept.remove(pack_name(graph, pack))

    def remove(self, graph: int) -> None:
        self.delete(sorted(self._packs_of.get(graph, ())))
        self._packs_of.pop(graph, None)

    def _expect(self, graph: int, pack: int) -> None:
        self._graph_of[pack] = graph
        self._packs_of.setdefault(graph, set()).add(pack)

    def _start(self, errand: Coroutine[Any, Any, None]) -> None:
        self._errands.add(task := asyncio.create_task(errand))
        task.add_done_callback(self._errands.discard)

    # Writing.

    def keep(self, worker: Party, request: KeepPack) -> None:
        if len(request.assignments) != len(request.sizes) or min(request.sizes, default=0) <= 0:
            raise ProtocolError("a malformed pack")
        if request.unless:
            self._start(self._check(worker, request))
        else:
            self._queue(worker, request)

    async def _check(self, worker: Party, request: KeepPack) -> None:
        graph, earlier = request.graph, request.unless
        with contextlib.suppress(OSError):
            if self._graph_of.get(earlier) == graph:
                await self._kept.check(pack_name(graph, earlier))
                worker.send([PackKept(request.pack, [], needless=True)])
                return
        self._queue(worker, request)

    def _queue(self, worker: Party, request: KeepPack) -> None:
        self._waiting.setdefault(worker.id, deque()).append(request)
        if self._serving[worker.id] < _BATCHES_PER_WORKER:
            self._serving[worker.id] += 1
            self._start(self._serve(worker))

    async def _serve(self, worker: Party) -> None:
        while waiting := self._waiting.get(worker.id):
            batch, answers, size = list[KeepPack](), list[PackKept](), 0
            while waiting and len(batch) < _PACKS_PER_BATCH:
                if batch and size + sum(waiting[0].sizes) > PIECE_BYTES:
                    break
                request = waiting.popleft()
                if is_needed := views.needs_refuge(self._core, request.graph, request.pack):
                    batch.append(request)
                    size += sum(request.sizes)
                else:
                    answers.append(PackKept(request.pack, [], needless=is_needed is not None))
            kept = await self._write(worker.id, batch) if batch else set()
            answers += [
                PackKept(x.pack, [*filter(kept.__contains__, x.assignments)]) for x in batch
            ]
            worker.send([*answers])
        self._waiting.pop(worker.id, None)
        self._serving -= Counter([worker.id])

    async def _write(self, worker: int, batch: list[KeepPack]) -> set[int]:
        """Small packs share their trips to the worker and to the disk. Gives what they have."""
        for x in batch:
            self._expect(x.graph, x.pack)
            self._kept.expect(pack_name(x.graph, x.pack))
        problems = []
        for folder in self._kept.folders():
            try:
                return await self._write_in(folder, worker, batch)
            except ConnectionError:
                return set()
            except OSError as error:
                problems.append(f"{folder.parent}: {error}")
        if not self._has_complained:
            logger.error("cannot save what a draining worker holds in %s", "; ".join(problems))
        self._has_complained = True
        return set()

    async def _write_in(self, folder: Path, worker: int, batch: list[KeepPack]) -> set[int]:
        names = [name for x in batch for name in x.assignments]
        sizes, missing = [size for x in batch for size in x.sizes], set[int]()
        packs = [pack_name(x.graph, x.pack) for x in batch]
        files = _Files([(self._writer(folder, x), sum(x.sizes)) for x in batch])
        try:
            await self._pool.run(partial(files.open, folder))
            async for data in self._pieces(worker, names, sizes, missing):
                await self._pool.run(partial(files.add, data))
            await self._pool.run(files.finish)
            await self._kept.written(folder, packs, is_hurried=True)
        finally:
            self._pool.run(files.close)
            for pack in packs:
                if pack not in self._kept:  # it was deleted meanwhile
                    self._pool.run(partial(discard, folder / pack))
        return set(names) - missing

    def _writer(self, folder: Path, request: KeepPack) -> Writer:
        names, sizes = (np.array(x, "<i8").tobytes() for x in (request.assignments, request.sizes))
        path = folder / pack_name(request.graph, request.pack)
        return Writer(path, self._keys[0], self._origin, request.graph, names, sizes)

    async def _pieces(
        self, worker: int, names: list[int], sizes: list[int], missing: set[int]
    ) -> AsyncIterator[bytes]:
        """The values end to end. Zeros stand for one that has been released, and is ``missing``."""
        index = offset = 0
        while index < len(names):
            pull = RelayPull(0, worker, names[index : index + _VALUES_PER_PULL], offset)
            if (piece := await self._relay.take(pull)) is None or not piece.sizes:
                raise ConnectionError
            used = 0
            for size in piece.sizes[: len(pull.assignments)]:
                if size != sizes[index]:
                    break
                part = min(size - offset, len(piece.data) - used)
                used, offset = used + part, offset + part
                if offset < size:
                    break
                index, offset = index + 1, 0
            if used:
                yield piece.data[:used]
                continue
            missing.add(names[index])
            for start in range(offset, sizes[index], PIECE_BYTES):
                yield bytes(min(PIECE_BYTES, sizes[index] - start))
            index, offset = index + 1, 0

    # Reading.

    def read(self, worker: Party, pull: RelayPull) -> None:
        if pull.offset < 0 or not pull.assignments:
            raise ProtocolError("a malformed request for a relay")

        async def answer() -> None:
            worker.send([await self._read(pull)])

        self._start(answer())

    async def _read(self, pull: RelayPull) -> RelayPiece | RelayRefused:
        if (graph := self._graph_of.get(pack := -pull.holder)) is None:
            return RelayRefused(pull.ticket)
        name, piece = pack_name(graph, pack), methodcaller("piece", pull.assignments, pull.offset)
        try:
            reader, contents = await self._kept.read(name, self._readers.get(pack), piece)
            if pack in self._graph_of:
                self._readers[pack] = reader
        except OSError as error:
            logger.error("cannot read what a drained worker held: %s", error)
            return RelayRefused(pull.ticket)
        return RelayPiece(pull.ticket, *contents)
