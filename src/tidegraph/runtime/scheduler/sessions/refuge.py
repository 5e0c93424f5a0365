"""Packs on the state's disk, for a cluster with no storage. See the core's ``stranding``.

Each is in the format of a shelf, and its values come and go through the relay.
"""

import asyncio
import contextlib
import logging
import os
import re
from collections import defaultdict
from collections.abc import AsyncIterator, Coroutine, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Final

import numpy as np

from tidegraph.core.scheduler import SchedulerCore
from tidegraph.net.failures import ProtocolError
from tidegraph.protocol.wire import (
    PIECE_BYTES,
    KeepPack,
    PackKept,
    RelayPiece,
    RelayPull,
    RelayRefused,
)
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.scheduler.sessions.outbox import Party
from tidegraph.runtime.scheduler.sessions.relay import Relay
from tidegraph.runtime.scheduler.state.shelf_files import Reader, Writer, check_room

logger = logging.getLogger(__name__)

_NAME: Final = re.compile(r"pack-(\d+)-(\d+)(\.\w+\.part)?")
_THREADS: Final = 4
_PACKS_PER_WORKER: Final = 2  # at once, so that its most valuable ones are finished first
_VALUES_PER_PULL: Final = 4096


class Refuge:
    def __init__(
        self,
        core: SchedulerCore,
        origin: int,
        keys: Sequence[bytes],
        relay: Relay,
        state: Path | None,
    ) -> None:
        self._core, self._origin, self._keys, self._relay = core, origin, keys, relay
        self._state = state
        self._pool = DaemonPool(_THREADS, "tidegraph-refuge")
        self._graph_of = {x: g.id for g in core.graphs.values() for x in g.copies.sheltered}
        self._readers: dict[int, Reader] = {}  # by pack
        self._turns: defaultdict[int, asyncio.Semaphore] = defaultdict(
            partial(asyncio.Semaphore, _PACKS_PER_WORKER)
        )
        self._errands: set[asyncio.Task[None]] = set()
        self._has_complained = False

    def close(self) -> None:
        for errand in self._errands:
            errand.cancel()

    def remove_leftovers(self) -> None:
        if self._state is not None:
            for name in filter(None, map(_NAME.fullmatch, os.listdir(self._state))):
                if name[3] or self._graph_of.get(int(name[2])) != int(name[1]):
                    _unlink(self._state / name[0])

    def delete(self, packs: Sequence[int]) -> None:
        for pack in filter(self._graph_of.__contains__, packs):
            self._readers.pop(pack, None)
            self._pool.run(partial(_unlink, self._path(self._graph_of.pop(pack), pack)))

    def remove(self, graph: int) -> None:
        self.delete([pack for pack, owner in self._graph_of.items() if owner == graph])

    def _path(self, graph: int, pack: int) -> Path:
        assert self._state is not None
        return self._state / f"pack-{graph}-{pack}"

    def _start(self, errand: Coroutine[Any, Any, None]) -> None:
        self._errands.add(task := asyncio.create_task(errand))
        task.add_done_callback(self._errands.discard)

    # Writing.

    def keep(self, worker: Party, request: KeepPack) -> None:
        if len(request.assignments) != len(request.sizes) or min(request.sizes, default=0) <= 0:
            raise ProtocolError("a malformed pack")

        async def answer() -> None:
            kept = []
            try:
                async with self._turns[worker.id]:
                    kept = await self._write(worker.id, request)
            except OSError as error:
                if not self._has_complained:
                    logger.error("cannot save what a draining worker holds: %s", error)
                self._has_complained = True
            worker.send([PackKept(request.pack, kept)])
            if len(self._errands) == 1:
                self._turns.clear()

        self._start(answer())

    async def _write(self, worker: int, request: KeepPack) -> list[int]:
        graph, pack = request.graph, request.pack
        g = self._core.graphs.get(graph)
        if g is None or pack not in g.copies.saving or pack not in g.copies.sheltered:
            return []
        path, self._graph_of[pack] = self._path(graph, pack), graph
        names, sizes = (np.array(x, "<i8").tobytes() for x in (request.assignments, request.sizes))
        writer, missing = Writer(path, self._keys[0], self._origin, graph, names, sizes), set[int]()
        try:
            await self._pool.run(partial(check_room, path.parent, sum(request.sizes)))
            await self._pool.run(writer.open)
            async for data in self._pieces(worker, request, missing):
                await self._pool.run(partial(writer.add, data))
            await self._pool.run(writer.finish)
        except ConnectionError:
            return []
        finally:
            self._pool.run(writer.close)
            if pack not in self._graph_of:  # it was deleted meanwhile
                self._pool.run(partial(_unlink, path))
        return [name for name in request.assignments if name not in missing]

    async def _pieces(
        self, worker: int, request: KeepPack, missing: set[int]
    ) -> AsyncIterator[bytes]:
        """The values end to end. Zeros stand for one that has been released, and is ``missing``."""
        names, sizes, index, offset = request.assignments, request.sizes, 0, 0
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
        try:
            reader = self._readers.get(pack) or await self._pool.run(
                partial(Reader, self._path(graph, pack), self._keys, self._origin, graph)
            )
            if pack in self._graph_of:
                self._readers[pack] = reader
            contents = await self._pool.run(partial(reader.piece, pull.assignments, pull.offset))
        except OSError as error:
            logger.error("cannot read what a drained worker held: %s", error)
            return RelayRefused(pull.ticket)
        return RelayPiece(pull.ticket, *contents)


def _unlink(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()
